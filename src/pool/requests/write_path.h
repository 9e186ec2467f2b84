#pragma once

#include "pool/checkpointer.h"
#include "pool/encryption/block_cipher.h"
#include "pool/moves/export_tracker.h"
#include "pool/requests/host_sessions.h"

namespace pairstore {

// Turns each request that changes the pool into exactly one journal record, and has the ReplyQueue
// acknowledge it once that record is committed. It holds no request: the AdmissionQueue does.
class WritePath {
 public:
  struct Dependencies {
    PoolLocator pool;
    PoolState& state;
    HostSessions& sessions;
    JournalWriter& writer;
    Checkpointer& checkpointer;
    Store& store;
    BlockCipher& cipher;
    ReplyQueue& replies;
    ExportTracker& exports;
  };

  enum class Outcome : uint8_t {
    kExecuted,        // Or refused. Either way, the request will be answered.
    kVolumeMustWait,  // The requests of other volumes may proceed.
    kPoolMustWait,
  };

  explicit WritePath(const Dependencies& dependencies);

  // Answers a duplicate, or a change from a session that has ended. Returns false for any other
  // request.
  bool try_answer_without_record(const RequestContext& context);
  // For a kWrite, kZero, kCommand or kOpenSession for which try_answer_without_record() has just
  // returned false. If the request must wait, the caller retries after the next checkpoint.
  Outcome try_execute(const RequestContext& context, ByteSpan payload);

  [[nodiscard]] uint64_t get_duplicate_count() const { return duplicate_count_; }

 private:
  // For kWrite and kZero.
  Outcome try_execute_write(const RequestContext& context, ByteSpan payload);
  void execute_command(const RequestContext& context, ByteSpan payload);
  void audit_change(const RequestContext& context, std::string action) const;
  void refuse_request(const RequestContext& context, const Error& error);
  // Sends status once every record that has been appended so far is committed.
  void acknowledge_after_commit(const RequestContext& context, Status status);

  // Returns the pool space to reserve for a block request, or nullopt if a checkpoint must decide.
  [[nodiscard]] Result<std::optional<uint64_t>> check_pool_space(const HostRequest& request) const;

  PoolLocator pool_;
  PoolState& state_;
  const JournalRing& ring_;
  HostSessions& sessions_;
  JournalWriter& writer_;
  Checkpointer& checkpointer_;
  Store& store_;
  BlockCipher& cipher_;
  ReplyQueue& replies_;
  ExportTracker& exports_;
  uint64_t duplicate_count_ = 0;
};

}  // namespace pairstore
