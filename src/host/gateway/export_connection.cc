#include "host/gateway/export_connection.h"

#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "host/nbd/nbd_protocol.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/socket.h"

namespace pairstore {
namespace {

constexpr time_t kHandshakeTimeoutSeconds = 15;
constexpr std::chrono::milliseconds kExitCheckInterval(20);
constexpr int kExitCheckCount = 25;

struct ClientHandshake {
  nbd::BigEndian<uint32_t> flags = nbd::kHandshakeFixedNewstyle | nbd::kHandshakeNoZeroes;
  nbd::OptionHeader option{.option = nbd::Option::kExportName};
};

struct ServerHandshake {
  nbd::Greeting greeting;
  nbd::ExportInfo info;
};

// 0 means no timeout.
void set_receive_timeout(const FileDescriptor& socket, time_t seconds) {
  const timeval timeout{.tv_sec = seconds};
  PAIRSTORE_CHECK(setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) ==
                  0);
}

// Returns 0 if it is unknown.
pid_t get_listener_process_id(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t peer_size = sizeof(peer);
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_size) == 0 ? peer.pid : 0;
}

// Returns 0, or the value of errno.
int connect_socket(const FileDescriptor& socket, const std::string& socket_path) {
  const auto addresses = resolve_address({.host = socket_path}, NameLookup::kDisabled);
  if (!addresses) return EINVAL;
  return connect(socket.get(), addresses->front().get(), addresses->front().size) == 0 ? 0 : errno;
}

}  // namespace

Result<FileDescriptor> connect_to_gateway(const std::string& socket_path) {
  const auto addresses = resolve_address({.host = socket_path}, NameLookup::kDisabled);
  if (!addresses) return forward_error(addresses);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket.is_open() ||
      connect(socket.get(), addresses->front().get(), addresses->front().size) != 0) {
    return make_errno_error("connect to", socket_path);
  }
  return socket;
}

bool is_socket_unused(const std::string& socket_path) {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int error_number = connect_socket(socket, socket_path);
  return error_number == ENOENT || error_number == ECONNREFUSED;
}

Status check_socket_path(const std::string& socket_path) {
  const auto addresses = resolve_address({.host = socket_path}, NameLookup::kDisabled);
  if (!addresses) return forward_error(addresses);
  struct stat attributes{};
  if (stat(std::filesystem::path(socket_path).replace_filename(".").c_str(), &attributes) != 0) {
    return make_errno_error("listen on", socket_path);
  }
  if (lstat(socket_path.c_str(), &attributes) != 0) return {};
  // A gateway that has just got a signal still listens.
  for (int count = 0; S_ISSOCK(attributes.st_mode) && count < kExitCheckCount; ++count) {
    if (is_socket_unused(socket_path)) return {};
    std::this_thread::sleep_for(kExitCheckInterval);
  }
  return make_error(
      ErrorCode::kAlreadyExists, "cannot listen on {}: {} choose another path", socket_path,
      S_ISSOCK(attributes.st_mode) ? "address already in use; stop the process that uses it or"
                                   : "the path exists and is not a socket;");
}

bool is_own_socket(const std::string& socket_path) {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  return connect_socket(socket, socket_path) == 0 && get_listener_process_id(socket) == getpid();
}

Result<ExportConnection> open_export_connection(const std::string& socket_path) {
  auto socket = connect_to_gateway(socket_path);
  if (!socket) return forward_error(socket);
  if (const pid_t process_id = get_listener_process_id(*socket); process_id != getpid()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "process {} has replaced the socket {} and may serve another volume; stop "
                      "it, and restart this gateway",
                      process_id, socket_path);
  }
  set_receive_timeout(*socket, kHandshakeTimeoutSeconds);
  const ClientHandshake request;
  ServerHandshake reply;
  if (send(socket->get(), &request, sizeof(request), MSG_NOSIGNAL) != sizeof(request) ||
      recv(socket->get(), &reply, sizeof(reply), MSG_WAITALL) != sizeof(reply)) {
    return make_error(ErrorCode::kUnavailable,
                      "the volume was deleted, or its pool did not answer within {} s; see "
                      "'pairstore status'",
                      kHandshakeTimeoutSeconds);
  }
  set_receive_timeout(*socket, 0);  // The driver's receives would use it too.
  return ExportConnection{std::move(*socket), reply.info.size.get(), reply.info.flags.get()};
}

}  // namespace pairstore
