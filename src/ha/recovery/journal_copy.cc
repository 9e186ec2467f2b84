#include "ha/recovery/journal_copy.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "ha/mirror/journal_read_service.h"
#include "ha/mirror/mirror_protocol.h"
#include "ha/ownership_record.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr uint64_t kFirstReadSize = 64 * kKiB;
constexpr uint64_t kMaxReadSize = std::min<uint64_t>(kMaxDiskTransferSize, kMaxJournalReadSize);
constexpr size_t kMaxConcurrentLogReadCount = 4;
constexpr Duration kPeerPollInterval = std::chrono::milliseconds(1);

static_assert(offsetof(RecordHeader, lsn) == kSearchedLsnOffset &&
              kRecordAlignment == kSearchedHeaderSize);

Task<Status> read_partner_blocks(const NodeContext& node, uint64_t offset,
                                 MutableByteSpan destination) {
  const Result<Bytes> bytes = co_await read_partner_journal(
      node.runtime, node.get_settings(), node.partner, offset, destination.size());
  if (!bytes) co_return forward_error(bytes);
  copy_into(destination, *bytes);
  co_return Status();
}

bool is_partner_owner_or_in_sync(const NodeContext& node, const proto::MailboxRecord& record) {
  return record.epoch() != 0 && (record.current_owner() != node.get_name() || is_in_sync(record));
}

// Sends kSearchLog if lsns is set, and otherwise kRead. Returns the number of bytes stored.
Task<Result<size_t>> request_log_blocks(ShelfReservation& reservation, size_t shelf_index,
                                        uint64_t disk_id, uint64_t capacity, uint64_t offset,
                                        MutableByteSpan destination, std::optional<LsnRange> lsns) {
  if (reservation.get_log_disk_id(shelf_index) != disk_id) {
    co_return make_error(ErrorCode::kUnavailable, "shelf {} has lost its log disk", shelf_index);
  }
  const ShelfRequest request{.offset = offset % capacity,
                             .length = static_cast<uint32_t>(destination.size()),
                             .disk_index = kLogDiskIndex,
                             .opcode = lsns ? ShelfOpcode::kSearchLog : ShelfOpcode::kRead};
  Completion<Result<ByteSpan>> completion;
  const std::array payload{lsns ? view_struct_bytes(*lsns) : ByteSpan()};
  reservation.send_request(shelf_index, request, payload, completion.make_callback());
  const Result<ByteSpan> bytes = co_await completion;
  if (!bytes) co_return forward_error(bytes);
  const bool is_truncated =
      lsns && bytes->size() < destination.size() && bytes->size() % kBlockSize == 0;
  if (bytes->size() != destination.size() && !is_truncated) {
    co_return make_error(ErrorCode::kProtocolError,
                         "a log disk read returned {} bytes, expected {}", bytes->size(),
                         destination.size());
  }
  copy_into(destination.first(bytes->size()), *bytes);
  co_return bytes->size();
}

}  // namespace

Task<Status> read_log_disk(ShelfReservation& reservation, size_t shelf_index, uint64_t disk_id,
                           uint64_t capacity, uint64_t offset, MutableByteSpan destination) {
  const Result<size_t> size = co_await request_log_blocks(
      reservation, shelf_index, disk_id, capacity, offset, destination, std::nullopt);
  if (!size) co_return forward_error(size);
  co_return Status();
}

JournalCopy::JournalCopy(const JournalRing& ring)
    : ring_(&ring), loaded_ranges_{{ring.get_tail().offset, ring.get_offset_limit()}} {}

JournalCopy::JournalCopy(const JournalRing& ring, Reader reader, size_t max_concurrent_read_count,
                         Searcher searcher)
    : ring_(&ring),
      buffer_(std::make_unique<UninitializedBytes>(ring.get_capacity())),
      reader_(std::move(reader)),
      searcher_(std::move(searcher)),
      max_read_ahead_bytes_(max_concurrent_read_count * kMaxReadSize) {}

bool JournalCopy::needs_load(uint64_t begin_offset, uint64_t end_offset) const {
  return reader_ &&
         find_unloaded_offset(begin_offset) < std::min(end_offset, ring_->get_offset_limit());
}

