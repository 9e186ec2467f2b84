#include "store/stripes/stripe_header.h"

#include "base/crc32c.h"

namespace pairstore::stripes {
namespace {

constexpr uint32_t kStripeMagic = 0x50525453;  // "STRP"
constexpr uint32_t kStripeFormatVersion = 1;

uint32_t compute_checksum(const StripeHeader& header) {
  return compute_crc32c(view_struct_bytes(header).subspan(sizeof(header.checksum)));
}

}  // namespace

void seal_stripe_header(StripeHeader& header, const Segment& segment) {
  header.magic = kStripeMagic;
  header.format_version = kStripeFormatVersion;
  header.nonce = segment.nonce;
  header.segment_id = segment.id;
  header.checksum = compute_checksum(header);
}

std::optional<StripeHeader> parse_stripe_header(ByteSpan cell, const Segment& segment,
                                                uint32_t row) {
  const auto header = consume_struct<StripeHeader>(cell);
  if (!header || header->magic != kStripeMagic || header->format_version != kStripeFormatVersion ||
      header->nonce != segment.nonce || header->segment_id != segment.id ||
      header->first_row != row || header->entry_count > header->entries.size() ||
      header->get_row_count(segment) > segment.get_max_stripe_row_count() ||
      row + header->get_row_count(segment) > segment.row_count ||
      header->checksum != compute_checksum(*header)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace pairstore::stripes
