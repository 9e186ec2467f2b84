#pragma once

#include <openssl/evp.h>

#include <memory>

#include "base/bytes.h"
#include "base/error.h"

namespace pairstore {

enum class CipherDirection : uint8_t { kDecrypt = 0, kEncrypt = 1 };

// An OpenSSL cipher with its key.
class CipherContext {
 public:
  CipherContext(const EVP_CIPHER* cipher, ByteSpan key, CipherDirection direction)
      : context_(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free) {
    PAIRSTORE_CHECK(std::cmp_equal(key.size(), EVP_CIPHER_get_key_length(cipher)));
    PAIRSTORE_CHECK(EVP_CipherInit_ex2(context_.get(), cipher, get_pointer(key), nullptr,
                                       std::to_underlying(direction), nullptr) == 1);
  }

  void set_initialization_vector(ByteSpan vector) {
    PAIRSTORE_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, get_pointer(vector), -1,
                                       nullptr) == 1);
  }

  // Returns false unless the cipher accepts input and fills output.
  [[nodiscard]] bool transform(ByteSpan input, MutableByteSpan output) {
    int output_size = 0;
    return EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output.data()),
                            &output_size, get_pointer(input),
                            static_cast<int>(input.size())) == 1 &&
           std::cmp_equal(output_size, output.size());
  }

 private:
  static const unsigned char* get_pointer(ByteSpan bytes) {
    return reinterpret_cast<const unsigned char*>(bytes.data());
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

}  // namespace pairstore
