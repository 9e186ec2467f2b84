#include "record_check/load/workload.h"

#include <algorithm>
#include <optional>
#include <random>
#include <thread>

#include "record_check/load/sector_data.h"

namespace pairstore::record_check {
namespace {

constexpr uint64_t kScanSectorCount = 512;
constexpr uint64_t kExtentSectorCount = 1024;

std::string format_runs(const std::vector<uint64_t>& values) {
  std::string text;
  for (auto first = values.begin(); first != values.end();) {
    const auto last =
        std::find_if(first, values.end(), [&](uint64_t value) { return value != *first; });
    text += fmt::format(" {} {}", last - first, *first);
    first = last;
  }
  return text;
}

struct WorkloadState {
  const LoadOptions& options;
  const RecordWriter& record;
  Backend& backend;
  const std::atomic<bool>& is_stopping;
  int64_t start_time = get_time_us();
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> attempt_count = 0;
  std::atomic<uint64_t> streamed_sector_count = 0;
};

// Has one request in flight at a time.
class LoadWorker {
 public:
  LoadWorker(WorkloadState& state, uint64_t seed)
      : state_(state),
        options_(state.options),
        limits_(state.backend.get_limits()),
        random_(seed) {}

  void run_scan() {
    for (uint64_t sector = 0;
         (sector = state_.request_count++ * kScanSectorCount) < options_.sector_count;) {
      const auto count =
          static_cast<uint32_t>(std::min(kScanSectorCount, options_.sector_count - sector));
      run_request({RequestKind::kRead, sector, count}, get_time_us());
    }
  }

  void run_load() {
    while (const std::optional<int64_t> intended_time = wait_for_next_request()) {
      const Request request = choose_request();
      // A read before the overwrite keeps it from masking a lost write.
      const bool is_write = std::string_view("WZT").contains(static_cast<char>(request.kind));
      const bool reads_first =
          request.kind == RequestKind::kCompareAndWrite ||
          (is_write && choose_below(options_.profile == "writes" ? 4 : 2) == 0);
      if (reads_first &&
          !run_request({RequestKind::kRead, request.first_sector, request.sector_count},
                       *intended_time)) {
        continue;
      }
      run_request(request, *intended_time);
    }
  }

 private:
  uint64_t choose_below(uint64_t limit) { return random_() % limit; }

