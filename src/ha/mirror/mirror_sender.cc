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

MirrorSender::MirrorSender(Runtime& runtime, JournalRing& ring, const LogThreads& threads,
                           Connector connect, proto::MirrorStart start,
                           std::vector<SharedBytes> checkpoint_metadata, Callback<> on_change)
    : runtime_(runtime),
      ring_(ring),
      threads_(threads),
      connect_(std::move(connect)),
      on_change_(std::move(on_change)),
      unsent_metadata_(std::move(checkpoint_metadata)),
      start_offset_(start.start().offset()),
      retained_end_offset_(ring.get_head().offset),
      sent_offset_(start_offset_),
      announced_offset_(start_offset_),
      acknowledged_offset_(start_offset_),
      tick_offset_(start_offset_) {
  connection_.emplace(
      runtime, ring, connect_(Service::kMirror),
      MirrorConnection::Callbacks{
          .on_frame = [this](const MirrorFrame& frame) { handle_frame(frame.type, frame.body); },
          .on_close = [this](const Error& error) { fail(error); },
          .on_drain = [this] { send_backlog(); },
      });
  secondary_start_.set_epoch(start.epoch());
  secondary_start_.set_journal_id(start.journal_id());
  if (!supports_feature(start, Feature::kSecondaryMirror) ||
      threads.find_secondary_mirror_thread() == nullptr) {
    secondary_state_ = SecondaryState::kUnavailable;
  }
  start.set_remaining_metadata_size(get_total_size(unsent_metadata_));
  connection_->find_local_connection()->send_message(FrameType::kMirrorStart, start);
  std::ranges::reverse(unsent_metadata_);
  send_metadata();
}

void MirrorSender::select_threads() {
  if (!is_accepted_ || !unsent_metadata_.empty() || failure_) return;
  connection_->move_to_thread(threads_.is_active() ? threads_.find_mirror_thread() : nullptr);
  if (secondary_state_ == SecondaryState::kAbsent && is_primary_behind()) connect_secondary();
  if (secondary_state_ == SecondaryState::kAccepted) {
    secondary_connection_->move_to_thread(threads_.find_secondary_mirror_thread());
    secondary_state_ = SecondaryState::kUsable;
  }
}

void MirrorSender::connect_secondary() {
  secondary_state_ = SecondaryState::kConnecting;
  const auto handle_acceptance = [this](const MirrorFrame& frame) {
    if (frame.type == FrameType::kMirrorAck && secondary_state_ == SecondaryState::kConnecting) {
      secondary_state_ = SecondaryState::kAccepted;
    } else {
      fail(make_malformed_frame_error(frame.type));
    }
  };
  secondary_connection_.emplace(
      runtime_, ring_, connect_(Service::kSecondaryMirror),
      MirrorConnection::Callbacks{
          .on_frame = handle_acceptance,
          .on_close = [this](const Error& error) { handle_secondary_close(error); },
          .on_drain = [this] { send_backlog(); }});
  secondary_connection_->find_local_connection()->send_message(FrameType::kMirrorStart,
                                                               secondary_start_);
}

void MirrorSender::handle_secondary_close(const Error& error) {
  if (secondary_state_ == SecondaryState::kUsable) {
    fail(error);
    return;
  }
  secondary_state_ = SecondaryState::kUnavailable;
  secondary_connection_.reset();
}

bool MirrorSender::is_primary_behind() const {
  return connection_->find_local_connection() == nullptr &&
         connection_->get_queued_bytes() >= threads_.get_secondary_mirror_threshold();
}

MirrorConnection* MirrorSender::select_connection() {
  MirrorConnection* connection = &*connection_;
  if (secondary_state_ == SecondaryState::kUsable) {
    if (sent_offset_ - acknowledged_offset_ >= kMaxUnacknowledgedMirrorBytes) return nullptr;
    if (is_primary_behind() &&
        secondary_connection_->get_queued_bytes() < connection_->get_queued_bytes()) {
      connection = &*secondary_connection_;
    }
  }
  return connection->get_queued_bytes() < window_size_ ? connection : nullptr;
}

void MirrorSender::send_records(uint64_t check_id, const JournalPosition& committed) {
  if (failure_) return;
  check_id_ = check_id;
  committed_ = committed;
  send_backlog();
  if (sent_check_id_ != check_id_) send_append(*connection_, {});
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
                 kMinWindowSize, kMaxWindowSize);
  inactivity_.add_tick(heartbeat_interval);
  if (inactivity_.has_exceeded(timeout)) {
    record_probe("mirror.timeout");
    fail({.code = ErrorCode::kTimeout,
          .message = "no acknowledgement within detection.peer_timeout"});
  } else {
    send_append(*connection_, {});
  }
}

void MirrorSender::fail(const Error& error) {
  if (failure_) return;
  failure_ = error;
  connection_.reset();
  secondary_connection_.reset();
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
  while (sent_offset_ < end_offset) {
    MirrorConnection* connection = select_connection();
    if (connection == nullptr) break;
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
    send_append(*connection, bytes);
  }
  if (announced_offset_ < sent_offset_) send_append(*connection_, {});
}

void MirrorSender::send_append(MirrorConnection& connection, ByteSpan bytes) {
  if (!unsent_metadata_.empty()) return;
  const MirrorAppend append{.offset = sent_offset_,
                            .check_id = check_id_,
                            .committed = committed_,
                            .checkpoint = ring_.get_tail()};
  connection.send_append(append, bytes);
  sent_offset_ += bytes.size();
  sent_check_id_ = check_id_;
  if (&connection == &*connection_) {
    announced_offset_ = sent_offset_;
  } else {
    record_probe("mirror.sent_on_secondary");
  }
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
  if (secondary_state_ == SecondaryState::kUsable) send_backlog();
  on_change_();
}

}  // namespace pairstore
