// The layout of proto::VolumeAccess.writer_change_count. From feature level 4, its upper 32 bits
// count the boots that have joined the volume while it was shared. The lower 32 bits count the
// changes of the claim, and the writable mappings that were added after the first such join.
#pragma once

#include <cstdint>

namespace pairstore {

inline constexpr uint64_t kSharedWriterIncrement = uint64_t{1} << 32;

inline bool has_counted_shared_writer(uint64_t change_count) {
  return change_count >= kSharedWriterIncrement;
}

// False if the counts show that only writers of the shared volume have come or gone between them.
inline bool may_write_access_have_changed(uint64_t earlier_count, uint64_t current_count) {
  return !has_counted_shared_writer(earlier_count) ||
         earlier_count % kSharedWriterIncrement != current_count % kSharedWriterIncrement;
}

}  // namespace pairstore
