#pragma once

#include <absl/functional/function_ref.h>

#include "journal/record.h"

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
class JournalRing {
 public:
  // The size of memory is a multiple of kBlockSize.
  explicit JournalRing(MutableByteSpan memory) : memory_(memory) {}

  [[nodiscard]] uint64_t get_capacity() const { return memory_.size(); }
  [[nodiscard]] const JournalPosition& get_head() const { return head_; }
  [[nodiscard]] const JournalPosition& get_tail() const { return tail_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return head_.offset - tail_.offset; }
  [[nodiscard]] bool is_half_full() const { return get_used_bytes() >= get_capacity() / 2; }
  [[nodiscard]] uint64_t get_free_bytes() const { return get_offset_limit() - head_.offset; }
  [[nodiscard]] uint64_t get_offset_limit() const {
    return align_down(tail_.offset, kBlockSize) + get_capacity();
  }

  // Empties the ring at position, without changing its memory.
  void reset(const JournalPosition& position) { head_ = tail_ = position; }
  // Frees the records up to position. Requires contains(position).
  void truncate_prefix(const JournalPosition& position);
  // Discards the records after position. Requires contains(position).
  void truncate_suffix(const JournalPosition& position);
  // Ends the chain in memory at the head, so that no scan finds a record after it.
  void erase_next_header();
  // True if position is the tail or the end of a live record.
  [[nodiscard]] bool contains(const JournalPosition& position) const;

  // Returns the free bytes that appending a record needs, including padding at the ring's end.
  [[nodiscard]] uint64_t get_append_size(uint64_t payload_size) const;
  // Sets the header's LSN and CRCs. Requires get_append_size() <= get_free_bytes().
  Record append_record(RecordHeader header, absl::FunctionRef<void(MutableByteSpan)> fill_payload);
  Record append_record(const RecordHeader& header, ByteSpan payload = {});
  // Moves the head to a block boundary, which always fits.
  void pad_to_block(Epoch epoch);

  // Returns a prefix of the range [begin_offset, end_offset) that does not wrap.
  [[nodiscard]] ByteSpan get_contiguous_bytes(uint64_t begin_offset, uint64_t end_offset) const;
  // Stores bytes of another copy of the journal. Returns false unless the range is free.
  [[nodiscard]] bool store_bytes(uint64_t offset, ByteSpan bytes);
  // Validates the record at the head and makes it live. Bytes are present up to end_offset.
  std::expected<Record, ChainEnd> extend_chain(uint64_t end_offset);

  // Requires that offset is the start of a live record.
  [[nodiscard]] Record get_record(uint64_t offset) const;

 private:
  [[nodiscard]] MutableByteSpan get_rest_of_lap(uint64_t offset) const {
    return memory_.subspan(offset % get_capacity());
  }
  [[nodiscard]] RecordHeader get_header(uint64_t offset) const;
  [[nodiscard]] Record make_record(uint64_t offset, const RecordHeader& header) const;
  void append_padding(Epoch epoch, uint64_t record_size);
  Record link_record(RecordHeader header);

  MutableByteSpan memory_;
  JournalPosition head_;
  JournalPosition tail_;
};

}  // namespace pairstore
