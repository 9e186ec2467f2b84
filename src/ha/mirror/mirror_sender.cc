#include "ha/mirror/mirror_sender.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Small enough that the partner works on one frame while the next is in transit.
constexpr uint64_t kMaxAppendSize = 128 * kKiB;
// An ownership check waits behind the queued bytes, so the window holds what the partner has
// recently acknowledged in kMaxQueueDelay. A smaller one leaves a fast link idle in a burst,
// because each refill waits for an iteration of the loop.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(20);
constexpr uint64_t kWindowDecayDivisor = 16;  // Per tick.

}  // namespace

MirrorSender::MirrorSender(Runtime& runtime, JournalRing& ring,
                           std::unique_ptr<Connection> connection, proto::MirrorStart start,
                           std::vector<SharedBytes> checkpoint_metadata, Callback<> on_change)
    : ring_(ring),
      on_change_(std::move(on_change)),
      unsent_metadata_(std::move(checkpoint_metadata)),
      start_offset_(start.start().offset()),
      retained_end_offset_(ring.get_head().offset),
      sent_offset_(start_offset_),
      acknowledged_offset_(start_offset_),
      tick_offset_(start_offset_) {
  connection_.emplace(
      runtime, ring, std::move(connection),
      ConnectionCallbacks{
          .on_frame = [this](FrameType type, ByteSpan body) { handle_frame(type, body); },
          .on_close = [this](const Error& error) { fail(error); },
          .on_drain = [this] { send_backlog(); },
      });
  start.set_remaining_metadata_size(get_total_size(unsent_metadata_));
  connection_->find_local_connection()->send_message(FrameType::kMirrorStart, start);
  std::ranges::reverse(unsent_metadata_);
  send_metadata();
}

void MirrorSender::select_thread(WorkerLoop* thread) {
  if (is_accepted_ && unsent_metadata_.empty() && !failure_) connection_->move_to_thread(thread);
}

void MirrorSender::send_records(uint64_t check_id, const JournalPosition& committed) {
  if (failure_) return;
  check_id_ = check_id;
  committed_ = committed;
  send_backlog();
  if (sent_check_id_ != check_id_) send_append({});
}

void MirrorSender::handle_tick(Duration heartbeat_interval, Duration timeout) {
  if (failure_) return;
  const uint64_t tick_bytes =
      acknowledged_offset_ - std::exchange(tick_offset_, acknowledged_offset_);
  const double delay_share = to_seconds(kMaxQueueDelay) / to_seconds(heartbeat_interval);
  // The window outlasts the gap between two bursts.
  window_size_ =
      std::clamp(std::max(static_cast<uint64_t>(static_cast<double>(tick_bytes) * delay_share),
                          window_size_ - (window_size_ / kWindowDecayDivisor)),
                 kMinWindowSize, get_switch(18) ? get_switch(18) * kKiB : kMaxWindowSize);
  inactivity_.add_tick(heartbeat_interval);
  if (inactivity_.has_exceeded(timeout)) {
    record_probe("mirror.timeout");
    fail({.code = ErrorCode::kTimeout,
          .message = "no acknowledgement within detection.peer_timeout"});
  } else {
    send_append({});
  }
}

void MirrorSender::fail(const Error& error) {
  if (failure_) return;
  failure_ = error;
  connection_.reset();
  on_change_();
}

void MirrorSender::send_metadata() {
  while (!unsent_metadata_.empty() && connection_->get_queued_bytes() < window_size_) {
    SharedBytes& part = unsent_metadata_.back();
    const size_t size = std::min(part.size(), kMaxAppendSize);
    connection_->find_local_connection()->send_frame(FrameType::kMirrorMetadata,
                                                     {part.get_bytes().first(size)});
    part = part.make_slice(size, part.size() - size);
    if (part.empty()) unsent_metadata_.pop_back();
  }
}

void MirrorSender::send_backlog() {
  send_metadata();
  if (!unsent_metadata_.empty()) return;
  const uint64_t end_offset = ring_.get_stable_offset();
  while (sent_offset_ < end_offset && connection_->get_queued_bytes() < window_size_) {
    PAIRSTORE_CHECK(sent_offset_ >= ring_.get_tail().offset);
    const ByteSpan bytes = ring_.get_contiguous_bytes(
        sent_offset_, std::min(end_offset, sent_offset_ + kMaxAppendSize));
    // The partner verifies every record, but only after it has overwritten its own copy.
    if (sent_offset_ < retained_end_offset_ &&
        !ring_.verify_records(sent_offset_, sent_offset_ + bytes.size())) {
      record_probe("mirror.resync_meets_damage");
      connection_->close_with_error(
          {.code = ErrorCode::kCorruption, .message = "the owner's journal awaits a repair"});
      return;
    }
    send_append(bytes);
  }
}

void MirrorSender::send_append(ByteSpan bytes) {
  if (!unsent_metadata_.empty()) return;
  const MirrorAppend append{.offset = sent_offset_,
                            .check_id = check_id_,
                            .committed = committed_,
                            .checkpoint = ring_.get_tail()};
  connection_->send_append(append, bytes);
  sent_offset_ += bytes.size();
  sent_check_id_ = check_id_;
}

void MirrorSender::handle_frame(FrameType type, ByteSpan body) {
  if (type == FrameType::kMirrorMetadata && body.empty() && !is_accepted_) {
    inactivity_.record_activity();  // The partner is still receiving or loading the metadata.
    return;
  }
  const auto ack = consume_struct<MirrorAck>(body);
  if (type != FrameType::kMirrorAck || !ack) {
    fail(make_malformed_frame_error(type));
    return;
  }
  if (ack->head_offset < acknowledged_offset_ || ack->head_offset > sent_offset_ ||
      ack->check_id > sent_check_id_) {
    fail({.code = ErrorCode::kProtocolError,
          .message = fmt::format("mirror acknowledgement has offset {} and check ID {}, expected "
                                 "an offset from {} to {} and a check ID up to {}",
                                 ack->head_offset, ack->check_id, acknowledged_offset_,
                                 sent_offset_, sent_check_id_)});
    return;
  }
  inactivity_.record_activity();
  is_accepted_ = true;
  acknowledged_offset_ = ack->head_offset;
  confirmed_check_id_ = ack->check_id;
  local_log_ = consume_struct<LocalLogAck>(body).value_or(LocalLogAck());
  on_change_();
}

}  // namespace pairstore
