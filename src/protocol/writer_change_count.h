// The layout of proto::VolumeAccess.writer_change_count.
//
// Its lower 32 bits are the claim generation, which rises when another writer takes the claim. From
// feature level 4, the upper 32 bits count the boots that have joined the volume while it was
// shared, and from level 5 also the writable mappings after the first of them.
//
// Such a mapping may follow an unmapping, which fences its host's clients even if their gateway was
// not running. At level 4 it therefore raises the claim generation. From level 5 it raises only the
// one that its own host sees, by taking the upper count as its Mapping.generation.
#pragma once

#include <cstdint>

namespace pairstore {

inline constexpr uint64_t kSharedWriterIncrement = uint64_t{1} << 32;

inline uint32_t get_claim_generation(uint64_t change_count) {
  return static_cast<uint32_t>(change_count % kSharedWriterIncrement);
}

inline uint32_t get_shared_writer_count(uint64_t change_count) {
  return static_cast<uint32_t>(change_count / kSharedWriterIncrement);
}

}  // namespace pairstore
