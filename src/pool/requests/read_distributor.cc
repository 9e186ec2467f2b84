#include "pool/requests/read_distributor.h"

#include <ranges>

#include "base/test_hooks.h"
#include "pool/requests/request_cost.h"

namespace pairstore {
namespace {

// A thread with fewer outstanding reads is preferred to waking the next one.
constexpr size_t kMinBusyReadCount = 16;
// From this many, a thread passes the reads of its dominant connection on to threads that are not
// busy. The loop must then send their replies, so several connections are moved instead.
constexpr size_t kMinOverloadedReadCount = 96;
constexpr uint32_t kMaxDominance = 64;

}  // namespace

ReadDistributor::ReadDistributor(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      ring_(dependencies_.state.get_ring()),
      threads_(dependencies_.readers.get_count()),
      send_timer_(dependencies_.clock.create_timer([this] {
        const ReplicationProgress progress = dependencies_.replies.get_progress();
        for (size_t index = 0; index < threads_.size(); ++index) {
          if (!threads_[index].unsent_reads.empty()) send_reads(index, progress);
        }
      })) {
  for (size_t index = 0; index < threads_.size(); ++index) {
    WorkerLoop& loop = dependencies_.readers.get_loop(index);
    auto post_results = [this, &loop, index,
                         lifetime = lifetime_.make_observer()](ReadResults results) {
      loop.post_to_parent([this, index, lifetime, results = std::move(results)] {
        if (!lifetime.expired()) handle_results(index, results);
      });
    };
    ReadRunner::Dependencies runner{.thread_index = index,
                                    .readers = dependencies_.readers,
                                    .ring = ring_,
                                    .epoch = dependencies_.epoch,
                                    .key = dependencies_.key,
                                    .sink = dependencies_.replies.find_thread_sink(index),
                                    .on_results = std::move(post_results)};
    threads_[index].can_reply = runner.sink != nullptr;
    loop.post_to_worker([&thread = threads_[index], runner = std::move(runner)]() mutable {
      thread.runner = std::make_unique<ReadRunner>(std::move(runner));
    });
  }
}

// Closing the store has waited for every earlier message to the threads.
ReadDistributor::~ReadDistributor() {
  for (size_t index = 0; index < threads_.size(); ++index) {
    dependencies_.readers.get_loop(index).post_to_worker(
        [runner = std::move(threads_[index].runner)]() mutable { runner.reset(); });
  }
  ring_.set_retained_offset(std::nullopt);
}

void ReadDistributor::start_read(const RequestContext& context, VolumeId lineage_id) {
  const HostRequest& request = context.request;
  const PoolState& state = dependencies_.state;
  const size_t thread_index = choose_thread(context);
  Thread& thread = threads_[thread_index];
  if (thread.unsent_reads.empty()) {
    thread.unsent_reads.reserve(kMinBusyReadCount);
    if (!send_timer_->is_pending()) send_timer_->start(Duration::zero());
  }
  ++thread.outstanding_count;
  pin_current_state();
  PlannedRead& plan = thread.unsent_reads.emplace_back(
      PlannedRead{.request = request,
                  .sources = find_sector_sources(state, request.volume_id, request.offset,
                                                 request.length, state.get_generations().size()),
                  .view = pins_.back().view,
                  .pin_number = first_pin_number_ + pins_.size() - 1,
                  .slot_index = allocate_slot(),
                  .lineage_id = lineage_id,
                  .connection_id = context.connection_id});
  Slot& slot = slots_[plan.slot_index];
  slot.context = context;
  slot.required_offset = plan.sources.required_offset;

  if (thread.can_reply && context.thread_index == thread_index && !context.is_from_stock_host) {
    plan.check_id = dependencies_.replies.request_ownership_check(request, slot.required_offset);
    ReplicationProgress& awaited = thread.awaited_progress;
    awaited.confirmed_check_id = plan.check_id;
    awaited.committed_offset = std::max(awaited.committed_offset, slot.required_offset);
  } else {
    slot.reply = std::make_shared<ReadReply>(context, plan.sources.blocks.size() * kBlockSize);
    plan.destination = slot.reply->buffer.get_bytes().data();
    dependencies_.replies.hold_read_reply(slot.reply, slot.required_offset);
  }
}

void ReadDistributor::handle_replication_progress() {
  const ReplicationProgress progress = dependencies_.replies.get_progress();
  for (size_t index = 0; index < threads_.size(); ++index) {
    const ReplicationProgress& sent = threads_[index].sent_progress;
    const ReplicationProgress& awaited = threads_[index].awaited_progress;
    if (sent.confirmed_check_id <
            std::min(awaited.confirmed_check_id, progress.confirmed_check_id) ||
        sent.committed_offset < std::min(awaited.committed_offset, progress.committed_offset)) {
      send_reads(index, progress);
    }
  }
}

// Boyer and Moore's majority vote, with a bound so that it follows changes.
bool ReadDistributor::Thread::record_connection(uint64_t connection_id) {
  if (dominance == 0) dominant_connection_id = connection_id;
  if (connection_id != dominant_connection_id) {
    --dominance;
    return false;
  }
  dominance = std::min(dominance + 1, kMaxDominance);
  return dominance == kMaxDominance;
}

size_t ReadDistributor::choose_thread(const RequestContext& context) {
  const std::optional<size_t> own_index = context.thread_index;
  if (own_index && (!threads_[*own_index].record_connection(context.connection_id) ||
                    threads_[*own_index].outstanding_count < kMinOverloadedReadCount)) {
    return *own_index;
  }
  const size_t index = find_idle_thread(get_request_cost(context.request).is_large);
  return own_index && threads_[index].outstanding_count >= kMinBusyReadCount ? *own_index : index;
}

// Small reads fill the threads from the first and large ones from the last, so they share a thread
// and its shelf connections only under load.
size_t ReadDistributor::find_idle_thread(bool is_large) const {
  return std::ranges::min(std::views::iota(size_t{0}, threads_.size()), {}, [&](size_t index) {
    return std::pair(threads_[index].outstanding_count / kMinBusyReadCount,
                     is_large ? threads_.size() - index : index);
  });
}

uint32_t ReadDistributor::allocate_slot() {
  if (free_slots_.empty()) {
    slots_.emplace_back();
    return static_cast<uint32_t>(slots_.size() - 1);
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  return index;
}

void ReadDistributor::pin_current_state() {
  const ReadView& view = dependencies_.readers.get_view();
  const uint64_t tail_offset = ring_.get_tail().offset;
  if (pins_.empty() || pins_.back().view != &view || pins_.back().tail_offset != tail_offset) {
    dependencies_.readers.pin_view(view);
    pins_.push_back({&view, tail_offset});
    ring_.set_retained_offset(pins_.front().tail_offset);
  }
  ++pins_.back().read_count;
}

void ReadDistributor::release_unused_pins() {
  if (pins_.empty() || pins_.front().read_count > 0) return;
  const bool was_limiting = pins_.front().tail_offset < ring_.get_tail().offset;
  for (; !pins_.empty() && pins_.front().read_count == 0; pins_.pop_front()) {
    dependencies_.readers.unpin_view(*pins_.front().view);
    ++first_pin_number_;
  }
  ring_.set_retained_offset(pins_.empty() ? std::nullopt
                                          : std::optional(pins_.front().tail_offset));
  if (was_limiting) dependencies_.on_journal_space();
}

void ReadDistributor::send_reads(size_t thread_index, const ReplicationProgress& progress) {
  Thread& thread = threads_[thread_index];
  thread.sent_progress = progress;
  dependencies_.readers.get_loop(thread_index)
      .post_to_worker([&runner = thread.runner, progress,
                       reads = std::exchange(thread.unsent_reads, {})]() mutable {
        runner->start_reads(progress, reads);
      });
}

void ReadDistributor::handle_results(size_t thread_index, const ReadResults& results) {
  ReplyQueue& replies = dependencies_.replies;
  for (const uint32_t slot_index : results.completed_slots) {
    __builtin_prefetch(&slots_[slot_index].context);
    __builtin_prefetch(&slots_[slot_index].reply);
  }
  for (const auto& [pin_number, read_count] : results.unpinnings) {
    pins_[pin_number - first_pin_number_].read_count -= read_count;
  }
  release_unused_pins();
  for (const uint32_t slot_index : results.completed_slots) {
    const Slot slot = release_slot(thread_index, slot_index);
    if (slot.reply) {
      replies.set_read_result(slot.reply, slot.reply->get_requested_bytes());
    } else {
      replies.record_thread_reply(slot.context);
    }
  }
  for (const auto& [slot_index, error] : results.failed_slots) {
    const Slot slot = release_slot(thread_index, slot_index);
    if (error.code == ErrorCode::kUnavailable) {
      record_probe("read.repeated_on_loop");
      dependencies_.on_unavailable(slot.context);
    } else {
      replies.send_read_reply(slot.context, std::unexpected(error), slot.required_offset);
    }
  }
}

ReadDistributor::Slot ReadDistributor::release_slot(size_t thread_index, uint32_t slot_index) {
  --threads_[thread_index].outstanding_count;
  free_slots_.push_back(slot_index);
  return std::move(slots_[slot_index]);
}

}  // namespace pairstore
