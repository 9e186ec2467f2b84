#include "cli/commands/attach_command.h"

#include <set>

#include "config/units.h"
#include "host/gateway/gateway.h"
#include "protocol/api/volume_locator.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

struct AttachArguments {
  std::vector<std::string> volume_names;
  std::string socket_path;
  std::optional<Address> metrics_address;
  std::string device_path;
  bool is_read_only = false;
  bool is_forced = false;

  [[nodiscard]] AttachMode get_mode() const {
    if (is_read_only) return AttachMode::kReadOnly;
    return is_forced ? AttachMode::kForced : AttachMode::kDefault;
  }
};

struct ClaimResult {
  std::vector<VolumeDescription> volumes;  // Those that precede the first error.
  Status status;
};

// Takes the writer claims in temporary sessions. They stay with this host if keeps_claims.
ClaimResult claim_volumes(const ClusterConfig& cluster, const std::set<std::string>& names,
                          AttachMode mode, bool keeps_claims) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return {.status = forward_error(runtime)};
  ClusterClientOptions options{.locate_volume = locate_volume_with_manager};
  options.pool_options = {.request_timeout = options.control_timeout,
                          .keeps_claims = keeps_claims,
                          .is_logging_enabled = false};
  ClusterClient client(**runtime, cluster, options);
  ClaimResult result;
  for (const std::string& name : names) {
    const auto volume = (*runtime)->run_task(client.attach_volume(name, mode));
    if (!volume) {
      result.status = forward_error(volume);
      break;
    }
    result.volumes.push_back(*volume);
  }
  std::ignore = (*runtime)->run_task(client.close_sessions());
  return result;
}

void release_volumes(const ClusterConfig& cluster, std::span<const VolumeDescription> volumes) {
  std::set<std::string> names;
  for (const VolumeDescription& volume : volumes) {
    if (!volume.is_read_only) names.insert(volume.name);
  }
  claim_volumes(cluster, names, AttachMode::kDefault, /*keeps_claims=*/false);
}

Status attach_volumes(const ClusterConfig& cluster, const AttachArguments& arguments) {
  if (arguments.is_read_only && arguments.is_forced) {
    return make_error(ErrorCode::kInvalidArgument, "--read-only fences no host; omit --force");
  }
  std::optional<KernelDevice> device;
  if (!arguments.device_path.empty()) {
    if (arguments.volume_names.size() != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--device takes one volume, not {}; run one attach for each volume",
                        arguments.volume_names.size());
    }
    auto result = KernelDevice::open_driver(arguments.device_path);
    if (!result) return forward_error(result);
    device = std::move(*result);
  }
  // Precedes the gateway's signal handling, so that a signal interrupts a wait for an offline pool.
  auto [volumes, status] =
      claim_volumes(cluster, {arguments.volume_names.begin(), arguments.volume_names.end()},
                    arguments.get_mode(), /*keeps_claims=*/true);
  if (status) {
    status = device ? run_device_gateway(volumes.front(), *device, arguments.metrics_address)
                    : run_socket_gateway(volumes, arguments.socket_path, arguments.metrics_address);
  }
  if (!status) release_volumes(cluster, volumes);
  return status;
}

}  // namespace

void add_attach_command(Command& root) {
  Command command = root.add_subcommand(
      "attach", "Serve volumes in the foreground, on an NBD socket or as a block device");
  auto arguments = std::make_shared<AttachArguments>();
  command.add_option("VOLUME", arguments->volume_names, "Volumes to serve").set_required();
  command.require_exactly_one(
      "Destination",
      {command.add_option("--socket", arguments->socket_path,
                          "Unix socket to create, for nbd+unix:///VOLUME?socket=PATH"),
       command.add_option("--device", arguments->device_path,
                          "Block device for one volume, such as /dev/nbd0")});
  command.add_flag("--read-only", arguments->is_read_only,
                   "Only read, also while another host writes");
  command.add_flag("--force", arguments->is_forced, "Fence the host that writes the volumes now");
  const auto set_metrics_address = [arguments](const std::string& text) -> Status {
    const Result<Address> address = parse_address(text);
    if (!address) return forward_error(address);
    arguments->metrics_address = *address;
    return {};
  };
  command.add_repeated_option("--metrics-address", "ADDRESS", set_metrics_address,
                              "Serve /metrics and /health here; :PORT means loopback");
  command.set_cluster_action(
      [arguments](const ClusterConfig& cluster) { return attach_volumes(cluster, *arguments); });
}

}  // namespace pairstore
