#pragma once

#include <string>

#include "base/error.h"

namespace pairstore {

// Makes the directory entries that lead to the existing file at path survive a power loss. Any of
// its ancestors in the same file system may be new.
Status sync_parent_directories(const std::string& path);

}  // namespace pairstore
