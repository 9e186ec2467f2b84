#include "store/stripes/disk_queue.h"

#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

constexpr size_t kMaxOutstandingReadBytes = 2 * kMiB;
constexpr Duration kMaxReadSampleInterval = std::chrono::milliseconds(250);
constexpr Duration kVerificationInterval = std::chrono::milliseconds(500);
constexpr size_t kMaxPendingVerificationCount = 64;

}  // namespace

DiskQueue::DiskQueue(Clock& clock, DiskArray& disks, DiskAddress address, Callbacks callbacks)
    : clock_(clock),
      disks_(disks),
      address_(address),
      callbacks_(std::move(callbacks)),
      tick_timer_(clock.create_timer([this] { handle_tick(); })),
      verification_timer_(clock.create_timer([this] { retry_unreadable_range(); })) {}

void DiskQueue::read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) {
  if (queued_reads_.empty() && outstanding_read_bytes_ < kMaxOutstandingReadBytes) {
    start_read({offset, length, std::move(on_complete)});
    return;
  }
  queued_reads_.push_back({offset, length, std::move(on_complete)});
  start_queued_reads();
}

void DiskQueue::start_queued_reads() {
  while (!queued_reads_.empty() && outstanding_read_bytes_ < kMaxOutstandingReadBytes) {
    start_read(std::move(queued_reads_.front()));
    queued_reads_.pop_front();
  }
}

void DiskQueue::start_read(QueuedRead read) {
  outstanding_read_bytes_ += read.length;
  ++read_counts_by_start_time_[busy_time_];
  OutstandingRead& slot = outstanding_reads_.acquire_slot();
  slot = {std::move(read), record_start()};
  disks_.read(address_, slot.offset, slot.length,
              [this, &slot](Result<ByteSpan> result) { finish_read(slot, std::move(result)); });
}

void DiskQueue::finish_read(OutstandingRead& slot, Result<ByteSpan> result) {
  OutstandingRead read = std::move(slot);
  outstanding_reads_.release_slot(slot);
  const Duration latency = record_completion(read.start, result.has_value());
  if (result) {
    read_latency_.add_sample(latency, read.start.time + latency);
    last_read_busy_time_ = busy_time_;
  }
  next_read_sample_time_ =
      read.start.time + latency + std::min(kSlownessFactor * latency, kMaxReadSampleInterval);
  outstanding_read_bytes_ -= read.length;
  const auto entry = read_counts_by_start_time_.find(read.start.busy_time);
  if (--entry->second == 0) read_counts_by_start_time_.erase(entry);
  start_queued_reads();
  if (!result && result.error().code == ErrorCode::kIoError) handle_read_error(read.offset);
  read.on_complete(std::move(result));
}

// A block in the other half of the disk tells a bad sector from a disk that fails every read.
void DiskQueue::handle_read_error(uint64_t offset) {
  const uint64_t disk_size = align_down(disks_.get_disk_state(address_).size_bytes, kBlockSize);
  if (pending_verification_count_ > 0 || disk_size == 0) return;
  verify_readable(align_down(offset + (disk_size / 2), kBlockSize) % disk_size, kBlockSize);
}

void DiskQueue::verify_readable(uint64_t offset, size_t length) {
  if (!callbacks_.on_readability_change || is_unreadable() ||
      pending_verification_count_ == kMaxPendingVerificationCount) {
    return;
  }
  ++pending_verification_count_;
  read(offset, length, [this, offset, length](const Result<ByteSpan>& result) {
    --pending_verification_count_;
    if (result || result.error().code != ErrorCode::kIoError || is_unreadable()) return;
    unreadable_range_ = Range{offset, length};
    verification_timer_->start(kVerificationInterval);
    callbacks_.on_readability_change();
  });
}

void DiskQueue::retry_unreadable_range() {
  if (!unreadable_range_) return;
  read(unreadable_range_->offset, unreadable_range_->length,
       [this](const Result<ByteSpan>& result) {
         if (!result) {
           verification_timer_->start(kVerificationInterval);
           return;
         }
         unreadable_range_.reset();
         callbacks_.on_readability_change();
       });
}

void DiskQueue::write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                      WriteSource source, Callback<Status> on_complete) {
  if (queued_writes_.empty() && !overlaps_outstanding_write(offset, get_total_size(parts))) {
    start_write(offset, parts, durability, source, std::move(on_complete));
  } else {
    record_probe("stripes.write_waits_for_overlapping_write");
    queued_writes_.push_back(
        {offset, concatenate_bytes(parts), durability, source, std::move(on_complete)});
  }
}

void DiskQueue::start_queued_writes() {
  while (!queued_writes_.empty()) {
    QueuedWrite& write = queued_writes_.front();
    if (overlaps_outstanding_write(write.offset, write.data.size())) return;
    start_write(write.offset, std::array{ByteSpan(write.data)}, write.durability, write.source,
                std::move(write.on_complete));
    queued_writes_.pop_front();
  }
}

