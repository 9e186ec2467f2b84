#include "runtime/linux/socket_listener.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "base/lifetime_guard.h"
#include "base/logger.h"
#include "runtime/linux/socket_stream.h"

namespace pairstore {
namespace {

constexpr int kMaxAcceptsPerIteration = 32;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);

// Returns nullopt unless path is a socket file.
std::optional<ino_t> get_socket_inode(const std::string& path) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0 || !S_ISSOCK(attributes.st_mode)) return std::nullopt;
  return attributes.st_ino;
}

void remove_stale_socket_file(const std::string& path, const SocketAddress& address) {
  if (!get_socket_inode(path)) return;
  const auto probe = create_socket(address);
  if (probe && connect(probe->get(), address.get(), address.size) != 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
}

std::unexpected<Error> make_bind_error(const Address& address, int error_number) {
  if (error_number == EADDRNOTAVAIL) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this machine does not have that address; check the node's address");
  }
  if (error_number != EADDRINUSE) {
    return make_error(ErrorCode::kIoError, "{}", describe_errno(error_number));
  }
  if (address.port == 0 && !get_socket_inode(address.host)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the path exists and is not a socket; choose another path");
  }
  return make_error(ErrorCode::kUnavailable,
                    "address already in use; stop the process that uses it or choose another {}",
                    address.port == 0 ? "path" : "port");
}

Result<FileDescriptor> bind_socket(const Address& address, const SocketAddress& socket_address) {
  auto socket = create_socket(socket_address);
  // A kernel without IPv6 has none of a name's IPv6 addresses.
  if (!socket && errno == EAFNOSUPPORT) return make_bind_error(address, EADDRNOTAVAIL);
  if (!socket) return socket;
  // Linux creates the file with the socket's mode, so it is never accessible to other users.
  if (address.port == 0 && fchmod(socket->get(), S_IRUSR | S_IWUSR) != 0) {
    return make_bind_error(address, errno);
  }
  if (bind(socket->get(), socket_address.get(), socket_address.size) != 0 ||
      listen(socket->get(), SOMAXCONN) != 0) {
    return make_bind_error(address, errno);
  }
  return socket;
}

// bind() creates a file that refuses connections until listen(). Scripts wait for the path, so it
// is linked only afterwards.
Result<FileDescriptor> publish_unix_socket(const Address& address,
                                           const SocketAddress& socket_address) {
  const auto directory_path = std::filesystem::path(address.host).replace_filename(".");
  const FileDescriptor directory(open(directory_path.c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) return make_bind_error(address, errno);
  // This path fits in sun_path, however long directory_path is.
  const Address temporary{fmt::format("/proc/self/fd/{}/.pairstore-{}", directory.get(), gettid())};
  unlink(temporary.host.c_str());
  auto socket = bind_socket(temporary, resolve_address(temporary, NameLookup::kDisabled)->front());
  remove_stale_socket_file(address.host, socket_address);
  if (socket && link(temporary.host.c_str(), address.host.c_str()) != 0) {
    socket = make_bind_error(address, errno == EEXIST ? EADDRINUSE : errno);
  }
  unlink(temporary.host.c_str());
  return socket;
}

class SocketListener final : public Listener, private EventSource {
 public:
  using AcceptCallback = Callback<std::unique_ptr<TransportStream>>;

  SocketListener(EventLoop& loop, SocketSampler& sampler, Address address,
                 std::shared_ptr<AcceptCallback> on_accept)
      : EventSource(loop),
        loop_(loop),
        sampler_(sampler),
        address_(std::move(address)),
        on_accept_(std::move(on_accept)),
        retry_timer_(loop.get_clock().create_timer([this] { set_watched_events(EPOLLIN); })) {}

  ~SocketListener() override {
    stop_watching();
    if (inode_ && inode_ == get_socket_inode(address_.host)) unlink(address_.host.c_str());
  }

  Status start_listening(const SocketAddress& socket_address) {
    auto socket = address_.port == 0 ? publish_unix_socket(address_, socket_address)
                                     : bind_socket(address_, socket_address);
    if (!socket) return forward_error(socket);
    socket_ = std::move(*socket);
    if (address_.port == 0) inode_ = get_socket_inode(address_.host);
    return start_watching(socket_.get(), EPOLLIN);
  }

 private:
  void handle_events(uint32_t /*epoll_events*/) override {
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    const auto on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerIteration && !lifetime.expired(); ++count) {
      FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting(errno);
        return;
      }
      is_failure_logged_ = false;
      if (int size = 1 << 20; getenv("SNDBUF") && address_.port == 0) setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof(size));
      sampler_.add_accepted_socket(socket, address_);
      auto stream = adopt_socket_stream(loop_, std::move(socket), address_);
      if (stream) (*on_accept)(std::move(*stream));
    }
  }

  // After EMFILE the connection stays in the backlog, and the socket stays readable.
  void pause_accepting(int error_number) {
    if (!std::exchange(is_failure_logged_, true)) {
      Logger("network").log_warning("cannot accept a connection on {}: {}; retrying",
                                    address_.to_string(), describe_errno(error_number));
    }
    set_watched_events(0);
    retry_timer_->start(kAcceptRetryDelay);
  }

  EventLoop& loop_;
  SocketSampler& sampler_;
  Address address_;
  std::shared_ptr<AcceptCallback> on_accept_;  // Shared, because it may destroy this object.
  std::unique_ptr<Timer> retry_timer_;
  FileDescriptor socket_;
  std::optional<ino_t> inode_;  // Of the Unix socket file.
  bool is_failure_logged_ = false;
  LifetimeGuard lifetime_;
};

struct ListenerGroup final : Listener {
  std::map<std::string, std::unique_ptr<Listener>> listeners;  // By IP address.
};

}  // namespace

Result<std::unique_ptr<Listener>> listen_on_socket(
    EventLoop& loop, SocketSampler& sampler, const Address& address,
    Callback<std::unique_ptr<TransportStream>> on_accept) {
  const auto make_listen_error = [&address](const Error& cause) {
    return make_error(cause.code, "cannot listen on {}: {}", address.to_string(), cause.message);
  };
  const auto candidates = resolve_address(address, NameLookup::kBlocking);
  if (!candidates) return make_listen_error(candidates.error());
  const auto callback = std::make_shared<SocketListener::AcceptCallback>(std::move(on_accept));
  auto group = std::make_unique<ListenerGroup>();
  Status status;
  for (const SocketAddress& candidate : *candidates) {
    const std::string host = address.port == 0 ? address.host : candidate.format_host();
    if (group->listeners.contains(host)) continue;
    auto listener = std::make_unique<SocketListener>(loop, sampler, address, callback);
    status = listener->start_listening(candidate);
    if (status) {
      group->listeners.emplace(host, std::move(listener));
    } else if (status.error().code != ErrorCode::kInvalidArgument) {
      return make_listen_error(status.error());
    }
  }
  if (group->listeners.empty()) return make_listen_error(status.error());
  return group;
}

Status check_local_address(const Address& address) {
  const auto candidates = resolve_address(address, NameLookup::kBlocking);
  if (!candidates) return forward_error(candidates);
  const auto is_local = [](const SocketAddress& candidate) {
    const auto socket = create_socket(candidate);
    return socket &&
           (bind(socket->get(), candidate.get(), candidate.size) == 0 || errno == EADDRINUSE);
  };
  if (std::ranges::any_of(*candidates, is_local)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "this machine cannot listen on {}; check the address in the cluster file",
                    address.to_string());
}

}  // namespace pairstore
