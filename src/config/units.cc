#include "config/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

namespace pairstore {
namespace {

constexpr std::string_view kSizeUnits = "KMGTP";

// Returns nullopt unless unit is "", "B", or a letter of kSizeUnits followed by "", "B" or "IB".
std::optional<uint64_t> get_unit_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "B") return 1;
  const size_t index = kSizeUnits.find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (index == std::string_view::npos ||
      (!suffix.empty() && suffix != "B" && suffix != "I" && suffix != "IB")) {
    return std::nullopt;
  }
  return kKiB << (10 * index);
}

bool is_host_character(char character) {
  return absl::ascii_isalnum(character) || std::string_view(".-_:%").contains(character);
}

}  // namespace

Result<uint64_t> parse_count(std::string_view text) {
  int64_t count = 0;
  if (absl::SimpleAtoi(std::string(text), &count) && count > 0) return count;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not valid; use a positive integer", text);
}

Result<uint64_t> parse_size(std::string_view text) {
  long double number = 0;  // Represents every 64-bit integer exactly.
  const auto [unit_start, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  std::string unit = absl::AsciiStrToUpper(std::string(unit_start, text.end()));
  absl::StripAsciiWhitespace(&unit);
  const auto multiplier = get_unit_multiplier(unit);
  if (error != std::errc() || !absl::ascii_isdigit(text.front()) || !multiplier) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a size; use a number with K, M, G or T, such as 256M", text);
  }
  const long double size_bytes = number * static_cast<long double>(*multiplier);
  if (size_bytes > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "size '{}' is too large; the limit is 8191P",
                      text);
  }
  if (size_bytes != std::floor(size_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size '{}' is not a whole number of bytes; use a smaller unit", text);
  }
  return static_cast<uint64_t>(size_bytes);
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  if (text.size() > 2 && (text.ends_with("/s") || text.ends_with("/S"))) text.remove_suffix(2);
  return parse_size(text);
}

std::string format_size(uint64_t size_bytes) {
  std::string unit;
  for (const char next_unit : kSizeUnits) {
    if (size_bytes == 0 || size_bytes % kKiB != 0) break;
    size_bytes /= kKiB;
    unit = next_unit;
  }
  return fmt::format("{}{}", size_bytes, unit);
}

std::string format_rounded_size(uint64_t size_bytes) {
  auto value = static_cast<double>(size_bytes);
  std::string unit;
  for (const char next_unit : kSizeUnits) {
    if (value < kKiB) break;
    value /= kKiB;
    unit = next_unit;
  }
  return fmt::format("{:g}{}", std::round(value * 10) / 10, unit);
}

Result<Duration> parse_duration(std::string_view text) {
  // Keeps sums of time points and durations far from overflow.
  constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365);
  std::string normalized = absl::AsciiStrToLower(std::string(text));
  // One space is allowed between the number and its unit.
  const size_t space = normalized.find(' ');
  if (space != std::string::npos && absl::ascii_isalpha(normalized[space + 1])) {
    normalized.erase(space, 1);
  }
  // Abseil has no unit for days, so leading days are parsed as hours.
  const size_t days_end = normalized.find('d');
  const bool has_days = days_end != std::string::npos;
  const std::string days_text = has_days ? normalized.substr(0, days_end) + "h" : "0";
  if (has_days) normalized = "0h" + normalized.substr(days_end + 1);
  absl::Duration days;
  absl::Duration duration;
  const bool is_valid = std::ranges::count_if(days_text, absl::ascii_isalpha) <= 1 &&
                        absl::ParseDuration(days_text, &days) &&
                        absl::ParseDuration(normalized, &duration);
  duration += 24 * days;
  if (!is_valid || days < absl::ZeroDuration() || duration < absl::ZeroDuration() ||
      duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a duration between 0 and {}; use a number with ms, s, m, h "
                      "or d, such as 350ms",
                      text, absl::FormatDuration(kMaxDuration));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

Result<std::string> parse_host(std::string_view text) {
  const bool needs_brackets = std::ranges::count(text, ':') > 1 && !text.starts_with('[');
  const Result<Address> address =
      parse_address(needs_brackets ? fmt::format("[{}]:1", text) : fmt::format("{}:1", text));
  if (address && !text.empty()) return address->host;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a machine; give a host name or an IP address, without a port",
                    text);
}

Result<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  const bool has_colon = colon != std::string_view::npos;
  std::string_view host = has_colon ? text.substr(0, colon) : "";
  const std::string port_text(has_colon ? text.substr(colon + 1) : text);
  const bool is_bracketed = host.size() > 2 && host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (!absl::SimpleAtoi(port_text, &port) || port == 0 || port > UINT16_MAX ||
      host.contains(':') != is_bracketed || !std::ranges::all_of(host, is_host_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not an address; use HOST:PORT, [IPV6]:PORT or :PORT with a port "
                      "from 1 to 65535",
                      text);
  }
  return Address{std::string(host.empty() ? "127.0.0.1" : host), static_cast<uint16_t>(port)};
}

}  // namespace pairstore
