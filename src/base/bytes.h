#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace pairstore {

static_assert(std::endian::native == std::endian::little, "all fixed layouts are little-endian");

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

// A buffer that, unlike Bytes, does not spend time on zeroing its memory.
class UninitializedBytes {
 public:
  explicit UninitializedBytes(size_t size)
      : data_(size == 0 ? nullptr : std::make_unique_for_overwrite<Array>(size)), size_(size) {}

  [[nodiscard]] MutableByteSpan get_bytes() const { return {data_.get(), size_}; }

 private:
  using Array = std::byte[];  // NOLINT(*-avoid-c-arrays)

  std::unique_ptr<Array> data_;
  size_t size_;
};

// A struct without padding, whose memory representation is its wire or disk format.
template <typename T>
concept FixedLayout = std::has_unique_object_representations_v<T>;

template <FixedLayout T>
ByteSpan view_struct_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Removes a T from the front of input. Returns nullopt if input is shorter than a T.
template <FixedLayout T>
std::optional<T> consume_struct(ByteSpan& input) {
  if (input.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(static_cast<void*>(&value), input.data(), sizeof(T));
  input = input.subspan(sizeof(T));
  return value;
}

inline ByteSpan view_as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view view_as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

// Copies source to the start of destination. With g++ 12, std::ranges::copy does so byte by byte.
inline void copy_into(MutableByteSpan destination, ByteSpan source) {
  std::copy_n(source.data(), source.size(), destination.data());
}

void append_bytes(Bytes& destination, ByteSpan source);

size_t get_total_size(std::span<const ByteSpan> parts);
Bytes concatenate_bytes(std::span<const ByteSpan> parts);
bool is_all_zero(ByteSpan bytes);

}  // namespace pairstore
