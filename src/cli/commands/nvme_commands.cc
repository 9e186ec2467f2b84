#include <fmt/ranges.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/target_addresses.h"
#include "cli/output.h"
#include "config/config_file.h"
#include "config/controller_values.h"
#include "config/private_file.h"
#include "config/topology.h"
#include "frontend/nvme/identifiers.h"
#include "frontend/nvme/tls_keys.h"
#include "host/client/cluster_client.h"
#include "host/initiator/nvme_driver.h"
#include "manager/admin/admin_client.h"
#include "protocol/api/volume_locator.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

struct NvmeArguments {
  std::string volume_name;
  std::string output_path;
  bool is_json = false;
};

// Outlasts a takeover.
constexpr Duration kNamespaceQueryTimeout = std::chrono::seconds(15);
constexpr TargetProtocol kNvmeProtocol{"NVMe", kNvmeAddressKey, &ControllerConfig::nvme_address};

// The NQN and the NSIDs depend on the pool's mailbox record.
Status check_identifiers_known(const PoolView& view) {
  if (view.record.epoch() != 0) return {};
  return make_error(ErrorCode::kUnavailable, "the NQN of pool {} is unknown: {}",
                    view.pool.get_pool().name, view.get_offline_reason());
}

// Prints the subsystems whose NQN is known, and returns the first error of the others.
Status print_subsystems(std::span<const PoolView> views, bool is_json) {
  Json subsystems = Json::array();
  Status first_error;
  Table table{{"POOL", "ADDRESSES", "NQN"}};
  for (const PoolView& view : views) {
    const PoolLocator& pool = view.pool;
    const std::string& name = pool.get_pool().name;
    const std::vector<std::string> addresses = list_target_addresses(view, kNvmeProtocol);
    if (addresses.empty()) continue;
    const Status status = check_identifiers_known(view);
    if (first_error) first_error = status;
    if (!status) continue;
    const std::string nqn = nvme::get_subsystem_nqn(pool, view.record);
    subsystems.push_back({{"pool", name}, {"addresses", addresses}, {"nqn", nqn}});
    table.push_back({name, fmt::format("{}", fmt::join(addresses, " ")), nqn});
  }
  if (subsystems.empty()) {
    return first_error ? make_no_target_error(views, kNvmeProtocol) : first_error;
  }
  is_json ? print_json({{"subsystems", subsystems}}) : print_table(table);
  return first_error;
}

Task<Status> list_subsystems(std::shared_ptr<NvmeArguments> arguments, Runtime& runtime,
                             const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  co_return print_subsystems(views, arguments->is_json);
}

// The result has the volume.
Task<Result<proto::QueryResult>> query_volume(Runtime& runtime, PoolLocator pool,
                                              std::string name) {
  proto::Query query;
  query.set_volume_name(name);
  const auto contents = co_await send_pool_query(runtime, pool, query, kNamespaceQueryTimeout);
  if (contents && contents->volumes().empty()) co_return make_missing_volume_error(name);
  co_return contents;
}

Task<Result<VolumeDescription>> find_namespace(Runtime& runtime, const ClusterConfig& config,
                                               std::string name) {
  if (config.token.empty()) {
    ClusterClient client(runtime, config, {});
    co_return co_await client.find_volume(name);
  }
  const Result<PoolLocator> pool = co_await locate_volume_with_manager(runtime, config, name);
  if (!pool) co_return forward_error(pool);
  const auto contents = co_await query_volume(runtime, *pool, name);
  if (!contents) co_return forward_error(contents);
  VolumeDescription volume;
  volume.pool = *pool;
  volume.id = contents->volumes(0).id();
  volume.identity = contents->volumes(0).identity();
  co_return volume;
}

Task<Status> print_namespace(std::shared_ptr<NvmeArguments> arguments, Runtime& runtime,
                             const ClusterConfig& config) {
  const auto volume = co_await find_namespace(runtime, config, arguments->volume_name);
  if (!volume) co_return forward_error(volume);
  if (arguments->is_json) {  // A host file cannot read the mailbox record.
    if (Status status = check_administrator(config); !status) co_return status;
  }
  const std::string uuid = format_volume_uuid(volume->identity);
  const std::string path = format_nvme_device_path(uuid);
  if (arguments->is_json) {
    const PoolView view = co_await fetch_pool_view(runtime, volume->pool, kDefaultStatusTimeout);
    if (Status status = check_identifiers_known(view); !status) co_return status;
    const auto contents = co_await query_volume(runtime, volume->pool, arguments->volume_name);
    if (!contents) co_return forward_error(contents);
    const proto::TargetIdentity& moved = contents->volumes(0).target_identity();
    print_json({{"path", path},
                {"uuid", uuid},
                {"nqn", moved.has_subsystem() ? nvme::format_subsystem_nqn(
                                                    SubsystemName::from_message(moved.subsystem()))
                                              : nvme::get_subsystem_nqn(volume->pool, view.record)},
                {"nsid", moved.has_subsystem()
                             ? moved.namespace_id()
                             : nvme::get_namespace_id(volume->id, view.record.id_offset())}});
  } else {
    fmt::print("{}\n", path);
  }
  co_return Status();
}

Status write_tls_key(const ClusterConfig& config, const std::string& path) {
  if (config.principal.is_administrator()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a cluster file; pass the host file of the key's host as --config",
                      config.path);
  }
  if (std::string line;
      std::getline(std::ifstream(path), line) && !line.starts_with(nvme::kTlsKeyPrefix)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists and is not an NVMe TLS key; choose another path with --output",
                      path);
  }
  return write_private_file(path, nvme::format_nvme_tls_key(config.secret));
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

  Command key = group.add_subcommand("tls-key", "Write the TLS pre-shared key of a host file");
  key.add_option("--output", arguments->output_path, "Path of the key file").set_required();
  key.set_cluster_action([arguments](const ClusterConfig& config) {
    return write_tls_key(config, arguments->output_path);
  });
}

}  // namespace pairstore
