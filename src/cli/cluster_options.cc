#include "cli/cluster_options.h"

#include "config/settings_table.h"
#include "config/validation.h"

namespace pairstore {
namespace {

constexpr size_t kMaxPoolsPerController = kMaxPoolsPerPair / kControllerCount;

struct ClusterArguments {
  uint64_t pools_per_controller = 1;
  uint64_t pool_size_bytes = kDefaultPoolSize;
  uint64_t journal_size_bytes = kDefaultJournalSize;
  uint64_t base_port = kDefaultBasePort;
  std::vector<std::string> assignments;
};

}  // namespace

std::function<GeneratorOptions()> add_cluster_options(Command& command) {
  const auto arguments = std::make_shared<ClusterArguments>();
  const Option pools = command
                           .add_option("--pools-per-controller", arguments->pools_per_controller,
                                       "Home pools of each controller")
                           .set_range(1, kMaxPoolsPerController);
  const Option pool_size = command.add_size_option("--pool-size", arguments->pool_size_bytes,
                                                   "Usable capacity of each pool");
  const Option journal_size =
      command.add_size_option("--journal-size", arguments->journal_size_bytes,
                              "Journal file of each controller; less above 8 local pairs");
  const Option base_port =
      command.add_option("--base-port", arguments->base_port, "First TCP port on each machine")
          .set_range(1, UINT16_MAX);
  const auto add_assignment = [arguments](const std::string& assignment) {
    Settings unused_settings;
    return apply_assignment(unused_settings, arguments->assignments.emplace_back(assignment));
  };
  command.add_repeated_option("--set", "KEY=VALUE", add_assignment, "Change a setting; repeatable");
  return [=] {
    GeneratorOptions options{.assignments = arguments->assignments};
    if (pools.is_given()) options.pools_per_controller = arguments->pools_per_controller;
    if (pool_size.is_given()) options.pool_size_bytes = arguments->pool_size_bytes;
    if (journal_size.is_given()) options.journal_size_bytes = arguments->journal_size_bytes;
    if (base_port.is_given()) options.base_port = arguments->base_port;
    return options;
  };
}

}  // namespace pairstore
