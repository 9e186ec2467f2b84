#pragma once

#include <span>

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace pairstore {

struct FormatOptions {
  std::string pool_name;  // The only pool that may take the devices. Empty for any of the shelf's.
  bool erases_data = false;
};

// Labels devices of this machine as spares of shelf, and blocks until that is durable. Changes none
// if one is missing, in use or not among the shelf's devices, or without erases_data, if one holds
// anything but zeros or such a spare's label at its start, at its end or where libblkid looks.
// A drive is also in use if it is held under another path that any shelf of cluster matches.
Status format_devices(Runtime& runtime, const ClusterConfig& cluster, const ShelfConfig& shelf,
                      std::span<const std::string> paths, const FormatOptions& options);

}  // namespace pairstore
