#pragma once

#include <string>

#include "base/task.h"
#include "journal/record.h"

namespace pairstore {

// What a serving pool needs from the mirror, the disk log and the mailbox.
class Replication {
 public:
  virtual ~Replication() = default;

  // Replicates the journal up to its head, at the end of this event loop iteration.
  virtual void request_commit() = 0;
  // May start that at once, and append padding. Call between two requests.
  virtual void flush_large_batch() {}
  // The records up to this position survive the loss of either controller.
  [[nodiscard]] virtual const JournalPosition& get_committed_position() const = 0;
  // The pool's level, which both controllers support and a shelf majority has recorded.
  [[nodiscard]] virtual FeatureLevel get_pool_feature_level() const = 0;

  // A pool that hosts read is not idle, even if it has no new records.
  virtual void record_host_read() {}
  // Returns the ID of an ownership check that starts after this call. IDs never decrease.
  virtual uint64_t request_ownership_check() = 0;
  // No other controller had taken the pool when the check with this ID started.
  [[nodiscard]] virtual uint64_t get_confirmed_check_id() const = 0;

  // Commits a checkpoint. When the task ends, the journal may be freed up to position.
  virtual Task<> commit_checkpoint(JournalPosition position, std::string store_root) = 0;
};

}  // namespace pairstore
