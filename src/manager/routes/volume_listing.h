// Lists the volumes or the snapshots of all pools, by name.
#pragma once

#include "manager/routes/volume_queries.h"

namespace pairstore {

struct ListingOptions {
  bool lists_snapshots = false;  // Instead of volumes.
  std::string volume_name;       // If not empty, only this volume's snapshots are listed.
  std::string first_name;        // No lower name is listed.
  uint32_t max_count = 0;        // 0 is no limit.
  // Both are optional. The second gets the name and the pool of a volume of a silent pool.
  std::function<bool(const LocatedVolume&)> is_selected;
  std::function<bool(const std::string&, const std::string&)> may_be_selected;
};

// Responds with the entries, an error for each silent pool, and if max_count has ended the listing,
// the next first_name. Such a page can have fewer than max_count entries.
Result<ApiResponse> list_pool_contents(Manager& manager, Duration timeout,
                                       const ListingOptions& options,
                                       Json (*describe)(const LocatedVolume&));

}  // namespace pairstore
