#include "ha/mirror/disk_log_writer.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "ha/mailbox/mailbox.h"

namespace pairstore {
namespace {

// A group passes its stages one after the other: the log thread, one shelf, and then the second.
// From this size, a further group in flight gains more than its fixed costs (journal/5000).
constexpr uint64_t kMinPipelinedGroupSize = 64 * kKiB;
constexpr size_t kMaxWritesPerShelf = kMaxPendingLogWriteCount;
constexpr Duration kMinLagCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kHedgeDuration = std::chrono::milliseconds(500);
// A shelf whose writes take this many times as long as another's, plus the gain, is slow.
constexpr int kLogSlownessFactor = 4;
constexpr Duration kMinLogLatencyGain = std::chrono::milliseconds(1);
// The spare may be just as slow, and only a hedge shows that.
constexpr Duration kShelfComparisonInterval = std::chrono::seconds(5);
// With a smaller backlog, neither the links nor the log thread limit the log, and the further hop
// only adds latency. A small ring allows less of a backlog. See journal/5002.
constexpr uint64_t kMinForwardedBacklogBytes = 512 * kKiB;
constexpr uint64_t kForwardedBacklogsPerRing = 32;
// On a slow network, fewer bytes are a backlog too: overlapping groups, or any write while writes
// take several times as long as they can.
constexpr Duration kMinForwardedLatency = std::chrono::milliseconds(2);
constexpr int kQueuedLatencyFactor = 3;
// A full link delays writes in bursts, which no mean predicts, and a hedge triples its load.
constexpr int kPeakLatencyFactor = 2;
constexpr Duration kMaxQueueGap = std::chrono::milliseconds(500);
constexpr int kForwardedHopCount = 2;

}  // namespace

DiskLogWriter::DiskLogWriter(const NodeContext& node, ShelfReservation& reservation,
                             Callback<> on_progress)
    : clock_(node.runtime),
      ring_(node.replica.get_ring()),
      reservation_(reservation),
      threads_(node.log_threads),
      sender_(ring_, reservation, threads_, node.log_thread_shelves.get()),
      logger_(node.logger.make_event_logger("disk")),
      may_forward_(node.get_settings().journal.forward),
      on_progress_(std::move(on_progress)),
      inherited_offset_(ring_.get_head().offset),
      spare_shelf_index_(reservation.get_epoch() % kQuorumShelfCount),
      write_latency_(kMinLagCheckInterval),
      backlog_timeout_(kMinLagCheckInterval, kHedgeDuration, kPeakLatencyFactor),
      shelf_latencies_(kQuorumShelfCount, write_latency_),
      lag_timer_(clock_.create_timer([this] { check_for_lagging_shelf(); })) {}

void DiskLogWriter::start(uint64_t start_offset) {
  is_running_ = true;
  start_offset_ = durable_offset_ = durable_group_offset_ = start_offset;
  end_offset_ = align_down(start_offset, kBlockSize);
  groups_.clear();
}

std::optional<size_t> DiskLogWriter::find_current_shelf() const {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (is_writable(index) && shelf_logs_[index].durable_offset >= durable_offset_) return index;
  }
  return std::nullopt;
}

void DiskLogWriter::write_group() {
  const uint64_t size = ring_.get_head().offset - std::max(start_offset_, end_offset_);
  const bool is_small = size < kMinPipelinedGroupSize;
  if (!is_running_ || size == 0 || !can_start_group(is_small)) return;
  threads_.record_group(/*is_overlapping=*/!groups_.empty());
  const Epoch epoch = reservation_.get_epoch();
  if (supports_feature(feature_level_, Feature::kLogParity) &&
      ring_.get_head().offset > inherited_offset_) {
    ring_.pad_with_parity(epoch, durable_group_offset_,
                          std::max({inherited_offset_, start_offset_, end_offset_}),
                          threads_.is_active() ? threads_.find_log_thread() : nullptr);
  } else {
    ring_.pad_to_block(
        epoch, supports_feature(feature_level_, Feature::kLogGroups) ? durable_group_offset_ : 0);
  }
  end_offset_ = ring_.get_head().offset;
  groups_.push_back({end_offset_, is_small});
  send_writes_to_all();
  if (!lag_timer_->is_pending()) lag_timer_->start(get_write_timeout());
}

