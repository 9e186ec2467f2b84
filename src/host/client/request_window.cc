#include "host/client/request_window.h"

#include <algorithm>
#include <utility>

namespace pairstore {
namespace {

uint64_t get_transfer_size(HostOpcode opcode, uint64_t length) {
  return opcode == HostOpcode::kRead || opcode == HostOpcode::kWrite ? length : kBlockSize;
}

uint64_t get_max_length(HostOpcode opcode) {
  if (opcode == HostOpcode::kMapAllocation) return kMaxMapSize;
  return opcode == HostOpcode::kZero ? kMaxZeroSize : kMaxTransferSize;
}

}  // namespace

uint64_t get_request_length(HostOpcode opcode, uint64_t offset, uint64_t length) {
  const uint64_t max_length = get_max_length(opcode);
  return length > max_length ? max_length - (offset % kBlockSize) : length;
}

ByteSpan RequestWindow::Request::get_payload() const {
  if (header.opcode != HostOpcode::kWrite) return operation->payload;
  return operation->payload.subspan(header.offset - operation->offset, header.length);
}

bool RequestWindow::Request::is_mutating() const {
  return header.opcode == HostOpcode::kWrite || header.opcode == HostOpcode::kZero ||
         header.opcode == HostOpcode::kCommand;
}

void RequestWindow::add_operation(Operation operation) {
  const auto state = allocate_operation(std::move(operation));
  const bool is_small = get_transfer_size(state->opcode, state->length) <= kMaxSmallTransferSize;
  const QueueIndex size_index = is_small ? kSmallQueue : kLargeQueue;
  state->queue = &queues_[state->needs_session ? size_index : kSessionlessQueue];
  state->queue->operations.push_back(state);
  state->is_queued = true;
}

void RequestWindow::add_failed_operation(Operation operation, Error error) {
  const auto state = allocate_operation(std::move(operation));
  state->status = std::unexpected(std::move(error));
  finished_.splice(finished_.end(), active_, state);
}

RequestWindow::Request* RequestWindow::issue_request(ClientId client_id, bool is_session_ready) {
  if (requests_.size() >= kSequenceWindowSize || first_unanswered_ <= abandoned_sequence_number_) {
    return nullptr;
  }
  if (is_session_ready && !reissues_.empty()) {
    Request& request = append_request(reissues_.front(), client_id);
    reissues_.pop_front();
    return &request;
  }
  for (size_t attempt = 0; attempt < kQueueCount; ++attempt) {
    const size_t index = next_queue_index_++ % kQueueCount;
    Queue& queue = queues_[index];
    if (!queue.operations.empty() && queue.unanswered_bytes < kQueueBudget &&
        (is_session_ready || index == kSessionlessQueue)) {
      return &append_request(split_next_request(queue), client_id);
    }
  }
  return nullptr;
}

RequestWindow::Request* RequestWindow::find_request(const HostReply& reply) {
  const uint64_t index = reply.sequence_number - first_unanswered_;
  if (index >= requests_.size()) return nullptr;
  Request& request = requests_[index];
  return request.is_finished || request.header.client_id != reply.client_id ? nullptr : &request;
}

void RequestWindow::finish_request(Request& request, Status status) {
  if (!status) record_error(request.operation, std::move(status.error()));
  remove_request(request);
  release_operation(request.operation);
  advance_first_unanswered();
}

void RequestWindow::reissue_request(Request& request) {
  reissues_.push_back({.operation = request.operation, .header = request.header});
  remove_request(request);
  advance_first_unanswered();
}

void RequestWindow::abandon_operations(TimePoint time, const Error& error) {
  const auto is_due = [time](OperationHandle operation) { return operation->deadline <= time; };
  for (Queue& queue : queues_) std::erase_if(queue.operations, is_due);
  std::erase_if(reissues_, [&](const Request& request) { return is_due(request.operation); });
  for (Request& request : requests_) {
    if (request.is_finished || !is_due(request.operation)) continue;
    remove_request(request);
    if (request.is_mutating()) {
      abandoned_sequence_number_ =
          std::max(abandoned_sequence_number_, request.header.sequence_number);
    }
  }
  advance_first_unanswered();
  for (auto next = active_.begin(); next != active_.end();) {
    const auto operation = next++;
    if (!is_due(operation)) continue;
    operation->status = std::unexpected(error);
    finished_.splice(finished_.end(), active_, operation);
  }
}

void RequestWindow::run_completions() {
  for (size_t count = finished_.size(); count > 0; --count) {
    OperationState& operation = finished_.front();
    std::exchange(operation.on_complete, nullptr)(std::move(operation.status));
    unused_.splice(unused_.begin(), finished_, finished_.begin());
  }
}

TimePoint RequestWindow::find_earliest_deadline() const {
  const auto earliest = std::ranges::min_element(active_, {}, &OperationState::deadline);
  return earliest == active_.end() ? TimePoint::max() : earliest->deadline;
}

RequestWindow::OperationHandle RequestWindow::allocate_operation(Operation operation) {
  if (unused_.empty()) unused_.emplace_back();
  const auto state = unused_.begin();
  *state = {std::move(operation)};
  active_.splice(active_.end(), unused_, state);
  return state;
}

RequestWindow::Request RequestWindow::split_next_request(Queue& queue) {
  const OperationHandle operation = queue.operations.front();
  queue.operations.pop_front();
  const uint64_t offset = operation->offset + operation->issued_length;
  const uint64_t remaining_length = operation->length - operation->issued_length;
  const uint64_t length = get_request_length(operation->opcode, offset, remaining_length);
  operation->is_queued = length < remaining_length;
  if (operation->is_queued) queue.operations.push_back(operation);
  operation->issued_length += length;
  ++operation->request_count;
  return {.operation = operation,
          .header = {.offset = offset,
                     .length = static_cast<uint32_t>(length),
                     .volume_id = operation->volume_id,
                     .opcode = operation->opcode}};
}

RequestWindow::Request& RequestWindow::append_request(Request request, ClientId client_id) {
  HostRequest& header = request.header;
  header.client_id = client_id;
  header.sequence_number = first_unanswered_ + requests_.size();
  request.operation->queue->unanswered_bytes += get_transfer_size(header.opcode, header.length);
  return requests_.emplace_back(request);
}

void RequestWindow::remove_request(Request& request) {
  request.is_finished = true;
  request.operation->queue->unanswered_bytes -=
      get_transfer_size(request.header.opcode, request.header.length);
}

void RequestWindow::advance_first_unanswered() {
  while (!requests_.empty() && requests_.front().is_finished) {
    requests_.pop_front();
    ++first_unanswered_;
  }
}

// The operation issues no further request, but finishes only after those already issued, so that
// none of them is applied after on_complete.
void RequestWindow::record_error(OperationHandle operation, Error error) {
  if (operation->status) operation->status = std::unexpected(std::move(error));
  if (std::exchange(operation->is_queued, false)) {
    std::erase(operation->queue->operations, operation);
  }
}

void RequestWindow::release_operation(OperationHandle operation) {
  --operation->request_count;
  if (operation->request_count == 0 && !operation->is_queued) {
    finished_.splice(finished_.end(), active_, operation);
  }
}

}  // namespace pairstore
