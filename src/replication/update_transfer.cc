#include "replication/update_transfer.h"

#include <ranges>

#include "base/test_hooks.h"
#include "copier/range_copier.h"
#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

using proto::ReplicationCommand;
using proto::ReplicationState;

// Saving the progress empties the window for a round trip. A failure repeats at most this much.
constexpr Duration kProgressInterval = std::chrono::seconds(3);
// The progress is saved only between two steps.
constexpr uint64_t kTransferStepBytes = 2 * kMiB;
// The hosts' requests queue behind the reads of an update, so it is spread over this share of the
// interval. The bounds keep that from adding much to the lag.
constexpr double kPacedIntervalShare = 0.6;
constexpr double kMaxPacedSeconds = 3;
constexpr uint64_t kMinPacedBytesPerSecond = 16 * kMiB;

ReplicationCommand::BeginUpdate plan_update(const UpdateTransfer& transfer) {
  const ReplicationState& remote = transfer.remote.get_state();
  const ReplicationState::Point* local_base = find_common_point(transfer.local, remote);
  ReplicationCommand::BeginUpdate update;
  *update.mutable_point() = transfer.point.point();
  if (local_base != nullptr) update.set_base_point_id(local_base->point().id());
  update.set_interval_seconds(transfer.local.membership().interval_seconds());
  update.set_max_bytes_per_second(transfer.local.membership().max_bytes_per_second());
  const ReplicationState::Point* remote_base = find_point(remote, update.base_point_id());
  for (const ReplicationState::Image& image : transfer.point.images()) {
    proto::ReplicatedVolume& volume = *update.add_volumes() = image.volume();
    volume.set_has_base(find_image(local_base, volume) != nullptr &&
                        find_image(remote_base, volume) != nullptr);
  }
  return update;
}

bool has_update(const ReplicationState& remote, const ReplicationCommand::BeginUpdate& update) {
  const auto is_same = [](const ReplicationState::Image& image,
                          const proto::ReplicatedVolume& volume) {
    return image.volume().SerializeAsString() == volume.SerializeAsString();
  };
  return remote.update().point().id() == update.point().id() &&
         remote.update_base_point_id() == update.base_point_id() &&
         std::ranges::equal(remote.update().images(), update.volumes(), is_same);
}

// Returns nullopt if the pool's log lacks any of the changes.
Task<Result<std::optional<ChangeSet>>> read_change_log(PoolClient& client, VolumeId snapshot_id,
                                                       VolumeId base_id) {
  std::optional<ChangeSet> changes(std::in_place);
  proto::MoveQuery query;
  query.mutable_read_change_log()->set_item_id(snapshot_id);
  query.mutable_read_change_log()->set_base_id(base_id);
  for (bool has_more = true; has_more;) {
    const Result<proto::MoveQueryResult> page = co_await client.query_move(query);
    if (!page) co_return forward_error(page);
    if (page->log_state() != proto::MoveQueryResult::VALID) co_return std::nullopt;
    for (const proto::VolumeChanges& entry : page->changes()) changes->append_changes(entry);
    query.mutable_read_change_log()->set_offset(page->next_position());
    has_more = page->has_more();
  }
  co_return changes;
}

class UpdateSender {
 public:
  explicit UpdateSender(UpdateTransfer& transfer)
      : transfer_(transfer),
        name_(transfer.local.membership().name()),
        plan_(plan_update(transfer)),
        control_(transfer.remote.pool->get_control()),
        copier_(transfer.clock, transfer.remote.pool->get_channel(),
                [&transfer](uint64_t length) { transfer.on_copied(length); }) {}

  Task<Status> send_update() {
    Status status = co_await open_update();
    if (status) status = co_await read_logged_changes();
    copier_.limit_rate(choose_rate());
    for (int index = 0; status && index < plan_.volumes_size(); ++index) {
      status = co_await copy_volume(index);
    }
    if (status) status = co_await copier_.wait_for_requests();
    const auto is_new = [this](const proto::ReplicatedVolume& volume) {
      const proto::ReplicationState& replica = transfer_.remote.get_state();
      // A replica of release 0.2.0 lists no UUIDs.
      return std::ranges::count(replica.volume_names(), volume.name()) == 0 ||
             (!replica.volume_uuids().empty() &&
              std::ranges::count(replica.volume_uuids(), volume.uuid()) == 0);
    };
    if (status && std::ranges::any_of(plan_.volumes(), is_new)) {
      status = co_await save_progress();
      if (status) status = co_await transfer_.check_new_names();
    }
    if (!status) co_return status;
    record_probe("replication.update_copied");
    ReplicationCommand command = make_update_command();
    *command.mutable_commit_update() = progress_;
    co_return co_await execute_replication_command(control_, name_, command);
  }

