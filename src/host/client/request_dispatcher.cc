#include "host/client/request_dispatcher.h"

#include <algorithm>
#include <charconv>

#include "base/test_hooks.h"
#include "config/units.h"

namespace pairstore {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
// A deferred volume tries again at least this often, and so notices that its limit has changed.
constexpr std::chrono::microseconds kMaxDeferral = std::chrono::milliseconds(100);
// Expiry scans every operation, so it runs at most this often.
constexpr Duration kDeadlineGranularity = std::chrono::milliseconds(1);
constexpr Duration kProgressCheckInterval = std::chrono::seconds(1);
// Positive, so that a caller that resubmits after each failure cannot monopolize the event loop.
constexpr Duration kCompletionDelay = std::chrono::microseconds(1);

// A deferral is not journaled, so another transmission of a change could still be applied.
bool is_deferrable(const RequestWindow::Request& request) {
  return request.send_count == 1 || request.header.opcode == HostOpcode::kRead;
}

}  // namespace

RequestDispatcher::RequestDispatcher(Runtime& runtime, const PoolLocator& pool,
                                     const PoolClientOptions& options,
                                     Callback<ErrorCode> on_session_refused)
    : clock_(runtime),
      pool_name_(pool.get_pool().name),
      request_timeout_(options.request_timeout),
      accepts_deferral_(options.accepts_deferral),
      on_session_refused_(std::move(on_session_refused)),
      group_(options.group),
      channel_(runtime, pool,
               {.on_new_owner = [this] { resend_requests(/*is_retry_only=*/false); },
                .on_reply = std::bind_front(&RequestDispatcher::handle_reply, this),
                .on_read_connection_failure = [this] { resend_lost_reads(); },
                .on_failure = std::bind_front(&RequestDispatcher::fail_permanently, this)}),
      binder_(runtime, channel_),
      idle_condition_(runtime),
      retry_timer_(runtime.create_timer([this] { resend_requests(/*is_retry_only=*/true); })),
      deferral_timer_(runtime.create_timer([this] { resume_deferred_volumes(); })),
      deadline_timer_(runtime.create_timer([this] { expire_operations(); })),
      completion_timer_(runtime.create_timer([this] { run_completions(); })),
      progress_timer_(runtime, kProgressCheckInterval, [this] { check_progress(); }) {
  if (options.is_logging_enabled) logger_.emplace("client");
  if (!group_) return;
  group_->members.push_back(this);
  if (!group_->fence_status) fail_permanently(group_->fence_status.error());
}

RequestDispatcher::~RequestDispatcher() {
  if (group_) std::erase(group_->members, this);
}

void RequestDispatcher::inherit_progress(const RequestDispatcher& predecessor) {
  window_.set_next_sequence_number(predecessor.window_.get_next_sequence_number());
  binder_.inherit_progress(predecessor.binder_);
}

void RequestDispatcher::submit_operation(Operation operation, std::optional<Duration> timeout) {
  if (timeout || request_timeout_) {
    last_timeout_ =
        std::min(timeout.value_or(Duration::max()), request_timeout_.value_or(Duration::max()));
    const bool has_earlier_deadline = timeout || operation.deadline != TimePoint::max();
    operation.deadline = std::min(operation.deadline, clock_.get_time() + last_timeout_);
    if (has_earlier_deadline && operation.deadline < next_expiry_time_) {
      next_expiry_time_ = clock_.get_time() + kDeadlineGranularity;
      deadline_timer_->start(kDeadlineGranularity);  // It then finds the earliest deadline.
    } else if (!deadline_timer_->is_pending()) {
      next_expiry_time_ = operation.deadline;
      deadline_timer_->start(last_timeout_);
    }
  }
  submit_without_timeout(std::move(operation));
}

void RequestDispatcher::submit_without_timeout(Operation operation) {
  if (!status_) {
    refuse_operation(std::move(operation), status_.error());
    return;
  }
  if (window_.is_idle()) stall_detector_.record_activity();
  const bool is_held = is_block_mutation(operation.opcode) && must_hold_writes();
  window_.add_operation(std::move(operation), is_held);
  send_new_requests();
}

void RequestDispatcher::refuse_operation(Operation operation, Error error) {
  window_.add_failed_operation(std::move(operation), std::move(error));
  if (!completion_timer_->is_pending()) completion_timer_->start(kCompletionDelay);
}

void RequestDispatcher::cancel_operations(absl::FunctionRef<bool(const Operation&)> is_selected) {
  window_.cancel_operations(is_selected,
                            {ErrorCode::kCancelled, "the caller has cancelled the request"});
  completion_timer_->start(kCompletionDelay);
}

