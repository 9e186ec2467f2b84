#include "journal/journal_ring.h"

#include <algorithm>
#include <numeric>

#include "base/crc32c.h"
#include "base/error.h"
#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "journal/group_parity.h"

namespace pairstore {
namespace {

// What a further block of padding leaves for the records that need no admission.
constexpr uint64_t kMinFreeBytesAfterPadding = 2 * kBlockSize;

// Returns the part of the header at record_offset that prefix_crc covers.
ChecksummedRange make_prefix_range(uint64_t record_offset, uint32_t prefix_crc) {
  constexpr uint32_t kCrcSize = sizeof(RecordHeader::crc);
  return {record_offset + kCrcSize, sizeof(RecordHeader) - kCrcSize, prefix_crc};
}

}  // namespace

uint64_t JournalRing::get_usable_bytes() const {
  if (!max_backlog_bytes_) return get_capacity();
  return std::min(get_capacity(),
                  std::max(backlog_offset_, tail_.offset) - tail_.offset + *max_backlog_bytes_);
}

uint64_t JournalRing::get_free_bytes() const {
  const uint64_t end_offset = std::min(get_append_limit(), tail_.offset + get_usable_bytes());
  return std::max(end_offset, head_.offset) - head_.offset;
}

uint64_t JournalRing::get_parity_prefix_size() const {
  if (parity_ranges_.empty()) return 0;
  const uint64_t begin_offset = std::min(parity_ranges_.front().begin_offset, tail_.offset);
  return align_down(tail_.offset, kBlockSize) - align_down(begin_offset, kBlockSize);
}

uint64_t JournalRing::get_append_limit() const {
  return std::min(get_offset_limit(),
                  align_down(tail_.offset, kBlockSize) - get_parity_prefix_size() + get_capacity());
}

void JournalRing::track_parity_range(uint64_t padding_size) {
  if (padding_size < kMinParityPaddingSize) return;
  const std::optional<ParityDescriptor> descriptor = decode_parity_descriptor(
      get_contiguous_bytes(head_.offset - kSectorSize, head_.offset), head_.offset);
  if (descriptor) parity_ranges_.push_back({descriptor->begin_offset, head_.offset});
}

void JournalRing::set_backlog_limit(uint64_t offset, std::optional<uint64_t> max_bytes) {
  backlog_offset_ = offset;
  max_backlog_bytes_ = max_bytes;
}

void JournalRing::reset(const JournalPosition& position) {
  pins_.wait_for_release();
  head_ = tail_ = position;
  live_records_.clear();
  parity_ranges_.clear();
}

void JournalRing::truncate_prefix(const JournalPosition& position) {
  pins_.wait_for_release(position.offset);
  PAIRSTORE_CHECK(contains(position));
  live_records_.erase(live_records_.begin(),
                      live_records_.begin() + static_cast<ptrdiff_t>(position.lsn - tail_.lsn));
  tail_ = position;
  while (!parity_ranges_.empty() && parity_ranges_.front().end_offset <= tail_.offset) {
    parity_ranges_.pop_front();
  }
}

void JournalRing::truncate_suffix(const JournalPosition& position) {
  pins_.wait_for_release();
  PAIRSTORE_CHECK(contains(position));
  live_records_.resize(position.lsn - tail_.lsn);
  head_ = position;
  while (!parity_ranges_.empty() && parity_ranges_.back().end_offset > head_.offset) {
    parity_ranges_.pop_back();
  }
}

void JournalRing::erase_next_header() {
  const std::array<std::byte, sizeof(RecordHeader)> zeroes{};
  std::ignore = store_bytes(head_.offset, zeroes);  // A full ring has no next header.
}

bool JournalRing::contains(const JournalPosition& position) const {
  if (position == head_ || position == tail_) return true;
  if (position.lsn <= tail_.lsn || position.lsn >= head_.lsn) return false;
  const LiveRecord& live = live_records_[position.lsn - tail_.lsn - 1];
  return live.end_offset == position.offset && live.crc == position.crc;
}

std::optional<JournalPosition> JournalRing::find_position(uint64_t max_offset) const {
  if (max_offset < tail_.offset) return std::nullopt;
  const auto next =
      std::ranges::upper_bound(live_records_, max_offset, {}, &LiveRecord::end_offset);
  if (next == live_records_.begin()) return tail_;
  const std::optional<JournalRecord> record =
      read_record(tail_.lsn + static_cast<Lsn>(next - live_records_.begin()));
  if (!record) return std::nullopt;
  return record->end;
}

uint64_t JournalRing::get_append_size(uint64_t payload_size) const {
  const uint64_t record_size = get_record_size(payload_size);
  const uint64_t rest_of_lap = get_rest_of_lap(head_.offset).size();
  return record_size <= rest_of_lap ? record_size : rest_of_lap + record_size;
}

JournalRecord JournalRing::append_record(RecordHeader header,
                                         absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                                         std::span<const uint32_t> sector_checksums) {
  const uint64_t payload_size = header.get_payload_size();
  const uint64_t append_size = get_append_size(payload_size);
  PAIRSTORE_CHECK(head_.offset + append_size <= get_offset_limit());
  if (const uint64_t padding_size = append_size - get_record_size(payload_size)) {
    record_probe("journal.wrap_padding");
    append_padding(header.epoch, padding_size, /*durable_offset=*/0);
  }
  return link_record(header, fill_payload, sector_checksums);
}

JournalRecord JournalRing::append_record(const RecordHeader& header, ByteSpan payload) {
  PAIRSTORE_CHECK(payload.size() == header.get_payload_size());
  return append_record(header,
                       [payload](MutableByteSpan destination) { copy_into(destination, payload); });
}

void JournalRing::pad_to_block(Epoch epoch, uint64_t durable_offset) {
  if (const uint64_t size = align_up(head_.offset, kBlockSize) - head_.offset) {
    append_group_end(epoch, size, durable_offset);
  }
}

void JournalRing::pad_with_parity(Epoch epoch, uint64_t durable_offset, uint64_t begin_offset,
                                  WorkerLoop* thread) {
  const uint64_t end_offset = align_up(head_.offset + kMinParityPaddingSize, kBlockSize);
  if (end_offset > align_up(head_.offset, kBlockSize) &&
      end_offset + kMinFreeBytesAfterPadding > get_append_limit()) {
    pad_to_block(epoch, durable_offset);
    return;
  }
  if (const uint64_t size = get_rest_of_lap(head_.offset).size(); size < kMinParityPaddingSize) {
    append_padding(epoch, size, /*durable_offset=*/0);
  }
  const uint64_t padding_offset = head_.offset;
  append_group_end(epoch, end_offset - padding_offset, durable_offset);
  begin_offset = align_down(std::max(begin_offset, tail_.offset), kSectorSize);
  parity_ranges_.push_back({begin_offset, end_offset});
  if (thread == nullptr) {
    store_group_parity(memory_, begin_offset, padding_offset, end_offset);
    return;
  }
  thread->post_to_worker([memory = memory_, begin_offset, padding_offset, end_offset,
                          pin = pins_.pin_bytes(*thread, begin_offset, padding_offset)]() mutable {
    store_group_parity(memory, begin_offset, padding_offset, end_offset);
    pin.reset();
  });
}

void JournalRing::wait_for_threads() const {
  pins_.wait_for_release();
  if (store_window_) store_window_->close();
}

std::shared_ptr<RingStoreWindow> JournalRing::create_store_window() {
  if (store_window_) store_window_->close();
  return store_window_ = std::make_shared<RingStoreWindow>(memory_);
}

void JournalRing::post_reader(WorkerLoop& thread, uint64_t begin_offset, Callback<> reader) {
  thread.post_to_worker(
      [reader = std::move(reader), pin = pins_.pin_bytes(thread, begin_offset)]() mutable {
        reader();
        pin.reset();
      });
}

void JournalRing::post_verification(WorkerLoop& thread, uint64_t begin_offset,
                                    uint64_t verified_offset, uint64_t end_offset,
                                    Callback<bool> reader) {
  const auto [first_offset, records] = find_live_records(verified_offset, end_offset);
  post_reader(thread, std::min(begin_offset, first_offset),
              [memory = memory_, offset = first_offset, reader = std::move(reader),
               copies = std::vector(records.begin(), records.end())]() mutable {
                const auto is_intact = [&](const LiveRecord& live) {
                  return live.is_intact(
                      memory.subspan(std::exchange(offset, live.end_offset) % memory.size()));
                };
                reader(is_mutation_enabled("journal-verification") ||
                       std::ranges::all_of(copies, is_intact));
              });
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

std::expected<JournalRecord, ChainEnd> JournalRing::extend_chain(uint64_t end_offset) {
  if (head_.offset + sizeof(RecordHeader) > end_offset) {
    return std::unexpected(ChainEnd::kIncomplete);
  }
  const RecordHeader header = get_header(head_.offset);
  if (!can_follow_head(header)) return std::unexpected(ChainEnd::kInvalid);
  const JournalRecord record = make_record(head_.offset, header);
  if (record.end.offset > end_offset) return std::unexpected(ChainEnd::kIncomplete);
  const uint32_t prefix_crc = compute_prefix_crc(header);
  if (compute_and_store_crcs(record, prefix_crc) != header.crc) {
    return std::unexpected(ChainEnd::kInvalid);
  }
  add_live_record(record, prefix_crc);
  if (header.type == RecordType::kPadding) track_parity_range(get_record_size(header.length));
  return record;
}

bool JournalRing::try_append_copy(ByteSpan bytes) {
  ByteSpan payload = bytes;
  const auto header = consume_struct<RecordHeader>(payload);
  return header && can_follow_head(*header) &&
         bytes.size() == get_record_size(header->get_payload_size()) &&
         compute_record_crc(*header, payload.first(header->get_payload_size()),
                            compute_prefix_crc(*header)) == header->crc &&
         store_bytes(head_.offset, bytes) && extend_chain(head_.offset + bytes.size());
}

std::optional<JournalRecord> JournalRing::read_record(Lsn lsn) const {
  PAIRSTORE_CHECK(lsn > tail_.lsn && lsn <= head_.lsn);
  const size_t index = lsn - tail_.lsn - 1;
  const uint64_t offset = index == 0 ? tail_.offset : live_records_[index - 1].end_offset;
  const RecordHeader header = get_header(offset);
  const LiveRecord& live = live_records_[index];
  if (header.crc != live.crc || compute_prefix_crc(header) != live.prefix_crc) return std::nullopt;
  const JournalRecord record = make_record(offset, header);
  if (header.has_sectors() ||
      compute_record_crc(header, record.payload, live.prefix_crc) == live.crc)
    return record;
  return std::nullopt;
}

bool JournalRing::verify_records(uint64_t begin_offset, uint64_t end_offset) {
  if (is_mutation_enabled("journal-verification")) return true;
  auto [offset, records] = find_live_records(begin_offset, end_offset);
  bool is_intact = true;
  for (const LiveRecord& live : records) {
    if (!live.is_intact(get_rest_of_lap(offset))) {
      is_intact = false;
      report_damaged_record(offset, live);
    }
    offset = live.end_offset;
  }
  return is_intact;
}

ChecksummedRange JournalRing::get_sector_range(uint64_t offset, size_t sector_count) const {
  const std::span sector_crcs(&get_sector_crc(offset), sector_count);
  uint32_t crc = sector_crcs.front();
  for (const uint32_t sector_crc : sector_crcs.subspan(1)) crc = append_sector_crc(crc, sector_crc);
  return {.offset = offset, .size = static_cast<uint32_t>(sector_count * kSectorSize), .crc = crc};
}

bool JournalRing::is_lost_sector(const ChecksummedRange& range) const {
  const auto live =
      std::ranges::upper_bound(live_records_, range.offset, {}, &LiveRecord::end_offset);
  if (range.offset < tail_.offset || live == live_records_.end()) return false;
  const auto record = read_record(tail_.lsn + 1 + static_cast<Lsn>(live - live_records_.begin()));
  return record && record->header.is_lost_write() && range.crc == get_sector_crc(range.offset);
}

std::vector<ChecksummedRange> JournalRing::list_adjacent_headers(uint64_t offset) const {
  const auto live = std::ranges::upper_bound(live_records_, offset, {}, &LiveRecord::end_offset);
  if (offset < tail_.offset || live == live_records_.end()) return {};
  const uint64_t record_offset =
      live == live_records_.begin() ? tail_.offset : std::prev(live)->end_offset;
  std::vector headers{make_prefix_range(record_offset, live->prefix_crc)};
  if (std::next(live) != live_records_.end() && live->end_offset % get_capacity() != 0) {
    headers.push_back(make_prefix_range(live->end_offset, std::next(live)->prefix_crc));
  }
  return headers;
}

void JournalRing::restore_bytes(uint64_t offset, ByteSpan bytes) {
  pins_.wait_for_release();
  if (offset >= tail_.offset && offset < head_.offset) copy_into(get_rest_of_lap(offset), bytes);
}

bool JournalRing::can_follow_head(const RecordHeader& header) const {
  const uint64_t record_size = get_record_size(header.get_payload_size());
  return is_successor(header, head_) && record_size <= get_rest_of_lap(head_.offset).size() &&
         head_.offset + record_size <= get_offset_limit();
}

uint32_t JournalRing::compute_and_store_crcs(const JournalRecord& record, uint32_t prefix_crc) {
  // No sector of a lost write matches its checksum, so each reader reports it as damaged.
  for (size_t start = 0;
       record.header.is_lost_write() && start + kSectorSize <= record.payload.size();
       start += kSectorSize) {
    get_sector_crc(record.payload_offset + start) =
        ~compute_crc32c(record.payload.subspan(start, kSectorSize));
  }
  if (!record.header.has_sectors())
    return compute_record_crc(record.header, record.payload, prefix_crc);
  const SectorChecksum algorithm = record.header.get_sector_checksum();
  uint32_t crc = prefix_crc;
  uint32_t* sector_crc = &get_sector_crc(record.payload_offset);
  for (ByteSpan rest = record.payload; !rest.empty(); rest = rest.subspan(kSectorSize)) {
    *sector_crc = compute_data_checksum(algorithm, rest.first(kSectorSize));
    crc = append_sector_crc(crc, *sector_crc++);
  }
  return crc;
}

uint32_t JournalRing::store_crcs(const JournalRecord& record, uint32_t prefix_crc,
                                 std::span<const uint32_t> sector_checksums) {
  PAIRSTORE_CHECK(record.header.has_sectors() &&
                  sector_checksums.size() * kSectorSize == record.payload.size());
  std::ranges::copy(sector_checksums, &get_sector_crc(record.payload_offset));
  return std::accumulate(sector_checksums.begin(), sector_checksums.end(), prefix_crc,
                         append_sector_crc);
}

void JournalRing::add_live_record(const JournalRecord& record, uint32_t prefix_crc) {
  live_records_.push_back(
      {.end_offset = record.end.offset, .crc = record.header.crc, .prefix_crc = prefix_crc});
  head_ = record.end;
}

bool JournalRing::LiveRecord::is_intact(ByteSpan bytes) const {
  const RecordHeader header = consume_struct<RecordHeader>(bytes).value_or(RecordHeader());
  return header.crc == crc && compute_prefix_crc(header) == prefix_crc &&
         compute_record_crc(header, bytes.first(header.get_payload_size()), prefix_crc) == crc;
}

std::pair<uint64_t, JournalRing::LiveRecordRange> JournalRing::find_live_records(
    uint64_t begin_offset, uint64_t end_offset) const {
  const auto first =
      std::ranges::upper_bound(live_records_, begin_offset, {}, &LiveRecord::end_offset);
  const uint64_t first_offset =
      first == live_records_.begin() ? tail_.offset : std::prev(first)->end_offset;
  auto last = first;
  for (uint64_t offset = first_offset; last != live_records_.end() && offset < end_offset;) {
    offset = (last++)->end_offset;
  }
  return {first_offset, {first, last}};
}

void JournalRing::report_damaged_record(uint64_t offset, const LiveRecord& live) {
  const RecordHeader header = get_header(offset);
  if (header.crc != live.crc) {
    damage_table_.report_damage(
        {offset, sizeof(header.crc), compute_crc32c(view_struct_bytes(live.crc))});
    return;
  }
  if (compute_prefix_crc(header) != live.prefix_crc) {
    damage_table_.report_damage(make_prefix_range(offset, live.prefix_crc));
    return;
  }
  const JournalRecord record = make_record(offset, header);
  if (!header.has_sectors()) {
    damage_table_.report_damage({record.payload_offset, header.length, live.crc, live.prefix_crc});
    return;
  }
  for (uint64_t start = record.payload_offset; start < live.end_offset; start += kSectorSize) {
    const ChecksummedRange sector = get_sector_range(start);
    if (!sector.is_content_correct(get_contiguous_bytes(start, sector.get_end_offset()))) {
      damage_table_.report_damage(sector);
    }
  }
}

uint32_t& JournalRing::get_sector_crc(uint64_t offset) const {
  auto* crcs = reinterpret_cast<uint32_t*>(sector_crcs_.get_bytes().data());
  return crcs[offset % get_capacity() / kSectorSize];
}

RecordHeader JournalRing::get_header(uint64_t offset) const {
  RecordHeader header;
  std::memcpy(&header, get_rest_of_lap(offset).data(), sizeof(header));
  return header;
}

JournalRecord JournalRing::make_record(uint64_t offset, const RecordHeader& header) const {
  const uint32_t payload_size = header.get_payload_size();
  return {.header = header,
          .payload = get_rest_of_lap(offset).subspan(sizeof(header), payload_size),
          .payload_offset = offset + sizeof(header),
          .end = get_record_end(header, offset)};
}

void JournalRing::append_padding(Epoch epoch, uint64_t record_size, uint64_t durable_offset) {
  padding_bytes_ += record_size;
  link_record({.epoch = epoch,
               .volume_offset = durable_offset,
               .length = static_cast<uint32_t>(record_size - sizeof(RecordHeader)),
               .type = RecordType::kPadding},
              [](MutableByteSpan /*payload*/) {});
}

void JournalRing::append_group_end(Epoch epoch, uint64_t record_size, uint64_t durable_offset) {
  append_padding(epoch, record_size, durable_offset);
  const RecordHeader header = get_header(head_.offset - record_size);
  copy_into(get_rest_of_lap(head_.offset - sizeof(header)), view_struct_bytes(header));
}

JournalRecord JournalRing::link_record(RecordHeader header,
                                       absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                                       std::span<const uint32_t> sector_checksums) {
  header.lsn = head_.lsn + 1;
  header.previous_crc = static_cast<uint32_t>(head_.crc);
  if (header.has_sectors()) header.set_sector_checksum(sector_checksum_);
  store_header_checksum(header);
  // After fill_payload, this load of the header would wait for the payload's cache misses.
  const uint32_t prefix_crc = compute_prefix_crc(header);
  JournalRecord record = make_record(head_.offset, header);
  fill_payload(get_rest_of_lap(head_.offset).subspan(sizeof(header), record.payload.size()));
  record.end.crc = record.header.crc = sector_checksums.empty()
                                           ? compute_and_store_crcs(record, prefix_crc)
                                           : store_crcs(record, prefix_crc, sector_checksums);
  std::memcpy(get_rest_of_lap(head_.offset).data(), &record.header, sizeof(header));
  add_live_record(record, prefix_crc);
  return record;
}

}  // namespace pairstore
