#include "store/stripes/rebuilder.h"

#include "base/test_hooks.h"
#include "store/stripes/stripe_scan.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kRebuildRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRebuildRetryDelay = std::chrono::seconds(2);
// Rows that read errors make undecodable are retried this long before they are reported as lost.
constexpr Duration kReadErrorTimeout = std::chrono::seconds(60);
// Each step takes three round trips, so a single segment at a time would leave a network idle.
constexpr size_t kConcurrentSegmentCount = 4;

// Returns the first row that is missing from a usable disk, or row_count.
uint32_t find_first_missing_row(const Segment& segment) {
  uint32_t row = segment.row_count;
  for (size_t column = 0; column < segment.column_count; ++column) {
    if (!segment.disks[column]->is_usable()) continue;
    row = std::min(row, segment.columns[column].valid_row_count);
  }
  return row;
}

uint64_t get_missing_bytes(const Segment& segment) {
  return segment.get_data_bytes(segment.row_count - find_first_missing_row(segment));
}

// Returns how many more columns the segment's last row can lose. It is negative if that is lost.
int count_spare_columns(const Segment& segment) {
  const ColumnSet complete_columns = segment.select_columns([&](size_t column) {
    return segment.disks[column]->provides_redundancy() &&
           segment.columns[column].valid_row_count == segment.row_count;
  });
  return static_cast<int>(complete_columns.count()) - static_cast<int>(segment.data_column_count);
}

}  // namespace

uint64_t Rebuilder::get_remaining_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : table_.get_segments()) {
    total_bytes += get_missing_bytes(*segment);
  }
  return total_bytes;
}

Task<> Rebuilder::run_rebuilds() {
  while (true) {
    while (get_remaining_bytes() == 0) co_await work_added_.wait();
    record_probe("stripes.rebuild_started");
    environment_.logger.log_info("rebuilding the redundancy of {} bytes", get_remaining_bytes());
    const TimePoint start_time = environment_.runtime.get_time();
    const uint64_t configured_rate = environment_.pool.get_settings().rebuild.bytes_per_second;
    Pacer& pacer = pacer_.emplace(environment_, configured_rate);
    for (Duration retry_delay = kRebuildRetryDelay;;) {
      const uint64_t previous_bytes = completed_bytes_;
      may_relocate_ = is_worth_relocating(get_remaining_bytes(), configured_rate);
      std::vector<SegmentId> pending_ids = list_pending_segments();
      std::array<Task<>, kConcurrentSegmentCount> tasks;
      for (Task<>& task : tasks) {
        task = rebuild_segments(pending_ids, pacer);
        // A step is charged after it ends, so each task is one step ahead of the limit.
        co_await pacer.charge_bytes(kMaxStripeCellCount * kBlockSize);
      }
      for (const Task<>& task : tasks) co_await task;
      if (get_remaining_bytes() == 0) break;
      retry_delay = completed_bytes_ != previous_bytes
                        ? kRebuildRetryDelay
                        : std::min(2 * retry_delay, kMaxRebuildRetryDelay);
      co_await work_added_.wait(retry_delay);
    }
    record_probe("stripes.rebuild_finished");
    environment_.logger.log_info("rebuilt the redundancy of {} bytes in {:.1f} s", completed_bytes_,
                                 to_seconds(environment_.runtime.get_time() - start_time));
    completed_bytes_ = 0;
    pacer_.reset();
    read_error_deadlines_.clear();
    environment_.request_checkpoint();
  }
}

std::vector<SegmentId> Rebuilder::list_pending_segments() const {
  std::vector<std::tuple<int, bool, SegmentId>> candidates;
  for (const auto& [segment_id, segment] : table_.get_segments()) {
    if (get_missing_bytes(*segment) == 0) continue;
    // Garbage collection then moves the sparse segments while the others are rebuilt.
    candidates.emplace_back(count_spare_columns(*segment), !find_relocation_cost(*segment),
                            segment_id);
  }
  std::ranges::sort(candidates, std::greater());
  std::vector<SegmentId> segment_ids;
  segment_ids.reserve(candidates.size());
  for (const auto& candidate : candidates) segment_ids.push_back(std::get<SegmentId>(candidate));
  return segment_ids;
}

