#pragma once

#include "pool/replication.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Appends the owner's records: each goes to the ring, the pool's state and replication. Ends a
// generation when it has reached the size of a checkpoint.
class JournalWriter {
 public:
  JournalWriter(PoolState& state, Replication& replication, Epoch epoch,
                proto::PoolLifetime lifetime, Callback<> on_seal);

  // The space that requests may still use.
  [[nodiscard]] uint64_t get_available_bytes() const;
  // If false, a sealed generation exists, whose checkpoint will free space.
  // The last part of the ring is only for deletions, which may be what lets checkpoints succeed.
  [[nodiscard]] bool has_space(uint64_t payload_size, bool is_for_deletion = false) const;

  // The backlog that the next checkpoint removes, and at least that of one full generation.
  [[nodiscard]] uint64_t get_checkpoint_size() const;
  // Under backpressure, larger checkpoints spread their fixed costs over more writes.
  [[nodiscard]] uint64_t get_max_generation_size() const { return 2 * generation_size_; }
  // size_bytes is the backlog that the checkpoint has removed.
  void record_checkpoint(uint64_t size_bytes, Duration duration);
  // False if the command would end a generation early, and too many of those await a checkpoint.
  [[nodiscard]] bool has_generation_for(const proto::Command& command) const;

  [[nodiscard]] bool has_feature(Feature feature) const {
    return supports_feature(replication_.get_pool_feature_level(), feature);
  }

  // Appending returns the result of the record's request, and requires has_space().
  Status append_record(RecordHeader header, absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                       std::span<const uint32_t> sector_checksums = {});
  Status append_command(RecordHeader header, const proto::JournalCommand& command);

  // Call after a request's last record.
  void finish_request() { replication_.flush_large_batch(); }

  // Journals the lifetime unless the pool is in it already. Every command does this first.
  // Requires has_space().
  void begin_lifetime();

  // Requires that no sealed generation exists.
  void seal_generation();

 private:
  [[nodiscard]] bool needs_boundary(const proto::Command& command) const;
  // Does nothing below feature level 3, or if the pool has typed writers already.
  void begin_typed_writers();
  Status append_encoded_command(RecordHeader header, const std::string& encoding);
  // Lets the mirror and a replay compare their result of the last command with this one.
  void append_command_result(const Status& result);

  PoolState& state_;
  JournalRing& ring_;
  Replication& replication_;
  Epoch epoch_;
  proto::PoolLifetime lifetime_;
  uint64_t generation_size_;
  Callback<> on_seal_;
  bool are_checkpoints_fast_ = false;
  uint64_t large_write_bytes_ = 0;  // In the open generation.
};

}  // namespace pairstore
