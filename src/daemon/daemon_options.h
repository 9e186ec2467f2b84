#pragma once

#include <string>

namespace pairstore {

inline constexpr const char* kStartupCheckFlag = "--check";

struct DaemonOptions {
  // A watchdog's name is its controller's name followed by "-watchdog". An unknown name is
  // reported as ErrorCode::kNotFound.
  std::string node_name;
  // If not empty, the process ID is written to this path once the node is listening.
  std::string pid_file;
  // Only check that the node could start, also while its predecessor runs.
  bool is_startup_check = false;
  // For a watchdog: a service manager restarts the controller whenever it exits.
  bool is_controller_supervised = false;
  // The node obeys the fault markers in its directory. Only `pairstore dev` sets this.
  bool allows_fault_injection = false;
};

}  // namespace pairstore
