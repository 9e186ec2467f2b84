#include "store/stripes/block_reader.h"

#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "store/stripes/stripe_header.h"

namespace pairstore::stripes {
namespace {

constexpr size_t kMaxCellsPerRun = 64;
constexpr size_t kMaxPendingRepairCount = 256;  // The scrub repairs what reads skip.
constexpr Duration kReadErrorRetryInterval = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(20);
// Reconstruction costs several reads, which a smaller gain is not worth.
constexpr Duration kMinLatencyGain = std::chrono::milliseconds(1);
// A saturated shelf answers in batches.
constexpr int kMaxSilencePerLatency = 8;
// On saturated disks many reads are late, and each reconstruction delays the others. So late reads
// of disks that still answer add at most 3% to the reads, after a burst of 256.
constexpr uint32_t kDirectReadsPerHedgeRead = 32;
constexpr uint32_t kMaxHedgeCredit = 256 * kDirectReadsPerHedgeRead;

struct LocatedRead {
  const SegmentPointer* segment;
  uint32_t column;
  uint32_t row;
  const BlockRead* read;
};
using LocatedReads = absl::InlinedVector<LocatedRead, 4>;

// Returns the reads in the order of their positions in the columns.
Result<LocatedReads> locate_reads(std::span<const BlockRead> reads, const SegmentMap& segments) {
  LocatedReads located;
  located.reserve(reads.size());
  auto entry = segments.end();
  for (const BlockRead& read : reads) {
    const SegmentId segment_id = get_segment_id(read.pointer.address);
    const uint32_t offset = get_segment_offset(read.pointer.address);
    if (entry == segments.end() || entry->first != segment_id) entry = segments.find(segment_id);
    if (entry == segments.end() ||
        offset >= entry->second->row_count * entry->second->data_column_count) {
      return make_error(ErrorCode::kCorruption, "block {} of segment {} does not exist", offset,
                        segment_id);
    }
    const uint32_t width = entry->second->data_column_count;
    located.push_back({&entry->second, offset % width, offset / width, &read});
  }
  std::ranges::sort(located, {}, [](const LocatedRead& read) {
    return std::tuple((*read.segment)->id, read.column, read.row);
  });
  return located;
}

}  // namespace

template <typename Metric>
Duration BlockReader::Run::get_quorum_value(ColumnSet columns, Metric metric) const {
  absl::InlinedVector<Duration, kMaxColumnCount> values;
  for (size_t index = 0; index < segment->column_count; ++index) {
    if (columns[index])
      values.push_back(std::invoke(metric, segment->disks[index]->queue.get_read_latency()));
  }
  if (values.size() < segment->data_column_count) return {};
  std::ranges::sort(values);
  return values[segment->data_column_count - 1];
}

ColumnSet BlockReader::Run::get_valid_columns() const {
  return segment->select_columns([this](size_t index) {
    return segment->columns[index].valid_row_count >= get_end_row() &&
           segment->disks[index]->is_usable();
  });
}

Duration BlockReader::Run::get_timeout(ColumnSet valid_columns) const {
  return std::max(kMinReadTimeout, get_quorum_value(valid_columns, &ReadLatencyMeter::get_timeout));
}

ColumnSet BlockReader::Run::get_responsive_columns() const {
  const ColumnSet valid_columns = get_valid_columns();
  const Duration timeout = get_timeout(valid_columns);
  return valid_columns & segment->select_columns([&](size_t index) {
    return segment->disks[index]->queue.get_read_age() < timeout;
  });
}

ColumnSet BlockReader::Run::get_source_columns() const {
  ColumnSet columns = get_valid_columns();
  const Duration max_silence = std::max(
      get_timeout(columns),
      kMaxSilencePerLatency * get_quorum_value(columns, &ReadLatencyMeter::get_upper_mean));
  columns &= segment->select_columns(
      [&](size_t index) { return segment->disks[index]->queue.get_read_silence() < max_silence; });
  if (columns.count() <= segment->data_column_count) return columns;
  const Duration max_latency =
      (kSlownessFactor * get_quorum_value(columns, &ReadLatencyMeter::get_upper_mean)) +
      kMinLatencyGain;
  return columns & segment->select_columns([&](size_t index) {
    return segment->disks[index]->queue.get_read_latency().get_lower_mean() <= max_latency;
  });
}

bool BlockReader::Run::should_avoid_disk() const {
  const Disk& disk = *segment->disks[column];
  if (disk.is_usable() && disk.queue.get_read_silence() < kMinReadTimeout &&
      disk.queue.get_read_latency().get_lower_mean() <= kMinLatencyGain) {
    return false;
  }
  const ColumnSet sources = get_source_columns();
  return !sources[column] && sources.count() >= segment->data_column_count;
}

bool BlockReader::Run::is_late() const {
  const Duration age = tick_count * kTickInterval;
  return age >= kMinReadTimeout && age >= get_timeout(get_valid_columns()) &&
         get_source_columns().reset(column).count() >= segment->data_column_count;
}

bool BlockReader::Run::is_correct(uint32_t row, ByteSpan cell) const {
  const std::optional<uint32_t> checksum = cells[row - first_row].checksum;
  return checksum ? is_checksum_correct(cell, *checksum)
                  : parse_stripe_header(cell, *segment, row).has_value();
}

bool BlockReader::Run::fill_from_column(ByteSpan data) {
  for (uint32_t index = 0; index < cells.size(); ++index) {
    const ByteSpan source = data.subspan(index * kBlockSize, kBlockSize);
    if (cells[index].is_filled || !is_correct(first_row + index, source)) continue;
    std::memcpy(cells[index].destination, source.data(), source.size());
    cells[index].is_filled = true;
  }
  return std::ranges::all_of(cells, &Cell::is_filled);
}

bool BlockReader::Run::fill_from_rows(RowBuffer& rows) {
  for (uint32_t row = first_row; row < get_end_row(); ++row) {
    Cell& cell = cells[row - first_row];
    if (cell.is_filled) continue;
    const auto verify_cell = [&](ByteSpan candidate) { return is_correct(row, candidate); };
    const RowBuffer::CellState state = rows.recover_cell(column, row, verify_cell);
    if (state == RowBuffer::CellState::kLost) return false;
    std::memcpy(cell.destination, rows.get_cells(column, row).data(), kBlockSize);
    cell.is_filled = true;
    if (state == RowBuffer::CellState::kCorrected) ++reconstructed_cell_count;
  }
  return true;
}

BlockReader::BlockReader(Clock& clock, const SegmentMap& segments, Recovery recovery,
                         std::function<bool()> should_cancel_waiting_reads)
    : clock_(clock),
      segments_(segments),
      recovery_(recovery),
      should_cancel_waiting_reads_(std::move(should_cancel_waiting_reads)),
      hedge_credit_(kMaxHedgeCredit),
      deferral_timer_(clock_.create_timer([this] {
        for (Callback<>& call : std::exchange(deferred_calls_, {})) call();
      })),
      hedge_timer_(clock_.create_timer([this] { hedge_lagging_runs(); })) {}

void BlockReader::read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) {
  const Result<LocatedReads> located = locate_reads(reads, segments_);
  if (!located || located->empty()) {
    defer_call(
        [on_complete = std::move(on_complete),
         status = located ? Status{} : forward_error(located)]() mutable { on_complete(status); });
    return;
  }
  Request& request = create_request(std::move(on_complete));
  for (const auto* next = located->begin(); next != located->end();) {
    Run run{&request, *next->segment, next->column, next->row};
    for (; next != located->end() && *next->segment == run.segment && next->column == run.column &&
           next->row == run.get_end_row() && run.cells.size() < kMaxCellsPerRun;
         ++next) {
      run.cells.push_back({next->read->destination, next->read->pointer.checksum});
    }
    start_run(std::move(run));
  }
}

