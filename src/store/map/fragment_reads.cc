#include "store/map/fragment_reads.h"

namespace pairstore {

CellPointers list_cells(const BlockSource& source, std::span<const BlockPointer> pointers) {
  CellPointers cells;
  for (const BlockPointer pointer : pointers) {
    if (!is_fragment(pointer)) {
      cells.push_back(pointer);
      continue;
    }
    const Fragment fragment = decode_fragment(pointer);
    cells.push_back({fragment.cell_address, get_cell_checksum(fragment.cell_seed)});
    if (!fragment.continues_in_next_cell()) continue;
    cells.push_back({source.get_next_row_address(fragment.cell_address),
                     get_cell_checksum(fragment.cell_seed + 1)});
  }
  std::ranges::sort(cells, {}, &BlockPointer::address);
  cells.erase(std::ranges::unique(cells).begin(), cells.end());
  return cells;
}

FragmentBuffer::FragmentBuffer(const BlockSource& source, std::span<const BlockPointer> fragments)
    : cells_(list_cells(source, fragments)), contents_(cells_.size() * kBlockSize) {
  fragments_.reserve(fragments.size());
  for (const BlockPointer pointer : fragments) {
    const Fragment fragment = decode_fragment(pointer);
    fragments_.push_back({fragment, fragment.continues_in_next_cell()
                                        ? source.get_next_row_address(fragment.cell_address)
                                        : 0});
  }
}

const std::byte* FragmentBuffer::find_cell(BlockAddress address) const {
  const auto* cell = std::ranges::lower_bound(cells_, address, {}, &BlockPointer::address);
  return get_cell_read(cell - cells_.begin()).destination;
}

ByteSpan FragmentBuffer::copy_fragment(size_t index, std::byte* destination) const {
  const auto& [fragment, next_cell_address] = fragments_[index];
  const size_t offset = fragment.first_granule * kGranuleSize;
  const size_t first_size = std::min(fragment.get_size(), kCellPayloadSize - offset);
  std::memcpy(destination, &find_cell(fragment.cell_address)[offset], first_size);
  if (fragment.continues_in_next_cell()) {
    std::memcpy(&destination[first_size], find_cell(next_cell_address),
                fragment.get_size() - first_size);
  }
  return {destination, fragment.get_size()};
}

Task<Result<Bytes>> read_fragments(BlockSource& source, std::vector<BlockPointer> fragments) {
  if (fragments.empty()) co_return Bytes();
  // The callback shares the buffer, because this task can be cancelled during the read.
  const auto buffer = std::make_shared<FragmentBuffer>(source, fragments);
  std::vector<BlockRead> reads(buffer->get_cell_count());
  for (size_t index = 0; index < reads.size(); ++index) reads[index] = buffer->get_cell_read(index);
  Completion<Status> completion;
  source.read_blocks(reads, [buffer, resume = completion.make_callback()](Status status) mutable {
    resume(std::move(status));
  });
  const Status status = co_await completion;
  if (!status) co_return forward_error(status);
  size_t size = 0;
  for (const BlockPointer pointer : fragments) size += get_stored_size(pointer);
  Bytes contents(size);
  for (size_t index = 0, offset = 0; index < fragments.size(); ++index) {
    offset += buffer->copy_fragment(index, &contents[offset]).size();
  }
  co_return contents;
}

Task<Result<Bytes>> read_data_block(BlockSource& source, FragmentCodec& codec,
                                    BlockPointer pointer) {
  std::vector<BlockPointer> pointers{pointer};
  if (!is_fragment(pointer)) co_return co_await read_block_list(source, std::move(pointers));
  const Result<Bytes> fragment = co_await read_fragments(source, std::move(pointers));
  if (!fragment) co_return forward_error(fragment);
  Bytes block(kBlockSize);
  const Status status = codec.expand_fragment(*fragment, block.data());
  if (!status) co_return forward_error(status);
  co_return block;
}

}  // namespace pairstore
