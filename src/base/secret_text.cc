#include "base/secret_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

namespace pairstore {
namespace {

constexpr const char* kUtf8Mark = "\xEF\xBB\xBF";
constexpr const char* kUtf16Mark = "\xFF\xFE";  // Little-endian, as PowerShell writes it.

std::string encode_utf16(const std::string& ascii_text) {
  std::string contents = kUtf16Mark;
  for (const char character : ascii_text) contents += {character, '\0'};
  return contents;
}

}  // namespace

std::string decode_secret_text(std::string_view contents) {
  std::string ascii_text;
  for (size_t index = 2; index < contents.size(); index += 2) {
    if (absl::ascii_isascii(contents[index])) ascii_text += contents[index];
  }
  const std::string text =
      encode_utf16(ascii_text) == contents ? ascii_text : std::string(contents);
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text, kUtf8Mark)));
}

std::vector<std::string> list_marked_encodings(std::string_view text) {
  const std::string line(text);
  return {kUtf8Mark + line, encode_utf16(line), encode_utf16(line + "\n"),
          encode_utf16(line + "\r\n")};
}

}  // namespace pairstore
