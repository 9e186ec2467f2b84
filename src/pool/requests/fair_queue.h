#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <functional>

#include "pool/requests/reply_queue.h"
#include "pool/requests/request_payload.h"

namespace pairstore {

struct QueuedRequest {
  RequestContext context;
  RequestPayload payload;
  uint64_t arrival_index = 0;
  double weighted_work = 0;  // RequestCost::work divided by the volume's weight.
};

// The outcome of an attempt to start a request.
struct Attempt {
  enum Kind : uint8_t {
    kDone,    // The request has started, or has been answered.
    kRepeat,  // It has been refused, and its sender will repeat it. The flow keeps its turn.
    kSkip,    // The flows of other classes may proceed.
    kSleep,   // All other flows may proceed, and this one needs no attempt before wake_time.
    kStop,    // Later flows must wait too.
  };
  Kind kind;
  TimePoint wake_time = TimePoint::max();
};

// The window that a request needs, besides what every request needs.
enum class RequestClass : uint8_t { kUnrestricted, kSmallRestricted, kLargeRestricted };

// Weighted fair queueing. Backlogged volumes get work in proportion to their weights, the flows of
// one volume take turns, and a small request of an idle volume overtakes them. The commands of a
// client count as a volume. Each flow's requests stay in order.
//
// Each RequestClass has its own virtual time. A request that starts advances all of them, but none
// beyond the first waiting request of its class. So while a class is skipped, its volumes keep
// their relative shares and accumulate no credit.
class FairQueue {
 public:
  using Classifier = std::function<RequestClass(const RequestContext&)>;

  explicit FairQueue(Classifier classify_request)
      : classify_request_(std::move(classify_request)) {}

  // Sleeping flows do not count.
  [[nodiscard]] bool is_empty() const { return flows_.size() == sleeping_.size(); }
  // Of all waiting requests.
  [[nodiscard]] uint64_t get_payload_bytes() const { return payload_bytes_; }
  // Returns the number of waiting requests in the request's flow.
  [[nodiscard]] size_t get_flow_length(const RequestContext& context) const;
  // True if the request would be first, provided that its flow is empty.
  [[nodiscard]] bool is_next(const QueuedRequest& request) const;
  [[nodiscard]] TimePoint get_next_wake_time() const {
    return sleeping_.empty() ? TimePoint::max() : sleeping_.begin()->first.first;
  }

  // Retains the payload. attempt applies if the request is the first of its flow.
  void push_request(QueuedRequest request, const Attempt& attempt = {Attempt::kSkip});
  // Charges a request that has started without being pushed.
  void record_bypass(const QueuedRequest& request);
  // Wakes the flows whose wake_time is at or before time.
  void wake_flows(TimePoint time);
  // Calls try_start with the first request of each flow in the fair order, until kStop.
  void start_requests(absl::FunctionRef<Attempt(QueuedRequest&)> try_start);
  // Wakes all flows, and returns the removed requests.
  std::vector<RequestContext> remove_requests(
      absl::FunctionRef<bool(const QueuedRequest&)> is_removed);

 private:
  using AccountId = std::pair<VolumeId, uint64_t /*sender, or 0 for a volume*/>;
  // A request that cannot wait for its limit must not queue behind those that do.
  using FlowKey = std::tuple<VolumeId, uint64_t /*sender*/, bool /*can_wait_for_limit*/>;
  struct ClassState;
  struct Flow {
    std::deque<QueuedRequest> requests;  // Not empty.
    // Of the first request.
    ClassState* class_state = nullptr;
    double finish_tag = 0;
  };
  struct ClassState {
    // The flows that are not sleeping. The second member of a key breaks ties.
    absl::btree_map<std::pair<double, uint64_t>, Flow*> order;
    absl::flat_hash_map<AccountId, double> finish_tags;  // Of each account's last request.
    size_t max_account_count = 0;                        // Beyond it, obsolete tags are erased.
    double virtual_time = 0;
    bool is_skipped = false;  // Only during start_requests().

    // Requires a flow in order.
    [[nodiscard]] double get_first_delay() const {
      return order.begin()->first.first - virtual_time;
    }
    [[nodiscard]] double get_finish_tag(const QueuedRequest& request) const;
    // Charges the request to its account, and returns its finish tag.
    double charge_account(const QueuedRequest& request);
  };

  static FlowKey get_flow_key(const RequestContext& context);
  static AccountId get_account_id(const RequestContext& context);
  [[nodiscard]] size_t get_class_index(const QueuedRequest& request) const {
    return static_cast<size_t>(classify_request_(request.context));
  }
  // Returns null if every class is empty or skipped.
  ClassState* find_next_class();
  // Classifies and charges the flow's first request.
  void assign_finish_tag(Flow& flow);
  void retain_turn(const Flow& flow);
  // Requires that the request has started, and that the flow is in no order.
  void remove_first_request(Flow& flow);
  void advance_virtual_times(const ClassState& started_class, double work, double finish_tag);
  void insert_flow(Flow& flow, const Attempt& attempt);

  Classifier classify_request_;
  // Each flow is in the order of its class, or in sleeping_.
  absl::node_hash_map<FlowKey, Flow> flows_;
  std::array<ClassState, 3> classes_;  // By RequestClass.
  absl::btree_map<std::pair<TimePoint, uint64_t>, Flow*> sleeping_;
  absl::flat_hash_set<FlowKey> retained_turns_;  // The flows whose last request got kRepeat.
  uint64_t insertion_count_ = 0;
  uint64_t payload_bytes_ = 0;
};

}  // namespace pairstore
