#include "host/gateway/client_file_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <utility>

#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {
namespace {

// A signal does not interrupt a write within one page.
constexpr size_t kMaxOverwriteSize = 4096;

// Unlike a rename, this needs no free space and starts no disk I/O. Returns false if it has failed.
bool overwrite_small_file(const std::string& path, const std::string& text) {
  if (text.size() > kMaxOverwriteSize) return false;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat attributes{};
  if (fstat(file.get(), &attributes) != 0 || !S_ISREG(attributes.st_mode) ||
      attributes.st_uid != geteuid() || attributes.st_nlink != 1 ||
      std::cmp_greater(attributes.st_size, kMaxOverwriteSize)) {
    return false;
  }
  std::string padded_text = text;
  padded_text.resize(std::max(text.size(), static_cast<size_t>(attributes.st_size)), '\n');
  if (std::cmp_not_equal(pwrite(file.get(), padded_text.data(), padded_text.size(), 0),
                         padded_text.size())) {
    return false;
  }
  return padded_text.size() == text.size() ||
         ftruncate(file.get(), static_cast<off_t>(text.size())) == 0;
}

}  // namespace

Status write_client_file(const std::string& path, const std::string& text) {
  if (overwrite_small_file(path, text)) return {};
  const std::string temporary_path = path + ".new";
  std::remove(temporary_path.c_str());
  // The mode "x" refuses a symbolic link that another user has placed in a shared directory.
  std::FILE* file = std::fopen(temporary_path.c_str(), "wxe");
  if (file == nullptr && errno == ENOENT) return {};
  if (file == nullptr) return make_errno_error("create", temporary_path);
  const bool is_written = std::fputs(text.c_str(), file) >= 0;
  if (std::fclose(file) != 0 || !is_written ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("write", path);
  }
  return {};
}

}  // namespace pairstore
