#pragma once

#include <atomic>
#include <memory>

#include "base/error.h"
#include "host/nbd/sibling_watch.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// The sockets of one export's connections, on whichever event loops. Thread-safe.
//
// The kernel's state of a socket shows a close at once, even if the loop that serves it is stalled.
class ExportSockets : public std::enable_shared_from_this<ExportSockets> {
 public:
  static Result<std::shared_ptr<ExportSockets>> create();
  explicit ExportSockets(FileDescriptor epoll) : epoll_(std::move(epoll)) {}

  // Must precede the client's first request on socket. The result is used by one thread at a time.
  Result<std::shared_ptr<nbd::SiblingWatch>> add_socket(const FileDescriptor& socket);
  // Must precede the first connection on a second event loop. Until then no watch reports anything.
  void begin_spreading() { is_spread_ = true; }

 private:
  class Watch;

  FileDescriptor epoll_;  // Reports the sockets that their peers have closed or shut down.
  std::atomic<bool> is_spread_ = false;
  std::atomic<uint64_t> socket_count_ = 0;
  std::atomic<size_t> stopped_count_ = 0;
};

}  // namespace pairstore
