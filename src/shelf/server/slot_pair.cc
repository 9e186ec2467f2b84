#include "shelf/server/slot_pair.h"

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/types.h"

namespace pairstore {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kSlotCount = 2;

// SlotHeader has one layout in every format version, and is followed by the value.
struct SlotHeader {
  SlotPair::Magic magic;
  uint32_t version;
  uint32_t value_size;
  uint64_t sequence;
  uint32_t reserved;
  uint32_t crc;
};
static_assert(FixedLayout<SlotHeader> && sizeof(SlotHeader) == 32);

uint32_t compute_slot_crc(SlotHeader header, ByteSpan value) {
  header.crc = 0;
  return compute_crc32c(value, compute_crc32c(view_struct_bytes(header)));
}

}  // namespace

Result<std::optional<ByteSpan>> SlotPair::load_value(ByteSpan slots) {
  std::optional<ByteSpan> newest_value;
  next_sequence_ = 0;
  for (size_t index = 0; index < kSlotCount; ++index) {
    ByteSpan slot = slots.subspan(index * slot_size_, slot_size_);
    const SlotHeader header = *consume_struct<SlotHeader>(slot);
    if (header.magic != magic_) continue;
    const ByteSpan value = slot.first(std::min<size_t>(header.value_size, slot.size()));
    if (header.crc != compute_slot_crc(header, value) || header.sequence % kSlotCount != index) {
      record_probe("shelf.torn_slot");
      continue;
    }
    if (header.version != kFormatVersion) {
      return make_error(ErrorCode::kCorruption,
                        "has format version {}, but this release reads version {}", header.version,
                        kFormatVersion);
    }
    if (header.sequence >= next_sequence_) {
      next_sequence_ = header.sequence + 1;
      newest_value = value;
    }
  }
  // The second slot is written only after the first has held an intact value.
  if (!newest_value && !is_all_zero(slots.subspan(slot_size_, slot_size_))) {
    return make_error(ErrorCode::kCorruption, "is missing or corrupt");
  }
  return newest_value;
}

SlotPair::Write SlotPair::prepare_write(ByteSpan value) const {
  PAIRSTORE_CHECK(sizeof(SlotHeader) + value.size() <= slot_size_);
  SlotHeader header{.magic = magic_,
                    .version = kFormatVersion,
                    .value_size = static_cast<uint32_t>(value.size()),
                    .sequence = next_sequence_};
  header.crc = compute_slot_crc(header, value);
  Bytes blocks = copy_bytes(view_struct_bytes(header));
  append_bytes(blocks, value);
  blocks.resize(align_up(blocks.size(), kBlockSize));
  return {next_sequence_ % kSlotCount * slot_size_, std::move(blocks)};
}

}  // namespace pairstore
