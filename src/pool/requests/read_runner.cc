#include "pool/requests/read_runner.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Database pages fit.
constexpr size_t kPooledBufferSize = 16 * kKiB;
constexpr size_t kMaxFreeBufferCount = 256;

}  // namespace

ReadRunner::ReadRunner(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      clock_(dependencies_.readers.get_loop(dependencies_.thread_index).get_runtime()),
      cipher_(dependencies_.key),
      result_timer_(clock_.create_timer(
          [this] { dependencies_.on_results(*std::exchange(results_, std::nullopt)); })) {}

void ReadRunner::start_reads(const ReplicationProgress& progress, std::span<PlannedRead> reads) {
  clock_.request_polling();
  if (std::exchange(progress_, progress) != progress) {
    std::erase_if(held_reads_, [this](Read* read) { return try_send_reply(*read); });
  }
  for (PlannedRead& plan : reads) start_read(plan);
}

void ReadRunner::start_read(PlannedRead& plan) {
  if (free_reads_.empty()) free_reads_.push_back(&reads_.emplace_back());
  Read& read = *free_reads_.back();
  free_reads_.pop_back();
  const size_t size = plan.sources.blocks.size() * kBlockSize;
  if (plan.destination == nullptr) read.buffer = acquire_buffer(size);
  read.blocks = plan.destination == nullptr ? read.buffer.get_bytes().first(size)
                                            : MutableByteSpan(plan.destination, size);
  read.plan = std::move(plan);

  bool is_damaged = false;
  read.store_read = read.assembler.copy_journal_sectors(
      dependencies_.ring, read.plan.sources, read.blocks,
      [&is_damaged](SectorRef /*ref*/, std::byte* /*destination*/) { is_damaged = true; });
  if (is_damaged) {
    finish_read(read, make_error(ErrorCode::kUnavailable, "a journal sector needs a repair"));
  } else if (read.store_read.range.block_count == 0) {
    finish_read(read, {});
  } else {
    read.store_read.on_complete = [this, &read](const Status& status) {
      finish_read(read, status);
    };
    dependencies_.readers.start_read(dependencies_.thread_index, *read.plan.view, read.store_read);
  }
}

void ReadRunner::finish_read(Read& read, const Status& status) {
  const PlannedRead& plan = read.plan;
  // Before the reply, because a commit can depend on the next checkpoint.
  ReadResults& results = get_results();
  if (results.unpinnings.empty() || results.unpinnings.back().pin_number != plan.pin_number) {
    results.unpinnings.push_back({plan.pin_number, 0});
  }
  ++results.unpinnings.back().read_count;

  read.assembler.restore_saved_sectors();
  if (!status) {
    results.failed_slots.emplace_back(plan.slot_index, status.error());
    release_read(read);
    return;
  }
  cipher_.decrypt_blocks(plan.lineage_id, plan.sources.first_block, read.blocks);
  if (plan.destination != nullptr) {
    results.completed_slots.push_back(plan.slot_index);
    release_read(read);
  } else if (!try_send_reply(read)) {
    held_reads_.push_back(&read);
  }
}

bool ReadRunner::try_send_reply(Read& read) {
  const PlannedRead& plan = read.plan;
  if (plan.sources.required_offset > progress_.committed_offset ||
      plan.check_id > progress_.confirmed_check_id) {
    return false;
  }
  record_probe("read.answered_by_thread");
  dependencies_.sink->send_read_reply(
      dependencies_.epoch, plan.connection_id, plan.request,
      read.blocks.subspan(plan.request.offset % kBlockSize, plan.request.length),
      progress_.committed_lsn);
  get_results().completed_slots.push_back(plan.slot_index);
  release_read(read);
  return true;
}

UninitializedBytes ReadRunner::acquire_buffer(size_t min_size) {
  if (min_size > kPooledBufferSize) return UninitializedBytes(min_size);
  if (free_buffers_.empty()) {
    // The memory budget counts only min_size.
    const bool is_backlog = reads_.size() - free_reads_.size() > kMaxFreeBufferCount;
    return UninitializedBytes(is_backlog ? min_size : kPooledBufferSize);
  }
  UninitializedBytes buffer = std::move(free_buffers_.back());
  free_buffers_.pop_back();
  return buffer;
}

void ReadRunner::release_read(Read& read) {
  if (read.buffer.get_bytes().size() == kPooledBufferSize &&
      free_buffers_.size() < kMaxFreeBufferCount) {
    free_buffers_.push_back(std::move(read.buffer));
  }
  read.buffer = UninitializedBytes(0);
  free_reads_.push_back(&read);
}

ReadResults& ReadRunner::get_results() {
  constexpr size_t kInitialSlotCapacity = 32;
  if (!results_) {
    results_.emplace().completed_slots.reserve(kInitialSlotCapacity);
    result_timer_->start(Duration::zero());
  }
  return *results_;
}

}  // namespace pairstore
