#include "encryption/pool_key.h"

#include <openssl/err.h>
#include <openssl/sha.h>

#include <algorithm>

#include "encryption/cipher_context.h"

namespace pairstore {
namespace {

constexpr size_t kWrappedKeySize = sizeof(PoolKey) + 8;

CipherContext make_wrapping_context(std::string_view master_key, CipherDirection direction) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> wrapping_key{};
  SHA256(reinterpret_cast<const unsigned char*>(master_key.data()), master_key.size(),
         wrapping_key.data());
  return {EVP_aes_256_wrap(), view_struct_bytes(wrapping_key), direction};
}

}  // namespace

std::string generate_wrapped_pool_key(Runtime& runtime, std::string_view master_key) {
  PoolKey key;
  std::ranges::generate(key, [&runtime] { return runtime.generate_random(); });
  std::string wrapped_key(kWrappedKeySize, '\0');
  PAIRSTORE_CHECK(
      make_wrapping_context(master_key, CipherDirection::kEncrypt)
          .transform(view_struct_bytes(key), std::as_writable_bytes(std::span(wrapped_key))));
  return wrapped_key;
}

Result<PoolKey> unwrap_pool_key(std::string_view wrapped_key, std::string_view master_key) {
  PoolKey key;
  if (wrapped_key.size() == kWrappedKeySize &&
      make_wrapping_context(master_key, CipherDirection::kDecrypt)
          .transform(view_as_bytes(wrapped_key), std::as_writable_bytes(std::span(key)))) {
    return key;
  }
  ERR_clear_error();
  return make_error(
      ErrorCode::kPermissionDenied,
      "the pool is encrypted, and key_file does not unlock it; restart the controller "
      "with the key file that the pool was created with");
}

}  // namespace pairstore
