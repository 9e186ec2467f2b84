#pragma once

#include <memory>

#include "protocol/api/json.h"

namespace spdlog {
class logger;  // NOLINT(readability-identifier-naming)
}

namespace pairstore {

// Appends JSON lines to DIRECTORY/audit.log, which is rotated by size. Thread-safe.
class AuditLog {
 public:
  static Result<AuditLog> open(const std::string& directory);

  // Adds the time to record, and masks anything that looks like a token.
  void append_record(const Json& record) const;

 private:
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace pairstore
