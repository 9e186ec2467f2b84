#include "journal/region_header.h"

#include <atomic>
#include <cstring>
#include <utility>

#include "base/crc32c.h"

namespace pairstore {
namespace {

constexpr size_t kHeaderCopyOffset = kBlockSize / 2;

struct HeaderCopy {
  RegionHeader header;
  uint64_t crc;
};

struct StoredReceipt {
  CommitReceipt receipt;
  uint64_t crc;
};

size_t get_receipt_offset(ReceiptSlot slot) {
  constexpr size_t kFirstReceiptOffset = 256;
  return kFirstReceiptOffset + (std::to_underlying(slot) * sizeof(StoredReceipt));
}

// An empty slot is all zeroes, as in the journals of earlier releases.
uint32_t compute_receipt_crc(const CommitReceipt& receipt) {
  return receipt == CommitReceipt() ? 0 : compute_crc32c(view_struct_bytes(receipt));
}

// The acknowledged position changes with each commit, and has its own check value.
uint32_t compute_header_crc(RegionHeader header) {
  header.acknowledged = {};
  return compute_crc32c(view_struct_bytes(header));
}

void store_if_different(MutableByteSpan destination, ByteSpan bytes) {
  if (std::memcmp(destination.data(), bytes.data(), bytes.size()) != 0) {
    copy_into(destination, bytes);
  }
  // A crash must leave the stores in program order.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

std::optional<RegionHeader> load_region_header(ByteSpan block) {
  ByteSpan copy_bytes = block.subspan(kHeaderCopyOffset);
  const auto copy = consume_struct<HeaderCopy>(copy_bytes).value_or(HeaderCopy());
  const auto primary = consume_struct<RegionHeader>(block).value_or(RegionHeader());
  if (copy.header.magic != kRegionMagic || copy.crc != compute_header_crc(copy.header)) {
    return primary.magic == kRegionMagic ? std::optional(primary) : std::nullopt;
  }
  // The members taken from primary can be one store ahead of the copy. A damaged ID only makes the
  // ring untrusted.
  RegionHeader header = copy.header;
  header.journal_id = primary.journal_id;
  header.retained_journal_id = primary.retained_journal_id;
  header.boot_id = primary.boot_id;
  header.is_closed &= primary.is_closed;
  if (primary.acknowledged.is_valid()) header.acknowledged = primary.acknowledged;
  return header;
}

void store_region_header(const RegionHeader& header, MutableByteSpan block) {
  store_if_different(block, view_struct_bytes(header));
  const HeaderCopy copy{.header = header, .crc = compute_header_crc(header)};
  store_if_different(block.subspan(kHeaderCopyOffset), view_struct_bytes(copy));
}

void store_acknowledged_position(const AcknowledgedPosition& position, MutableByteSpan block) {
  const MutableByteSpan destination = block.subspan(offsetof(RegionHeader, acknowledged));
  copy_into(destination, view_struct_bytes(position));
  std::atomic_signal_fence(std::memory_order_seq_cst);
  copy_into(destination.subspan(kHeaderCopyOffset), view_struct_bytes(position));
}

CommitReceipt load_commit_receipt(ReceiptSlot slot, ByteSpan block) {
  ByteSpan bytes = block.subspan(get_receipt_offset(slot));
  const auto stored = consume_struct<StoredReceipt>(bytes).value_or(StoredReceipt());
  return stored.crc == compute_receipt_crc(stored.receipt) ? stored.receipt : CommitReceipt();
}

void store_commit_receipt(ReceiptSlot slot, const CommitReceipt& receipt, MutableByteSpan block) {
  const StoredReceipt stored{.receipt = receipt, .crc = compute_receipt_crc(receipt)};
  store_if_different(block.subspan(get_receipt_offset(slot)), view_struct_bytes(stored));
}

}  // namespace pairstore
