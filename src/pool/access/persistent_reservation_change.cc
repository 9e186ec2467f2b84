#include "pool/access/persistent_reservation_change.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

namespace pairstore {
namespace {

bool is_same_initiator(const proto::Registrant& first, const proto::Registrant& second) {
  return first.host_name() == second.host_name() &&
         first.host_registration_id() == second.host_registration_id() &&
         first.initiator_id() == second.initiator_id();
}

bool is_same_registrant(const proto::Registrant& first, const proto::Registrant& second) {
  return is_same_initiator(first, second) &&
         first.initiator_port_name() == second.initiator_port_name() &&
         first.target_port_id() == second.target_port_id();
}

// Applies one command to a copy of a reservation.
class ReservationEditor {
 public:
  using Command = proto::PersistentReservationCommand;
  using Reservation = proto::PersistentReservation;
  using Registration = Reservation::Registration;
  using EventKind = PersistentReservationEvent::Kind;

  ReservationEditor(const Reservation& reservation, const Command& command)
      : command_(command), change_{.reservation = reservation} {}

  Status apply_command() {
    adopt_moved_registration();
    if (command_.action() == Command::REGISTER) return register_key();
    if (Status status = check_key(/*ignores_key=*/false); !status) return status;
    switch (command_.action()) {
      case Command::RESERVE:
        return acquire_reservation();
      case Command::RELEASE:
        return release_reservation();
      case Command::CLEAR:
        clear_registrations();
        return {};
      case Command::PREEMPT:
      case Command::PREEMPT_AND_ABORT:
        return preempt_key();
      default:
        return make_error(ErrorCode::kInvalidArgument, "action {} is unknown",
                          static_cast<int>(command_.action()));
    }
  }

  void clear_registrations() {
    notify_others(EventKind::kReservationPreempted);
    state_.clear_registrations();
    set_type(Reservation::NONE);
    count_change(/*is_new_generation=*/true);
  }

  PersistentReservationChange take_change() { return std::move(change_); }

 private:
  // After a move, the initiator has other I_T nexuses than those on which it has registered.
  void adopt_moved_registration() {
    const Registration* own = find_sender();
    if (own != nullptr && !own->registrant().has_moved()) return;
    const bool is_registration = command_.action() == Command::REGISTER;
    const auto is_adoptable = [&](const Registration& other) {
      if (own != nullptr) return &other == own;
      return other.registrant().has_moved() &&
             is_same_initiator(other.registrant(), command_.sender()) &&
             (other.key() == command_.key() || (is_registration && command_.ignores_key()));
    };
    Registration* adopted = nullptr;
    for (Registration& other : *state_.mutable_registrations()) {
      if (is_adoptable(other) && (adopted == nullptr || other.is_holder())) adopted = &other;
    }
    if (adopted != nullptr) *adopted->mutable_registrant() = command_.sender();
  }

  Status register_key() {
    Registration* own = find_sender();
    const bool is_repetition =
        own != nullptr && command_.accepts_same_key() && own->key() == command_.action_key();
    const bool is_first = own == nullptr && !command_.requires_registration() &&
                          (command_.ignores_key() || command_.key() == 0);
    if (!is_repetition && !is_first) {
      if (Status status = check_key(command_.ignores_key()); !status) return status;
    }
    if (own == nullptr && command_.action_key() == 0) return {};
    count_change(/*is_new_generation=*/true);
    if (command_.action_key() == 0) {
      if (own->is_holder() && !is_held_by_all_registrants(state_.type())) end_reservation();
      remove_registrations([this](const Registration& other) { return is_sender(other); });
      return {};
    }
    const bool is_new = own == nullptr;
    if (is_new) own = state_.add_registrations();
    *own->mutable_registrant() = command_.sender();
    own->set_key(command_.action_key());
    if (is_held_by_all_registrants(state_.type())) own->set_is_holder(true);
    const size_t max_size = command_.has_guaranteed_count() &&
                                    state_.registrations_size() <= kGuaranteedRegistrationCount
                                ? kMaxGuaranteedReservationSize
                                : kMaxPersistentReservationSize;
    if (!is_new || state_.ByteSizeLong() <= max_size) return {};
    return make_error(ErrorCode::kLimitExceeded, "{} registrations exceed the limit of {} bytes",
                      state_.registrations_size(), max_size);
  }

  Status acquire_reservation() {
    if (Status status = check_type(); !status) return status;
    if (state_.type() == Reservation::NONE) {
      set_type(command_.type());
      count_change(/*is_new_generation=*/false);
    }
    if (is_path_of_holder() && state_.type() == command_.type()) return {};
    return make_error(ErrorCode::kReservationConflict,
                      "the volume has a persistent reservation of type {} already",
                      format_reservation_type(state_.type()));
  }

  Status release_reservation() {
    if (!is_path_of_holder()) return {};
    if (state_.type() != command_.type()) {
      return make_error(
          ErrorCode::kFailedPrecondition, "the persistent reservation has type {}, not {}",
          format_reservation_type(state_.type()), format_reservation_type(command_.type()));
    }
    end_reservation();
    count_change(/*is_new_generation=*/false);
    return {};
  }

