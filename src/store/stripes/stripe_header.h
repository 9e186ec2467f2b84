#pragma once

#include "store/stripes/segment.h"

namespace pairstore::stripes {

struct StripeEntry {
  BlockTag tag;
  uint32_t checksum;
};

// The first cell of a stripe. Entry i describes cell i + 1. Zero cells pad the stripe's last row.
struct StripeHeader {
  uint32_t checksum;  // CRC32C of the rest of the cell.
  uint32_t magic;
  uint64_t nonce;
  SegmentId segment_id;
  uint32_t first_row;
  uint32_t entry_count;
  uint32_t format_version;
  std::array<StripeEntry, kMaxStripeCellCount - 1> entries;

  [[nodiscard]] uint32_t get_row_count(const Segment& segment) const {
    return static_cast<uint32_t>(divide_rounding_up(entry_count + 1, segment.data_column_count));
  }
};
static_assert(FixedLayout<StripeHeader> && sizeof(StripeHeader) == kBlockSize);

// Sets every member other than first_row, entry_count and entries.
void seal_stripe_header(StripeHeader& header, const Segment& segment);

// Returns nullopt unless cell is the intact header of a stripe that starts at this row of segment.
std::optional<StripeHeader> parse_stripe_header(ByteSpan cell, const Segment& segment,
                                                uint32_t row);

}  // namespace pairstore::stripes
