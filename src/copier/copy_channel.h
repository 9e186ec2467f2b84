#pragma once

#include <deque>
#include <variant>

#include "host/client/pool_client.h"
#include "runtime/condition.h"

namespace pairstore {

class CopyLane;

// The clients with which copies read one pool and write another, and the window that they share.
// Once it is destroyed, the clients that it was given must be destroyed before the event loop
// continues.
class CopyChannel {
 public:
  using BusyToken = std::shared_ptr<std::monostate>;

  // A TCP connection has about 4 MiB in flight, which is 50 MB/s at a round trip of 80 ms.
  static constexpr size_t kMaxStreamCount = 16;

  CopyChannel(Runtime& runtime, PoolClient& source, PoolClient& destination);
  // The writes go through up to stream_limit clients of the channel, in any order.
  CopyChannel(Runtime& runtime, PoolClient& source, const PoolLocator& destination,
              size_t stream_limit);
  CopyChannel(const CopyChannel&) = delete;
  CopyChannel& operator=(const CopyChannel&) = delete;
  ~CopyChannel();

  // From now on, threads copy the large ranges. Requires the second constructor.
  void add_lanes(std::span<const std::unique_ptr<WorkerLoop>> threads, const PoolLocator& source);

  // True if a client has failed permanently.
  [[nodiscard]] bool has_failed() const;
  // Notified after each completion.
  Condition& get_condition() { return condition_; }

  // The copies that hold one have equal shares of the window.
  [[nodiscard]] BusyToken make_busy_token() const { return busy_token_; }
  // True if one copy may have that much in flight, and start a read now.
  [[nodiscard]] bool has_window(size_t request_count, uint64_t buffered_bytes) const;

  void copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset, uint64_t length,
                  Callback<Status> on_complete);
  void zero_range(VolumeId destination_id, uint64_t offset, uint64_t length,
                  Callback<Status> on_complete);

 private:
  struct DestinationStream {
    PoolClient& client;
    std::unique_ptr<PoolClient> owned_client;
    Task<Status> session_opening;
    size_t request_count = 0;
    uint64_t unanswered_bytes = 0;
    bool is_recently_used = true;
  };

  void write_buffer(VolumeId destination_id, uint64_t offset,
                    std::unique_ptr<UninitializedBytes> buffer, Callback<Status> on_complete);
  CopyLane& select_lane();
  // Counts a request of the stream that it returns.
  DestinationStream& acquire_stream();
  DestinationStream& select_stream();
  void open_stream();
  void close_idle_streams();

  Runtime& runtime_;
  PoolClient& source_;
  PoolLocator destination_pool_;
  size_t stream_limit_ = 1;
  Condition condition_;
  BusyToken busy_token_ = std::make_shared<std::monostate>();
  size_t read_count_ = 0;
  std::deque<DestinationStream> streams_;
  std::vector<std::unique_ptr<CopyLane>> lanes_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace pairstore
