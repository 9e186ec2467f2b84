#pragma once

#include <set>

#include "pool/access/host_table.h"
#include "pool/state/volume_catalog.h"
#include "runtime/clock.h"

namespace pairstore {

// Records in the audit log which hosts read which snapshots of one pool, once in each period.
class SnapshotReadAudit {
 public:
  static constexpr Duration kPeriod = std::chrono::hours(1);
  // A period also ends at this many pairs of a snapshot and a host.
  static constexpr size_t kMaxReaderCount = 16384;

  SnapshotReadAudit(const Clock& clock, std::string pool_name)
      : clock_(clock), pool_name_(std::move(pool_name)), period_start_time_(clock.get_time()) {}

  void record_read(const VolumeCatalog& catalog, const HostTable& hosts, VolumeId volume_id,
                   CredentialId credential_id);

 private:
  const Clock& clock_;
  std::string pool_name_;
  TimePoint period_start_time_;
  std::set<std::pair<VolumeId, CredentialId>> readers_;
};

}  // namespace pairstore
