#include "pool/requests/write_path.h"

#include "base/audit.h"
#include "base/streaming_copy.h"
#include "base/test_hooks.h"
#include "pool/access/access_changes.h"
#include "pool/access/host_guard.h"
#include "pool/replicas/replica_placement.h"
#include "pool/requests/mapping_limit.h"
#include "pool/state/discardable_luns.h"
#include "protocol/frame.h"
#include "protocol/principal.h"

namespace pairstore {
namespace {

RecordHeader make_record_header(const PoolState& state, const HostRequest& request,
                                RecordType type) {
  return {
      .client_id = request.client_id,
      .sequence_number = state.get_sessions().encode_sequence_number(
          request.client_id, request.sequence_number, request.flags),
      .unanswered_count = static_cast<uint16_t>(request.sequence_number - request.first_unanswered),
      .type = type};
}

}  // namespace

WritePath::WritePath(const Dependencies& dependencies)
    : pool_(dependencies.pool),
      state_(dependencies.state),
      ring_(state_.get_ring()),
      sessions_(dependencies.sessions),
      arbiter_(dependencies.arbiter),
      writer_(dependencies.writer),
      space_(dependencies.space),
      cipher_(dependencies.cipher),
      replies_(dependencies.replies),
      exports_(dependencies.exports),
      protection_(dependencies.protection),
      comparisons_(dependencies.comparisons),
      retries_(dependencies.retries),
      persistent_reservations_(dependencies.persistent_reservations),
      parameters_{.epoch = dependencies.epoch, .key = dependencies.key} {}

const std::shared_ptr<const WriteParameters>& WritePath::get_write_parameters() {
  if (!published_parameters_ || parameters_.algorithm != ring_.get_sector_checksum()) {
    parameters_.algorithm = ring_.get_sector_checksum();
    published_parameters_ = std::make_shared<const WriteParameters>(parameters_);
  }
  return published_parameters_;
}

void WritePath::publish_lineage(const Volume& volume) {
  if (parameters_.get_format(volume.id()).lineage_id == volume.lineage_id()) return;
  // Deleted volumes are pruned before the table grows.
  if (parameters_.lineage_ids.size() >= lineage_pruning_threshold_) {
    absl::erase_if(parameters_.lineage_ids, [this](const auto& entry) {
      return state_.get_catalog().find_by_id(entry.first) == nullptr;
    });
    lineage_pruning_threshold_ = 2 * (parameters_.lineage_ids.size() + 1);
  }
  parameters_.lineage_ids[volume.id()] = volume.lineage_id();
  published_parameters_.reset();
}

bool WritePath::try_answer_without_record(const RequestContext& context) {
  const HostRequest& request = context.request;
  const bool is_relayed =
      is_persistent_reservation_request(request.opcode) && !context.is_from_stock_host;
  if (request.opcode == HostOpcode::kOpenSession || is_relayed) return false;
  const HostSessionTable& sessions = state_.get_sessions();
  if (context.is_from_stock_host && sessions.check_session(request.client_id)) return false;
  const auto original = sessions.find_result(request.client_id, request.sequence_number);
  if (!original) {
    replies_.send_read_reply(context, forward_error(original), ring_.get_head().offset);
    return true;
  }
  if (const Status status = sessions_.get_bindings().check_connection(context); !status) {
    replies_.send_binding_error(context, status.error());
    return true;
  }
  const std::optional<ErrorCode> code = *original;
  if (!code) return false;
  record_probe("write.duplicate");
  ++duplicate_count_;
  acknowledge_after_commit(context, code == ErrorCode::kOk
                                        ? Status()
                                        : make_error(*code, "{}", describe_error_code(*code)));
  return true;
}

AdmissionResult WritePath::try_execute(const RequestContext& context,
                                       const RequestPayload& request_payload) {
  const HostOpcode opcode = context.request.opcode;
  const ByteSpan payload = request_payload.get_bytes();
  if (const auto& prepared = request_payload.get_prepared_write();
      prepared && prepared->get_format().epoch != parameters_.epoch) {
    replies_.send_immediate_reply(
        context, make_error(ErrorCode::kUnavailable, "request {} arrived in epoch {}; resend it",
                            context.request.sequence_number, prepared->get_format().epoch));
    return AdmissionResult::kAdmitted;
  }
  if (!has_journal_space(context, payload) ||
      (sessions_.begin_writer_rules() && !has_journal_space(context, payload))) {
    record_probe("write.journal_full");
    return AdmissionResult::kPoolMustWait;
  }
  if (opcode == HostOpcode::kOpenSession) {
    sessions_.open_session(context, payload);
    return AdmissionResult::kAdmitted;
  }
  if (is_persistent_reservation_request(opcode)) {
    persistent_reservations_.execute_request(context, payload);
    return AdmissionResult::kAdmitted;
  }
  if (sessions_.get_bindings().record_change(context.request) &&
      !has_journal_space(context, payload)) {
    return AdmissionResult::kPoolMustWait;
  }
  return opcode == HostOpcode::kCommand ? try_execute_command(context, payload)
                                        : try_execute_write(context, request_payload);
}

AdmissionResult WritePath::try_execute_write(const RequestContext& context,
                                             const RequestPayload& request_payload) {
  const ByteSpan payload = request_payload.get_bytes();
  // 1. Check the persistent reservation, the writer, the range and the pool's space.
  const HostRequest& request = context.request;
  if (const Status status = persistent_reservations_.check_write(context); !status) {
    refuse_request(context, status.error());
    return AdmissionResult::kAdmitted;
  }
  const AccessControl& access = state_.get_access();
  Status permission =
      access.check_write(request.client_id, request.sequence_number, request.volume_id);
  if (!permission && permission.error().code == ErrorCode::kReservationConflict) {
    if (const auto result = arbitrate_claim(context, request.volume_id, payload)) return *result;
    permission = access.check_write(request.client_id, request.sequence_number, request.volume_id);
  }
  const auto volume = permission ? state_.get_catalog().check_write_range(
                                       request.volume_id, request.offset, request.length)
                                 : forward_error(permission);
  if (volume && try_refuse_gateway_write(context)) return AdmissionResult::kAdmitted;
  if (volume && comparisons_.is_range_locked(context)) {
    record_probe("write.waits_for_comparison");
    return AdmissionResult::kFlowMustWait;
  }
  RecordHeader header = make_record_header(
      state_, request, has_write_data(request.opcode) ? RecordType::kWrite : RecordType::kZero);
  header.volume_id = request.volume_id;
  header.volume_offset = request.offset;
  header.length = request.length;
  std::optional<proto::AppliedComparison> comparison;
  if (volume && retries_.is_tracked(context)) {
    comparison = retries_.describe_request(context, header.sequence_number, **volume, payload);
    if (const auto result = check_retry(context, *comparison)) return *result;
  }
  if (volume && request.opcode == HostOpcode::kCompareAndWrite) {
    if (const auto result = compare_range(context, **volume, payload, comparison)) return *result;
  }
  const auto space = volume ? space_.try_allocate(header) : forward_error(volume);
  if (!space) {
    refuse_request(context, space.error());
    return AdmissionResult::kAdmitted;
  }
  if (*space != AdmissionResult::kAdmitted) return *space;
  if (comparison) retries_.append_entry(context, *comparison, /*is_applied=*/true);
  if (access.get_claims().is_new_writer(request.volume_id, request.client_id)) {
    audit_change(context, fmt::format("attach {} by writing", (*volume)->name()));
  }
  exports_.record_write(request);
  arbiter_.record_gateway_write(request);

  // 2. Append the record. It is sent to the partner at the end of this event loop iteration.
  Status status = append_write(header, **volume, request_payload);

  // 3. Acknowledge the write once its record is in both journals, or in the disk log.
  acknowledge_after_commit(context, std::move(status));
  writer_.finish_request();
  return AdmissionResult::kAdmitted;
}

bool WritePath::try_refuse_gateway_write(const RequestContext& context) {
  const Status status = arbiter_.check_gateway_write(context.request);
  if (status) return false;
  if (status.error().is_retryable()) {
    replies_.send_immediate_reply(context, forward_error(status));
  } else {
    refuse_request(context, status.error());
  }
  return true;
}

Status WritePath::append_write(const RecordHeader& header, const Volume& volume,
                               const RequestPayload& request_payload) {
  const std::optional<PreparedWrite>& prepared = request_payload.get_prepared_write();
  const PreparedWrite::Format format{parameters_.epoch, volume.lineage_id(),
                                     ring_.get_sector_checksum()};
  if (prepared && prepared->get_format() == format) {
    record_probe("write.prepared");
    return writer_.append_record(
        header,
        [&](MutableByteSpan destination) {
          copy_bypassing_caches(destination, prepared->get_ciphertext());
        },
        prepared->get_sector_checksums());
  }
  Bytes decrypted;
  if (prepared) {
    record_probe("write.prepared_again");
    decrypted = prepared->decrypt_data(cipher_, header.volume_offset);
    publish_lineage(volume);
  }
  // The new data of a kCompareAndWrite follows its expected data.
  const ByteSpan plaintext =
      prepared ? decrypted : request_payload.get_bytes().last(header.get_payload_size());
  return writer_.append_record(header, [&](MutableByteSpan ciphertext) {
    cipher_.encrypt_sectors(volume.lineage_id(), header.volume_offset, plaintext, ciphertext);
  });
}

std::optional<AdmissionResult> WritePath::compare_range(
    const RequestContext& context, const Volume& volume, ByteSpan payload,
    const std::optional<proto::AppliedComparison>& comparison) {
  auto outcome = comparisons_.compare_range(context, volume, payload.first(context.request.length));
  if (!outcome) return AdmissionResult::kFlowMustWait;
  if (*outcome && !**outcome) return std::nullopt;
  if (*outcome && comparison && retries_.may_be_retry(context, *comparison)) {
    refuse_retry(context, *comparison);
    return AdmissionResult::kAdmitted;
  }
  comparisons_.unlock_range(context);
  replies_.send_read_reply(
      context, *outcome ? Result<ByteSpan>(view_struct_bytes(***outcome)) : forward_error(*outcome),
      ring_.get_head().offset);
  return AdmissionResult::kAdmitted;
}

std::optional<AdmissionResult> WritePath::check_retry(const RequestContext& context,
                                                      const proto::AppliedComparison& comparison) {
  switch (retries_.check_request(context, comparison)) {
    case RetryGuard::Verdict::kExecute:
      return std::nullopt;
    case RetryGuard::Verdict::kWait:
      return AdmissionResult::kFlowMustWait;
    case RetryGuard::Verdict::kRefuse:
      refuse_retry(context, comparison);
      break;
  }
  return AdmissionResult::kAdmitted;
}

void WritePath::refuse_retry(const RequestContext& context,
                             const proto::AppliedComparison& comparison) {
  retries_.append_entry(context, comparison, /*is_applied=*/false);
  acknowledge_after_commit(
      context, make_error(ErrorCode::kAlreadyExists,
                          "the host may have missed the reply to an equal request at offset {}, so "
                          "this one may be its retry",
                          comparison.offset()));
}

Status WritePath::check_host_command(CredentialId credential_id,
                                     const proto::Command& command) const {
  Status status = check_sender_command(state_, credential_id, command);
  if (status) status = check_feature_level(command);
  if (status) status = exports_.check_command(command);
  if (status) status = protection_.check_command(command);
  if (status) status = check_replica_admission(state_, pool_, credential_id, command);
  if (status) status = check_mapping_limit(state_, pool_.get_pool(), command);
  return status;
}

AdmissionResult WritePath::try_execute_command(const RequestContext& context, ByteSpan payload) {
  const auto host_command = parse_message<proto::Command>(payload);
  if (!host_command) {
    refuse_request(context,
                   {.code = ErrorCode::kInvalidArgument,
                    .message = fmt::format("the payload of {} bytes is not a Command message",
                                           payload.size())});
    return AdmissionResult::kAdmitted;
  }
  Status status = check_host_command(context.credential_id, *host_command);
  if (status && !writer_.has_generation_for(*host_command)) {
    record_probe("command.waits_for_generation");
    return AdmissionResult::kFlowMustWait;
  }
  if (status && exceeds_discardable_luns(state_, *host_command)) {
    if (state_.get_generations().size() == 1) writer_.seal_generation();
    return AdmissionResult::kFlowMustWait;
  }
  const auto space = status
                         ? space_.try_admit_command({0, context.request.client_id}, *host_command)
                         : forward_error(status);
  if (!space) {
    refuse_request(context, space.error());
    return AdmissionResult::kAdmitted;
  }
  if (*space != AdmissionResult::kAdmitted) return *space;
  if (!protection_.try_purge_for_entries(*host_command) || !has_journal_space(context, payload)) {
    return AdmissionResult::kFlowMustWait;
  }
  if (const auto& attach = host_command->access().attach_volume();
      host_command->access().has_attach_volume() && !attach.is_forced() &&
      !attach.is_resumption()) {
    if (const auto result = arbitrate_claim(context, attach.volume_id(), payload)) return *result;
  }
  arbiter_.record_ending_sessions(*host_command, context.request.client_id);
  std::string change = describe_access_change(state_, *host_command, context.request.client_id);
  update_max_entry_count();
  proto::JournalCommand command;
  *command.mutable_host_command() = *host_command;
  protection_.stamp_command(command);
  status = writer_.append_command(make_record_header(state_, context.request, RecordType::kCommand),
                                  command);
  if (status && !change.empty()) audit_change(context, std::move(change));
  if (status) exports_.record_command(*host_command, context.request.client_id);
  if (status) space_.record_command(*host_command);
  if (status) protection_.record_command(*host_command);
  acknowledge_after_commit(context, status);
  return AdmissionResult::kAdmitted;
}

Status WritePath::check_feature_level(const proto::Command& command) const {
  if (!command.has_delete_snapshot() || writer_.has_feature(Feature::kSnapshotGroups)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "pool {} deletes several snapshots at once only from feature level {}; upgrade "
                    "both of its controllers",
                    pool_.get_pool().name, get_required_level(Feature::kSnapshotGroups));
}

void WritePath::update_max_entry_count() {
  const size_t max_entry_count = compute_max_entry_count(pool_.get_pool().capacity_bytes);
  if (!writer_.has_feature(Feature::kLargeCatalog) ||
      state_.get_catalog().get_max_entry_count() == max_entry_count)
    return;
  proto::JournalCommand command;
  command.set_max_entry_count(max_entry_count);
  PAIRSTORE_CHECK(writer_.append_command({}, command));
}

std::optional<AdmissionResult> WritePath::arbitrate_claim(const RequestContext& context,
                                                          VolumeId volume_id, ByteSpan payload) {
  const Result<bool> is_replaced = arbiter_.arbitrate_claim(context.request.client_id, volume_id);
  if (!is_replaced) {
    refuse_request(context, is_replaced.error());
    return AdmissionResult::kAdmitted;
  }
  if (!*is_replaced) return std::nullopt;
  audit_change(context, fmt::format("attach {}, taking it from an earlier boot",
                                    state_.get_catalog().find_by_id(volume_id)->name()));
  if (has_journal_space(context, payload)) return std::nullopt;
  return AdmissionResult::kPoolMustWait;
}

bool WritePath::is_for_deletion(const RequestContext& context, ByteSpan payload) {
  if (context.credential_id != kAdministratorCredentialId) return false;
  if (context.request.opcode == HostOpcode::kOpenSession) return true;
  if (context.request.opcode != HostOpcode::kCommand) return false;
  const auto command = parse_message<proto::Command>(payload);
  return command && (command->has_delete_volume() || command->has_delete_snapshot() ||
                     command->protection().has_purge_volumes());
}

bool WritePath::has_journal_space(const RequestContext& context, ByteSpan payload) const {
  const HostOpcode opcode = context.request.opcode;
  // A record before a command can move the command's record past the end of the ring.
  if (opcode == HostOpcode::kChangePersistentReservation) {
    return writer_.has_space(2 * (payload.size() + PersistentReservationHandler::kMaxSenderSize));
  }
  if (retries_.is_tracked(context)) {
    return writer_.has_space(payload.size() + RetryGuard::kMaxRecordBytes);
  }
  return writer_.has_space(has_write_data(opcode) ? payload.size() : 2 * payload.size(),
                           is_for_deletion(context, payload));
}

void WritePath::audit_change(const RequestContext& context, std::string action) const {
  record_audit_event(
      {.pool_name = pool_.get_pool().name,
       .user_name = std::string(state_.get_access().get_host_name(context.credential_id)),
       .action = std::move(action)});
}

void WritePath::refuse_request(const RequestContext& context, const Error& error) {
  RecordHeader header = make_record_header(state_, context.request, RecordType::kRefusal);
  header.status = error.code;
  std::ignore = writer_.append_record(header, [](MutableByteSpan /*payload*/) {});
  acknowledge_after_commit(context, std::unexpected(error));
}

void WritePath::acknowledge_after_commit(const RequestContext& context, Status status) {
  comparisons_.unlock_range(context);
  replies_.send_after_commit(context, std::move(status), ring_.get_head().offset);
}

}  // namespace pairstore
