#include "manager/admin/shelf_operations.h"

#include "config/topology.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/disk_operations.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kShelfContactTimeout = std::chrono::seconds(10);
constexpr Duration kShelfCommitTimeout = std::chrono::seconds(120);
constexpr Duration kShelfPollInterval = std::chrono::milliseconds(100);
constexpr Duration kDrainReportInterval = std::chrono::seconds(5);

bool has_shelf(uint32_t shelf_mask, size_t shelf_index) {
  return ((shelf_mask >> shelf_index) & 1U) != 0;
}

// A partner that cannot reach the shelf could not take the pool once it has data there.
Status check_controllers_reach_shelf(const PoolView& view, size_t shelf_index) {
  const std::string shelf_name = get_shelf_name(view.pool, shelf_index);
  const auto index = static_cast<int>(shelf_index);
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    const Result<proto::PoolStatus>& reply = view.replies[controller_index];
    const std::string& name = view.get_controller_name(controller_index);
    if (!reply) {
      return make_error(ErrorCode::kUnavailable, "{} does not answer: {}; start it", name,
                        reply.error().message);
    }
    if (index >= std::min(reply->shelf_contacts_size(), reply->shelf_problems_size())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} runs without {}; add that shelf to the controller's cluster file, and "
                        "run `pairstore rolling-restart`",
                        name, shelf_name);
    }
    if (reply->shelf_contacts(index) != proto::PoolStatus::SHELF_CONTACT_ANSWERING) {
      return make_error(
          ErrorCode::kUnavailable,
          "{} cannot reach {}; start the shelf, and check its address and certificate", name,
          shelf_name);
    }
    if (!reply->shelf_problems(index).empty()) {
      return make_error(ErrorCode::kUnavailable, "{} cannot use {}: {}", name, shelf_name,
                        reply->shelf_problems(index));
    }
  }
  return {};
}

// The shelf sizes new disks for the capacity in its cluster file, which more shelves need less for.
Task<Status> match_disk_size(Runtime& runtime, const PoolView& view, size_t shelf_index) {
  const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
  if (!redundancy) co_return forward_error(redundancy);
  uint64_t size_bytes = 0;  // A device ignores it.
  for (const proto::DataDiskStatus& disk : redundancy->disks()) {
    size_bytes = std::max(size_bytes, disk.size_bytes());
  }
  const ShelfRequest request{.offset = size_bytes, .opcode = ShelfOpcode::kGrowDisks};
  const auto state = co_await send_shelf_request(runtime, view.pool, shelf_index, request);
  co_return state ? Status() : forward_error(state);
}

Task<Status> prepare_shelf(Runtime& runtime, PoolLocator pool, size_t shelf_index) {
  const TimePoint deadline = runtime.get_time() + kShelfContactTimeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    Status status = check_controllers_reach_shelf(view, shelf_index);
    if (status) status = co_await match_disk_size(runtime, view, shelf_index);
    if (status || !status.error().is_retryable() || runtime.get_time() >= deadline)
      co_return status;
    co_await sleep_for(runtime, kShelfPollInterval);
  }
}

// A new owner forgets a change that no checkpoint has stored, so it is sent until one has.
Task<Status> commit_shelf_change(Runtime& runtime, PoolLocator pool, size_t shelf_index,
                                 bool is_addition) {
  proto::AdminRequest request;
  if (is_addition) {
    request.mutable_add_shelf()->set_shelf_index(static_cast<uint32_t>(shelf_index));
  } else {
    request.mutable_retire_shelf()->set_shelf_index(static_cast<uint32_t>(shelf_index));
  }
  const TimePoint deadline = runtime.get_time() + kShelfCommitTimeout;
  Status sent;
  while (runtime.get_time() < deadline) {
    sent = co_await send_disk_change(runtime, pool, request);
    if (!sent && !sent.error().is_retryable()) co_return sent;
    co_await sleep_for(runtime, kShelfPollInterval);
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
    // The mask is empty until the pool's first checkpoint.
    if (sent && redundancy && redundancy->committed_active_shelf_mask() != 0 &&
        has_shelf(redundancy->committed_active_shelf_mask(), shelf_index) == is_addition) {
      co_return Status();
    }
  }
  if (!sent) co_return sent;
  co_return make_error(ErrorCode::kTimeout,
                       "no checkpoint of pool {} has stored the change of {}, so a takeover may "
                       "undo it; see `pairstore status`, and repeat the command",
                       pool.get_pool().name, get_shelf_name(pool, shelf_index));
}

