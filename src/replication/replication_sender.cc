#include "replication/replication_sender.h"

#include "base/test_hooks.h"
#include "copier/range_set.h"
#include "protocol/replication_rules.h"
#include "replication/update_transfer.h"

namespace pairstore {
namespace {

using proto::ReplicationMembership;
using proto::ReplicationReport;

// Between updates, the sender learns of a promotion or an outage within this time.
constexpr Duration kRemotePollInterval = std::chrono::seconds(3);
constexpr Duration kFinalCheckpointPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMinStepRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kCopyReportInterval = std::chrono::seconds(1);
// An update that fails for lack of space sends data until it fails again.
constexpr Duration kNoSpaceRetryDelay = std::chrono::seconds(15);
// A newer point restarts the update, so it waits this multiple of the time that has been lost.
constexpr int kReplacementDelayFactor = 4;

// True if an update to a later point may succeed, because hosts have trimmed or overwritten data.
bool depends_on_contents(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kNotFound ||
         code == ErrorCode::kIoError || code == ErrorCode::kCorruption;
}

// True if point has each volume of state, under its name.
bool has_all_volumes(const proto::ReplicationState::Point* point,
                     const proto::ReplicationState& state) {
  proto::ReplicatedVolume volume;
  for (int index = 0; index < state.volume_uuids_size(); ++index) {
    volume.set_name(state.volume_names(index));
    volume.set_uuid(state.volume_uuids(index));
    if (find_image(point, volume) == nullptr) return false;
  }
  return true;
}

const proto::ReplicationState::Point* find_newest_point(const proto::ReplicationState& state) {
  return state.points().empty() ? nullptr : &*state.points().rbegin();
}

// Release 0.2.0 leaves the time in the base of a reversal without a common point. It has named the
// diverged snapshots after that point.
bool is_own_final_point(const proto::ReplicationState& replica) {
  const proto::RecoveryPoint& point = get_newest_point(replica);
  return point.is_final() &&
         replica.membership().diverged_snapshot_name() == make_diverged_snapshot_name(point);
}

}  // namespace

ReplicationSender::ReplicationSender(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      runtime_(dependencies_.runtime),
      name_(dependencies_.name) {
  report_.set_name(name_);
  task_ = run_steps();
}

Task<> ReplicationSender::run_steps() {
  for (Duration retry_delay = kMinStepRetryDelay;;) {
    local_client_ = dependencies_.get_local_client();
    const Result<Duration> delay = co_await run_step();
    if (delay) {
      report_.clear_obstacle();
      retry_delay = kMinStepRetryDelay;
    } else if (delay.error().code != ErrorCode::kStaleRequest) {
      report_.set_obstacle(delay.error().message);
    }
    co_await send_report();
    const bool lacks_space = !delay && delay.error().code == ErrorCode::kNoSpace;
    co_await sleep_for(runtime_, lacks_space ? kNoSpaceRetryDelay : delay.value_or(retry_delay));
    if (!delay) retry_delay = std::min(2 * retry_delay, kRemotePollInterval);
  }
}

Task<Result<Duration>> ReplicationSender::run_step() {
  Status status = co_await read_local_state();
  if (!status) co_return forward_error(status);
  if (local_.membership().role() == ReplicationMembership::REPLICA) co_return kRemotePollInterval;
  report_.set_role(local_.membership().role());
  status = co_await read_remote_state();
  if (!status) {
    report_.set_remote_state(ReplicationReport::UNKNOWN);
    co_return forward_error(status);
  }
  const State& remote = remote_.get_state();
  if (remote.has_membership() && remote.membership().role() != ReplicationMembership::REPLICA) {
    co_return co_await yield_to_remote_source();
  }
  co_return co_await update_replica();
}

Task<Status> ReplicationSender::read_local_state() {
  const proto::MoveQuery query = make_describe_query(name_);
  const auto result = co_await local_client_->query_move(query);
  if (!result) co_return forward_error(result);
  if (result->replication().replications().empty()) {
    co_return make_error(ErrorCode::kStaleRequest, "replication '{}' has left the pool", name_);
  }
  local_ = result->replication().replications(0);
  local_level_ = result->feature_level();
  co_return Status();
}

Task<Status> ReplicationSender::read_remote_state() {
  if (!dependencies_.remote_cluster) co_return forward_error(dependencies_.remote_cluster);
  proto::MoveQuery query = make_describe_query(name_);
  if (has_final_point(local_)) query.set_required_checkpoint_offset(UINT64_MAX);
  const std::shared_ptr<RemotePool> previous_pool = std::exchange(remote_.pool, nullptr);
  Result<RemoteReplication> remote = RemoteReplication();
  if (previous_pool && !previous_pool->has_failed()) {
    remote = co_await describe_remote_replication(previous_pool, query);
  }
  if (remote && !remote->get_state().has_membership()) {
    remote = co_await locate_replica(/*checks_names=*/false);
  }
  if (!remote || remote->pool != previous_pool) {
    uncheckpointed_points_.clear();
    checkpointed_point_id_ = 0;
  }
  if (!remote) co_return make_remote_error(remote.error());
  remote_ = std::move(*remote);
  has_seen_replica_ |= !remote_.get_state().volume_names().empty();
  co_return Status();
}

Task<Result<RemoteReplication>> ReplicationSender::locate_replica(bool checks_names) {
  proto::MoveQuery query = make_describe_query(name_);
  *query.mutable_replication()->mutable_describe()->mutable_volume_names() = local_.volume_names();
  *query.mutable_replication()->mutable_describe()->mutable_volume_uuids() = local_.volume_uuids();
  // The points from before a promotion tell of this site's replica, and not of the remote's.
  const auto follows_update = [this](const State::Point& point) {
    return point.point().previous_unix_milliseconds() != 0 &&
           point.point().generation() >= local_.membership().generation();
  };
  const bool had_replica =
      has_seen_replica_ || std::ranges::any_of(local_.points(), follows_update);
  return (*dependencies_.remote_cluster)
      ->locate_replication(std::move(query), checks_names, had_replica);
}

// A pool checks only its own names and UUIDs, and the remote's managers learn of new ones
// afterwards.
Task<Status> ReplicationSender::check_remote_names() {
  const Result<RemoteReplication> replica = co_await locate_replica(/*checks_names=*/true);
  co_return replica ? Status() : forward_error(replica);
}

Task<Result<Duration>> ReplicationSender::update_replica() {
  if (const Status status = check_generation(); !status) {
    report_.set_remote_state(ReplicationReport::REPLICA_OF_LATER_SOURCE);
    report_recovery_point(nullptr);
    co_return forward_error(status);
  }
  const proto::RecoveryPoint remote_point = get_newest_point(remote_.get_state());
  report_.set_remote_state(ReplicationReport::ACCEPTING);
  // The replica's copy of a point has another time if this site's clock is ahead.
  const State::Point* common = find_point(local_, remote_point.id());
  const State::Point* newest = find_newest_point(remote_.get_state());
  report_recovery_point(is_own_final_point(remote_.get_state()) ? nullptr : newest);
  if (common != nullptr)
    report_.set_recovery_unix_milliseconds(common->point().unix_milliseconds());
  if (common != nullptr) report_.set_is_established(true);
  const bool is_checkpointed = track_remote_checkpoints();
  if (has_final_point(local_) && get_newest_point(local_).id() == remote_point.id()) {
    if (!is_checkpointed) co_return kFinalCheckpointPollInterval;
    co_return co_await become_replica(remote_point.id(), std::nullopt);
  }
  Status status = co_await prune_points();
  if (status) status = co_await forget_released_points();
  if (status) status = co_await replace_failed_point();
  if (status && find_unsent_point() == nullptr) {
    const Duration delay = get_time_until_next_point();
    if (delay > kRemotePollInterval) co_return kRemotePollInterval;
    if (delay > Duration::zero()) {
      report_.clear_obstacle();
      co_await send_report();
      co_await sleep_for(runtime_, delay);
    }
    status = co_await take_point();
  }
  if (const State::Point* point = find_unsent_point(); status && point != nullptr) {
    status = co_await send_point(*point);
  }
  if (!status) co_return forward_error(status);
  co_return Duration::zero();
}

// A source that was lost before a failover and a failback may return with its credential.
Status ReplicationSender::check_generation() const {
  const State& remote = remote_.get_state();
  const uint64_t remote_point_id = get_newest_point(remote).id();
  // An operator has created it again, which is the way to overwrite any replica. A source
  // can also lose its points and released IDs, so it must have started after the remote's last
  // promotion or creation.
  const bool is_new = local_.points().empty() && local_.membership().released_point_ids().empty() &&
                      local_.membership().generation() == 0 &&
                      local_.membership().start_unix_milliseconds() >=
                          remote.membership().start_unix_milliseconds();
  // A replica below feature level 6 keeps the generation of a promotion that it has undone.
  const bool has_undone_promotion =
      find_point(local_, remote_point_id) != nullptr ||
      has_released_point(local_, remote_point_id) ||
      (is_own_final_point(remote) && get_newest_point(remote).unix_milliseconds() != 0);
  if (get_generation(remote) <= get_generation(local_) || is_new || has_undone_promotion) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the replica of remote '{}' follows another source, which was promoted after "
      "this one; stop this cluster's hosts, and run 'pairstore replication delete {}' "
      "here",
      local_.membership().remote_name(), name_);
}

Task<Status> ReplicationSender::forget_released_points() {
  if (local_.membership().released_point_ids().empty() ||
      find_point(local_, checkpointed_point_id_) == nullptr) {
    co_return Status();
  }
  proto::ReplicationCommand command;
  command.mutable_forget_released_points();
  const Status status = co_await execute_replication_command(*local_client_, name_, command);
  // A move refuses it, and omits the IDs by itself.
  co_return !status && status.error().code == ErrorCode::kFailedPrecondition ? Status() : status;
}

bool ReplicationSender::track_remote_checkpoints() {
  const uint64_t point_id = get_newest_point(remote_.get_state()).id();
  if (point_id == checkpointed_point_id_) return true;
  if (uncheckpointed_points_.empty() || uncheckpointed_points_.back().first != point_id) {
    uncheckpointed_points_.emplace_back(point_id, remote_.result.journal_offset());
  }
  while (!uncheckpointed_points_.empty() &&
         uncheckpointed_points_.front().second <= remote_.result.checkpoint_offset()) {
    checkpointed_point_id_ = uncheckpointed_points_.front().first;
    uncheckpointed_points_.pop_front();
  }
  return point_id == checkpointed_point_id_;
}

// A rollback of the remote pool returns to its checkpoint, whose point must remain as a base.
Task<Status> ReplicationSender::prune_points() {
  if (find_point(local_, checkpointed_point_id_) == nullptr) co_return Status();
  for (const State::Point& point : local_.points()) {
    if (point.point().id() == checkpointed_point_id_) break;
    const Status status = co_await delete_point(point);
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Status> ReplicationSender::delete_point(const State::Point& point) {
  proto::Command command;
  proto::Command::SnapshotSet& deletion = *command.mutable_delete_snapshot();
  deletion.set_name(make_point_snapshot_name(point.point()));
  deletion.set_is_pruning(true);
  for (const State::Image& image : point.images()) {
    if (!image.is_retained()) deletion.add_volume_names(image.volume().name());
  }
  if (deletion.volume_names().empty()) co_return Status();
  const Status status = co_await local_client_->execute_command(command);
  co_return !status && status.error().code == ErrorCode::kNotFound ? Status() : status;
}

Task<Status> ReplicationSender::replace_failed_point() {
  const State::Point* unsent = find_unsent_point();
  // The rest of a point with a retained image would be sent as if it were whole.
  if (unsent == nullptr || unsent->point().id() != failed_point_id_ || unsent->point().is_final() ||
      runtime_.get_time() < replacement_time_ ||
      std::ranges::any_of(unsent->images(), &State::Image::is_retained)) {
    co_return Status();
  }
  record_probe("replication.point_replaced");
  const State::Point failed = *unsent;
  Status status = co_await take_point();
  if (status) status = co_await delete_point(failed);
  if (!status) co_return status;
  co_return co_await read_local_state();
}

const proto::ReplicationState::Point* ReplicationSender::find_unsent_point() const {
  const State& remote = remote_.get_state();
  const State::Point* point = find_point(local_, remote.update().point().id());
  if (point == nullptr) point = find_point(local_, get_newest_point(local_).id());
  const bool is_newer = point != nullptr &&
                        point->point().number() > get_newest_point(remote).number() &&
                        point->point().generation() >= get_generation(remote);
  return is_newer ? point : nullptr;
}

Duration ReplicationSender::get_time_until_next_point() const {
  const proto::RecoveryPoint& point = get_newest_point(remote_.get_state());
  const Duration age =
      runtime_.get_unix_time() - std::chrono::milliseconds(report_.recovery_unix_milliseconds());
  // A negative age follows a step of the wall clock. The replica learns of a promotion only from a
  // point, and until then would take the same generation at its own.
  if (local_.membership().role() == ReplicationMembership::DEMOTED ||
      find_point(local_, point.id()) == nullptr || age < Duration::zero() ||
      !has_all_volumes(find_newest_point(remote_.get_state()), local_) ||
      point.generation() < get_generation(local_)) {
    return Duration::zero();
  }
  return std::chrono::seconds(local_.membership().interval_seconds()) - age;
}

Task<Status> ReplicationSender::send_point(const State::Point& point) {
  report_.clear_update_bytes();
  UpdateTransfer transfer{.clock = runtime_,
                          .local_client = *local_client_,
                          .local = local_,
                          .local_level = local_level_,
                          .point = point,
                          .remote = remote_,
                          .on_begin = [this] { report_.set_is_established(true); },
                          .on_copied =
                              [this](uint64_t length) {
                                report_.set_update_bytes(report_.update_bytes() + length);
                                dependencies_.sent_bytes += length;
                              },
                          .check_new_names = [this] { return check_remote_names(); }};
  const Task<> reporting = report_during_copy();
  const TimePoint start_time = runtime_.get_time();
  const Status status = co_await transfer_update(transfer);
  if (!status && depends_on_contents(status.error().code) &&
      std::exchange(failed_point_id_, point.point().id()) != point.point().id()) {
    const Duration interval = std::chrono::seconds(local_.membership().interval_seconds());
    replacement_time_ = start_time + std::max(interval, kReplacementDelayFactor *
                                                            (runtime_.get_time() - start_time));
  }
  if (!status) co_return make_remote_error(status.error());
  has_seen_replica_ = true;
  report_.set_remote_state(ReplicationReport::ACCEPTING);
  report_recovery_point(&point);
  co_return Status();
}

Task<Result<Duration>> ReplicationSender::yield_to_remote_source() {
  const State& remote = remote_.get_state();
  const std::string& remote_name = local_.membership().remote_name();
  const bool is_remote_older = get_generation(remote) < get_generation(local_);
  report_.set_remote_state(is_remote_older ? ReplicationReport::PROMOTED_EARLIER
                                           : ReplicationReport::PROMOTED_LATER);
  const State::Point* common = find_common_point(local_, remote);
  report_recovery_point(common);
  // The generations of a replication that one site has created again are unrelated.
  if (local_.membership().role() == ReplicationMembership::SOURCE &&
      (common == nullptr || get_generation(remote) == get_generation(local_))) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "this cluster and remote '{}' are both sources, and neither is known to be "
        "newer; stop the hosts of the outdated one, and run 'pairstore replication "
        "reverse {}' there",
        remote_name, name_);
  }
  if (is_remote_older && !local_.membership().undoes_promotion()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "remote '{}' is still a source, from before this cluster's promotion; stop "
        "its hosts, and run 'pairstore replication reverse {}' there",
        remote_name, name_);
  }
  if (local_.membership().role() == ReplicationMembership::SOURCE) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "remote '{}' has promoted its replica, and refuses updates; stop this "
                         "cluster's hosts, and run 'pairstore replication reverse {}' here",
                         remote_name, name_);
  }
  if (!has_final_point(local_)) {
    const Status status = co_await take_point();
    if (!status) co_return forward_error(status);
    co_return Duration::zero();
  }
  const Result<uint64_t> diverged_bytes = co_await count_diverged_bytes(common);
  if (!diverged_bytes) co_return forward_error(diverged_bytes);
  // Without a common point, the replica starts from this site's last state.
  const uint64_t base_id = (common == nullptr ? get_newest_point(local_) : common->point()).id();
  const auto kept_bytes = *diverged_bytes > 0 ? std::optional(*diverged_bytes) : std::nullopt;
  co_return co_await become_replica(base_id, kept_bytes);
}

