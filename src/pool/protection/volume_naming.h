// Applies the records that label and rename volumes. A failed operation changes nothing.
#pragma once

#include "pool/access/access_control.h"
#include "pool/moves/export_table.h"
#include "pool/state/volume_catalog.h"

namespace pairstore {

// One record renames them all, so this bounds its duration.
inline constexpr size_t kMaxRenamedSnapshotCount = 4096;

Status annotate_volume(VolumeCatalog& catalog,
                       const proto::ProtectionCommand::AnnotateVolume& command);
Status rename_volume(VolumeCatalog& catalog, AccessControl& access, const ExportTable& exports,
                     const proto::ProtectionCommand::RenameVolume& command);

}  // namespace pairstore
