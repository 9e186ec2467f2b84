#include "pool/requests/persistent_reservation_handler.h"

#include "base/audit.h"
#include "base/test_hooks.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// False if the command can only lift the restrictions that its own sender has imposed.
bool may_affect_other_hosts(const proto::PersistentReservationCommand& command) {
  return command.action() != proto::PersistentReservationCommand::RELEASE &&
         (command.action() != proto::PersistentReservationCommand::REGISTER ||
          command.action_key() != 0);
}

// A standby of an earlier release states no address.
WriterIdentity get_relayed_sender(const proto::PersistentReservationCommand& command,
                                  const std::string& host_name) {
  if (!command.has_peer_address()) return make_stock_scope(host_name);
  const size_t controller_index = command.sender().target_port_id() == 1 ? 0 : 1;
  return make_stock_identity(host_name, kIscsiInstanceName, command.peer_address(),
                             controller_index);
}

std::string describe_reservation_command(const proto::PersistentReservationCommand& command,
                                         const Volume& volume) {
  return fmt::format(
      "persistent reservation of {}: {} with key {:#x}, action key {:#x} and type {}",
      volume.name(),
      absl::AsciiStrToLower(proto::PersistentReservationCommand::Action_Name(command.action())),
      command.key(), command.action_key(), format_reservation_type(command.type()));
}

}  // namespace

void PersistentReservationHandler::execute_request(const RequestContext& context,
                                                   ByteSpan payload) {
  const auto command = authorize_command(context, payload);
  Status status = command ? Status() : forward_error(command);
  std::string reply;
  if (status && context.request.opcode == HostOpcode::kChangePersistentReservation) {
    const uint64_t former_offset = state_.get_ring().get_head().offset;
    status = change_reservation(*command);
    // A handover answers exactly the requests that have a record.
    if (const uint64_t offset = state_.get_ring().get_head().offset; offset != former_offset) {
      replies_.send_after_commit(context, std::move(status), offset);
      return;
    }
  } else if (status) {
    const PersistentReservationTable& table = state_.get_access().get_persistent_reservations();
    reply = table.get_reservation(command->volume_id()).SerializeAsString();
  }
  replies_.send_read_reply(context,
                           status ? Result<ByteSpan>(view_as_bytes(reply)) : forward_error(status),
                           state_.get_read_barrier_offset());
}

Status PersistentReservationHandler::check_write(const RequestContext& context) const {
  if (is_mutation_enabled("persistent-reservation-write-check")) return {};
  const VolumeId volume_id = context.request.volume_id;
  const InitiatorId initiator_id = get_initiator_id(context);
  // The SCSI port checks the commands of its own sessions.
  if ((!context.is_from_stock_host || initiator_id == kNvmeInitiatorId) && is_unit_reserved_ &&
      is_unit_reserved_(volume_id) &&
      state_.get_access().check_mapping(context.credential_id, volume_id, /*is_write=*/true)) {
    return make_error(ErrorCode::kReservationConflict,
                      "an iSCSI host holds a RESERVE(6) of volume ID {}", volume_id);
  }
  Status status = state_.get_access().check_persistent_reservation(
      context.credential_id, initiator_id, volume_id, /*is_write=*/true);
  const auto preemption = preemption_times_.find({volume_id, context.credential_id, initiator_id});
  if (!status || preemption == preemption_times_.end() ||
      context.arrival_time > preemption->second) {
    return status;
  }
  record_probe("persistent_reservation.aborted_write");
  return make_error(
      ErrorCode::kReservationConflict,
      "the host's registration for volume ID {} was preempted while this write waited", volume_id);
}

Result<proto::PersistentReservationCommand> PersistentReservationHandler::authorize_command(
    const RequestContext& context, ByteSpan payload) const {
  auto command = parse_message<proto::PersistentReservationCommand>(payload);
  if (!command) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the payload of {} bytes is not a PersistentReservationCommand message",
                      payload.size());
  }
  if (!writer_.has_feature(Feature::kPersistentReservations)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} has persistent reservations only from feature level {}; upgrade "
                      "both of its controllers",
                      pool_.get_pool().name, get_required_level(Feature::kPersistentReservations));
  }
  if (context.is_from_stock_host) command->set_credential_id(context.credential_id);
  const AccessControl& access = state_.get_access();
  const CredentialId credential_id = command->credential_id();
  const proto::HostRecord* host = access.get_hosts().find_by_credential(credential_id);
  if (host == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "credential {:016x} is not registered",
                      credential_id);
  }
  const VolumeId volume_id = command->volume_id();
  const bool is_change = context.request.opcode == HostOpcode::kChangePersistentReservation;
  const auto volume = state_.get_catalog().check_read_range(volume_id, 0, kSectorSize);
  Status status =
      volume ? access.check_mapping(credential_id, volume_id, is_change) : forward_error(volume);
  if (status) status = access.check_stock_request(credential_id, volume_id, is_change);
  if (status && is_change && may_affect_other_hosts(*command)) {
    const WriterIdentity relayed_sender = get_relayed_sender(*command, host->name());
    status = access.check_reserver(**volume,
                                   context.is_from_stock_host
                                       ? access.get_writer(context.request.client_id)
                                       : WriterSession{.identity = relayed_sender,
                                                       .first_client_id = UINT64_MAX,
                                                       .peer_address = command->peer_address()});
  }
  if (!status) return forward_error(status);
  command->clear_peer_address();
  command->set_has_guaranteed_count(writer_.has_feature(Feature::kGuaranteedRegistrations));
  command->mutable_sender()->set_host_name(host->name());
  command->mutable_sender()->set_host_registration_id(host->registration_id());
  return std::move(*command);
}

Status PersistentReservationHandler::change_reservation(
    const proto::PersistentReservationCommand& command) {
  const PersistentReservationTable& table = state_.get_access().get_persistent_reservations();
  const proto::PersistentReservation& reservation = table.get_reservation(command.volume_id());
  const auto change = compute_reservation_change(reservation, command);
  if (!change) return forward_error(change);
  if (change->reservation.change_count() == reservation.change_count()) return {};
  proto::JournalCommand record;
  *record.mutable_persistent_reservation() = command;
  const uint64_t first_event_number = table.get_event_count();
  if (Status status = writer_.append_command({}, record); !status) return status;
  remove_obsolete_preemptions();
  for (const PersistentReservationEvent& event : table.list_events(first_event_number)) {
    record_preemption(event);
  }
  record_audit_event({.pool_name = pool_.get_pool().name,
                      .user_name = command.sender().host_name(),
                      .action = describe_reservation_command(
                          command, *state_.get_catalog().find_by_id(command.volume_id()))});
  return {};
}

// Neither volume IDs nor credentials are reused, so no write can match these again.
void PersistentReservationHandler::remove_obsolete_preemptions() {
  std::erase_if(preemption_times_, [this](const auto& entry) {
    const auto& [volume_id, credential_id, initiator_id] = entry.first;
    return state_.get_catalog().find_by_id(volume_id) == nullptr ||
           state_.get_access().get_hosts().find_by_credential(credential_id) == nullptr;
  });
}

void PersistentReservationHandler::record_preemption(const PersistentReservationEvent& event) {
  const proto::HostRecord* host =
      state_.get_access().get_hosts().find_by_name(event.registrant.host_name());
  if (!event.aborts_writes || host == nullptr) return;
  preemption_times_[{event.volume_id, host->credential_id(), event.registrant.initiator_id()}] =
      clock_.get_time();
}

}  // namespace pairstore
