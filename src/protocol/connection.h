#pragma once

#include <initializer_list>
#include <memory>
#include <string>

#include "protocol/frame.h"
#include "protocol/principal.h"
#include "runtime/runtime.h"

namespace pairstore {

// Called from the event loop only, never from inside a Connection method. Each callback may destroy
// the Connection or replace its callbacks.
struct ConnectionCallbacks {
  // body is valid until the call returns, even if the call destroys the Connection.
  Callback<FrameType, ByteSpan /*body*/> on_frame;
  // The connection or its handshake failed, or the peer closed it. No call follows.
  Callback<const Error&> on_close;
  // Optional. get_queued_bytes() has dropped to zero.
  Callback<> on_drain;
  // Optional. Precedes on_frame, and is called as soon as a frame's header has arrived, and again
  // with each further part of its body. Returning false pauses reading before that frame. Unlike
  // the others, it must not destroy the Connection.
  std::function<bool(const FrameHeader&, ByteSpan /*received_body*/)> admit_frame;
};

// An accepted and authenticated connection that belongs to no event loop. Destroying it closes it.
struct PortableConnection {
  std::unique_ptr<PortableStream> stream;
  Address server_address;
  Principal principal;
  std::string peer_host;
};

// A stream of frames between two peers that have proved to each other that they know the key of
// the client's principal. Destroying it closes it.
class Connection {
 public:
  virtual ~Connection() = default;

  // Must be called before control returns to the event loop.
  virtual void set_callbacks(ConnectionCallbacks callbacks) = 0;
  // The body is the concatenation of parts, which need not outlive the call.
  virtual void send_frame_parts(FrameType type, std::span<const ByteSpan> parts) = 0;
  // Stops delivering frames and reports error to on_close on both sides. For malformed input.
  virtual void close_with_error(Error error) = 0;
  [[nodiscard]] virtual size_t get_queued_bytes() const = 0;
  // Takes effect before the next frame.
  virtual void set_reading_paused(bool is_paused) = 0;
  // Of the connecting side.
  [[nodiscard]] virtual const Principal& get_principal() const = 0;
  // See Stream::get_peer_host().
  [[nodiscard]] virtual std::string get_peer_host() const = 0;
  // Removes an accepted connection from its event loop, under the conditions of
  // Runtime::release_stream(). Only destruction may follow. Returns nullopt, and changes nothing,
  // if the connection is closing.
  virtual std::optional<PortableConnection> release() = 0;

  void send_frame(FrameType type, std::initializer_list<ByteSpan> parts) {
    send_frame_parts(type, parts);
  }
  template <typename Message>
  void send_message(FrameType type, const Message& message) {
    send_frame(type, {view_as_bytes(message.SerializeAsString())});
  }
};

// Both sides of a handshake must agree on all of these, so a wrong address gets a clear error.
struct Endpoint {
  Address address;        // Not compared in the handshake.
  std::string node_name;  // Of the listening node.
  std::string pool_name;
  std::string secret;   // The cluster secret, or for a client the handshake key of principal.
  Principal principal;  // Ignored by a listener.
};

// Returns at once. Frames sent before the handshake completes are queued.
std::unique_ptr<Connection> open_connection(Runtime& runtime, Network& network,
                                            const Endpoint& endpoint, Service service);

// Calls on_accept for each peer that completes the handshake.
Result<std::unique_ptr<Listener>> listen_for_connections(
    Runtime& runtime, Network& network, const Endpoint& endpoint,
    Callback<Service, std::unique_ptr<Connection>> on_accept);

// Like listen_for_connections(), but accepts and authenticates on worker, however busy the calling
// loop is. That is worker's parent, and runs on_accept. worker must outlive the result.
Result<std::unique_ptr<Listener>> listen_on_worker(WorkerLoop& worker, const Endpoint& endpoint,
                                                   Callback<Service, PortableConnection> on_accept);

// Continues connection on the loop of runtime.
Result<std::unique_ptr<Connection>> resume_connection(Runtime& runtime,
                                                      PortableConnection connection);

}  // namespace pairstore
