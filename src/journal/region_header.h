// The first block of a journal region. docs/formats/journal.md describes it.
#pragma once

#include <array>
#include <bit>
#include <optional>

#include "base/bytes.h"
#include "base/types.h"
#include "base/uuid.h"
#include "config/cluster_config.h"

namespace pairstore {

// Orders mailbox records.
struct RecordVersion {
  Epoch epoch = 0;
  uint64_t version = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

// By shelf: the newest mailbox record that it is known to have held.
using ShelfVersions = std::array<RecordVersion, kQuorumShelfCount>;

struct AcknowledgedPosition {
  static AcknowledgedPosition from_lsn(Epoch epoch, Lsn lsn) {
    return {.epoch = epoch, .lsn = lsn, .check_value = ~(std::rotl(epoch, 32) ^ lsn)};
  }
  [[nodiscard]] bool is_valid() const { return check_value == from_lsn(epoch, lsn).check_value; }

  Epoch epoch;
  Lsn lsn;
  uint64_t check_value;  // Exposes a torn or damaged value.
};

// A node's evidence that a record was committed. The default stands for none.
struct CommitReceipt {
  Epoch epoch = 0;
  uint64_t epoch_id = 0;  // See proto::ServedEpoch.
  Lsn lsn = 0;
  uint32_t node_index = 0;  // In the pair's controllers, followed by its shelves.
  // 1 if the record is committed only according to ServedEpoch.are_mirrored_records_committed.
  uint32_t is_only_mirrored = 0;

  bool operator==(const CommitReceipt&) const = default;
};
static_assert(FixedLayout<CommitReceipt> && sizeof(CommitReceipt) == 32);

enum class ReceiptSlot : uint8_t {
  kLastCommit,     // The newest commit that this controller has made or mirrored.
  kMissingCommit,  // Of any node: a commit that the served history lacks.
  kFinalCommit,    // The last committed LSN of an epoch that its owner's orderly stop has ended.
};
inline constexpr std::array kReceiptSlots{ReceiptSlot::kLastCommit, ReceiptSlot::kMissingCommit,
                                          ReceiptSlot::kFinalCommit};

inline constexpr std::array<char, 8> kRegionMagic{'P', 'S', 'J', 'O', 'U', 'R', 'N', 'L'};

struct RegionHeader {
  std::array<char, 8> magic;
  uint32_t format_version;
  uint32_t pool_name_crc;
  uint64_t region_size;
  uint64_t journal_id;
  uint64_t boot_id;
  uint64_t is_closed;
  ShelfVersions shelf_versions;
  // Release 0.1.0 leaves the remaining members zero.
  AcknowledgedPosition acknowledged;
  Uuid pool_uuid;
  uint64_t controller_name_crc;
  uint64_t retained_journal_id;
};
static_assert(FixedLayout<RegionHeader> && sizeof(RegionHeader) == 152);

// Returns the header in block, corrected from its checksummed copy, or nullopt if there is none.
std::optional<RegionHeader> load_region_header(ByteSpan block);
// Stores the header and then its copy. Does not dirty a block that has both already.
void store_region_header(const RegionHeader& header, MutableByteSpan block);
// Stores that member of the header and then of its copy, which needs no new checksum.
void store_acknowledged_position(const AcknowledgedPosition& position, MutableByteSpan block);
// Returns the default receipt if the slot is empty or damaged.
CommitReceipt load_commit_receipt(ReceiptSlot slot, ByteSpan block);
void store_commit_receipt(ReceiptSlot slot, const CommitReceipt& receipt, MutableByteSpan block);

}  // namespace pairstore
