#pragma once

#include "pool/encryption/block_cipher.h"
#include "store/store.h"

namespace pairstore {

// Returns the value for StoreEnvironment::make_cipher.
inline CipherFactory make_cipher_factory(const std::optional<PoolKey>& key) {
  class StoreCipher final : public DataCipher {
   public:
    explicit StoreCipher(const PoolKey& key) : cipher_(key) {}

    void encrypt_unit(const Tweak& tweak, ByteSpan input, MutableByteSpan output) override {
      cipher_.encrypt_unit(tweak, input, output);
    }
    void decrypt_unit(const Tweak& tweak, ByteSpan input, MutableByteSpan output) override {
      cipher_.decrypt_unit(tweak, input, output);
    }

   private:
    BlockCipher cipher_;
  };

  if (!key) return nullptr;
  return [key = *key] { return std::make_unique<StoreCipher>(key); };
}

}  // namespace pairstore
