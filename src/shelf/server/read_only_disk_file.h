#pragma once

#include "runtime/runtime.h"

namespace pairstore {

[[nodiscard]] bool is_disk_file_present(const std::string& path);

// Opens an existing disk file and never changes it. Writes are kept in memory, where later reads
// see them, so the caller must limit them to labels. The file cannot grow or shrink.
Result<std::unique_ptr<DiskFile>> open_read_only_disk_file(Runtime& runtime,
                                                           const std::string& path);
// Gives an open file the same properties.
std::unique_ptr<DiskFile> make_read_only_disk_file(Clock& clock, std::unique_ptr<DiskFile> file);

}  // namespace pairstore