Task<Result<uint64_t>> ReplicationSender::count_diverged_bytes(const State::Point* base) {
  uint64_t diverged_bytes = 0;
  for (const State::Image& image : local_.points().rbegin()->images()) {
    const State::Image* base_image = find_image(base, image.volume());
    // A volume that the base lacks leaves the replication with its contents.
    if (base != nullptr && (base_image == nullptr || base_image == &image)) continue;
    const VolumeId base_id = base_image == nullptr ? 0 : base_image->id();
    for (uint64_t offset = 0; offset < image.volume().size_bytes();) {
      const auto page = co_await find_snapshot_changes(*local_client_, image.id(), base_id, offset);
      if (!page) co_return forward_error(page);
      const ChangeSet changes = collect_changes(*page);
      diverged_bytes +=
          changes.written_ranges.get_total_length() + changes.zeroed_ranges.get_total_length();
      offset = page->next_position();
    }
  }
  co_return diverged_bytes;
}

Task<Status> ReplicationSender::take_point() {
  const State& remote = remote_.get_state();
  const bool has_replica = remote.membership().role() == ReplicationMembership::REPLICA;
  proto::Command command;
  proto::Command::SnapshotSet& snapshots = *command.mutable_create_snapshot();
  proto::RecoveryPoint& point = *snapshots.mutable_recovery_point();
  point.set_replication_name(name_);
  point.set_id(std::max<uint64_t>(runtime_.generate_random(), 1));
  point.set_number(std::max(get_newest_point(local_).number(), get_newest_point(remote).number()) +
                   1);
  point.set_generation(std::max(get_generation(local_), has_replica ? get_generation(remote) : 0));
  const auto is_replicated = [this](const std::string& uuid) {
    return std::ranges::count(report_.recovery_volume_uuids(), uuid) > 0;
  };
  if (std::ranges::all_of(local_.volume_uuids(), is_replicated)) {
    point.set_previous_unix_milliseconds(report_.recovery_unix_milliseconds());
  }
  point.set_is_final(local_.membership().role() == ReplicationMembership::DEMOTED);
  snapshots.set_name(make_point_snapshot_name(point));
  snapshots.set_unix_time(runtime_.get_unix_time() / std::chrono::seconds(1));
  *snapshots.mutable_volume_names() = local_.volume_names();
  const Status status = co_await local_client_->execute_command(command);
  if (!status) co_return status;
  co_return co_await read_local_state();
}

