#pragma once

#include <atomic>
#include <chrono>

namespace pairstore {

// When a kind of node last answered a probe of this manager. Thread-safe.
class ContactTime {
 public:
  static constexpr std::chrono::seconds kProbeInterval{1};

  void record_answer() { last_time_ = std::chrono::steady_clock::now(); }
  [[nodiscard]] bool is_recent() const {
    return std::chrono::steady_clock::now() - last_time_.load() < 4 * kProbeInterval;
  }

 private:
  std::atomic<std::chrono::steady_clock::time_point> last_time_ = std::chrono::steady_clock::now();
};

}  // namespace pairstore
