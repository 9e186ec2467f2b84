#include "host/gateway/export_sockets.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <span>

#include "runtime/linux/errno_error.h"

namespace pairstore {

class ExportSockets::Watch final : public nbd::SiblingWatch {
 public:
  Watch(const std::shared_ptr<ExportSockets>& sockets, FileDescriptor socket)
      : SiblingWatch(sockets), epoll_(sockets->epoll_), socket_(std::move(socket)) {}
  ~Watch() override { release_socket(); }

  [[nodiscard]] bool start_watching() const {
    epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT, .data = {.u64 = get_id()}};
    return socket_.is_open() && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) == 0;
  }

  [[nodiscard]] Bytes peek_input() const override {
    int size = 0;
    if (!socket_.is_open() || ioctl(socket_.get(), FIONREAD, &size) != 0 || size == 0) return {};
    Bytes input(size);
    const ssize_t result = recv(socket_.get(), input.data(), input.size(), MSG_PEEK | MSG_DONTWAIT);
    input.resize(std::max<ssize_t>(result, 0));
    return input;
  }

 private:
  void release_socket() override {
    if (socket_.is_open()) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
    socket_ = FileDescriptor();
  }

  const FileDescriptor& epoll_;
  FileDescriptor socket_;  // A duplicate, because the stream closes its own before the end.
};

Result<std::shared_ptr<nbd::SiblingWatch>> ExportSockets::add_socket(const FileDescriptor& socket) {
  if (!has_epoll_) {
    epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    if (!epoll_.is_open()) return make_errno_error("create", "an epoll instance");
    has_epoll_ = true;
  }
  auto watch = std::make_shared<Watch>(shared_from_this(),
                                       FileDescriptor(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)));
  if (!watch->start_watching()) return make_errno_error("watch", "a client's socket");
  return watch;
}

// The kernel appends a socket to its list of ready ones when the event occurs.
std::vector<ExportSockets::ConnectionId> ExportSockets::take_hangups() {
  constexpr int kMaxEventCount = 64;
  std::vector<ConnectionId> ids;
  std::array<epoll_event, kMaxEventCount> buffer;  // NOLINT(*-member-init): epoll_wait fills it.
  for (int count = kMaxEventCount; has_epoll_ && count == kMaxEventCount;) {
    count = epoll_wait(epoll_.get(), buffer.data(), kMaxEventCount, 0);
    PAIRSTORE_CHECK(count >= 0);  // Without a timeout, no signal interrupts it.
    for (const epoll_event& event : std::span(buffer).first(count)) {
      const ConnectionId id = event.data.u64;  // No reference may bind to that packed member.
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace pairstore
