#include "shelf/server/device_queue.h"

#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr size_t kMaxSmallReadSize = 16 * kKiB;
// A byte that a host writes costs a shelf one byte in its log disk and half a byte in a checkpoint.
constexpr size_t kLogWriteWeight = 2;
constexpr Duration kLimitRetention = std::chrono::seconds(10);

size_t get_request_length(const ShelfRequest& request, ByteSpan payload) {
  return request.opcode == ShelfOpcode::kRead ? request.length : payload.size();
}

}  // namespace

// Transfers length bytes at position within request. data is the whole payload of a write.
template <typename OnComplete>
void DeviceQueue::start_transfer(const ShelfRequest& request, size_t position, size_t length,
                                 ByteSpan data, OnComplete on_complete) {
  const Result<ShelfDisk*> disk = handler_.prepare_transfer(request);
  if (!disk) {
    on_complete(forward_error(disk));
    return;
  }
  const bool is_split = length < get_request_length(request, data);
  DiskTransfers& transfers = transfers_[request.disk_index];
  transfers.in_flight_bytes += length;
  auto finish = [this, is_split, &transfers, generation = transfers.generation,
                 transfer = window_.start_transfer(length, clock_.get_time()),
                 on_complete = std::move(on_complete)](const Result<ByteSpan>& result) {
    if (generation == transfers.generation) {
      transfers.in_flight_bytes -= transfer.length;
      window_.finish_transfer(transfer, clock_.get_time(),
                              /*is_limiting=*/is_split || !flows_.empty());
    }
    on_complete(result);
    start_queued_transfers();
  };
  if (request.opcode == ShelfOpcode::kRead) {
    (*disk)->read(request.offset + position, length, std::move(finish));
    return;
  }
  const bool is_durable = request.opcode == ShelfOpcode::kWriteDurable;
  (*disk)->write(request.offset + position, data.subspan(position, length),
                 is_durable ? Durability::kDurable : Durability::kVolatile,
                 [finish = std::move(finish)](const Status& status) {
                   finish(status ? Result<ByteSpan>() : forward_error(status));
                 });
}

void DeviceQueue::add_request(const ReceivedShelfRequest& request, ByteSpan payload) {
  const bool is_read = request.opcode == ShelfOpcode::kRead;
  const size_t length = get_request_length(request, payload);
  if (flows_.empty() && window_.can_start_transfer() && length <= window_.get_max_transfer_size()) {
    start_transfer(request, 0, length, payload, [this, request](const Result<ByteSpan>& result) {
      handler_.send_reply(request, result);
    });
    return;
  }
  record_probe("shelf.request_queued");
  limit_end_time_ = clock_.get_time() + kLimitRetention;
  Flow& flow = flows_[{request.disk_index, is_read, is_read && length <= kMaxSmallReadSize}];
  flow.served_cost = std::max(flow.served_cost, virtual_time_);
  flow.operations.push_back(std::make_shared<Operation>(
      Operation{.request = request, .data = is_read ? Bytes(length) : copy_bytes(payload)}));
  start_queued_transfers();
}

void DeviceQueue::drop_requests(uint64_t connection_id) {
  for (auto& [key, flow] : flows_) {
    std::erase_if(flow.operations, [connection_id](const std::shared_ptr<Operation>& operation) {
      return operation->request.connection_id == connection_id;
    });
  }
  std::erase_if(flows_, [](const auto& entry) { return entry.second.operations.empty(); });
}

void DeviceQueue::abandon_transfers(size_t disk_index) {
  DiskTransfers& transfers = transfers_[disk_index];
  ++transfers.generation;
  window_.release_bytes(std::exchange(transfers.in_flight_bytes, 0));
  start_queued_transfers();
}

const DeviceWindow* DeviceQueue::find_limiting_window() const {
  return !flows_.empty() || clock_.get_time() < limit_end_time_ ? &window_ : nullptr;
}

size_t DeviceQueue::get_cost_per_byte(const FlowKey& key) const {
  const auto get_kind = [](const FlowKey& flow_key) {
    const auto [disk_index, is_read, is_small_read] = flow_key;
    return std::tuple(disk_index == kLogDiskIndex, is_read, is_small_read);
  };
  if (key == FlowKey(kLogDiskIndex, false, false)) return 1;
  return kLogWriteWeight * std::ranges::count(std::views::keys(flows_), get_kind(key), get_kind);
}

void DeviceQueue::start_queued_transfers() {
  while (!flows_.empty() && window_.can_start_transfer()) {
    const auto entry = std::ranges::min_element(
        flows_, {}, [](const auto& candidate) { return candidate.second.served_cost; });
    Flow& flow = entry->second;
    const std::shared_ptr<Operation> operation = flow.operations.front();
    const size_t position = operation->started_bytes;
    const size_t length =
        std::min(operation->data.size() - position, window_.get_max_transfer_size());
    virtual_time_ = flow.served_cost;
    flow.served_cost += length * get_cost_per_byte(entry->first);
    operation->started_bytes += length;
    if (operation->started_bytes == operation->data.size()) flow.operations.pop_front();
    if (flow.operations.empty()) flows_.erase(entry);
    start_transfer(operation->request, position, length, operation->data,
                   [this, operation, position, length](const Result<ByteSpan>& result) {
                     finish_part(*operation, position, length, result);
                   });
  }
}

void DeviceQueue::finish_part(Operation& operation, size_t position, size_t length,
                              const Result<ByteSpan>& result) {
  if (result) {
    std::ranges::copy(*result, operation.data.data() + position);
  } else if (operation.status) {
    operation.status = forward_error(result);
  }
  operation.finished_bytes += length;
  if (operation.finished_bytes < operation.data.size()) return;
  const bool is_read = operation.request.opcode == ShelfOpcode::kRead;
  const ByteSpan payload = is_read ? ByteSpan(operation.data) : ByteSpan();
  handler_.send_reply(operation.request, operation.status ? Result<ByteSpan>(payload)
                                                          : forward_error(operation.status));
}

}  // namespace pairstore