Task<Result<Duration>> ReplicationSender::become_replica(uint64_t base_point_id,
                                                         std::optional<uint64_t> diverged_bytes) {
  record_probe("replication.becoming_replica");
  proto::ReplicationCommand command;
  proto::ReplicationCommand::BecomeReplica& reversal = *command.mutable_become_replica();
  reversal.set_final_point_id(get_newest_point(local_).id());
  reversal.set_base_point_id(base_point_id);
  if (diverged_bytes) reversal.set_diverged_bytes(*diverged_bytes);
  reversal.set_remote_generation(get_generation(remote_.get_state()));
  reversal.set_lacks_common_point(supports_feature(local_level_, Feature::kStrictReplication) &&
                                  find_point(remote_.get_state(), base_point_id) == nullptr);
  const Status status = co_await execute_replication_command(*local_client_, name_, command);
  if (!status) co_return forward_error(status);
  co_return kRemotePollInterval;
}

void ReplicationSender::report_recovery_point(const State::Point* point) {
  report_.set_recovery_unix_milliseconds(point == nullptr ? 0 : point->point().unix_milliseconds());
  report_.clear_recovery_volume_uuids();
  if (point == nullptr) return;
  for (const State::Image& image : point->images()) {
    report_.add_recovery_volume_uuids(image.volume().uuid());
  }
}

