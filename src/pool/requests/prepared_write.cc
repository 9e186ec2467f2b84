#include "pool/requests/prepared_write.h"

namespace pairstore {

PreparedWrite::PreparedWrite(BlockCipher& cipher, const Format& format, uint64_t offset,
                             ByteSpan plaintext)
    : format_(format),
      size_(plaintext.size()),
      buffer_(size_ + (size_ / kSectorSize * sizeof(uint32_t))) {
  const std::span<uint32_t> checksums = view_checksums();
  // Block by block, so that the checksums read the ciphertext from the first-level cache.
  for (size_t begin = 0; begin < size_;) {
    const size_t end = std::min(size_, align_up(offset + begin + 1, kBlockSize) - offset);
    cipher.encrypt_sectors(format.lineage_id, offset + begin, plaintext.subspan(begin, end - begin),
                           buffer_.get_bytes().subspan(begin, end - begin));
    for (; begin < end; begin += kSectorSize) {
      checksums[begin / kSectorSize] = compute_checksum(begin / kSectorSize);
    }
  }
}

bool PreparedWrite::is_intact() const {
  // Another core has written the ciphertext, and a hash would wait for its lines one by one.
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < size_; offset += kCacheLineSize) {
    __builtin_prefetch(&get_ciphertext()[offset], /*is_write=*/0, /*locality=*/2);
  }
  const std::span<const uint32_t> checksums = view_checksums();
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (compute_checksum(index) != checksums[index]) return false;
  }
  return true;
}

Bytes PreparedWrite::decrypt_data(BlockCipher& cipher, uint64_t offset) const {
  const size_t prefix_size = offset % kBlockSize;
  Bytes blocks(align_up(prefix_size + size_, kBlockSize));
  const MutableByteSpan data = MutableByteSpan(blocks).subspan(prefix_size, size_);
  copy_into(data, get_ciphertext());
  cipher.decrypt_blocks(format_.lineage_id, offset / kBlockSize, blocks);
  return copy_bytes(data);
}

std::span<uint32_t> PreparedWrite::view_checksums() const {
  return {reinterpret_cast<uint32_t*>(buffer_.get_bytes().subspan(size_).data()),
          size_ / kSectorSize};
}

uint32_t PreparedWrite::compute_checksum(size_t sector_index) const {
  return compute_data_checksum(format_.algorithm,
                               get_ciphertext().subspan(sector_index * kSectorSize, kSectorSize));
}

}  // namespace pairstore
