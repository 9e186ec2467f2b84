#include "runtime/linux/spinning_cpu_probe.h"

#include <array>
#include <ctime>
#include <fstream>
#include <string>

namespace pairstore {
namespace {

Duration read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration SpinningCpuProbe::get_process_time() const {
  return read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID);
}

MachineCpuTicks SpinningCpuProbe::read_machine_ticks() const {
  // The columns of the first line in proc_stat(5).
  enum Column : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kCount };
  std::array<uint64_t, kCount> ticks{};
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  for (uint64_t& count : ticks) file >> count;
  return {
      .busy_count = ticks[kUser] + ticks[kNice] + ticks[kSystem] + ticks[kIrq] + ticks[kSoftIrq],
      .stolen_count = ticks[kSteal]};
}

void SpinningCpuProbe::start_threads(size_t thread_count, Duration duration) {
  const auto end_time = std::chrono::steady_clock::now() + duration;
  running_count_ = thread_count;
  total_time_ = 0;
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, end_time] {
      while (std::chrono::steady_clock::now() < end_time) {
      }
      total_time_ += read_cpu_clock(CLOCK_THREAD_CPUTIME_ID).count();
      --running_count_;
    });
  }
}

std::optional<Duration> SpinningCpuProbe::try_join_threads() {
  if (running_count_ > 0) return std::nullopt;
  threads_.clear();
  return Duration(total_time_);
}

}  // namespace pairstore
