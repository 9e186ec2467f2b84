#pragma once

#include "manager/moves/path_preparation.h"
#include "manager/moves/write_log_copier.h"

namespace pairstore {

// The second part of a round: copies the logged writes until few remain, holds the hosts' writes,
// copies the rest and commits.
class Cutover {
 public:
  Cutover(MoveContext& context, const ImageMap& images, WriteLogCopier& log_copier)
      : context_(context), images_(images), log_copier_(log_copier), paths_(context) {}

  // Fails with kNotFound if the source has lost the write log, so that a new round is needed.
  Task<Status> catch_up_and_commit();

  [[nodiscard]] TimePoint get_hold_time() const { return hold_time_; }
  [[nodiscard]] bool has_standby_mappings() const { return paths_.get_host_digest() != 0; }

 private:
  // Makes the source remember that it may have committed, and the destination the images' IDs,
  // whatever they lose later. Hosts do not wait for these checkpoints.
  Task<Status> prepare_pools();
  // Gives the source the images' IDs that it lacks, or below feature level 3 puts all into commit_.
  Task<Status> add_destination_ids();
  Task<Status> copy_snapshot_changes();
  // Copies the logged changes until few remain, and every stock host can switch to the destination.
  Task<Status> catch_up_and_wait_for_paths();
  // Holds new COMPARE AND WRITE commands until the hosts have acknowledged the earlier ones.
  // Returns false, and ends that hold, after a timeout. attempt_count commits have failed for such
  // a command.
  Task<Result<bool>> wait_for_acknowledgements(int attempt_count);
  // Returns false if the hold has expired before the commit.
  // comparison_status then has an error if a COMPARE AND WRITE was the last obstacle.
  Task<Result<bool>> hold_and_commit(Duration hold_duration, Status& comparison_status);

  MoveContext& context_;
  const ImageMap& images_;
  WriteLogCopier& log_copier_;
  PathPreparation paths_;
  proto::MoveCommand::CommitExport commit_;
  std::set<VolumeId> added_item_ids_;
  TimePoint hold_time_;
};

}  // namespace pairstore
