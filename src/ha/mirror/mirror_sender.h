#pragma once

#include "base/shared_bytes.h"
#include "config/settings.h"
#include "ha/mirror/mirror_connection.h"
#include "journal/log_threads.h"
#include "protocol/pair.pb.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// The owner's end of one mirror. It sends straight from the journal ring, and opens a secondary
// connection once the thread of the primary one falls behind.
class MirrorSender {
 public:
  using Connector = std::function<std::unique_ptr<Connection>(Service)>;

  // on_change is called after each acknowledgement, and once on failure.
  MirrorSender(Runtime& runtime, JournalRing& ring, const LogThreads& threads, Connector connect,
               proto::MirrorStart start, std::vector<SharedBytes> checkpoint_metadata,
               Callback<> on_change);

  // Lets the log threads do the sending while they are active. Not for on_change.
  void select_threads();
  // Sends the records up to the ring's stable offset, and the ownership check if check_id is new.
  void send_records(uint64_t check_id, const JournalPosition& committed);
  // Sends a keepalive, and fails if the partner has been silent. Call every heartbeat_interval.
  void handle_tick(Duration heartbeat_interval, Duration timeout);
  void fail(const Error& error);

  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] bool is_accepted() const { return is_accepted_; }
  [[nodiscard]] uint64_t get_start_offset() const { return start_offset_; }
  [[nodiscard]] uint64_t get_acknowledged_offset() const { return acknowledged_offset_; }
  [[nodiscard]] uint64_t get_confirmed_check_id() const { return confirmed_check_id_; }
  // All zero unless the MirrorStart has requested a local log.
  [[nodiscard]] const LocalLogAck& get_local_log() const { return local_log_; }

 private:
  static constexpr uint64_t kMinWindowSize = 256 * kKiB;
  static constexpr uint64_t kMaxWindowSize = 4 * kMiB;

  enum class SecondaryState : uint8_t { kAbsent, kConnecting, kAccepted, kUsable, kUnavailable };

  void connect_secondary();
  void handle_secondary_close(const Error& error);
  [[nodiscard]] bool is_primary_behind() const;
  // Returns null if no further bytes may be sent.
  [[nodiscard]] MirrorConnection* select_connection();
  void send_metadata();
  void send_backlog();
  void send_append(MirrorConnection& connection, ByteSpan bytes);
  void handle_frame(FrameType type, ByteSpan body);

  Runtime& runtime_;
  JournalRing& ring_;
  const LogThreads& threads_;
  Connector connect_;
  std::optional<MirrorConnection> connection_;  // Empty after a failure.
  std::optional<MirrorConnection> secondary_connection_;
  SecondaryState secondary_state_ = SecondaryState::kAbsent;
  proto::MirrorStart secondary_start_;
  Callback<> on_change_;
  std::optional<Error> failure_;
  // In reverse order. No append is sent before all of it.
  std::vector<SharedBytes> unsent_metadata_;
  bool is_accepted_ = false;
  uint64_t start_offset_;
  // The partner may hold an intact copy of the records before this offset.
  uint64_t retained_end_offset_;
  uint64_t sent_offset_;
  uint64_t announced_offset_;  // sent_offset_ after the last append of the primary connection.
  uint64_t acknowledged_offset_;
  uint64_t tick_offset_;                   // acknowledged_offset_ at the last tick.
  uint64_t window_size_ = kMinWindowSize;  // The limit on the connection's queued bytes.
  uint64_t check_id_ = 0;
  uint64_t sent_check_id_ = 0;
  uint64_t confirmed_check_id_ = 0;
  LocalLogAck local_log_{};
  JournalPosition committed_;
  InactivityTimer inactivity_;
};

}  // namespace pairstore
