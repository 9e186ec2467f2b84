#pragma once

#include "protocol/principal.h"
#include "simulation/replication/pool_listing.h"
#include "simulation/replication/two_sites.h"
#include "simulation/replication/value_timeline.h"

namespace pairstore::simulation {

struct VolumeModel {
  std::map<std::string, bool> host_mappings;  // Whether each is read-only, by host name.
  std::map<std::string, bool> group_mappings;
  std::optional<uint64_t> value;  // Of the first sector. Absent until it is next read.
};

// A site of two pools, and the state that the accepted commands should have given it.
class ModeledSite {
 public:
  static constexpr size_t kPoolCount = 2;

  ModeledSite(TwoSites& sites, SimulatedSite& site);

  // Stores the record in hosts and in both pools, and replaces the host's clients.
  void put_host(const proto::HostRecord& host);
  void update_listings();
  void update_listing(size_t pool_index);
  // Compares the listings, the hosts' access and the volumes' contents with the model.
  void check_pools();
  // Checks this site's replicas against the recovery points that both sites state.
  void check_replicas(ModeledSite& remote);
  // Expects that value, of a volume of this site, has every write before unix_milliseconds.
  void check_recovered_value(ModeledSite& remote, const std::string& uuid, uint64_t value,
                             int64_t unix_milliseconds);
  Result<uint64_t> read_value(size_t pool_index, VolumeId volume_id);

  std::deque<SimulatedPair>& pairs;
  std::string name;
  std::array<PoolListing, kPoolCount> listings;
  std::map<std::string, VolumeModel> volumes;      // By get_volume_key().
  std::map<std::string, proto::HostRecord> hosts;  // Without the deleted ones.
  size_t recovery_check_count = 0;

 private:
  struct HostClient {
    Process* process = nullptr;
    PoolClient* client = nullptr;
  };

  void check_volume(size_t pool_index, const proto::VolumeInfo& volume);
  void check_host_access(size_t pool_index, const std::string& host_name);
  // Returns 0 if the site states no recovery point of the volume.
  [[nodiscard]] int64_t get_stated_recovery_time(const std::string& replication_name,
                                                 const std::string& uuid) const;

  TwoSites& sites_;
  std::map<std::string, std::array<HostClient, kPoolCount>> host_clients_;
  std::map<std::string, ValueTimeline> timelines_;  // By UUID.
};

}  // namespace pairstore::simulation
