#pragma once

#include "pool/checkpointer.h"
#include "pool/encryption/block_cipher.h"
#include "pool/moves/export_tracker.h"
#include "pool/requests/fair_queue.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Turns each request that changes the pool into exactly one journal record. A request that the
// journal or the pool cannot take yet waits in a fair queue.
class WritePath {
 public:
  struct Dependencies {
    Clock& clock;
    PoolLocator pool;
    PoolState& state;
    JournalWriter& writer;
    Checkpointer& checkpointer;
    Store& store;
    BlockCipher& cipher;
    ReplyQueue& replies;
    ExportTracker& exports;
  };

  explicit WritePath(const Dependencies& dependencies);

  // For kWrite, kZero, kCommand and kOpenSession.
  void handle_request(const RequestContext& context, ByteSpan payload);
  void record_client_activity(ClientId client_id);
  // Call after a checkpoint.
  void admit_queued_requests();
  void set_paused(bool is_paused);

  [[nodiscard]] uint64_t get_duplicate_count() const { return duplicate_count_; }

 private:
  // Returns true if the request needs no record, and has been answered.
  bool answer_without_record(const RequestContext& context);
  // These return false if the request must wait.
  bool try_admit_first_request(Duration max_lead);
  bool try_execute(const RequestContext& context, ByteSpan payload);
  bool try_execute_block_request(const RequestContext& context, ByteSpan payload);
  void execute_command(const RequestContext& context, ByteSpan payload);
  void open_session(const RequestContext& context, ByteSpan payload);
  // At a limit, expires a session of the same credential, or for the administrator any session.
  Status evict_session_if_full(CredentialId credential_id);
  void audit_change(const RequestContext& context, std::string action) const;
  void refuse_request(const RequestContext& context, const Error& error);
  void send_reply(const RequestContext& context, Status status);

  // Returns the pool space to reserve for a block request, or nullopt if a checkpoint must decide.
  [[nodiscard]] Result<std::optional<uint64_t>> check_pool_space(const HostRequest& request) const;
  // Returns false, and starts the pacing timer, if admission is more than max_lead ahead of its
  // rate.
  bool check_admission_rate(Duration max_lead);
  void charge_admission_rate(uint64_t record_size);
  void expire_sessions();
  void expire_session(ClientId client_id);

  Clock& clock_;
  PoolLocator pool_;
  PoolState& state_;
  const JournalRing& ring_;
  SessionTable& sessions_;
  JournalWriter& writer_;
  Checkpointer& checkpointer_;
  Store& store_;
  BlockCipher& cipher_;
  ReplyQueue& replies_;
  ExportTracker& exports_;
  FairQueue queue_;
  bool is_paused_ = false;
  uint64_t duplicate_count_ = 0;
  std::optional<TimePoint> next_admission_time_;
  TimePoint session_time_;  // Advances with expiry_timer_, and so not while the process is frozen.
  std::unique_ptr<Timer> admission_timer_;
  PeriodicTimer expiry_timer_;
};

}  // namespace pairstore
