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
  // Counts the stream's input, on whichever loop it runs.
  std::shared_ptr<ReadAheadMeter> read_ahead_meter;
};

// A Stream that runs its socket on the event loop of its handler.
class DetachableStream : public Stream {
 public:
  // Requires an established connection. Must not be called from handle_data(). Only destruction
  // may follow.
  virtual DetachedStream detach() = 0;
};

// A socket, into whose output queue a TLS stream encrypts.
class TransportStream : public DetachableStream {
 public:
  // Like send(), for size bytes that fill_bytes writes. It is not called after the end.
  virtual void send_in_place(size_t size, absl::FunctionRef<void(MutableByteSpan)> fill_bytes) = 0;
  [[nodiscard]] virtual const FileDescriptor& get_socket() const = 0;
};

// stream is an open connection of a UringRuntime. Must not be called from its handle_data().
inline DetachedStream detach_stream(std::unique_ptr<Stream> stream) {
  return dynamic_cast<DetachableStream&>(*stream).detach();
}

}  // namespace pairstore
