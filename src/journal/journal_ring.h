#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <ranges>

#include "journal/damage_table.h"
#include "journal/record.h"
#include "journal/ring_pins.h"
#include "journal/ring_store_window.h"

namespace pairstore {

enum class ChainEnd : uint8_t {
  kIncomplete,  // The next record extends past the bytes that are present.
  kInvalid,     // The next bytes are not the successor of the head.
};

// A ring of chained records in memory that the caller owns. A record never wraps: padding fills the
// end of a lap. Offsets grow forever, and the byte at an offset is stored at offset % capacity.
//
//   |  live records  |        free        |///|   live records   | padding |
//                    ^ head      limit ^      ^ tail
//
// The head stops at the start of the tail's block, because the disk log writes whole blocks.
//
// The memory can be damaged at any time. The ring keeps the boundaries and checksums of its live
// records outside it, and whoever uses their bytes verifies them against those.
class JournalRing {
 public:
  // The size of memory is a multiple of kBlockSize.
  explicit JournalRing(MutableByteSpan memory)
      : memory_(memory), sector_crcs_(memory.size() / kSectorSize * sizeof(uint32_t)) {}

  [[nodiscard]] uint64_t get_capacity() const { return memory_.size(); }
  [[nodiscard]] const JournalPosition& get_head() const { return head_; }
  [[nodiscard]] const JournalPosition& get_tail() const { return tail_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return head_.offset - tail_.offset; }
  // Returns the size of all padding records that this object has created.
  [[nodiscard]] uint64_t get_padding_bytes() const { return padding_bytes_; }
  [[nodiscard]] bool is_half_full() const { return get_used_bytes() >= get_usable_bytes() / 2; }
  // Returns the used bytes at which hosts must wait for a checkpoint.
  [[nodiscard]] uint64_t get_usable_bytes() const;
  // Returns what remains of the usable bytes, without those of get_parity_prefix_size(). Only the
  // offset limit is enforced.
  [[nodiscard]] uint64_t get_free_bytes() const;
  // A checkpoint can end inside a group. Returns the size of that group's blocks before the tail's,
  // without which its parity cannot rebuild a live sector.
  [[nodiscard]] uint64_t get_parity_prefix_size() const;
  [[nodiscard]] uint64_t get_offset_limit() const {
    return align_down(std::min(tail_.offset, retained_offset_), kBlockSize) + get_capacity();
  }
  // Keeps the bytes and sector checksums from offset on, which must be live or retained already,
  // from being overwritten after they are freed. Other threads may read them meanwhile.
  void set_retained_offset(std::optional<uint64_t> offset) {
    retained_offset_ = offset.value_or(UINT64_MAX);
  }

  // Lowers get_usable_bytes() so that at most max_bytes are live after offset, or restores it.
  void set_backlog_limit(uint64_t offset, std::optional<uint64_t> max_bytes);

  // Selects the algorithm of the writes that append_record() appends from now on.
  void set_sector_checksum(SectorChecksum algorithm) { sector_checksum_ = algorithm; }
  [[nodiscard]] SectorChecksum get_sector_checksum() const { return sector_checksum_; }

  // Empties the ring at position, without changing its memory.
  void reset(const JournalPosition& position);
  // Frees the records up to position. Requires contains(position).
  void truncate_prefix(const JournalPosition& position);
  // Discards the records after position. Requires contains(position).
  void truncate_suffix(const JournalPosition& position);
  // Ends the chain in memory at the head, so that no scan finds a record after it.
  void erase_next_header();
  // True if position is the tail or the end of a live record.
  [[nodiscard]] bool contains(const JournalPosition& position) const;
  // Returns the last such position up to max_offset. Nullopt if there is none, or it is damaged.
  [[nodiscard]] std::optional<JournalPosition> find_position(uint64_t max_offset) const;

  // Returns the free bytes that appending a record needs, including padding at the ring's end.
  [[nodiscard]] uint64_t get_append_size(uint64_t payload_size) const;
  // Sets the header's LSN and CRCs. Requires that get_append_size() fits the offset limit.
  // sector_checksums, unless empty, are those of a write's payload under get_sector_checksum().
  JournalRecord append_record(RecordHeader header,
                              absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                              std::span<const uint32_t> sector_checksums = {});
  JournalRecord append_record(const RecordHeader& header, ByteSpan payload = {});
  // Moves the head to a block boundary, which always fits. The padding stores durable_offset, and
  // ends with a copy of its header, so that one bad sector of a log disk cannot hide the group's
  // end.
  void pad_to_block(Epoch epoch, uint64_t durable_offset = 0);
  // The same, and the padding also stores the parity of the bytes from begin_offset on. It takes a
  // further block if the rest of this one is too small, and omits the parity if the ring is full.
  // If thread is set, it stores the parity, before it runs any later callback.
  void pad_with_parity(Epoch epoch, uint64_t durable_offset, uint64_t begin_offset,
                       WorkerLoop* thread = nullptr);
  // Returns the head's offset, or that of the first padding whose parity is not stored yet. No copy
  // of the journal may be made beyond it, except by the thread that stores the parity.
  [[nodiscard]] uint64_t get_stable_offset() const {
    return std::min(head_.offset, pins_.get_store_offset());
  }
  // Blocks until no callback of another thread accesses the ring, and closes the store window.
  void wait_for_threads() const;
  // Closes the previous window. The caller must close the result before the ring is reset or loses
  // a suffix.
  std::shared_ptr<RingStoreWindow> create_store_window();

