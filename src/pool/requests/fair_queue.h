#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "pool/requests/admission_result.h"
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
// backlogged flows get bytes in proportion to their weights, and a small request of an idle
// flow overtakes them. Each flow's requests stay in order.
class FairQueue {
 public:
  // The requests of suspended flows do not count.
  [[nodiscard]] bool is_empty() const { return heads_.empty(); }
  [[nodiscard]] const QueuedRequest& get_front() const;
  // True if a new request would be the front.
  [[nodiscard]] bool is_next(FlowId flow_id, size_t payload_size, uint64_t weight) const;

  // Retains the payload. Returns true if the request is now the front.
  bool push_request(const RequestContext& context, RequestPayload payload, uint64_t weight,
                    uint64_t arrival_index = 0);
  void pop_front();
  // Accounts for a request that satisfied is_next() and was served without being pushed.
  void record_bypass(size_t payload_size, uint64_t weight);

  // Takes a flow's requests out of the order until resume_flows(). Requires that it has some.
  void suspend_flow(FlowId flow_id);
  void resume_flows();
  void remove_requests(absl::FunctionRef<bool(const QueuedRequest&)> is_removed);

 private:
  struct Entry {
    uint64_t finish_tag;
    uint64_t push_index;  // Breaks ties between finish tags.
    QueuedRequest request;
  };
  using Head = std::tuple<uint64_t /*finish_tag*/, uint64_t /*push_index*/, FlowId>;

  static Head make_head(const std::deque<Entry>& entries);

  absl::node_hash_map<FlowId, std::deque<Entry>> entries_by_flow_;  // None is empty.
  absl::btree_set<Head> heads_;  // The first entry of each flow that is not suspended.
  std::vector<FlowId> suspended_flow_ids_;
  uint64_t virtual_time_ = 0;
  uint64_t push_count_ = 0;
};

}  // namespace pairstore
