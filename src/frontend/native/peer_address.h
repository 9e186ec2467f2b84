#pragma once

#include "base/bytes.h"
#include "protocol/host.pb.h"

namespace pairstore {

// Returns the bytes to append to an encoded OpenSession. Protocol Buffers keep the last value of a
// field, so they replace an address that the client has sent.
inline std::string encode_peer_address(const std::string& peer_address) {
  proto::OpenSession suffix;
  suffix.set_peer_address(peer_address);
  return suffix.SerializeAsString();
}

}  // namespace pairstore