  // Returns the request's intended start, or nullopt at the end of the load.
  std::optional<int64_t> wait_for_next_request() {
    const uint64_t index = state_.request_count++ / options_.burst * options_.burst;
    const int64_t time =
        state_.start_time + static_cast<int64_t>(index * 1'000'000 / options_.rate);
    while (!state_.is_stopping && get_time_us() < time) {
      std::this_thread::sleep_for(
          std::chrono::microseconds(std::min<int64_t>(time - get_time_us(), 100'000)));
    }
    if (state_.is_stopping) return std::nullopt;
    return options_.is_closed_loop ? get_time_us() : time;
  }

  RequestKind choose_kind() {
    if (options_.is_read_only) return RequestKind::kRead;
    if (options_.profile == "writes") return RequestKind::kWrite;
    const RequestKind status_kind =
        limits_.has_block_status ? RequestKind::kBlockStatus : RequestKind::kRead;
    const RequestKind compare_kind =
        limits_.max_compare_sector_count > 0 ? RequestKind::kCompareAndWrite : RequestKind::kRead;
    const std::array kinds = {RequestKind::kWrite, RequestKind::kRead,  RequestKind::kZero,
                              RequestKind::kTrim,  RequestKind::kFlush, status_kind,
                              compare_kind};
    return kinds[kind_distribution_(random_)];
  }

  Request choose_request() {
    const RequestKind kind = choose_kind();
    // The first two sizes are exact and aligned, and the others are upper limits.
    constexpr std::array<uint64_t, 6> kSizes = {8, 16, 3, 40, 512, 6000};
    const size_t size_index = options_.profile == "writes" ? 0 : size_distribution_(random_);
    const bool is_aligned = size_index < 2;
    const bool is_streamed = options_.profile == "stream" && kind == RequestKind::kWrite;
    uint64_t count = is_aligned ? kSizes[size_index] : 1 + choose_below(kSizes[size_index]);
    if (options_.profile == "small") count = std::min<uint64_t>(count, 24);
    if (is_streamed) count = 64 << choose_below(5);
    const uint64_t max_count = kind == RequestKind::kCompareAndWrite
                                   ? limits_.max_compare_sector_count
                                   : limits_.max_sector_count;
    count = std::min({count, max_count, options_.sector_count});

    const uint64_t start_count = options_.sector_count - count + 1;
    // Two ranges at the start of the volume are hot.
    const std::array<uint64_t, 3> spans = {64, 4096, start_count};
    uint64_t sector = choose_below(std::min(spans[span_distribution_(random_)], start_count));
    if (is_aligned) sector -= sector % 8;
    if (choose_below(100) == 0) sector = start_count - 1;
    if (is_streamed) sector = state_.streamed_sector_count.fetch_add(count) % start_count;
    if (options_.stride_sectors > 0)
      count = std::min(count, kExtentSectorCount - sector % kExtentSectorCount);
    return {kind, sector, static_cast<uint32_t>(count)};
  }

  // Each extent is centered on a multiple of stride_sectors.
  [[nodiscard]] uint64_t get_volume_sector(uint64_t sector) const {
    if (options_.stride_sectors == 0) return sector;
    return (sector / kExtentSectorCount + 1) * options_.stride_sectors - kExtentSectorCount / 2 +
           sector % kExtentSectorCount;
  }

  uint64_t allocate_attempt_id() {
    const bool is_compressible = options_.phase_seconds > 0 &&
                                 get_time_us() / 1'000'000 / options_.phase_seconds % 2 == 0 &&
                                 choose_below(10) > 0;
    return uint64_t{options_.client_id} << kClientIdShift |
           (is_compressible ? kCompressibleBit : 0) | ++state_.attempt_count;
  }

  // A comparison expects the values of this worker's previous read.
  std::span<uint8_t> prepare_data(const Request& request, uint64_t id) {
    const size_t size = request.sector_count * kSectorSize;
    const bool compares = request.kind == RequestKind::kCompareAndWrite;
    if (!compares && request.kind != RequestKind::kRead && request.kind != RequestKind::kWrite)
      return {};
    buffer_.resize(compares ? 2 * size : size);
    for (size_t index = 0; request.kind != RequestKind::kRead && index < request.sector_count;
         ++index) {
      const uint64_t sector = request.first_sector + index;
      fill_sector(&buffer_[buffer_.size() - size + index * kSectorSize], id, sector);
      if (compares) fill_sector(&buffer_[index * kSectorSize], read_values_[index], sector);
    }
    return buffer_;
  }

  Outcome run_attempt(const Request& request, uint64_t id, int64_t intended_time) {
    Request attempt{request.kind, get_volume_sector(request.first_sector), request.sector_count,
                    prepare_data(request, id)};
    state_.record.append_line(
        "I {} {} {} {} {} {}{}", id, static_cast<char>(request.kind), request.first_sector,
        request.sector_count, intended_time, get_time_us(),
        request.kind == RequestKind::kCompareAndWrite ? format_runs(read_values_) : "");
    const Outcome outcome = state_.backend.execute_request(attempt);
    end_time_ = get_time_us();
    if (outcome == Outcome::kLost) {
      state_.record.append_line("L {}", id);
      return outcome;
    }
    for (size_t index = 0; outcome == Outcome::kOk && request.kind == RequestKind::kRead &&
                           index < request.sector_count;
         ++index) {
      attempt.values.push_back(
          decode_sector(&buffer_[index * kSectorSize], request.first_sector + index));
    }
    state_.record.append_line("C {} {} {}{}", id, end_time_, static_cast<int>(outcome),
                              format_runs(attempt.values));
    read_values_ = std::move(attempt.values);
    return outcome;
  }

  // Each attempt has its own ID and data, so that one that applies after its retry is detected.
  bool run_request(const Request& request, int64_t intended_time) {
    for (std::vector<uint64_t> lost_ids;;) {
      const uint64_t id = allocate_attempt_id();
      const Outcome outcome = run_attempt(request, id, intended_time);
      if (outcome == Outcome::kOk) {
        for (const uint64_t lost_id : lost_ids)
          state_.record.append_line("U {} {}", lost_id, end_time_);
        return true;
      }
      lost_ids.push_back(id);
      std::this_thread::sleep_for(
          std::chrono::milliseconds(std::min<size_t>(2 * lost_ids.size(), 100)));
      if (outcome != Outcome::kLost) return false;
    }
  }

  WorkloadState& state_;
  const LoadOptions& options_;
  BackendLimits limits_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> kind_distribution_{50, 34, 4, 4, 2, 3, 3};
  std::discrete_distribution<size_t> size_distribution_{450, 100, 150, 260, 36, 4};
  std::discrete_distribution<size_t> span_distribution_{15, 25, 60};
  std::vector<uint8_t> buffer_;
  std::vector<uint64_t> read_values_;
  int64_t end_time_ = 0;  // Of the last attempt.
};

}  // namespace

void run_workload(const LoadOptions& options, const RecordWriter& record, Backend& backend,
                  const std::atomic<bool>& is_stopping) {
  WorkloadState state{options, record, backend, is_stopping};
  std::vector<std::jthread> threads(options.depth);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] =
        std::jthread(options.profile == "scan" ? &LoadWorker::run_scan : &LoadWorker::run_load,
                     LoadWorker(state, options.seed * 1000 + index));
  }
}

}  // namespace pairstore::record_check
