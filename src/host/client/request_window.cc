#include "host/client/request_window.h"

#include <algorithm>
#include <utility>

namespace pairstore {
namespace {

uint64_t get_transfer_size(HostOpcode opcode, uint64_t length) {
  return opcode == HostOpcode::kRead || opcode == HostOpcode::kWrite ? length : kBlockSize;
}

bool is_block_transfer(HostOpcode opcode) {
  return opcode == HostOpcode::kRead || opcode == HostOpcode::kWrite || opcode == HostOpcode::kZero;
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

void RequestWindow::add_operation(Operation operation, bool is_held) {
  const auto state = allocate_operation(std::move(operation));
  const bool is_small = get_transfer_size(state->opcode, state->length) <= kMaxSmallTransferSize;
  const QueueIndex size_index = is_small ? kSmallQueue : kLargeQueue;
  state->queue = &queues_[state->needs_session ? size_index : kSessionlessQueue];
  (is_held ? held_operations_ : state->queue->operations).push_back(state);
  state->is_queued = true;
}

void RequestWindow::release_held_operations() {
  for (const OperationHandle operation : std::exchange(held_operations_, {})) {
    operation->queue->operations.push_back(operation);
  }
}

void RequestWindow::add_failed_operation(Operation operation, Error error) {
  const auto state = allocate_operation(std::move(operation));
  state->status = std::unexpected(std::move(error));
  finished_.splice(finished_.end(), active_, state);
}

RequestWindow::Request* RequestWindow::issue_request(ClientId client_id, bool is_session_ready) {
  if (requests_.size() >= kSequenceWindowSize ||
      first_unanswered_ <= std::max(abandoned_sequence_number_, barrier_sequence_number_)) {
    return nullptr;
  }
  if (is_session_ready && !reissues_.empty()) {
    Request& request = append_request(reissues_.front(), client_id);
    reissues_.pop_front();
    return &request;
  }
  if (is_session_ready && !deferred_volumes_.empty()) {
    if (Request* request = issue_deferred_request(client_id)) return request;
  }
  for (size_t attempt = 0; attempt < kQueueCount; ++attempt) {
    const size_t index = next_queue_index_++ % kQueueCount;
    if (!is_session_ready && index != kSessionlessQueue) continue;
    if (Request* request = issue_queued_request(queues_[index], client_id)) return request;
  }
  return nullptr;
}

RequestWindow::Request* RequestWindow::issue_deferred_request(ClientId client_id) {
  for (auto entry = deferred_volumes_.begin(); entry != deferred_volumes_.end(); ++entry) {
    DeferredVolume& volume = entry->second;
    if (volume.resume_time || volume.credit_count == 0 ||
        volume.requests.front().operation->queue->unanswered_bytes >= kQueueBudget) {
      continue;
    }
    --volume.credit_count;
    Request& request = append_request(volume.requests.front(), client_id);
    volume.requests.pop_front();
    if (volume.requests.empty()) deferred_volumes_.erase(entry);
    return &request;
  }
  return nullptr;
}

RequestWindow::Request* RequestWindow::issue_queued_request(Queue& queue, ClientId client_id) {
  while (!queue.operations.empty() && queue.unanswered_bytes < kQueueBudget) {
    const Request request = split_next_request(queue);
    const auto deferred = deferred_volumes_.find(request.header.volume_id);
    if (deferred == deferred_volumes_.end() || !is_block_transfer(request.header.opcode)) {
      return &append_request(request, client_id);
    }
    deferred->second.requests.push_back(request);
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
  if (!request.operation->status) {
    finish_request(request, {});
    return;
  }
  reissues_.push_back({.operation = request.operation,
                       .header = request.header,
                       .split_index = request.split_index,
                       .is_in_doubt = request.is_in_doubt});
  remove_request(request);
  advance_first_unanswered();
}

bool RequestWindow::has_requests_in_doubt() const {
  return std::ranges::any_of(reissues_, &Request::is_in_doubt);
}

void RequestWindow::resolve_requests_in_doubt(
    absl::FunctionRef<std::optional<Status>(const HostRequest&)> find_result) {
  for (Request& request : std::exchange(reissues_, {})) {
    const std::optional<Status> result =
        std::exchange(request.is_in_doubt, false) ? find_result(request.header) : std::nullopt;
    if (!result) {
      reissues_.push_back(request);
      continue;
    }
    if (!*result) record_error(request.operation, result->error());
    release_operation(request.operation);
  }
}

void RequestWindow::defer_request(Request& request, TimePoint resume_time) {
  if (!request.operation->status) {
    finish_request(request, {});
    return;
  }
  remove_request(request);
  DeferredVolume& volume = deferred_volumes_[request.header.volume_id];
  volume.resume_time = resume_time;
  volume.credit_count = 1;
  const auto position =
      std::ranges::upper_bound(volume.requests, request.split_index, {}, &Request::split_index);
  volume.requests.insert(position, {.operation = request.operation,
                                    .header = request.header,
                                    .split_index = request.split_index});
  advance_first_unanswered();
}

std::optional<TimePoint> RequestWindow::resume_deferred_volumes(TimePoint now) {
  std::optional<TimePoint> next_time;
  for (auto& [volume_id, volume] : deferred_volumes_) {
    if (!volume.resume_time) continue;
    if (*volume.resume_time <= now) {
      volume.resume_time.reset();
    } else {
      next_time = std::min(next_time.value_or(TimePoint::max()), *volume.resume_time);
    }
  }
  return next_time;
}

void RequestWindow::cancel_operations(absl::FunctionRef<bool(const Operation&)> is_selected,
                                      const Error& error) {
  std::vector<OperationHandle> operations;
  for (auto operation = active_.begin(); operation != active_.end(); ++operation) {
    if (!is_selected(*operation) || !is_block_transfer(operation->opcode)) continue;
    ++operation->request_count;  // Until it is released below.
    operations.push_back(operation);
    record_error(operation, error);
  }
  const auto drop_failed_requests = [this](std::deque<Request>& requests) {
    for (const Request& request : std::exchange(requests, {})) {
      if (request.operation->status) {
        requests.push_back(request);
      } else {
        release_operation(request.operation);
      }
    }
  };
  for (auto& [volume_id, volume] : deferred_volumes_) drop_failed_requests(volume.requests);
  std::erase_if(deferred_volumes_, [](const auto& entry) { return entry.second.requests.empty(); });
  drop_failed_requests(reissues_);
  for (const OperationHandle operation : operations) release_operation(operation);
}

bool RequestWindow::abandon_operations(TimePoint time, const Error& error) {
  const auto is_due = [time](OperationHandle operation) { return operation->deadline <= time; };
  for (Queue& queue : queues_) std::erase_if(queue.operations, is_due);
  std::erase_if(held_operations_, is_due);
  const auto is_request_due = [&](const Request& request) { return is_due(request.operation); };
  std::erase_if(reissues_, is_request_due);
  for (auto& [volume_id, volume] : deferred_volumes_)
    std::erase_if(volume.requests, is_request_due);
  std::erase_if(deferred_volumes_, [](const auto& entry) { return entry.second.requests.empty(); });
  bool has_abandoned_write = false;
  for (Request& request : requests_) {
    if (request.is_finished || !is_due(request.operation)) continue;
    remove_request(request);
    has_abandoned_write |= is_block_mutation(request.header.opcode);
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
  return has_abandoned_write;
}

void RequestWindow::run_completions() {
  for (size_t count = finished_.size(); count > 0; --count) {
    OperationState& operation = finished_.front();
    std::exchange(operation.on_complete, nullptr)(std::move(operation.status));
    unused_.splice(unused_.begin(), finished_, finished_.begin());
  }
}

bool RequestWindow::has_other_queued_volume(VolumeId volume_id) const {
  return std::ranges::any_of(active_, [volume_id](const OperationState& operation) {
    return operation.is_queued && is_block_transfer(operation.opcode) &&
           operation.volume_id != volume_id;
  });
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
                     .opcode = operation->opcode},
          .split_index = ++split_count_};
}

RequestWindow::Request& RequestWindow::append_request(Request request, ClientId client_id) {
  HostRequest& header = request.header;
  header.client_id = client_id;
  header.sequence_number = get_next_sequence_number();
  if (request.operation->is_barrier) barrier_sequence_number_ = header.sequence_number;
  request.operation->queue->unanswered_bytes += get_transfer_size(header.opcode, header.length);
  return requests_.emplace_back(request);
}

void RequestWindow::remove_request(Request& request) {
  request.is_finished = true;
  if (const auto entry = deferred_volumes_.find(request.header.volume_id);
      entry != deferred_volumes_.end() && !entry->second.resume_time) {
    entry->second.credit_count += 2;
  }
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
    std::erase(held_operations_, operation);
  }
}

void RequestWindow::release_operation(OperationHandle operation) {
  --operation->request_count;
  if (operation->request_count == 0 && !operation->is_queued) {
    finished_.splice(finished_.end(), active_, operation);
  }
}

}  // namespace pairstore
