#pragma once

#include <deque>
#include <variant>

#include "host/client/pool_client.h"
#include "runtime/condition.h"

namespace pairstore {

// The clients with which copies read one pool and write another, and the window that they share.
// Once it is destroyed, the clients that it was given must be destroyed before the event loop
// continues.
class CopyChannel {
 public:
  using ClientFactory = std::function<std::unique_ptr<PoolClient>()>;
  using BusyToken = std::shared_ptr<std::monostate>;

  // Without create_stream, destination carries the writes. With it, they go through up to 16
  // further clients, in any order: a TCP connection has about 4 MiB in flight, which is 50 MB/s at
  // a round trip of 80 ms.
  CopyChannel(Clock& clock, PoolClient& source, PoolClient& destination,
              ClientFactory create_stream = nullptr);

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
    uint64_t unanswered_bytes = 0;
  };

  void write_buffer(VolumeId destination_id, uint64_t offset,
                    std::unique_ptr<UninitializedBytes> buffer, Callback<Status> on_complete);
  DestinationStream& select_stream();

  PoolClient& source_;
  PoolClient& destination_;
  ClientFactory create_stream_;
  size_t stream_limit_;
  Condition condition_;
  BusyToken busy_token_ = std::make_shared<std::monostate>();
  size_t read_count_ = 0;
  std::deque<DestinationStream> streams_;
};

}  // namespace pairstore
