#include "host/gateway/export_connection.h"

#include "host/nbd/nbd_protocol.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/socket.h"

namespace pairstore {
namespace {

constexpr time_t kHandshakeTimeoutSeconds = 15;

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
  const auto addresses = resolve_address({.host = socket_path}, NameLookup::kDisabled);
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  return addresses &&
         connect(socket.get(), addresses->front().get(), addresses->front().size) != 0 &&
         (errno == ENOENT || errno == ECONNREFUSED);
}

Result<ExportConnection> open_export_connection(const std::string& socket_path) {
  auto socket = connect_to_gateway(socket_path);
  if (!socket) return forward_error(socket);
  ucred peer{};
  socklen_t peer_size = sizeof(peer);
  if (getsockopt(socket->get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_size) != 0 ||
      peer.pid != getpid()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "process {} has replaced the socket {} and may serve another volume; stop "
                      "it, and restart this gateway",
                      peer.pid, socket_path);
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
