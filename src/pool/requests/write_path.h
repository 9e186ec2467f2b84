#pragma once

#include "pool/encryption/block_cipher.h"
#include "pool/moves/export_tracker.h"
#include "pool/protection/protection_service.h"
#include "pool/requests/comparison_table.h"
#include "pool/requests/persistent_reservation_handler.h"
#include "pool/requests/retry_guard.h"
#include "pool/requests/write_preparer.h"
#include "pool/requests/writer_arbiter.h"
#include "pool/space/space_account.h"

namespace pairstore {

// Turns each request that changes the pool into exactly one journal record, and has the ReplyQueue
// acknowledge it once that record is committed. It holds no request: the Scheduler does.
class WritePath {
 public:
  struct Dependencies {
    PoolLocator pool;
    Epoch epoch;
    std::optional<PoolKey> key;
    PoolState& state;
    HostSessions& sessions;
    WriterArbiter& arbiter;
    JournalWriter& writer;
    SpaceAccount& space;
    BlockCipher& cipher;
    ReplyQueue& replies;
    ExportTracker& exports;
    ProtectionService& protection;
    ComparisonTable& comparisons;
    RetryGuard& retries;
    PersistentReservationHandler& persistent_reservations;
  };

  explicit WritePath(const Dependencies& dependencies);

  // Answers a duplicate, or a change from a session that has ended. Returns false for any other
  // request.
  bool try_answer_without_record(const RequestContext& context);
  // For a block change, kCommand or kOpenSession for which try_answer_without_record() has just
  // returned false. A refused request counts as admitted. If the request must wait, the caller
  // retries after the next checkpoint, lookup of the SpaceAccount or change of the ComparisonTable
  // or RetryGuard.
  AdmissionResult try_execute(const RequestContext& context, const RequestPayload& request_payload);

  // See PoolServer.
  const std::shared_ptr<const WriteParameters>& get_write_parameters();

  // True for a deletion, and for an administrator's session, which may be about to send one.
  [[nodiscard]] static bool is_for_deletion(const RequestContext& context, ByteSpan payload);

  [[nodiscard]] uint64_t get_duplicate_count() const { return duplicate_count_; }

 private:
  // For the opcodes of is_block_change().
  AdmissionResult try_execute_write(const RequestContext& context,
                                    const RequestPayload& request_payload);
  // Answers the request and returns true if WriterArbiter::check_gateway_write() fails.
  bool try_refuse_gateway_write(const RequestContext& context);
  // Appends the record of a block change.
  Status append_write(const RecordHeader& header, const Volume& volume,
                      const RequestPayload& request_payload);
  // Lets the next get_write_parameters() name the volume's lineage.
  void publish_lineage(const Volume& volume);
  // Returns a result unless the range of the kCompareAndWrite has expected_data.
  std::optional<AdmissionResult> compare_range(
      const RequestContext& context, const Volume& volume, ByteSpan payload,
      const std::optional<proto::AppliedComparison>& comparison);
  // Returns a result unless the RetryGuard lets the request execute.
  std::optional<AdmissionResult> check_retry(const RequestContext& context,
                                             const proto::AppliedComparison& comparison);
  void refuse_retry(const RequestContext& context, const proto::AppliedComparison& comparison);
  AdmissionResult try_execute_command(const RequestContext& context, ByteSpan payload);
  [[nodiscard]] Status check_host_command(CredentialId credential_id,
                                          const proto::Command& command) const;
  [[nodiscard]] Status check_feature_level(const proto::Command& command) const;
  // Journals the limit that follows from the pool's capacity, so that a replay applies the same.
  void update_max_entry_count();
  // Lets the WriterArbiter act on a write or an attach that another writer may exclude. Returns a
  // result if the request must not be executed now.
  std::optional<AdmissionResult> arbitrate_claim(const RequestContext& context, VolumeId volume_id,
                                                 ByteSpan payload);
  [[nodiscard]] bool has_journal_space(const RequestContext& context, ByteSpan payload) const;
  void audit_change(const RequestContext& context, std::string action) const;
  void refuse_request(const RequestContext& context, const Error& error);
  // Sends status once every record that has been appended so far is committed.
  void acknowledge_after_commit(const RequestContext& context, Status status);

  PoolLocator pool_;
  PoolState& state_;
  const JournalRing& ring_;
  HostSessions& sessions_;
  WriterArbiter& arbiter_;
  JournalWriter& writer_;
  SpaceAccount& space_;
  BlockCipher& cipher_;
  ReplyQueue& replies_;
  ExportTracker& exports_;
  ProtectionService& protection_;
  ComparisonTable& comparisons_;
  RetryGuard& retries_;
  PersistentReservationHandler& persistent_reservations_;
  WriteParameters parameters_;
  std::shared_ptr<const WriteParameters> published_parameters_;  // Null after a change.
  size_t lineage_pruning_threshold_ = 0;
  uint64_t duplicate_count_ = 0;
};

}  // namespace pairstore