bool DiskLogWriter::can_start_group(bool is_small) const {
  if (groups_.size() < kMaxOutstandingGroupCount + get_switch(4)) return true;
  if (!supports_feature(feature_level_, Feature::kPipelinedGroups) ||
      groups_.size() >= kMaxWritesPerShelf) {
    return false;
  }
  return !is_small ||
         std::cmp_less(std::ranges::count_if(groups_, &Group::is_small), kMaxOutstandingGroupCount);
}

void DiskLogWriter::retry_failed_writes() {
  supply_late_data(kForwardedHopCount * get_write_timeout());
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    ShelfLog& log = shelf_logs_[index];
    if (log.has_failed && log.pending_count == 0) log = {.durable_offset = log.durable_offset};
  }
  send_writes_to_all();
}

void DiskLogWriter::handle_shelf_change(size_t shelf_index) {
  sender_.update_sessions();
  // The shelf may have restarted with another log disk.
  has_write_error_.reset(shelf_index);
  shelf_logs_[shelf_index].durable_offset = 0;
  shelf_logs_[shelf_index].has_failed = true;
  discard_offsets_[shelf_index] = durable_offset_;
  supply_late_data(Duration::zero());
  retry_failed_writes();
}

std::bitset<kQuorumShelfCount> DiskLogWriter::find_absent_shelves(uint64_t offset) const {
  std::bitset<kQuorumShelfCount> shelves;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    shelves[index] =
        !has_log_disk(index) && (excluded_shelves_[index] || discard_offsets_[index] <= offset);
  }
  return shelves;
}

void DiskLogWriter::set_excluded_shelves(std::bitset<kQuorumShelfCount> shelves) {
  excluded_shelves_ = shelves;
  send_writes_to_all();
}

bool DiskLogWriter::is_failing() const {
  size_t working_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (has_log_disk(index) && !is_failing_[index]) ++working_count;
  }
  return is_running_ && reservation_.has_voting_majority() && working_count < kShelfMajority;
}

bool DiskLogWriter::has_log_disk(size_t shelf_index) const {
  return reservation_.is_voting(shelf_index) && reservation_.get_log_disk_id(shelf_index) != 0;
}

bool DiskLogWriter::is_writable(size_t shelf_index) const {
  return !shelf_logs_[shelf_index].has_failed && has_log_disk(shelf_index) &&
         !excluded_shelves_[shelf_index];
}

bool DiskLogWriter::is_spare_needed() const {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (index != spare_shelf_index_ && (!is_writable(index) || is_failing_[index])) return true;
  }
  // Only a successful write ends the report of an error.
  return hedge_end_time_.has_value() || has_write_error_.any();
}

// Recovery takes each record from one disk, and durable_offset_ can be inside a record. Below
// feature level 3, a controller may recover the pool that needs each part of the log on one disk.
uint64_t DiskLogWriter::get_first_write_offset() const {
  uint64_t offset =
      supports_feature(feature_level_, Feature::kLogGroups) ? durable_group_offset_ : start_offset_;
  if (is_mutation_enabled("log-group-resend")) {
    for (const ShelfLog& log : shelf_logs_) {
      if (log.durable_offset > offset) offset = log.durable_offset - kBlockSize;
    }
  }
  return align_down(std::max(offset, ring_.get_tail().offset), kBlockSize);
}

bool DiskLogWriter::has_slow_shelf() const {
  const Duration first = shelf_latencies_[(spare_shelf_index_ + 1) % kQuorumShelfCount].get_mean();
  const Duration second = shelf_latencies_[(spare_shelf_index_ + 2) % kQuorumShelfCount].get_mean();
  return std::max(first, second) >
         (kLogSlownessFactor * std::min(first, second)) + kMinLogLatencyGain;
}

size_t DiskLogWriter::find_slowest_shelf() const {
  return std::ranges::min(std::views::iota(size_t{0}, kQuorumShelfCount), {}, [this](size_t index) {
    return std::pair(shelf_logs_[index].durable_offset, -shelf_latencies_[index].get_mean());
  });
}

