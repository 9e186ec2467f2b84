#include "protocol/handshake.h"

#include <openssl/crypto.h>

#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// Followed by a registered host's credential ID and name, then the node name and the pool name.
struct Hello {
  uint32_t version;  // First in every version of the protocol.
  Service service;
  uint8_t host_name_size;  // 0 for the administrator.
  uint16_t node_name_size;
  std::array<uint64_t, 4> nonce;
};
static_assert(FixedLayout<Hello> && sizeof(Hello) == 40);

}  // namespace

Handshake::Handshake(Runtime& runtime, Endpoint endpoint) : endpoint_(std::move(endpoint)) {
  for (uint64_t& word : nonce_) word = runtime.generate_random();
}

HandshakeFrame Handshake::start_as_client(Service service) {
  const Principal& principal = endpoint_.principal;
  const std::string host_name = principal.is_administrator() ? "" : principal.host_name;
  const Hello hello{.version = kProtocolVersion,
                    .service = service,
                    .host_name_size = static_cast<uint8_t>(host_name.size()),
                    .node_name_size = static_cast<uint16_t>(endpoint_.node_name.size()),
                    .nonce = nonce_};
  append_bytes(transcript_, view_struct_bytes(hello));
  if (!host_name.empty()) append_bytes(transcript_, view_struct_bytes(principal.credential_id));
  append_bytes(transcript_, view_as_bytes(host_name));
  append_bytes(transcript_, view_as_bytes(endpoint_.node_name));
  append_bytes(transcript_, view_as_bytes(endpoint_.pool_name));
  service_ = service;
  expected_type_ = kChallengeFrame;
  return {kHelloFrame, transcript_};
}

Result<std::optional<HandshakeFrame>> Handshake::handle_frame(FrameType type, ByteSpan body) {
  if (type != expected_type_) {
    return make_error(ErrorCode::kProtocolError, "handshake expected frame type {} but received {}",
                      std::to_underlying(expected_type_), std::to_underlying(type));
  }
  if (type == kHelloFrame) return handle_hello(body);
  if (type == kChallengeFrame) return handle_challenge(body);
  if (type == kClientProofFrame) return handle_client_proof(body);
  if (auto status = verify_proof(kServerProofFrame, body); !status) return forward_error(status);
  is_complete_ = true;
  return std::nullopt;
}

Result<HandshakeFrame> Handshake::handle_hello(ByteSpan body) {
  transcript_ = copy_bytes(body);
  ByteSpan version_bytes = body;
  const auto version = consume_struct<uint32_t>(version_bytes);
  if (version && *version != kProtocolVersion) {
    return make_error(
        ErrorCode::kProtocolError,
        "client uses protocol version {} but server uses version {}; install the same "
        "pairstore release on both",
        *version, kProtocolVersion);
  }
  const auto hello = consume_struct<Hello>(body);
  if (hello && hello->host_name_size > 0) {
    if (auto status = consume_principal(body, hello->host_name_size); !status) {
      return forward_error(status);
    }
  }
  if (!hello || hello->node_name_size > body.size()) {
    return make_error(ErrorCode::kProtocolError, "hello frame of {} bytes is truncated",
                      transcript_.size());
  }
  service_ = hello->service;
  requested_node_name_ = view_as_text(body.first(hello->node_name_size));
  requested_pool_name_ = view_as_text(body.subspan(hello->node_name_size));
  append_bytes(transcript_, view_struct_bytes(nonce_));
  expected_type_ = kClientProofFrame;
  return HandshakeFrame{kChallengeFrame, copy_bytes(view_struct_bytes(nonce_))};
}

Status Handshake::consume_principal(ByteSpan& body, size_t host_name_size) {
  Principal host;
  host.credential_id = consume_struct<CredentialId>(body).value_or(kAdministratorCredentialId);
  host.host_name = view_as_text(body).substr(0, host_name_size);
  if (host.is_administrator() || host_name_size > body.size() ||
      !validate_host_name(host.host_name)) {
    return make_error(ErrorCode::kProtocolError,
                      "hello frame has an invalid host name or credential ID");
  }
  body = body.subspan(host_name_size);
  endpoint_.principal = host;
  endpoint_.secret = derive_handshake_key(endpoint_.secret, host);
  return {};
}

Result<HandshakeFrame> Handshake::handle_challenge(ByteSpan body) {
  if (body.size() != sizeof(nonce_)) {
    return make_error(ErrorCode::kProtocolError, "challenge has {} bytes, expected {}", body.size(),
                      sizeof(nonce_));
  }
  append_bytes(transcript_, body);
  expected_type_ = kServerProofFrame;
  return make_proof(kClientProofFrame);
}

Result<HandshakeFrame> Handshake::handle_client_proof(ByteSpan body) {
  // The proof comes first, so that an unauthenticated peer learns no names.
  if (auto status = verify_proof(kClientProofFrame, body); !status) return forward_error(status);
  if (requested_node_name_ != endpoint_.node_name || requested_pool_name_ != endpoint_.pool_name) {
    return make_error(
        ErrorCode::kProtocolError,
        "client expected node '{}' and pool '{}' but reached node '{}' and pool '{}'; "
        "check the addresses in the cluster file",
        requested_node_name_, requested_pool_name_, endpoint_.node_name, endpoint_.pool_name);
  }
  if (!endpoint_.principal.is_administrator() && service_ != Service::kHost &&
      service_ != Service::kRelay) {
    return make_error(ErrorCode::kPermissionDenied,
                      "host '{}' may not use service {}; it needs the cluster file and its secret",
                      endpoint_.principal.host_name, std::to_underlying(service_));
  }
  is_complete_ = true;
  return make_proof(kServerProofFrame);
}

HandshakeFrame Handshake::make_proof(FrameType type) const {
  // The frame type names the sender's role, so a proof cannot be reflected.
  Bytes message = copy_bytes(view_as_bytes("pairstore handshake"));
  append_bytes(message, view_struct_bytes(type));
  append_bytes(message, transcript_);
  return {type, compute_hmac_sha256(endpoint_.secret, message)};
}

Status Handshake::verify_proof(FrameType type, ByteSpan proof) const {
  const Bytes expected = make_proof(type).body;
  if (proof.size() != expected.size() ||
      CRYPTO_memcmp(proof.data(), expected.data(), expected.size()) != 0) {
    if (!endpoint_.principal.is_administrator()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "authentication failed: the credential of host '{}' is not from this "
                        "cluster; get a new host file from 'pairstore host rotate'",
                        endpoint_.principal.host_name);
    }
    return make_error(
        ErrorCode::kPermissionDenied,
        "authentication failed: client and server have different cluster secrets; use "
        "the same secret file on both");
  }
  return {};
}

}  // namespace pairstore
