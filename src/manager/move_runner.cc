#include "manager/move_runner.h"

#include "config/topology.h"
#include "protocol/api/messages.h"

namespace pairstore {
namespace {

constexpr const char* kSourcePairPrefix = "source-pairs/";
constexpr ptrdiff_t kMaxCopyingMoveCount = 8;
// Includes the moves that only have to end, which can wait long for a pool or its checkpoint.
constexpr size_t kMaxRunningMoveCount = 128;
// Decides only when a mover is replaced. Replacing a live one costs a round.
constexpr uint64_t kMaxIdleMilliseconds = 1500;

bool is_ready(const std::future<void>& completion) {
  return completion.wait_for(Duration::zero()) == std::future_status::ready;
}

// False if that is unknown, because the store is new, the cluster file lacks a member pair, or
// neither names the pair of the pool. An outdated cluster file can lack a pool of a member pair.
bool is_pool_removed(KeyValueStore& store, const Membership& membership,
                     const std::string& pool_name) {
  if (membership.revision == 0 || !membership.check_pairs_are_configured() ||
      membership.is_member_pool(pool_name)) {
    return false;
  }
  const Result<StoredValue> pair_name = store.read_key(kSourcePairPrefix + pool_name);
  if (!pair_name) return false;
  return pair_name->is_present() ? membership.get_state(pair_name->value) == PairState::kUnused
                                 : find_pool(*membership.config, pool_name).has_value();
}

// Lets is_pool_removed() find the pair of source after that has left the cluster file.
Status record_source_pair(KeyValueStore& store, const PoolLocator& source) {
  const std::string key = kSourcePairPrefix + source.get_pool().name;
  const Result<StoredValue> stored = store.read_key(key);
  if (!stored) return forward_error(stored);
  if (stored->value == source.get_pair().name) return {};
  const auto is_committed = store.commit_transaction({.writes = {{key, source.get_pair().name}}});
  return is_committed ? Status() : forward_error(is_committed);
}

}  // namespace

void MoveRunner::start_task(const MoveTask& task) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(running_moves_,
                [](const auto& entry) { return is_ready(entry.second.completion); });
  const auto copying_count = std::ranges::count_if(
      running_moves_, [](const auto& entry) { return !entry.second.source_pool_name.empty(); });
  if (running_moves_.contains(task.move.id) || running_moves_.size() == kMaxRunningMoveCount ||
      (task.is_copying && copying_count == kMaxCopyingMoveCount)) {
    return;
  }
  RunningMove& running = running_moves_[task.move.id];
  if (task.is_copying) running.source_pool_name = task.move.source.get_pool().name;
  running.completion = std::async(std::launch::async, [this, task] {
    const Move& move = task.move;
    logger_.log_info(
        "running move {:016x} from pool {} to pool {}", move.id,
        task.removed_source_name ? *task.removed_source_name : move.source.get_pool().name,
        move.destination.get_pool().name);
    if (!move.warning.empty()) logger_.log_warning("move {:016x}: {}", move.id, move.warning);
    if (const Status status = run_task(task)) {
      logger_.log_info("move {:016x} has finished", move.id);
    } else {
      logger_.log_warning("move {:016x} has stopped: {}", move.id, status.error().message);
    }
  });
}

bool MoveRunner::is_running(uint64_t move_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = running_moves_.find(move_id);
  return entry != running_moves_.end() && !is_ready(entry->second.completion);
}

Status MoveRunner::resume_abandoned_moves(std::set<uint64_t>& previous_ids, Duration timeout) {
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  std::set<uint64_t> earlier_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [move_id, running] : running_moves_) earlier_ids.insert(move_id);
  }
  const auto listings = pools_.query_moves(pools, make_list_moves_query(), timeout);
  std::map<uint64_t, MoveTask> tasks;
  std::set<uint64_t> running_ids;
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!listings[index]) continue;
    record_ended_copies(pools[index], *listings[index], earlier_ids);
    for (const proto::MoveExport& move : listings[index]->exports()) {
      if (move.has_idle_milliseconds() && move.idle_milliseconds() <= kMaxIdleMilliseconds) {
        running_ids.insert(move.move_id());
      } else if (const auto pool = catalog_.find_member_pool(move.destination().pool_name())) {
        tasks[move.move_id()].move = {pools[index], *pool, move.move_id()};
        tasks[move.move_id()].is_copying = move.state() == proto::MoveExport::COPYING;
      }
    }
    // An import outlives its export.
    for (const proto::Import& move : listings[index]->imports()) {
      if (is_pool_removed(store_, *membership, move.source_pool_name())) {
        tasks[move.move_id()] = {.move = {.destination = pools[index], .id = move.move_id()},
                                 .removed_source_name = move.source_pool_name()};
      } else if (const auto pool = catalog_.find_member_pool(move.source_pool_name())) {
        tasks[move.move_id()].move = {*pool, pools[index], move.move_id()};
        tasks[move.move_id()].is_suspended = move.is_suspended();
      }
    }
  }
  const std::set<uint64_t> abandoned_ids = std::exchange(previous_ids, {});
  for (const auto& [move_id, task] : tasks) {
    if (running_ids.contains(move_id)) continue;
    previous_ids.insert(move_id);
    if (abandoned_ids.contains(move_id) || (task.is_suspended && !task.is_copying))
      start_task(task);
  }
  return {};
}

