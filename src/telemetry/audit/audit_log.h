#pragma once

#include <memory>

#include "protocol/api/json.h"

namespace pairstore {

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
