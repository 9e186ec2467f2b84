#pragma once

#include "base/logger.h"
#include "host/client/connection_binder.h"
#include "host/client/credential_history.h"
#include "host/client/owner_channel.h"
#include "host/client/pool_client.h"
#include "host/client/request_window.h"
#include "runtime/condition.h"

namespace pairstore {

class RequestDispatcher;

// See PoolClientOptions::group.
struct DispatcherGroup {
  std::vector<RequestDispatcher*> members;
  Status fence_status;  // The first kFenced of any member.
  CredentialHistory credential_history;
};

// Sends the requests of a RequestWindow over an OwnerChannel until each is answered, resending and
// retrying as necessary. Its owner manages the session.
class RequestDispatcher {
 public:
  // on_session_refused reports kSessionExpired or kWritesSuspended for the session that is ready.
  RequestDispatcher(Runtime& runtime, const PoolLocator& pool, const PoolClientOptions& options,
                    Callback<ErrorCode> on_session_refused);
  RequestDispatcher(const RequestDispatcher&) = delete;
  RequestDispatcher& operator=(const RequestDispatcher&) = delete;
  ~RequestDispatcher();

  // Continues the request IDs and the bindings of predecessor. Requires that none has been sent.
  void inherit_progress(const RequestDispatcher& predecessor);
  void inherit_credential(const RequestDispatcher& predecessor) {
    session_credential_id_ = predecessor.session_credential_id_;
  }
  // The operation fails after the shorter of timeout and PoolClientOptions::request_timeout. With
  // either, an earlier Operation::deadline applies too.
  void submit_operation(Operation operation, std::optional<Duration> timeout = std::nullopt);
  void submit_without_timeout(Operation operation);
  // Calls on_complete with error from the event loop.
  void refuse_operation(Operation operation, Error error);
  // See PoolClient::cancel_requests().
  void cancel_operations(absl::FunctionRef<bool(const Operation&)> is_selected);
  // New requests carry client_id. Those that need a session wait until is_ready.
  void set_session(ClientId client_id, bool is_ready);
  // A resent write is in doubt from the expiry of its session until resolve_writes_in_doubt(). It
  // fails if the next session becomes ready before that.
  [[nodiscard]] bool has_writes_in_doubt() const { return window_.has_requests_in_doubt(); }
  // Completes the writes that the expired session executed, and reissues its others. Those of any
  // other session fail.
  void resolve_writes_in_doubt(const proto::SessionResults& expired);
  // See ConnectionBinder.
  void enable_binding() { binder_.enable(); }
  // Closes the connections, and fails every unfinished and every later operation with error.
  void fail_permanently(const Error& error);
  // Returns false if operations are still unfinished after timeout.
  Task<bool> wait_until_idle(Duration timeout);
  // Waits until on_complete has run for each operation that has failed so far.
  Task<> wait_for_completions();

  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] const std::string& get_pool_uuid() const { return pool_uuid_; }
  [[nodiscard]] bool is_session_ready() const { return is_session_ready_; }
  // Fails with kFenced if the credential has changed since a session last worked, unless sessions
  // of the group have survived that change.
  [[nodiscard]] Status check_credential() const;
  [[nodiscard]] Error make_timeout_error(Duration timeout) const;
  [[nodiscard]] PoolClientStatistics get_statistics() const;

 private:
  using Request = RequestWindow::Request;

  void send_new_requests();
  void resend_requests(bool is_retry_only);
  void resend_lost_reads();
  void send_request(Request& request);
  void handle_reply(const HostReply& reply, ByteSpan payload);
  void handle_success(Request& request, ByteSpan payload);
  void handle_error(Request& request, Error error);
  void handle_deferral(Request& request, const Error& error);
  void resume_deferred_volumes();
  [[nodiscard]] Status make_expiry_error(ClientId expired_id) const;
  void handle_session_expiry(Request& request);
  void handle_write_suspension(Request& request);
  void expire_operations();
  void submit_barrier();
  [[nodiscard]] bool must_hold_writes() const;
  void run_completions();
  void check_progress();
  void renumber_blocking_resends();

  Clock& clock_;
  std::string pool_name_;
  std::optional<Duration> request_timeout_;
  Duration last_timeout_{};  // For the message of kTimeout.
  std::string pool_uuid_;    // Empty until the pool has had an owner.
  bool accepts_deferral_;
  std::optional<Logger> logger_;
  Callback<ErrorCode> on_session_refused_;
  std::shared_ptr<DispatcherGroup> group_;  // May be null.
  size_t unanswered_barrier_count_ = 0;
  RequestWindow window_;
  OwnerChannel channel_;
  ConnectionBinder binder_;
  Status status_;
  ClientId client_id_ = 0;
  bool is_session_ready_ = false;
  std::optional<CredentialId> session_credential_id_;  // Under which a session last worked.
  // Earlier requests were sent before the session last became ready.
  uint64_t ready_sequence_number_ = 0;
  uint64_t resend_count_ = 0;
  TimePoint owner_change_time_;
  TimePoint next_expiry_time_ = TimePoint::max();  // For which deadline_timer_ runs.
  InactivityTimer stall_detector_;
  std::string logged_stall_reason_;  // Empty unless a stall has been logged and has not ended.
  Condition idle_condition_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> deferral_timer_;
  std::unique_ptr<Timer> deadline_timer_;
  std::unique_ptr<Timer> completion_timer_;
  PeriodicTimer progress_timer_;
};

}  // namespace pairstore