Task<Result<StripeSummary>> BlockReader::read_stripe_summary(SegmentPointer segment,
                                                             uint32_t offset) {
  const uint32_t width = segment->data_column_count;
  const uint32_t row = offset / width;
  PAIRSTORE_CHECK(offset % width == 0);
  PAIRSTORE_CHECK(row < segment->row_count);
  // The request shares the buffer, because this task can be cancelled.
  const auto cell = std::make_shared<Bytes>(kBlockSize);
  Completion<Status> completion;
  Request& request = create_request([cell, resume = completion.make_callback()](
                                        Status status) mutable { resume(std::move(status)); });
  Run run{.request = &request, .segment = segment, .column = 0, .first_row = row};
  run.cells.push_back({.destination = cell->data()});
  start_run(std::move(run));
  const Status status = co_await completion;
  if (!status) co_return forward_error(status);

  const StripeHeader header = *parse_stripe_header(*cell, *segment, row);
  StripeSummary summary{.next_offset = offset + (header.get_row_count(*segment) * width)};
  summary.blocks.reserve(header.entry_count);
  for (const StripeEntry& entry : std::span(header.entries).first(header.entry_count)) {
    summary.blocks.push_back(
        {{make_block_address(segment->id, ++offset), entry.checksum}, entry.tag});
  }
  co_return summary;
}

