#pragma once

#include <mutex>
#include <set>

#include "config/cluster_config.h"
#include "ha/pending_resize.h"

namespace pairstore {

// A controller runs with the size of its journal file. If the cluster file gives another, this
// replaces the file once no pool needs its records. The methods block, and are called in the order
// of their declarations.
class JournalFile {
 public:
  JournalFile(PairConfig pair, size_t controller_index);

  // Returns the value of journal_size with which the controller is to run.
  [[nodiscard]] uint64_t get_size() const { return other_size_.value_or(pair_.journal_size_bytes); }
  // Allocates the new file if a resize is pending, and otherwise removes it. Requires the
  // journal's lock.
  void prepare_resize();
  // Any thread may report its pool. stop_controller is called once all have.
  PendingJournalResize describe_resize(size_t pool_index, std::function<void()> stop_controller);
  // If every pool was reported, atomically replaces the journal by one with the same headers and no
  // records. Requires that it is closed.
  Status finish_resize();

 private:
  [[nodiscard]] std::string get_resized_path() const { return path_ + ".resized"; }
  [[nodiscard]] Status check_local_log_space() const;

  PairConfig pair_;
  size_t controller_index_;
  std::string controller_name_;
  // Without symbolic links, because the new file must be in the same file system.
  std::string path_;
  std::optional<uint64_t> other_size_;  // Of a file whose regions differ from those in pair_.
  Status allocation_;
  std::mutex mutex_;  // Guards sealed_pool_indexes_.
  std::set<size_t> sealed_pool_indexes_;
};

}  // namespace pairstore
