#include "cli/client_command.h"

namespace pairstore {
namespace {

Task<Status> run_client_action(ClientAction action, std::shared_ptr<Duration> timeout,
                               Runtime& runtime, const ClusterConfig& config) {
  ClusterClient client(runtime, config, {.control_timeout = *timeout});
  co_return co_await action(client);
}

}  // namespace

Command add_client_command(Command& parent, const std::string& name, const std::string& description,
                           ClientAction action) {
  Command command = parent.add_subcommand(name, description);
  const auto timeout = std::make_shared<Duration>(*ClusterClientOptions().control_timeout);
  command.add_duration_option("--timeout", *timeout, "How long to wait for a pool");
  command.set_cluster_task(std::bind_front(run_client_action, std::move(action), timeout));
  return command;
}

}  // namespace pairstore
