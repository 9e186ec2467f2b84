#include "api/credentials.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

namespace pairstore {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string format_hex(std::span<const unsigned char> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string derive_administrator_token(const ClusterConfig& config) {
  constexpr std::string_view kLabel = "pairstore administrator token v1";
  Digest digest{};
  PAIRSTORE_CHECK(HMAC(EVP_sha256(), config.secret.data(), config.secret.size(), get_bytes(kLabel),
                       kLabel.size(), digest.data(), nullptr) != nullptr);
  return format_hex(digest);
}

std::string hash_token(std::string_view token) {
  Digest digest{};
  PAIRSTORE_CHECK(SHA256(get_bytes(token), token.size(), digest.data()) != nullptr);
  return format_hex(digest);
}

std::string generate_random_hex(size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  PAIRSTORE_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return format_hex(bytes);
}

}  // namespace pairstore
