#include "host/nbd/transmission.h"

#include <algorithm>

#include "host/nbd/block_status.h"
#include "host/nbd/requests.h"

namespace pairstore::nbd {
namespace {

// Charged for each request besides its buffer, which bounds the number of requests without data.
constexpr uint64_t kRequestOverhead = 512;
constexpr Duration kSiblingCheckInterval = std::chrono::milliseconds(1);

size_t get_buffer_size(const RequestHeader& header) {
  const Command command = header.command.get();
  if (command == Command::kBlockStatus) return get_max_block_status_size(header);
  return command == Command::kRead || command == Command::kWrite ? header.length.get() : 0;
}

bool is_disconnect_request(ByteSpan data) {
  const auto header = consume_struct<RequestHeader>(data);
  return header && header->command.get() == Command::kDisconnect;
}

}  // namespace

uint64_t Transmission::Request::get_memory_size() const { return buffer_size + kRequestOverhead; }

Transmission::Transmission(Clock& clock, std::unique_ptr<Stream> stream, const NbdExport& volume,
                           NegotiatedExport negotiated, Admission& admission, ExportClaim& claim)
    : stream_(std::move(stream)),
      volume_(volume),
      negotiated_(std::move(negotiated)),
      admission_(admission),
      claim_(claim),
      stop_condition_(clock) {
  stream_->set_handler(*this);
  admission_.add_client(negotiated_.export_index);
}

Task<Status> Transmission::serve_requests() {
  if (stream_) stream_->set_reading_paused(false);
  while (state_ != State::kStopped || request_bytes_ > 0) co_await stop_condition_.wait();
  admission_.unblock_export(negotiated_.export_index);
  if (negotiated_.siblings) negotiated_.siblings->record_end();
  while (memory_bytes_ > 0) co_await stop_condition_.wait();
  if (stream_) admission_.remove_client(negotiated_.export_index);
  stream_.reset();
  co_return status_;
}

void Transmission::handle_other_connection() {
  shares_export_ = true;
  close_if_abandoned();
}

void Transmission::handle_write_resumption() {
  if (stream_ && stream_->is_closed_by_peer()) {
    handle_close({ErrorCode::kUnavailable, "closed by the peer"});
  }
  if (!stream_ || has_disconnect_request_) cancel_writes();
}

void Transmission::cancel_writes() {
  const Status status = make_error(ErrorCode::kCancelled, "the client has disconnected");
  for (const auto& request : std::exchange(held_writes_, {})) finish_request(*request, status);
  volume_.client->cancel_writes({this});
}

void Transmission::shut_down() {
  if (state_ != State::kStopped)
    status_ = make_error(ErrorCode::kCancelled, "the gateway is stopping");
  stop_reading();
}

// The export admits nothing until the pool has answered this connection's requests, so that a write
// that the client has abandoned cannot be applied after a write on its next connection.
void Transmission::stop_reading() {
  const State previous_state = std::exchange(state_, State::kStopped);
  if (previous_state != State::kStopped) {
    admission_.block_export(negotiated_.export_index);
    if (negotiated_.siblings) negotiated_.siblings->record_stop();
  }
  if (previous_state == State::kReadingPayload) request_bytes_ -= next_request_->get_memory_size();
  next_request_.reset();
  if (stream_) stream_->set_reading_paused(true);
  update_memory_use();
}

size_t Transmission::handle_data(ByteSpan data) {
  const bool is_orderly_close =
      state_ == State::kReadingHeader && request_bytes_ == 0 && is_disconnect_request(data);
  if (!is_orderly_close && close_if_abandoned()) return 0;
  check_siblings();
  ByteSpan remaining = data;
  while (true) {
    if (state_ == State::kReadingPayload) consume_payload(remaining);
    if (state_ != State::kReadingHeader) break;
    const auto header = consume_struct<RequestHeader>(remaining);
    if (!header) break;
    handle_header(*header);
  }
  return data.size() - remaining.size();
}

void Transmission::handle_drain() { update_memory_use(); }

void Transmission::handle_close(const Error& /*error*/) {
  // After NBD_CMD_DISC, the protocol requires that the requests are still executed.
  const bool is_abandoned = state_ != State::kStopped;
  if (is_abandoned) {
    status_ = make_error(ErrorCode::kUnavailable, "the client closed without NBD_CMD_DISC");
  }
  stream_.reset();
  stop_reading();
  if (is_abandoned) cancel_writes();
  const bool was_last_client = admission_.remove_client(negotiated_.export_index);
  // Abandoned requests must not use the volume's limit, nor delay the next connection.
  if (was_last_client && is_abandoned) volume_.client->cancel_requests(volume_.volume_id);
}

// A closed socket still delivers its buffered writes, which the client may have repeated on another
// connection since.
bool Transmission::close_if_abandoned() {
  if (!shares_export_ || state_ == State::kStopped || !stream_->is_closed_by_peer()) return false;
  handle_close({ErrorCode::kUnavailable, "closed by the peer"});
  return true;
}

void Transmission::handle_header(const RequestHeader& header) {
  const Command command = header.command.get();
  if (header.magic.get() != kRequestMagic) {
    status_ =
        make_error(ErrorCode::kProtocolError, "request magic {:#x} is invalid", header.magic.get());
  }
  if (!status_ || command == Command::kDisconnect) {
    has_disconnect_request_ = true;
    stop_reading();
    return;
  }
  next_request_ = std::make_unique<Request>(
      Request{.header = header, .validation = validate_request(header, negotiated_)});
  if (next_request_->validation) next_request_->buffer_size = get_buffer_size(header);
  if (can_admit_request()) {
    admit_request();
  } else {
    admission_task_ = wait_for_admission();
  }
}

void Transmission::check_siblings() {
  has_ending_sibling_ = state_ != State::kStopped && negotiated_.siblings &&
                        negotiated_.siblings->has_ending_sibling();
}

bool Transmission::can_admit_request() const {
  return !has_ending_sibling_ &&
         admission_.can_admit(negotiated_.export_index, memory_bytes_, next_request_->buffer_size);
}

Task<> Transmission::wait_for_admission() {
  state_ = State::kAwaitingAdmission;
  stream_->set_reading_paused(true);
  while (!can_admit_request()) {
    co_await admission_.get_condition().wait(
        has_ending_sibling_ ? std::optional(kSiblingCheckInterval) : std::nullopt);
    if (state_ == State::kStopped) co_return;
    if (has_ending_sibling_) check_siblings();
  }
  if (close_if_abandoned()) co_return;
  stream_->set_reading_paused(false);
  admit_request();
}

void Transmission::admit_request() {
  Request& request = *next_request_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  request.buffer = std::make_unique_for_overwrite<std::byte[]>(request.buffer_size);
  request_bytes_ += request.get_memory_size();
  received_payload_size_ = 0;
  const bool has_payload =
      request.header.command.get() == Command::kWrite && request.header.length.get() > 0;
  state_ = has_payload ? State::kReadingPayload : State::kReadingHeader;
  update_memory_use();
  if (!has_payload) submit_request(std::move(next_request_));
}

void Transmission::consume_payload(ByteSpan& data) {
  const Request& request = *next_request_;
  const size_t payload_size = request.header.length.get();
  const size_t length = std::min(data.size(), payload_size - received_payload_size_);
  if (request.validation && length > 0) {
    std::memcpy(request.buffer.get() + received_payload_size_, data.data(), length);
  }
  data = data.subspan(length);
  received_payload_size_ += length;
  if (received_payload_size_ < payload_size) return;
  state_ = State::kReadingHeader;
  submit_request(std::move(next_request_));
}

void Transmission::submit_request(std::unique_ptr<Request> request) {
  const Command command = request->header.command.get();
  if (!request->validation || command == Command::kFlush) {
    finish_request(*request, request->validation);
    return;
  }
  if (command == Command::kBlockStatus && negotiated_.has_dirty_bitmap_context) {
    dirty_bitmap_tasks_.add_task(describe_dirty_blocks(std::move(request)));
    return;
  }
  if (command == Command::kBlockStatus) {
    submit_block_status(std::move(request));
    return;
  }
  if (command != Command::kRead && !is_attached_) {
    held_writes_.push_back(std::move(request));
    if (held_writes_.size() == 1) attachment_task_ = attach_before_writes();
    return;
  }
  const uint64_t offset = request->header.offset.get();
  const uint32_t length = request->header.length.get();
  const MutableByteSpan buffer(request->buffer.get(), request->buffer_size);
  Callback<Status> on_complete = [this, request = std::move(request)](const Status& status) {
    const bool is_read = request->header.command.get() == Command::kRead;
    finish_request(*request, status, {request->buffer.get(), is_read ? request->buffer_size : 0});
  };
  if (command == Command::kRead) {
    volume_.client->read(volume_.volume_id, offset, buffer, std::move(on_complete));
  } else {
    volume_.client->write_for_requester(this, volume_.volume_id, offset, length, buffer,
                                        std::move(on_complete));
  }
}

// The client of a shared volume may come from another gateway, which has died or been cut off since
// this one started. The attach makes the pool refuse the writes that the client has left unanswered
// there.
Task<> Transmission::attach_before_writes() {
  const Status status = co_await claim_.attach_volume();
  is_attached_ = status.has_value();
  for (auto& request : std::exchange(held_writes_, {})) {
    request->validation = status;
    submit_request(std::move(request));
  }
}

Task<> Transmission::describe_dirty_blocks(std::unique_ptr<Request> request) {
  const Result<Bytes> descriptors = co_await dirty_bitmap_.describe_range(request->header);
  if (!descriptors) {
    finish_request(*request, forward_error(descriptors));
  } else if (!negotiated_.has_allocation_context) {
    finish_request(*request, {}, *descriptors);
  } else {
    if (stream_) send_dirty_bitmap_chunk(*stream_, request->header, *descriptors);
    submit_block_status(std::move(request));
  }
}

void Transmission::submit_block_status(std::unique_ptr<Request> request) {
  const RequestHeader header = request->header;
  volume_.client->map_allocation(
      volume_.volume_id, header.offset.get(), get_mapped_length(header),
      [this, request = std::move(request)](const Result<proto::AllocationMap>& map) {
        if (map) {
          finish_request(*request, {}, encode_block_status(request->header, *map));
        } else {
          finish_request(*request, forward_error(map));
        }
      });
}

void Transmission::finish_request(const Request& request, const Status& status,
                                  ByteSpan reply_data) {
  if (stream_) {
    send_reply(*stream_, request.header, negotiated_,
               status ? Result<ByteSpan>(reply_data) : forward_error(status));
  }
  request_bytes_ -= request.get_memory_size();
  update_memory_use();
}

void Transmission::update_memory_use() {
  const uint64_t bytes = request_bytes_ + (stream_ ? stream_->get_queued_bytes() : 0);
  admission_.update_memory_use(negotiated_.export_index, std::exchange(memory_bytes_, bytes),
                               bytes);
  if (state_ == State::kStopped) {
    stop_condition_.notify_all();
  } else if (state_ == State::kAwaitingAdmission && can_admit_request()) {
    admission_.get_condition().notify_all();
  }
}

}  // namespace pairstore::nbd
