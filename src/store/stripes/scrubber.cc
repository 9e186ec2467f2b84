#include "store/stripes/scrubber.h"

#include "base/test_hooks.h"
#include "store/stripes/stripe_scan.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kWaitingTimeUnit = std::chrono::milliseconds(100);
constexpr int kCheckpointsPerInterval = 16;
constexpr Duration kMinCheckpointPeriod = std::chrono::seconds(1);
constexpr Duration kRelocationPollInterval = std::chrono::milliseconds(2);
// A relocation gets kMinRelocationTimeout, and the time of its live bytes at kMinRelocationRate.
constexpr Duration kMinRelocationTimeout = std::chrono::seconds(5);
constexpr uint64_t kMinRelocationRate = 4 * kMiB;

// Repeats a scrub step that could not verify or repair a disk, so that a reconnection leaves no
// damage behind. A disk that stays away for timeout delays no further step.
class RetryPolicy {
 public:
  RetryPolicy(const Clock& clock, Duration timeout) : clock_(clock), timeout_(timeout) {}

  bool should_repeat_step(const Segment& segment, ColumnSet repaired_columns) {
    DiskMask skipped_disks;
    for (size_t column = 0; column < segment.column_count && !segment.is_deleted; ++column) {
      skipped_disks[segment.columns[column].disk_index] = !repaired_columns[column];
    }
    if ((skipped_disks & ~absent_disks_).any()) {
      deadline_ = std::min(deadline_, clock_.get_time() + timeout_);
      if (clock_.get_time() < deadline_) return true;
      absent_disks_ |= skipped_disks;
    }
    deadline_ = TimePoint::max();
    return false;
  }

 private:
  const Clock& clock_;
  Duration timeout_;
  TimePoint deadline_ = TimePoint::max();
  DiskMask absent_disks_;
};

}  // namespace

ScrubRecord Scrubber::get_record() const {
  ScrubRecord record = record_;
  if (wait_start_time_) {
    record.next_row = static_cast<uint32_t>(std::min<int64_t>(
        (environment_.runtime.get_time() - *wait_start_time_) / kWaitingTimeUnit, UINT32_MAX));
  }
  return record;
}

void Scrubber::start_task() {
  task_ = run_scrubs();
  checkpoint_task_ = request_checkpoints();
}

Task<> Scrubber::request_checkpoints() {
  const Duration interval = environment_.pool.get_settings().scrub.interval;
  while (true) {
    co_await sleep_for(environment_.runtime,
                       std::max(kMinCheckpointPeriod, interval / kCheckpointsPerInterval));
    environment_.request_checkpoint();
  }
}

void Scrubber::reset_position() {
  wait_start_time_.reset();
  record_.next_segment_id = 1;
  record_.next_row = 0;
  record_.lost_row_count = 0;
}

void Scrubber::restart_scrub() {
  task_ = {};
  reset_position();
  start_task();
}

Task<> Scrubber::run_scrubs() {
  while (true) {
    if (!is_running()) {
      const Duration interval = environment_.pool.get_settings().scrub.interval;
      const Duration waiting_time = std::min(interval, record_.next_row * kWaitingTimeUnit);
      wait_start_time_ = environment_.runtime.get_time() - waiting_time;
      co_await sleep_for(environment_.runtime, interval - waiting_time);
      reset_position();
    }
    co_await scrub_segments(
        pacer_.emplace(environment_, environment_.pool.get_settings().scrub.bytes_per_second));
    pacer_.reset();
    record_probe("stripes.scrub_finished");
    if (record_.lost_row_count > 0) {
      environment_.logger.log_error(
          "the scrub found {} rows with more damaged columns than parity; reads of the damaged "
          "blocks fail until they are overwritten",
          record_.lost_row_count);
    }
    record_ = {.completed_count = record_.completed_count + 1,
               .previous_lost_row_count = record_.lost_row_count};
    environment_.request_checkpoint();
  }
}

Task<bool> Scrubber::relocate_segment(SegmentPointer segment, uint64_t live_bytes) {
  record_probe("stripes.scrub_relocates");
  segment->is_relocation_requested = true;
  environment_.request_checkpoint();
  const TimePoint deadline = environment_.runtime.get_time() + kMinRelocationTimeout +
                             divide_by_rate(live_bytes, kMinRelocationRate);
  while (!segment->is_deleted && environment_.runtime.get_time() < deadline) {
    co_await sleep_for(environment_.runtime, kRelocationPollInterval);
  }
  segment->is_relocation_requested = false;
  co_return segment->is_deleted;
}

