#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace pairstore::record_check {

// Bytes with integer fields, each of which a specification gives as an offset and a size.
struct MessageBytes : std::vector<uint8_t> {
  explicit MessageBytes(size_t size = 0) : vector(size) {}

  MessageBytes& put_little(size_t offset, size_t size, uint64_t value) {
    for (size_t index = 0; index < size; ++index) at(offset + index) = value >> (8 * index);
    return *this;
  }
  MessageBytes& put_big(size_t offset, size_t size, uint64_t value) {
    for (size_t index = 0; index < size; ++index)
      at(offset + size - 1 - index) = value >> (8 * index);
    return *this;
  }
  MessageBytes& put_byte(size_t offset, uint8_t value) { return put_little(offset, 1, value); }
  // Extends the message if necessary.
  MessageBytes& put_text(size_t offset, std::string_view text) {
    resize(std::max(size(), offset + text.size()));
    std::ranges::copy(text, data() + offset);
    return *this;
  }

  [[nodiscard]] uint64_t get_little(size_t offset, size_t size) const {
    uint64_t value = 0;
    for (size_t index = size; index-- > 0;) value = value << 8 | at(offset + index);
    return value;
  }
  [[nodiscard]] uint64_t get_big(size_t offset, size_t size) const {
    uint64_t value = 0;
    for (size_t index = 0; index < size; ++index) value = value << 8 | at(offset + index);
    return value;
  }
  [[nodiscard]] std::span<const uint8_t> get_suffix(size_t offset) const {
    return std::span(*this).subspan(offset);
  }
};

}  // namespace pairstore::record_check