void RequestDispatcher::set_session(ClientId client_id, bool is_ready) {
  client_id_ = client_id;
  is_session_ready_ = is_ready;
  if (is_ready && has_writes_in_doubt()) resolve_writes_in_doubt({});
  ready_sequence_number_ = window_.get_next_sequence_number();
  channel_.set_keepalive_client_id(client_id);
  send_new_requests();
}

void RequestDispatcher::fail_permanently(const Error& error) {
  if (!status_) return;
  status_ = std::unexpected(error);
  if (logger_ && error.code != ErrorCode::kCancelled) {
    logger_->log_error("all requests to pool {} now fail: {}", pool_name_, error.message);
  }
  channel_.close();
  resolve_writes_in_doubt({});
  window_.abandon_operations(TimePoint::max(), error);
  completion_timer_->start(kCompletionDelay);
  if (!group_ || error.code != ErrorCode::kFenced || !group_->fence_status) return;
  group_->fence_status = status_;
  for (RequestDispatcher* member : group_->members) member->fail_permanently(error);
}

Task<bool> RequestDispatcher::wait_until_idle(Duration timeout) {
  return idle_condition_.wait_until([this] { return window_.is_idle(); }, timeout);
}

Task<> RequestDispatcher::wait_for_completions() {
  co_await sleep_for(clock_, Duration::zero());  // The caller may be inside an on_complete.
  run_completions();
}

// A session survives a rotation with an overlap. Any other change of the credential ends it, and
// the pool then no longer has the fences of this process under the new credential.
Status RequestDispatcher::check_credential() const {
  const CredentialId current_id = channel_.get_credential_id();
  if (!session_credential_id_ || session_credential_id_ == current_id) return {};
  if (group_ && group_->credential_history.are_linked(*session_credential_id_, current_id)) {
    return {};
  }
  return make_error(ErrorCode::kFenced,
                    "the session in pool {} has ended and credential {} has been replaced, so it "
                    "may have been revoked; restart this process",
                    pool_name_, format_credential_id(*session_credential_id_));
}

Error RequestDispatcher::make_timeout_error(Duration timeout) const {
  return {ErrorCode::kTimeout,
          fmt::format("no answer from pool {} within {}: {}; see 'pairstore status'", pool_name_,
                      format_duration(timeout), channel_.describe_stall())};
}

PoolClientStatistics RequestDispatcher::get_statistics() const {
  return {.client_id = client_id_,
          .epoch = channel_.get_epoch(),
          .resend_count = resend_count_,
          .is_relayed = channel_.is_relayed(),
          .is_pool_offline = channel_.is_pool_offline(),
          .has_failed = !status_};
}

void RequestDispatcher::send_new_requests() {
  if (!channel_.has_owner()) return;
  while (Request* request = window_.issue_request(client_id_, is_session_ready_)) {
    send_request(*request);
  }
}

void RequestDispatcher::resend_requests(bool is_retry_only) {
  if (!channel_.has_owner()) return;
  is_retry_only ? binder_.repeat_binding() : binder_.handle_new_owner();
  if (!is_retry_only) {
    owner_change_time_ = clock_.get_time();
    pool_uuid_ = channel_.get_owner_announcement().pool_uuid();
  }
  for (Request& request : window_.get_requests()) {
    if (request.is_finished || (is_retry_only && !request.needs_retry)) continue;
    record_probe("client.resend");
    ++resend_count_;
    send_request(request);
  }
  send_new_requests();
}

void RequestDispatcher::resend_lost_reads() {
  for (Request& request : window_.get_requests()) {
    if (request.is_finished || !request.is_on_read_connection) continue;
    ++resend_count_;
    send_request(request);
  }
}

void RequestDispatcher::send_request(Request& request) {
  binder_.prepare_request(request);
  HostRequest header = request.header;
  header.first_unanswered = window_.get_first_unanswered();
  ++request.send_count;
  if (accepts_deferral_ && is_deferrable(request)) header.flags |= kAcceptsDeferralFlag;
  request.needs_retry = false;
  request.is_on_read_connection = channel_.send_request(header, request.get_payload());
  clock_.request_polling();
}