Duration DiskLogWriter::get_write_timeout() const {
  const TimePoint now = clock_.get_wake_time();
  return std::max(write_latency_.get_timeout(),
                  now < queue_expiry_time_ ? backlog_timeout_.get_timeout(now) : Duration());
}

void DiskLogWriter::record_write_latency(Duration latency) {
  write_latency_.add_sample(latency);
  min_write_latency_ = std::min(min_write_latency_, latency);
  if (!is_queueing()) return;
  backlog_timeout_.record_latency(latency, clock_.get_wake_time());
  queue_expiry_time_ = clock_.get_wake_time() + kMaxQueueGap;
}

bool DiskLogWriter::is_queueing() const {
  const Duration latency = write_latency_.get_mean();
  return latency >= kMinForwardedLatency && latency / kQueuedLatencyFactor >= min_write_latency_;
}

bool DiskLogWriter::has_backlog() const {
  const uint64_t size_bytes = end_offset_ - durable_offset_;
  return size_bytes >= std::min(kMinForwardedBacklogBytes,
                                ring_.get_capacity() / kForwardedBacklogsPerRing) ||
         (groups_.size() > 1 && write_latency_.get_mean() >= kMinForwardedLatency &&
          size_bytes >= kMinPipelinedGroupSize) ||
         is_queueing();
}

// Slowness of all shelves at once is no reason to add the spare's writes to their load.
void DiskLogWriter::check_for_lagging_shelf() {
  const TimePoint now = clock_.get_time();
  const uint64_t fastest_offset =
      std::ranges::max_element(shelf_logs_, {}, &ShelfLog::durable_offset)->durable_offset;
  if (durable_offset_ < std::exchange(leading_offset_, fastest_offset) ||
      (now >= next_comparison_time_ && !is_spare_needed() && has_slow_shelf())) {
    record_probe("disk_log.hedged");
    hedge_end_time_ = now + kHedgeDuration;
    next_comparison_time_ = now + kShelfComparisonInterval;
  } else if (hedge_end_time_ && now >= hedge_end_time_) {
    hedge_end_time_.reset();
    spare_shelf_index_ = find_slowest_shelf();
  }
  supply_late_data(kForwardedHopCount * get_write_timeout());
  send_writes_to_all();
  if (is_running_ && !groups_.empty()) lag_timer_->start(get_write_timeout());
}

// The shelf writes whichever copy of the data arrives first.
void DiskLogWriter::supply_late_data(Duration timeout) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    for (Write& write : shelf_logs_[index].writes) {
      if (write.transfer_id == 0 || clock_.get_time() - write.start_time < timeout) continue;
      record_probe("forwarding.data_supplied");
      forwarding_backoff_.record_failure(clock_.get_time());
      supply_data(index, write);
      write.transfer_id = 0;
    }
  }
}

void DiskLogWriter::supply_data(size_t shelf_index, const Write& write) {
  constexpr ShelfRequest kHeader{.disk_index = kLogDiskIndex, .opcode = ShelfOpcode::kSupplyData};
  // Empty data fails the write, if its records are freed or damaged.
  const auto fail_write = [this, shelf_index, kHeader, transfer_id = write.transfer_id,
                           token = reservation_.get_session(shelf_index).get_token()] {
    if (reservation_.get_session(shelf_index).get_token() != token) return;
    reservation_.send_request(shelf_index, kHeader, std::array{view_struct_bytes(transfer_id)},
                              [](const Result<ByteSpan>& /*reply*/) {});
  };
  const auto make_request = [&] {
    LogRequestSender::Requests requests;
    requests.push_back({.shelf_index = shelf_index,
                        .header = kHeader,
                        .payload_prefix = copy_bytes(view_struct_bytes(write.transfer_id)),
                        .has_data = true,
                        .on_reply = [](const Status& /*reply*/) {}});
    return requests;
  };
  if (write.begin_offset < align_down(ring_.get_tail().offset, kBlockSize) ||
      !sender_.try_send_requests({write.begin_offset, write.end_offset, start_offset_},
                                 make_request, fail_write)) {
    fail_write();
  }
}

