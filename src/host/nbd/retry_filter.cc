#include "host/nbd/retry_filter.h"

#include <algorithm>

#include "host/nbd/write_digest.h"

namespace pairstore::nbd {

void RetryFilter::submit_write(Write write) {
  if (!volume_.peer_writes) {
    volume_.client->write_for_requester(write.requester_id, volume_.volume_id, write.offset,
                                        write.length, write.data, std::move(write.on_complete));
    return;
  }
  if (std::optional<Status> result = find_retry_result(write)) {
    write.on_complete(std::move(*result));
    return;
  }
  if (unused_writes_.empty()) unused_writes_.emplace_back();
  const auto pending = unused_writes_.begin();
  submitted_writes_.splice(submitted_writes_.end(), unused_writes_, pending);
  *pending = {.write = std::move(write)};
  volume_.client->write_for_requester(
      &*pending, volume_.volume_id, pending->write.offset, pending->write.length,
      pending->write.data,
      [this, pending](Status status) { handle_reply(pending, std::move(status)); });
}

void RetryFilter::cancel_writes(RequesterId requester_id) {
  RequesterIdSet requester_ids{requester_id};
  for (const PendingWrite& pending : submitted_writes_) {
    if (pending.write.requester_id == requester_id) requester_ids.insert(&pending);
  }
  volume_.client->cancel_writes(requester_ids);
}

void RetryFilter::handle_resumption() {
  if (!volume_.peer_writes) return;
  volume_.peer_writes->publish_resumption();
  RequesterIdSet requester_ids;
  for (PendingWrite& pending : submitted_writes_) {
    if (!pending.retry_result) pending.retry_result = find_retry_result(pending.write);
    if (pending.retry_result) requester_ids.insert(&pending);
  }
  if (!requester_ids.empty()) volume_.client->cancel_writes(requester_ids);
}

void RetryFilter::publish_progress(TimePoint input_time) {
  if (!volume_.peer_writes) return;
  for (const PendingWrite& pending : submitted_writes_) {
    input_time = std::min(input_time, pending.write.earliest_send_time);
  }
  volume_.peer_writes->publish_progress(input_time);
}

std::optional<Status> RetryFilter::find_retry_result(const Write& write) const {
  const PeerWrites& peers = *volume_.peer_writes;
  const TimePoint earliest_retry_time = write.earliest_send_time + kMinRetryDelay;
  if (peers.get_last_report_time() <= earliest_retry_time) return std::nullopt;
  const TimePoint retry_time =
      peers.find_report_time(compute_write_digest(write.offset, write.length, write.data));
  // The equal write was applied while this one was pending, so this one took effect with it.
  if (retry_time > write.receive_time) return Status();
  // This write may as well be a new one that has followed the equal write, and must not be dropped.
  if (std::max(retry_time, peers.get_lost_report_time()) <= earliest_retry_time)
    return std::nullopt;
  return make_error(ErrorCode::kIoError,
                    "the write of {} bytes at offset {} was delayed and may have been retried on "
                    "another gateway, so it could undo a later write",
                    write.length, write.offset);
}

void RetryFilter::handle_reply(WriteList::iterator pending, Status status) {
  const Write& write = pending->write;
  if (!status) {
    finish_write(submitted_writes_, pending, pending->retry_result.value_or(status));
    return;
  }
  pending->suspension_number =
      volume_.peer_writes->report_write(write.offset, write.length, write.data, write.receive_time);
  if (pending->suspension_number <= completed_suspension_number_) {
    finish_write(submitted_writes_, pending, {});
    return;
  }
  applied_writes_.splice(applied_writes_.end(), submitted_writes_, pending);
  if (!suspension_task_.is_running()) suspension_task_ = suspend_peers();
}

void RetryFilter::finish_write(WriteList& list, WriteList::iterator pending, Status status) {
  unused_writes_.splice(unused_writes_.begin(), list, pending);
  std::exchange(pending->write.on_complete, nullptr)(std::move(status));
}

Task<> RetryFilter::suspend_peers() {
  while (!applied_writes_.empty()) {
    const uint64_t number = applied_writes_.back().suspension_number;
    // If the pool refuses the attach, it refuses this gateway's later writes too.
    const Status status =
        co_await volume_.client->attach_volume(volume_.volume_id, /*is_forced=*/false);
    if (status) completed_suspension_number_ = number;
    while (!applied_writes_.empty() && applied_writes_.front().suspension_number <= number) {
      finish_write(applied_writes_, applied_writes_.begin(), {});
    }
  }
}

}  // namespace pairstore::nbd
