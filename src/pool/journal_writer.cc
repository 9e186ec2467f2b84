#include "pool/journal_writer.h"

namespace pairstore {
namespace {

// Small generations free the journal smoothly; each costs a read one more hash lookup.
constexpr uint64_t kGenerationsPerRing = 16;
constexpr uint64_t kMaxGenerationSize = 32 * kMiB;
// Bounds the generations that volume operations end early.
constexpr uint64_t kMaxExtraGenerationCount = 48;
// For the boundary and session expiry records that can accompany a request's record.
constexpr uint64_t kReservedBytes = kBlockSize;

}  // namespace

JournalWriter::JournalWriter(PoolState& state, Replication& replication, Epoch epoch,
                             Callback<> on_seal)
    : state_(state),
      ring_(state.get_ring()),
      replication_(replication),
      epoch_(epoch),
      generation_size_(std::min(ring_.get_capacity() / kGenerationsPerRing, kMaxGenerationSize)),
      on_seal_(std::move(on_seal)) {}

uint64_t JournalWriter::get_available_bytes() const {
  return std::max(ring_.get_free_bytes(), kReservedBytes) - kReservedBytes;
}

bool JournalWriter::has_space(uint64_t payload_size) const {
  return ring_.get_append_size(payload_size) <= get_available_bytes() &&
         state_.get_generations().size() <
             (ring_.get_used_bytes() / generation_size_) + kMaxExtraGenerationCount;
}

Status JournalWriter::append_record(RecordHeader header,
                                    absl::FunctionRef<void(MutableByteSpan)> fill_payload) {
  header.epoch = epoch_;
  Status status = state_.apply_record(ring_.append_record(header, fill_payload));
  // Under backpressure, larger checkpoints spread their fixed costs over more writes.
  const uint64_t size_limit = ring_.is_half_full() ? 2 * generation_size_ : generation_size_;
  if (ring_.get_head().offset - state_.get_generations().back().begin_offset >= size_limit) {
    seal_generation();
  }
  replication_.request_commit();
  return status;
}

Status JournalWriter::append_command(RecordHeader header, const proto::JournalCommand& command) {
  if (state_.is_volume_operation(command.host_command()) &&
      state_.get_generations().back().index.has_data()) {
    seal_generation();
  }
  header.type = RecordType::kCommand;
  header.length = static_cast<uint32_t>(command.ByteSizeLong());
  return append_record(header, [&](MutableByteSpan payload) {
    command.SerializeToArray(payload.data(), static_cast<int>(payload.size()));
  });
}

void JournalWriter::seal_generation() {
  const Record boundary = ring_.append_record({.epoch = epoch_, .type = RecordType::kBoundary});
  PAIRSTORE_CHECK(state_.apply_record(boundary));
  replication_.request_commit();
  on_seal_();
}

}  // namespace pairstore
