#pragma once

#include <absl/time/time.h>

#include <memory>

#include "base/types.h"
#include "protocol/api/json.h"

namespace pairstore {

inline constexpr size_t kRotatedAuditFileCount = 20;
// Above that of any record. An API request has at most 64 KiB, which JSON can escape.
inline constexpr size_t kMaxAuditLineSize = kMiB;

// Returns a record's member "time". The order of two results is that of their times.
std::string format_audit_time(absl::Time time);

// Overwrites whatever looks like a token. A user can give a token where its name belongs.
std::string mask_tokens(std::string text);

// Appends JSON lines to DIRECTORY/audit.log, which is rotated by size. Thread-safe.
class AuditLog {
 public:
  static Result<AuditLog> open(const std::string& directory);

  // Adds the time to record, and masks anything that looks like a token. A record that cannot be
  // written is counted, and the count precedes the next one that can.
  void append_record(const Json& record) const;

 private:
  class File;

  std::shared_ptr<File> file_;
};

}  // namespace pairstore
