#include "pool/requests/fair_queue.h"

#include <algorithm>

namespace pairstore {
namespace {

// Not 0, so that a flow of nothing but refused requests cannot stop the virtual time.
constexpr double kRepeatedWorkShare = 1.0 / 1024;
// A sender that has died never uses its turn.
constexpr size_t kMaxRetainedTurnCount = 16384;

}  // namespace

size_t FairQueue::get_flow_length(const RequestContext& context) const {
  if (flows_.empty()) return 0;
  const auto flow = flows_.find(get_flow_key(context));
  return flow == flows_.end() ? 0 : flow->second.requests.size();
}

bool FairQueue::is_next(const QueuedRequest& request) const {
  const ClassState& own_class = classes_[get_class_index(request)];
  const double delay = own_class.get_finish_tag(request) - own_class.virtual_time;
  return std::ranges::all_of(classes_, [delay](const ClassState& other) {
    return other.order.empty() || delay < other.get_first_delay();
  });
}

void FairQueue::push_request(QueuedRequest request, const Attempt& attempt) {
  request.payload.retain();
  payload_bytes_ += request.payload.size();
  Flow& flow = flows_[get_flow_key(request.context)];
  flow.requests.push_back(std::move(request));
  if (flow.requests.size() > 1) return;
  assign_finish_tag(flow);
  insert_flow(flow, attempt);
}

void FairQueue::record_bypass(const QueuedRequest& request) {
  if (is_empty()) return;
  ClassState& own_class = classes_[get_class_index(request)];
  advance_virtual_times(own_class, request.weighted_work, own_class.charge_account(request));
}

void FairQueue::wake_flows(TimePoint time) {
  while (!sleeping_.empty() && get_next_wake_time() <= time) {
    insert_flow(*sleeping_.extract(sleeping_.begin()).mapped(), {Attempt::kSkip});
  }
}

void FairQueue::start_requests(absl::FunctionRef<Attempt(QueuedRequest&)> try_start) {
  for (ClassState& state : classes_) state.is_skipped = false;
  while (ClassState* state = find_next_class()) {
    Flow& flow = *state->order.begin()->second;
    const Attempt attempt = try_start(flow.requests.front());
    if (attempt.kind == Attempt::kStop) return;
    if (attempt.kind == Attempt::kSkip &&
        state == &classes_[get_class_index(flow.requests.front())]) {
      state->is_skipped = true;
      continue;
    }
    state->order.erase(state->order.begin());
    if (attempt.kind == Attempt::kRepeat) retain_turn(flow);
    if (attempt.kind == Attempt::kDone || attempt.kind == Attempt::kRepeat) {
      remove_first_request(flow);
      continue;
    }
    if (attempt.kind == Attempt::kSkip) assign_finish_tag(flow);  // Its class has changed.
    insert_flow(flow, attempt);
  }
}

std::vector<RequestContext> FairQueue::remove_requests(
    absl::FunctionRef<bool(const QueuedRequest&)> is_removed) {
  wake_flows(TimePoint::max());
  std::vector<RequestContext> contexts;
  for (ClassState& state : classes_) {
    absl::erase_if(state.order, [&](const auto& entry) {
      std::erase_if(entry.second->requests, [&](const QueuedRequest& request) {
        if (!is_removed(request)) return false;
        contexts.push_back(request.context);
        payload_bytes_ -= request.payload.size();
        return true;
      });
      return entry.second->requests.empty() && flows_.erase(get_flow_key(contexts.back())) > 0;
    });
  }
  return contexts;
}

FairQueue::FlowKey FairQueue::get_flow_key(const RequestContext& context) {
  const ClientId client_id = context.request.client_id;
  return {context.request.volume_id, client_id != 0 ? client_id : ~context.connection_id,
          context.can_wait_for_limit};
}

FairQueue::AccountId FairQueue::get_account_id(const RequestContext& context) {
  const auto [volume_id, sender, can_wait_for_limit] = get_flow_key(context);
  return {volume_id, volume_id != 0 ? 0 : sender};
}

double FairQueue::ClassState::get_finish_tag(const QueuedRequest& request) const {
  const auto account = finish_tags.find(get_account_id(request.context));
  return std::max(virtual_time, account == finish_tags.end() ? 0 : account->second) +
         request.weighted_work;
}

double FairQueue::ClassState::charge_account(const QueuedRequest& request) {
  if (finish_tags.size() > max_account_count) {
    absl::erase_if(finish_tags, [this](const auto& tag) { return tag.second <= virtual_time; });
    max_account_count = (2 * finish_tags.size()) + 64;
  }
  const double finish_tag = get_finish_tag(request);
  return finish_tags[get_account_id(request.context)] = finish_tag;
}

FairQueue::ClassState* FairQueue::find_next_class() {
  ClassState* next = nullptr;
  for (ClassState& state : classes_) {
    if (state.order.empty() || state.is_skipped) continue;
    if (next == nullptr || state.get_first_delay() < next->get_first_delay()) next = &state;
  }
  return next;
}

void FairQueue::remove_first_request(Flow& flow) {
  const ClassState& started_class = *flow.class_state;
  const double work = flow.requests.front().weighted_work;
  const double finish_tag = flow.finish_tag;
  payload_bytes_ -= flow.requests.front().payload.size();
  if (flow.requests.size() == 1) {
    flows_.erase(get_flow_key(flow.requests.front().context));
  } else {
    flow.requests.pop_front();
    assign_finish_tag(flow);
    insert_flow(flow, {Attempt::kSkip});
  }
  advance_virtual_times(started_class, work, finish_tag);
}

void FairQueue::assign_finish_tag(Flow& flow) {
  const QueuedRequest& request = flow.requests.front();
  ClassState& state = classes_[get_class_index(request)];
  flow.class_state = &state;
  const bool has_turn =
      !retained_turns_.empty() && retained_turns_.erase(get_flow_key(request.context)) > 0;
  flow.finish_tag = has_turn ? state.virtual_time + (kRepeatedWorkShare * request.weighted_work)
                             : state.charge_account(request);
}

void FairQueue::retain_turn(const Flow& flow) {
  if (retained_turns_.size() >= kMaxRetainedTurnCount) retained_turns_.clear();
  retained_turns_.insert(get_flow_key(flow.requests.front().context));
}

// As in WF2Q+: each waiting flow is entitled to a share of the request's work.
void FairQueue::advance_virtual_times(const ClassState& started_class, double work,
                                      double finish_tag) {
  double share = work / static_cast<double>(flows_.size() - sleeping_.size() + 1);
  for (const ClassState& state : classes_) {
    if (!state.order.empty()) share = std::min(share, state.get_first_delay());
  }
  const double step = std::max({0.0, share, finish_tag - work - started_class.virtual_time});
  for (ClassState& state : classes_) {
    if (!state.order.empty()) {
      state.virtual_time += std::clamp(state.get_first_delay(), 0.0, step);
    } else if (&state == &started_class || &state == &classes_.front()) {
      // An empty restricted class keeps its time, because all of its flows may sleep for a pacer.
      state.virtual_time += step;
    }
  }
}

void FairQueue::insert_flow(Flow& flow, const Attempt& attempt) {
  if (attempt.kind == Attempt::kSleep) {
    sleeping_[{attempt.wake_time, insertion_count_++}] = &flow;
  } else {
    flow.class_state->order[{flow.finish_tag, insertion_count_++}] = &flow;
  }
}

}  // namespace pairstore