void RequestDispatcher::handle_reply(const HostReply& reply, ByteSpan payload) {
  if (binder_.is_refusal(reply)) {
    fail_permanently({reply.status, std::string(view_as_text(payload))});
    return;
  }
  Request* request = window_.find_request(reply);
  if (!request) return;
  if (reply.status == ErrorCode::kOk) {
    handle_success(*request, payload);
  } else {
    const auto message =
        payload.empty() ? describe_error_code(reply.status) : view_as_text(payload);
    handle_error(*request, {reply.status, std::string(message)});
  }
  send_new_requests();
  run_completions();
}

void RequestDispatcher::handle_success(Request& request, ByteSpan payload) {
  const Operation& operation = request.get_operation();
  if (operation.opcode == HostOpcode::kRead) {
    if (payload.size() != request.header.length) {
      channel_.reject_reply(
          {ErrorCode::kProtocolError, fmt::format("reply to a read of {} bytes has {} bytes",
                                                  request.header.length, payload.size())});
      return;
    }
    std::memcpy(&operation.destination[request.header.offset - operation.offset], payload.data(),
                payload.size());
  } else if (operation.reply) {
    *operation.reply = copy_bytes(payload);
  }
  stall_detector_.record_activity();
  const bool is_first_grant =
      !session_credential_id_ && operation.opcode == HostOpcode::kOpenSession;
  const CredentialId credential_id = channel_.get_credential_id();
  if ((operation.needs_session || is_first_grant) && session_credential_id_ != credential_id) {
    if (group_ && session_credential_id_) {
      group_->credential_history.record_overlap(*session_credential_id_, credential_id);
    }
    session_credential_id_ = credential_id;
  }
  binder_.handle_success(request);
  window_.finish_request(request, {});
}

void RequestDispatcher::handle_error(Request& request, Error error) {
  if (error.is_retryable()) {
    request.needs_retry = true;
    if (!retry_timer_->is_pending()) retry_timer_->start(kRetryDelay);
    return;
  }
  stall_detector_.record_activity();
  if (error.code == ErrorCode::kDeferred) {
    handle_deferral(request, error);
  } else if (error.code == ErrorCode::kWritesSuspended) {
    handle_write_suspension(request);
  } else if (error.code == ErrorCode::kFenced) {
    fail_permanently(error);
  } else if (error.code == ErrorCode::kSessionExpired && request.get_operation().needs_session) {
    handle_session_expiry(request);
  } else {
    window_.finish_request(request, std::unexpected(std::move(error)));
  }
}

void RequestDispatcher::handle_deferral(Request& request, const Error& error) {
  // This answers the first transmission. A later one cannot be deferred, and gets its own reply.
  if (!is_deferrable(request)) return;
  record_probe("client.deferred");
  uint64_t microseconds = kMaxDeferral.count();
  const std::string& text = error.message;
  std::from_chars(text.data(), text.data() + text.size(), microseconds);
  const std::chrono::microseconds delay(std::min<uint64_t>(microseconds, kMaxDeferral.count()));
  window_.defer_request(request, clock_.get_time() + delay);
  resume_deferred_volumes();
}

void RequestDispatcher::resume_deferred_volumes() {
  const TimePoint now = clock_.get_time();
  if (const auto next_time = window_.resume_deferred_volumes(now)) {
    deferral_timer_->start(*next_time - now);
  }
  send_new_requests();
}

Status RequestDispatcher::make_expiry_error(ClientId expired_id) const {
  return make_error(ErrorCode::kSessionExpired,
                    "session {} in pool {} expired while the request was unanswered, so "
                    "it may or may not have been applied; read back or repeat it",
                    expired_id, pool_name_);
}

void RequestDispatcher::resolve_writes_in_doubt(const proto::SessionResults& expired) {
  window_.resolve_requests_in_doubt([&](const HostRequest& header) -> std::optional<Status> {
    if (header.client_id != expired.client_id() ||
        header.sequence_number < expired.first_unanswered()) {
      return make_expiry_error(header.client_id);
    }
    const uint64_t index = header.sequence_number - expired.first_unanswered();
    const uint8_t result = index < expired.results().size()
                               ? static_cast<uint8_t>(expired.results()[index])
                               : kNotExecuted;
    if (result == kNotExecuted) return std::nullopt;
    const auto code = static_cast<ErrorCode>(result);
    if (code == ErrorCode::kWritesSuspended) return std::nullopt;
    return code == ErrorCode::kOk ? Status() : make_error(code, "{}", describe_error_code(code));
  });
  completion_timer_->start(kCompletionDelay);
}

