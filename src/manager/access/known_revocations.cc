#include "manager/access/known_revocations.h"

#include <fstream>

#include "config/private_file.h"

namespace pairstore {

KnownRevocations::KnownRevocations(const std::string& manager_directory)
    : path_(manager_directory.empty() ? "" : manager_directory + "/revoked-tokens") {
  std::ifstream file(path_);
  uint64_t version = 0;
  for (std::string name; file >> name >> version;) revocations_[name] = version;
}

Status KnownRevocations::add_revocations(const TokenRevocations& revocations) {
  const std::scoped_lock file_lock(file_mutex_);
  for (const auto& [name, version] : revocations) {
    const std::scoped_lock lock(mutex_);
    if (version <= revocations_[name]) continue;
    revocations_[name] = version;
    is_file_current_ = false;
  }
  if (is_file_current_ || path_.empty()) return {};
  std::string text;
  for (const auto& [name, version] : list_revocations()) {
    text += fmt::format("{} {}\n", name, version);
  }
  Status status = write_private_file(path_, text);
  is_file_current_ = status.has_value();
  return status;
}

TokenRevocations KnownRevocations::list_revocations() const {
  const std::scoped_lock lock(mutex_);
  return revocations_;
}

bool KnownRevocations::is_revoked(const std::string& token_name, uint64_t record_version) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = revocations_.find(token_name);
  return entry != revocations_.end() && entry->second > record_version;
}

}  // namespace pairstore
