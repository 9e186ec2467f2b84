#include "frontend/nvme/write_history.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/crc32c.h"
#include "base/sector_checksum.h"

namespace pairstore::nvme {
namespace {

// Concurrent equal writes must not exhaust a host's retries, of which SPDK has three.
constexpr size_t kMaxRefusalCount = 2;

uint64_t compute_write_digest(const HostRequest& request, ByteSpan data,
                              std::optional<uint32_t> checksum) {
  if (!checksum)
    checksum = has_write_data(request.opcode) ? WriteHistory::compute_checksum(data) : 0;
  return uint64_t{compute_crc32c(view_struct_bytes(request))} << 32U | *checksum;
}

}  // namespace

uint32_t WriteHistory::compute_checksum(ByteSpan data) {
  return compute_data_checksum(SectorChecksum::kXxh3, data);
}

bool WriteHistory::admit_command(QueueState& queue, std::span<const HostRequest> requests,
                                 ByteSpan data, std::optional<uint32_t> checksum) {
  if (queue_count_ == 1) return true;
  // To send that many commands, the host must have received a completion from after probe_time.
  if (++queue.commands_since_probe > kMaxQueueSize) {
    queue.confirmed_time = std::max(queue.confirmed_time, std::exchange(queue.probe_time, time_));
    queue.commands_since_probe = 0;
  }
  absl::InlinedVector<Write, 1> writes;
  uint64_t command_digest = 0;
  for (const HostRequest& request : requests) {
    if (!is_block_change(request.opcode)) return true;
    writes.push_back({compute_write_digest(request, data, checksum), request.offset, request.length,
                      request.volume_id, queue.index});
    command_digest += writes.back().digest;
  }
  QueueState::Refusal refusal;
  if (const auto entry = queue.refusals.extract(command_digest)) {
    refusal = entry.mapped();
    // The host has received that refusal.
    queue.confirmed_time = std::max(queue.confirmed_time, refusal.time);
  }
  if (refusal.count < kMaxRefusalCount &&
      std::ranges::any_of(writes, [&](const Write& write) { return may_be_late(queue, write); })) {
    // The host has retried most of these on other queues.
    if (queue.refusals.size() > size_t{2} * kMaxQueueSize) queue.refusals.clear();
    queue.refusals[command_digest] = {.time = time_, .count = refusal.count + 1};
    return false;
  }
  for (const Write& write : writes) add_write(write);
  return true;
}

bool WriteHistory::may_be_late(const QueueState& queue, const Write& write) const {
  const auto last_time = last_times_.find(write.digest);
  if (last_time == last_times_.end() || last_time->second <= queue.confirmed_time) return false;
  bool has_possible_retry = false;
  const LogicalTime start_time = std::max(queue.confirmed_time, get_forgotten_time());
  for (size_t index = start_time - get_forgotten_time(); index < writes_.size(); ++index) {
    const Write& other = writes_[index];
    if (other.digest == write.digest) {
      has_possible_retry |= other.queue_index != queue.index;
    } else if (has_possible_retry && other.volume_id == write.volume_id &&
               other.offset < write.offset + write.length &&
               write.offset < other.offset + other.length) {
      return true;
    }
  }
  return false;
}

void WriteHistory::add_write(const Write& write) {
  writes_.push_back(write);
  last_times_[write.digest] = ++time_;
  if (writes_.size() <= kMaxWriteCount) return;
  const auto oldest = last_times_.find(writes_.front().digest);
  writes_.pop_front();
  if (oldest->second == get_forgotten_time()) last_times_.erase(oldest);
}

}  // namespace pairstore::nvme
