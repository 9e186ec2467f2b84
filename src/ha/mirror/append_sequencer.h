#pragma once

#include <deque>

#include "ha/mirror/mirror_connection.h"

namespace pairstore {

// Restores the order in which the owner has sent the frames of its two mirror connections. An
// append of the primary connection that skips offsets follows the secondary's appends for them.
class AppendSequencer {
 public:
  struct QueuedFrame {
    [[nodiscard]] MirrorFrame view_frame() const { return {type, body, stored_size}; }

    FrameType type;
    Bytes body;
    uint64_t stored_size;
  };

  // True if frame, of the primary connection, need not be queued.
  [[nodiscard]] bool is_next(const MirrorFrame& frame, uint64_t received_offset) const;
  // Fails if more is queued than a correct owner leaves unacknowledged.
  Status push_frame(const MirrorFrame& frame, bool is_secondary);
  // Returns nullopt if the next frame has not arrived.
  std::optional<QueuedFrame> pop_next_frame(uint64_t received_offset);

 private:
  std::deque<QueuedFrame> primary_frames_;
  std::deque<QueuedFrame> secondary_frames_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace pairstore
