#include "fuzz/fuzz_target.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>

#include "base/error.h"

namespace pairstore::fuzz {
namespace {

void write_seeds(std::string_view directory) {
  size_t seed_index = 0;
  for (const Seed& seed : make_seeds()) {
    std::ofstream file(fmt::format("{}/seed{}", directory, seed_index++));
    for (const Bytes& message : seed) {
      const auto length = static_cast<uint16_t>(message.size());
      file << view_as_text(view_struct_bytes(length)) << view_as_text(message);
    }
    PAIRSTORE_CHECK(file.flush());
  }
}

std::vector<ByteSpan> split_messages(ByteSpan input) {
  std::vector<ByteSpan> messages;
  while (const auto length = consume_struct<uint16_t>(input)) {
    messages.push_back(input.first(std::min<size_t>(*length, input.size())));
    input = input.subspan(messages.back().size());
  }
  return messages;
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  spdlog::set_level(spdlog::level::off);
  if (const char* directory = std::getenv("PAIRSTORE_FUZZ_SEED_DIRECTORY")) write_seeds(directory);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  run_target(split_messages(std::as_bytes(std::span(data, size))));
  return 0;
}

}  // namespace pairstore::fuzz