void RequestDispatcher::handle_session_expiry(Request& request) {
  const ClientId expired_id = request.header.client_id;
  // The refusal proves that one transmission was not applied. An earlier one may have been.
  if (request.is_mutating() && request.send_count > 1) {
    record_probe("client.expired_with_unknown_outcome");
    request.is_in_doubt = is_block_mutation(request.header.opcode) &&
                          (!is_session_ready_ || expired_id == client_id_);
    if (request.is_in_doubt) {
      window_.reissue_request(request);
    } else {
      window_.finish_request(request, make_expiry_error(expired_id));
    }
  } else {
    record_probe("client.reissued_after_expiry");
    window_.reissue_request(request);
  }
  if (is_session_ready_ && expired_id == client_id_)
    on_session_refused_(ErrorCode::kSessionExpired);
}

// The refusal is journaled, so no transmission of the request can be applied.
void RequestDispatcher::handle_write_suspension(Request& request) {
  const bool is_current = request.header.sequence_number >= ready_sequence_number_;
  record_probe("client.reissued_after_suspension");
  window_.reissue_request(request);
  if (is_session_ready_ && is_current) on_session_refused_(ErrorCode::kWritesSuspended);
}

void RequestDispatcher::expire_operations() {
  const TimePoint now = clock_.get_time();
  const bool has_abandoned_write =
      window_.abandon_operations(now, make_timeout_error(last_timeout_));
  if (has_abandoned_write && group_) submit_barrier();
  next_expiry_time_ = window_.find_earliest_deadline();
  if (next_expiry_time_ != TimePoint::max()) {
    deadline_timer_->start(std::max(next_expiry_time_ - now, kDeadlineGranularity));
  }
  send_new_requests();
  run_completions();
}

// A later write in this pool makes it refuse an abandoned one, but a write in another pool does
// not. Those wait until this pool has journaled a command that follows the abandoned write.
// That command ends a suspension, so only a process that has received its reply may write again.
void RequestDispatcher::submit_barrier() {
  proto::Command command;
  command.mutable_access()->mutable_resume_writes();
  const auto message = std::make_shared<std::string>(command.SerializeAsString());
  // A refusal is journaled too, or it means that the session has ended.
  const auto on_reply = [this, message](const Status& /*status*/) {
    --unanswered_barrier_count_;
    for (RequestDispatcher* member : group_->members) {
      if (member->must_hold_writes()) continue;
      member->window_.release_held_operations();
      member->send_new_requests();
    }
  };
  ++unanswered_barrier_count_;
  submit_without_timeout({.opcode = HostOpcode::kCommand,
                          .payload = view_as_bytes(*message),
                          .is_barrier = true,
                          .on_complete = on_reply});
}

bool RequestDispatcher::must_hold_writes() const {
  return group_ && std::ranges::any_of(group_->members, [this](const RequestDispatcher* member) {
           return member != this && member->unanswered_barrier_count_ > 0;
         });
}

void RequestDispatcher::run_completions() {
  window_.run_completions();
  if (window_.is_idle()) idle_condition_.notify_all();
}

// Resent writes wait in the controller for their volume's limit, and hold the window. After a
// resumption the pool journals a refusal for each, and their repetitions can be deferred.
void RequestDispatcher::renumber_blocking_resends() {
  if (!accepts_deferral_ || !is_session_ready_ || !channel_.has_owner() ||
      window_.get_requests().empty() ||
      clock_.get_time() - owner_change_time_ < kProgressCheckInterval) {
    return;
  }
  const Request& oldest = window_.get_requests().front();
  if (oldest.send_count > 1 && is_block_mutation(oldest.header.opcode) &&
      oldest.header.sequence_number >= ready_sequence_number_ &&
      window_.has_other_queued_volume(oldest.header.volume_id)) {
    on_session_refused_(ErrorCode::kWritesSuspended);
  }
}

void RequestDispatcher::check_progress() {
  renumber_blocking_resends();
  if (!logger_ || !status_) return;
  if (!window_.is_idle()) stall_detector_.add_tick(kProgressCheckInterval);
  if (stall_detector_.has_exceeded(kProgressCheckInterval) && !window_.is_idle()) {
    const std::string reason = channel_.describe_stall();
    if (std::exchange(logged_stall_reason_, reason) != reason) {
      logger_->log_warning("requests to pool {} are stalled: {}", pool_name_, reason);
    }
  } else if (channel_.has_owner() && !std::exchange(logged_stall_reason_, {}).empty()) {
    logger_->log_info("requests to pool {} have resumed in epoch {}{}", pool_name_,
                      channel_.get_epoch(),
                      channel_.is_relayed() ? ", relayed by the owner's partner" : "");
  }
}

}  // namespace pairstore
