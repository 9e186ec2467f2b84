#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/tls_config.h"

namespace pairstore {
namespace {

Status print_console_urls(const ClusterConfig& config) {
  if (config.managers.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the console needs a manager; add [[managers]] and [[etcd]] tables to {}",
                      config.path);
  }
  for (const ManagerConfig& manager : config.managers) {
    fmt::print("{}://{}/\n", is_tls_required(config, manager.address) ? "https" : "http",
               manager.address.to_string());
  }
  print_notice(
      "Open the URL in a browser, and sign in with a token from one of:\n"
      "  pairstore token create NAME                         # read-only\n"
      "  pairstore token create NAME --role operator         # also takeover and giveback\n"
      "  pairstore token create NAME --role administrator    # also what cannot be undone");
  return {};
}

}  // namespace

void add_console_command(Command& root) {
  root.add_subcommand("console", "Show the URL of the web console and how to sign in")
      .set_cluster_action(print_console_urls);
}

}  // namespace pairstore
