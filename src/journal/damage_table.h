#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/sector_checksum.h"
#include "base/types.h"

namespace pairstore {

// The unit of damage and repair: part of a header, one sector of a write, or any other payload.
struct ChecksummedRange {
  uint64_t offset;  // In the journal.
  uint32_t size;
  uint32_t crc;
  uint32_t prefix_crc = 0;  // What the computation of crc starts from.

  [[nodiscard]] uint64_t get_end_offset() const { return offset + size; }
  [[nodiscard]] bool is_content_correct(ByteSpan bytes) const {
    return is_checksum_correct(bytes, crc, prefix_crc);
  }
};

// The damaged ranges of a journal ring that await repair, and the reads that wait for them.
class DamageTable {
 public:
  // Receives the range's correct bytes, or kIoError if no copy has them.
  using RepairCallback = Callback<const Result<ByteSpan>&>;

  // Drops all ranges and their callbacks. on_damage is called for each later report, or is null.
  void reset(Callback<> on_damage);

  // on_repair never runs inside the call.
  void report_damage(const ChecksummedRange& range, RepairCallback on_repair = nullptr);
  // Removes the range and runs its callbacks.
  void resolve_damage(uint64_t offset, const Result<ByteSpan>& result);

  [[nodiscard]] size_t get_range_count() const { return entries_.size(); }
  // Returns the first range at or after begin_offset, and the later ones that start within
  // max_distance bytes of it, before the next multiple of lap_size.
  [[nodiscard]] std::vector<ChecksummedRange> list_nearby_ranges(uint64_t begin_offset,
                                                                 uint64_t max_distance,
                                                                 uint64_t lap_size) const;

  // Since the process started.
  struct Counters {
    uint64_t repaired_range_count = 0;
    uint64_t lost_range_count = 0;
  };
  [[nodiscard]] Counters& get_counters() { return counters_; }

 private:
  struct Entry {
    ChecksummedRange range;
    std::vector<RepairCallback> callbacks;
  };

  std::map<uint64_t, Entry> entries_;  // By offset.
  Callback<> on_damage_;
  Counters counters_;
};

}  // namespace pairstore
