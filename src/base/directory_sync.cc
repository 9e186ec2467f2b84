#include "base/directory_sync.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace pairstore {
namespace {

// Returns 0 or an errno value.
int sync_directory(const std::filesystem::path& path) {
  const int directory = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return errno;
  const int error_number = fsync(directory) == 0 ? 0 : errno;
  close(directory);
  return error_number;
}

dev_t get_device(const std::filesystem::path& path) {
  struct stat attributes{};
  return stat(path.c_str(), &attributes) == 0 ? attributes.st_dev : 0;
}

}  // namespace

Status sync_parent_directories(const std::string& path) {
  std::error_code error;
  std::filesystem::path directory = std::filesystem::canonical(path, error).parent_path();
  if (!error) error.assign(sync_directory(directory), std::generic_category());
  const dev_t device = get_device(directory);
  while (!error && directory.has_relative_path() && get_device(directory.parent_path()) == device) {
    directory = directory.parent_path();
    // This process has created nothing in a directory that it cannot modify.
    if (access(directory.c_str(), R_OK | W_OK) != 0) break;
    error.assign(sync_directory(directory), std::generic_category());
  }
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot sync the directories of {}: {}", path,
                    error.message());
}

}  // namespace pairstore
