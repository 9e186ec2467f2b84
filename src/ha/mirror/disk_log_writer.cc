#include "ha/mirror/disk_log_writer.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "ha/mailbox/mailbox.h"
#include "runtime/shared_send.h"

namespace pairstore {
namespace {

constexpr size_t kMaxWritesPerShelf = 8;
constexpr Duration kMinLagCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kHedgeDuration = std::chrono::milliseconds(500);
// A shelf whose writes take this many times as long as another's, plus the gain, is slow.
constexpr int kLogSlownessFactor = 4;
constexpr Duration kMinLogLatencyGain = std::chrono::milliseconds(1);
// The spare may be just as slow, and only a hedge shows that.
constexpr Duration kShelfComparisonInterval = std::chrono::seconds(5);

}  // namespace

DiskLogWriter::DiskLogWriter(Clock& clock, JournalRing& ring, ShelfReservation& reservation,
                             Logger logger, Callback<> on_progress)
    : clock_(clock),
      ring_(ring),
      reservation_(reservation),
      logger_(std::move(logger)),
      on_progress_(std::move(on_progress)),
      inherited_offset_(ring.get_head().offset),
      spare_shelf_index_(reservation.get_epoch() % kShelfCount),
      write_latency_(kMinLagCheckInterval),
      shelf_latencies_(kShelfCount, write_latency_),
      lag_timer_(clock.create_timer([this] { check_for_lagging_shelf(); })) {}

void DiskLogWriter::start(uint64_t start_offset) {
  is_running_ = true;
  start_offset_ = durable_offset_ = durable_group_offset_ = start_offset;
  end_offset_ = align_down(start_offset, kBlockSize);
  group_end_offsets_.clear();
}

std::optional<size_t> DiskLogWriter::find_current_shelf() const {
  for (size_t index = 0; index < kShelfCount; ++index) {
    if (is_writable(index) && shelf_logs_[index].durable_offset >= durable_offset_) return index;
  }
  return std::nullopt;
}

void DiskLogWriter::write_group() {
  if (!is_running_ || ring_.get_head().offset == std::max(start_offset_, end_offset_) ||
      group_end_offsets_.size() >= kMaxOutstandingGroupCount) {
    return;
  }
  const Epoch epoch = reservation_.get_epoch();
  if (feature_level_ >= kFourthFeatureLevel && ring_.get_head().offset > inherited_offset_) {
    ring_.pad_with_parity(epoch, durable_group_offset_,
                          std::max({inherited_offset_, start_offset_, end_offset_}));
  } else {
    ring_.pad_to_block(epoch, feature_level_ >= kThirdFeatureLevel ? durable_group_offset_ : 0);
  }
  end_offset_ = ring_.get_head().offset;
  group_end_offsets_.push_back(end_offset_);
  send_writes_to_all();
  if (!lag_timer_->is_pending()) lag_timer_->start(write_latency_.get_timeout());
}

void DiskLogWriter::retry_failed_writes() {
  for (size_t index = 0; index < kShelfCount; ++index) {
    ShelfLog& log = shelf_logs_[index];
    if (log.has_failed && log.pending_count == 0) log = {.durable_offset = log.durable_offset};
  }
  send_writes_to_all();
}

void DiskLogWriter::handle_shelf_change(size_t shelf_index) {
  // The shelf may have restarted with another log disk.
  has_write_error_.reset(shelf_index);
  shelf_logs_[shelf_index].durable_offset = 0;
  shelf_logs_[shelf_index].has_failed = true;
  discard_offsets_[shelf_index] = durable_offset_;
  retry_failed_writes();
}

std::bitset<kShelfCount> DiskLogWriter::find_absent_shelves(uint64_t offset) const {
  std::bitset<kShelfCount> shelves;
  for (size_t index = 0; index < kShelfCount; ++index) {
    shelves[index] =
        !has_log_disk(index) && (excluded_shelves_[index] || discard_offsets_[index] <= offset);
  }
  return shelves;
}

void DiskLogWriter::set_excluded_shelves(std::bitset<kShelfCount> shelves) {
  excluded_shelves_ = shelves;
  send_writes_to_all();
}

bool DiskLogWriter::is_failing() const {
  size_t working_count = 0;
  for (size_t index = 0; index < kShelfCount; ++index) {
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
  for (size_t index = 0; index < kShelfCount; ++index) {
    if (index != spare_shelf_index_ && (!is_writable(index) || is_failing_[index])) return true;
  }
  // Only a successful write ends the report of an error.
  return hedge_end_time_.has_value() || has_write_error_.any();
}

// Recovery takes each record from one disk, and durable_offset_ can be inside a record. Below
// feature level 3, a controller may recover the pool that needs each part of the log on one disk.
uint64_t DiskLogWriter::get_first_write_offset() const {
  uint64_t offset = feature_level_ >= kThirdFeatureLevel ? durable_group_offset_ : start_offset_;
  if (is_mutation_enabled("log-group-resend")) {
    for (const ShelfLog& log : shelf_logs_) {
      if (log.durable_offset > offset) offset = log.durable_offset - kBlockSize;
    }
  }
  return align_down(std::max(offset, ring_.get_tail().offset), kBlockSize);
}

bool DiskLogWriter::has_slow_shelf() const {
  const Duration first = shelf_latencies_[(spare_shelf_index_ + 1) % kShelfCount].get_mean();
  const Duration second = shelf_latencies_[(spare_shelf_index_ + 2) % kShelfCount].get_mean();
  return std::max(first, second) >
         (kLogSlownessFactor * std::min(first, second)) + kMinLogLatencyGain;
}

size_t DiskLogWriter::find_slowest_shelf() const {
  return std::ranges::min(std::views::iota(size_t{0}, kShelfCount), {}, [this](size_t index) {
    return std::pair(shelf_logs_[index].durable_offset, -shelf_latencies_[index].get_mean());
  });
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
  send_writes_to_all();
  if (is_running_ && !group_end_offsets_.empty()) lag_timer_->start(write_latency_.get_timeout());
}

void DiskLogWriter::send_writes_to_all() {
  OffsetRange verified_range;  // The shelves usually get the same bytes.
  for (size_t index = 0; index < kShelfCount; ++index) send_writes(index, verified_range);
}

bool DiskLogWriter::verify_once(OffsetRange range, OffsetRange& verified_range) {
  if (range.begin >= verified_range.begin && range.end <= verified_range.end) return true;
  if (!ring_.verify_records(range.begin, range.end)) return false;
  if (range.begin != verified_range.end) verified_range.begin = range.begin;
  verified_range.end = range.end;
  return true;
}

void DiskLogWriter::send_writes(size_t shelf_index, OffsetRange& verified_range) {
  if (!is_running_ || !is_writable(shelf_index)) return;
  if (shelf_index == spare_shelf_index_ && !is_spare_needed()) return;
  ShelfLog& log = shelf_logs_[shelf_index];
  // A pending write of an earlier lap could land on top of a newer one.
  if (!log.writes.empty() &&
      log.writes.front().begin_offset < align_down(ring_.get_tail().offset, kBlockSize)) {
    return;
  }
  const uint64_t sent_offset =
      log.writes.empty() ? log.durable_offset : log.writes.back().end_offset;
  uint64_t offset = std::max(sent_offset, get_first_write_offset());
  if (offset < end_offset_ &&
      offset > std::max({sent_offset, start_offset_, ring_.get_tail().offset})) {
    record_probe("disk_log.skipped_durable_groups");
  }
  while (offset < end_offset_ && log.writes.size() < kMaxWritesPerShelf) {
    const std::array payload{
        ring_.get_contiguous_bytes(offset, std::min(end_offset_, offset + kMaxDiskTransferSize))};
    // The next retry_failed_writes() after the repair continues here.
    if (!verify_once({std::max(offset, start_offset_), offset + payload[0].size()},
                     verified_range)) {
      record_probe("disk_log.meets_damage");
      return;
    }
    const SharedSend shared(payload[0], ring_.pin_bytes(offset), SharedSend::Release::kPromptly);
    const ShelfRequest request{.offset = offset % ring_.get_capacity(),
                               .disk_index = kLogDiskIndex,
                               .opcode = ShelfOpcode::kWriteDurable};
    log.writes.push_back({.begin_offset = offset,
                          .end_offset = offset + payload[0].size(),
                          .start_time = clock_.get_time()});
    offset += payload[0].size();
    ++log.pending_count;
    reservation_.send_request(shelf_index, request, payload,
                              [this, shelf_index, offset](const Result<ByteSpan>& reply) {
                                handle_write_reply(shelf_index, offset, reply);
                              });
  }
}

void DiskLogWriter::handle_write_reply(size_t shelf_index, uint64_t end_offset,
                                       const Result<ByteSpan>& reply) {
  ShelfLog& log = shelf_logs_[shelf_index];
  --log.pending_count;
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
  Write& write = *std::ranges::find(log.writes, end_offset, &Write::end_offset);
  write.is_complete = true;
  const Duration latency = clock_.get_time() - write.start_time;
  shelf_latencies_[shelf_index].add_sample(latency);
  // Only the fastest shelf is sampled, so that a slow one does not raise its own timeout.
  if (std::ranges::all_of(
          shelf_logs_, [&](const ShelfLog& other) { return other.durable_offset < end_offset; })) {
    write_latency_.add_sample(latency);
  }
  while (!log.writes.empty() && log.writes.front().is_complete) {
    log.durable_offset = log.writes.front().end_offset;
    log.writes.pop_front();
  }
  OffsetRange verified_range;
  send_writes(shelf_index, verified_range);

  std::array<uint64_t, kShelfCount> offsets{};
  std::ranges::transform(shelf_logs_, offsets.begin(), &ShelfLog::durable_offset);
  const uint64_t majority_offset = get_majority_value(offsets);
  if (majority_offset <= durable_offset_) return;
  durable_offset_ = majority_offset;
  while (!group_end_offsets_.empty() && group_end_offsets_.front() <= durable_offset_) {
    durable_group_offset_ = group_end_offsets_.front();
    group_end_offsets_.pop_front();
  }
  on_progress_();
}

}  // namespace pairstore
