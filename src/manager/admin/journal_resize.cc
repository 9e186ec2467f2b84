// The operator's steps of "Resizing the journal" in docs/takeover.md.
#include "manager/admin/journal_resize.h"

#include "ha/mailbox/mailbox_quorum.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/node_restart.h"
#include "manager/admin/pool_view.h"
#include "manager/admin/rolling_restart.h"
#include "protocol/process_control.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kResizePollInterval = std::chrono::milliseconds(50);
constexpr Duration kResizeRecoveryTimeout = std::chrono::seconds(30);

bool has_configured_capacity(const PoolView& view) {
  return view.record.journal_capacity_bytes() == get_journal_capacity(view.pool);
}

Task<Status> send_resize_request(Runtime& runtime, PoolLocator pool, size_t controller_index,
                                 bool is_check, Duration timeout) {
  proto::AdminRequest request;
  request.mutable_resize_journal()->set_capacity_bytes(get_journal_capacity(pool));
  request.mutable_resize_journal()->set_is_check(is_check);
  const auto reply = co_await send_admin_request(runtime, pool, controller_index, request, timeout);
  if (reply) co_return Status();
  co_return make_error(reply.error().code, "{}: {}", pool.get_pool().name, reply.error().message);
}

// After a crash, the pools first recover or confirm a seal.
Task<bool> has_resized_pool(Runtime& runtime, std::vector<PoolLocator> pools) {
  const TimePoint deadline = runtime.get_time() + kResizeRecoveryTimeout;
  const auto is_redundant = [](const PoolView& view) {
    return view.get_redundancy_problem().empty();
  };
  while (true) {
    const std::vector<PoolView> views =
        co_await fetch_pool_views(runtime, pools, kDefaultStatusTimeout);
    if (std::ranges::any_of(views, has_configured_capacity)) co_return true;
    if (std::ranges::all_of(views, is_redundant) || runtime.get_time() >= deadline) co_return false;
    co_await sleep_for(runtime, kResizePollInterval);
  }
}

// After its restart, a shelf of release 0.2.0 would refuse a log disk of the former size.
Task<Status> check_shelf_versions(Runtime& runtime, PoolLocator pool) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const NodeProcess shelf = locate_shelf_process(runtime, pool, index);
    const Result<proto::ProcessStatus> process = co_await shelf.fetch_status();
    if (!process) {
      co_return make_error(process.error().code, "{}: {}", shelf.name, process.error().message);
    }
    if (process->version() == get_program_version()) continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} does not run release {}, as this command does; upgrade the pair with "
                         "its present journal_size first",
                         shelf.name, get_program_version());
  }
  co_return Status();
}

// Everything that can fail without an outage.
Task<Status> prepare_nodes(Runtime& runtime, std::vector<PoolLocator> pools, MoveOptions options) {
  // The restarts need a lower role than the resize, whose refusal must precede them.
  const Status permission = co_await send_resize_request(runtime, pools.front(), 0,
                                                         /*is_check=*/true, options.timeout);
  if (!permission && permission.error().code == ErrorCode::kPermissionDenied) co_return permission;
  if (const Status versions = co_await check_shelf_versions(runtime, pools.front()); !versions) {
    co_return versions;
  }
  RestartPlan plan{.includes_shelves_and_watchdogs = true, .may_change_journal_size = true};
  plan.pairs.push_back(pools);
  const Task<Status> restart = restart_nodes(runtime, plan, options);
  Status status = co_await restart;
  for (const PoolLocator& pool : pools) {
    for (size_t index = 0; status && index < kControllerCount; ++index) {
      status =
          co_await send_resize_request(runtime, pool, index, /*is_check=*/true, options.timeout);
    }
  }
  co_return status;
}

// Repeats the request until the pool has the new size and is redundant. A late record or a takeover
// voids one.
Task<Status> resize_pool(Runtime& runtime, PoolLocator pool, Duration timeout) {
  const TimePoint deadline = runtime.get_time() + timeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    std::string problem = view.get_redundancy_problem();
    if (has_configured_capacity(view) && problem.empty()) co_return Status();
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "{} {}; repeat the command", pool.get_pool().name,
                           problem.empty() ? "still has its former journal_size" : problem);
    }
    const std::optional<size_t> server_index = view.get_server_index();
    if (server_index && !has_configured_capacity(view)) {
      const Status status = co_await send_resize_request(
          runtime, pool, *server_index, /*is_check=*/false, deadline - runtime.get_time());
      if (!status && !status.error().is_retryable()) co_return status;
    }
    co_await sleep_for(runtime, kResizePollInterval);
  }
}

}  // namespace

Task<Status> resize_journal(Runtime& runtime, std::vector<PoolLocator> pools, MoveOptions options) {
  const Task<bool> check = has_resized_pool(runtime, pools);
  // Such a pool is offline until all have the new size, so no restart could proceed.
  if (const bool has_begun = co_await check; !has_begun) {
    const Task<Status> preparation = prepare_nodes(runtime, pools, options);
    if (const Status status = co_await preparation; !status) co_return status;
    options.report_progress("pausing the hosts, and replacing the journals");
  }
  std::vector<Task<Status>> tasks;
  tasks.reserve(pools.size());
  for (const PoolLocator& pool : pools)
    tasks.push_back(resize_pool(runtime, pool, options.timeout));
  for (const Task<Status>& task : tasks) {
    if (const Status status = co_await task; !status) co_return status;
  }
  co_return Status();
}

}  // namespace pairstore
