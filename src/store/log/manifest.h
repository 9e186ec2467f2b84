// Stores and loads everything that is needed to open a checkpoint.
#pragma once

#include "store/log/loss_monitor.h"
#include "store/log/record_runs.h"

namespace pairstore {

struct Checkpoint {
  BlockMapState map;
  RunList metadata_runs;  // CheckpointBatch::metadata and metadata_pages.
  DamageSuspects suspects;
  // True from format version 3 on. Before that, the manifest has the families.
  bool has_family_runs = false;
  RunList family_runs;  // See list_family_records().
  Blob manifest;        // Holds the other members and the segment table.
  // The last configured capacity for which the disks had their parity reserve, or 0. In the root.
  uint64_t protected_capacity_bytes = 0;
};

// Returns the contents for checkpoint.manifest. Requires SegmentLog::finish_stripes().
std::string encode_manifest(const Checkpoint& checkpoint, const SegmentLog& log);
// Requires that the manifest was the last append, and that the array is flushed.
std::string encode_root(const Checkpoint& checkpoint, const SegmentLog& log);

// Restores the log and its array, with two rounds of reads. An empty root is a new pool.
Task<Result<Checkpoint>> load_checkpoint(SegmentLog& log, TimeSlicer& slicer, std::string root);

}  // namespace pairstore
