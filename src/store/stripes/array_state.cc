#include "store/stripes/array_state.h"

#include "protocol/frame.h"
#include "protocol/log_store.pb.h"

namespace pairstore::stripes {
namespace {

constexpr uint32_t kStateFormatVersion = 2;

// Followed by one DiskRecord per disk.
struct StateHeader {
  uint32_t format_version = kStateFormatVersion;
  Geometry geometry;
  ScrubRecord scrub;
};
static_assert(FixedLayout<StateHeader> && sizeof(StateHeader) == 48);

}  // namespace

std::string encode_array_state(const ArrayState& state) {
  const StateHeader header{.geometry = state.geometry, .scrub = state.scrub};
  std::string encoded(view_as_text(view_struct_bytes(header)));
  for (const DiskRecord& record : state.disks) encoded += view_as_text(view_struct_bytes(record));
  return encoded;
}

Result<ArrayState> decode_array_state(std::string_view encoded) {
  ByteSpan input = view_as_bytes(encoded);
  const StateHeader header =
      consume_struct<StateHeader>(input).value_or(StateHeader{.format_version = 0});
  const size_t record_size =
      header.format_version == 1 ? offsetof(DiskRecord, write_generation) : sizeof(DiskRecord);
  if (header.format_version == 0 || header.format_version > kStateFormatVersion ||
      input.size() % record_size != 0) {
    return make_error(ErrorCode::kCorruption,
                      "the disk table of {} bytes is not in format version 1 to {}", encoded.size(),
                      kStateFormatVersion);
  }
  ArrayState state{.geometry = header.geometry, .scrub = header.scrub};
  for (; !input.empty(); input = input.subspan(record_size)) {
    std::array<std::byte, sizeof(DiskRecord)> padded{};
    std::ranges::copy(input.first(record_size), padded.begin());
    state.disks.push_back(std::bit_cast<DiskRecord>(padded));
  }
  return state;
}

ArrayState extract_array_state(std::string_view store_root) {
  const auto root = parse_message<proto::StoreRoot>(view_as_bytes(store_root));
  return decode_array_state(root ? root->array_state() : "").value_or(ArrayState());
}

}  // namespace pairstore::stripes
