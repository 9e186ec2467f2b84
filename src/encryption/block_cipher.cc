#include "encryption/block_cipher.h"

#include <algorithm>
#include <bitset>

namespace pairstore {
namespace {

void transform_block(CipherContext& context, VolumeId lineage_id, uint64_t block_index,
                     ByteSpan input, MutableByteSpan output) {
  const std::array<uint64_t, 2> tweak{block_index, lineage_id};
  context.set_initialization_vector(view_struct_bytes(tweak));
  PAIRSTORE_CHECK(context.transform(input, output));
}

MutableByteSpan get_sector(MutableByteSpan block, size_t index) {
  return block.subspan(index * kSectorSize, kSectorSize);
}

}  // namespace

BlockCipher::BlockCipher(const std::optional<PoolKey>& key) {
  if (!key) return;
  encryptor_.emplace(EVP_aes_256_xts(), view_struct_bytes(*key), CipherDirection::kEncrypt);
  decryptor_.emplace(EVP_aes_256_xts(), view_struct_bytes(*key), CipherDirection::kDecrypt);
}

void BlockCipher::encrypt_sectors(VolumeId lineage_id, uint64_t offset, ByteSpan plaintext,
                                  MutableByteSpan ciphertext) {
  if (!encryptor_) {
    copy_into(ciphertext, plaintext);
    return;
  }
  while (!plaintext.empty()) {
    const size_t prefix_size = offset % kBlockSize;
    const size_t size = std::min(plaintext.size(), kBlockSize - prefix_size);
    if (prefix_size == 0) {
      transform_block(*encryptor_, lineage_id, offset / kBlockSize, plaintext.first(size),
                      ciphertext.first(size));
    } else {
      // OpenSSL starts at the beginning of a data unit, so encrypt a prefix and discard it.
      std::array<std::byte, kBlockSize> buffer{};
      const MutableByteSpan padded = std::span(buffer).first(prefix_size + size);
      copy_into(padded.subspan(prefix_size), plaintext.first(size));
      transform_block(*encryptor_, lineage_id, offset / kBlockSize, padded, padded);
      copy_into(ciphertext, padded.subspan(prefix_size));
    }
    offset += size;
    plaintext = plaintext.subspan(size);
    ciphertext = ciphertext.subspan(size);
  }
}

void BlockCipher::decrypt_blocks(VolumeId lineage_id, uint64_t first_block,
                                 MutableByteSpan blocks) {
  if (!decryptor_) return;
  for (uint64_t block_index = first_block; !blocks.empty(); ++block_index) {
    const MutableByteSpan block = blocks.first(kBlockSize);
    blocks = blocks.subspan(kBlockSize);
    std::bitset<kSectorsPerBlock> is_zero;
    for (size_t index = 0; index < kSectorsPerBlock; ++index)
      is_zero[index] = is_all_zero(get_sector(block, index));
    if (is_zero.all()) continue;
    transform_block(*decryptor_, lineage_id, block_index, block, block);
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      if (is_zero[index]) std::memset(get_sector(block, index).data(), 0, kSectorSize);
    }
  }
}

}  // namespace pairstore