 private:
  [[nodiscard]] ReplicationCommand make_update_command() const {
    ReplicationCommand command;
    const FeatureLevel level =
        std::min(transfer_.local_level, transfer_.remote.result.feature_level());
    if (!supports_feature(level, Feature::kStrictReplication)) return command;
    command.set_checks_generation(true);
    const uint64_t point_id = get_newest_point(transfer_.remote.get_state()).id();
    if (has_released_point(transfer_.local, point_id)) command.set_released_point_id(point_id);
    return command;
  }

  Task<Status> open_update() {
    ReplicationState remote = transfer_.remote.get_state();
    if (has_update(remote, plan_)) {
      record_probe("replication.update_resumed");
    } else {
      ReplicationCommand command = make_update_command();
      *command.mutable_begin_update() = plan_;
      const Status status = co_await execute_replication_command(control_, name_, command);
      if (!status) co_return status;
      const proto::MoveQuery query = make_describe_query(name_);
      const auto opened = co_await describe_remote_replication(transfer_.remote.pool, query);
      if (!opened) co_return forward_error(opened);
      remote = opened->get_state();
    }
    if (!has_update(remote, plan_)) {
      co_return make_error(ErrorCode::kStaleRequest, "the replica has discarded this update");
    }
    for (const ReplicationState::Image& image : remote.update().images()) {
      progress_.add_staging_ids(image.id());
      progress_.add_copied_offsets(image.copied_offset());
    }
    save_time_ = transfer_.clock.get_time();
    transfer_.on_begin();
    co_return Status();
  }

  // Returns 0 for a volume that is copied whole.
  [[nodiscard]] VolumeId find_base_id(int index) const {
    const proto::ReplicatedVolume& volume = plan_.volumes(index);
    if (!volume.has_base()) return 0;
    return find_image(find_point(transfer_.local, plan_.base_point_id()), volume)->id();
  }

  Task<Status> read_logged_changes() {
    logged_changes_.resize(plan_.volumes_size());
    for (int index = 0; index < plan_.volumes_size(); ++index) {
      const VolumeId base_id = find_base_id(index);
      if (base_id == 0) continue;
      const VolumeId snapshot_id = transfer_.point.images(index).id();
      auto logged = co_await read_change_log(transfer_.local_client, snapshot_id, base_id);
      if (!logged) co_return forward_error(logged);
      if (!*logged) continue;
      for (RangeSet* ranges : {&(*logged)->zeroed_ranges, &(*logged)->written_ranges}) {
        ranges->remove_range(0, progress_.copied_offsets(index));
        ranges->remove_range(plan_.volumes(index).size_bytes(), UINT64_MAX);
      }
      logged_changes_[index] = std::move(*logged);
    }
    co_return Status();
  }

  // Returns bytes per second, or 0 for no limit. An update of unknown size is not paced, nor is the
  // last one, for which the hosts of the other site wait.
  [[nodiscard]] uint64_t choose_rate() const {
    const proto::ReplicationMembership& membership = transfer_.local.membership();
    const uint64_t max_rate = membership.max_bytes_per_second();
    uint64_t total_bytes = 0;
    for (const std::optional<ChangeSet>& changes : logged_changes_) {
      if (!changes || plan_.point().is_final()) return max_rate;
      total_bytes += changes->written_ranges.get_total_length();
    }
    const double seconds = std::min(
        kPacedIntervalShare * static_cast<double>(membership.interval_seconds()), kMaxPacedSeconds);
    const uint64_t rate = std::max(
        static_cast<uint64_t>(static_cast<double>(total_bytes) / seconds), kMinPacedBytesPerSecond);
    return max_rate == 0 ? rate : std::min(rate, max_rate);
  }

