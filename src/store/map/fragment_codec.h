#pragma once

#include "store/map/fragment.h"

namespace pairstore {

// Converts between fragments and data blocks, which are encrypted as they are in the journal. Each
// thread needs its own object.
class FragmentCodec {
 public:
  // An empty make_cipher stands for a pool without encryption.
  explicit FragmentCodec(const CipherFactory& make_cipher)
      : cipher_(make_cipher ? make_cipher() : nullptr) {}

  // Predicts whether compress_block() succeeds, at a part of its cost.
  bool is_compressible(VolumeId lineage_id, uint64_t block_index, const std::byte* block);
  // Writes up to kMaxFragmentSize bytes to fragment, and returns their count. Returns 0 if they do
  // not suffice, or if the fragment does not expand to a block with header.block_checksum. Sets the
  // header's members from `algorithm` on.
  size_t compress_block(FragmentHeader header, const std::byte* block, std::byte* fragment);
  // Fails with kCorruption unless the result has the checksum in the header. block may overlap
  // fragment.
  Status expand_fragment(ByteSpan fragment, std::byte* block);

 private:
  // Returns the size of the compressed data, which follows its length in payload_, or 0.
  size_t compress_to_payload(VolumeId lineage_id, uint64_t block_index, const std::byte* block,
                             SectorMask zero_sectors);

  std::unique_ptr<DataCipher> cipher_;
  std::array<std::byte, kBlockSize> block_;
  std::array<std::byte, kMaxFragmentSize - sizeof(FragmentHeader)> payload_;
};

}  // namespace pairstore
