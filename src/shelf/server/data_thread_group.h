#pragma once

#include <deque>

#include "shelf/server/data_thread.h"
#include "shelf/server/shelf_server.h"
#include "shelf/server/thread_load_policy.h"

namespace pairstore {

// The data threads of one pool in one shelf. There may be none. For the pool's thread.
class DataThreadGroup {
 public:
  // connections are those of the pool's thread, and handler is theirs.
  DataThreadGroup(Runtime& runtime, ShelfConnections& connections,
                  ShelfConnections::Handler& handler)
      : runtime_(runtime), connections_(connections), handler_(handler) {}

  Status start_threads(const PoolLocator& pool, CompletionHistory& history,
                       const DataThreadOptions& options);

  [[nodiscard]] bool is_empty() const { return threads_.empty(); }
  [[nodiscard]] std::vector<DataThreadFiles*> list_files();
  [[nodiscard]] DataThread::Limits& get_limits() { return limits_; }
  // Returns null for a connection of the pool's thread.
  [[nodiscard]] DataThread* find_thread(uint64_t connection_id);

  // Call for each data transfer that the handler receives. It may move the connection to a thread.
  void balance_load(uint64_t connection_id, bool is_write);
  // Data writes then leave the pool's thread, because a commit would wait behind each of them.
  void record_log_write();
  void report_progress(const Status& disk_status);
  void add_statistics(ShelfStatistics& statistics) const;

 private:
  // Position 0 is the pool's thread, and the data threads follow. Empty if there is no such
  // position.
  std::function<void(PortableConnection)> make_connection_sink(size_t position,
                                                               size_t thread_count);

  Runtime& runtime_;
  ShelfConnections& connections_;
  ShelfConnections::Handler& handler_;
  std::function<Duration(Runtime&)> get_busy_time_;
  bool is_forced_ = false;                     // The pool's thread keeps no data connection.
  TimePoint log_end_time_ = TimePoint::min();  // Until then, the log counts as in use.
  ThreadLoadPolicy load_policy_;
  DataThread::Limits limits_;
  std::deque<DataThread> threads_;
};

}  // namespace pairstore
