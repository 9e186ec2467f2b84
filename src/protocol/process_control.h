#pragma once

#include <string_view>

#include "protocol/process.pb.h"

namespace pairstore {

std::string_view get_program_version();

// The process of a shelf, a watchdog or a manager. Thread-safe.
class ProcessControl {
 public:
  virtual ~ProcessControl() = default;

  [[nodiscard]] virtual proto::ProcessStatus get_status() const = 0;
  // Returns at once. If the program at the process's path passes its startup check, the process
  // stops cleanly and executes it. Otherwise get_status() reports the failure.
  virtual void begin_restart() = 0;
};

}  // namespace pairstore
