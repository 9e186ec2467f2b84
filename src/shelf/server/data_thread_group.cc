#include "shelf/server/data_thread_group.h"

#include "base/test_hooks.h"
#include "base/experiment.h"

namespace pairstore {
namespace {

// The bits above it are 0 on the pool's thread, and otherwise a data thread's index plus 1.
constexpr unsigned kConnectionNumberBits = 56;

// See journal/4510-shelf-data-threads.md.
size_t get_data_thread_count(const PoolLocator& pool, size_t core_count) {
  constexpr size_t kCoresPerThread = 4;
  constexpr size_t kForcedCount = 2;
  constexpr size_t kMaxCount = 3;
  constexpr size_t kMaxCountPerShelf = 32;
  const ThreadMode mode = pool.get_settings().threads.mode;
  if (mode == ThreadMode::kNever) return 0;
  const size_t count = std::min(
      {core_count / kCoresPerThread, kMaxCount, kMaxCountPerShelf / pool.get_pair().pools.size()});
  return mode == ThreadMode::kAlways ? std::max(count, kForcedCount) : count;
}

}  // namespace

Status DataThreadGroup::start_threads(const PoolLocator& pool, CompletionHistory& history,
                                      const DataThreadOptions& options) {
  get_busy_time_ = options.get_busy_time;
  is_forced_ = pool.get_settings().threads.mode == ThreadMode::kAlways;
  const size_t thread_count = get_data_thread_count(pool, options.core_count);
  for (size_t position = 1; position <= thread_count; ++position) {
    Result<std::unique_ptr<WorkerLoop>> loop = runtime_.start_worker();
    if (!loop) return forward_error(loop);
    threads_.emplace_back(std::move(*loop), position << kConnectionNumberBits,
                          DataThread::Dependencies{
                              .clock = runtime_,
                              .handler = handler_,
                              .limits = limits_,
                              .history = history,
                              .stall_timeout = pool.get_settings().detection.shelf_timeout,
                              .get_busy_time = get_busy_time_,
                              .pass_to_previous = make_connection_sink(position - 1, thread_count),
                              .pass_to_next = make_connection_sink(position + 1, thread_count)});
  }
  return {};
}

std::function<void(PortableConnection)> DataThreadGroup::make_connection_sink(size_t position,
                                                                              size_t thread_count) {
  if (position > thread_count || (position == 0 && is_forced_)) return nullptr;
  return [this, position](PortableConnection connection) {
    if (position == 0) {
      connections_.resume_released_connection(runtime_, std::move(connection));
    } else {
      threads_[position - 1].add_connection(std::move(connection));
    }
  };
}

void DataThreadGroup::record_log_write() {
  constexpr Duration kLogUseDuration = std::chrono::seconds(1);
  log_end_time_ = runtime_.get_wake_time() + kLogUseDuration;
}

void DataThreadGroup::balance_load(uint64_t connection_id, bool is_write) {
  if (threads_.empty() || find_thread(connection_id) != nullptr) return;
  if (!is_forced_ && !(is_write && !get_switch(5) && runtime_.get_wake_time() < log_end_time_)) {
    const TimePoint now = runtime_.get_time();
    if (!load_policy_.is_due(now) || load_policy_.choose_action(now, get_busy_time_(runtime_)) !=
                                         ThreadLoadPolicy::Action::kPassToNext) {
      return;
    }
  }
  record_probe("shelf.connection_left_loop");
  connections_.release_connection(connection_id, runtime_,
                                  make_connection_sink(1, threads_.size()));
}

std::vector<DataThreadFiles*> DataThreadGroup::list_files() {
  std::vector<DataThreadFiles*> files;
  files.reserve(threads_.size());
  for (DataThread& thread : threads_) files.push_back(&thread.get_files());
  return files;
}

DataThread* DataThreadGroup::find_thread(uint64_t connection_id) {
  const uint64_t number = connection_id >> kConnectionNumberBits;
  return number == 0 ? nullptr : &threads_[number - 1];
}

void DataThreadGroup::report_progress(const Status& disk_status) {
  for (DataThread& thread : threads_) thread.report_progress(disk_status);
}

void DataThreadGroup::add_statistics(ShelfStatistics& statistics) const {
  for (const DataThread& thread : threads_) {
    const DataThread::Counters& counters = thread.get_counters();
    statistics.reply_count += counters.reply_count;
    statistics.error_count += counters.error_count;
    statistics.read_bytes += counters.read_bytes;
    statistics.written_bytes += counters.written_bytes;
    statistics.data_thread_reply_count += counters.reply_count;
  }
}

}  // namespace pairstore