BlockReader::Request& BlockReader::create_request(Callback<Status> on_complete) {
  return requests_.acquire_slot() = {std::move(on_complete)};
}

void BlockReader::start_run(Run new_run) {
  RunSlot& slot = runs_.acquire_slot();
  const RunId run_id{&slot, slot.finished_count};
  Run& run = slot.run.emplace(std::move(new_run));
  ++run.request->pending_run_count;
  Disk& disk = *run.segment->disks[run.column];
  const bool is_readable =
      run.segment->columns[run.column].valid_row_count >= run.get_end_row() && disk.is_usable();
  if (!is_readable || run.should_avoid_disk()) {
    record_probe("stripes.degraded_read");
    run.reconstruction = reconstruct_run(run_id, run);
    if (!is_readable || !disk.queue.is_read_sample_due()) return;
  }
  hedge_credit_ = std::min(hedge_credit_ + 1, kMaxHedgeCredit);
  disk.queue.read(
      run.segment->get_disk_offset(run.column, run.first_row), run.cells.size() * kBlockSize,
      [this, run_id](const Result<ByteSpan>& result) { handle_direct_read(run_id, result); });
  if (!hedge_timer_->is_pending()) hedge_timer_->start(kTickInterval);
}

void BlockReader::handle_direct_read(RunId run_id, const Result<ByteSpan>& result) {
  if (run_id.find_run() == nullptr) return;
  Run& run = *run_id.find_run();
  if (result && run.fill_from_column(*result)) {
    finish_run(run_id, {});
    return;
  }
  run.has_io_error = !result && result.error().code == ErrorCode::kIoError;
  run.is_damaged = result || run.has_io_error;
  if (run.is_damaged) ++damaged_run_count_;
  if (run.is_damaged && recovery_ == Recovery::kFailFast) {
    finish_run(run_id, make_error(ErrorCode::kCorruption, "column {} of segment {} needs a repair",
                                  run.column, run.segment->id));
  } else if (!run.reconstruction) {
    run.reconstruction = reconstruct_run(run_id, run);
  }
}

void BlockReader::hedge_lagging_runs() {
  for (size_t index = 0; index < runs_.get_slot_count(); ++index) {
    RunSlot& slot = runs_.get_slot(index);
    if (!slot.run || slot.run->reconstruction) continue;
    Run& run = *slot.run;
    ++run.tick_count;
    if (run.should_avoid_disk() || try_charge_late_run(run)) {
      record_probe("stripes.hedged_read");
      run.reconstruction = reconstruct_run({&slot, slot.finished_count}, run);
    } else if (!hedge_timer_->is_pending()) {
      hedge_timer_->start(kTickInterval);
    }
  }
}

bool BlockReader::try_charge_late_run(const Run& run) {
  const uint32_t cost = (run.segment->column_count - 1) * kDirectReadsPerHedgeRead;
  if (hedge_credit_ < cost || !run.is_late()) return false;
  hedge_credit_ -= cost;
  return true;
}

