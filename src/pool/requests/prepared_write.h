#pragma once

#include "base/sector_checksum.h"
#include "pool/encryption/block_cipher.h"

namespace pairstore {

// The data of a kWrite, encrypted and checksummed outside the pool's loop. The loop uses it as it
// is if its Format is still that of the volume, and otherwise decrypts it.
class PreparedWrite {
 public:
  struct Format {
    Epoch epoch = 0;  // Determines the key.
    VolumeId lineage_id = 0;
    SectorChecksum algorithm = SectorChecksum::kCrc32c;

    bool operator==(const Format&) const = default;
  };

  // offset is in the volume. It and the size of plaintext are multiples of kSectorSize.
  PreparedWrite(BlockCipher& cipher, const Format& format, uint64_t offset, ByteSpan plaintext);

  [[nodiscard]] const Format& get_format() const { return format_; }
  [[nodiscard]] ByteSpan get_ciphertext() const { return buffer_.get_bytes().first(size_); }
  [[nodiscard]] std::span<const uint32_t> get_sector_checksums() const { return view_checksums(); }
  // False if the ciphertext no longer matches its checksums.
  [[nodiscard]] bool is_intact() const;
  // cipher and offset are those of the constructor.
  [[nodiscard]] Bytes decrypt_data(BlockCipher& cipher, uint64_t offset) const;

 private:
  [[nodiscard]] std::span<uint32_t> view_checksums() const;
  [[nodiscard]] uint32_t compute_checksum(size_t sector_index) const;

  Format format_;
  size_t size_;
  UninitializedBytes buffer_;  // The ciphertext, followed by the checksums.
};

}  // namespace pairstore