void MoveRunner::record_ended_copies(const PoolLocator& source,
                                     const proto::MoveQueryResult& listing,
                                     const std::set<uint64_t>& earlier_ids) {
  const std::scoped_lock lock(mutex_);
  for (auto& [move_id, running] : running_moves_) {
    if (running.source_pool_name != source.get_pool().name || !earlier_ids.contains(move_id)) {
      continue;
    }
    const auto move = std::ranges::find(listing.exports(), move_id, &proto::MoveExport::move_id);
    if (move == listing.exports().end() || move->state() != proto::MoveExport::COPYING) {
      running.source_pool_name.clear();
    }
  }
}

Status MoveRunner::run_task(MoveTask task) {
  Move& move = task.move;
  Status status = task.removed_source_name ? check_pool_is_removed(*task.removed_source_name)
                                           : check_destination(move);
  if (status && !task.removed_source_name) status = record_source_pair(store_, move.source);
  if (!status) return status;
  const Result<bool> is_abandoned = is_destination_abandoned(move);
  if (!is_abandoned) return forward_error(is_abandoned);
  move.is_destination_abandoned = *is_abandoned;
  if (!task.removed_source_name) return complete_move(move);
  return pools_.run_task<void>(
      [&](Runtime& runtime) { return end_orphaned_import(runtime, move); });
}

Status MoveRunner::check_destination(const Move& move) {
  const std::string& pair_name = move.destination.get_pair().name;
  const Result<Membership> membership = catalog_.read_membership();
  if (!membership) return forward_error(membership);
  PairState state = membership->get_state(pair_name);
  if (state == PairState::kDraining) {
    // The new revision makes a concurrent removal check the pools again.
    Status status = catalog_.update_membership([&](Membership& current) {
      state = current.get_state(pair_name);
      return Status();
    });
    if (!status) return status;
  }
  if (state != PairState::kUnused) return {};
  Status status = pools_.run_task<void>([&](Runtime& runtime) {
    return cancel_move(runtime, move, fmt::format("{} has been removed", pair_name));
  });
  // A move that is past its cutover has to end.
  if (!status && !status.error().is_retryable()) return {};
  return status;
}

Status MoveRunner::check_pool_is_removed(const std::string& pool_name) {
  return catalog_.update_membership([&](const Membership& membership) -> Status {
    if (is_pool_removed(store_, membership, pool_name)) return {};
    return make_error(ErrorCode::kUnavailable, "pool {} is a member again", pool_name);
  });
}

Result<bool> MoveRunner::is_destination_abandoned(const Move& move) {
  const Result<StoredValues> copies = store_.read_prefix(kAbandonedCopyPrefix);
  if (!copies) return forward_error(copies);
  std::set<std::string> names;
  for (const auto& [name, stored] : *copies) {
    if (AbandonedCopy::decode(stored).lost_pool_name == move.destination.get_pool().name) {
      names.insert(name);
    }
  }
  if (names.empty()) return false;
  const auto listing =
      pools_.query_moves({move.destination}, make_list_moves_query(move.id), kDefaultApiTimeout)
          .front();
  if (!listing) return forward_error(listing);
  return !listing->imports().empty() &&
         std::ranges::any_of(listing->imports(0).volume_names(),
                             [&names](const std::string& name) { return names.contains(name); });
}

Status MoveRunner::complete_move(const Move& move) {
  const auto progress = pools_.run_task<proto::MoveProgress>(
      [&](Runtime& runtime) { return run_move(runtime, move); });
  if (!progress && progress.error().code != ErrorCode::kCancelled) return forward_error(progress);
  const auto listing =
      pools_.query_moves({move.source}, make_list_moves_query(move.id), kDefaultApiTimeout).front();
  if (!listing) return forward_error(listing);
  const uint64_t interruption_count = store_.get_interruption_count();
  for (const proto::MoveExport& state : listing->exports()) {
    // A move can be reverted after its destination was recorded, and while this mover waits for it.
    const bool is_cancelled = !progress || state.state() == proto::MoveExport::CANCELLED;
    const PoolLocator& location = is_cancelled ? move.source : move.destination;
    for (const std::string& name : state.volume_names()) {
      if (Status status = catalog_.record_move(name, location, kDefaultApiTimeout); !status) {
        return status;
      }
    }
  }
  if (!progress) return forward_error(progress);
  // Once the move has finished, only the destination has the names.
  Status status = witness_.record_change(kDefaultApiTimeout);
  if (!status) return status;
  // A restored store can have the new counter without the new entries.
  if (store_.get_interruption_count() != interruption_count) {
    return make_error(ErrorCode::kUnavailable,
                      "etcd may have restarted while the destination was recorded; the move "
                      "resumes by itself");
  }
  return pools_.run_task<void>(
      [&](Runtime& runtime) { return finish_move(runtime, move, *progress); });
}

}  // namespace pairstore