Task<> BlockReader::reconstruct_run(RunId run_id, Run& run) {
  const Segment& segment = *run.segment;
  RowBuffer rows(clock_, run.segment, run.first_row, run.get_end_row());
  rows.start_reads(run.get_source_columns().reset(run.column));
  TimePoint retry_time = clock_.get_time() + kRetryInterval;
  TimePoint error_retry_time = clock_.get_time() + kReadErrorRetryInterval;
  bool has_tried_all_columns = false;
  Status status;
  while (!run.fill_from_rows(rows)) {
    if (recovery_ == Recovery::kFailFast &&
        (rows.get_pending_columns() & run.get_responsive_columns()).none()) {
      status = make_error(ErrorCode::kUnavailable, "too few columns of segment {} are readable",
                          segment.id);
      break;
    }
    // Failed disks and columns that are not known to be valid are the last resort.
    const ColumnSet available_columns = segment.select_columns(
        [&](size_t column) { return segment.disks[column]->state.is_available; });
    const ColumnSet untried_columns =
        available_columns & ~rows.get_loaded_columns() & ~rows.get_unreadable_columns();
    if (untried_columns.none() && rows.get_awaited_columns().none()) {
      record_probe("stripes.block_lost");
      status = make_error(ErrorCode::kCorruption,
                          "rows {} to {} of segment {} have more damaged columns than parity",
                          run.first_row, run.get_end_row() - 1, segment.id);
      break;
    }
    if (untried_columns.none() && should_cancel_waiting_reads_ && should_cancel_waiting_reads_()) {
      record_probe("stripes.waiting_read_cancelled");
      status =
          make_error(ErrorCode::kUnavailable, "rows {} to {} of segment {} need an absent disk",
                     run.first_row, run.get_end_row() - 1, segment.id);
      break;
    }
    // A read error may pass, or an original file return, long before the other awaited disks.
    if (untried_columns.none() && clock_.get_time() >= error_retry_time) {
      rows.forget_failed_reads();
      error_retry_time = clock_.get_time() + kReadErrorRetryInterval;
    }
    if (clock_.get_time() >= retry_time ||
        (!has_tried_all_columns && rows.get_pending_columns().none())) {
      rows.start_reads(untried_columns);
      has_tried_all_columns = true;
      retry_time = clock_.get_time() + kRetryInterval;
    }
    co_await rows.wait_for_read(std::max(retry_time - clock_.get_time(), Duration(1)));
  }
  if (status && run.is_damaged) repair_run(run, rows);
  // Finishing the run destroys this task.
  defer_call([this, run_id, status] { finish_run(run_id, status); });
}

void BlockReader::repair_run(const Run& run, RowBuffer& rows) {
  Disk& disk = *run.segment->disks[run.column];
  if (recovery_ != Recovery::kWaitAndRepair || run.segment->is_deleted || !disk.is_usable() ||
      pending_repair_count_ == kMaxPendingRepairCount) {
    return;
  }
  record_probe("stripes.repair_on_read");
  const MutableByteSpan data = rows.get_cells(run.column, run.first_row, run.cells.size());
  for (size_t index = 0; index < run.cells.size(); ++index) {
    std::memcpy(&data[index * kBlockSize], run.cells[index].destination, kBlockSize);
  }
  ++pending_repair_count_;
  const uint64_t offset = run.segment->get_disk_offset(run.column, run.first_row);
  const size_t verified_size = run.has_io_error ? data.size() : 0;
  disk.queue.write(offset, std::array{ByteSpan(data)}, Durability::kDurable,
                   WriteSource::kBackground,
                   [this, &disk, offset, verified_size,
                    count = run.reconstructed_cell_count](const Status& status) {
                     --pending_repair_count_;
                     if (status) disk.repaired_block_count += count;
                     if (verified_size > 0) disk.queue.verify_readable(offset, verified_size);
                   });
}

void BlockReader::finish_run(RunId run_id, const Status& status) {
  if (run_id.find_run() == nullptr) return;
  Request& request = *run_id.find_run()->request;
  ++run_id.slot->finished_count;
  run_id.slot->run.reset();
  runs_.release_slot(*run_id.slot);
  if (!status) request.status = status;
  if (--request.pending_run_count > 0) return;
  Request finished = std::exchange(request, {});
  requests_.release_slot(request);
  finished.on_complete(std::move(finished.status));
}

void BlockReader::defer_call(Callback<> call) {
  deferred_calls_.push_back(std::move(call));
  if (!deferral_timer_->is_pending()) deferral_timer_->start(Duration::zero());
}

}  // namespace pairstore::stripes
