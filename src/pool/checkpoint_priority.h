#pragma once

#include <algorithm>
#include <utility>

#include "journal/journal_ring.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// Chooses CheckpointBatch::priority from the journal's fill and the hosts' recent requests.
class CheckpointPriority {
 public:
  static constexpr uint64_t kMaxSmallRequestSize = 64 * kKiB;

  // Reaches 1 when the journal is half full, where writes start to be delayed.
  static double get_fill_priority(const JournalRing& ring) {
    return std::min(1.0, 2.0 * static_cast<double>(ring.get_used_bytes()) /
                             static_cast<double>(ring.get_usable_bytes()));
  }

  void record_request(const HostRequest& request) {
    const bool is_small = request.length <= kMaxSmallRequestSize;
    if (request.opcode == HostOpcode::kRead && is_small) small_read_bytes_ += request.length;
    if (request.opcode == HostOpcode::kWrite) {
      (is_small ? small_write_bytes_ : large_write_bytes_) += request.length;
    }
  }

  // A write waits for a checkpoint although the journal has space.
  void record_blocked_write() { has_blocked_write_ = true; }

  // Call once per checkpoint. If streams fill the journal, the fair queue delays only them, and
  // their speed is worth less than the latency of the databases' reads.
  double choose_priority(const JournalRing& ring) {
    const bool favors_reads = large_write_bytes_ > small_write_bytes_ &&
                              small_read_bytes_ > large_write_bytes_ / kStreamBytesPerReadByte;
    for (uint64_t* bytes : {&small_read_bytes_, &small_write_bytes_, &large_write_bytes_})
      *bytes /= 2;
    if (std::exchange(has_blocked_write_, false)) return 1;
    return favors_reads ? 0 : get_fill_priority(ring);
  }

 private:
  // Fewer reads, such as those of a file system's metadata, do not slow the streams.
  static constexpr uint64_t kStreamBytesPerReadByte = 512;

  bool has_blocked_write_ = false;
  // Moving sums, which halve at each checkpoint.
  uint64_t small_read_bytes_ = 0;
  uint64_t small_write_bytes_ = 0;
  uint64_t large_write_bytes_ = 0;
};

}  // namespace pairstore
