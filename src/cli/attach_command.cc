#include "cli/attach_command.h"

#include <set>

#include "api/volume_locator.h"
#include "gateway/gateway.h"
#include "uring/uring_runtime.h"

namespace pairstore {
namespace {

struct AttachArguments {
  std::vector<std::string> volume_names;
  std::string socket_path;
  std::string device_path;
};

Result<std::vector<VolumeDescription>> find_volumes(const ClusterConfig& cluster,
                                                    const std::vector<std::string>& names) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  ClusterClient client(**runtime, cluster, {.locate_volume = locate_volume_with_manager});
  std::vector<VolumeDescription> volumes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const auto volume = (*runtime)->run_task(client.find_volume(name));
    if (!volume) return forward_error(volume);
    volumes.push_back(*volume);
  }
  return volumes;
}

Status attach_volumes(const ClusterConfig& cluster, const AttachArguments& arguments) {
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
  const auto volumes = find_volumes(cluster, arguments.volume_names);
  if (!volumes) return forward_error(volumes);
  return device ? run_device_gateway(volumes->front(), *device)
                : run_socket_gateway(*volumes, arguments.socket_path);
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
  command.set_cluster_action(
      [arguments](const ClusterConfig& cluster) { return attach_volumes(cluster, *arguments); });
}

}  // namespace pairstore
