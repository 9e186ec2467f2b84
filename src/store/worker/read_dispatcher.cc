#include "store/worker/read_dispatcher.h"

#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr size_t kWorkerIndex = 0;
// A reader with fewer outstanding reads is preferred to waking the next one.
constexpr size_t kMinBusyReadCount = 16;
// A longer batch, such as the backlog after a takeover, is divided among the readers.
constexpr size_t kMaxUndividedReadCount = 32;
constexpr uint64_t kMaxSmallBlockCount = 64 * kKiB / kBlockSize;

}  // namespace

ReadDispatcher::ReadDispatcher(Clock& clock, size_t reader_count, Callbacks callbacks)
    : reader_count_(reader_count),
      callbacks_(std::move(callbacks)),
      outstanding_counts_(1 + reader_count),
      send_timer_(clock.create_timer([this] { send_waiting_reads(); })),
      completion_timer_(clock.create_timer([this] {
        for (Callback<>& complete : std::exchange(delayed_completions_, {})) complete();
      })) {}

void ReadDispatcher::switch_view(std::shared_ptr<const ReadView> view) {
  send_waiting_reads();
  if (is_mutation_enabled("checkpoint-pins") && !views_.empty()) {
    callbacks_.unpin_checkpoint(views_.back().view->checkpoint_number);
  }
  views_.push_back({std::move(view)});
  unpin_unused_views();
}

void ReadDispatcher::start_read(StoreRead request) {
  // A transform alone is not worth waking a reader.
  if (request.range.block_count == 0 &&
      (reader_count_ == 0 || free_reads_.size() == reads_.size())) {
    if (request.transform) request.transform(0);
    request.on_complete({});
    return;
  }
  if (free_reads_.empty()) free_reads_.push_back(&reads_.emplace_back());
  DispatchedRead& read = *free_reads_.back();
  free_reads_.pop_back();
  read.request = std::move(request);
  read.view = views_.back().view.get();
  ++views_.back().read_count;
  ReadBatch& waiting_reads = read.request.range.block_count <= kMaxSmallBlockCount
                                 ? waiting_small_reads_
                                 : waiting_large_reads_;
  if (waiting_reads.empty()) send_timer_->start(Duration::zero());
  waiting_reads.push_back(&read);
}

void ReadDispatcher::send_waiting_reads() {
  distribute_reads(waiting_small_reads_, /*is_large=*/false);
  distribute_reads(waiting_large_reads_, /*is_large=*/true);
}

void ReadDispatcher::distribute_reads(ReadBatch& reads, bool is_large) {
  if (reads.empty()) return;
  const size_t read_count = reads.size();
  const size_t part_count =
      std::clamp<size_t>(divide_rounding_up(read_count, kMaxUndividedReadCount), 1,
                         std::max<size_t>(reader_count_, 1));
  if (part_count > 1) {
    // Reads that need the same page of the block map go to the same reader, which loads it once.
    std::ranges::stable_sort(reads, {}, [](const DispatchedRead* read) {
      return std::pair(read->request.range.volume_id, read->request.range.first_block);
    });
  }
  const auto get_part_begin = [&](size_t part_index) {
    return reads.begin() + static_cast<ptrdiff_t>(read_count * part_index / part_count);
  };
  for (size_t index = 0; index < part_count; ++index) {
    send_batch(choose_reader(is_large), {get_part_begin(index), get_part_begin(index + 1)});
  }
  reads.clear();
}

void ReadDispatcher::send_batch(size_t thread_index, ReadBatch batch) {
  outstanding_counts_[thread_index] += batch.size();
  callbacks_.send_batch(thread_index, std::move(batch));
}

// Small reads fill the readers from the first and large ones from the last, so they share a thread
// and its shelf connections only under load.
size_t ReadDispatcher::choose_reader(bool is_large) const {
  if (reader_count_ == 0) return kWorkerIndex;
  return std::ranges::min(std::views::iota(size_t{1}, reader_count_ + 1), {}, [&](size_t index) {
    const size_t count = outstanding_counts_[index];
    return std::pair(count < kMinBusyReadCount ? 0 : count,
                     is_large ? reader_count_ - index : index);
  });
}

void ReadDispatcher::handle_results(size_t thread_index, const ReadBatch& batch) {
  outstanding_counts_[thread_index] -= batch.size();
  ReadBatch failed_reads;
  for (DispatchedRead* read : batch) {
    if (thread_index != kWorkerIndex && !read->status) {
      record_probe("store.read_repeated_on_worker");
      failed_reads.push_back(read);
      continue;
    }
    if (thread_index == kWorkerIndex && read->status && read->request.transform) {
      read->request.transform(0);
    }
    finish_read(*read);
  }
  if (!failed_reads.empty()) send_batch(kWorkerIndex, std::move(failed_reads));
  unpin_unused_views();
}

void ReadDispatcher::finish_read(DispatchedRead& read) {
  --views_[read.view->checkpoint_number - views_.front().view->checkpoint_number].read_count;
  StoreRead request = std::move(read.request);
  Status status = std::move(read.status);
  free_reads_.push_back(&read);
  if (status || status.error().code != ErrorCode::kUnavailable || request.is_for_checkpoint) {
    request.on_complete(std::move(status));
    return;
  }
  delayed_completions_.emplace_back(std::bind_front(std::move(request.on_complete), status));
  if (!completion_timer_->is_pending()) completion_timer_->start(kUnavailableReadRetryDelay);
}

void ReadDispatcher::unpin_unused_views() {
  for (; views_.size() > 1 && views_.front().read_count == 0; views_.pop_front()) {
    callbacks_.unpin_checkpoint(views_.front().view->checkpoint_number);
  }
}

}  // namespace pairstore
