#pragma once

#include "pool/journal_writer.h"
#include "pool/requests/connection_bindings.h"
#include "pool/requests/reply_queue.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Opens, evicts and expires host sessions, by journaling the records that change the
// HostSessionTable.
class HostSessions {
 public:
  HostSessions(Clock& clock, PoolLocator pool, PoolState& state, JournalWriter& writer,
               ReplyQueue& replies, const Logger& logger);

  // Answers a kOpenSession request. Requires journal space for its record.
  void open_session(const RequestContext& context, ByteSpan payload);
  // Starts the writer rules of the pool's feature level. Returns true if it has appended those
  // small records.
  bool begin_writer_rules();
  // Answers a kBindConnection request.
  void bind_connection(const RequestContext& context, ByteSpan payload);
  [[nodiscard]] ConnectionBindings& get_bindings() { return bindings_; }
  // Postpones the expiry of the session.
  void record_activity(ClientId client_id);
  // Journals a change of proto::StockLogins. Does nothing while that is impossible, so repeat it.
  void update_stock_logins(CredentialId credential_id, const std::string& instance_name,
                           uint32_t login_mask, uint32_t logout_mask);
  // Journals replies. Returns false while that is impossible.
  [[nodiscard]] bool try_record_delivery(const proto::DeliveredReplies& replies);
  // While paused, no session expires.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // The clock of the activity times. It starts at 0 when this owner begins to serve.
  [[nodiscard]] TimePoint get_session_time() const { return session_time_; }

 private:
  // At a limit, expires a stock host's fenced session, or else one of the same credential, or for
  // the administrator any session.
  Status evict_session_if_full(CredentialId credential_id);
  [[nodiscard]] Status check_identity(const proto::OpenSession& request) const;
  void expire_inactive_sessions();
  void expire_session(ClientId client_id);

  PoolLocator pool_;
  const PoolState& state_;
  HostSessionTable& sessions_;
  JournalWriter& writer_;
  ReplyQueue& replies_;
  ConnectionBindings bindings_;
  bool is_paused_ = false;
  TimePoint session_time_;  // Advances with tick_timer_, and so not while the process is frozen.
  std::unique_ptr<Timer> batch_timer_;
  PeriodicTimer tick_timer_;
  PeriodicTimer check_timer_;
};

}  // namespace pairstore
