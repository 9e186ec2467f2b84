#pragma once

#include <list>
#include <map>

#include "frontend/pool_port.h"
#include "frontend/scsi/task.h"
#include "runtime/clock.h"

namespace pairstore::scsi {

class Nexus;

// The asymmetric access states of SPC-4.
enum class AccessState : uint8_t { kOptimized = 0x0, kStandby = 0x2, kTransitioning = 0xf };

// One controller's port of a pool's SCSI target device, and what its nexuses share. Each port is
// its own target port group.
class TargetPort {
 public:
  // A port that knows of no owner for this long reports kStandby.
  static constexpr std::chrono::seconds kMaxTransitionTime{60};
  // Below the 5 s after which ESXi aborts a command of its path probe.
  static constexpr Duration kMaxHoldTime = std::chrono::seconds(3);

  struct Options {
    Clock& clock;
    PoolPort& pool;
    size_t controller_index;
    std::function<std::string()> get_device_name;
    std::function<std::string()> get_port_name;
  };

  explicit TargetPort(Options options);

  // Call when this controller starts or stops serving, and periodically. Requires that the pool is
  // not sending a reply.
  void update_access_state();

  [[nodiscard]] AccessState get_access_state() const { return state_; }
  // True at the start of a transition. Hosts poll a transitioning port only every few seconds, so
  // their commands rather wait for its end.
  [[nodiscard]] bool is_holding_commands() const { return is_holding_commands_; }
  // The relative target port identifier. A unit adds its port_group_offset for that of the group.
  [[nodiscard]] uint16_t get_id() const { return options_.controller_index + 1; }
  [[nodiscard]] const Options& get_options() const { return options_; }

  // Aborts the tasks of every nexus for the request's volumes, with TASK ABORTED. It affects no
  // other host unless sender, a nexus of the request's host, has write access to the volume.
  void clear_task_sets(const TaskSetRequest& request, const Nexus& sender, const AbortToken& token);
  void handle_persistent_reservation_event(const PersistentReservationEvent& event);

  // The reservations of RESERVE(6). They end with their nexus, a reset or the epoch, and apply
  // only while that nexus has write access.
  [[nodiscard]] bool is_reserved_by_other(VolumeId volume_id, const Nexus& nexus) const;
  [[nodiscard]] bool is_reserved(VolumeId volume_id) const { return holders_.contains(volume_id); }
  [[nodiscard]] bool has_effective_holder(VolumeId volume_id) const;
  void reserve_unit(VolumeId volume_id, const Nexus& nexus) { holders_[volume_id] = &nexus; }
  void release_unit(VolumeId volume_id) { holders_.erase(volume_id); }

 private:
  friend class Nexus;

  void handle_aborted_task_end();
  void reset_reserved_units(Nexus& nexus);
  void abort_initiator_writes(const PersistentReservationEvent& event);

  Options options_;
  AccessState state_ = AccessState::kTransitioning;
  AccessState last_stable_state_ = AccessState::kStandby;
  bool is_holding_commands_ = false;
  std::optional<TimePoint> transition_start_time_;
  std::list<Nexus*> nexuses_;
  std::map<VolumeId, const Nexus*> holders_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace pairstore::scsi
