// The interface between libFuzzer and a fuzz target. An input is a sequence of messages, each
// preceded by its 16-bit length.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace pairstore::fuzz {

using Seed = std::vector<Bytes>;

// Each target defines these two. run_target aborts if the code under test misbehaves.
void run_target(std::span<const ByteSpan> messages);
std::vector<Seed> make_seeds();

template <FixedLayout Header>
Bytes make_message(const Header& header, std::string_view payload = {}) {
  Bytes message = copy_bytes(view_struct_bytes(header));
  append_bytes(message, view_as_bytes(payload));
  return message;
}

}  // namespace pairstore::fuzz
