#pragma once

#include <string>

#include "base/error.h"

namespace pairstore {

// Gives the file at path the content text, atomically with respect to the death of this process.
// The file may have further empty lines at its end. Succeeds without a file if the directory has
// been removed, because no outdated content remains then.
Status write_client_file(const std::string& path, const std::string& text);

}  // namespace pairstore