Task<Status> wait_until_drained(Runtime& runtime, PoolLocator pool, size_t shelf_index,
                                std::function<void(const PoolLocator&, uint64_t)> report_progress) {
  TimePoint report_time = runtime.get_time() + kDrainReportInterval;
  TimePoint offline_deadline = runtime.get_time() + kShelfCommitTimeout;
  while (true) {
    const PoolView view = co_await fetch_pool_view(runtime, pool, kDefaultStatusTimeout);
    const Result<proto::RedundancyStatus> redundancy = get_redundancy_status(view);
    const TimePoint now = runtime.get_time();
    if (!redundancy && now >= offline_deadline) co_return forward_error(redundancy);
    // The mask is empty while a new owner opens its store.
    if (redundancy && redundancy->committed_used_shelf_mask() != 0) {
      // A shelf whose addition no checkpoint has stored yet is in neither mask, but can hold data.
      const bool has_disks = std::ranges::count(redundancy->disks(), shelf_index,
                                                &proto::DataDiskStatus::shelf_index) > 0;
      if (!has_disks && !has_shelf(redundancy->committed_used_shelf_mask(), shelf_index)) {
        co_return Status();
      }
      if (has_shelf(redundancy->committed_active_shelf_mask(), shelf_index)) {
        co_return make_error(ErrorCode::kStaleRequest,
                             "{} was added to pool {} again, which has ended its drain",
                             get_shelf_name(pool, shelf_index), pool.get_pool().name);
      }
      offline_deadline = now + kShelfCommitTimeout;
      if (now >= report_time) {
        report_progress(pool, redundancy->restriping_bytes());
        report_time = now + kDrainReportInterval;
      }
    }
    co_await sleep_for(runtime, kShelfPollInterval);
  }
}

}  // namespace

Result<ShelfLocator> find_shelf(const ClusterConfig& config, std::string_view name) {
  for (const PairConfig& pair : config.pairs) {
    const auto shelf = std::ranges::find(pair.shelves, name, &ShelfConfig::name);
    if (shelf == pair.shelves.end()) continue;
    return ShelfLocator{*find_pair_pools(config, pair.name),
                        static_cast<size_t>(shelf - pair.shelves.begin())};
  }
  return make_error(ErrorCode::kNotFound,
                    "there is no shelf '{}' in {}; check the name, or append its [[pairs.shelves]] "
                    "table to its pair",
                    name, config.path);
}

Task<Status> add_shelf(Runtime& runtime, ShelfLocator shelf) {
  for (const PoolLocator& pool : shelf.pair_pools) {
    const Status status = co_await prepare_shelf(runtime, pool, shelf.shelf_index);
    if (!status) co_return status;
  }
  for (const PoolLocator& pool : shelf.pair_pools) {
    const Status status =
        co_await commit_shelf_change(runtime, pool, shelf.shelf_index, /*is_addition=*/true);
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Status> retire_shelf(Runtime& runtime, ShelfLocator shelf, bool should_wait,
                          std::function<void(const PoolLocator&, uint64_t)> report_progress) {
  for (const PoolLocator& pool : shelf.pair_pools) {
    const Status status =
        co_await commit_shelf_change(runtime, pool, shelf.shelf_index, /*is_addition=*/false);
    if (!status) co_return status;
  }
  if (!should_wait) co_return Status();
  for (const PoolLocator& pool : shelf.pair_pools) {
    const Status status =
        co_await wait_until_drained(runtime, pool, shelf.shelf_index, report_progress);
    if (!status) co_return status;
  }
  co_return Status();
}

}  // namespace pairstore
