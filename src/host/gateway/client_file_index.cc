#include "host/gateway/client_file_index.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "protocol/writer_identity.h"

namespace pairstore {

std::optional<std::filesystem::path> create_index_directory() {
  const std::string path = fmt::format("/dev/shm/pairstore-clients-{}", geteuid());
  mkdir(path.c_str(), S_IRWXU);
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0 || !S_ISDIR(attributes.st_mode) ||
      attributes.st_uid != geteuid()) {
    return std::nullopt;
  }
  return path;
}

void set_client_file_indexed(const std::filesystem::path& path, bool is_indexed) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::absolute(path, error);
  const auto directory = create_index_directory();
  if (error || !directory) return;
  const auto link = *directory / fmt::format("{:016x}", derive_writer_id(target.string()));
  if (is_indexed) {
    std::filesystem::create_symlink(target, link, error);
  } else {
    std::filesystem::remove(link, error);
  }
}

std::vector<std::filesystem::path> list_indexed_client_files() {
  std::vector<std::filesystem::path> paths;
  const auto directory = create_index_directory();
  if (!directory) return paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(*directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code link_error;
    std::filesystem::path target = std::filesystem::read_symlink(*entry, link_error);
    if (link_error) continue;
    if (std::filesystem::exists(target.parent_path(), link_error)) {
      paths.push_back(std::move(target));
    } else if (!link_error) {
      std::filesystem::remove(*entry, link_error);
    }
  }
  return paths;
}

}  // namespace pairstore
