#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace pairstore {

// An identity that is never reused (RFC 9562). The default value, nil, means none.
struct Uuid {
  // Returns a version 4 UUID, given two results of Runtime::generate_random().
  static Uuid from_random(uint64_t first_word, uint64_t second_word);
  // Decodes a protobuf bytes field. An empty field is nil, and another size than 16 is nullopt.
  static std::optional<Uuid> from_bytes(std::string_view field);
  // Accepts the canonical form, in either letter case.
  static std::optional<Uuid> from_text(std::string_view text);

  [[nodiscard]] bool is_nil() const { return *this == Uuid(); }
  // Encodes a protobuf bytes field, which is empty for nil.
  [[nodiscard]] std::string to_bytes() const;
  [[nodiscard]] std::string to_text() const;

  auto operator<=>(const Uuid&) const = default;

  std::array<uint8_t, 16> octets{};
};

}  // namespace pairstore
