#include "host/nbd/block_status.h"

#include <algorithm>

#include "protocol/host_protocol.h"

namespace pairstore::nbd {

uint32_t get_mapped_length(const RequestHeader& request) {
  return std::min(request.length.get(), kMaxMapSize);
}

size_t get_max_block_status_size(const RequestHeader& request) {
  return ((get_mapped_length(request) / kBlockSize) + 2) * sizeof(BlockDescriptor);
}

Bytes encode_block_status(const RequestHeader& request, const proto::AllocationMap& map) {
  Bytes descriptors;
  uint64_t offset = request.offset.get();
  const uint64_t end_offset = std::clamp(map.hole_end_offset(), offset + get_mapped_length(request),
                                         offset + request.length.get());
  const auto describe_up_to = [&](uint64_t next_offset, uint32_t state) {
    const uint64_t length = std::clamp(next_offset, offset, end_offset) - offset;
    if (length == 0) return;
    append_bytes(descriptors, view_struct_bytes(BlockDescriptor{.length = length, .state = state}));
    offset += length;
  };
  for (const auto& extent : map.extents()) {
    describe_up_to(extent.offset(), kStateHole | kStateZero);
    describe_up_to(extent.offset() + extent.length(), 0);
  }
  describe_up_to(end_offset, kStateHole | kStateZero);
  if ((request.flags.get() & kCommandRequestOne) != 0) descriptors.resize(sizeof(BlockDescriptor));
  return descriptors;
}

}  // namespace pairstore::nbd
