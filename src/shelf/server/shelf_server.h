#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "protocol/process_control.h"
#include "runtime/runtime.h"
#include "shelf/server/completion_history.h"

namespace pairstore {

struct ShelfStatistics {
  Epoch reserved_epoch = 0;
  size_t failed_disk_count = 0;
  std::optional<size_t> spare_count;  // Empty if the shelf has no devices.
  // Since the server started.
  uint64_t reply_count = 0;
  uint64_t data_thread_reply_count = 0;  // Part of reply_count.
  uint64_t error_count = 0;
  uint64_t read_bytes = 0;
  uint64_t log_read_bytes = 0;  // Part of read_bytes.
  uint64_t written_bytes = 0;
  uint64_t log_written_bytes = 0;  // Part of written_bytes.
};

struct DataThreadOptions {
  size_t core_count = 0;  // Of the process. It determines the number of data threads.
  // Returns the time for which the loop of a Runtime has neither waited nor polled.
  std::function<Duration(Runtime&)> get_busy_time = [](Runtime& /*runtime*/) {
    return Duration::zero();
  };
};

// Serves shelf_protocol.h for the disks that one pool has in one shelf. Destroying it stops
// serving.
class ShelfServer {
 public:
  virtual ~ShelfServer() = default;

  // Call before the event loop runs. process must outlive the server.
  virtual void set_process(ProcessControl& process) = 0;
  // Limits the total rate of writes to this server's data disks. 0 removes the limit.
  virtual void set_data_write_limit(uint64_t bytes_per_second) = 0;
  [[nodiscard]] virtual ShelfStatistics get_statistics() const = 0;
};

// Opens the disk files in the shelf's directory, which must exist, and listens. Labels are loaded
// from the event loop, and requests wait for them. Fails if the address is taken or another process
// holds a disk file. Any other problem with a disk marks only that disk as failed. The servers of
// one shelf share history.
Result<std::unique_ptr<ShelfServer>> start_shelf_server(
    Runtime& runtime, const PoolLocator& pool, size_t shelf_index,
    std::shared_ptr<CompletionHistory> history = std::make_shared<CompletionHistory>(),
    const DataThreadOptions& thread_options = {});

// Like start_shelf_server(), but creates and changes no file. Only reader_name can reserve it, and
// must not write.
Result<std::unique_ptr<ShelfServer>> start_read_only_shelf_server(Runtime& runtime,
                                                                  const PoolLocator& pool,
                                                                  size_t shelf_index,
                                                                  std::string reader_name);

}  // namespace pairstore