Task<> JournalCopy::load_bytes(uint64_t begin_offset, uint64_t end_offset,
                               uint64_t read_ahead_end_offset) {
  const uint64_t max_offset = align_up(
      std::min(std::max(end_offset, read_ahead_end_offset), ring_->get_offset_limit()), kBlockSize);
  while (needs_load(begin_offset, end_offset)) {
    const uint64_t load_offset = align_down(find_unloaded_offset(begin_offset), kBlockSize);
    read_ahead_bytes_ = load_offset == last_load_end_offset_
                            ? std::min(2 * read_ahead_bytes_, max_read_ahead_bytes_)
                            : kFirstReadSize;
    const uint64_t requested_bytes =
        std::min(align_up(end_offset, kBlockSize) - load_offset, max_read_ahead_bytes_);
    const uint64_t max_size =
        std::max(requested_bytes, may_have_header(load_offset) ? read_ahead_bytes_ : 0);
    const MutableByteSpan destination =
        get_destination(load_offset, std::min(load_offset + max_size, max_offset));
    const size_t load_size = destination.size();
    std::vector<Task<>> reads;
    for (size_t start = 0; start < load_size; start += kMaxReadSize) {
      reads.push_back(
          read_blocks(load_offset + start,
                      destination.subspan(start, std::min(kMaxReadSize, load_size - start))));
    }
    for (const Task<>& read : reads) co_await read;
    if (reader_) add_loaded_range(load_offset, load_offset + load_size);
    last_load_end_offset_ = load_offset + load_size;
    // The size of this range says nothing about the records after it, of which there may be none.
    if (last_load_end_offset_ == max_offset) last_load_end_offset_.reset();
  }
}

Task<> JournalCopy::search_headers(uint64_t begin_offset, uint64_t end_offset) {
  if (!reader_ || !searcher_ || is_mutation_enabled("shelf-log-search")) co_return;
  end_offset = align_up(std::min(end_offset, ring_->get_offset_limit()), kBlockSize);
  std::vector<Task<>> searches;
  uint64_t offset = find_unloaded_offset(align_down(begin_offset, kBlockSize));
  while (offset < end_offset && searcher_) {
    const MutableByteSpan destination =
        get_destination(offset, std::min(offset + kMaxReadSize, end_offset));
    searches.push_back(search_blocks(offset, destination));
    offset = find_unloaded_offset(offset + destination.size());
  }
  for (const Task<>& search : searches) co_await search;
}

Task<> JournalCopy::search_blocks(uint64_t offset, MutableByteSpan destination) {
  const Lsn min_lsn = ring_->get_tail().lsn + 1;
  const LsnRange lsns{.min_lsn = min_lsn,
                      .max_lsn = min_lsn + (ring_->get_capacity() / kRecordAlignment)};
  const Result<size_t> size = co_await searcher_(offset, destination, lsns);
  if (!size) {
    searcher_ = nullptr;
    co_return;
  }
  if (*size > 0) add_loaded_range(offset, offset + *size);
  for (size_t start = *size; start < destination.size(); start += kBlockSize) {
    headerless_block_offsets_.insert(offset + start);
  }
}

MutableByteSpan JournalCopy::get_destination(uint64_t begin_offset, uint64_t end_offset) {
  const auto next_range = loaded_ranges_.upper_bound(begin_offset);
  if (next_range != loaded_ranges_.end()) end_offset = std::min(end_offset, next_range->first);
  return buffer_->get_bytes().subspan(begin_offset % ring_->get_capacity(),
                                      ring_->get_contiguous_bytes(begin_offset, end_offset).size());
}

uint64_t JournalCopy::find_unloaded_offset(uint64_t begin_offset) const {
  const auto next_range = loaded_ranges_.upper_bound(begin_offset);
  if (next_range == loaded_ranges_.begin()) return begin_offset;
  return std::max(begin_offset, std::prev(next_range)->second);
}

