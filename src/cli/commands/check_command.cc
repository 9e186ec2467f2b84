#include <spdlog/spdlog.h>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/self_test.h"
#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/pool_check.h"

namespace pairstore {
namespace {

Task<Status> report_defects(Runtime& runtime, PoolLocator pool) {
  const std::string& name = pool.get_pool().name;
  const auto report_progress = [&name](uint64_t read_bytes) {
    print_notice(fmt::format("{}: checking, {} read", name, format_rounded_size(read_bytes)));
  };
  const auto defects = co_await check_pool(runtime, pool, report_progress);
  if (!defects) {
    co_return make_error(defects.error().code, "cannot check {}: {}", name,
                         defects.error().message);
  }
  for (const std::string& defect : *defects) fmt::print("{}: {}\n", name, defect);
  if (!defects->empty()) {
    co_return make_error(ErrorCode::kCorruption,
                         "{0} has {1} defects; to repair those that parity covers, start its "
                         "controllers and run `pairstore disk scrub {0}`",
                         name, defects->size());
  }
  fmt::print("{}: no defects\n", name);
  co_return Status();
}

Task<Status> run_check(std::shared_ptr<std::string> pool_name, Runtime& runtime,
                       const ClusterConfig& config) {
  if (Status status = run_self_tests(); !status) co_return status;
  spdlog::set_level(spdlog::level::off);  // Of the store and the local shelves.
  std::vector<PoolLocator> pools = list_pools(config);
  if (!pool_name->empty()) {
    const Result<PoolLocator> pool = find_pool(config, *pool_name);
    if (!pool) co_return forward_error(pool);
    pools.assign(1, *pool);
  }
  std::vector<Error> errors;
  for (const PoolLocator& pool : pools) {
    const Status status = co_await report_defects(runtime, pool);
    if (!status) errors.push_back(status.error());
  }
  co_return combine_errors(errors);
}

}  // namespace

void add_check_command(Command& root) {
  Command command = root.add_subcommand(
      "check", "Verify the data, parity and metadata of pools whose controllers are stopped");
  const auto pool_name = std::make_shared<std::string>();
  command.add_option("POOL", *pool_name, "A name from `pairstore status` (default: every pool)");
  command.set_cluster_task(std::bind_front(run_check, pool_name));
}

}  // namespace pairstore