Task<> Scrubber::scrub_segments(Pacer& pacer) {
  last_segment_id_ = table_.get_segments().empty() ? 0 : table_.get_segments().rbegin()->first;
  bool may_relocate = is_worth_relocating(get_total_bytes(),
                                          environment_.pool.get_settings().scrub.bytes_per_second);
  const Settings::Detection& detection = environment_.pool.get_settings().detection;
  RetryPolicy retry_policy(environment_.runtime, detection.shelf_timeout);
  while (true) {
    const SegmentPointer segment = table_.find_next_segment(record_.next_segment_id);
    if (!segment || segment->id > last_segment_id_) co_return;
    const uint32_t first_row = segment->id == record_.next_segment_id ? record_.next_row : 0;
    if (first_row >= segment->row_count) {
      record_.next_segment_id = segment->id + 1;
      record_.next_row = 0;
      continue;
    }
    const std::optional<uint64_t> live_bytes =
        may_relocate && first_row == 0
            ? table_.find_relocation_cost(*segment, segment->get_data_bytes(segment->row_count))
            : std::nullopt;
    if (live_bytes) {
      // Whatever blocks one relocation would probably delay each later one too.
      may_relocate = co_await relocate_segment(segment, *live_bytes);
      co_await pacer.charge_bytes(*live_bytes);
      continue;
    }
    StripeScan scan(environment_.runtime, segment, first_row, &pacer);
    co_await scan.verify_rows();
    const ColumnSet repaired_columns = co_await scan.repair_columns();
    if (retry_policy.should_repeat_step(*segment, repaired_columns)) {
      record_probe("stripes.scrub_step_repeated");
      co_await sleep_for(environment_.runtime, detection.heartbeat_interval);
      continue;
    }
    if (scan.is_conclusive() && !segment->is_deleted) {
      record_.lost_row_count += scan.get_lost_row_count();
      if (scan.get_lost_row_count() > 0) {
        environment_.on_lost_rows(segment->get_row_address(first_row),
                                  segment->get_row_address(scan.get_end_row()));
      }
    } else if (!segment->is_deleted && record_.lost_row_count < record_.previous_lost_row_count) {
      // Rows that an absent disk leaves undecided may be those that the previous scrub has found.
      record_.lost_row_count = std::min(record_.lost_row_count + scan.get_lost_row_count(),
                                        record_.previous_lost_row_count);
    }
    record_.next_segment_id = segment->id;
    record_.next_row = scan.get_end_row();
    co_await pacer.charge_bytes(segment->get_data_bytes(scan.get_end_row() - first_row));
  }
}

uint64_t Scrubber::get_completed_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : table_.get_segments()) {
    if (segment_id > record_.next_segment_id) break;
    const bool is_current = segment_id == record_.next_segment_id;
    total_bytes += segment->get_data_bytes(is_current ? record_.next_row : segment->row_count);
  }
  return total_bytes;
}

uint64_t Scrubber::get_total_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : table_.get_segments()) {
    if (segment_id <= last_segment_id_) total_bytes += segment->get_data_bytes(segment->row_count);
  }
  return total_bytes;
}

Task<std::vector<std::string>> list_segment_defects(Clock& clock, const DiskTable& disks,
                                                    SegmentPointer segment) {
  std::array<uint64_t, kMaxColumnCount> corrected_counts{};
  uint64_t lost_row_count = 0;
  for (uint32_t row = 0; row < segment->row_count;) {
    StripeScan scan(clock, segment, row);
    co_await scan.verify_rows();
    for (size_t column = 0; column < segment->column_count; ++column) {
      corrected_counts[column] += scan.count_corrected_cells(column);
    }
    lost_row_count += scan.get_lost_row_count();
    row = scan.get_end_row();
  }
  std::vector<std::string> defects;
  for (size_t column = 0; column < segment->column_count; ++column) {
    if (corrected_counts[column] == 0) continue;
    defects.push_back(fmt::format(
        "segment {}: {} blocks on disk {} are missing or damaged, and can be repaired", segment->id,
        corrected_counts[column], disks.get_disk_name(segment->columns[column].disk_index)));
  }
  if (lost_row_count > 0) {
    defects.push_back(fmt::format("segment {}: {} rows have more damaged columns than parity",
                                  segment->id, lost_row_count));
  }
  co_return defects;
}

}  // namespace pairstore::stripes