void JournalCopy::add_loaded_range(uint64_t begin_offset, uint64_t end_offset) {
  if (const auto next_range = loaded_ranges_.extract(end_offset)) end_offset = next_range.mapped();
  const auto next_range = loaded_ranges_.upper_bound(begin_offset);
  if (next_range != loaded_ranges_.begin() && std::prev(next_range)->second == begin_offset) {
    begin_offset = std::prev(next_range)->first;
  }
  loaded_ranges_[begin_offset] = end_offset;
}

Task<Bytes> JournalCopy::read_checkpointed_blocks(uint64_t begin_offset, uint64_t end_offset) {
  Bytes blocks(end_offset - begin_offset);
  for (uint64_t offset = begin_offset; offset < end_offset;) {
    const size_t size =
        ring_->get_contiguous_bytes(offset, std::min(offset + kMaxReadSize, end_offset)).size();
    co_await read_blocks(offset, std::span(blocks).subspan(offset - begin_offset, size));
    offset += size;
  }
  co_return blocks;
}

// One bad sector fails a whole read, so a failed read is repeated block by block.
Task<> JournalCopy::read_blocks(uint64_t offset, MutableByteSpan destination) {
  if (!reader_) co_return;
  const Status status = co_await reader_(offset, destination);
  if (status) co_return;
  if (status.error().code != ErrorCode::kIoError) {
    reader_ = nullptr;
  } else if (destination.size() == kBlockSize) {
    unreadable_block_offsets_.insert(offset);
  } else {
    std::vector<Task<>> reads;
    for (uint64_t start = 0; start < destination.size(); start += kBlockSize) {
      reads.push_back(read_blocks(offset + start, destination.subspan(start, kBlockSize)));
    }
    for (const Task<>& read : reads) co_await read;
  }
}

std::optional<ByteSpan> JournalCopy::find_bytes(uint64_t offset, uint64_t size) const {
  const ByteSpan ring_bytes = ring_->get_contiguous_bytes(offset, offset + size);
  if (offset + size > find_unloaded_offset(offset) || ring_bytes.size() != size ||
      has_unreadable_block(offset, offset + size)) {
    return std::nullopt;
  }
  if (is_local()) return ring_bytes;
  return buffer_->get_bytes().subspan(offset % ring_->get_capacity(), size);
}

std::optional<RecordHeader> JournalCopy::find_header(uint64_t offset) const {
  std::optional<ByteSpan> bytes = find_bytes(offset, sizeof(RecordHeader));
  return bytes ? consume_struct<RecordHeader>(*bytes) : std::nullopt;
}

std::optional<uint32_t> JournalCopy::compute_crc(const RecordHeader& header,
                                                 uint64_t offset) const {
  const uint32_t payload_size = header.get_payload_size();
  const std::optional<ByteSpan> bytes = find_bytes(offset, get_record_size(payload_size));
  if (!bytes) return std::nullopt;
  return compute_record_crc(header, bytes->subspan(sizeof(header), payload_size),
                            compute_prefix_crc(header));
}

bool JournalCopy::has_unreadable_block(uint64_t begin_offset, uint64_t end_offset) const {
  const auto block = unreadable_block_offsets_.lower_bound(align_down(begin_offset, kBlockSize));
  return block != unreadable_block_offsets_.end() && *block < end_offset;
}

std::optional<ParityDescriptor> JournalCopy::find_parity_descriptor(uint64_t end_offset) const {
  return decode_parity_descriptor(
      find_bytes(end_offset - kSectorSize, kSectorSize).value_or(ByteSpan()), end_offset);
}

Task<JournalCopy::GroupSectorFinder> JournalCopy::load_group(ParityDescriptor descriptor) {
  const uint64_t tail_block_offset = align_down(ring_->get_tail().offset, kBlockSize);
  const uint64_t prefix_offset =
      std::min(align_down(descriptor.begin_offset, kBlockSize), tail_block_offset);
  // A checkpoint can end inside the group. A lane's digest rejects bytes of a later lap.
  Bytes prefix;
  if (descriptor.end_offset - descriptor.begin_offset <= ring_->get_capacity()) {
    prefix = co_await read_checkpointed_blocks(prefix_offset, tail_block_offset);
    if (!reader_) prefix.clear();
    co_await load_bytes(std::max(descriptor.begin_offset, tail_block_offset), descriptor.end_offset,
                        descriptor.end_offset);
  }
  GroupSectorFinder find_sector =
      [this, tail_block_offset, prefix_offset,
       prefix = std::move(prefix)](uint64_t offset) -> std::optional<ByteSpan> {
    if (offset >= tail_block_offset) return find_bytes(offset, kSectorSize);
    if (prefix.empty() || has_unreadable_block(offset, offset + kSectorSize)) return std::nullopt;
    return ByteSpan(prefix).subspan(offset - prefix_offset, kSectorSize);
  };
  co_return find_sector;
}

