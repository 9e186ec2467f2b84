#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "pool/requests/reply_queue.h"
#include "protocol/volume_rules.h"

namespace pairstore {

struct QueuedRequest {
  RequestContext context;
  Bytes payload;
};

// Requests that wait for admission, in self-clocked fair order: backlogged volumes get bytes in
// proportion to their weights, and a small request of an idle volume overtakes them. Each volume's
// requests stay in order. The connections bound its size.
class FairQueue {
 public:
  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] const QueuedRequest& get_front() const { return requests_.begin()->second; }

  // Returns true if the request is now the front.
  bool push_request(const RequestContext& context, ByteSpan payload, uint64_t weight) {
    uint64_t& finish_tag = last_finish_tags_[context.request.volume_id];
    finish_tag = std::max(finish_tag, virtual_time_) +
                 (get_record_size(payload.size()) * kMaxVolumeWeight / weight);
    const auto position = requests_.emplace(
        finish_tag, QueuedRequest{.context = context, .payload = copy_bytes(payload)});
    return position == requests_.begin();
  }

  void pop_front() {
    const auto front = requests_.extract(requests_.begin());
    virtual_time_ = front.key();
    const auto last_tag = last_finish_tags_.find(front.mapped().context.request.volume_id);
    if (last_tag->second == virtual_time_) last_finish_tags_.erase(last_tag);
    if (requests_.empty()) virtual_time_ = 0;
  }

 private:
  std::multimap<uint64_t, QueuedRequest> requests_;  // By finish tag.
  absl::flat_hash_map<VolumeId, uint64_t> last_finish_tags_;
  uint64_t virtual_time_ = 0;
};

}  // namespace pairstore
