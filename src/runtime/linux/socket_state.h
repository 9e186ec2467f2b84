#pragma once

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>

namespace pairstore {

// Returns 0, which is no socket's cookie, on failure.
inline uint64_t get_socket_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  return getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

// Returns queued_bytes plus the unacknowledged bytes in the socket's send queue.
inline std::optional<size_t> add_send_queue_bytes(int descriptor, size_t queued_bytes) {
  int socket_bytes = 0;
  if (ioctl(descriptor, SIOCOUTQ, &socket_bytes) != 0) return std::nullopt;
  return queued_bytes + static_cast<size_t>(socket_bytes);
}

}  // namespace pairstore
