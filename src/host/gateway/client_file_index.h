// The client files of this user's gateways that record a default export, in any directory. The
// index is a directory of symbolic links in /dev/shm. Without it, each function does nothing.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

namespace pairstore {

// Returns nullopt unless the directory exists and belongs to this user.
std::optional<std::filesystem::path> create_index_directory();

// Adds path to the index, or removes it.
void set_client_file_indexed(const std::filesystem::path& path, bool is_indexed);

// Also removes the entries whose directory no longer exists.
std::vector<std::filesystem::path> list_indexed_client_files();

}  // namespace pairstore
