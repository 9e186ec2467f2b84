#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "pool/requests/reply_queue.h"
#include "pool/requests/request_payload.h"
#include "protocol/volume_rules.h"

namespace pairstore {

struct QueuedRequest {
  RequestContext context;
  RequestPayload payload;
  uint64_t arrival_index = 0;  // Assigned by the AdmissionQueue.
};

// The order in which the AdmissionQueue journals waiting requests, by self-clocked fair queueing:
// backlogged volumes get bytes in proportion to their weights, and a small request of an idle
// volume overtakes them. Each volume's requests stay in order.
class FairQueue {
 public:
  // The requests of suspended volumes do not count.
  [[nodiscard]] bool is_empty() const { return heads_.empty(); }
  [[nodiscard]] const QueuedRequest& get_front() const;
  // True if a new request would be the front.
  [[nodiscard]] bool is_next(VolumeId volume_id, size_t payload_size, uint64_t weight) const;

  // Retains the payload. Returns true if the request is now the front.
  bool push_request(const RequestContext& context, RequestPayload payload, uint64_t weight,
                    uint64_t arrival_index = 0);
  void pop_front();
  // Accounts for a request that satisfied is_next() and was served without being pushed.
  void record_bypass(size_t payload_size, uint64_t weight);

  // Takes a volume's requests out of the order until resume_volumes(). Requires that it has some.
  void suspend_volume(VolumeId volume_id);
  void resume_volumes();
  void remove_requests(absl::FunctionRef<bool(const QueuedRequest&)> is_removed);

 private:
  struct Entry {
    uint64_t finish_tag;
    uint64_t push_index;  // Breaks ties between finish tags.
    QueuedRequest request;
  };
  using Head = std::tuple<uint64_t /*finish_tag*/, uint64_t /*push_index*/, VolumeId>;

  static Head make_head(const std::deque<Entry>& entries);

  absl::node_hash_map<VolumeId, std::deque<Entry>> entries_by_volume_;  // None is empty.
  absl::btree_set<Head> heads_;  // The first entry of each volume that is not suspended.
  std::vector<VolumeId> suspended_volume_ids_;
  uint64_t virtual_time_ = 0;
  uint64_t push_count_ = 0;
};

}  // namespace pairstore
