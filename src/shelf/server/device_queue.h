#pragma once

#include <map>
#include <memory>

#include "shelf/server/device_window.h"
#include "shelf/server/shelf_connections.h"
#include "shelf/server/shelf_disk.h"

namespace pairstore {

// Schedules the reads and writes of the log disk and the data disks, which may share a device with
// the mailbox disk. What exceeds the DeviceWindow waits here instead of in the device's FIFO queue,
// so mailbox and label I/O overtakes it, and a reservation fences it. The writes, small reads and
// large reads of each disk are separate flows. The data disks divide one share for each of the
// three, so that the disk log's share does not depend on their number.
class DeviceQueue {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Applies the fence. Called immediately before each transfer of request.
    virtual Result<ShelfDisk*> prepare_transfer(const ShelfRequest& request) = 0;
    virtual void send_reply(const ReceivedShelfRequest& request,
                            const Result<ByteSpan>& result) = 0;
  };

  // See DeviceWindow for max_transfer_time.
  DeviceQueue(Clock& clock, Handler& handler, Duration max_transfer_time)
      : clock_(clock), handler_(handler), window_(max_transfer_time) {}

  // For kRead, kWrite and kWriteDurable. Copies nothing if the window has room.
  void add_request(const ReceivedShelfRequest& request, ByteSpan payload);
  void drop_requests(uint64_t connection_id);
  // The disk's running transfers no longer count against the window, so the other disks proceed.
  void abandon_transfers(size_t disk_index);

  // Returns the window while it has recently delayed or split a request, and otherwise null.
  [[nodiscard]] const DeviceWindow* find_limiting_window() const;

 private:
  // A request that is executed as one or more transfers.
  struct Operation {
    ReceivedShelfRequest request;
    Bytes data;
    size_t started_bytes = 0;
    size_t finished_bytes = 0;
    Status status;
  };

  struct Flow {
    std::deque<std::shared_ptr<Operation>> operations;  // Bounded by the connections' limits.
    uint64_t served_cost = 0;
  };

  struct DiskTransfers {
    uint64_t in_flight_bytes = 0;
    uint64_t generation = 0;  // The transfers of earlier generations are abandoned.
  };

  using FlowKey = std::tuple<uint16_t /*disk_index*/, bool /*is_read*/, bool /*is_small_read*/>;

  template <typename OnComplete>
  void start_transfer(const ShelfRequest& request, size_t position, size_t length, ByteSpan data,
                      OnComplete on_complete);
  // The inverse of the flow's weight. Requires that flows_ contains key.
  [[nodiscard]] size_t get_cost_per_byte(const FlowKey& key) const;
  void start_queued_transfers();
  void finish_part(Operation& operation, size_t position, size_t length,
                   const Result<ByteSpan>& result);

  Clock& clock_;
  Handler& handler_;
  DeviceWindow window_;
  std::map<size_t /*disk_index*/, DiskTransfers> transfers_;
  std::map<FlowKey, Flow> flows_;  // None is empty.
  uint64_t virtual_time_ = 0;      // The served_cost of the last flow when it was chosen.
  TimePoint limit_end_time_ = TimePoint::min();
};

}  // namespace pairstore
