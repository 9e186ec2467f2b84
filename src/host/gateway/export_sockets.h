#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/error.h"
#include "host/nbd/sibling_watch.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// The sockets of one export's connections. The kernel's state of a socket shows a close at once,
// even if the loop that serves it is stalled or has not read the requests before it.
class ExportSockets final : public nbd::ConnectionOrder,
                            public std::enable_shared_from_this<ExportSockets> {
 public:
  // Must precede the client's first request on socket. Only one thread may call it.
  Result<std::shared_ptr<nbd::SiblingWatch>> add_socket(const FileDescriptor& socket);

 private:
  class Watch;

  std::vector<ConnectionId> take_hangups() override;

  // Reports each socket once, when its peer closes it or shuts it down. The first socket opens it.
  FileDescriptor epoll_;
  std::atomic<bool> has_epoll_ = false;
};

}  // namespace pairstore
