#include "shelf/server/forwarded_writes.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// The shelves take turns, so at most half of a controller's writes are forwarded to this one.
constexpr size_t kMaxEarlyTransferCount = kMaxPendingLogWriteCount;

}  // namespace

void ForwardedWrites::add_request(const ReceivedShelfRequest& request, uint64_t transfer_id) {
  select_session(request.session_token);
  if (transfer_id <= last_requested_id_) {
    on_join_(request, {});
    return;
  }
  last_requested_id_ = transfer_id;
  const auto entry = early_data_.extract(transfer_id);
  early_data_.erase(early_data_.begin(), early_data_.lower_bound(transfer_id));
  if (entry) {
    on_join_(request, entry.mapped());
  } else {
    requests_.emplace(transfer_id, request);
  }
}

void ForwardedWrites::add_data(const ShelfRequest& request, uint64_t transfer_id, ByteSpan data) {
  select_session(request.session_token);
  if (const auto entry = requests_.extract(transfer_id)) {
    on_join_(entry.mapped(), data);
  } else if (transfer_id <= last_requested_id_) {
    record_probe("forwarding.late_data_dropped");
  } else if (early_data_.size() < kMaxEarlyTransferCount && data.size() <= kMaxDiskTransferSize) {
    early_data_.emplace(transfer_id, copy_bytes(data));
  }
}

void ForwardedWrites::drop_requests(uint64_t connection_id) {
  std::erase_if(requests_,
                [&](const auto& entry) { return entry.second.connection_id == connection_id; });
}

void ForwardedWrites::end_session() {
  last_requested_id_ = 0;
  early_data_.clear();
  for (const auto& [transfer_id, request] : std::exchange(requests_, {})) on_join_(request, {});
}

void ForwardedWrites::select_session(uint64_t session_token) {
  if (std::exchange(session_token_, session_token) != session_token) end_session();
}

}  // namespace pairstore
