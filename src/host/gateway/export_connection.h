#pragma once

#include "base/error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// The client's end of an NBD connection in its transmission phase.
struct ExportConnection {
  FileDescriptor socket;
  uint64_t size_bytes = 0;
  uint16_t export_flags = 0;
};

// Returns a blocking socket.
Result<FileDescriptor> connect_to_gateway(const std::string& socket_path);

// True if it is certain that no process listens on socket_path.
bool is_socket_unused(const std::string& socket_path);

// Fails if a gateway could not listen on socket_path, for example because another does.
Status check_socket_path(const std::string& socket_path);

// True if this process listens on socket_path. Does not block.
bool is_own_socket(const std::string& socket_path);

// Runs the handshake for the only export that this process serves at socket_path. Blocks for up to
// 15 s.
Result<ExportConnection> open_export_connection(const std::string& socket_path);

}  // namespace pairstore
