#include "config/private_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/directory_sync.h"

namespace pairstore {

Status write_private_file(const std::string& path, std::string_view contents) {
  std::string temporary_path = path + ".XXXXXX";
  const int file = mkostemp(temporary_path.data(), O_CLOEXEC);
  Status status;
  if (file < 0 || write(file, contents.data(), contents.size()) != std::ssize(contents) ||
      fsync(file) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    status = make_error(ErrorCode::kIoError, "cannot write {}: {}", path,
                        std::generic_category().message(errno));
    unlink(temporary_path.c_str());
  }
  if (file >= 0) close(file);
  return status ? sync_parent_directories(path) : status;
}

}  // namespace pairstore
