#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "frontend/nvme/nvme_protocol.h"

namespace pairstore::nvme {

// The recent writes of an association with several I/O queues.
//
// A host that abandons one queue retries its writes on another, while the originals can still
// arrive. So a write may be late if another queue has sent an equal one since the host last showed
// that it uses this queue. If a different write has followed that, it gets a retryable error, which
// only a host that still uses the queue receives.
class WriteHistory {
 public:
  // Counts the recorded writes.
  using LogicalTime = uint64_t;

  static constexpr size_t kMaxWriteCount = 4096;

  struct QueueState {
    struct Refusal {
      LogicalTime time = 0;
      size_t count = 0;
    };

    uint32_t index = 0;
    LogicalTime confirmed_time = 0;  // The host has used the queue after this time.
    LogicalTime probe_time = 0;
    size_t commands_since_probe = 0;
    absl::flat_hash_map<uint64_t, Refusal> refusals;  // By the digest of the command's requests.
  };

  // The host must not have been able to send a write on the queue yet.
  QueueState add_queue() {
    return {.index = queue_count_++, .confirmed_time = time_, .probe_time = time_};
  }
  static uint32_t compute_checksum(ByteSpan data);
  // Records the requests of one command, or returns false if it may be late. data is ignored if its
  // checksum is given.
  [[nodiscard]] bool admit_command(QueueState& queue, std::span<const HostRequest> requests,
                                   ByteSpan data, std::optional<uint32_t> checksum = std::nullopt);

 private:
  struct Write {
    uint64_t digest;
    uint64_t offset;
    uint32_t length;
    VolumeId volume_id;
    uint32_t queue_index;
  };

  [[nodiscard]] LogicalTime get_forgotten_time() const { return time_ - writes_.size(); }
  [[nodiscard]] bool may_be_late(const QueueState& queue, const Write& write) const;
  void add_write(const Write& write);

  uint32_t queue_count_ = 0;
  LogicalTime time_ = 0;
  std::deque<Write> writes_;                               // Oldest first.
  absl::flat_hash_map<uint64_t, LogicalTime> last_times_;  // By the digests in writes_.
};

}  // namespace pairstore::nvme
