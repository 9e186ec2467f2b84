#include "host/gateway/export_sockets.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "runtime/linux/errno_error.h"

namespace pairstore {

class ExportSockets::Watch final : public nbd::SiblingWatch {
 public:
  Watch(std::shared_ptr<ExportSockets> sockets, FileDescriptor socket, uint64_t number)
      : sockets_(std::move(sockets)), socket_(std::move(socket)), number_(number) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() override { record_end(); }

  [[nodiscard]] bool has_ending_sibling() const override {
    if (!sockets_->is_spread_) return false;
    std::array<epoll_event, kMaxEventCount> buffer;  // NOLINT(*-member-init): epoll_wait fills it.
    const int event_count = epoll_wait(sockets_->epoll_.get(), buffer.data(), kMaxEventCount, 0);
    if (event_count < 0 || sockets_->stopped_count_ > 0) return true;
    if (event_count == 0) return false;
    pollfd own_state{.fd = socket_.get(), .events = POLLRDHUP};
    if (poll(&own_state, 1, 0) <= 0) return true;
    // This connection is ending too. It waits only for those that cannot be waiting for it.
    const auto precedes_own = [this](const epoll_event& event) {
      return (event.events & EPOLLHUP) != 0 || event.data.u64 < number_;
    };
    return (own_state.revents & POLLHUP) == 0 &&
           std::ranges::any_of(std::span(buffer).first(event_count), precedes_own);
  }

  void record_stop() override {
    if (!std::exchange(is_stopped_, true)) ++sockets_->stopped_count_;
  }

  void record_end() override {
    if (!socket_.is_open()) return;
    epoll_ctl(sockets_->epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
    socket_ = FileDescriptor();
    if (is_stopped_) --sockets_->stopped_count_;
  }

 private:
  static constexpr int kMaxEventCount = 64;

  std::shared_ptr<ExportSockets> sockets_;
  FileDescriptor socket_;  // A duplicate, because the stream closes its own before the end.
  uint64_t number_;        // Rises with each connection.
  bool is_stopped_ = false;
};

Result<std::shared_ptr<ExportSockets>> ExportSockets::create() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return make_errno_error("create", "an epoll instance");
  return std::make_shared<ExportSockets>(std::move(epoll));
}

Result<std::shared_ptr<nbd::SiblingWatch>> ExportSockets::add_socket(const FileDescriptor& socket) {
  FileDescriptor duplicate(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  epoll_event event{.events = EPOLLRDHUP, .data = {.u64 = ++socket_count_}};
  if (!duplicate.is_open() ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, duplicate.get(), &event) != 0) {
    return make_errno_error("watch", "a client's socket");
  }
  return std::make_shared<Watch>(shared_from_this(), std::move(duplicate),
                                 uint64_t{event.data.u64});
}

}  // namespace pairstore
