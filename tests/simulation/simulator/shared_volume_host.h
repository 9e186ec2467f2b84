#pragma once

#include <set>

#include "simulation/simulator/host.h"
#include "simulation/simulator/request_history.h"

namespace pairstore::simulation {

struct SharedVolumes {
  static constexpr uint32_t kSectorCount = 3 * kMiB / 2 / kSectorSize;  // Of each volume.

  RequestHistory history;
  std::vector<VolumeId> volume_ids;
  uint64_t last_value = 0;
};

// Reads, writes and zeroes the same sectors as other hosts, and records the results.
class SharedVolumeHost final : public Host {
 public:
  SharedVolumeHost(RunContext& context, SharedVolumes& volumes, uint32_t host_index);

  // Replaces the client with a new incarnation, which must fence the unanswered writes.
  void restart_client();

 private:
  Task<> send_request() override;
  SectorRange draw_range();
  Task<> send_read(SectorRange range);
  Task<> send_write(SectorRange range, uint64_t value);

  SharedVolumes& volumes_;
  uint32_t host_index_;
  std::set<RequestHistory::WriteIndex> pending_writes_;
  // Timed out, or sent by an earlier incarnation. None may be applied after a newer write.
  std::set<RequestHistory::WriteIndex> abandoned_writes_;
};

}  // namespace pairstore::simulation