void DiskLogWriter::send_writes_to_all() {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) send_writes(index);
}

std::optional<uint64_t> DiskLogWriter::find_next_write_offset(size_t shelf_index) const {
  if (!is_running_ || !is_writable(shelf_index)) return std::nullopt;
  if (shelf_index == spare_shelf_index_ && !is_spare_needed()) return std::nullopt;
  const ShelfLog& log = shelf_logs_[shelf_index];
  // A pending write of an earlier lap could land on top of a newer one.
  if (!log.writes.empty() &&
      log.writes.front().begin_offset < align_down(ring_.get_tail().offset, kBlockSize)) {
    return std::nullopt;
  }
  return std::max(log.get_sent_offset(), get_first_write_offset());
}

std::optional<size_t> DiskLogWriter::find_forwarding_peer(size_t shelf_index,
                                                          uint64_t offset) const {
  const auto can_forward = [&](size_t index) {
    return find_next_write_offset(index) == offset && !is_failing_[index] &&
           reservation_.get_shelf_state(index).value().can_forward_log();
  };
  // A hedge compares the shelves, which must then not depend on each other.
  if (!may_forward_ || get_switch(3) || !has_backlog() || hedge_end_time_ || !can_forward(shelf_index) ||
      forwarding_backoff_.is_suspended(clock_.get_wake_time())) {
    return std::nullopt;
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (index != shelf_index && can_forward(index)) return index;
  }
  return std::nullopt;
}

void DiskLogWriter::send_writes(size_t shelf_index) {
  const std::optional<uint64_t> first_offset = find_next_write_offset(shelf_index);
  if (!first_offset) return;
  const ShelfLog& log = shelf_logs_[shelf_index];
  for (uint64_t offset = *first_offset;
       offset < end_offset_ && log.writes.size() < kMaxWritesPerShelf;
       offset = log.get_sent_offset()) {
    const size_t size =
        ring_.get_contiguous_bytes(offset, std::min(end_offset_, offset + kMaxDiskTransferSize))
            .size();
    const std::optional<size_t> peer_index = find_forwarding_peer(shelf_index, offset);
    // The peer's next reply continues here, or else a hedge does.
    if (peer_index && shelf_logs_[*peer_index].writes.size() >= kMaxWritesPerShelf) return;
    const Write write{offset, offset + size, clock_.get_time()};
    const auto make_requests = [&] {
      return peer_index ? make_forwarded_writes({shelf_index, *peer_index}, write)
                        : make_direct_writes(write);
    };
    // Recovery expects that a write overtakes only whole groups.
    const bool is_ordered =
        peer_index || offset != *first_offset || write.end_offset != end_offset_;
    // The next retry_failed_writes() after the repair continues here.
    if (!sender_.try_send_requests({offset, write.end_offset, start_offset_, is_ordered},
                                   make_requests, [this, write] { handle_damage(write); })) {
      record_probe("disk_log.meets_damage");
      return;
    }
  }
}

LogRequestSender::Requests DiskLogWriter::make_direct_writes(const Write& write) {
  LogRequestSender::Requests requests;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (find_next_write_offset(index) == write.begin_offset &&
        shelf_logs_[index].writes.size() < kMaxWritesPerShelf) {
      requests.push_back(make_write(index, ShelfOpcode::kWriteDurable, write, {}));
    }
  }
  return requests;
}

LogRequestSender::Requests DiskLogWriter::make_forwarded_writes(std::array<size_t, 2> shelf_indexes,
                                                                Write write) {
  record_probe("forwarding.write_sent");
  // The shelves take turns as the source. A slow source delays both writes alike, so only the other
  // one's turn shows which of them is slow.
  std::ranges::sort(shelf_indexes);
  if (is_second_source_next_) std::ranges::reverse(shelf_indexes);
  if (write.end_offset == end_offset_) is_second_source_next_ = !is_second_source_next_;
  const auto [source_index, target_index] = shelf_indexes;
  const ForwardTarget target{.shelf_index = target_index,
                             .session_token = reservation_.get_session(target_index).get_token(),
                             .transfer_id = ++last_transfer_id_};
  LogRequestSender::Requests requests;
  requests.push_back(
      make_write(source_index, ShelfOpcode::kWriteAndForward, write, view_struct_bytes(target)));
  write.transfer_id = target.transfer_id;
  write.is_forwarded = true;
  requests.push_back(make_write(target_index, ShelfOpcode::kWriteForwarded, write,
                                view_struct_bytes(target.transfer_id)));
  return requests;
}

