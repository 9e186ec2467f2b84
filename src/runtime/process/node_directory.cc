#include "runtime/process/node_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "runtime/linux/files.h"

namespace pairstore {
namespace {

Result<FileDescriptor> open_and_lock(const std::string& path, int open_flags, Duration timeout) {
  FileDescriptor file(open(path.c_str(), open_flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_errno_error("open", path);
  if (auto locked = wait_for_file_lock(file, path, timeout); !locked) return forward_error(locked);
  return file;
}

}  // namespace

Status create_private_directory(const std::string& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError,
                      "cannot create directory {}: {}; check `directory` in the cluster file", path,
                      error.message());
  }
  return {};
}

Result<FileDescriptor> lock_directory(const std::string& path, Duration timeout) {
  if (const Status created = create_private_directory(path); !created)
    return forward_error(created);
  return open_and_lock(path, O_RDONLY | O_DIRECTORY, timeout);
}

Result<FileDescriptor> lock_file(const std::string& path, Duration timeout) {
  return open_and_lock(path, O_RDWR | O_CREAT, timeout);
}

Status write_pid_file(const std::string& path) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, getpid());
  std::ofstream file(temporary_path);
  file << getpid() << '\n';
  file.close();
  if (file && rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  auto error = make_errno_error("write the pid file", path);
  unlink(temporary_path.c_str());
  return error;
}

Result<FaultMarkers> read_fault_markers(const std::string& node_directory) {
  const std::filesystem::path directory(node_directory);
  FaultMarkers markers{.is_link_cut = access((directory / kLinkCutMarkerName).c_str(), F_OK) == 0};
  const std::filesystem::path limit_path = directory / kWriteLimitMarkerName;
  std::string limit;
  if (std::getline(std::ifstream(limit_path), limit) &&
      !absl::SimpleAtoi(limit, &markers.write_limit_bytes_per_second)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} holds '{}' instead of a number of bytes per second; correct or remove it",
                      limit_path.string(), limit);
  }
  return markers;
}

}  // namespace pairstore
