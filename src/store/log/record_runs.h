// Stores a set of immutable records so that a checkpoint writes only those that have changed.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/shared_bytes.h"
#include "store/segments/segment_log.h"
#include "store/segments/time_slicer.h"

namespace pairstore {

// A byte string in the metadata stream.
struct Blob {
  uint64_t size_bytes = 0;
  std::vector<BlockPointer> pointers;
  // Empty, or the same blocks in other stripes. With a shelf down, a row has no redundancy left.
  std::vector<BlockPointer> copy_pointers;

  [[nodiscard]] std::vector<BlockPointer> list_all_pointers() const;
};

Task<Result<Blob>> append_blob(SegmentLog& log, TimeSlicer& slicer, ByteSpan contents);
// Sets blob.copy_pointers. Requires SegmentLog::finish_stripes() after append_blob().
Task<Status> append_blob_copy(SegmentLog& log, TimeSlicer& slicer, ByteSpan contents, Blob& blob);
// Returns the concatenation of the blobs, after one round of concurrent reads. Reads the copies of
// the blocks that are unreadable or late.
Task<Result<Bytes>> read_blobs(SegmentArray& array, TimeSlicer& slicer, std::vector<Blob> blobs);
void free_blob(SegmentLog& log, const Blob& blob);

// Concatenated records in one blob. Checkpoints share a run for as long as they have all of its
// records. A record is identified by the address of its bytes, which the run keeps allocated.
struct RecordRun {
  Blob blob;
  std::vector<SharedBytes> records;  // Empty if an earlier owner has written the run.
  // Only a transaction with the same RunOptions::serial keeps the run. None has serial 0.
  uint64_t serial = 0;
};
using RunList = std::vector<std::shared_ptr<const RecordRun>>;

struct RunOptions {
  uint64_t serial = 0;
  bool is_single_run = false;  // Format version 2 has one blob, which each checkpoint replaces.
  bool has_copies = false;     // See Blob::copy_pointers.
};

std::vector<Blob> list_blobs(const RunList& runs);
// Without the copies.
uint64_t count_blocks(const RunList& runs);
// Returns an upper bound of the blocks of the runs for records of size_bytes in total.
uint64_t estimate_run_blocks(uint64_t size_bytes);

// One transaction's replacement of a set of records.
class RunWriter {
 public:
  // Frees the runs that cannot be kept whatever their records are.
  RunWriter(SegmentLog& log, TimeSlicer& slicer, const RunList& previous_runs, RunOptions options);

  // Frees the runs that have a record outside of `records`, or a block in a segment for which
  // must_vacate holds. The records are distinct and not empty.
  Task<> set_records(std::vector<SharedBytes> records,
                     absl::FunctionRef<bool(SegmentId)> must_vacate);
  // Appends the records that no remaining run has, and returns all runs.
  Task<Result<RunList>> append_runs();

 private:
  void keep_or_free_run(std::shared_ptr<const RecordRun> run, bool is_kept);

  SegmentLog& log_;
  TimeSlicer& slicer_;
  RunOptions options_;
  RunList runs_;
  RunList freed_runs_;
  std::vector<SharedBytes> unwritten_records_;
};

}  // namespace pairstore
