#pragma once

#include "in_place_store/extent_table.h"

namespace pairstore::in_place {

// Reads blocks of the confirmed checkpoint from copies that are not stale.
class ExtentReader {
 public:
  ExtentReader(Clock& clock, DiskArray& disks, const ExtentTable& table);

  // Has the contract of Store::read_blocks().
  void read_blocks(BlockRange range, MutableByteSpan destination, Callback<Status> on_complete);

 private:
  struct Request {
    size_t remaining_bytes;
    Callback<Status> on_complete;
    Status status;
  };

  // The part of a request that lies in one extent.
  struct ExtentRead {
    std::shared_ptr<Request> request;
    ExtentKey key;
    uint64_t first_block;
    MutableByteSpan destination;
    size_t attempt_count = 0;
    size_t io_error_count = 0;
  };

  void start_read(ExtentRead read);
  void handle_read_result(ExtentRead read, const Extent& extent, const Result<ByteSpan>& result);
  void schedule_retry(ExtentRead read);
  static void finish_read(const ExtentRead& read, const Status& status);

  DiskArray& disks_;
  const ExtentTable& table_;
  std::vector<ExtentRead> waiting_reads_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace pairstore::in_place
