#pragma once

#include <set>

#include "frontend/access_view.h"
#include "protocol/host.pb.h"

namespace pairstore {

// The volumes of one host in one pool, including those that are moving into it or out of it.
class PoolVolumes {
 public:
  PoolVolumes() = default;
  explicit PoolVolumes(proto::QueryResult listing) : listing_(std::move(listing)) {}

  [[nodiscard]] const auto& get_volumes() const { return listing_.volumes(); }
  [[nodiscard]] bool is_empty() const {
    return listing_.volumes().empty() && listing_.standby_mappings().empty();
  }
  [[nodiscard]] bool has_move() const {
    return !listing_.standby_mappings().empty() || !list_destination_pools().empty();
  }
  [[nodiscard]] std::set<std::string> list_destination_pools() const;
  // Returns the NQNs that the host must connect to. own_subsystem is the pool's.
  [[nodiscard]] std::set<std::string> list_subsystems(const SubsystemName& own_subsystem) const;
  // Returns the LUNs and SCSI designators. A pool of an earlier release reports no LUN.
  [[nodiscard]] std::set<std::pair<std::optional<uint32_t>, std::string>> list_units() const;

 private:
  proto::QueryResult listing_;
};

}  // namespace pairstore