void DiskQueue::start_write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                            WriteSource source, Callback<Status> on_complete) {
  const uint64_t end_offset = offset + get_total_size(parts);
  write_offsets_by_end_.emplace(end_offset, offset);
  disks_.write(address_, offset, parts, durability,
               track_write(source, [this, offset, end_offset, source,
                                    on_complete = std::move(on_complete)](Status status) mutable {
                 write_offsets_by_end_.erase(end_offset);
                 if (source == WriteSource::kCheckpoint) checkpoint_bytes_ += end_offset - offset;
                 start_queued_writes();
                 on_complete(std::move(status));
               }));
}

bool DiskQueue::overlaps_outstanding_write(uint64_t offset, size_t length) const {
  const auto next = write_offsets_by_end_.upper_bound(offset);
  return next != write_offsets_by_end_.end() && next->second < offset + length;
}

void DiskQueue::sync(WriteSource source, Callback<Status> on_complete) {
  disks_.sync(
      address_,
      track_write(source, [this, on_complete = std::move(on_complete)](Status status) mutable {
        if (status) {
          clear_write_errors();
          if (callbacks_.on_sync) callbacks_.on_sync();
        }
        on_complete(std::move(status));
      }));
}

Callback<Status> DiskQueue::track_write(WriteSource source, Callback<Status> on_complete) {
  const size_t checkpoint_increment = source == WriteSource::kCheckpoint ? 1 : 0;
  update_checkpoint_time();
  checkpoint_operation_count_ += checkpoint_increment;
  return
      [this, start = record_start(), checkpoint_increment, initial_error_count = write_error_count_,
       on_complete = std::move(on_complete)](Status status) mutable {
        update_checkpoint_time();
        checkpoint_operation_count_ -= checkpoint_increment;
        record_completion(start, status.has_value());
        if (!status) record_failure();
        if (!status && status.error().code == ErrorCode::kIoError &&
            write_error_count_ == initial_error_count) {
          ++write_error_count_;
        }
        on_complete(std::move(status));
      };
}

void DiskQueue::send_probe() {
  if (outstanding_read_bytes_ > 0) return;
  read(0, kBlockSize, [](const Result<ByteSpan>&) {});
}

void DiskQueue::measure_read_time(Callback<std::optional<Duration>> on_complete, size_t read_size) {
  const uint64_t disk_size = align_down(disks_.get_disk_state(address_).size_bytes, kBlockSize);
  start_read(
      {.offset = 0,
       .length = std::clamp<size_t>(disk_size, kBlockSize, read_size),
       .on_complete = [this, start = StartTime{clock_.get_time(), busy_time_},
                       on_complete = std::move(on_complete)](const Result<ByteSpan>& data) mutable {
         on_complete(data ? std::optional(get_elapsed_time(start)) : std::nullopt);
       }});
}

Duration DiskQueue::get_read_age() const {
  if (read_counts_by_start_time_.empty()) return {};
  return busy_time_ - read_counts_by_start_time_.begin()->first;
}

bool DiskQueue::is_read_sample_due() const {
  return outstanding_read_bytes_ == 0 && clock_.get_time() >= next_read_sample_time_;
}

Duration DiskQueue::get_recent_max_latency() const {
  return std::max(max_latency_.get_value(clock_.get_time()), get_read_age());
}

DiskQueue::StartTime DiskQueue::record_start() {
  ++operation_count_;
  if (!tick_timer_->is_pending()) tick_timer_->start(kTickInterval);
  return {clock_.get_time(), busy_time_};
}

Duration DiskQueue::get_elapsed_time(StartTime start) const {
  return std::min(clock_.get_time() - start.time, busy_time_ - start.busy_time + kTickInterval);
}

Duration DiskQueue::record_completion(StartTime start, bool is_success) {
  --operation_count_;
  const Duration latency = get_elapsed_time(start);
  const Duration inactivity = std::exchange(inactivity_, {});
  if (!is_success) return latency;
  if (latency >= kTickInterval) max_latency_.raise_value(latency, clock_.get_time());
  if (inactivity > Duration::zero() && callbacks_.on_answer) callbacks_.on_answer(inactivity);
  return latency;
}

void DiskQueue::update_checkpoint_time() {
  const TimePoint now = clock_.get_time();
  const Duration elapsed = now - std::exchange(checkpoint_update_time_, now);
  if (checkpoint_operation_count_ > 0)
    checkpoint_time_.add_value(std::min(elapsed, kTickInterval), now);
}

void DiskQueue::handle_tick() {
  if (operation_count_ > 0) {
    busy_time_ += kTickInterval;
    inactivity_ += kTickInterval;
    update_checkpoint_time();
    tick_timer_->start(kTickInterval);
  }
  if (callbacks_.on_tick) callbacks_.on_tick();
}

}  // namespace pairstore::stripes
