#include "store/stripes/array_state.h"

#include "protocol/frame.h"
#include "protocol/log_store.pb.h"

namespace pairstore::stripes {
namespace {

constexpr uint32_t kStateFormatVersion = 3;
constexpr uint32_t kQuorumShelvesFormatVersion = 2;

// Followed by one StoredDisk per disk. Earlier versions store only a prefix of each.
struct StateHeader {
  uint32_t format_version = kStateFormatVersion;
  Geometry geometry;
  ScrubRecord scrub;
};
static_assert(FixedLayout<StateHeader> && sizeof(StateHeader) == 48);

size_t get_entry_size(uint32_t format_version) {
  if (format_version == 1) return offsetof(DiskRecord, write_generation);
  return format_version == kQuorumShelvesFormatVersion ? sizeof(DiskRecord) : sizeof(StoredDisk);
}

// True if every shelf has one role and the same slots, each listed once and in ascending order,
// and enough shelves are active.
bool is_disk_table_valid(std::span<const StoredDisk> disks) {
  std::array<size_t, kMaxShelfCount> slot_counts{};
  std::array<ShelfRole, kMaxShelfCount> roles{};
  for (const StoredDisk& disk : disks) {
    const auto [shelf_index, slot_index] = disk.address;
    if (shelf_index >= kMaxShelfCount || slot_index >= kMaxDataDisksPerShelf ||
        slot_index != slot_counts[shelf_index]++ || disk.role > ShelfRole::kRetired) {
      return false;
    }
    if (slot_index == 0) roles[shelf_index] = disk.role;
    if (disk.role != roles[shelf_index]) return false;
  }
  size_t active_count = 0;
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    if (slot_counts[shelf_index] > 0 && roles[shelf_index] == ShelfRole::kActive) ++active_count;
    const bool is_unused = shelf_index >= kQuorumShelfCount && slot_counts[shelf_index] == 0;
    if (!is_unused && slot_counts[shelf_index] != slot_counts[0]) return false;
  }
  return disks.empty() || active_count >= kMinDataShelfCount;
}

}  // namespace

ShelfMask ArrayState::select_shelves(ShelfRole role) const {
  ShelfMask shelves;
  for (const StoredDisk& disk : disks) shelves[disk.address.shelf_index] = disk.role == role;
  return shelves;
}

Status check_shelves_listed(const ArrayState& state, const PoolLocator& pool) {
  const size_t required_count = std::bit_width(state.get_used_shelves().to_ulong());
  if (required_count <= pool.get_shelf_count()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the pool has data on the shelf with index {}, but the cluster file lists only "
                    "{} shelves; restore its [[pairs.shelves]] tables, and restart this node",
                    required_count - 1, pool.get_shelf_count());
}

std::string encode_array_state(const ArrayState& state) {
  const bool needs_full_entries = std::ranges::any_of(state.disks, [&](const StoredDisk& disk) {
    return disk.address.shelf_index >= kQuorumShelfCount ||
           disk.extent_count > state.geometry.extents_per_disk;
  });
  const StateHeader header{
      .format_version = needs_full_entries ? kStateFormatVersion : kQuorumShelvesFormatVersion,
      .geometry = state.geometry,
      .scrub = state.scrub};
  std::string encoded(view_as_text(view_struct_bytes(header)));
  for (const StoredDisk& disk : state.disks) {
    encoded += view_as_text(view_struct_bytes(disk).first(get_entry_size(header.format_version)));
  }
  return encoded;
}

Result<ArrayState> decode_array_state(std::string_view encoded) {
  ByteSpan input = view_as_bytes(encoded);
  const StateHeader header =
      consume_struct<StateHeader>(input).value_or(StateHeader{.format_version = 0});
  const size_t record_size = get_entry_size(header.format_version);
  if (header.format_version == 0 || header.format_version > kStateFormatVersion ||
      input.size() % record_size != 0) {
    return make_error(ErrorCode::kCorruption,
                      "the disk table of {} bytes is not in format version 1 to {}", encoded.size(),
                      kStateFormatVersion);
  }
  ArrayState state{.geometry = header.geometry, .scrub = header.scrub};
  for (; !input.empty(); input = input.subspan(record_size)) {
    std::array<std::byte, sizeof(StoredDisk)> padded{};
    std::ranges::copy(input.first(record_size), padded.begin());
    auto disk = std::bit_cast<StoredDisk>(padded);
    if (header.format_version < kStateFormatVersion) {
      disk.address = get_initial_disk_address(state.disks.size());
    }
    state.disks.push_back(disk);
  }
  if (!is_disk_table_valid(state.disks)) {
    return make_error(ErrorCode::kCorruption, "the {} entries of the disk table are inconsistent",
                      state.disks.size());
  }
  return state;
}

ArrayState extract_array_state(std::string_view store_root) {
  const auto root = parse_message<proto::StoreRoot>(view_as_bytes(store_root));
  return decode_array_state(root ? root->array_state() : "").value_or(ArrayState());
}

}  // namespace pairstore::stripes
