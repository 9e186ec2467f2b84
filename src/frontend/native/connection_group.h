#pragma once

#include "frontend/native/host_connections.h"
#include "frontend/pool_threads.h"
#include "frontend/thread_link.h"
#include "pool/requests/reply_queue.h"

namespace pairstore {

// The handle through which a pool's loop uses a HostConnections. That runs on a front-end thread,
// with which the handle exchanges batches, or on the loop itself, where it copies nothing. Calls
// and callbacks keep their order in each direction.
class ConnectionGroup final : public ThreadReplySink {
 public:
  // They run on the loop.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void handle_request(IncomingRequest&& incoming) = 0;
    virtual void handle_batch_end() = 0;
    // The thread has completed a read whose connection it no longer has.
    virtual void handle_stray_reply(Epoch epoch, OutgoingFrame&& frame) = 0;
    virtual void handle_close(uint64_t connection_id) = 0;
    virtual void handle_release(uint64_t connection_id, PortableHost portable) = 0;
  };

  // runtime is the loop's.
  ConnectionGroup(Runtime& runtime, ThreadContext& context, const Settings::Detection& settings,
                  Handler& handler);
  ConnectionGroup(const ConnectionGroup&) = delete;
  ConnectionGroup& operator=(const ConnectionGroup&) = delete;
  ~ConnectionGroup() override;

  // Only on the loop's own group.
  void add_relayed_connection(uint64_t connection_id, std::unique_ptr<Connection> connection) {
    connections_->add_relayed_connection(connection_id, std::move(connection));
  }
  void resume_host(uint64_t connection_id, PortableHost portable);
  // Either handle_release() or handle_close() follows, possibly inside this call.
  void release_host(uint64_t connection_id);
  void send_frame(OutgoingFrame&& frame);
  void close_connection(uint64_t connection_id, Error error);

  // For the thread.
  void send_read_reply(Epoch epoch, uint64_t connection_id, const HostRequest& request,
                       ByteSpan data, Lsn committed_lsn) override;

 private:
  void push_request(IncomingRequest&& incoming);

  ThreadContext& context_;
  Handler& handler_;
  ThreadLink<IncomingRequest, OutgoingFrame> link_;
  std::optional<HostConnections> connections_;  // For the thread.
};

}  // namespace pairstore
