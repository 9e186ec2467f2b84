#include "base/uuid.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace pairstore {

Uuid Uuid::from_random(uint64_t first_word, uint64_t second_word) {
  Uuid uuid{std::bit_cast<decltype(octets)>(std::array{first_word, second_word})};
  uuid.octets[6] = (uuid.octets[6] & 0x0f) | 0x40;  // Version.
  uuid.octets[8] = (uuid.octets[8] & 0x3f) | 0x80;  // Variant.
  return uuid;
}

std::optional<Uuid> Uuid::from_bytes(std::string_view field) {
  Uuid uuid;
  if (!field.empty() && field.size() != uuid.octets.size()) return std::nullopt;
  std::ranges::copy(field, uuid.octets.begin());
  return uuid;
}

std::optional<Uuid> Uuid::from_text(std::string_view text) {
  const std::string lowercase_text = absl::AsciiStrToLower(std::string(text));
  const auto uuid =
      from_bytes(absl::HexStringToBytes(absl::StrReplaceAll(lowercase_text, {{"-", ""}})));
  return uuid && uuid->to_text() == lowercase_text ? uuid : std::nullopt;
}

std::string Uuid::to_bytes() const {
  return is_nil() ? std::string() : std::string(octets.begin(), octets.end());
}

std::string Uuid::to_text() const {
  std::string text = fmt::format("{:02x}", fmt::join(octets, ""));
  for (const size_t hyphen_index : {8, 13, 18, 23}) text.insert(hyphen_index, 1, '-');
  return text;
}

}  // namespace pairstore
