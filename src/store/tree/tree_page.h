#pragma once

#include <absl/functional/function_ref.h>
#include <absl/numeric/int128.h>

#include <limits>

#include "store/stripes/segment_array.h"

namespace pairstore {

// Keys that differ only in `index` form a group, which a scan never splits.
struct TreeKey {
  static constexpr uint32_t kEnd = std::numeric_limits<uint32_t>::max();

  uint32_t high = 0;
  uint32_t low = 0;
  uint32_t index = 0;  // Below kEnd in a stored key.

  auto operator<=>(const TreeKey&) const = default;
  // The same order without a branch, which a search would mispredict.
  bool operator<(const TreeKey& other) const { return to_integer() < other.to_integer(); }
  [[nodiscard]] absl::uint128 to_integer() const {
    return absl::MakeUint128((uint64_t{high} << 32U) | low, index);
  }

  [[nodiscard]] TreeKey get_group_end() const { return {high, low, kEnd}; }
  [[nodiscard]] TreeKey get_successor() const { return {high, low, index + 1}; }
};

// Half-open. The default range covers all keys.
struct KeyRange {
  TreeKey begin;
  TreeKey end{TreeKey::kEnd, TreeKey::kEnd, TreeKey::kEnd};

  [[nodiscard]] bool contains(TreeKey key) const { return begin <= key && key < end; }
  [[nodiscard]] bool overlaps(KeyRange other) const {
    return begin < other.end && other.begin < end;
  }
};

// A key with its value, a tombstone, or the lower bound and the pointer of a child page.
struct TreeEntry {
  TreeKey key;
  uint32_t checksum = 0;
  uint64_t value = 0;

  [[nodiscard]] bool is_tombstone() const { return value == 0; }
  [[nodiscard]] BlockPointer get_pointer() const { return {value, checksum}; }
};

using EntrySpan = std::span<const TreeEntry>;
using EntryVector = std::vector<TreeEntry>;

inline TreeEntry make_pointer_entry(TreeKey key, BlockPointer pointer) {
  return {key, pointer.checksum, pointer.address};
}

inline constexpr size_t kPageSlotCount = 170;

// One block. A leaf holds entries. An interior page holds its children, and then a buffer of
// entries that are newer than those in the children. Each part is sorted by key.
struct TreePage {
  uint32_t level;  // 0 for a leaf.
  uint32_t child_count;
  uint32_t entry_count;
  uint32_t stamp;  // TreeState::stamp when it was written, so no page below it has a higher one.
  std::array<TreeEntry, kPageSlotCount> slots;

  [[nodiscard]] EntrySpan get_children() const { return std::span(slots).first(child_count); }
  [[nodiscard]] EntrySpan get_entries() const {
    return std::span(slots).subspan(child_count, entry_count);
  }
};
static_assert(FixedLayout<TreePage> && sizeof(TreePage) == kBlockSize);

struct TreeRoot {
  BlockPointer pointer;  // Its address is 0 if the tree is empty.
  uint32_t level = 0;
};

// The low byte of the first word of a BlockTag. The other three words are a TreeKey.
enum class BlockKind : uint8_t {
  kData = 1,  // With its key in the location tree.
  kBlob = 2,
  // With a key whose search path includes the page.
  kLocationPage = 3,
  kOwnershipPage = 4,
  kDeadBlockPage = 5,
  kPackedData = 6,  // With a CellDirectory instead of a key.
};

inline BlockTag make_block_tag(BlockKind kind, TreeKey key = {}) {
  return {std::to_underlying(kind), key.high, key.low, key.index};
}
inline BlockKind get_tag_kind(const BlockTag& tag) { return static_cast<BlockKind>(tag[0] & 0xFF); }
inline TreeKey get_tag_key(const BlockTag& tag) { return {tag[1], tag[2], tag[3]}; }

// How an entry combines with an older one of the same key. A tombstone always replaces it.
enum class MergeRule : uint8_t { kReplace, kBitwiseOr };

using ReplacementHandler = absl::FunctionRef<void(const TreeEntry&)>;

// Combines two entries of one key. Calls on_replaced with older unless that is a tombstone.
inline TreeEntry combine_entries(TreeEntry newer, const TreeEntry& older, MergeRule rule,
                                 ReplacementHandler on_replaced) {
  if (older.is_tombstone()) return newer;
  if (rule == MergeRule::kBitwiseOr && !newer.is_tombstone()) newer.value |= older.value;
  on_replaced(older);
  return newer;
}

// Merges two sorted sequences, and combines the entries of each key that is in both.
EntryVector merge_entries(EntrySpan newer, EntrySpan older, MergeRule rule,
                          ReplacementHandler on_replaced);

void remove_tombstones(EntryVector& entries);

// Returns the part of a sorted sequence that is in range.
EntrySpan select_entries(EntrySpan entries, KeyRange range);

// Returns the index of the child that covers key. The first child has no lower bound.
size_t find_child_index(EntrySpan children, TreeKey key);

}  // namespace pairstore
