#include "frontend/scsi/persistent_reservation_commands.h"

#include "frontend/scsi/nexus.h"
#include "protocol/frame.h"

namespace pairstore::scsi {
namespace {

using Reservation = proto::PersistentReservation;
using ReservationCommand = proto::PersistentReservationCommand;

// Indexed by Reservation::Type. The upper half is the scope, which must be the logical unit.
constexpr std::array<uint8_t, 7> kTypeCodes{0, 1, 3, 5, 6, 7, 8};

uint8_t get_reservation_action(const Task& task) { return task.get_cdb().get_byte(1) & 0x1fU; }

// SPC-4 makes both commands conflict with any RESERVE(6), also with the sender's own. The
// reservation of a unit in standby is in another pool.
bool refuse_if_unavailable(Task& task, const LogicalUnit& unit) {
  if (unit.volume.is_standby()) {
    task.complete(task.get_nexus().check_access_state(unit).value());
    return true;
  }
  if (!task.get_nexus().get_port().is_reserved(task.get_volume_id())) return false;
  task.complete({.status = StatusCode::kReservationConflict});
  return true;
}

void fetch_reservation(Task& task, Callback<const Reservation&> on_success) {
  ReservationCommand command;
  command.set_volume_id(task.get_volume_id());
  task.submit_step({.opcode = HostOpcode::kReadPersistentReservation},
                   view_as_bytes(command.SerializeAsString()),
                   [on_success = std::move(on_success)](ByteSpan reply) mutable {
                     on_success(parse_message<Reservation>(reply).value_or(Reservation()));
                   });
}

DataBuilder build_transport_id(const proto::Registrant& registrant) {
  constexpr uint8_t kIscsiPortFormat = 0x45;
  constexpr uint8_t kNoSpecificProtocol = 0x0f;
  constexpr size_t kMinSize = 24;
  std::string name = registrant.initiator_port_name();
  if (name.empty()) return DataBuilder(kMinSize).set_field(0, 1, kNoSpecificProtocol);
  name.resize(std::max<size_t>(align_up(name.size() + 1, 4), kMinSize - 4));
  DataBuilder id(4);
  return id.set_field(0, 1, kIscsiPortFormat)
      .append_data(view_as_bytes(name))
      .set_length_field(2, 2);
}

DataBuilder build_full_status(const Reservation::Registration& registration,
                              Reservation::Type type) {
  DataBuilder descriptor(24);
  descriptor.set_field(0, 8, registration.key());
  if (registration.is_holder())
    descriptor.set_field(12, 1, 1).set_field(13, 1, kTypeCodes.at(type));
  descriptor.set_field(18, 2, registration.registrant().target_port_id());
  descriptor.append_data(build_transport_id(registration.registrant()).get_bytes());
  return descriptor.set_length_field(20, 4);
}

DataBuilder build_reservation_reply(uint8_t action, const Reservation& reservation) {
  enum Action : uint8_t { kReadKeys, kReadReservation, kReportCapabilities, kReadFullStatus };
  DataBuilder reply(8);
  if (action == kReportCapabilities) {
    // PTPL_C; TMV, TEST UNIT READY is allowed, and PTPL_A; all six types.
    return reply.set_field(0, 2, 8).set_field(2, 2, 0x0191).set_field(4, 2, 0xea01);
  }
  const Reservation::Type type = reservation.type();
  for (const Reservation::Registration& registration : reservation.registrations()) {
    if (action == kReadKeys) reply.append_field(8, registration.key());
    if (action == kReadFullStatus) {
      reply.append_data(build_full_status(registration, type).get_bytes());
    }
    if (action == kReadReservation && registration.is_holder()) {
      reply.set_field(8, 8, is_held_by_all_registrants(type) ? 0 : registration.key());
      reply.set_field(21, 1, kTypeCodes.at(type)).set_field(22, 2, 0);
    }
  }
  return reply.set_field(0, 4, reservation.generation()).set_length_field(4, 4);
}

Response translate_change_error(const ReservationCommand& command, const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return command.type() == Reservation::NONE
                 ? make_invalid_field_response(2)
                 : make_sense_response(SenseCode::kInvalidParameterField);
    case ErrorCode::kFailedPrecondition:
      return make_sense_response(SenseCode::kInvalidRelease);
    case ErrorCode::kLimitExceeded:
      return make_sense_response(SenseCode::kNoRegistrationResources);
    default:
      return translate_error(error);
  }
}

// The command applies only to the state that was read for it. So if it is delayed between the
// controllers until its host has retried it, it has no effect.
void submit_change(Task& task, ReservationCommand command) {
  fetch_reservation(task, [&task, command = std::move(command)](const Reservation& state) mutable {
    command.set_expected_change_count(state.change_count());
    task.submit_fallible_step({.opcode = HostOpcode::kChangePersistentReservation},
                              view_as_bytes(command.SerializeAsString()),
                              [&task, command](const Result<ByteSpan>& result) {
                                if (result) {
                                  task.complete();
                                } else if (result.error().code == ErrorCode::kStaleRequest) {
                                  submit_change(task, command);
                                } else {
                                  task.complete(translate_change_error(command, result.error()));
                                }
                              });
  });
}

}  // namespace

void read_persistent_reservation(Task& task, LogicalUnit& unit, ByteSpan /*data*/) {
  if (refuse_if_unavailable(task, unit)) return;
  fetch_reservation(task, [&task](const Reservation& reservation) {
    task.complete(build_reservation_reply(get_reservation_action(task), reservation),
                  task.get_cdb().get_field(7, 2));
  });
}

void change_persistent_reservation(Task& task, LogicalUnit& unit, ByteSpan data) {
  constexpr size_t kListSize = 24;
  constexpr uint8_t kRegisterAndIgnoreKey = 6;
  constexpr uint8_t kSpecifyPortsFlag = 0x08;
  constexpr uint8_t kAllPortsFlag = 0x04;
  if (refuse_if_unavailable(task, unit)) return;
  const Cdb& cdb = task.get_cdb();
  const uint64_t list_size = cdb.get_field(5, 4);
  task.set_data_out_size(list_size);
  if (list_size < kListSize || data.size() < kListSize) {
    task.complete(SenseCode::kParameterListLengthError);
    return;
  }
  ReservationCommand command;
  const uint8_t action = get_reservation_action(task);
  command.set_ignores_key(action == kRegisterAndIgnoreKey);
  // The other service actions have the same values.
  if (!command.ignores_key()) command.set_action(static_cast<ReservationCommand::Action>(action));
  // APTPL is ignored, because every registration persists.
  const uint64_t flags = read_big_endian(data, 20, 1);
  if ((flags & kSpecifyPortsFlag) != 0 ||
      ((flags & kAllPortsFlag) != 0 && command.action() == ReservationCommand::REGISTER)) {
    task.complete(SenseCode::kInvalidParameterField);
    return;
  }
  if (list_size != kListSize) {
    task.complete(SenseCode::kParameterListLengthError);
    return;
  }
  const auto type_index = std::ranges::find(kTypeCodes, cdb.get_byte(2)) - kTypeCodes.begin();
  command.set_type(static_cast<Reservation::Type>(type_index % std::ssize(kTypeCodes)));
  command.set_volume_id(unit.volume_id);
  *command.mutable_sender() = task.get_nexus().get_registrant();
  command.set_key(read_big_endian(data, 0, 8));
  command.set_action_key(read_big_endian(data, 8, 8));
  submit_change(task, std::move(command));
}

}  // namespace pairstore::scsi
