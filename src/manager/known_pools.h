#pragma once

#include <mutex>
#include <set>
#include <string>

namespace pairstore {

// The pools that have ever answered this manager, as empty files in its directory. They are the
// only evidence of a pool if etcd is empty and the pool's nodes have not mounted their file
// systems. Thread-safe.
class KnownPools {
 public:
  // With an empty manager_directory, no pool is known.
  explicit KnownPools(std::string manager_directory) : directory_(std::move(manager_directory)) {}

  // After a failure to write the file, the next call tries again.
  void add_pool(const std::string& pool_name);
  [[nodiscard]] bool contains_pool(const std::string& pool_name) const;

 private:
  [[nodiscard]] std::string make_path(const std::string& pool_name) const;

  const std::string directory_;
  std::mutex mutex_;
  std::set<std::string> added_names_;
};

}  // namespace pairstore
