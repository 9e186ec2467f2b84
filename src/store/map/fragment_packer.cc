#include "store/map/fragment_packer.h"

#include "base/crc32c.h"
#include "base/sector_checksum.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr Duration kCellPackingCost(600);
constexpr Duration kFragmentPackingCost(100);
// Later cells are copied to their stripes, so that the array bounds their memory.
constexpr uint64_t kMaxBorrowedCellCount = 64 * kMiB / kBlockSize;

}  // namespace

void FragmentPacker::add_fragment(ByteSpan fragment, const std::shared_ptr<const void>& owner) {
  if (!fragments_.empty() && fragments_.back().owner == owner) {
    fragments_.push_back({fragment, std::move(fragments_.back().owner)});
  } else {
    fragments_.push_back({fragment, owner});
  }
  pending_bytes_ += fragment.size();
}

Task<Status> FragmentPacker::append_fragments(bool needs_full_stripe) {
  while (!fragments_.empty()) {
    co_await log_.get_array().wait_for_write_capacity();
    if (fragments_.empty()) break;
    Result<AppendRoom> room = log_.prepare_append(stream_);
    if (!room) co_return forward_error(room);
    if (needs_full_stripe && get_pending_cell_count() <= room->cell_count) break;
    room->cell_count = std::min<uint64_t>(room->cell_count, get_pending_cell_count());
    const size_t previous_count = fragments_.size();
    const Status status = append_cells(*room);
    if (!status) co_return status;
    co_await slicer_.reserve_time((kCellPackingCost * room->cell_count) +
                                  (kFragmentPackingCost * (previous_count - fragments_.size())));
  }
  co_return Status();
}

void FragmentPacker::fill_column(MutableByteSpan cells, size_t first_index, size_t end_index,
                                 PlacedFragments& placed) {
  const size_t end_position = end_index * kCellPayloadSize;
  for (size_t position = first_index * kCellPayloadSize;
       !fragments_.empty() && position + fragments_.front().contents.size() <= end_position;
       fragments_.pop_front()) {
    const ByteSpan contents = fragments_.front().contents;
    const size_t cell_index = position / kCellPayloadSize;
    const size_t offset = position % kCellPayloadSize;
    const size_t first_size = std::min(contents.size(), kCellPayloadSize - offset);
    std::memcpy(&cells[(cell_index * kBlockSize) + offset], contents.data(), first_size);
    if (first_size < contents.size()) {
      std::memcpy(&cells[(cell_index + 1) * kBlockSize], &contents[first_size],
                  contents.size() - first_size);
    }
    placed.emplace_back(
        get_fragment_key(contents),
        Fragment{.cell_address = cell_index,
                 .first_granule = static_cast<uint32_t>(offset / kGranuleSize),
                 .granule_count = static_cast<uint32_t>(contents.size() / kGranuleSize)});
    position += contents.size();
    pending_bytes_ -= contents.size();
  }
}

Status FragmentPacker::append_cells(AppendRoom room) {
  record_probe("store.fragments_packed");
  const auto cells = std::make_shared<Bytes>(room.cell_count * kBlockSize);
  PlacedFragments placed;
  for (size_t column = 0, first_index = 0; first_index < room.cell_count; ++column) {
    const size_t end_index = first_index + room.get_column_length(column);
    fill_column(*cells, std::exchange(first_index, end_index), end_index, placed);
  }

  // The seeds depend on the contents, so that what a lost write leaves does not match them.
  std::vector<uint32_t> payload_crcs(room.cell_count);
  for (size_t index = 0; index < room.cell_count; ++index) {
    payload_crcs[index] = compute_crc32c({&(*cells)[index * kBlockSize], kCellPayloadSize});
  }
  const uint32_t first_seed = mix_bits(compute_crc32c(std::as_bytes(std::span(payload_crcs))));
  std::vector<CellDirectory> directories(room.cell_count);
  uint32_t granule_count = 0;
  for (const auto& [key, fragment] : placed) {
    directories[fragment.cell_address].start_mask |= uint64_t{1} << fragment.first_granule;
    directories[fragment.cell_address].last_granule_count = fragment.granule_count;
    granule_count += fragment.granule_count;
  }
  const std::shared_ptr<const void> owner = cells;
  appended_cell_count_ += room.cell_count;
  const bool is_borrowed = appended_cell_count_ <= kMaxBorrowedCellCount;
  std::vector<BlockAppend> appends;
  appends.reserve(room.cell_count);
  for (uint32_t index = 0; index < room.cell_count; ++index) {
    std::byte* cell = &(*cells)[index * kBlockSize];
    directories[index].cell_seed = first_seed + index;
    const uint32_t checksum = get_cell_checksum(first_seed + index);
    const uint32_t suffix = compute_crc32c_suffix(payload_crcs[index], checksum);
    std::memcpy(&cell[kCellPayloadSize], &suffix, sizeof(suffix));
    appends.push_back({cell, directories[index].make_tag(), checksum, is_borrowed, &owner});
  }

  std::vector<BlockPointer> pointers;
  if (Status status = log_.append_blocks(stream_, appends, pointers); !status) return status;
  if (!std::ranges::equal(pointers, appends, {}, &BlockPointer::checksum, &BlockAppend::checksum)) {
    return make_error(ErrorCode::kUnavailable, "a cell of compressed blocks changed in memory");
  }
  log_.convert_to_fragments(get_segment_id(pointers.front().address), room.cell_count,
                            {static_cast<uint32_t>(placed.size()), granule_count});
  for (auto& [key, fragment] : placed) {
    const size_t index =
        std::exchange(fragment.cell_address, pointers[fragment.cell_address].address);
    fragment.cell_seed = directories[index].cell_seed;
    PAIRSTORE_CHECK(!fragment.continues_in_next_cell() ||
                    pointers[index + 1].address == fragment.cell_address + room.column_count);
    on_append_(make_pointer_entry(key, encode_fragment(fragment)));
  }
  return {};
}

}  // namespace pairstore
