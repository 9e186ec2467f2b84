#include "manager/known_pools.h"

#include <filesystem>

#include "config/private_file.h"

namespace pairstore {

void KnownPools::add_pool(const std::string& pool_name) {
  if (const std::scoped_lock lock(mutex_);
      directory_.empty() || !added_names_.insert(pool_name).second) {
    return;
  }
  if (contains_pool(pool_name) || write_private_file(make_path(pool_name), "")) return;
  const std::scoped_lock lock(mutex_);
  added_names_.erase(pool_name);
}

bool KnownPools::contains_pool(const std::string& pool_name) const {
  std::error_code error;
  return !directory_.empty() && std::filesystem::exists(make_path(pool_name), error);
}

std::string KnownPools::make_path(const std::string& pool_name) const {
  return fmt::format("{}/{}.known", directory_, pool_name);
}

}  // namespace pairstore
