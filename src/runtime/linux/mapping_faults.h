// A store into a shared file mapping raises SIGBUS if the file system cannot allocate its page, or
// if the file has been truncated. This prevents that where possible, and otherwise reports it.
#pragma once

#include "base/bytes.h"
#include "base/error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Allocates the range, so that stores to it need no more space. On a copy-on-write file system,
// where that cannot be guaranteed, fails unless there is room to write the whole file again.
Status allocate_mapped_range(const FileDescriptor& file, const std::string& path, uint64_t offset,
                             size_t length);

// While it exists, SIGBUS at an address of the mapping ends the process with exit status 1 and a
// message that names the file. No reply depends on the failed store, so the partner can take over.
class MappingFaultReporter {
 public:
  MappingFaultReporter(const std::string& path, ByteSpan mapping);
  MappingFaultReporter(const MappingFaultReporter&) = delete;
  MappingFaultReporter& operator=(const MappingFaultReporter&) = delete;
  ~MappingFaultReporter();

  // Safe in a signal handler.
  void exit_if_mapped(const void* address) const;

 private:
  std::string message_;
  ByteSpan mapping_;
};

}  // namespace pairstore
