#include "protocol/api/credentials.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "protocol/principal.h"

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

std::string derive_token(const Principal& principal, std::string_view handshake_key) {
  const char* label =
      principal.is_administrator() ? "pairstore administrator token v1" : "pairstore host token v1";
  const Bytes digest = compute_hmac_sha256(handshake_key, view_as_bytes(label));
  std::string token = format_hex({get_bytes(view_as_text(digest)), digest.size()});
  if (principal.is_administrator()) return token;
  return principal.host_name + kHostTokenSeparator + format_credential_id(principal.credential_id) +
         kHostTokenSeparator + token;
}

std::map<std::string, std::string> derive_host_secrets(std::string_view cluster_secret,
                                                       const Principal& host, bool has_iqn) {
  std::map<std::string, std::string> secrets{
      {"secret", derive_handshake_key(cluster_secret, host)},
      {"nvme_secret", derive_nvme_secret(cluster_secret, host, HostKeyUse::kNvmeHost)},
      {"nvme_controller_secret",
       derive_nvme_secret(cluster_secret, host, HostKeyUse::kNvmeController)}};
  if (has_iqn) {
    secrets["iscsi_secret"] = derive_iscsi_secret(cluster_secret, host, HostKeyUse::kIscsiHost);
    secrets["iscsi_target_secret"] =
        derive_iscsi_secret(cluster_secret, host, HostKeyUse::kIscsiTarget);
  }
  return secrets;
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
