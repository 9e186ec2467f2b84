// The encodings in which editors and shells save a one-line secret.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pairstore {

// Returns the visible characters of a file: without a leading UTF-8 byte order mark, converted from
// UTF-16 if that has only ASCII characters, and without surrounding whitespace.
std::string decode_secret_text(std::string_view contents);

// Returns the contents of the usual files with a byte order mark that decode to text.
std::vector<std::string> list_marked_encodings(std::string_view text);

}  // namespace pairstore
