#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/controller_values.h"
#include "config/topology.h"
#include "config/units.h"
#include "frontend/nvme/identifiers.h"
#include "host/client/cluster_client.h"
#include "manager/admin/running_configuration.h"
#include "protocol/volume_identity.h"
#include "runtime/linux/socket.h"

namespace pairstore {
namespace {

struct NvmeArguments {
  std::string volume_name;
  bool is_json = false;
};

// Returns the address on which the controller listens. The cluster file stands in for a controller
// that does not report it.
std::optional<Address> find_target_address(const PoolView& view, size_t controller_index) {
  if (const auto value = find_running_value(view, controller_index, kNvmeAddressKey)) {
    const Result<Address> address = parse_address(*value);
    return address ? std::optional(*address) : std::nullopt;
  }
  const ControllerConfig& controller = view.pool.get_pair().controllers[controller_index];
  return controller.has_nvme_target() ? std::optional(controller.nvme_address) : std::nullopt;
}

std::vector<std::string> list_addresses(const PoolView& view) {
  std::vector<std::string> addresses;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::optional<Address> node_address = find_target_address(view, index);
    if (!node_address) continue;
    const Address address = get_pool_address(*node_address, view.pool.pool_index);
    // nvme-cli takes only IP addresses.
    addresses.push_back(resolve_host_name(address).value_or(address).to_string());
  }
  return addresses;
}

Status make_no_target_error(std::span<const PoolView> views) {
  for (const PoolView& view : views) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (find_running_value(view, index, kNvmeAddressKey)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the cluster file has no nvme_address for {0}, which {1}; if {0} was "
                        "started with one, it listens there until it is restarted",
                        view.get_controller_name(index),
                        view.replies[index] ? "runs an older release that does not report it"
                                            : "does not answer");
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "no controller is an NVMe target; set nvme_address in the cluster file, and "
                    "run 'pairstore rolling-restart'");
}

Status print_subsystems(std::span<const PoolView> views, bool is_json) {
  Json subsystems = Json::array();
  Table table{{"POOL", "ADDRESSES", "NQN"}};
  for (const PoolView& view : views) {
    const PoolLocator& pool = view.pool;
    const std::string& name = pool.get_pool().name;
    const std::vector<std::string> addresses = list_addresses(view);
    const std::string nqn = nvme::get_subsystem_nqn(pool, view.record);
    if (addresses.empty()) continue;
    subsystems.push_back({{"pool", name}, {"addresses", addresses}, {"nqn", nqn}});
    table.push_back({name, fmt::format("{}", fmt::join(addresses, " ")), nqn});
  }
  if (subsystems.empty()) return make_no_target_error(views);
  is_json ? print_json({{"subsystems", subsystems}}) : print_table(table);
  return {};
}

Task<Status> list_subsystems(std::shared_ptr<NvmeArguments> arguments, Runtime& runtime,
                             const ClusterConfig& config) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  co_return print_subsystems(views, arguments->is_json);
}

Task<Status> print_namespace(std::shared_ptr<NvmeArguments> arguments, Runtime& runtime,
                             const ClusterConfig& config) {
  ClusterClient client(runtime, config, {});
  const Result<VolumeDescription> volume = co_await client.find_volume(arguments->volume_name);
  if (!volume) co_return forward_error(volume);
  const std::string uuid = volume->identity.uuid().empty()
                               ? derive_legacy_uuid(volume->pool, volume->id).to_text()
                               : format_volume_uuid(volume->identity);
  const std::string path = "/dev/disk/by-id/nvme-uuid." + uuid;
  if (arguments->is_json) {
    const PoolView view = co_await fetch_pool_view(runtime, volume->pool, kDefaultStatusTimeout);
    print_json({{"path", path},
                {"uuid", uuid},
                {"nqn", nvme::get_subsystem_nqn(volume->pool, view.record)},
                {"nsid", volume->id}});
  } else {
    fmt::print("{}\n", path);
  }
  co_return Status();
}

}  // namespace

void add_nvme_commands(Command& root) {
  const auto arguments = std::make_shared<NvmeArguments>();
  Command group = root.add_subcommand("nvme", "Show how NVMe/TCP hosts reach volumes");

  Command list = group.add_subcommand("list", "List each pool's addresses and subsystem NQN");
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(list_subsystems, arguments));

  Command device = group.add_subcommand("device", "Print a volume's device path on NVMe hosts");
  device.add_option("VOLUME", arguments->volume_name, "Volume name").set_required();
  device.add_json_flag(arguments->is_json);
  device.set_cluster_task(std::bind_front(print_namespace, arguments));
}

}  // namespace pairstore
