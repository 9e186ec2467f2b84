#pragma once

#include "pool/encryption/block_cipher.h"
#include "pool/journal_writer.h"
#include "pool/requests/reply_queue.h"

namespace pairstore {

// Keeps the retry of a stock host's kCompareAndWrite from being executed a second time. Such a
// request has no ID, so a new one that equals an entry of the ComparisonHistory looks the same. It
// waits for the proof that the original's status was delivered. The retry of any other write is
// applied again.
class RetryGuard {
 public:
  // Counted from the arrival of the request. With a takeover, it stays below the pause limit.
  static constexpr Duration kEvidenceTimeout = std::chrono::seconds(5);
  // An upper bound for an entry's record, with its result and a boundary.
  static constexpr uint64_t kMaxRecordBytes = kKiB;

  enum class Verdict : uint8_t { kExecute, kWait, kRefuse };

  struct Dependencies {
    Clock& clock;
    const PoolState& state;
    JournalWriter& writer;
    BlockCipher& cipher;
    Callback<> on_change;  // A request that had to wait may be able to proceed.
  };

  explicit RetryGuard(Dependencies dependencies);

  // True if the request gets an entry in the ComparisonHistory when it is applied.
  [[nodiscard]] bool is_tracked(const RequestContext& context) const;
  // Returns that entry. sequence_number is that of the request's record.
  [[nodiscard]] proto::AppliedComparison describe_request(const RequestContext& context,
                                                          uint64_t sequence_number,
                                                          const Volume& volume,
                                                          ByteSpan payload) const;
  // For kWait, on_change will be called. A request that gets kExecute must still be
  // refused if it miscompares and may_be_retry().
  [[nodiscard]] Verdict check_request(const RequestContext& context,
                                      const proto::AppliedComparison& comparison);
  [[nodiscard]] bool may_be_retry(const RequestContext& context,
                                  const proto::AppliedComparison& comparison) const {
    return find_original(context, comparison) != nullptr;
  }

  // Journals the entry of a request before its record. One that is answered without a record
  // replaces its original's entry too, because its reply can be lost as well.
  void append_entry(const RequestContext& context, proto::AppliedComparison comparison,
                    bool is_applied);

  // The host may retry the requests that connection_id has sent so far.
  void record_cancellation(uint64_t connection_id);
  // The host will get no final status for these applied requests.
  void record_abandonment(std::span<const SessionRequestId> ids);
  // The delivery of a status has been reported.
  void handle_delivery();

 private:
  // Returns the entry of which the request may be the retry, or null.
  [[nodiscard]] const proto::AppliedComparison* find_original(
      const RequestContext& context, const proto::AppliedComparison& comparison) const;

  Dependencies dependencies_;
  const ComparisonHistory& history_;
  // The connection of each entry's request, while the host will get its status there.
  absl::btree_map<SessionRequestId, uint64_t> connection_ids_;
  size_t pruning_threshold_ = ComparisonHistory::kMaxCountPerHost;  // For connection_ids_.
  std::unique_ptr<Timer> timer_;  // Pending while a request may be waiting.
  TimePoint timer_expiry_time_;
};

}  // namespace pairstore
