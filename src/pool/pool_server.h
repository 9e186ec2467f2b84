#pragma once

#include "pool/moves/move_queries.h"
#include "pool/requests/read_path.h"
#include "pool/requests/volume_throttle.h"
#include "pool/requests/write_path.h"

namespace pairstore {

// Serves a pool's host requests for the duration of one epoch.
class PoolServer {
 public:
  struct Dependencies {
    Clock& clock;
    PoolLocator pool;
    Epoch epoch;
    std::optional<PoolKey> key;
    PoolState& state;
    Store& store;
    Replication& replication;
    ReplySink& reply_sink;
  };

  explicit PoolServer(Dependencies dependencies);

  // Returns an error if the frame violates the protocol, whatever the pool's state.
  static Status validate_request(const HostRequest& request, ByteSpan payload);

  // Requires a valid request. payload need not outlive the call.
  void handle_request(const RequestContext& context, ByteSpan payload);
  // The committed position or the confirmed check ID has advanced.
  void handle_replication_progress();

  void request_checkpoint() { checkpointer_.request_checkpoint(); }
  void set_writes_paused(bool is_paused) { write_path_.set_paused(is_paused); }
  [[nodiscard]] uint64_t get_duplicate_count() const { return write_path_.get_duplicate_count(); }

 private:
  void dispatch_request(const RequestContext& context, ByteSpan payload);

  Clock& clock_;
  const PoolState& state_;
  BlockCipher cipher_;
  ReplyQueue replies_;
  JournalWriter writer_;
  Checkpointer checkpointer_;
  ExportTracker exports_;
  MoveQueryHandler move_queries_;
  ReadPath read_path_;
  WritePath write_path_;
  VolumeThrottle throttle_;
};

}  // namespace pairstore