  // Returns a prefix of the range [begin_offset, end_offset) that does not wrap.
  [[nodiscard]] ByteSpan get_contiguous_bytes(uint64_t begin_offset, uint64_t end_offset) const;
  // Runs reader on thread, and keeps the bytes from begin_offset to the present head until it has
  // returned. begin_offset is not before the tail's block.
  void post_reader(WorkerLoop& thread, uint64_t begin_offset, Callback<> reader);
  // The same, and thread first verifies the records that overlap [verified_offset, end_offset).
  // That reports no damage, so call verify_records() if it finds any.
  void post_verification(WorkerLoop& thread, uint64_t begin_offset, uint64_t verified_offset,
                         uint64_t end_offset, Callback<bool /*is_intact*/> reader);
  // Stores bytes of another copy of the journal. Returns false unless the range is free.
  [[nodiscard]] bool store_bytes(uint64_t offset, ByteSpan bytes);
  // Validates the record at the head and makes it live. Bytes are present up to end_offset.
  std::expected<JournalRecord, ChainEnd> extend_chain(uint64_t end_offset);

  // Stores bytes at the head and makes them live. Changes nothing unless they are the next record.
  [[nodiscard]] bool try_append_copy(ByteSpan bytes);

  // Returns a live record, or nullopt if it is damaged. Does not verify the sectors of a write.
  [[nodiscard]] std::optional<JournalRecord> read_record(Lsn lsn) const;

  // Returns true if every live record that overlaps the range is intact. Otherwise adds the damaged
  // ranges to the damage table.
  [[nodiscard]] bool verify_records(uint64_t begin_offset, uint64_t end_offset);
  // Returns the checksum that consecutive sectors of a live write had when it became live.
  [[nodiscard]] ChecksummedRange get_sector_range(uint64_t offset, size_t sector_count = 1) const;
  // True if range is the result of get_sector_range() for one sector of a live lost write.
  [[nodiscard]] bool is_lost_sector(const ChecksummedRange& range) const;
  // Returns the checksums of the headers, without their crc members, of the live record that
  // contains offset and of its successor in the same lap. Empty if no live record contains offset.
  [[nodiscard]] std::vector<ChecksummedRange> list_adjacent_headers(uint64_t offset) const;
  // Overwrites a damaged range with its correct bytes, unless it has been freed.
  void restore_bytes(uint64_t offset, ByteSpan bytes);
  [[nodiscard]] DamageTable& get_damage_table() { return damage_table_; }

 private:
  struct LiveRecord {
    // bytes starts with the record's header, and ends no earlier than the record.
    [[nodiscard]] bool is_intact(ByteSpan bytes) const;

    uint64_t end_offset;
    uint32_t crc;
    uint32_t prefix_crc;  // Of the header after its crc member.
  };

  using LiveRecordRange = std::ranges::subrange<std::deque<LiveRecord>::const_iterator>;

  struct ParityRange {
    uint64_t begin_offset;
    uint64_t end_offset;
  };

  // Returns the offset up to which appending preserves the parity of every live record.
  [[nodiscard]] uint64_t get_append_limit() const;
  // Call after a padding record has become the head.
  void track_parity_range(uint64_t padding_size);
  [[nodiscard]] bool can_follow_head(const RecordHeader& header) const;
  // Also stores the checksum of each sector of a write.
  uint32_t compute_and_store_crcs(const JournalRecord& record, uint32_t prefix_crc);
  // Does the same with checksums that the caller has computed.
  uint32_t store_crcs(const JournalRecord& record, uint32_t prefix_crc,
                      std::span<const uint32_t> sector_checksums);
  void add_live_record(const JournalRecord& record, uint32_t prefix_crc);
  // Returns the offset of the first live record that overlaps the range, and all of those.
  [[nodiscard]] std::pair<uint64_t, LiveRecordRange> find_live_records(uint64_t begin_offset,
                                                                       uint64_t end_offset) const;
  void report_damaged_record(uint64_t offset, const LiveRecord& live);
  [[nodiscard]] uint32_t& get_sector_crc(uint64_t offset) const;
  [[nodiscard]] MutableByteSpan get_rest_of_lap(uint64_t offset) const {
    return memory_.subspan(offset % get_capacity());
  }
  [[nodiscard]] RecordHeader get_header(uint64_t offset) const;
  [[nodiscard]] JournalRecord make_record(uint64_t offset, const RecordHeader& header) const;
  void append_padding(Epoch epoch, uint64_t record_size, uint64_t durable_offset);
  void append_group_end(Epoch epoch, uint64_t record_size, uint64_t durable_offset);
  JournalRecord link_record(RecordHeader header,
                            absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                            std::span<const uint32_t> sector_checksums = {});

  MutableByteSpan memory_;
  JournalPosition head_;
  JournalPosition tail_;
  SectorChecksum sector_checksum_ = SectorChecksum::kCrc32c;
  uint64_t retained_offset_ = UINT64_MAX;
  uint64_t padding_bytes_ = 0;
  uint64_t backlog_offset_ = 0;
  std::optional<uint64_t> max_backlog_bytes_;
  std::deque<LiveRecord> live_records_;    // The first has LSN tail_.lsn + 1.
  std::deque<ParityRange> parity_ranges_;  // Of the groups whose padding is live, in order.
  // By offset % capacity / kSectorSize. Live sectors do not overlap, so no two share an element.
  UninitializedBytes sector_crcs_;
  DamageTable damage_table_;
  RingPins pins_;
  std::shared_ptr<RingStoreWindow> store_window_;
};

}  // namespace pairstore
