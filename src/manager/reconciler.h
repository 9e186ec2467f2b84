#pragma once

#include <thread>

#include "base/logger.h"
#include "manager/manager.h"

namespace pairstore {

// The periodic work of a manager. Every manager does all of it, because each step is safe to repeat
// and to run concurrently.
class Reconciler {
 public:
  Reconciler(Manager& manager, Logger logger);

 private:
  // Each job has its own thread, so one that waits for an offline pool delays no other.
  void start_job(std::string name, Duration interval, std::function<Status()> run_job);

  Logger logger_;
  std::vector<std::jthread> threads_;
};

}  // namespace pairstore
