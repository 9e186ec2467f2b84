#pragma once

#include "protocol/host_protocol.h"

namespace pairstore {

// Bounds the memory of the requests and replies of all front ends. A front end stops reading from a
// connection that is over the limit.
class FlowControl {
 public:
  static uint64_t get_held_bytes(const HostRequest& request) {
    switch (request.opcode) {
      case HostOpcode::kRead:
      case HostOpcode::kWrite:
        return kRequestOverheadBytes + request.length;
      case HostOpcode::kZero:
        return kRequestOverheadBytes;
      case HostOpcode::kMapAllocation:
        return kMaxTransferSize;
      default:
        return kMaxCommandSize;
    }
  }

  void add_request(const HostRequest& request) { total_bytes_ += get_held_bytes(request); }
  void remove_request(const HostRequest& request) { total_bytes_ -= get_held_bytes(request); }

  // connection_bytes counts the connection's unanswered requests and unsent replies.
  [[nodiscard]] bool is_over_limit(uint64_t connection_bytes) const {
    return connection_bytes >
           (total_bytes_ > kMaxTotalBytes ? kMinBytesPerConnection : kMaxBytesPerConnection);
  }

 private:
  static constexpr uint64_t kRequestOverheadBytes = 256;
  static constexpr uint64_t kMaxBytesPerConnection = 16 * kMiB;
  // Beyond this total, each connection is held to kMinBytesPerConnection.
  static constexpr uint64_t kMaxTotalBytes = 256 * kMiB;
  static constexpr uint64_t kMinBytesPerConnection = 256 * kKiB;

  uint64_t total_bytes_ = 0;
};

}  // namespace pairstore
