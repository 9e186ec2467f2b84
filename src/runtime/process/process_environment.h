#pragma once

#include <memory>
#include <thread>

namespace pairstore {

// Opens /dev/null for each closed standard descriptor, so that no data file or socket gets its
// number and receives log lines. Call it before any file is opened.
void reserve_standard_descriptors();

// Raises the soft limit on open file descriptors to the hard limit.
void raise_descriptor_limit();

// The process-wide state of a daemon: signal mask, descriptor limit, asynchronous logging to
// standard error and the warning before memory runs out. Construct it before any other thread
// exists. Destroying it flushes the log, unless standard error blocks.
class ProcessEnvironment {
 public:
  ProcessEnvironment();
  ~ProcessEnvironment();

 private:
  class AsyncLogging;
  std::unique_ptr<AsyncLogging> logging_;
  std::jthread memory_monitor_;
};

enum class SignalRequest : uint8_t { kStop, kReloadMarkers };

// Blocks until SIGTERM, SIGINT or SIGUSR1 arrives. Requires a ProcessEnvironment.
SignalRequest wait_for_signal();
// The same, but it ignores SIGUSR1.
void wait_for_stop_signal();

}  // namespace pairstore