Task<bool> JournalCopy::try_repair_group(ParityDescriptor descriptor) {
  const auto find_sector = co_await load_group(descriptor);
  std::map<uint64_t, Bytes> sectors = rebuild_wrong_sectors(descriptor, find_sector);
  sectors.erase(sectors.begin(),
                sectors.lower_bound(align_down(ring_->get_tail().offset, kBlockSize)));
  for (const auto& [offset, sector] : sectors) {
    copy_into(buffer_->get_bytes().subspan(offset % ring_->get_capacity()), sector);
  }
  co_return !sectors.empty();
}

Task<> load_copies(std::span<JournalCopy* const> copies, uint64_t begin_offset,
                   uint64_t end_offset) {
  std::vector<Task<>> loads;
  for (JournalCopy* copy : copies) {
    loads.push_back(copy->load_bytes(begin_offset, end_offset));
  }
  for (const Task<>& load : loads) co_await load;
}

Task<LogDisks> open_log_disks(const NodeContext& node, ShelfReservation& reservation,
                              const proto::MailboxRecord& record) {
  // The third shelf answers a moment after the majority.
  const TimePoint deadline =
      node.runtime.get_time() + node.get_settings().detection.heartbeat_interval;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    while (!reservation.get_shelf_state(index) && node.runtime.get_time() < deadline) {
      co_await sleep_for(node.runtime, kPeerPollInterval);
    }
  }
  const JournalRing& ring = node.replica.get_ring();
  LogDisks disks;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const uint64_t disk_id = reservation.get_log_disk_id(index);
    JournalCopy::Reader reader;
    if (disk_id != 0) {
      reader = std::bind_front(read_log_disk, std::ref(reservation), index, disk_id,
                               ring.get_capacity());
    }
    disks.push_back(
        {.copy = JournalCopy(ring, std::move(reader), kMaxConcurrentLogReadCount,
                             std::bind_front(request_log_blocks, std::ref(reservation), index,
                                             disk_id, ring.get_capacity())),
         .is_valid = reservation.is_voting(index) && is_log_disk_valid(record, index, disk_id)});
  }
  co_return disks;
}

bool is_partner_journal_available(const NodeContext& node, const proto::MailboxRecord& record) {
  const std::optional<proto::PeerStatus>& partner = node.partner.get_recent_status();
  if (!partner || !node.partner.is_presumed_running()) return false;
  // A controller that has accepted the mailbox has checked that its journal belongs to this pool.
  // If it has lost the shelves since, record shows that the pool was not recreated without it.
  return partner->has_mailbox() || partner->role() != proto::PeerStatus::ROLE_STANDBY ||
         (partner->record_epoch() != 0 && is_partner_owner_or_in_sync(node, record));
}

Task<> wait_for_starting_partner(const NodeContext& node, const proto::MailboxRecord& record) {
  if (!is_partner_owner_or_in_sync(node, record)) co_return;
  const TimePoint deadline = node.runtime.get_time() + node.get_settings().detection.peer_timeout;
  while (node.partner.is_presumed_running() && !is_partner_journal_available(node, record) &&
         node.runtime.get_time() < deadline) {
    co_await sleep_for(node.runtime, kPeerPollInterval);
  }
}

JournalCopy open_partner_journal(const NodeContext& node, const proto::MailboxRecord& record) {
  JournalCopy::Reader reader;
  if (is_partner_journal_available(node, record)) {
    reader = std::bind_front(read_partner_blocks, std::cref(node));
  }
  // The partner serves one read at a time.
  return {node.replica.get_ring(), std::move(reader), /*max_concurrent_read_count=*/1};
}

}  // namespace pairstore
