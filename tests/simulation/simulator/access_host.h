#pragma once

#include "simulation/simulator/host.h"
#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

// Acts as an administrator and two registered hosts. In each round one host takes a volume from the
// other by force, while that one writes, and then loses its own access.
class AccessHost final : public Host {
 public:
  static constexpr const char* kVolumeName = "failover";

  explicit AccessHost(RunContext& context) : Host(context, "access-host", 1) {}

 private:
  struct RegisteredHost {
    proto::HostRecord record;
    ClusterConfig config;
    std::unique_ptr<PoolClient> client;
  };

  Task<> send_request() override;
  // A wrong answer is an error that check_error_is_expected() does not accept.
  Task<Status> run_round();
  Task<Status> register_host(RegisteredHost& host, std::string name);
  Task<Status> fail_over(PoolClient& old_writer, PoolClient& new_writer);
  Task<Status> revoke_host(RegisteredHost& host);

  SectorRange range_{.sector_count = 1};
  bool has_requested_volume_ = false;
  uint64_t last_number_ = uint64_t{1} << 40U;  // For values, versions and credential IDs.
};

}  // namespace pairstore::simulation
