#include "store/stripes/stripe_writer.h"

#include "base/test_hooks.h"
#include "protocol/shelf_protocol.h"
#include "runtime/shared_send.h"

namespace pairstore::stripes {
namespace {

static_assert(WriteWindow().get_max_write_size() <= kMaxDiskTransferSize);

// Reads share the event loop, so one iteration stops sending after this many bytes.
constexpr size_t kSendBytesPerIteration = 64 * kKiB;

// For each encoder thread: one group is encoded while the previous one is sent.
constexpr size_t kMinSendQueueLength = 2;

constexpr Duration kRetryDelay = std::chrono::milliseconds(10);

}  // namespace

StripeWriter::StripeWriter(Clock& clock, const DiskTable& disks, EncoderThreads encoder_threads)
    : clock_(clock),
      disks_(disks),
      progress_(clock),
      max_send_queue_length_(
          std::max(kMinSendQueueLength, kMinSendQueueLength * encoder_threads.loops.size())),
      encoder_(clock, std::move(encoder_threads)),
      send_timer_(clock.create_timer([this] { send_finished_groups(); })),
      deferral_timer_(clock.create_timer([this] { schedule_send(); })) {}

Task<> StripeWriter::begin_checkpoint() {
  if (disks_of_failed_attempt_ == disks_.get_usable_disks()) {
    co_await sleep_for(clock_, kRetryDelay);
  }
  while (!disks_.has_write_quorum(disks_.get_usable_disks())) {
    record_probe("stripes.checkpoint_waits_for_disks");
    co_await progress_.wait();
  }
  initially_suspended_disks_ = disks_.select_disks(&Disk::is_suspended);
}

AppendRoom StripeWriter::prepare_append(const SegmentPointer& segment) {
  // A new segment accepts its first append in any case, so that the caller makes progress.
  const bool is_current = segment->writable_disks == disks_.get_usable_disks() &&
                          segment->preferred_disks == disks_.get_preferred_disks();
  if (!segment->is_open || (!is_current && segment->appended_row_count > 0)) {
    finish_stripe(segment->id);
    return {};
  }
  const StripeBuffer* stripe = get_open_stripe(segment);
  return {stripe == nullptr ? 0 : stripe->get_free_cell_count(), segment->data_column_count};
}

size_t StripeWriter::append_blocks(const SegmentPointer& segment,
                                   std::span<const BlockAppend> blocks,
                                   std::vector<BlockPointer>& pointers) {
  if (blocks.empty() || prepare_append(segment).cell_count == 0) return 0;
  size_t count = 0;
  while (count < blocks.size()) {
    StripeBuffer* stripe = get_open_stripe(segment);
    if (stripe == nullptr) break;
    count += stripe->append_blocks(blocks.subspan(count), pointers);
    if (stripe->is_full()) finish_stripe(segment->id);
  }
  return count;
}

StripeBuffer* StripeWriter::get_open_stripe(const SegmentPointer& segment) {
  if (const auto entry = open_stripes_.find(segment->id); entry != open_stripes_.end()) {
    return entry->second.get();
  }
  if (!StripeBuffer::has_room_for_stripe(*segment)) return nullptr;
  add_to_attempt(segment);
  return (open_stripes_[segment->id] = std::make_unique<StripeBuffer>(segment, memory_)).get();
}

void StripeWriter::add_to_attempt(const SegmentPointer& segment) {
  if (!attempt_->segments.try_emplace(segment->id, segment).second) return;
  size_t written_column_count = 0;
  for (size_t column = 0; column < segment->column_count; ++column) {
    if (!segment->is_column_written(column)) continue;
    ++written_column_count;
    attempt_->initial_failure_counts.try_emplace(segment->columns[column].disk_index,
                                                 segment->disks[column]->queue.get_failure_count());
  }
  if (written_column_count < segment->data_column_count) {
    record_result(*attempt_,
                  make_error(ErrorCode::kUnavailable, "only {} disks of segment {} are available",
                             written_column_count, segment->id));
  }
  // A metadata segment has fewer data columns, so it would pass that check without any parity.
  if (!disks_.has_write_quorum(segment->writable_disks)) {
    record_probe("stripes.write_quorum_lost");
    record_result(*attempt_, make_error(ErrorCode::kUnavailable,
                                        "too few disks were available when segment {} was created",
                                        segment->id));
  }
  check_written_disks();
}

void StripeWriter::finish_stripe(SegmentId segment_id) {
  auto entry = open_stripes_.extract(segment_id);
  if (entry.empty()) return;
  StripeGroup& group = open_groups_[segment_id];
  StripeBuffer& stripe = *group.stripes.emplace_back(std::move(entry.mapped()));
  stripe.finish_stripe();
  group.column_size += stripe.get_row_count() * kBlockSize;
  group.has_copied_blocks |= stripe.get_cells() != nullptr;

  const Segment& segment = stripe.get_segment();
  if (group.column_size + (segment.get_max_stripe_row_count() * kBlockSize) >
          window_.get_max_write_size() ||
      !StripeBuffer::has_room_for_stripe(segment)) {
    finish_group(segment_id);
  }
}

void StripeWriter::finish_group(SegmentId segment_id) {
  StripeGroup group = std::move(open_groups_.extract(segment_id).mapped());
  const uint64_t size = group.column_size * group.get_segment().column_count;
  attempt_->pending_bytes += size;
  if (group.has_copied_blocks) {
    attempt_->copied_bytes += size;
    encode_group(std::move(group));
  } else {
    waiting_groups_.push_back(std::move(group));
    encode_waiting_groups();
  }
}

void StripeWriter::encode_group(StripeGroup new_group) {
  if (!attempt_->status) return;
  StripeGroup& group = send_queue_.emplace_back(std::move(new_group));
  group.encoding_count = group.stripes.size();
  group.thread_index = encoder_.select_thread();
  for (const auto& stripe : group.stripes) {
    encoder_.start_encoding(group.thread_index, *stripe, [this, &group](const Status& status) {
      --group.encoding_count;
      record_result(*attempt_, status);
    });
  }
}

void StripeWriter::encode_waiting_groups() {
  while (!waiting_groups_.empty() && send_queue_.size() < max_send_queue_length_) {
    encode_group(std::move(waiting_groups_.front()));
    waiting_groups_.pop_front();
  }
}

bool StripeWriter::can_send() const {
  // The columns of a failed attempt are discarded.
  return !send_queue_.empty() && send_queue_.front().encoding_count == 0 &&
         !deferral_timer_->is_pending() &&
         (attempt_->in_flight_bytes < window_.get_size() || !attempt_->status);
}

void StripeWriter::schedule_send() {
  if (can_send() && !send_timer_->is_pending()) send_timer_->start(kYieldDelay);
}

void StripeWriter::send_finished_groups() {
  size_t sent_bytes = 0;
  while (can_send() && sent_bytes < kSendBytesPerIteration) {
    StripeGroup& group = send_queue_.front();
    const size_t size = send_column(group, next_column_);
    // An encoder thread sends what it has encoded.
    if (encoder_.get_loop(group.thread_index) == nullptr) sent_bytes += size;
    if (++next_column_ < group.get_segment().column_count) continue;
    next_column_ = 0;
    send_queue_.pop_front();
    encode_waiting_groups();
    progress_.notify_all();
  }
  schedule_send();
}

size_t StripeWriter::send_column(const StripeGroup& group, size_t column) {
  const Segment& segment = group.get_segment();
  const size_t size = group.column_size;
  const size_t copied_size = group.has_copied_blocks ? size : 0;
  if (!attempt_->status || segment.is_deleted || !segment.is_column_written(column)) {
    attempt_->pending_bytes -= size;
    attempt_->copied_bytes -= copied_size;
    return 0;
  }
  std::vector<ByteSpan> parts;
  const auto buffers = std::make_shared<std::vector<std::shared_ptr<Bytes>>>();
  for (const auto& stripe : group.stripes) {
    parts.push_back(stripe->get_column(column));
    buffers->push_back(stripe->get_cells());
  }
  SharedSend shared(parts, buffers);
  shared.set_producer(encoder_.get_loop(group.thread_index));
  attempt_->in_flight_bytes += size;
  segment.disks[column]->queue.write(
      segment.get_disk_offset(column, group.stripes.front()->get_first_row()), parts,
      Durability::kVolatile, WriteSource::kCheckpoint,
      [this, attempt = attempt_, size, copied_size,
       start_time = clock_.get_time()](const Status& status) {
        if (status) window_.record_write(clock_.get_time() - start_time);
        attempt->pending_bytes -= size;
        attempt->in_flight_bytes -= size;
        attempt->copied_bytes -= copied_size;
        record_result(*attempt, status);
      });
  return size;
}

void StripeWriter::record_result(Attempt& attempt, const Status& status) {
  if (attempt.status) attempt.status = status;
  schedule_send();
  progress_.notify_all();
}

void StripeWriter::check_written_disks() {
  for (const auto& [disk_index, failure_count] : attempt_->initial_failure_counts) {
    const Disk& disk = disks_.get_disk(disk_index);
    if (disk.is_usable() && disk.queue.get_failure_count() == failure_count) continue;
    if (!disk.state.is_available) attempt_->disconnected_disks.set(disk_index);
    record_result(*attempt_,
                  make_error(ErrorCode::kUnavailable, "disk {} failed or fell behind before a sync",
                             disks_.get_disk_name(disk_index)));
  }
}

void StripeWriter::handle_disk_change() {
  check_written_disks();
  progress_.notify_all();
}

Task<> StripeWriter::wait_for_write_capacity() {
  const uint64_t max_copied_bytes = window_.get_size() + (kMaxStripeCellCount * kBlockSize);
  while (attempt_->status && attempt_->copied_bytes > max_copied_bytes) co_await progress_.wait();
}

Task<> StripeWriter::wait_for_completions() {
  while (attempt_->status && (attempt_->pending_bytes > 0 || attempt_->pending_sync_count > 0)) {
    co_await progress_.wait();
  }
}

Task<Status> StripeWriter::flush() {
  // Failed repairs can suspend a disk before this attempt writes to it. The caller has then kept
  // metadata on that disk, which its next attempt moves.
  if ((disks_.select_disks(&Disk::is_suspended) & ~initially_suspended_disks_).any()) {
    record_result(*attempt_, make_error(ErrorCode::kUnavailable,
                                        "a disk was suspended during the checkpoint"));
  }
  while (!open_stripes_.empty()) finish_stripe(open_stripes_.begin()->first);
  while (!open_groups_.empty()) finish_group(open_groups_.begin()->first);
  co_await wait_for_completions();
  for (const auto& [disk_index, failure_count] : attempt_->initial_failure_counts) {
    if (!attempt_->status) break;
    ++attempt_->pending_sync_count;
    disks_.get_disk(disk_index)
        .queue.sync(WriteSource::kCheckpoint, [this, attempt = attempt_](const Status& status) {
          --attempt->pending_sync_count;
          record_result(*attempt, status);
        });
  }
  co_await wait_for_completions();
  while (!encoder_.is_idle()) co_await progress_.wait();  // Only if the attempt has failed.
  check_written_disks();

  const auto attempt = std::exchange(attempt_, std::make_shared<Attempt>());
  disconnected_disks_ = attempt->disconnected_disks;
  waiting_groups_.clear();
  send_queue_.clear();
  next_column_ = 0;
  disks_of_failed_attempt_ = attempt->status ? DiskMask() : disks_.get_usable_disks();
  for (const auto& [segment_id, segment] : attempt->segments) {
    if (attempt->status) {
      static_cast<SegmentDescriptor&>(*segment) = segment->get_flushed_descriptor();
    } else {
      record_probe("stripes.appends_rolled_back");
      segment->appended_row_count = segment->row_count;
      segment->is_open = false;
    }
  }
  co_return attempt->status;
}

}  // namespace pairstore::stripes
