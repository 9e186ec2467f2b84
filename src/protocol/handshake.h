// Mutual authentication of a connection. docs/formats/connection.md has the byte layout.
#pragma once

#include "protocol/connection.h"

namespace pairstore {

inline constexpr FrameType kHelloFrame{1};
inline constexpr FrameType kChallengeFrame{2};
inline constexpr FrameType kClientProofFrame{3};
inline constexpr FrameType kServerProofFrame{4};
inline constexpr FrameType kErrorFrame{5};
inline constexpr FrameType kLastHandshakeFrame{15};

inline constexpr size_t kMaxHandshakeBodySize = 1024;
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
// Per listener. A further connection replaces the oldest one.
inline constexpr size_t kMaxUnauthenticatedConnectionCount = 4096;

struct HandshakeFrame {
  FrameType type;
  Bytes body;
};

// One side's state machine, without I/O. It is the server unless start_as_client() is called.
class Handshake {
 public:
  Handshake(Runtime& runtime, Endpoint endpoint);

  // Returns the first frame to send.
  HandshakeFrame start_as_client(Service service);
  // Returns the frame to send in response, if any. Requires !is_complete().
  Result<std::optional<HandshakeFrame>> handle_frame(FrameType type, ByteSpan body);

  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] Service get_service() const { return service_; }
  // On a server, only the client's assertion until is_complete().
  [[nodiscard]] const Principal& get_principal() const { return endpoint_.principal; }

 private:
  Result<HandshakeFrame> handle_hello(ByteSpan body);
  Status consume_principal(ByteSpan& body, size_t host_name_size);
  Result<HandshakeFrame> handle_challenge(ByteSpan body);
  Result<HandshakeFrame> handle_client_proof(ByteSpan body);
  [[nodiscard]] HandshakeFrame make_proof(FrameType type) const;
  [[nodiscard]] Status verify_proof(FrameType type, ByteSpan proof) const;

  Endpoint endpoint_;
  std::array<uint64_t, 4> nonce_{};
  Bytes transcript_;  // The bodies of the hello and the challenge.
  FrameType expected_type_ = kHelloFrame;
  Service service_{};
  std::string requested_node_name_;
  std::string requested_pool_name_;
  bool is_complete_ = false;
};

}  // namespace pairstore
