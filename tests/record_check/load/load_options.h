#pragma once

#include <cstdint>
#include <string>

namespace pairstore::record_check {

// The members of the JSON object that is record_load's argument.
struct LoadOptions {
  std::string record_path;
  uint32_t client_id = 0;
  uint32_t predecessor_id = 0;  // A killed library client of the same volume.
  std::string history;
  std::string snapshot;

  std::string protocol;  // "native", "nbd", "nvme" or "iscsi".
  std::string volume;
  std::string host;
  // The host file, the gateway's socket, or a file with a line "IP:PORT TARGET NSID_OR_LUN" for
  // each path. That file is read again every 50 ms.
  std::string target_path;
  std::string initiator;  // The NQN or IQN.
  bool is_read_only = false;
  int64_t request_timeout_ms = 0;  // Of the library. 0 means none.
  int64_t drop_period_ms = 0;      // The mean lifetime of a connection. 0 means no limit.

  std::string profile = "mixed";  // Or "small", "stream", "writes" or "scan".
  uint64_t seed = 0;
  uint64_t sector_count = 0;
  // Spreads the recorded sectors over a sparse volume, in extents that are this far apart.
  uint64_t stride_sectors = 0;
  uint64_t rate = 100;  // Requests per second.
  uint64_t burst = 1;   // Requests that share one intended start.
  int depth = 8;
  bool is_closed_loop = false;
  // Phases of mostly compressible and of incompressible data alternate. 0 means only the latter.
  int64_t phase_seconds = 0;
};

}  // namespace pairstore::record_check
