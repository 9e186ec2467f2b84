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
  const HostRequest& request = context.request;
  return context.is_from_stock_host && is_block_change(request.opcode) &&
         dependencies_.writer.has_feature_level(kFourthFeatureLevel) &&
         (request.opcode == HostOpcode::kCompareAndWrite ||
          dependencies_.state.get_access().get_claims().is_shared(request.volume_id));
}

proto::AppliedComparison RetryGuard::describe_request(const RequestContext& context,
                                                      uint64_t sequence_number,
                                                      const Volume& volume,
                                                      ByteSpan payload) const {
  const HostRequest& request = context.request;
  // The journal of an encrypted pool must not have a digest of plaintext.
  Bytes ciphertext(payload.size());
  if (!payload.empty()) {
    dependencies_.cipher.encrypt_sectors(volume.lineage_id(), request.offset, payload, ciphertext);
  }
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
  comparison.set_is_zero(request.opcode == HostOpcode::kZero);
  comparison.set_is_observed(request.opcode == HostOpcode::kCompareAndWrite);
  return comparison;
}

const proto::AppliedComparison* RetryGuard::find_original(
    const RequestContext& context, const proto::AppliedComparison& comparison) const {
  const proto::AppliedComparison* original = history_.find_equal(comparison);
  if (original == nullptr) return nullptr;
  const auto entry = local_entries_.find(ComparisonHistory::get_request_id(*original));
  // A host that still uses the original's connection has no reason to retry.
  const bool is_new =
      entry != local_entries_.end() && entry->second.connection_id == context.connection_id;
  return is_new ? nullptr : original;
}

RetryGuard::Verdict RetryGuard::check_request(const RequestContext& context,
                                              const proto::AppliedComparison& comparison) {
  const proto::AppliedComparison* original = find_original(context, comparison);
  if (original == nullptr) return Verdict::kExecute;
  if (context.request.opcode != HostOpcode::kCompareAndWrite) {
    if (!original->is_overwritten() || !original->is_observed()) return Verdict::kExecute;
    if (get_local_entry(*original).replacement_time > context.arrival_time) {
      record_probe("write.possible_retry_replaced");
      return Verdict::kAcknowledge;
    }
  }
  const TimePoint deadline = context.arrival_time + kEvidenceTimeout;
  const TimePoint now = dependencies_.clock.get_time();
  if (now >= deadline) return original->is_overwritten() ? Verdict::kRefuse : Verdict::kExecute;
  record_probe("write.waits_for_delivery");
  if (!timer_->is_pending() || deadline < timer_expiry_time_) {
    timer_expiry_time_ = deadline;
    timer_->start(deadline - now);
  }
  return Verdict::kWait;
}

void RetryGuard::append_entry(const RequestContext& context, proto::AppliedComparison comparison,
                              bool is_applied) {
  // The retry of this request would be a retry of its original as well.
  if (const auto* original = find_original(context, comparison); original != nullptr) {
    comparison.set_is_observed(original->is_observed());
  }
  comparison.set_is_overwritten(!is_applied);
  proto::JournalCommand command;
  *command.mutable_applied_comparison() = comparison;
  PAIRSTORE_CHECK(dependencies_.writer.append_command({}, command));
  get_local_entry(comparison).connection_id = context.connection_id;
}

void RetryGuard::record_write(const HostRequest& request) {
  // A request that took effect just before a comparison would change its outcome.
  if (history_.is_empty() || request.opcode == HostOpcode::kCompareAndWrite) return;
  const VolumeRange range{request.volume_id, request.offset, request.length};
  for (const proto::AppliedComparison* comparison : history_.list_overlapping(range)) {
    if (!comparison->is_overwritten() || !range.contains(*comparison)) continue;
    get_local_entry(*comparison).replacement_time = dependencies_.clock.get_wake_time();
    if (timer_->is_pending()) dependencies_.on_change();
  }
}

bool RetryGuard::try_record_read(const HostRequest& request) {
  if (history_.is_empty() ||
      std::ranges::all_of(
          history_.list_overlapping({request.volume_id, request.offset, request.length}),
          &proto::AppliedComparison::is_observed)) {
    return true;
  }
  JournalWriter& writer = dependencies_.writer;
  if (dependencies_.sessions.is_paused() || !writer.has_space_for_read(kMaxRecordBytes)) {
    return false;
  }
  proto::JournalCommand command;
  proto::ObservedRange& range = *command.mutable_observed_range();
  // A full journal gets no new entry, so one record in its reserve serves all further reads.
  if (writer.has_space(kMaxRecordBytes)) {
    range.set_volume_id(request.volume_id);
    range.set_offset(request.offset);
    range.set_length(request.length);
  }
  PAIRSTORE_CHECK(writer.append_command({}, command));
  return true;
}

void RetryGuard::record_cancellation(uint64_t connection_id) {
  for (auto& [id, entry] : local_entries_) {
    if (entry.connection_id == connection_id) entry.connection_id.reset();
  }
}

void RetryGuard::record_abandonment(std::span<const SessionRequestId> ids) {
  for (const SessionRequestId& id : ids) {
    if (const auto entry = local_entries_.find(id); entry != local_entries_.end()) {
      entry->second.connection_id.reset();
    }
  }
}

void RetryGuard::handle_delivery() {
  if (timer_->is_pending()) dependencies_.on_change();
}

RetryGuard::LocalEntry& RetryGuard::get_local_entry(const proto::AppliedComparison& comparison) {
  if (local_entries_.size() >= pruning_threshold_) {
    absl::erase_if(local_entries_,
                   [this](const auto& entry) { return !history_.has_request(entry.first); });
    pruning_threshold_ = (2 * local_entries_.size()) + ComparisonHistory::kMaxCountPerHost;
  }
  return local_entries_[ComparisonHistory::get_request_id(comparison)];
}

}  // namespace pairstore
