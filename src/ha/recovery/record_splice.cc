#include "ha/recovery/record_splice.h"

#include <algorithm>

#include "ha/recovery/chain_merge.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// Each of the 2^8 combinations of this many parts matches a wrong CRC with a probability of 2^-32.
constexpr size_t kMaxPartCount = 8;

// The end of a record's group is searched up to this far after the record.
constexpr uint64_t kMaxDescriptorDistance = 16 * kMiB;

struct RecordPart {
  size_t start;
  size_t size;
};

// Returns the aligned parts in which two copies of the record at journal_offset differ. Their size
// is the smallest power of kMaxPartCount, such as a sector or a block, that needs no more parts.
std::vector<RecordPart> list_differing_parts(ByteSpan first, ByteSpan second,
                                             uint64_t journal_offset) {
  for (uint64_t part_size = 1;; part_size *= kMaxPartCount) {
    std::vector<RecordPart> parts;
    for (size_t start = 0; start < first.size() && parts.size() <= kMaxPartCount;) {
      const size_t size =
          std::min(first.size() - start, part_size - ((journal_offset + start) % part_size));
      if (!std::ranges::equal(first.subspan(start, size), second.subspan(start, size))) {
        parts.push_back({.start = start, .size = size});
      }
      start += size;
    }
    if (parts.size() <= kMaxPartCount) return parts;
  }
}

// Returns the bytes that the CRC covers, or none unless record is an intact successor of head.
ByteSpan get_verified_bytes(ByteSpan record, const JournalPosition& head) {
  ByteSpan payload = record;
  const std::optional<RecordHeader> header = consume_struct<RecordHeader>(payload);
  if (!header || !is_successor(*header, head) ||
      record.size() != get_record_size(header->get_payload_size())) {
    return {};
  }
  payload = payload.first(header->type == RecordType::kPadding ? 0 : header->get_payload_size());
  if (compute_record_crc(*header, payload, compute_prefix_crc(*header)) != header->crc) return {};
  return record.first(sizeof(RecordHeader) + payload.size());
}

// Adds the combinations that are intact successors of head to matches, without duplicates, until
// that has two.
void add_matching_combinations(ByteSpan first, ByteSpan second, const JournalPosition& head,
                               std::vector<Bytes>& matches) {
  const std::vector<RecordPart> parts = list_differing_parts(first, second, head.offset);
  Bytes record = copy_bytes(first);
  for (size_t second_mask = 1; second_mask < size_t{1} << parts.size() && matches.size() < 2;
       ++second_mask) {
    for (size_t index = 0; index < parts.size(); ++index) {
      const auto [start, size] = parts[index];
      const ByteSpan source = ((second_mask >> index) & 1U) != 0 ? second : first;
      copy_into(std::span(record).subspan(start, size), source.subspan(start, size));
    }
    const ByteSpan verified = get_verified_bytes(record, head);
    if (!verified.empty() &&
        (matches.empty() ||
         !std::ranges::equal(verified, get_verified_bytes(matches.front(), head)))) {
      matches.push_back(record);
    }
  }
}

// Returns the first descriptor that copy has after the record, if it is that of the record's group.
Task<std::optional<ParityDescriptor>> find_group_descriptor(JournalCopy& copy, uint64_t offset,
                                                            uint64_t size) {
  const uint64_t max_offset = offset + size + kMaxDescriptorDistance;
  for (uint64_t end_offset = align_up(offset + size, kBlockSize); end_offset <= max_offset;
       end_offset += kBlockSize) {
    co_await copy.load_bytes(end_offset - kBlockSize, end_offset, max_offset);
    if (const auto descriptor = copy.find_parity_descriptor(end_offset)) {
      co_return descriptor->begin_offset <= offset ? descriptor : std::nullopt;
    }
  }
  co_return std::nullopt;
}

// If the same part is broken in both copies, a wrong combination can match the 32-bit CRC. The
// group's digests have 64 bits. One descriptor that accepts the record suffices, because the other
// can be damaged.
Task<bool> is_rejected_by_group(std::array<JournalCopy*, 2> copies, uint64_t offset,
                                ByteSpan verified_bytes) {
  bool is_rejected = false;
  for (JournalCopy* copy : copies) {
    const std::optional<ParityDescriptor> descriptor =
        co_await find_group_descriptor(*copy, offset, verified_bytes.size());
    if (!descriptor) continue;
    const auto find_first_sector = co_await copies[0]->load_group(*descriptor);
    const auto find_second_sector = co_await copies[1]->load_group(*descriptor);
    is_rejected = do_digests_reject_bytes(*descriptor, offset, verified_bytes, find_first_sector,
                                          find_second_sector);
    if (!is_rejected) break;
  }
  co_return is_rejected;
}

}  // namespace

Task<Result<bool>> try_append_spliced_record(Clock& clock, std::span<JournalCopy* const> copies,
                                             JournalRing& ring) {
  const JournalPosition head = ring.get_head();
  std::vector<Bytes> matches;
  std::array<JournalCopy*, 2> sources{};  // Of the first match.
  for (JournalCopy* first : copies) {
    const std::optional<RecordHeader> header = first->find_header(head.offset);
    if (!header || !is_successor(*header, head)) continue;
    const uint64_t size = get_record_size(header->get_payload_size());
    const std::optional<ByteSpan> first_bytes = first->find_bytes(head.offset, size);
    if (!first_bytes) continue;
    for (JournalCopy* second : copies) {
      const std::optional<ByteSpan> second_bytes = second->find_bytes(head.offset, size);
      if (matches.empty()) sources = {first, second};
      if (second_bytes) add_matching_combinations(*first_bytes, *second_bytes, head, matches);
      if (size << kMaxPartCount >= kScanBytesPerYield) co_await yield_to_event_loop(clock);
    }
  }
  if (matches.size() > 1) {
    co_return make_error(ErrorCode::kDataLoss,
                         "the disk log is damaged at LSN {}, and several combinations of its "
                         "copies match the checksum; start both controllers and every shelf, or "
                         "run `pairstore takeover` with --accept-data-loss",
                         head.lsn + 1);
  }
  if (matches.empty()) co_return false;
  const bool is_rejected = co_await is_rejected_by_group(sources, head.offset,
                                                         get_verified_bytes(matches.front(), head));
  co_return !is_rejected && ring.try_append_copy(matches.front());
}

}  // namespace pairstore