  // Returns once its last request has been submitted.
  Task<Status> copy_volume(int index) {
    const proto::ReplicatedVolume& volume = plan_.volumes(index);
    if (std::optional<ChangeSet>& logged = logged_changes_[index]) {
      record_probe("replication.log_read");
      co_return co_await copy_changes(index, *logged, volume.size_bytes());
    }
    const VolumeId snapshot_id = transfer_.point.images(index).id();
    const VolumeId base_id = find_base_id(index);
    record_probe("replication.snapshots_compared");
    const auto start_comparison = [&](uint64_t offset) {
      return offset < volume.size_bytes()
                 ? find_snapshot_changes(transfer_.local_client, snapshot_id, base_id, offset)
                 : Task<Result<proto::MoveQueryResult>>();
    };
    auto comparison = start_comparison(progress_.copied_offsets(index));
    while (progress_.copied_offsets(index) < volume.size_bytes()) {
      const Result<proto::MoveQueryResult> page = co_await comparison;
      if (!page) co_return forward_error(page);
      comparison = start_comparison(page->next_position());
      ChangeSet changes = collect_changes(*page);
      const Status status = co_await copy_changes(index, changes, page->next_position());
      if (!status) co_return status;
    }
    co_return Status();
  }

  // Consumes changes, which complete the volume up to end_offset.
  Task<Status> copy_changes(int index, ChangeSet& changes, uint64_t end_offset) {
    for (bool is_last = false; !is_last;) {
      ChangeSet step;
      step.zeroed_ranges = std::exchange(changes.zeroed_ranges, {});
      step.written_ranges = changes.written_ranges.take_prefix(kTransferStepBytes);
      co_await copier_.submit_changes(transfer_.point.images(index).id(),
                                      progress_.staging_ids(index), step);
      const auto& remaining_ranges = changes.written_ranges.get_end_offsets();
      is_last = remaining_ranges.empty();
      progress_.set_copied_offsets(index, is_last ? end_offset : remaining_ranges.begin()->first);
      if (copier_.has_failed() || transfer_.clock.get_time() - save_time_ >= kProgressInterval) {
        const Status status = co_await save_progress();
        if (!status) co_return status;
      }
    }
    co_return Status();
  }

  Task<Status> save_progress() {
    Status status = co_await copier_.wait_for_requests();
    if (status && saving_) status = co_await *saving_;
    if (!status) co_return status;
    ReplicationCommand command;
    *command.mutable_save_progress() = progress_;
    saving_ = execute_replication_command(control_, name_, std::move(command));
    save_time_ = transfer_.clock.get_time();
    co_return Status();
  }

  UpdateTransfer& transfer_;
  std::string name_;
  ReplicationCommand::BeginUpdate plan_;
  PoolClient& control_;
  RangeCopier copier_;
  std::vector<std::optional<ChangeSet>> logged_changes_;  // Parallel to the volumes of plan_.
  ReplicationCommand::UpdateProgress progress_;           // Of the submitted requests.
  TimePoint save_time_;
  std::optional<Task<Status>> saving_;
};

}  // namespace

Task<Status> transfer_update(UpdateTransfer& transfer) {
  UpdateSender sender(transfer);
  co_return co_await sender.send_update();
}

const ReplicationState::Point* find_common_point(const ReplicationState& local,
                                                 const ReplicationState& remote) {
  for (const ReplicationState::Point& point : std::views::reverse(remote.points())) {
    if (const auto* common = find_point(local, point.point().id())) return common;
  }
  return nullptr;
}

Task<Result<proto::MoveQueryResult>> find_snapshot_changes(PoolClient& client, VolumeId snapshot_id,
                                                           VolumeId base_id, uint64_t offset) {
  proto::MoveQuery query;
  query.mutable_find_snapshot_changes()->set_item_id(snapshot_id);
  query.mutable_find_snapshot_changes()->set_base_id(base_id);
  query.mutable_find_snapshot_changes()->set_offset(offset);
  return client.query_move(std::move(query));
}

proto::MoveQuery make_describe_query(const std::string& name) {
  proto::MoveQuery query;
  query.mutable_replication()->mutable_describe()->set_name(name);
  return query;
}

Task<Status> execute_replication_command(PoolClient& client, const std::string& name,
                                         ReplicationCommand command) {
  command.set_name(name);
  proto::Command wrapper;
  *wrapper.mutable_protection()->mutable_replication() = std::move(command);
  return client.execute_command(std::move(wrapper));
}

}  // namespace pairstore
