#pragma once

#include <string>

#include "base/error.h"

namespace pairstore {

// Atomically replaces path with a file of mode 0600.
Status write_private_file(const std::string& path, std::string_view contents);

}  // namespace pairstore
