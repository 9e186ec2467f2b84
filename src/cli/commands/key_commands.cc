#include "cli/commands/commands.h"
#include "cli/output.h"
#include "manager/admin/key_rotation.h"

namespace pairstore {
namespace {

constexpr Duration kDefaultRotationTimeout = std::chrono::seconds(30);

Task<Status> run_key_rotation(std::shared_ptr<Duration> timeout, Runtime& runtime,
                              const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  const Task<Status> rotation = rotate_master_key(runtime, config, *timeout, print_notice);
  const Status status = co_await rotation;
  if (status) {
    fmt::print(
        "Every pool now needs the new key, so keep a copy of it elsewhere. Finish on every "
        "controller with:\n  mv {} {}\n",
        get_new_key_path(config), config.key_file);
  }
  co_return status;
}

}  // namespace

void add_key_commands(Command& root) {
  const auto timeout = std::make_shared<Duration>(kDefaultRotationTimeout);
  Command rotate =
      root.add_subcommand("key", "Manage the key that wraps the pools' encryption keys")
          .add_subcommand("rotate",
                          "Wrap every pool's key with the controllers' KEY_FILE.new, online");
  rotate.add_duration_option("--timeout", *timeout, "How long to wait for each pool");
  rotate.set_cluster_task(std::bind_front(run_key_rotation, timeout));
}

}  // namespace pairstore