LogRequestSender::Request DiskLogWriter::make_write(size_t shelf_index, ShelfOpcode opcode,
                                                    const Write& write, ByteSpan payload_prefix) {
  ShelfLog& log = shelf_logs_[shelf_index];
  if (write.begin_offset >
      std::max({log.get_sent_offset(), start_offset_, ring_.get_tail().offset})) {
    record_probe("disk_log.skipped_durable_groups");
  }
  log.writes.push_back(write);
  ++log.pending_count;
  return {.shelf_index = shelf_index,
          .header = {.offset = write.begin_offset % ring_.get_capacity(),
                     .length = static_cast<uint32_t>(write.end_offset - write.begin_offset),
                     .disk_index = kLogDiskIndex,
                     .opcode = opcode},
          .payload_prefix = copy_bytes(payload_prefix),
          .has_data = !write.is_forwarded,
          .on_reply = [this, shelf_index, end_offset = write.end_offset](const Status& reply) {
            handle_write_reply(shelf_index, end_offset, reply);
          }};
}

// The write was not sent. That is no fault of its shelves, so it is only repeated.
void DiskLogWriter::handle_damage(const Write& write) {
  record_probe("disk_log.meets_damage");
  std::ignore = ring_.verify_records(std::max(write.begin_offset, start_offset_), write.end_offset);
  for (ShelfLog& log : shelf_logs_) {
    if (std::ranges::count(log.writes, write.end_offset, &Write::end_offset) > 0)
      log.has_failed = true;
  }
}

void DiskLogWriter::handle_write_reply(size_t shelf_index, uint64_t end_offset,
                                       const Status& reply) {
  ShelfLog& log = shelf_logs_[shelf_index];
  --log.pending_count;
  Write& write = *std::ranges::find(log.writes, end_offset, &Write::end_offset);
  if (std::exchange(write.transfer_id, 0) != 0 && reply) forwarding_backoff_.record_success();
  if (log.has_failed) return;
  has_write_error_[shelf_index] = !reply && reply.error().code == ErrorCode::kIoError;
  const bool was_failing = std::exchange(is_failing_[shelf_index], !reply);
  if (!reply) {
    record_probe("disk_log.write_failed");
    if (!was_failing) logger_.log_warning("a disk log write failed: {}", reply.error().message);
    log.has_failed = true;
    send_writes_to_all();
    return;
  }
  write.is_complete = true;
  const Duration latency = clock_.get_time() - write.start_time;
  shelf_samples.add(latency); if (write.is_forwarded) ++forwarded_count;
  if (!write.is_forwarded) shelf_latencies_[shelf_index].add_sample(latency);
  // Only the fastest shelf is sampled, so that a slow one does not raise its own timeout.
  if (!write.is_forwarded && std::ranges::all_of(shelf_logs_, [&](const ShelfLog& other) {
        return other.durable_offset < end_offset;
      })) {
    record_write_latency(latency);
  }
  while (!log.writes.empty() && log.writes.front().is_complete) {
    log.durable_offset = log.writes.front().end_offset;
    log.writes.pop_front();
  }
  send_writes(shelf_index);

  std::array<uint64_t, kQuorumShelfCount> offsets{};
  std::ranges::transform(shelf_logs_, offsets.begin(), &ShelfLog::durable_offset);
  const uint64_t majority_offset = get_majority_value(offsets);
  if (majority_offset <= durable_offset_) return;
  logged_bytes_ += majority_offset - std::exchange(durable_offset_, majority_offset);
  while (!groups_.empty() && groups_.front().end_offset <= durable_offset_) {
    durable_group_offset_ = groups_.front().end_offset;
    groups_.pop_front();
  }
  on_progress_();
}

}  // namespace pairstore
