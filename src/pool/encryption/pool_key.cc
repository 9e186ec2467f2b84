#include "pool/encryption/pool_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <ranges>

#include "base/secret_text.h"

namespace pairstore {
namespace {

constexpr size_t kWrappedKeySize = sizeof(PoolKey) + 8;

enum class Direction : uint8_t { kUnwrap = 0, kWrap = 1 };

// The result does not depend on how an editor has saved the key file, or on the case of its digits.
std::string normalize_master_key(std::string_view master_key) {
  std::string text = decode_secret_text(master_key);
  if (std::ranges::all_of(text, absl::ascii_isxdigit)) absl::AsciiStrToLower(&text);
  return text;
}

// Releases below feature level 5 wrapped a pool's key with the bytes of the key file, which may
// since have been restored from its visible characters.
std::vector<std::string> list_wrapping_keys(std::string_view master_key) {
  const std::string normalized = normalize_master_key(master_key);
  std::vector<std::string> keys = {normalized, std::string(master_key)};
  if (normalized.contains('\n')) {  // The file's line ends may have been converted.
    keys.push_back(absl::StrReplaceAll(normalized, {{"\r\n", "\n"}}));
    keys.push_back(absl::StrReplaceAll(keys.back(), {{"\n", "\r\n"}}));
  }
  for (const std::string& text : {normalized, absl::AsciiStrToUpper(normalized)}) {
    keys.push_back(text);
    std::ranges::move(list_marked_encodings(text), std::back_inserter(keys));
  }
  return keys;
}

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
  PAIRSTORE_CHECK(apply_key_wrap(normalize_master_key(master_key), Direction::kWrap,
                                 view_struct_bytes(key),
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
  for (const std::string& wrapping_key : list_wrapping_keys(master_key)) {
    if (wrapped_key.size() == kWrappedKeySize &&
        apply_key_wrap(wrapping_key, Direction::kUnwrap, view_as_bytes(wrapped_key),
                       std::as_writable_bytes(std::span(key)))) {
      return key;
    }
    ERR_clear_error();
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "the pool is encrypted, and key_file does not unlock it; restart the controller "
      "with the key file that the pool was created with, or last rotated to");
}

void MasterKeys::add_keys(const std::vector<std::string>& keys) {
  for (const std::string& key : std::views::reverse(keys)) {
    if (key.empty() || key == newest) continue;
    std::erase(earlier, key);
    if (!newest.empty()) earlier.push_back(newest);
    newest = key;
  }
}

Result<PoolKey> MasterKeys::unwrap_key(std::string_view wrapped_key) const {
  Result<PoolKey> key = unwrap_pool_key(wrapped_key, newest);
  for (const std::string& master_key : earlier) {
    if (!key) key = unwrap_pool_key(wrapped_key, master_key);
  }
  return key;
}

Result<std::string> MasterKeys::rewrap_key(std::string_view wrapped_key) const {
  const Result<PoolKey> key = unwrap_key(wrapped_key);
  if (!key) return forward_error(key);
  return wrap_pool_key(*key, newest);
}

}  // namespace pairstore