std::optional<uint64_t> Rebuilder::find_relocation_cost(const Segment& segment) const {
  return may_relocate_ ? table_.find_relocation_cost(segment, get_missing_bytes(segment))
                       : std::nullopt;
}

Task<> Rebuilder::rebuild_segments(std::vector<SegmentId>& pending_ids, Pacer& pacer) {
  while (!pending_ids.empty()) {
    const auto entry = table_.get_segments().find(pending_ids.back());
    pending_ids.pop_back();
    if (entry == table_.get_segments().end()) continue;
    const SegmentPointer segment = entry->second;
    if (const std::optional<uint64_t> live_bytes = find_relocation_cost(*segment)) {
      record_probe("stripes.rebuild_relocates");
      segment->is_relocation_requested = true;
      environment_.request_checkpoint();
      co_await pacer.charge_bytes(*live_bytes);
      continue;
    }
    co_await rebuild_segment(segment, pacer);
    if (get_missing_bytes(*segment) == 0) segment->is_relocation_requested = false;
  }
}

void Rebuilder::report_lost_rows(const Segment& segment, uint32_t first_row,
                                 const StripeScan& scan) const {
  if (scan.get_lost_row_count() == 0 || segment.is_deleted) return;
  environment_.logger.log_error("{} rows from row {} of segment {} cannot be rebuilt",
                                scan.get_lost_row_count(), first_row, segment.id);
  environment_.on_lost_rows(segment.get_row_address(first_row),
                            segment.get_row_address(scan.get_end_row()));
}

Task<> Rebuilder::handle_read_errors(SegmentPointer segment, uint32_t first_row, Pacer& pacer) {
  const TimePoint now = environment_.runtime.get_time();
  TimePoint& deadline =
      read_error_deadlines_.try_emplace(segment->id, now + kReadErrorTimeout).first->second;
  if (now < deadline) co_return;
  deadline = TimePoint::max();
  for (uint32_t row = first_row; row < segment->row_count && !segment->is_deleted;) {
    StripeScan scan(environment_.runtime, segment, row);
    co_await scan.verify_rows(StripeScan::Sources::kFastOrInvalid);
    if (scan.is_conclusive()) {
      scan.encode_lost_rows();
      report_lost_rows(*segment, row, scan);
    }
    std::ignore = co_await scan.repair_columns();
    co_await pacer.charge_bytes(segment->get_data_bytes(scan.get_end_row() - row));
    row = scan.get_end_row();
  }
}

Task<> Rebuilder::rebuild_segment(SegmentPointer segment, Pacer& pacer) {
  while (!segment->is_deleted && find_first_missing_row(*segment) < segment->row_count) {
    const uint32_t first_row = find_first_missing_row(*segment);
    StripeScan scan(environment_.runtime, segment, first_row, &pacer);
    co_await scan.verify_rows(StripeScan::Sources::kFastOrInvalid);
    record_probe("stripes.rebuild_rows_decoded");
    const uint64_t size_bytes = segment->get_data_bytes(scan.get_end_row() - first_row);
    if (scan.is_conclusive() && !scan.encode_lost_rows()) {
      co_await handle_read_errors(segment, first_row, pacer);
      co_await pacer.charge_bytes(size_bytes);
      co_return;
    }
    ColumnSet repaired_columns;
    if (scan.is_conclusive()) {
      read_error_deadlines_.erase(segment->id);
      repaired_columns = co_await scan.repair_columns();
    }
    for (size_t column = 0; column < segment->column_count; ++column) {
      uint32_t& valid_row_count = segment->columns[column].valid_row_count;
      if (!repaired_columns[column] || valid_row_count < first_row ||
          valid_row_count >= scan.get_end_row())
        continue;
      segment->disks[column]->rebuilt_bytes += (scan.get_end_row() - valid_row_count) * kBlockSize;
      valid_row_count = scan.get_end_row();
    }
    table_.handle_row_count_change();

    const bool is_complete = find_first_missing_row(*segment) >= scan.get_end_row();
    record_probe(is_complete ? "stripes.rebuild_rows_durable" : "stripes.rebuild_interrupted");
    if (is_complete) completed_bytes_ += size_bytes;
    if (repaired_columns.any()) report_lost_rows(*segment, first_row, scan);
    co_await pacer.charge_bytes(size_bytes);
    if (!is_complete) co_return;
  }
}

}  // namespace pairstore::stripes
