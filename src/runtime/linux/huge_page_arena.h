#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace pairstore {

// Physically contiguous memory for direct I/O. A transfer from it takes one descriptor of a
// device's queue instead of one per page, so a few large writes do not fill that queue. Memory is
// freed only by the destructor.
class HugePageArena {
 public:
  // Faults in size bytes if the arena is empty. A fault can take milliseconds in a VM.
  void reserve_bytes(size_t size);
  // size is a multiple of kBlockSize.
  std::byte* allocate_bytes(size_t size);

 private:
  struct Chunk {
    std::unique_ptr<std::byte, void (*)(void*)> memory;
    MutableByteSpan unused_bytes;
  };

  Chunk& add_chunk(size_t min_size);

  std::vector<Chunk> chunks_;
};

}  // namespace pairstore
