#pragma once

#include "frontend/host_front_end.h"
#include "ha/ownership.h"

namespace pairstore {

// Returns a mask with bit i set if disk i of the shelf works.
uint64_t get_reachable_disks(const std::optional<proto::ShelfState>& state);

// Decides when a serving owner may, and when it should, give its pool to the partner.
class HandoverPolicy {
 public:
  HandoverPolicy(const NodeContext& node, const HostFrontEnd& hosts) : node_(node), hosts_(hosts) {}

  void handle_serving_start();
  void handle_handover();

  // Fails with the veto against a planned takeover or giveback. It is retryable if it can clear
  // without an operator.
  [[nodiscard]] Status check_vetoes(Ownership& ownership, bool ignores_host_paths = false) const;
  // Returns a retryable error if a later handover would pause the hosts less. For handovers that
  // are not urgent.
  [[nodiscard]] Status check_timing(Ownership& ownership, bool ignores_host_paths = false) const;
  // Returns why the pool should be handed over without an operator. Call every heartbeat_interval.
  std::optional<std::string> find_handover_reason(Ownership& ownership);
  // True if the owner has lost its shelves, and the partner can take the pool if the owner stops.
  // Call every heartbeat_interval.
  bool should_abandon_pool(Ownership& ownership);

 private:
  [[nodiscard]] Status check_partner(Ownership& ownership) const;
  [[nodiscard]] Status check_host_paths() const;
  // Returns a shelf that the owner does not reach, and without which it cannot read all stripes.
  [[nodiscard]] std::optional<size_t> find_unreachable_required_shelf(Ownership& ownership) const;
  // A handover discards the running checkpoint. Fails if hosts would then wait for journal space.
  [[nodiscard]] Status check_checkpoint(Ownership& ownership) const;

  // Tracks for how long a condition has held without interruption. A hang of this process is one,
  // because the condition was not observed then and may be its consequence.
  class ConditionTimer {
   public:
    Duration update(bool condition, const NodeContext& node);

   private:
    bool is_active_ = false;
    TimePoint start_time_;
    TimePoint update_time_;
  };

  const NodeContext& node_;
  const HostFrontEnd& hosts_;
  ConditionTimer without_veto_;
  ConditionTimer without_hosts_;
  ConditionTimer without_shelves_;
  ConditionTimer without_data_shelves_;
  ConditionTimer with_stalled_host_;
  int giveback_backoff_factor_ = 1;
  std::optional<TimePoint> last_giveback_time_;
};

}  // namespace pairstore
