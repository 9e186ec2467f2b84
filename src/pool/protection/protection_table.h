#pragma once

#include "pool/access/access_control.h"
#include "pool/protection/volume_sets.h"

namespace pairstore {

// Applies the records that delete, undelete and purge volumes, and that lock snapshots. Its state
// is in the catalog's entries. It reads no clock, only the catalog's journaled time.
//
// A failed operation changes nothing.
class ProtectionTable {
 public:
  using Operations = VolumeCatalog::Operations;

  ProtectionTable(VolumeCatalog& catalog, AccessControl& access)
      : catalog_(catalog), access_(access), sets_(catalog) {}

  // Succeeds for a name that the catalog lacks.
  [[nodiscard]] Status check_unlocked(const std::string& name) const;

  // Replaces the volume by a hidden copy, so that no request with its ID succeeds again.
  Operations retain_volume(const Volume& volume, uint64_t retention_milliseconds);
  Operations apply_command(const proto::ProtectionCommand& command);
  // Skips a snapshot whose lock has not ended by the catalog's time.
  void end_locks(const proto::LockExpiry& expiry);
  void record_run(const proto::ScheduledRun& run) { sets_.record_run(run); }

 private:
  Status undelete_volume(const proto::ProtectionCommand::UndeleteVolume& command);
  Operations purge_volumes(const VolumeIdList& volume_ids);
  Status lock_snapshots(const proto::ProtectionCommand::LockSnapshots& command);

  VolumeCatalog& catalog_;
  AccessControl& access_;
  VolumeSets sets_;
};

// Returns the mappings and writers that an undeletion, or the image of a move, brings into the
// pool.
const proto::VolumeAccess& get_incoming_access(const VolumeCatalog& catalog,
                                               const proto::Command& command);

}  // namespace pairstore
