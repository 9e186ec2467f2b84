#pragma once

#include "runtime/linux/file_descriptor.h"
#include "runtime/network.h"

namespace pairstore {

// A connection that belongs to no event loop, and so can be passed between threads.
struct DetachedStream {
  FileDescriptor socket;
  Address server_address;
  Bytes input;   // Received and not consumed.
  Bytes output;  // Queued and not sent.
};

// stream is an open connection of a UringRuntime. Must not be called from its handle_data().
DetachedStream detach_stream(std::unique_ptr<Stream> stream);

// stream is an open Unix socket of a UringRuntime. Returns 0 if its peer is in a PID namespace that
// this process cannot see.
pid_t get_peer_process_id(const Stream& stream);

}  // namespace pairstore
