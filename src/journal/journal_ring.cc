#include "journal/journal_ring.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/error.h"
#include "base/test_hooks.h"

namespace pairstore {
namespace {

uint32_t compute_record_crc(const Record& record) {
  const uint32_t header_crc =
      compute_crc32c(view_struct_bytes(record.header).subspan(sizeof(record.header.crc)));
  if (record.header.type == RecordType::kPadding) return header_crc;
  return compute_crc32c(record.payload, header_crc);
}

}  // namespace

void JournalRing::truncate_prefix(const JournalPosition& position) {
  PAIRSTORE_CHECK(contains(position));
  tail_ = position;
}

void JournalRing::truncate_suffix(const JournalPosition& position) {
  PAIRSTORE_CHECK(contains(position));
  head_ = position;
}

void JournalRing::erase_next_header() {
  const std::array<std::byte, sizeof(RecordHeader)> zeroes{};
  std::ignore = store_bytes(head_.offset, zeroes);  // A full ring has no next header.
}

bool JournalRing::contains(const JournalPosition& position) const {
  if (position == head_ || position == tail_) return true;
  if (position.offset <= tail_.offset || position.offset >= head_.offset ||
      position.offset % kRecordAlignment != 0) {
    return false;
  }
  const RecordHeader successor = get_header(position.offset);
  return successor.lsn == position.lsn + 1 && successor.previous_crc == position.crc;
}

uint64_t JournalRing::get_append_size(uint64_t payload_size) const {
  const uint64_t record_size = get_record_size(payload_size);
  const uint64_t rest_of_lap = get_rest_of_lap(head_.offset).size();
  return record_size <= rest_of_lap ? record_size : rest_of_lap + record_size;
}

Record JournalRing::append_record(RecordHeader header,
                                  absl::FunctionRef<void(MutableByteSpan)> fill_payload) {
  const uint64_t payload_size = header.get_payload_size();
  const uint64_t append_size = get_append_size(payload_size);
  PAIRSTORE_CHECK(append_size <= get_free_bytes());
  if (const uint64_t padding_size = append_size - get_record_size(payload_size)) {
    record_probe("journal.wrap_padding");
    append_padding(header.epoch, padding_size);
  }
  fill_payload(get_rest_of_lap(head_.offset).subspan(sizeof(RecordHeader), payload_size));
  return link_record(header);
}

Record JournalRing::append_record(const RecordHeader& header, ByteSpan payload) {
  PAIRSTORE_CHECK(payload.size() == header.get_payload_size());
  return append_record(header,
                       [payload](MutableByteSpan destination) { copy_into(destination, payload); });
}

void JournalRing::pad_to_block(Epoch epoch) {
  if (const uint64_t size = align_up(head_.offset, kBlockSize) - head_.offset) {
    append_padding(epoch, size);
  }
}

ByteSpan JournalRing::get_contiguous_bytes(uint64_t begin_offset, uint64_t end_offset) const {
  const ByteSpan rest_of_lap = get_rest_of_lap(begin_offset);
  return rest_of_lap.first(std::min(rest_of_lap.size(), end_offset - begin_offset));
}

bool JournalRing::store_bytes(uint64_t offset, ByteSpan bytes) {
  const uint64_t limit = get_offset_limit();
  if (offset < head_.offset || offset > limit || bytes.size() > limit - offset) return false;
  while (!bytes.empty()) {
    const MutableByteSpan destination = get_rest_of_lap(offset);
    const size_t size = std::min(destination.size(), bytes.size());
    std::memcpy(destination.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    offset += size;
  }
  return true;
}

std::expected<Record, ChainEnd> JournalRing::extend_chain(uint64_t end_offset) {
  if (head_.offset + sizeof(RecordHeader) > end_offset) {
    return std::unexpected(ChainEnd::kIncomplete);
  }
  const RecordHeader header = get_header(head_.offset);
  const uint64_t record_size = get_record_size(header.get_payload_size());
  if (header.lsn != head_.lsn + 1 || header.previous_crc != head_.crc ||
      header.epoch < head_.epoch || record_size > get_rest_of_lap(head_.offset).size() ||
      record_size > get_free_bytes()) {
    return std::unexpected(ChainEnd::kInvalid);
  }
  if (head_.offset + record_size > end_offset) return std::unexpected(ChainEnd::kIncomplete);
  const Record record = make_record(head_.offset, header);
  if (compute_record_crc(record) != header.crc) return std::unexpected(ChainEnd::kInvalid);
  head_ = record.end;
  return record;
}

Record JournalRing::get_record(uint64_t offset) const {
  return make_record(offset, get_header(offset));
}

RecordHeader JournalRing::get_header(uint64_t offset) const {
  RecordHeader header;
  std::memcpy(&header, get_rest_of_lap(offset).data(), sizeof(header));
  return header;
}

Record JournalRing::make_record(uint64_t offset, const RecordHeader& header) const {
  const uint32_t payload_size = header.get_payload_size();
  return {.header = header,
          .payload = get_rest_of_lap(offset).subspan(sizeof(header), payload_size),
          .payload_offset = offset + sizeof(header),
          .end = {.epoch = header.epoch,
                  .lsn = header.lsn,
                  .offset = offset + get_record_size(payload_size),
                  .crc = header.crc}};
}

void JournalRing::append_padding(Epoch epoch, uint64_t record_size) {
  link_record({.epoch = epoch,
               .length = static_cast<uint32_t>(record_size - sizeof(RecordHeader)),
               .type = RecordType::kPadding});
}

Record JournalRing::link_record(RecordHeader header) {
  header.lsn = head_.lsn + 1;
  header.previous_crc = static_cast<uint32_t>(head_.crc);
  Record record = make_record(head_.offset, header);
  record.end.crc = record.header.crc = compute_record_crc(record);
  std::memcpy(get_rest_of_lap(head_.offset).data(), &record.header, sizeof(header));
  head_ = record.end;
  return record;
}

}  // namespace pairstore
