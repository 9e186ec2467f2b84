#pragma once

#include <atomic>

#include "runtime/batch_queue.h"
#include "shelf/server/completion_history.h"
#include "shelf/server/fenced_disk_file.h"
#include "shelf/server/shelf_connections.h"

namespace pairstore {

// A thread that serves some of a pool's connections in a shelf. It executes the valid reads and
// writes of data disks while the device is fast. It passes every other request to the pool's
// thread, which alone refuses, schedules and syncs. All public methods are for that thread.
class DataThread {
 public:
  // What the pool's thread lets each data thread execute.
  struct Limits {
    std::atomic<uint64_t> max_in_flight_bytes = 0;
    std::atomic<uint64_t> max_transfer_size = 0;
    std::atomic<bool> allows_writes = true;
  };

  struct Dependencies {
    Clock& clock;                        // Of the pool's thread.
    ShelfConnections::Handler& handler;  // Runs on the pool's thread.
    const Limits& limits;
    CompletionHistory& history;
    Duration stall_timeout;
    std::function<Duration(Runtime&)> get_busy_time;
    // Each runs on the pool's thread, and is empty if there is no such thread.
    std::function<void(PortableConnection)> pass_to_previous;
    std::function<void(PortableConnection)> pass_to_next;
  };

  struct Counters {
    std::atomic<uint64_t> reply_count = 0;
    std::atomic<uint64_t> error_count = 0;
    std::atomic<uint64_t> read_bytes = 0;
    std::atomic<uint64_t> written_bytes = 0;
  };

  // The IDs of its connections start at first_connection_id.
  DataThread(std::unique_ptr<WorkerLoop> loop, uint64_t first_connection_id,
             Dependencies dependencies);
  DataThread(const DataThread&) = delete;
  DataThread& operator=(const DataThread&) = delete;
  // Requires that no FencedDiskFile of get_files() exists.
  ~DataThread();

  void add_connection(PortableConnection connection);
  // Answers a request that the handler has received from this thread.
  void send_reply(const ReceivedShelfRequest& request, Epoch reserved_epoch,
                  const Result<ByteSpan>& result);
  // See ShelfConnections.
  void report_progress(const Status& disk_status);

  [[nodiscard]] DataThreadFiles& get_files() { return files_; }
  // Only of the requests that this thread has executed.
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  class Worker;

  struct Reply {
    ReceivedShelfRequest request;
    Epoch reserved_epoch;
    Result<Bytes> result;
  };

  std::unique_ptr<WorkerLoop> loop_;
  Dependencies dependencies_;
  DataThreadFiles files_;
  Counters counters_;
  LifetimeGuard lifetime_;
  std::unique_ptr<Worker> worker_;  // Only for the thread of loop_.
  BatchQueue<Reply> replies_;
};

}  // namespace pairstore
