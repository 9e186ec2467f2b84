#include "pool/requests/fair_queue.h"

#include <algorithm>

namespace pairstore {
namespace {

uint64_t get_virtual_duration(size_t payload_size, uint64_t weight) {
  return get_record_size(payload_size) * kMaxVolumeWeight / weight;
}

}  // namespace

const QueuedRequest& FairQueue::get_front() const {
  return entries_by_flow_.at(std::get<2>(*heads_.begin())).front().request;
}

bool FairQueue::is_next(FlowId flow_id, size_t payload_size, uint64_t weight) const {
  if (entries_by_flow_.empty()) return true;
  return !entries_by_flow_.contains(flow_id) &&
         (heads_.empty() || virtual_time_ + get_virtual_duration(payload_size, weight) <
                                std::get<0>(*heads_.begin()));
}

bool FairQueue::push_request(const RequestContext& context, RequestPayload payload, uint64_t weight,
                             uint64_t arrival_index) {
  const FlowId flow_id = get_flow_id(context.request);
  const bool is_front = is_next(flow_id, payload.size(), weight);
  std::deque<Entry>& entries = entries_by_flow_[flow_id];
  const uint64_t start_tag =
      std::max(virtual_time_, entries.empty() ? 0 : entries.back().finish_tag);
  const uint64_t finish_tag = start_tag + get_virtual_duration(payload.size(), weight);
  payload.retain();
  entries.push_back(
      {.finish_tag = finish_tag,
       .push_index = push_count_++,
       .request = {
           .context = context, .payload = std::move(payload), .arrival_index = arrival_index}});
  if (entries.size() == 1) heads_.insert(make_head(entries));
  return is_front;
}

void FairQueue::pop_front() {
  const auto [finish_tag, push_index, flow_id] = *heads_.begin();
  heads_.erase(heads_.begin());
  virtual_time_ = std::max(virtual_time_, finish_tag);
  std::deque<Entry>& entries = entries_by_flow_.at(flow_id);
  entries.pop_front();
  if (entries.empty()) {
    entries_by_flow_.erase(flow_id);
  } else {
    heads_.insert(make_head(entries));
  }
  if (entries_by_flow_.empty()) virtual_time_ = 0;
}

void FairQueue::record_bypass(size_t payload_size, uint64_t weight) {
  if (!heads_.empty()) virtual_time_ += get_virtual_duration(payload_size, weight);
}

void FairQueue::suspend_flow(FlowId flow_id) {
  if (heads_.erase(make_head(entries_by_flow_.at(flow_id))) > 0) {
    suspended_flow_ids_.push_back(flow_id);
  }
}

void FairQueue::resume_flows() {
  for (const FlowId flow_id : suspended_flow_ids_) {
    heads_.insert(make_head(entries_by_flow_.at(flow_id)));
  }
  suspended_flow_ids_.clear();
}

void FairQueue::remove_requests(absl::FunctionRef<bool(const QueuedRequest&)> is_removed) {
  resume_flows();
  for (const auto& [finish_tag, push_index, flow_id] : std::exchange(heads_, {})) {
    std::deque<Entry>& entries = entries_by_flow_.at(flow_id);
    std::erase_if(entries, [is_removed](const Entry& entry) { return is_removed(entry.request); });
    if (entries.empty()) {
      entries_by_flow_.erase(flow_id);
    } else {
      heads_.insert(make_head(entries));
    }
  }
}

FairQueue::Head FairQueue::make_head(const std::deque<Entry>& entries) {
  const Entry& first = entries.front();
  return {first.finish_tag, first.push_index, get_flow_id(first.request.context.request)};
}

}  // namespace pairstore
