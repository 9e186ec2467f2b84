#pragma once

#include <gtest/gtest.h>

#include "simulation/runtime/world.h"

namespace pairstore {

// Runs the code under test and its peers in one simulated process on the machine "node".
class SimulatedLoopTest : public testing::Test {
 protected:
  void run_for(Duration duration) { world_.run_for(duration); }
  // Long enough for a reconnect or a retry, and far shorter than any timeout.
  void deliver_messages() { run_for(std::chrono::milliseconds(20)); }

  template <typename T>
  T run_task(Task<T> task) {
    return world_.run_task(std::move(task), std::chrono::minutes(1));
  }

  simulation::World world_;
  Runtime& runtime_ = world_.add_process("node");
};

}  // namespace pairstore
