#pragma once

#include <gmock/gmock.h>

#include <filesystem>

#include "runtime/condition.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {

// A UringRuntime and a temporary directory.
class RuntimeFixture : public testing::Test {
 protected:
  RuntimeFixture() { PAIRSTORE_CHECK(mkdtemp(directory_.data()) != nullptr); }
  ~RuntimeFixture() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory_ + "/" + name;
  }

  // Returns false after a timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_done) {
    const Task<> timeout = sleep_for(*runtime_, std::chrono::seconds(60));
    runtime_->run_until([&] { return is_done() || !timeout.is_running(); });
    return is_done();
  }

  void run_for(Duration duration) { runtime_->run_task(sleep_for(*runtime_, duration)); }

  std::string directory_ = testing::TempDir() + "pairstore-XXXXXX";
  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::create().value();
};

}  // namespace pairstore
