#pragma once

#include <absl/container/btree_map.h>

#include "base/lifetime_guard.h"
#include "copier/copy_channel.h"

namespace pairstore {

// Copies ranges on another thread, with its own connections to both pools. One thread decrypts and
// encrypts less than 1 GB/s. Destroying the lane drops the callbacks of its unfinished copies.
class CopyLane {
 public:
  // thread and the configurations of both pools must outlive the lane.
  CopyLane(WorkerLoop& thread, const PoolLocator& source, const PoolLocator& destination,
           size_t stream_limit);
  CopyLane(const CopyLane&) = delete;
  CopyLane& operator=(const CopyLane&) = delete;
  ~CopyLane();

  // True if a copy has found that one of its clients has failed permanently.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] uint64_t get_unanswered_bytes() const { return unanswered_bytes_; }

  void copy_range(VolumeId source_id, VolumeId destination_id, uint64_t offset, uint64_t length,
                  Callback<Status> on_complete);

 private:
  CopyChannel& get_channel();

  WorkerLoop& thread_;
  PoolLocator source_pool_;
  PoolLocator destination_pool_;
  size_t stream_limit_;
  bool has_failed_ = false;
  uint64_t unanswered_bytes_ = 0;
  uint64_t next_copy_number_ = 0;
  absl::btree_map<uint64_t, Callback<Status>> callbacks_;  // By copy number.
  LifetimeGuard lifetime_;
  // For thread_.
  std::unique_ptr<PoolClient> source_;
  std::optional<CopyChannel> channel_;
};

}  // namespace pairstore
