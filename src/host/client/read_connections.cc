#include "host/client/read_connections.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr Duration kLoadWindowDuration = std::chrono::milliseconds(50);
// A read costs the controller's thread about as much as so many transferred bytes.
constexpr uint64_t kLoadPerRead = 8 * kKiB;
// About half of what that thread can do: 30,000 reads of 8 KiB per second.
constexpr uint64_t kConnectionLoadPerMicrosecond = 500;
// Outlasts the gaps between bursts.
constexpr Duration kUsedCountHoldDuration = std::chrono::seconds(2);
// After a failure, such as a refusal at the host's connection limit.
constexpr Duration kReopenDelay = std::chrono::seconds(10);
// Each thread recognizes its own sequential readers, so such a range has one connection.
constexpr uint64_t kConnectionRangeSize = 16 * kMiB;

}  // namespace

bool ReadConnections::try_send_read(const HostRequest& request) {
  update_used_count();
  load_ += kLoadPerRead + request.length;
  if (used_count_ == 0) return false;
  const size_t index =
      (request.volume_id + (request.offset / kConnectionRangeSize)) % (used_count_ + 1);
  if (index == used_count_) return false;
  const Entry& entry = *std::next(entries_.begin(), static_cast<ptrdiff_t>(index));
  if (!entry.is_ready) return false;
  record_probe("client.read_on_further_connection");
  entry.connection->send_frame(FrameType::kHostRequest, {view_struct_bytes(request)});
  ++unanswered_count_;
  return true;
}

void ReadConnections::update_used_count() {
  const TimePoint now = clock_.get_wake_time();
  const Duration duration = now - window_start_time_;
  if (duration < kLoadWindowDuration) return;
  window_start_time_ = now;
  const uint64_t microseconds = duration / std::chrono::microseconds(1);
  const size_t count =
      std::min(std::exchange(load_, 0) / microseconds / kConnectionLoadPerMicrosecond, kMaxCount);
  if (count < used_count_ && now < used_count_expiry_time_) return;
  used_count_expiry_time_ = now + kUsedCountHoldDuration;
  while (entries_.size() < count && now >= next_attempt_time_) {
    std::unique_ptr<Connection> connection = callbacks_.open_connection();
    if (!connection) break;
    Entry& entry = entries_.emplace_back(Entry{.connection = std::move(connection)});
    entry.connection->set_callbacks(
        {.on_frame = [this, &entry](FrameType type,
                                    ByteSpan body) { handle_frame(entry, type, body); },
         .on_close = [this](const Error& /*error*/) { handle_failure(); },
         .admit_frame =
             [&entry](const FrameHeader& /*header*/, ByteSpan /*received_body*/) {
               entry.inactivity.record_activity();
               return true;
             }});
  }
  used_count_ = std::min(count, entries_.size());
}

void ReadConnections::handle_tick(Duration interval, Duration timeout) {
  if (entries_.empty()) return;
  update_used_count();
  if (unanswered_count_ == 0) entries_.resize(used_count_);
  for (Entry& entry : entries_) {
    entry.inactivity.add_tick(interval);
    if (entry.inactivity.has_exceeded(timeout)) {
      handle_failure();
      return;
    }
    const HostRequest keepalive{.opcode = HostOpcode::kKeepalive};
    entry.connection->send_frame(FrameType::kHostRequest, {view_struct_bytes(keepalive)});
  }
}

void ReadConnections::close_connections() {
  entries_.clear();
  used_count_ = unanswered_count_ = 0;
  next_attempt_time_ = {};
}

void ReadConnections::handle_frame(Entry& entry, FrameType type, ByteSpan body) {
  if (type == FrameType::kHostReply && entry.is_ready && unanswered_count_ > 0) {
    if (const auto reply = consume_struct<HostReply>(body)) {
      --unanswered_count_;
      callbacks_.on_reply(*reply, body);
      return;
    }
  } else if (type == FrameType::kOwnerAnnouncement) {
    const auto announcement = parse_message<proto::OwnerAnnouncement>(body);
    entry.is_ready = announcement && callbacks_.is_current_owner(*announcement);
    if (entry.is_ready) return;
  }
  handle_failure();
}

void ReadConnections::handle_failure() {
  close_connections();
  next_attempt_time_ = clock_.get_time() + kReopenDelay;
  callbacks_.on_failure();
}

}  // namespace pairstore
