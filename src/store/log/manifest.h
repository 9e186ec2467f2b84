// Stores and loads everything that is needed to open a checkpoint.
#pragma once

#include "store/log/loss_monitor.h"

namespace pairstore {

// A byte string in the metadata stream.
struct Blob {
  uint64_t size_bytes = 0;
  std::vector<BlockPointer> pointers;
};

struct Checkpoint {
  BlockMapState map;
  Blob metadata;  // CheckpointBatch::metadata.
  DamageSuspects suspects;
  Blob manifest;  // Holds the other members and the segment table.
};

Task<Result<Blob>> append_blob(SegmentLog& log, TimeSlicer& slicer, ByteSpan contents);
Task<Result<Bytes>> read_blob(SegmentArray& array, Blob blob);
void free_blob(SegmentLog& log, const Blob& blob);

// Returns the contents for checkpoint.manifest. Requires SegmentLog::finish_stripes().
std::string encode_manifest(const Checkpoint& checkpoint, const SegmentLog& log);
// Requires that the manifest was the last append, and that the array is flushed.
std::string encode_root(const Blob& manifest, const SegmentLog& log);

// Restores the log and its array, with one round of reads. An empty root is a new pool.
Task<Result<Checkpoint>> load_checkpoint(SegmentLog& log, std::string root);

}  // namespace pairstore
