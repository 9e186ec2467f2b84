#pragma once

#include "manager/moves/image_builder.h"

namespace pairstore {

// The second part of a round: copies the logged writes until few remain, holds the hosts' writes,
// copies the rest and commits.
class Cutover {
 public:
  Cutover(MoveContext& context, const ImageMap& images) : context_(context), images_(images) {}

  // Fails with kNotFound if the source has lost the write log, so that a new round is needed.
  Task<Status> catch_up_and_commit();

  [[nodiscard]] bool has_log_overflowed() const { return has_log_overflowed_; }
  [[nodiscard]] TimePoint get_hold_time() const { return hold_time_; }

 private:
  // Makes the source remember that it may have committed, and the destination the images' IDs,
  // whatever they lose later. Hosts do not wait for these checkpoints.
  Task<Status> prepare_pools();
  Task<Status> catch_up();
  // Returns false if the hold has expired before the commit.
  Task<Result<bool>> hold_and_commit(Duration hold_duration);
  // Copies all that the log has, and returns the number of bytes.
  Task<Result<uint64_t>> copy_logged_writes(Duration hold_duration = {});
  Task<Result<std::map<VolumeId, ChangeSet>>> read_write_log(Duration hold_duration);

  MoveContext& context_;
  const ImageMap& images_;
  uint64_t log_position_ = 0;
  bool has_log_overflowed_ = false;
  TimePoint hold_time_;
};

}  // namespace pairstore
