#include "store/stripes/disk_queue.h"

#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

constexpr size_t kMaxOutstandingReadBytes = 2 * kMiB;

}  // namespace

DiskQueue::DiskQueue(Clock& clock, DiskArray& disks, DiskAddress address, DiskLatencies& latencies,
                     Callback<> on_tick, Callback<> on_sync)
    : disks_(disks),
      address_(address),
      latencies_(latencies),
      on_tick_(std::move(on_tick)),
      on_sync_(std::move(on_sync)),
      tick_timer_(clock.create_timer([this] { handle_tick(); })) {}

void DiskQueue::read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) {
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
  record_start();
  outstanding_read_bytes_ += read.length;
  ++read_counts_by_start_time_[busy_time_];
  disks_.read(address_, read.offset, read.length,
              [this, start_time = busy_time_, length = read.length,
               on_complete = std::move(read.on_complete)](Result<ByteSpan> result) mutable {
                record_completion(result.has_value());
                if (result) latencies_.reads.add_sample(busy_time_ - start_time);
                outstanding_read_bytes_ -= length;
                const auto entry = read_counts_by_start_time_.find(start_time);
                if (--entry->second == 0) read_counts_by_start_time_.erase(entry);
                start_queued_reads();
                on_complete(std::move(result));
              });
}

void DiskQueue::write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                      Callback<Status> on_complete) {
  if (queued_writes_.empty() && !overlaps_outstanding_write(offset, get_total_size(parts))) {
    start_write(offset, parts, durability, std::move(on_complete));
  } else {
    record_probe("stripes.write_waits_for_overlapping_write");
    queued_writes_.push_back(
        {offset, concatenate_bytes(parts), durability, std::move(on_complete)});
  }
}

void DiskQueue::start_queued_writes() {
  while (!queued_writes_.empty()) {
    QueuedWrite& write = queued_writes_.front();
    if (overlaps_outstanding_write(write.offset, write.data.size())) return;
    start_write(write.offset, std::array{ByteSpan(write.data)}, write.durability,
                std::move(write.on_complete));
    queued_writes_.pop_front();
  }
}

void DiskQueue::start_write(uint64_t offset, std::span<const ByteSpan> parts, Durability durability,
                            Callback<Status> on_complete) {
  const uint64_t end_offset = offset + get_total_size(parts);
  write_offsets_by_end_.emplace(end_offset, offset);
  disks_.write(
      address_, offset, parts, durability,
      track_write([this, end_offset, on_complete = std::move(on_complete)](Status status) mutable {
        write_offsets_by_end_.erase(end_offset);
        start_queued_writes();
        on_complete(std::move(status));
      }));
}

bool DiskQueue::overlaps_outstanding_write(uint64_t offset, size_t length) const {
  const auto next = write_offsets_by_end_.upper_bound(offset);
  return next != write_offsets_by_end_.end() && next->second < offset + length;
}

void DiskQueue::sync(Callback<Status> on_complete) {
  disks_.sync(address_,
              track_write([this, on_complete = std::move(on_complete)](Status status) mutable {
                if (status) {
                  clear_write_errors();
                  on_sync_();
                }
                on_complete(std::move(status));
              }));
}

Callback<Status> DiskQueue::track_write(Callback<Status> on_complete) {
  record_start();
  return [this, initial_error_count = write_error_count_,
          on_complete = std::move(on_complete)](Status status) mutable {
    record_completion(status.has_value());
    if (!status) record_failure();
    if (!status && status.error().code == ErrorCode::kIoError &&
        write_error_count_ == initial_error_count) {
      ++write_error_count_;
    }
    on_complete(std::move(status));
  };
}

void DiskQueue::send_probe() {
  if (outstanding_read_bytes_ == 0) read(0, kBlockSize, [](const Result<ByteSpan>&) {});
}

bool DiskQueue::is_lagging() const {
  return !read_counts_by_start_time_.empty() &&
         busy_time_ - read_counts_by_start_time_.begin()->first >= latencies_.reads.get_timeout();
}

void DiskQueue::record_start() {
  ++operation_count_;
  if (!tick_timer_->is_pending()) tick_timer_->start(kTickInterval);
}

void DiskQueue::record_completion(bool is_success) {
  --operation_count_;
  if (is_success) latencies_.inactive_periods.add_sample(inactivity_);
  inactivity_ = {};
}

void DiskQueue::handle_tick() {
  if (operation_count_ > 0) {
    busy_time_ += kTickInterval;
    inactivity_ += kTickInterval;
    tick_timer_->start(kTickInterval);
  }
  on_tick_();
}

}  // namespace pairstore::stripes
