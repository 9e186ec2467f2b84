#pragma once

#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace pairstore {

// Encodes a value for two adjacent disk slots that are written alternately, so that a torn write
// leaves the previous value intact. Does no I/O. docs/formats/shelf.md has the layout.
class SlotPair {
 public:
  using Magic = std::array<char, 8>;

  struct Write {
    uint64_t offset;  // From the start of the first slot.
    Bytes blocks;
  };

  SlotPair(Magic magic, size_t slot_size) : magic_(magic), slot_size_(slot_size) {}

  // Returns the newest intact value in slots, or nullopt if no write ever completed.
  Result<std::optional<ByteSpan>> load_value(ByteSpan slots);

  // Targets the same slot until commit_write() reports that the write is durable.
  [[nodiscard]] Write prepare_write(ByteSpan value) const;
  void commit_write() { ++next_sequence_; }

 private:
  Magic magic_;
  size_t slot_size_;
  uint64_t next_sequence_ = 0;
};

}  // namespace pairstore