Task<> ReplicationSender::send_report() {
  report_.set_sent_bytes(dependencies_.sent_bytes);
  proto::MoveQuery query;
  *query.mutable_replication()->mutable_report() = report_;
  std::ignore = co_await local_client_->query_move(query);  // The next one replaces it.
}

Task<> ReplicationSender::report_during_copy() {
  uint64_t update_bytes = 0;
  for (TimePoint progress_time = runtime_.get_time();;) {
    co_await sleep_for(runtime_, kCopyReportInterval);
    if (std::exchange(update_bytes, report_.update_bytes()) != report_.update_bytes()) {
      progress_time = runtime_.get_time();
      report_.clear_obstacle();
      report_.set_remote_state(ReplicationReport::ACCEPTING);
    } else if (runtime_.get_time() - progress_time >= kReplicationRequestTimeout) {
      report_.set_remote_state(ReplicationReport::UNKNOWN);
      report_.set_obstacle(fmt::format(
          "pool {} of remote '{}' has acknowledged no data for {} s; check it and the network",
          remote_.pool->get_name(), local_.membership().remote_name(),
          (runtime_.get_time() - progress_time) / std::chrono::seconds(1)));
    }
    co_await send_report();
  }
}

std::unexpected<Error> ReplicationSender::make_remote_error(const Error& error) const {
  if (error.code == ErrorCode::kPermissionDenied) {  // Its message is for hosts.
    return make_error(error.code,
                      "remote '{0}' refuses the credential; run 'pairstore remote export' there, "
                      "and 'pairstore remote add {0} --file FILE' here",
                      local_.membership().remote_name());
  }
  if (error.code == ErrorCode::kNotFound) {  // Of a staging volume or of a point.
    return make_error(error.code,
                      "the update of remote '{}' was discarded, because a pool of either cluster "
                      "lacks space, or the volumes have moved or were promoted",
                      local_.membership().remote_name());
  }
  return make_error(error.code, "cannot update remote '{}': {}", local_.membership().remote_name(),
                    error.message);
}

}  // namespace pairstore
