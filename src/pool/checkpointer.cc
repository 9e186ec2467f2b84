#include "pool/checkpointer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/checkpoint_backlog.h"
#include "pool/journal_reserve.h"

namespace pairstore {
namespace {

// The disks first serve the requests that have accumulated during the takeover.
constexpr Duration kMaxStartDelay = std::chrono::milliseconds(30);
// A journal that is inherited half full suggests slow disks, and its space must last that long.
constexpr Duration kSlowCheckpointDuration = std::chrono::seconds(30);
// A burst defers checkpoints only while the journal is well below the fill that delays writes.
constexpr double kMaxDeferringFillPriority = 0.8;
// Outlasts the next two windows, one of which may fall short by chance.
constexpr Duration kBurstDeferral = 3 * BurstDetector::kWindow;

}  // namespace

Checkpointer::Checkpointer(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      assumed_duration_(dependencies_.state.get_ring().is_half_full() ? kSlowCheckpointDuration
                                                                      : Duration::zero()),
      condition_(dependencies_.clock),
      task_(run_checkpoints()) {}

void Checkpointer::request_checkpoint() {
  is_requested_ = true;
  condition_.notify_all();
}

// The journal absorbs a burst, which then has the shelves and their links to itself.
void Checkpointer::record_request(const HostRequest& request) {
  priority_.record_request(request);
  if (bursts_.record_request(request, dependencies_.clock.get_wake_time()) &&
      CheckpointPriority::get_fill_priority(dependencies_.state.get_ring()) <
          kMaxDeferringFillPriority) {
    record_probe("checkpoint.deferred");
    dependencies_.store.defer_writes(kBurstDeferral);
  }
}

void Checkpointer::handle_seal() {
  is_requested_ = false;
  condition_.notify_all();
}

void Checkpointer::handle_commit() {
  if (awaited_commit_offset_ &&
      dependencies_.replication.get_committed_position().offset >= *awaited_commit_offset_) {
    awaited_commit_offset_.reset();
    condition_.notify_all();
  }
}

Duration Checkpointer::get_expected_duration() const {
  return std::max(dependencies_.last_duration.value_or(Duration::zero()), get_running_time());
}

Duration Checkpointer::get_pacing_window() const {
  return add_journal_reserve(
      dependencies_.state.get_ring(),
      std::max(dependencies_.last_duration.value_or(assumed_duration_), get_running_time()));
}

bool Checkpointer::has_sealed_generation() const {
  return dependencies_.state.get_generations().size() > 1;
}

Task<> Checkpointer::run_checkpoints() {
  const double start_delay_share =
      1 - CheckpointPriority::get_fill_priority(dependencies_.state.get_ring());
  co_await sleep_for(dependencies_.clock, kYieldDelay + std::chrono::duration_cast<Duration>(
                                                            kMaxStartDelay * start_delay_share));
  while (true) {
    co_await condition_.wait_until([this] { return has_sealed_generation() || is_requested_; },
                                   dependencies_.interval);
    if (!has_sealed_generation()) {
      if (!is_requested_ && !dependencies_.state.get_generations().back().has_records) continue;
      dependencies_.writer.seal_generation();
    }
    start_time_ = dependencies_.clock.get_time();
    co_await run_pipeline();
    start_time_.reset();
  }
}

Task<> Checkpointer::run_pipeline() {
  const std::deque<JournalGeneration>& generations = dependencies_.state.get_generations();
  awaited_commit_offset_ = generations.front().end.offset;
  handle_commit();
  co_await condition_.wait_until([this] { return !awaited_commit_offset_; });

  record_probe("checkpoint.started");
  auto checkpoint = create_checkpoint(generations.front(), /*merges_generations=*/true);
  co_await checkpoint->assemble_partial_blocks();
  Task<Result<std::string>> write = write_checkpoint(*checkpoint);
  while (checkpoint) {
    bool is_written = false;
    const auto preparation = prepare_successor(*checkpoint, is_written);
    Result<std::string> root = co_await write;
    is_written = true;
    condition_.notify_all();
    std::unique_ptr<PreparedCheckpoint> repeated;
    while (!root) {
      // The store retries after any error that a new batch would not correct.
      PAIRSTORE_CHECK(root.error().code == ErrorCode::kStaleRequest);
      record_probe("checkpoint.meets_journal_damage");
      repeated = create_checkpoint(generations.front(), /*merges_generations=*/false);
      co_await repeated->clear_damaged_blocks();
      co_await repeated->assemble_partial_blocks();
      root = co_await write_checkpoint(*repeated);
    }
    const Task<> commit = commit_checkpoint(repeated ? *repeated : *checkpoint, std::move(*root));
    std::unique_ptr<PreparedCheckpoint> successor = co_await preparation;
    if (repeated) successor.reset();  // The repeated checkpoint may have fewer generations.
    if (successor) {
      record_probe("checkpoint.started");
      record_probe("checkpoint.prepared_early");
      write = write_checkpoint(*successor);
    }
    co_await commit;
    checkpoint = std::move(successor);
  }
}

const JournalGeneration* Checkpointer::find_successor(const PreparedCheckpoint& checkpoint) const {
  const std::deque<JournalGeneration>& generations = dependencies_.state.get_generations();
  const auto open_generation = std::prev(generations.end());
  const auto last = std::ranges::find(generations.begin(), open_generation, checkpoint.get_end(),
                                      &JournalGeneration::end);
  if (std::distance(last, open_generation) < 2) return nullptr;
  const JournalGeneration& next = *std::next(last);
  const bool is_ready =
      next.end.offset <= dependencies_.replication.get_committed_position().offset &&
      next.allocation_bytes >= get_max_merged_bytes(dependencies_.state.get_ring()) / 2;
  return is_ready ? &next : nullptr;
}

Task<std::unique_ptr<PreparedCheckpoint>> Checkpointer::prepare_successor(
    const PreparedCheckpoint& checkpoint, const bool& is_written) {
  // This also wakes at each seal. A generation that is committed later is found after the write.
  co_await condition_.wait_until(
      [&] { return is_written || find_successor(checkpoint) != nullptr; });
  const JournalGeneration* generation = find_successor(checkpoint);
  if (generation == nullptr) co_return nullptr;
  auto successor = create_checkpoint(*generation, /*merges_generations=*/true);
  co_await successor->assemble_partial_blocks();
  // A block that cannot be assembled needs its predecessor as a base in the store.
  if (successor->has_damage()) co_return nullptr;
  if (!is_written) co_await dependencies_.store.compress_ahead(successor->get_batch());
  co_return successor;
}

std::unique_ptr<PreparedCheckpoint> Checkpointer::create_checkpoint(const JournalGeneration& first,
                                                                    bool merges_generations) {
  const uint64_t max_end_offset =
      merges_generations ? dependencies_.replication.get_committed_position().offset : 0;
  return std::make_unique<PreparedCheckpoint>(dependencies_.clock, dependencies_.state,
                                              dependencies_.store, first, max_end_offset,
                                              dependencies_.replication.get_pool_feature_level());
}

Task<Result<std::string>> Checkpointer::write_checkpoint(PreparedCheckpoint& checkpoint) {
  CheckpointBatch& batch = checkpoint.get_batch();
  batch.priority = priority_.choose_priority(dependencies_.state.get_ring());
  if (is_mutation_enabled("journal-verification")) {
    for (BlockWrite& write : batch.writes) write.checksum.reset();
    batch.find_checksum = nullptr;
  }
  return dependencies_.store.write_checkpoint(batch);
}

Task<> Checkpointer::commit_checkpoint(PreparedCheckpoint& checkpoint, std::string root) {
  record_probe("checkpoint.written");
  co_await dependencies_.replication.commit_checkpoint(checkpoint.get_end(), std::move(root));
  record_probe("checkpoint.committed");
  dependencies_.store.confirm_checkpoint();
  const uint64_t backlog_bytes = get_checkpoint_backlog(dependencies_.state);
  PAIRSTORE_CHECK(dependencies_.state.release_checkpoint(checkpoint.get_end()));
  const TimePoint now = dependencies_.clock.get_time();
  dependencies_.last_duration = now - *std::exchange(start_time_, now);
  dependencies_.writer.record_checkpoint(
      backlog_bytes - get_checkpoint_backlog(dependencies_.state), *dependencies_.last_duration);
  deallocated_blocks_ = checkpoint.get_deallocated_blocks();
  dependencies_.on_checkpoint();
}

}  // namespace pairstore
