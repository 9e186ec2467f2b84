#include "manager/moves/copy_dispatcher.h"

#include <bit>

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

// A job fits into kMaxCommandSize.
constexpr int kMaxRangesPerJob = 256;
constexpr uint64_t kMaxBytesPerJob = kMiB;
constexpr uint64_t kMinWindowBytes = 128 * kKiB;
constexpr uint64_t kMaxWindowBytes = 12 * kMiB;
constexpr uint64_t kMinJobsPerWindow = 4;
// Far below MoveEndpoint::kRequestTimeout, after which the round starts again.
constexpr Duration kMaxJobDuration = std::chrono::seconds(2);

}  // namespace

void CopyDispatcher::abort_copy(const Error& error) {
  if (status_) status_ = std::unexpected(error);
  condition_.notify_all();
}

Task<> CopyDispatcher::submit_changes(VolumeId source_id, VolumeId image_id,
                                      const ChangeSet& changes) {
  proto::CopyJob job;
  *job.mutable_destination() = destination_;
  job.set_image_id(image_id);
  job.mutable_changes()->set_volume_id(source_id);
  co_await submit_ranges(job, changes.zeroed_ranges, /*are_zeroed=*/true);
  while (!changes.is_disjoint && changes.zeroed_ranges.get_total_length() > 0 &&
         !unanswered_numbers_.empty()) {
    co_await condition_.wait();
  }
  co_await submit_ranges(job, changes.written_ranges, /*are_zeroed=*/false);
}

Task<Status> CopyDispatcher::wait_for_jobs() {
  while (!unanswered_numbers_.empty()) co_await condition_.wait();
  co_return std::exchange(status_, {});
}

Task<> CopyDispatcher::submit_ranges(proto::CopyJob job, const RangeSet& ranges, bool are_zeroed) {
  auto& list = are_zeroed ? *job.mutable_changes()->mutable_zeroed_ranges()
                          : *job.mutable_changes()->mutable_written_ranges();
  uint64_t job_bytes = get_job_bytes();
  uint64_t written_bytes = 0;
  for (const auto& range : ranges.get_end_offsets()) {
    for (uint64_t offset = range.first; offset < range.second && status_;) {
      const uint64_t end =
          are_zeroed ? range.second : std::min(range.second, align_up(offset + 1, job_bytes));
      list.Add(offset);
      list.Add(end - offset);
      if (!are_zeroed) written_bytes += end - offset;
      offset = end;
      if (list.size() < 2 * kMaxRangesPerJob && written_bytes < job_bytes) continue;
      co_await submit_job(job, std::exchange(written_bytes, 0));
      list.Clear();
      job_bytes = get_job_bytes();
    }
  }
  if (!list.empty()) co_await submit_job(job, written_bytes);
}

// A limited or slow copy proceeds in small steps.
uint64_t CopyDispatcher::get_job_bytes() const {
  return std::min(std::bit_floor(window_bytes_ / kMinJobsPerWindow),
                  bytes_per_second_ == 0 ? kMaxBytesPerJob : uint64_t{kMaxTransferSize});
}

Task<> CopyDispatcher::submit_job(proto::CopyJob job, uint64_t written_bytes) {
  if (bytes_per_second_ != 0) {
    const TimePoint now = clock_.get_time();
    rate_limiter_.charge_cost(divide_by_rate(written_bytes, bytes_per_second_), now);
    const Duration delay = rate_limiter_.get_delay(now);
    if (delay > Duration::zero()) {
      const Task<bool> wait = condition_.wait_until([this] { return !status_; }, delay);
      co_await wait;
    }
  }
  while (!unanswered_numbers_.empty() &&
         (next_number_ - *unanswered_numbers_.begin() >= kMaxCopyJobCount ||
          unanswered_bytes_ + written_bytes > window_bytes_)) {
    co_await condition_.wait();
  }
  if (!status_) co_return;
  job.set_number(next_number_++);
  unanswered_numbers_.insert(job.number());
  unanswered_bytes_ += written_bytes;
  job.set_first_unanswered(*unanswered_numbers_.begin());
  proto::MoveQuery query;
  *query.mutable_copy_job() = std::move(job);
  jobs_.add_task(run_job(std::move(query), written_bytes));
}

Task<> CopyDispatcher::run_job(proto::MoveQuery query, uint64_t written_bytes) {
  const TimePoint start_time = clock_.get_time();
  const Result<proto::MoveQueryResult> result = co_await source_.send_query(query);
  window_bytes_ =
      std::clamp(clock_.get_time() - start_time > kMaxJobDuration ? window_bytes_ / 2
                                                                  : window_bytes_ + written_bytes,
                 kMinWindowBytes, kMaxWindowBytes);
  unanswered_numbers_.erase(query.copy_job().number());
  unanswered_bytes_ -= written_bytes;
  if (!result) {
    abort_copy(result.error());
  } else if (result->copy_error_code() != 0) {
    const Error error{static_cast<ErrorCode>(result->copy_error_code()),
                      result->copy_error_message()};
    abort_copy(error);
  } else {
    progress_.set_copied_bytes(progress_.copied_bytes() + written_bytes);
    condition_.notify_all();
  }
}

}  // namespace pairstore
