#include "pool/requests/retry_guard.h"

#include "base/test_hooks.h"
#include "protocol/frame.h"
#include "protocol/principal.h"

namespace pairstore {

RetryGuard::RetryGuard(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      history_(dependencies_.state.get_comparisons()),
      timer_(dependencies_.clock.create_timer([this] { dependencies_.on_change(); })) {}

bool RetryGuard::is_tracked(const RequestContext& context) const {
  return context.is_from_stock_host && context.request.opcode == HostOpcode::kCompareAndWrite &&
         dependencies_.writer.has_feature(Feature::kRetryRecords);
}

proto::AppliedComparison RetryGuard::describe_request(const RequestContext& context,
                                                      uint64_t sequence_number,
                                                      const Volume& volume,
                                                      ByteSpan payload) const {
  const HostRequest& request = context.request;
  // The journal of an encrypted pool must not have a digest of plaintext.
  Bytes ciphertext(payload.size());
  dependencies_.cipher.encrypt_sectors(volume.lineage_id(), request.offset, payload, ciphertext);
  const Bytes digest = compute_hmac_sha256("compare and write", ciphertext);
  ByteSpan digest_bytes = digest;
  proto::AppliedComparison comparison;
  comparison.set_credential_id(context.credential_id);
  comparison.set_volume_id(request.volume_id);
  comparison.set_offset(request.offset);
  comparison.set_length(request.length);
  comparison.set_digest(consume_struct<uint64_t>(digest_bytes).value());
  comparison.set_client_id(request.client_id);
  comparison.set_sequence_number(sequence_number);
  comparison.set_is_observed(true);
  return comparison;
}

const proto::AppliedComparison* RetryGuard::find_original(
    const RequestContext& context, const proto::AppliedComparison& comparison) const {
  const proto::AppliedComparison* original = history_.find_equal(comparison);
  if (original == nullptr) return nullptr;
  const auto entry = connection_ids_.find(ComparisonHistory::get_request_id(*original));
  // A host that still uses the original's connection has no reason to retry.
  const bool is_new = entry != connection_ids_.end() && entry->second == context.connection_id;
  return is_new ? nullptr : original;
}

RetryGuard::Verdict RetryGuard::check_request(const RequestContext& context,
                                              const proto::AppliedComparison& comparison) {
  const proto::AppliedComparison* original = find_original(context, comparison);
  if (original == nullptr) return Verdict::kExecute;
  const TimePoint deadline = context.arrival_time + kEvidenceTimeout;
  const TimePoint now = dependencies_.clock.get_time();
  if (now >= deadline) {
    // A host that has restored the expected data itself sends equal new commands, as for a lock.
    const bool is_refused = original->is_overwritten() && !original->is_superseded();
    return is_refused ? Verdict::kRefuse : Verdict::kExecute;
  }
  record_probe("write.waits_for_delivery");
  if (!timer_->is_pending() || deadline < timer_expiry_time_) {
    timer_expiry_time_ = deadline;
    timer_->start(deadline - now);
  }
  return Verdict::kWait;
}

void RetryGuard::append_entry(const RequestContext& context, proto::AppliedComparison comparison,
                              bool is_applied) {
  comparison.set_is_overwritten(!is_applied);
  proto::JournalCommand command;
  *command.mutable_applied_comparison() = comparison;
  PAIRSTORE_CHECK(dependencies_.writer.append_command({}, command));
  if (connection_ids_.size() >= pruning_threshold_) {
    absl::erase_if(connection_ids_,
                   [this](const auto& entry) { return !history_.has_request(entry.first); });
    pruning_threshold_ = (2 * connection_ids_.size()) + ComparisonHistory::kMaxCountPerHost;
  }
  connection_ids_[ComparisonHistory::get_request_id(comparison)] = context.connection_id;
}

void RetryGuard::record_cancellation(uint64_t connection_id) {
  absl::erase_if(connection_ids_,
                 [connection_id](const auto& entry) { return entry.second == connection_id; });
}

void RetryGuard::record_abandonment(std::span<const SessionRequestId> ids) {
  for (const SessionRequestId& id : ids) connection_ids_.erase(id);
}

void RetryGuard::handle_delivery() {
  if (timer_->is_pending()) dependencies_.on_change();
}

}  // namespace pairstore
