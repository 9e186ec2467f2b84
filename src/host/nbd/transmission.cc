#include "host/nbd/transmission.h"

#include <algorithm>

#include "host/nbd/block_status.h"
#include "host/nbd/requests.h"

namespace pairstore::nbd {
namespace {

// Charged for each request besides its buffer, which bounds the number of requests without data.
constexpr uint64_t kRequestOverhead = 512;
constexpr Duration kMinPollInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(32);

size_t get_buffer_size(const RequestHeader& header) {
  const Command command = header.command.get();
  if (command == Command::kBlockStatus) return get_max_block_status_size(header);
  return command == Command::kRead || command == Command::kWrite ? header.length.get() : 0;
}

bool is_write_request(const RequestHeader& header) {
  const Command command = header.command.get();
  return command == Command::kWrite || command == Command::kTrim ||
         command == Command::kWriteZeroes;
}

Status make_cancellation_error() {
  return make_error(ErrorCode::kCancelled, "the client has disconnected");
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
      stop_condition_(clock),
      poll_timer_(clock.create_timer([this] { poll_sockets(); })),
      are_writes_cancelled_(negotiated_.siblings->is_superseded()) {
  stream_->set_handler(*this);
  admission_.add_client(negotiated_.export_index);
}

Task<Status> Transmission::serve_requests() {
  if (stream_) stream_->set_reading_paused(false);
  while (state_ != State::kStopped || write_count_ > 0) co_await stop_condition_.wait();
  negotiated_.siblings->record_end();
  admission_.get_condition().notify_all();
  co_await serve_deferred_reads();
  while (memory_bytes_ > 0) co_await stop_condition_.wait();
  if (!is_abandoned_) admission_.remove_client(negotiated_.export_index);
  stream_.reset();
  co_return status_;
}

Task<> Transmission::serve_deferred_reads() {
  while (!deferred_reads_.empty()) {
    if (!can_admit_deferred_read()) {
      co_await admission_.get_condition().wait();
      continue;
    }
    std::unique_ptr<Request> request = create_request(deferred_reads_.front());
    deferred_reads_.pop_front();
    allocate_buffer(*request);
    submit_request(std::move(request));
  }
}

void Transmission::disconnect_client() {
  if (stream_) handle_close({ErrorCode::kCancelled, "the gateway is stopping"});
}

bool Transmission::has_disconnect_request() const {
  DisconnectScanner scanner = scanner_;
  scanner.scan_input(negotiated_.siblings->peek_input());
  return scanner.has_disconnect_request();
}

void Transmission::handle_write_resumption() {
  const bool has_violated_protocol = !status_ && status_.error().code == ErrorCode::kProtocolError;
  if (!stream_ || has_violated_protocol || has_disconnect_request() ||
      negotiated_.siblings->has_hung_up()) {
    cancel_writes();
  }
}

void Transmission::cancel_writes() {
  are_writes_cancelled_ = true;
  for (const auto& request : std::exchange(held_writes_, {})) {
    finish_request(*request, make_cancellation_error());
  }
  volume_.client->cancel_writes({this});
}

void Transmission::shut_down() {
  if (state_ != State::kStopped)
    status_ = make_error(ErrorCode::kCancelled, "the gateway is stopping");
  stop_reading();
}

void Transmission::stop_reading() {
  const State previous_state = std::exchange(state_, State::kStopped);
  if (previous_state != State::kStopped) negotiated_.siblings->record_stop();
  poll_timer_->cancel();
  if (previous_state == State::kReadingPayload) request_bytes_ -= next_request_->get_memory_size();
  next_request_.reset();
  if (stream_) stream_->set_reading_paused(true);
  update_memory_use();
}

size_t Transmission::handle_data(ByteSpan data) {
  scanner_.scan_input(data.subspan(unconsumed_size_));
  check_siblings();
  // The end of the input would cancel these writes too, but the pool may have applied them by then.
  if (!are_writes_cancelled_ && negotiated_.siblings->has_reported_hangup() &&
      !has_disconnect_request()) {
    cancel_writes();
  }
  ByteSpan remaining = data;
  while (true) {
    if (state_ == State::kReadingPayload) consume_payload(remaining);
    if (state_ != State::kReadingHeader) break;
    const auto header = consume_struct<RequestHeader>(remaining);
    if (!header) break;
    handle_header(*header);
  }
  unconsumed_size_ = remaining.size();
  return data.size() - remaining.size();
}

void Transmission::handle_drain() { update_memory_use(); }

void Transmission::handle_close(const Error& /*error*/) {
  // After NBD_CMD_DISC, the protocol requires that the requests are still executed.
  is_abandoned_ = state_ != State::kStopped;
  if (is_abandoned_) {
    status_ = make_error(ErrorCode::kUnavailable, "the client closed without NBD_CMD_DISC");
  }
  stream_.reset();
  if (!std::exchange(deferred_reads_, {}).empty()) admission_.get_condition().notify_all();
  stop_reading();
  if (!is_abandoned_) return;
  cancel_writes();
  // Abandoned reads must not use the volume's limit.
  if (admission_.remove_client(negotiated_.export_index)) {
    volume_.client->cancel_requests(volume_.volume_id);
  }
}

void Transmission::handle_header(const RequestHeader& header) {
  const Command command = header.command.get();
  if (header.magic.get() != kRequestMagic) {
    status_ =
        make_error(ErrorCode::kProtocolError, "request magic {:#x} is invalid", header.magic.get());
  }
  if (!status_ || command == Command::kDisconnect) {
    stop_reading();
    return;
  }
  next_request_ = create_request(header);
  if (can_admit_request() || can_defer_request()) {
    start_request();
  } else {
    admission_task_ = wait_for_admission();
  }
}

std::unique_ptr<Transmission::Request> Transmission::create_request(
    const RequestHeader& header) const {
  auto request = std::make_unique<Request>(
      Request{.header = header, .validation = validate_request(header, negotiated_)});
  if (request->validation) request->buffer_size = get_buffer_size(header);
  return request;
}

void Transmission::check_siblings() {
  has_ending_sibling_ = state_ != State::kStopped && !volume_.is_read_only &&
                        negotiated_.siblings->has_ending_sibling();
}

bool Transmission::can_admit_request() const {
  if (has_ending_sibling_) return false;
  const size_t buffer_size = next_request_->buffer_size;
  if (!has_hung_up_ || !is_write_request(next_request_->header)) {
    return admission_.can_admit(negotiated_.export_index, memory_bytes_, buffer_size);
  }
  // See deferred_reads_. Unsent replies do not count.
  return request_bytes_ == 0 ||
         admission_.can_admit(negotiated_.export_index, request_bytes_, buffer_size);
}

bool Transmission::can_defer_request() const {
  return has_hung_up_ && !has_ending_sibling_ && !is_write_request(next_request_->header);
}

bool Transmission::can_admit_deferred_read() const {
  return !deferred_reads_.empty() && admission_.can_admit(negotiated_.export_index, memory_bytes_,
                                                          get_buffer_size(deferred_reads_.front()));
}

void Transmission::poll_sockets() {
  if (has_ending_sibling_) check_siblings();
  has_hung_up_ = negotiated_.siblings->has_hung_up();
  if (can_admit_request() || can_defer_request()) admission_.get_condition().notify_all();
  poll_interval_ = std::min(2 * poll_interval_, kMaxPollInterval);
  poll_timer_->start(poll_interval_);
}

Task<> Transmission::wait_for_admission() {
  state_ = State::kAwaitingAdmission;
  stream_->set_reading_paused(true);
  poll_interval_ = kMinPollInterval;
  poll_timer_->start(poll_interval_);
  while (!can_admit_request() && !can_defer_request()) {
    co_await admission_.get_condition().wait();
    if (state_ == State::kStopped) co_return;
    if (has_ending_sibling_) check_siblings();
  }
  poll_timer_->cancel();
  stream_->set_reading_paused(false);
  start_request();
}

void Transmission::start_request() {
  const RequestHeader header = next_request_->header;
  state_ = State::kReadingHeader;
  if (!can_admit_request()) {
    deferred_reads_.push_back(header);
    next_request_.reset();
    return;
  }
  allocate_buffer(*next_request_);
  received_payload_size_ = 0;
  if (header.command.get() == Command::kWrite && header.length.get() > 0) {
    state_ = State::kReadingPayload;
  } else {
    submit_request(std::move(next_request_));
  }
}

void Transmission::allocate_buffer(Request& request) {
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  request.buffer = std::make_unique_for_overwrite<std::byte[]>(request.buffer_size);
  request_bytes_ += request.get_memory_size();
  update_memory_use();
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
  if (is_write_request(request->header)) {
    ++write_count_;
    if (are_writes_cancelled_) request->validation = make_cancellation_error();
  }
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
    --write_count_;  // submit_request() counts it again.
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
  if (is_write_request(request.header)) --write_count_;
  request_bytes_ -= request.get_memory_size();
  update_memory_use();
}

void Transmission::update_memory_use() {
  const uint64_t bytes = request_bytes_ + (stream_ ? stream_->get_queued_bytes() : 0);
  admission_.update_memory_use(negotiated_.export_index, std::exchange(memory_bytes_, bytes),
                               bytes);
  if (state_ == State::kStopped) {
    stop_condition_.notify_all();
    if (can_admit_deferred_read()) admission_.get_condition().notify_all();
  } else if (state_ == State::kAwaitingAdmission && can_admit_request()) {
    admission_.get_condition().notify_all();
  }
}

}  // namespace pairstore::nbd
