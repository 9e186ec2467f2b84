#include "pool/encryption/block_cipher.h"

#include <gcrypt.h>

#include <algorithm>
#include <bitset>

namespace pairstore {
namespace {

MutableByteSpan get_sector(MutableByteSpan block, size_t index) {
  return block.subspan(index * kSectorSize, kSectorSize);
}

// The first byte decides for almost all ciphertext.
bool is_zero_sector(ByteSpan sector) { return sector[0] == std::byte{0} && is_all_zero(sector); }

}  // namespace

BlockCipher::BlockCipher(const std::optional<PoolKey>& key) {
  if (!key) return;
  static const bool is_initialized = gcry_check_version(GCRYPT_VERSION) != nullptr;
  gcry_cipher_hd_t cipher = nullptr;
  PAIRSTORE_CHECK(is_initialized &&
                  gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_XTS, 0) == 0);
  cipher_.reset(cipher, gcry_cipher_close);
  PAIRSTORE_CHECK(gcry_cipher_setkey(cipher, key->data(), sizeof(PoolKey)) == 0);
}

void BlockCipher::set_tweak(const Tweak& tweak) {
  PAIRSTORE_CHECK(gcry_cipher_setiv(cipher_.get(), tweak.data(), sizeof(tweak)) == 0);
}

void BlockCipher::encrypt_unit(const Tweak& tweak, ByteSpan plaintext, MutableByteSpan ciphertext) {
  set_tweak(tweak);
  PAIRSTORE_CHECK(gcry_cipher_encrypt(cipher_.get(), ciphertext.data(), ciphertext.size(),
                                      plaintext.data(), plaintext.size()) == 0);
}

void BlockCipher::decrypt_unit(const Tweak& tweak, ByteSpan ciphertext, MutableByteSpan plaintext) {
  set_tweak(tweak);
  PAIRSTORE_CHECK(gcry_cipher_decrypt(cipher_.get(), plaintext.data(), plaintext.size(),
                                      ciphertext.data(), ciphertext.size()) == 0);
}

void BlockCipher::encrypt_sectors(VolumeId lineage_id, uint64_t offset, ByteSpan plaintext,
                                  MutableByteSpan ciphertext) {
  if (!cipher_) {
    copy_into(ciphertext, plaintext);
    return;
  }
  while (!plaintext.empty()) {
    const size_t prefix_size = offset % kBlockSize;
    const size_t size = std::min(plaintext.size(), kBlockSize - prefix_size);
    const Tweak tweak{offset / kBlockSize, lineage_id};
    if (prefix_size == 0) {
      encrypt_unit(tweak, plaintext.first(size), ciphertext.first(size));
    } else {
      // The cipher starts at the beginning of a data unit, so encrypt a prefix and discard it.
      std::array<std::byte, kBlockSize> buffer{};
      const MutableByteSpan padded = std::span(buffer).first(prefix_size + size);
      copy_into(padded.subspan(prefix_size), plaintext.first(size));
      encrypt_unit(tweak, padded, padded);
      copy_into(ciphertext, padded.subspan(prefix_size));
    }
    offset += size;
    plaintext = plaintext.subspan(size);
    ciphertext = ciphertext.subspan(size);
  }
}

void BlockCipher::decrypt_blocks(VolumeId lineage_id, uint64_t first_block,
                                 MutableByteSpan blocks) {
  if (!cipher_) return;
  for (uint64_t block_index = first_block; !blocks.empty(); ++block_index) {
    const MutableByteSpan block = blocks.first(kBlockSize);
    blocks = blocks.subspan(kBlockSize);
    std::bitset<kSectorsPerBlock> is_zero;
    for (size_t index = 0; index < kSectorsPerBlock; ++index)
      is_zero[index] = is_zero_sector(get_sector(block, index));
    if (is_zero.all()) continue;
    decrypt_unit({block_index, lineage_id}, block, block);
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      if (is_zero[index]) std::memset(get_sector(block, index).data(), 0, kSectorSize);
    }
  }
}

}  // namespace pairstore
