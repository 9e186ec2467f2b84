#pragma once

#include "ha/mirror/append_sequencer.h"
#include "ha/mirror/journal_repairer.h"
#include "ha/mirror/mirror_connection.h"
#include "ha/mirror/mirror_protocol.h"
#include "pool/state/record_replayer.h"
#include "protocol/connection.h"
#include "protocol/pair.pb.h"

namespace pairstore {

// The partner's end of one mirror connection. It verifies and indexes each record as it arrives, so
// that a takeover has nothing to replay. Once it is destroyed, the owner can neither commit through
// the mirror nor confirm a read with it.
class MirrorReceiver {
 public:
  // on_change is called when the MirrorStart has arrived and when the connection closes.
  MirrorReceiver(const NodeContext& node, std::unique_ptr<Connection> connection,
                 Callback<> on_change);
  MirrorReceiver(const MirrorReceiver&) = delete;
  MirrorReceiver& operator=(const MirrorReceiver&) = delete;
  ~MirrorReceiver() { stop_receiving(); }

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_ready_to_accept() const { return has_start_ && !is_closed_; }

  // Fails unless record, read after is_ready_to_accept(), authorizes this connection.
  [[nodiscard]] Status check_start(const proto::MailboxRecord& record) const;
  // Starts to change the replica. Requires check_start(), and that no other receiver is accepted.
  // A large checkpoint is loaded in the background, where a failure closes the connection.
  Status accept(const proto::MailboxRecord& record);
  void refuse(const Error& error);
  // Closes connection unless this receiver is accepted and has no secondary connection yet.
  void add_secondary_connection(std::unique_ptr<Connection> connection);

 private:
  Task<Status> load_checkpoint();
  // Keeps the owner from timing out while a large checkpoint's metadata arrives or is loaded.
  void report_metadata_progress();
  void start_receiving();
  void stop_receiving();
  void handle_frame(const MirrorFrame& frame);
  void handle_secondary_frame(const MirrorFrame& frame);
  void accept_secondary_connection(const MirrorFrame& frame);
  // Also handles the appends that have waited for this one.
  Status sequence_append(const MirrorFrame& frame, bool is_secondary);
  Status handle_start(FrameType type, ByteSpan body);
  Status handle_append(MirrorFrame frame);
  Status check_append(FrameType type, const std::optional<MirrorAppend>& append) const;
  Status apply_received_records(const MirrorAppend& append);
  void open_store_window();
  void measure_checkpoint(bool has_ended);
  void request_acknowledgement();
  void send_acknowledgement();

  const NodeContext& node_;
  Replica& replica_;
  RecordReplayer replayer_;
  std::optional<JournalRepairer> repairer_;  // While the connection is accepted and open.
  MirrorConnection connection_;
  std::optional<MirrorConnection> secondary_connection_;
  bool is_secondary_accepted_ = false;  // Stays set after that connection has closed.
  AppendSequencer sequencer_;
  std::shared_ptr<RingStoreWindow> window_;  // While the connection is accepted and open.
  Callback<> on_change_;
  std::unique_ptr<Timer> acknowledgement_timer_;
  proto::MirrorStart start_;
  proto::MailboxRecord record_;  // As of accept().
  Bytes metadata_;               // Until accept().
  bool has_start_ = false;       // start_ has arrived, with all of its metadata.
  bool is_closed_ = false;
  bool is_logging_ = false;  // This object has started the local log.
  std::optional<TimePoint> checkpoint_start_time_;
  bool has_seen_checkpoint_end_ = false;
  uint64_t received_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t check_id_ = 0;
  Task<Status> load_task_;
};

}  // namespace pairstore
