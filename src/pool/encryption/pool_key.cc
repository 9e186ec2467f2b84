#include "pool/encryption/pool_key.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>

namespace pairstore {
namespace {

constexpr size_t kWrappedKeySize = sizeof(PoolKey) + 8;

enum class Direction : uint8_t { kUnwrap = 0, kWrap = 1 };

// Returns false unless input is valid and its result fills output.
bool apply_key_wrap(std::string_view master_key, Direction direction, ByteSpan input,
                    MutableByteSpan output) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> wrapping_key{};
  SHA256(reinterpret_cast<const unsigned char*>(master_key.data()), master_key.size(),
         wrapping_key.data());
  const std::shared_ptr<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  PAIRSTORE_CHECK(EVP_CipherInit_ex2(context.get(), EVP_aes_256_wrap(), wrapping_key.data(),
                                     nullptr, std::to_underlying(direction), nullptr) == 1);
  int output_size = 0;
  return EVP_CipherUpdate(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                          &output_size, reinterpret_cast<const unsigned char*>(input.data()),
                          static_cast<int>(input.size())) == 1 &&
         std::cmp_equal(output_size, output.size());
}

std::string wrap_pool_key(const PoolKey& key, std::string_view master_key) {
  std::string wrapped_key(kWrappedKeySize, '\0');
  PAIRSTORE_CHECK(apply_key_wrap(master_key, Direction::kWrap, view_struct_bytes(key),
                                 std::as_writable_bytes(std::span(wrapped_key))));
  return wrapped_key;
}

}  // namespace

std::string generate_wrapped_pool_key(Runtime& runtime, std::string_view master_key) {
  PoolKey key;
  std::ranges::generate(key, [&runtime] { return runtime.generate_random(); });
  return wrap_pool_key(key, master_key);
}

std::string compute_key_fingerprint(std::string_view master_key) {
  return wrap_pool_key({}, master_key);
}

Result<PoolKey> unwrap_pool_key(std::string_view wrapped_key, std::string_view master_key) {
  if (master_key.empty()) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "the pool is encrypted, and key_file is missing or unreadable; restore it and "
        "restart the controller, because encryption.enabled applies only to new pools");
  }
  PoolKey key;
  if (wrapped_key.size() == kWrappedKeySize &&
      apply_key_wrap(master_key, Direction::kUnwrap, view_as_bytes(wrapped_key),
                     std::as_writable_bytes(std::span(key)))) {
    return key;
  }
  ERR_clear_error();
  return make_error(
      ErrorCode::kPermissionDenied,
      "the pool is encrypted, and key_file does not unlock it; restart the controller "
      "with the key file that the pool was created with");
}

}  // namespace pairstore