  Status preempt_key() {
    const uint64_t key = command_.action_key();
    const Reservation::Type former_type = state_.type();
    const auto has_key = [key](const Registration& other) { return other.key() == key; };
    const bool takes_reservation =
        is_held_by_all_registrants(former_type)
            ? key == 0
            : std::ranges::any_of(state_.registrations(), [&](const Registration& other) {
                return other.is_holder() && has_key(other);
              });
    if (takes_reservation) {
      if (Status status = check_type(); !status) return status;
    } else if (key == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "key 0 preempts only a reservation that all registrants hold");
    } else if (std::ranges::none_of(state_.registrations(), has_key)) {
      return make_error(ErrorCode::kReservationConflict, "key {:#x} is not registered", key);
    }
    const auto is_preempted = [&](const Registration& other) {
      return (key == 0 || has_key(other)) && !(takes_reservation && is_sender(other));
    };
    for (const Registration& other : state_.registrations()) {
      if (is_preempted(other)) notify_registrant(other, EventKind::kRegistrationPreempted);
    }
    remove_registrations(is_preempted);
    if (takes_reservation) {
      set_type(command_.type());
      if (former_type != command_.type()) notify_others(EventKind::kReservationReleased);
    }
    count_change(/*is_new_generation=*/true);
    return {};
  }

  Status check_key(bool ignores_key) {
    const Registration* own = find_sender();
    if (own == nullptr) {
      return make_error(ErrorCode::kReservationConflict, "the sender has registered no key");
    }
    if (ignores_key || own->key() == command_.key()) return {};
    return make_error(ErrorCode::kReservationConflict, "the sender has key {:#x}, not {:#x}",
                      own->key(), command_.key());
  }

  [[nodiscard]] Status check_type() const {
    if (command_.type() != Reservation::NONE && Reservation::Type_IsValid(command_.type())) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument, "reservation type {} is invalid",
                      static_cast<int>(command_.type()));
  }

  [[nodiscard]] bool is_sender(const Registration& registration) const {
    return is_same_registrant(registration.registrant(), command_.sender());
  }

  // True also for the holder's other paths that have its key, because the path that acquired the
  // reservation is down for as long as its controller is. Requires that check_key() has succeeded.
  [[nodiscard]] bool is_path_of_holder() const {
    return std::ranges::any_of(state_.registrations(), [this](const Registration& other) {
      return other.is_holder() && other.key() == command_.key() &&
             is_same_initiator(other.registrant(), command_.sender());
    });
  }

  Registration* find_sender() {
    for (Registration& registration : *state_.mutable_registrations()) {
      if (is_sender(registration)) return &registration;
    }
    return nullptr;
  }

  // Makes the sender the holder, or all registrants, or none.
  void set_type(Reservation::Type type) {
    state_.set_type(type);
    for (Registration& registration : *state_.mutable_registrations()) {
      registration.set_is_holder(is_held_by_all_registrants(type) ||
                                 (type != Reservation::NONE && is_sender(registration)));
    }
  }

  void end_reservation() {
    if (admits_all_registrants(state_.type())) notify_others(EventKind::kReservationReleased);
    set_type(Reservation::NONE);
  }

  void remove_registrations(absl::FunctionRef<bool(const Registration&)> is_removed) {
    auto& registrations = *state_.mutable_registrations();
    registrations.erase(std::remove_if(registrations.begin(), registrations.end(), is_removed),
                        registrations.end());
    if (registrations.empty()) set_type(Reservation::NONE);
  }

  void notify_registrant(const Registration& registration, EventKind kind) {
    if (is_sender(registration)) return;
    change_.events.push_back({.volume_id = command_.volume_id(),
                              .registrant = registration.registrant(),
                              .kind = kind,
                              .aborts_commands = kind == EventKind::kRegistrationPreempted &&
                                                 command_.action() == Command::PREEMPT_AND_ABORT});
  }

  void notify_others(EventKind kind) {
    for (const Registration& other : state_.registrations()) notify_registrant(other, kind);
  }

  void count_change(bool is_new_generation) {
    state_.set_change_count(state_.change_count() + 1);
    if (is_new_generation) state_.set_generation(state_.generation() + 1);
  }

  const Command& command_;
  PersistentReservationChange change_;
  Reservation& state_ = change_.reservation;
};

}  // namespace

Result<PersistentReservationChange> compute_reservation_change(
    const proto::PersistentReservation& reservation,
    const proto::PersistentReservationCommand& command) {
  if (command.has_expected_change_count() &&
      command.expected_change_count() != reservation.change_count()) {
    return make_error(ErrorCode::kStaleRequest, "the reservation's change_count is {}, not {}",
                      reservation.change_count(), command.expected_change_count());
  }
  ReservationEditor editor(reservation, command);
  if (const Status status = editor.apply_command(); !status) return forward_error(status);
  return editor.take_change();
}

PersistentReservationChange compute_reservation_removal(
    const proto::PersistentReservation& reservation, VolumeId volume_id) {
  proto::PersistentReservationCommand command;  // No registrant is its sender.
  command.set_volume_id(volume_id);
  ReservationEditor editor(reservation, command);
  if (!reservation.registrations().empty()) editor.clear_registrations();
  return editor.take_change();
}

}  // namespace pairstore
