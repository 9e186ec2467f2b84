#include "cli/attach_command.h"

#include <sys/utsname.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "base/logger.h"
#include "client/cluster_client.h"
#include "daemon/process_environment.h"
#include "nbd/nbd_server.h"
#include "uring/uring_runtime.h"

namespace pairstore {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(2);

struct AttachArguments {
  std::vector<std::string> volume_names;
  std::string socket_path;
};

// Two gateways cannot listen on one path of one machine, so an equal name implies a restart.
Result<std::string> make_instance_name(const std::string& socket_path) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(socket_path, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve the socket path '{}': {}",
                      socket_path, error.message());
  }
  utsname system{};
  uname(&system);
  std::string machine_id;  // Stays empty in a container without this file.
  std::ifstream("/etc/machine-id") >> machine_id;
  return fmt::format("nbd:{}:{}:{}", system.nodename, machine_id, path.string());
}

Result<std::vector<VolumeDescription>> find_volumes(const ClusterConfig& cluster,
                                                    const std::vector<std::string>& names) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  ClusterClient client(**runtime, cluster);
  std::vector<VolumeDescription> volumes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const auto volume = (*runtime)->run_task(client.find_volume(name));
    if (!volume) return forward_error(volume);
    volumes.push_back(*volume);
  }
  return volumes;
}

void run_until_stop_signal(UringRuntime& runtime) {
  const std::jthread signal_thread([&runtime] {
    while (wait_for_signal() != SignalRequest::kStop) {
    }
    runtime.stop();
  });
  runtime.run();
}

Status run_gateway(const ClusterConfig& cluster, const AttachArguments& arguments) {
  const auto instance_name = make_instance_name(arguments.socket_path);
  if (!instance_name) return forward_error(instance_name);
  // Precedes the ProcessEnvironment, so that a signal still interrupts a wait for an offline pool.
  const auto volumes = find_volumes(cluster, arguments.volume_names);
  if (!volumes) return forward_error(volumes);

  const ProcessEnvironment environment;
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  ClusterClient client(**runtime, cluster, {.pool_options = {.instance_name = *instance_name}});
  std::vector<NbdExport> exports;
  for (const VolumeDescription& volume : *volumes) {
    exports.push_back({volume.name, volume.id, &client.get_pool_client(volume.pool)});
  }
  const auto server = start_nbd_server(**runtime, {.host = arguments.socket_path}, exports);
  if (!server) return forward_error(server);
  for (const NbdExport& volume : exports) {
    Logger("nbd").log_info("serving nbd+unix:///{}?socket={}", volume.name, arguments.socket_path);
  }
  run_until_stop_signal(**runtime);
  (*runtime)->run_task((*server)->shut_down(kShutdownTimeout));
  return {};
}

}  // namespace

void add_attach_command(Command& root) {
  Command command = root.add_subcommand(
      "attach", "Serve volumes over NBD in the foreground, as nbd+unix:///VOLUME?socket=PATH");
  auto arguments = std::make_shared<AttachArguments>();
  command.add_option("VOLUME", arguments->volume_names, "Volumes to serve").set_required();
  command.add_option("--socket", arguments->socket_path, "Path of the Unix socket to create")
      .set_required();
  command.set_cluster_action(
      [arguments](const ClusterConfig& cluster) { return run_gateway(cluster, *arguments); });
}

}  // namespace pairstore
