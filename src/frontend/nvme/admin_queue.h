#pragma once

#include <set>

#include "frontend/nvme/admin_pages.h"
#include "frontend/nvme/host_access.h"
#include "frontend/nvme/persistent_reservation_commands.h"
#include "frontend/nvme/queue_connection.h"
#include "frontend/nvme/subsystem.h"

namespace pairstore::nvme {

// The properties, admin commands and asynchronous events of one association.
class AdminQueue {
 public:
  struct Options {
    uint16_t controller_id;
    bool is_discovery;
    SubsystemName subsystem;
    uint32_t keep_alive_timeout_ms;
    std::string host_nqn;
    std::string host_identifier;
  };

  AdminQueue(const Subsystem& subsystem, QueueConnection& connection,
             const HostStatistics& statistics, Options options)
      : subsystem_(subsystem),
        connection_(connection),
        statistics_(statistics),
        options_(std::move(options)),
        is_own_subsystem_(options_.subsystem == subsystem.get_name()) {}

  void handle_command(const Command& command);
  // Reports the differences to the host. Returns false if it must reconnect to get that many.
  // has_io_queues tells whether commands that the host has sent earlier can still arrive.
  [[nodiscard]] bool set_namespaces(const SharedMappedVolumes& volumes, bool has_io_queues);
  // Linux misses the activation of a namespace that it is just adding, so this reports it again.
  void repeat_activation_event();
  // Reports the change if must_report, or if the host has read an earlier state.
  void set_ana_state(AnaState state, bool must_report);
  // Makes the host repeat each Identify that was refused, once it can succeed.
  void report_unidentified_namespaces();
  // Executes the Identify commands that waited for PoolPort::has_stalled_recently().
  void retry_delayed_commands();
  // Completes the Identify commands that await HostOpcode::kConfirmState.
  void release_unconfirmed_pages(bool is_confirmed);
  // Reports entries that the host has not read.
  void update_discovery_log();
  void report_reservation_event(uint32_t namespace_id, PersistentReservationEvent::Kind kind);

  // Returns the volume to which the pool applies an I/O command, or the status of the command.
  [[nodiscard]] std::expected<VolumeId, StatusCode> find_volume(uint32_t namespace_id) const;
  [[nodiscard]] const NamespaceMap& get_namespaces() const { return namespaces_; }
  // Removes from volume_ids those in standby whose namespaces the host has added.
  void remove_usable_volumes(std::set<VolumeId>& volume_ids) const;
  // True if a volume has moved here, and the host has not acknowledged that event.
  [[nodiscard]] bool has_unproven_namespace() const { return !unproven_ids_.empty(); }
  [[nodiscard]] const SubsystemName& get_subsystem_name() const { return options_.subsystem; }
  [[nodiscard]] bool is_own_subsystem() const { return is_own_subsystem_; }
  // Returns the status of an I/O command that needs no request to the pool, such as Flush.
  [[nodiscard]] StatusCode check_namespace_access(uint32_t namespace_id) const;
  // True if the host has proved that it received the last report of event. It does so with its next
  // Asynchronous Event Request, because only one may be outstanding.
  [[nodiscard]] bool has_acknowledged(const Event& event) const {
    return ((pending_events_ | unacknowledged_events_) & event.mask) == 0;
  }
  [[nodiscard]] bool is_event_enabled(const Event& event) const {
    return (enabled_events_ & event.mask) != 0;
  }
  [[nodiscard]] const std::string& get_host_identifier() const { return options_.host_identifier; }
  [[nodiscard]] AnaState get_ana_state() const { return ana_state_; }
  // Zero until the host has requested a number of queues.
  [[nodiscard]] uint16_t get_io_queue_count() const { return io_queue_count_; }
  [[nodiscard]] bool is_enabled() const { return (configuration_ & 1U) != 0; }
  [[nodiscard]] bool is_shut_down() const { return (configuration_ & kShutdownRequestMask) != 0; }
  // Zero if the host sends no Keep Alive commands.
  [[nodiscard]] Duration get_keep_alive_timeout() const {
    return std::chrono::milliseconds(options_.keep_alive_timeout_ms);
  }

 private:
  static constexpr uint32_t kShutdownRequestMask = 3U << 14U;

  struct UnconfirmedPage {
    Command command;
    Bytes data;
  };

  void hold_page(const Command& command, Bytes data);
  void release_page(uint64_t sequence_number, bool is_confirmed);
  void report_changed_namespaces(std::set<uint32_t> changed_ids);
  [[nodiscard]] NamespaceMap select_namespaces(const MappedVolumes& volumes) const;
  void record_phase_change(uint32_t namespace_id, const Namespace& volume, bool has_io_queues);
  // Returns true if the log has changed.
  bool refresh_discovery_log();
  Response execute_command(const Command& command);
  [[nodiscard]] Response get_property(const Command& command) const;
  Response set_property(const Command& command);
  void reset_controller();
  Response get_identify_page(const Command& command);
  Response get_log_page(const Command& command);
  std::optional<Bytes> read_log(const Command& command);
  [[nodiscard]] bool must_announce_tls() const;
  Response access_feature(const Command& command);
  Response access_queue_count(const Command& command);
  Response access_reservation_feature(const Command& command);
  void report_event(const Event& event);
  void send_pending_event();

  const Subsystem& subsystem_;
  QueueConnection& connection_;
  const HostStatistics& statistics_;
  Options options_;
  bool is_own_subsystem_;
  uint32_t configuration_ = 0;
  uint16_t io_queue_count_ = 0;
  AnaState ana_state_ = AnaState::kInaccessible;
  uint64_t ana_change_count_ = 1;
  bool has_read_ana_log_ = false;
  // The discovery log that the host has last read or been told of.
  std::optional<DiscoveredSubsystems> discovered_subsystems_;
  uint64_t discovery_generation_ = 0;
  NamespaceMap namespaces_;
  SharedMappedVolumes volumes_;       // The source of namespaces_.
  uint32_t max_namespace_count_ = 0;  // MNAN, once the host has read it.
  std::set<uint32_t> changed_ids_;
  std::set<uint32_t> unidentified_ids_;                 // Identify was refused for these.
  std::map<uint32_t, TimePoint> identification_times_;  // Of the namespaces in standby.
  // See has_unproven_namespace(). Their I/O may be older than writes in the move's source.
  std::set<uint32_t> unproven_ids_;
  std::optional<TimePoint> activation_time_;  // Until its event has been repeated.
  std::unique_ptr<RequestChannel> confirmation_channel_;
  std::map<uint64_t, UnconfirmedPage> unconfirmed_pages_;  // By sequence number.
  uint64_t confirmation_count_ = 0;
  std::vector<Command> delayed_commands_;
  ReservationLog reservation_log_;
  std::optional<uint16_t> event_command_id_;
  // Unions of Event::mask.
  uint32_t enabled_events_ = 0;
  uint32_t pending_events_ = 0;
  uint32_t unacknowledged_events_ = 0;
};

}  // namespace pairstore::nvme
