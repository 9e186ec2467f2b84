#include <algorithm>

#include "store/stripes/segment_array.h"

namespace pairstore {
namespace {

// Narrower descriptors are padded, so those of three shelves keep the size that level 4 expects.
constexpr size_t kMinStoredColumnCount = kQuorumShelfCount * kMaxColumnsPerShelf;

constexpr size_t get_stored_descriptor_size(size_t column_count) {
  return offsetof(SegmentDescriptor, columns) +
         (std::max(column_count, kMinStoredColumnCount) * sizeof(SegmentColumn));
}
static_assert(get_stored_descriptor_size(0) == 96);

}  // namespace

ByteSpan view_stored_descriptor(const SegmentDescriptor& descriptor) {
  return view_struct_bytes(descriptor).first(get_stored_descriptor_size(descriptor.column_count));
}

std::optional<SegmentDescriptor> consume_stored_descriptor(ByteSpan& input) {
  if (input.size() < get_stored_descriptor_size(0)) return std::nullopt;
  SegmentDescriptor descriptor{};
  std::memcpy(&descriptor, input.data(), offsetof(SegmentDescriptor, columns));
  const size_t size = get_stored_descriptor_size(descriptor.column_count);
  if (descriptor.column_count > kMaxColumnCount || input.size() < size) return std::nullopt;
  std::memcpy(&descriptor, input.data(), size);
  input = input.subspan(size);
  return descriptor;
}

}  // namespace pairstore
