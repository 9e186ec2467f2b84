#include "host/nbd/transmission.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "host/nbd/block_status.h"
#include "host/nbd/requests.h"
#include "host/nbd/write_digest.h"

namespace pairstore::nbd {
namespace {

// Charged for each request besides its buffer, which bounds the number of requests without data.
constexpr uint64_t kRequestOverhead = 512;
constexpr uint64_t kMinReplySize = 16;
// How long a stopping gateway lets a client read its last replies.
constexpr Duration kFinalReplyTimeout = std::chrono::milliseconds(500);
// Keeps busy connections from ending each other's write activity between all their writes.
constexpr Duration kMinWriteStartInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxRecordedDigestCount = 4;

size_t get_buffer_size(const RequestHeader& header) {
  const Command command = header.command.get();
  if (command == Command::kBlockStatus) return get_max_block_status_size(header);
  return command == Command::kRead || command == Command::kWrite ? header.length.get() : 0;
}

bool is_write_command(Command command) {
  return command == Command::kWrite || command == Command::kWriteZeroes ||
         command == Command::kTrim;
}

bool is_disconnect_request(ByteSpan data) {
  const auto header = consume_struct<RequestHeader>(data);
  return header && header->command.get() == Command::kDisconnect;
}

}  // namespace

uint64_t Transmission::Request::get_memory_size() const { return buffer_size + kRequestOverhead; }

uint64_t Transmission::Request::compute_digest() const {
  return compute_write_digest(header.offset.get(), header.length.get(),
                              {buffer.get(), buffer_size});
}

Transmission::Transmission(Clock& clock, std::unique_ptr<Stream> stream, const NbdExport& volume,
                           NegotiatedExport negotiated, Admission& admission,
                           RetryFilter& retry_filter, TimePoint input_time,
                           Callback<> on_write_start)
    : clock_(clock),
      stream_(std::move(stream)),
      volume_(volume),
      negotiated_(std::move(negotiated)),
      admission_(admission),
      retry_filter_(retry_filter),
      input_times_(input_time),
      on_write_start_(std::move(on_write_start)),
      stop_condition_(clock) {
  stream_->set_handler(*this);
  admission_.add_client(negotiated_.export_index);
}

Task<Status> Transmission::serve_requests() {
  if (stream_) stream_->set_reading_paused(false);
  while (state_ != State::kStopped || request_bytes_ > 0) co_await stop_condition_.wait();
  admission_.unblock_export(negotiated_.export_index);
  while (memory_bytes_ > 0) co_await stop_condition_.wait();
  if (negotiated_.may_repeat_write) {
    if (!has_disconnect_request_) co_await wait_for_write_replies();
    *negotiated_.may_repeat_write = write_replies_.has_unconfirmed_write();
    end_write_activity();
  }
  if (stream_) admission_.remove_client(negotiated_.export_index);
  stream_.reset();
  co_return status_;
}

Task<> Transmission::wait_for_write_replies() {
  set_write_barrier();
  const TimePoint deadline = clock_.get_time() + kFinalReplyTimeout;
  while (stream_ && !negotiated_.is_proxied && !confirm_write_barrier() &&
         clock_.get_time() < deadline) {
    co_await sleep_for(clock_, kReplyPollInterval);
  }
}

// A reply in the socket's buffer is not enough: a client that fails to send discards its input.
bool Transmission::confirm_write_barrier() {
  if (!stream_) return false;
  const size_t queued_bytes = stream_->get_queued_bytes();
  int socket_bytes = 0;  // Includes the kernel's overhead, and drops to 0 when the peer closes.
  const bool is_known = !negotiated_.is_proxied &&
                        ioctl(negotiated_.socket_descriptor, SIOCOUTQ, &socket_bytes) == 0 &&
                        !stream_->is_closed_by_peer();
  const bool is_confirmed = write_replies_.confirm_barrier(
      is_known ? queued_bytes + static_cast<size_t>(socket_bytes) : UINT64_MAX);
  end_write_activity();
  return is_confirmed;
}

void Transmission::confirm_idle_client() {
  if (recorded_write_count_ == 0 || write_replies_.has_unanswered_write()) return;
  set_write_barrier();
  confirm_write_barrier();
}

Status Transmission::begin_write(const Request& request) {
  if (!negotiated_.refused_write_digests.empty()) {
    if (!first_write_time_) first_write_time_ = clock_.get_time();
    if (clock_.get_time() - *first_write_time_ > kResendPeriod) {
      negotiated_.refused_write_digests.clear();
    } else if (std::ranges::count(negotiated_.refused_write_digests, request.compute_digest()) >
               0) {
      return make_resend_error();
    }
  }
  if (negotiated_.admit_write) {
    Status status = negotiated_.admit_write([&request] { return request.compute_digest(); });
    if (!status) return status;
  }
  if (!negotiated_.record_write_activity || recorded_write_count_ > kMaxRecordedDigestCount)
    return {};
  if (recorded_write_count_ == 0 && clock_.get_time() >= next_write_start_time_) {
    next_write_start_time_ = clock_.get_time() + kMinWriteStartInterval;
    on_write_start_();
  }
  Status status = negotiated_.record_write_activity(
      recorded_write_count_ < kMaxRecordedDigestCount ? request.compute_digest() : kAnyWriteDigest);
  if (status) ++recorded_write_count_;
  return status;
}

void Transmission::end_write_activity() {
  if (write_replies_.has_unconfirmed_write() || std::exchange(recorded_write_count_, 0) == 0)
    return;
  std::ignore = negotiated_.record_write_activity(std::nullopt);  // The old record is safe.
}

void Transmission::advance_input_time(TimePoint time) {
  const bool is_paused = state_ == State::kAwaitingAdmission;
  input_times_.advance_time(time, is_paused);
  // A proxy, an I/O thread or the client of a full socket may hold requests of unknown size. A
  // socket with a small send buffer is full with a few requests, so only an empty one has space.
  if (!is_paused || negotiated_.is_proxied || volume_.has_io_threads) return;
  const TimePoint sample_time = clock_.get_time();
  int socket_bytes = 0;
  if (ioctl(negotiated_.socket_descriptor, SIOCINQ, &socket_bytes) == 0 && socket_bytes == 0) {
    input_times_.record_sent_bytes(consumed_bytes_ + buffered_bytes_, sample_time);
  }
}

TimePoint Transmission::get_input_time() const {
  if (!held_writes_.empty()) return held_writes_.front()->earliest_send_time;
  if (next_request_ && is_write_command(next_request_->header.command.get())) {
    return next_request_->earliest_send_time;
  }
  return state_ == State::kStopped ? TimePoint::max() : input_times_.get_input_time();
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
  retry_filter_.cancel_writes(this);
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
  if (previous_state != State::kStopped) admission_.block_export(negotiated_.export_index);
  if (previous_state == State::kReadingPayload) request_bytes_ -= next_request_->get_memory_size();
  next_request_.reset();
  if (stream_) stream_->set_reading_paused(true);
  update_memory_use();
}

size_t Transmission::handle_data(ByteSpan data) {
  const bool is_orderly_close =
      state_ == State::kReadingHeader && request_bytes_ == 0 && is_disconnect_request(data);
  if (!is_orderly_close && close_if_abandoned()) return 0;
  ByteSpan remaining = data;
  while (true) {
    if (state_ == State::kReadingPayload) consume_payload(remaining);
    if (state_ != State::kReadingHeader) break;
    const auto header = consume_struct<RequestHeader>(remaining);
    if (!header) break;
    handle_header(*header);
  }
  buffered_bytes_ = remaining.size();
  consumed_bytes_ += data.size() - remaining.size();
  return data.size() - remaining.size();
}

void Transmission::handle_drain() { update_memory_use(); }

void Transmission::handle_close(const Error& /*error*/) {
  // After NBD_CMD_DISC, the protocol requires that the requests are still executed.
  const bool is_abandoned = state_ != State::kStopped;
  if (is_abandoned && request_bytes_ > 0) {
    status_ = make_error(ErrorCode::kCancelled, "the client left requests unanswered");
  } else if (is_abandoned) {
    status_ = make_error(ErrorCode::kUnavailable, "the client closed without NBD_CMD_DISC");
  }
  // A write that was not submitted is unanswered too.
  if (next_request_ && next_request_->header.command.get() != Command::kRead) {
    write_replies_.add_write();
  }
  if (!negotiated_.is_proxied && stream_->has_peer_read_all_output()) {
    set_write_barrier();
    write_replies_.confirm_barrier(/*max_unread_bytes=*/0);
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
  if (is_write_command(command)) {  // The client can retry it before it has sent the whole payload.
    next_request_->earliest_send_time = input_times_.get_input_time();
    next_request_->receive_time = clock_.get_time();
  }
  input_times_.advance_position(sizeof(header) +
                                (command == Command::kWrite ? header.length.get() : 0));
  if (can_admit_request()) {
    admit_request();
  } else {
    admission_task_ = wait_for_admission();
  }
}

bool Transmission::can_admit_request() const {
  return admission_.can_admit(negotiated_.export_index, memory_bytes_, next_request_->buffer_size);
}

Task<> Transmission::wait_for_admission() {
  state_ = State::kAwaitingAdmission;
  input_times_.record_pause();
  stream_->set_reading_paused(true);
  while (!can_admit_request()) {
    co_await admission_.get_condition().wait();
    if (state_ == State::kStopped) co_return;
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
  if (request->validation && request->write_number == 0 && is_write_command(command)) {
    request->validation = begin_write(*request);
  }
  if (!request->validation || command == Command::kFlush) {
    finish_request(*request, request->validation);
    return;
  }
  if (command == Command::kBlockStatus) {
    submit_block_status(std::move(request));
    return;
  }
  if (command != Command::kRead && request->write_number == 0) {
    request->write_number = write_replies_.add_write();
  }
  if (command != Command::kRead && !is_attached_) {
    held_writes_.push_back(std::move(request));
    if (held_writes_.size() == 1) attachment_task_ = attach_before_writes();
    return;
  }
  const uint64_t offset = request->header.offset.get();
  const uint32_t length = request->header.length.get();
  const MutableByteSpan buffer(request->buffer.get(), request->buffer_size);
  const TimePoint earliest_send_time = request->earliest_send_time;
  const TimePoint receive_time = request->receive_time;
  Callback<Status> on_complete = [this, request = std::move(request)](const Status& status) {
    const bool is_read = request->header.command.get() == Command::kRead;
    finish_request(*request, status, {request->buffer.get(), is_read ? request->buffer_size : 0});
  };
  if (command == Command::kRead) {
    volume_.client->read(volume_.volume_id, offset, buffer, std::move(on_complete));
  } else {
    retry_filter_.submit_write({.requester_id = this,
                                .offset = offset,
                                .length = length,
                                .data = buffer,
                                .earliest_send_time = earliest_send_time,
                                .receive_time = receive_time,
                                .on_complete = std::move(on_complete)});
  }
}

// The client may come from another gateway, which has died or been cut off since this one started.
// The attach makes the pool refuse the writes that the client has left unanswered there.
Task<> Transmission::attach_before_writes() {
  const Status status =
      co_await volume_.client->attach_volume(volume_.volume_id, /*is_forced=*/false);
  is_attached_ = status.has_value();
  retry_filter_.handle_resumption();  // The session may be newer than a peer's attach.
  for (auto& request : std::exchange(held_writes_, {})) {
    request->validation = status;
    submit_request(std::move(request));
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
  write_replies_.add_reply(request.write_number, kMinReplySize + (status ? reply_data.size() : 0));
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
