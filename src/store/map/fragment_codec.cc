#include "store/map/fragment_codec.h"

#include <lz4.h>

#include "base/sector_checksum.h"
#include "store/map/map_keys.h"

namespace pairstore {
namespace {

using PayloadLength = uint16_t;

// No block has such a tweak, because lineage IDs have 32 bits.
DataCipher::Tweak get_fragment_tweak(VolumeId lineage_id, uint64_t block_index) {
  return {block_index, (uint64_t{1} << 32U) | lineage_id};
}

SectorMask find_zero_sectors(const std::byte* block) {
  SectorMask sectors = 0;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    const ByteSpan sector(&block[index * kSectorSize], kSectorSize);
    if (sector[0] == std::byte{0} && is_all_zero(sector)) sectors |= 1U << index;
  }
  return sectors;
}

void clear_sectors(SectorMask sectors, std::byte* block) {
  for_each_bit(sectors, [block](uint32_t index) {
    std::memset(&block[index * kSectorSize], 0, kSectorSize);
  });
}

}  // namespace

size_t FragmentCodec::compress_to_payload(VolumeId lineage_id, uint64_t block_index,
                                          const std::byte* block, SectorMask zero_sectors) {
  if (cipher_) {
    cipher_->decrypt_unit({block_index, lineage_id}, {block, kBlockSize}, block_);
    clear_sectors(zero_sectors, block_.data());
    block = block_.data();
  }
  return LZ4_compress_default(reinterpret_cast<const char*>(block),
                              reinterpret_cast<char*>(&payload_[sizeof(PayloadLength)]), kBlockSize,
                              static_cast<int>(payload_.size() - sizeof(PayloadLength)));
}

bool FragmentCodec::is_compressible(VolumeId lineage_id, uint64_t block_index,
                                    const std::byte* block) {
  return compress_to_payload(lineage_id, block_index, block, find_zero_sectors(block)) != 0;
}

size_t FragmentCodec::compress_block(FragmentHeader header, const std::byte* block,
                                     std::byte* fragment) {
  const uint64_t block_index = get_location_block_index(header.key);
  header.algorithm = CompressionAlgorithm::kLz4;
  header.zero_sectors = find_zero_sectors(block);
  header.reserved = 0;
  const auto length = static_cast<PayloadLength>(
      compress_to_payload(header.lineage_id, block_index, block, header.zero_sectors));
  if (length == 0) return 0;

  const size_t size =
      divide_rounding_up(sizeof(header) + sizeof(length) + length, kGranuleSize) * kGranuleSize;
  const MutableByteSpan payload = std::span(payload_).first(size - sizeof(header));
  std::memcpy(payload.data(), &length, sizeof(length));
  std::ranges::fill(payload.subspan(sizeof(length) + length), std::byte{0});
  std::memcpy(fragment, &header, sizeof(header));
  const MutableByteSpan stored_payload(&fragment[sizeof(header)], payload.size());
  if (cipher_) {
    cipher_->encrypt_unit(get_fragment_tweak(header.lineage_id, block_index), payload,
                          stored_payload);
  } else {
    copy_into(stored_payload, payload);
  }
  return expand_fragment({fragment, size}, block_.data()) ? size : 0;
}

Status FragmentCodec::expand_fragment(ByteSpan fragment, std::byte* block) {
  const auto header = consume_struct<FragmentHeader>(fragment);
  if (!header || header->algorithm != CompressionAlgorithm::kLz4 ||
      fragment.size() > payload_.size()) {
    return make_error(ErrorCode::kCorruption, "a compressed block has an unknown format");
  }
  const uint64_t block_index = get_location_block_index(header->key);
  const MutableByteSpan payload = std::span(payload_).first(fragment.size());
  if (cipher_) {
    cipher_->decrypt_unit(get_fragment_tweak(header->lineage_id, block_index), fragment, payload);
  } else {
    copy_into(payload, fragment);
  }
  ByteSpan input = payload;
  const PayloadLength length = consume_struct<PayloadLength>(input).value_or(0);
  if (length <= input.size() &&
      LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()),
                          reinterpret_cast<char*>(block), length, kBlockSize) == kBlockSize) {
    const MutableByteSpan contents(block, kBlockSize);
    if (cipher_) cipher_->encrypt_unit({block_index, header->lineage_id}, contents, contents);
    clear_sectors(header->zero_sectors, block);
    if (is_checksum_correct(contents, header->block_checksum)) return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "compressed block {} does not expand to data with the checksum {:#x}",
                    block_index, header->block_checksum);
}

}  // namespace pairstore
