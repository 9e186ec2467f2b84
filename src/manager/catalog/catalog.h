// The map from volume names to pools. docs/formats/catalog.md describes the keys and the protocol.
#pragma once

#include "manager/catalog/abandoned_copies.h"
#include "manager/catalog/cluster_file.h"
#include "manager/catalog/entry_cache.h"
#include "manager/catalog/membership.h"
#include "manager/catalog/pool_gateway.h"

namespace pairstore {

inline constexpr const char* kVolumePrefix = "volumes/";
inline constexpr const char* kIntentPrefix = "intents/";

// A volume and its snapshots, as PoolGateway::query_family() reports them.
struct LocatedFamily {
  PoolLocator pool;
  proto::QueryResult contents;
};

// Thread-safe, and shares its store with other managers. A volume and its snapshots are in one pool
// and have one entry, under the volume's name, which remains while any of them exists.
class Catalog {
 public:
  Catalog(ClusterFile& cluster_file, KeyValueStore& store, PoolGateway& pools)
      : cluster_file_(cluster_file), store_(store), pools_(pools), entries_(store, kVolumePrefix) {}

  Result<Membership> read_membership();
  // Applies update to the current membership until the result has been stored, unless
  // an earlier call with the same non-empty request_id has done so.
  Status update_membership(const std::function<Status(Membership&)>& update,
                           const std::string& request_id = "");

  // Returns the pools' names by volume name. See EntryCache.
  Result<std::shared_ptr<const StoredValues>> read_entries() { return entries_.read_entries(); }
  // Returns the pool for a volume or snapshot. Asks the pools if the name has no entry.
  Result<PoolLocator> locate_volume(const std::string& name, Duration timeout);
  // Queries that pool, after any cutover that is in progress.
  Result<LocatedFamily> fetch_family(const std::string& name, Duration timeout);
  Result<PoolLocator> find_member_pool(const std::string& pool_name);

  // Sets the entry of a volume after a move's cutover, unless it has left destination again.
  Status record_move(const std::string& name, const PoolLocator& destination, Duration timeout);
  // Points the entry to pool, and drops any intent, which a lost pool could never resolve.
  // Records that a copy in the lost pool is never preferred to another.
  Status reassign_name(const std::string& name, const PoolLocator& pool,
                       const std::string& lost_pool_name);
  // family is what pool, the entry for name, has reported. If a move has outdated either, waits
  // until a pool lists the volume, corrects the entry and returns true. So it does if the entry
  // has been deleted, which proves nothing about the other pools.
  Result<bool> wait_for_cutover(const std::string& name, const PoolLocator& pool,
                                const proto::QueryResult& family, Duration timeout);

  // Makes pool refuse the command of every change that has started so far.
  Status fence_pool(const PoolLocator& pool, Duration timeout);
  // Makes the entries for pools match their contents, and corrects those of removed pools. Reports
  // pools that do not answer and names that are in two pools, after it has corrected all other
  // entries.
  Status synchronize_pools(const std::vector<PoolLocator>& pools, Duration timeout);
  // The same for all members, but lists only the pools whose digest of names is not their entries'.
  Status synchronize_differing_pools(Duration timeout);
  // Like synchronize_pools(), but a name that is in two pools is no error.
  Status copy_names(const std::vector<PoolLocator>& pools, Duration timeout);
  // Fences pools and then copies their names, so that no unfinished change can add another.
  Status index_pools(const std::vector<PoolLocator>& pools, Duration timeout);
  // Makes every kIndexing pair kActive.
  Status index_pairs(Duration timeout);

 private:
  enum class Presence : uint8_t { kListed, kMoving, kAbsent };

  // Requires that entries were read before the call.
  Status correct_entries(StoredValues entries, const std::vector<PoolLocator>& pools,
                         Duration timeout);
  // Asks every pool, and points the entry to one that lists the family, unless it has changed since
  // revision. Fails if the pools that answer lack the family, and another one does not answer.
  Result<Presence> correct_entry(const std::string& name, Revision revision, Duration timeout);
  Result<PoolLocator> search_pools(const std::string& name, Duration timeout);
  // Returns the pool that lists the name's family, or else one that takes part in its move.
  Result<LocatedFamily> find_holder(const std::string& name, Duration timeout);

  ClusterFile& cluster_file_;
  KeyValueStore& store_;
  PoolGateway& pools_;
  EntryCache entries_;
};

// Selects the volume of a volume or snapshot name, and all of its snapshots.
std::string make_family_selector(const std::string& name);
const proto::VolumeInfo* find_volume_info(const proto::QueryResult& contents,
                                          const std::string& name);

}  // namespace pairstore
