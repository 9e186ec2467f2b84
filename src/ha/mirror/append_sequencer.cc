#include "ha/mirror/append_sequencer.h"

namespace pairstore {
namespace {

// The excess is for the frames' headers, and for ownership checks.
constexpr uint64_t kMaxSequencedBytes = 4 * kMaxUnacknowledgedMirrorBytes;

bool skips_offsets(MirrorFrame frame, uint64_t received_offset) {
  const auto append = consume_struct<MirrorAppend>(frame.body);
  return frame.type == FrameType::kMirrorAppend && append && append->offset > received_offset;
}

}  // namespace

bool AppendSequencer::is_next(const MirrorFrame& frame, uint64_t received_offset) const {
  return primary_frames_.empty() && !skips_offsets(frame, received_offset);
}

Status AppendSequencer::push_frame(const MirrorFrame& frame, bool is_secondary) {
  (is_secondary ? secondary_frames_ : primary_frames_)
      .push_back({frame.type, copy_bytes(frame.body), frame.stored_size});
  queued_bytes_ += sizeof(QueuedFrame) + frame.body.size();
  if (queued_bytes_ <= kMaxSequencedBytes) return {};
  return make_error(ErrorCode::kProtocolError,
                    "{} bytes of mirror frames wait for an earlier append, expected at most {}",
                    queued_bytes_, kMaxSequencedBytes);
}

std::optional<AppendSequencer::QueuedFrame> AppendSequencer::pop_next_frame(
    uint64_t received_offset) {
  if (primary_frames_.empty()) return std::nullopt;
  std::deque<QueuedFrame>& frames =
      skips_offsets(primary_frames_.front().view_frame(), received_offset) ? secondary_frames_
                                                                           : primary_frames_;
  if (frames.empty()) return std::nullopt;
  QueuedFrame frame = std::move(frames.front());
  frames.pop_front();
  queued_bytes_ -= sizeof(QueuedFrame) + frame.body.size();
  return frame;
}

}  // namespace pairstore
