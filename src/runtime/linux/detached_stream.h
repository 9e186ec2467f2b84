#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/read_ahead_meter.h"
#include "runtime/network.h"
#include "runtime/tls/record_layer.h"

namespace pairstore {

// A connection that belongs to no event loop, and so can be passed between threads.
struct DetachedStream {
  FileDescriptor socket;
  Address server_address;
  Bytes input;                                  // Plaintext that is received and not consumed.
  Bytes output;                                 // Queued for the socket and not sent.
  std::unique_ptr<TlsRecordLayer> tls_records;  // Null without TLS.
  Bytes tls_input;                              // Ciphertext that tls_records has not read.
  std::optional<uint64_t> key_id;               // See Stream::get_key_id().
  // Of the loop that runs the stream's handler. An I/O thread counts its input there.
  std::shared_ptr<ReadAheadMeter> read_ahead_meter;
  // At the end of its input the stream stops, and stays detachable instead of reporting the close.
  bool defers_close = false;
  bool has_lost_output = false;  // The connection has ended before the peer read all output.
};

// A Stream that runs its socket on the event loop of its handler.
class DetachableStream : public Stream {
 public:
  // False until the connection is established, and after it has failed.
  [[nodiscard]] virtual bool can_detach() const = 0;
  // Requires can_detach(). Must not be called from handle_data(). Only destruction may follow.
  virtual DetachedStream detach() = 0;
};

// A socket, into whose output queue a TLS stream encrypts.
class TransportStream : public DetachableStream {
 public:
  // Like send(), for size bytes that fill_bytes writes. It is not called after the end.
  virtual void send_in_place(size_t size, absl::FunctionRef<void(MutableByteSpan)> fill_bytes) = 0;
};

// stream is an open connection of a UringRuntime without I/O threads. Must not be called from its
// handle_data().
inline DetachedStream detach_stream(std::unique_ptr<Stream> stream) {
  return dynamic_cast<DetachableStream&>(*stream).detach();
}

// stream is an open Unix socket of a UringRuntime without I/O threads. Returns 0 if its peer is in
// a PID namespace that this process cannot see.
pid_t get_peer_process_id(const Stream& stream);
// The same as a pidfd, for a peer in any PID namespace. It is not open before Linux 6.5.
FileDescriptor open_peer_pidfd(const Stream& stream);

}  // namespace pairstore
