#pragma once

#include <optional>

#include "pool/encryption/pool_key.h"

struct gcry_cipher_handle;

namespace pairstore {

// Encrypts a pool's host data with AES-256-XTS, once, on its way into the journal. The mirror, the
// disk log and the store hold that same ciphertext.
//
// The XTS data unit is a block, and its tweak is the block index and the volume's lineage, which
// snapshots and clones inherit because they share blocks. XTS treats each 16 bytes independently,
// so sectors that were encrypted at different times combine into a valid block.
class BlockCipher {
 public:
  // Without a key, data is stored as it is. Each thread needs its own object, and not a copy.
  explicit BlockCipher(const std::optional<PoolKey>& key);

  // offset is in the volume. It and the size are multiples of kSectorSize.
  void encrypt_sectors(VolumeId lineage_id, uint64_t offset, ByteSpan plaintext,
                       MutableByteSpan ciphertext);
  // Decrypts whole blocks in place. An all-zero sector was never written, or was zeroed, and stays.
  void decrypt_blocks(VolumeId lineage_id, uint64_t first_block, MutableByteSpan blocks);

  // Convert one data unit of at least 16 bytes, which may be in place. They require a key.
  using Tweak = std::array<uint64_t, 2>;
  void encrypt_unit(const Tweak& tweak, ByteSpan plaintext, MutableByteSpan ciphertext);
  void decrypt_unit(const Tweak& tweak, ByteSpan ciphertext, MutableByteSpan plaintext);

 private:
  void set_tweak(const Tweak& tweak);

  // From libgcrypt, whose XTS uses the vector AES instructions, unlike that of OpenSSL 3.0.
  std::shared_ptr<gcry_cipher_handle> cipher_;
};

}  // namespace pairstore
