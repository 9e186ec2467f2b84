// Reads of data blocks, any of which can be a fragment.
#pragma once

#include "store/map/fragment_codec.h"

namespace pairstore {

using CellPointers = absl::InlinedVector<BlockPointer, 4>;

// Returns the distinct cells that hold the blocks and fragments, by ascending address.
CellPointers list_cells(const BlockSource& source, std::span<const BlockPointer> pointers);

// The memory for the cells of some fragments.
class FragmentBuffer {
 public:
  FragmentBuffer(const BlockSource& source, std::span<const BlockPointer> fragments);

  [[nodiscard]] size_t get_cell_count() const { return cells_.size(); }
  // Its destination stays valid if this object is moved.
  [[nodiscard]] BlockRead get_cell_read(size_t index) const {
    return {cells_[index], &contents_.get_bytes()[index * kBlockSize]};
  }
  // Once the cells are read: copies fragments[index] to destination, and returns the copy.
  ByteSpan copy_fragment(size_t index, std::byte* destination) const;

 private:
  struct Entry {
    Fragment fragment;
    BlockAddress next_cell_address;
  };

  [[nodiscard]] const std::byte* find_cell(BlockAddress address) const;

  absl::InlinedVector<Entry, 2> fragments_;
  CellPointers cells_;
  UninitializedBytes contents_;
};

// Returns the concatenation of the fragments, as they are stored.
Task<Result<Bytes>> read_fragments(BlockSource& source, std::vector<BlockPointer> fragments);

// Returns the uncompressed contents of a whole block or a fragment.
Task<Result<Bytes>> read_data_block(BlockSource& source, FragmentCodec& codec,
                                    BlockPointer pointer);

}  // namespace pairstore
