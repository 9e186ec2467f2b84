#pragma once

#include <set>

#include "frontend/nvme/host_access.h"
#include "frontend/nvme/queue_connection.h"
#include "frontend/nvme/subsystem.h"

namespace pairstore::nvme {

// The properties, admin commands and asynchronous events of one association.
class AdminQueue {
 public:
  struct Options {
    uint16_t controller_id;
    bool is_discovery;
    uint32_t keep_alive_timeout_ms;
  };

  AdminQueue(const Subsystem& subsystem, QueueConnection& connection, const Options& options)
      : subsystem_(subsystem), connection_(connection), options_(options) {}

  void handle_command(const Command& command);
  // Reports the differences to the host.
  void set_namespaces(NamespaceMap namespaces);
  void report_event(const Event& event);

  // Returns the status of an I/O command that needs no request to the pool, such as Flush.
  [[nodiscard]] StatusCode check_namespace_access(uint32_t namespace_id) const;
  // True if the host has proved that it received the last report of event. It does so with its next
  // Asynchronous Event Request, because only one may be outstanding.
  [[nodiscard]] bool has_acknowledged(const Event& event) const {
    return ((pending_events_ | unacknowledged_events_) & event.mask) == 0;
  }
  [[nodiscard]] bool is_enabled() const { return (configuration_ & 1U) != 0; }
  [[nodiscard]] bool is_shut_down() const { return (configuration_ & kShutdownRequestMask) != 0; }
  // Zero if the host sends no Keep Alive commands.
  [[nodiscard]] Duration get_keep_alive_timeout() const {
    return std::chrono::milliseconds(options_.keep_alive_timeout_ms);
  }

 private:
  static constexpr uint32_t kShutdownRequestMask = 3U << 14U;

  Response execute_command(const Command& command);
  [[nodiscard]] Response get_property(const Command& command) const;
  Response set_property(const Command& command);
  Response get_identify_page(const Command& command);
  Response get_log_page(const Command& command);
  std::optional<Bytes> read_log(const Command& command);
  Response access_feature(const Command& command);
  void send_pending_event();

  const Subsystem& subsystem_;
  QueueConnection& connection_;
  Options options_;
  uint32_t configuration_ = 0;
  NamespaceMap namespaces_;
  std::set<VolumeId> changed_ids_;
  std::set<VolumeId> unidentified_ids_;  // Identify was refused for these.
  std::optional<uint16_t> event_command_id_;
  // Unions of Event::mask.
  uint32_t enabled_events_ = 0;
  uint32_t pending_events_ = 0;
  uint32_t unacknowledged_events_ = 0;
};

}  // namespace pairstore::nvme
