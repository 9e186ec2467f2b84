#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/error.h"

namespace pairstore {

// The version of each revocation, by the name of its token.
using TokenRevocations = std::map<std::string, uint64_t>;

// The revocations that this manager has seen, in a file of its directory. They refuse a token while
// etcd has lost its revocation or is down, and the pools that answer have missed it. Thread-safe.
class KnownRevocations {
 public:
  // With an empty manager_directory, they are only in memory.
  explicit KnownRevocations(const std::string& manager_directory);

  // They apply even after a failure to write the file. The next call then tries again.
  Status add_revocations(const TokenRevocations& revocations);
  [[nodiscard]] TokenRevocations list_revocations() const;
  // True if the token token_name has been revoked since its record had record_version.
  [[nodiscard]] bool is_revoked(const std::string& token_name, uint64_t record_version) const;

 private:
  const std::string path_;
  std::mutex file_mutex_;  // Also guards is_file_current_.
  bool is_file_current_ = true;
  mutable std::mutex mutex_;
  TokenRevocations revocations_;
};

}  // namespace pairstore
