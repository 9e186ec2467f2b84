#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "runtime/cpu_probe.h"
#include "runtime/linux/core_count.h"

namespace pairstore {

class SpinningCpuProbe final : public CpuProbe {
 public:
  [[nodiscard]] uint32_t get_core_count() const override { return count_available_cores(); }
  [[nodiscard]] Duration get_process_time() const override;
  [[nodiscard]] MachineCpuTicks read_machine_ticks() const override;
  void start_threads(size_t thread_count, Duration duration) override;
  std::optional<Duration> try_join_threads() override;

 private:
  std::atomic<size_t> running_count_ = 0;
  std::atomic<Duration::rep> total_time_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace pairstore
