#pragma once

#include <absl/cleanup/cleanup.h>

#include "runtime/linux/socket_stream.h"
#include "runtime/linux/tls_stream.h"

namespace pairstore {

// Continues a connection on loop. The stream is paused.
inline Result<std::unique_ptr<DetachableStream>> adopt_detached_stream(EventLoop& loop,
                                                                       DetachedStream detached) {
  const absl::Cleanup restore_meter = [&loop, meter = loop.get_read_ahead_meter()] {
    loop.set_read_ahead_meter(meter);
  };
  if (detached.read_ahead_meter) loop.set_read_ahead_meter(detached.read_ahead_meter);
  if (!detached.tls_records) return adopt_detached_socket(loop, std::move(detached));
  auto transport = adopt_detached_socket(loop, {.socket = std::move(detached.socket),
                                                .server_address = detached.server_address,
                                                .input = std::move(detached.tls_input),
                                                .output = std::move(detached.output)});
  if (!transport) return forward_error(transport);
  return continue_tls_stream(loop, std::move(*transport), std::move(detached));
}

}  // namespace pairstore
