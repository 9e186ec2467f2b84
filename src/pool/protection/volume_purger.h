#pragma once

#include "base/logger.h"
#include "pool/journal_writer.h"

namespace pairstore {

// Selects the deleted volumes that the owner purges without a command, and journals that. Each
// try_ function appends at most one record, and none while the journal cannot take it.
class VolumePurger {
 public:
  struct Dependencies {
    const PoolConfig& pool;
    const PoolState& state;
    JournalWriter& writer;
    const Store& store;
    Logger logger;
  };

  explicit VolumePurger(Dependencies dependencies)
      : pool_(std::move(dependencies)), catalog_(pool_.state.get_catalog()) {}

  // An upper bound of the space that purging every deleted volume would free.
  [[nodiscard]] uint64_t count_purgeable_bytes() const;
  // A lower bound of the same: the blocks that a single deleted volume holds alone.
  [[nodiscard]] uint64_t count_private_bytes() const;
  // True if sparse disks have filled a shelf's file system, which blocks the checkpoints.
  [[nodiscard]] bool is_file_system_full() const;
  [[nodiscard]] uint64_t get_early_purge_count() const { return early_purge_count_; }

  // Requires that count_purgeable_bytes() is not 0. Returns true if it has appended a record.
  bool try_purge_for_space(uint64_t missing_bytes);
  // Purges the volumes without which command would not exceed a limit of the catalog. Returns false
  // if command must wait for a checkpoint first.
  bool try_purge_for_entries(const proto::Command& command);
  // Purges the oldest volumes if all of them together take too much of a checkpoint's metadata.
  void try_purge_excess_metadata();
  // Purges every volume with data, because a shelf has spare space for only one attempt.
  void try_purge_for_file_system();
  void try_purge_expired(const std::vector<VolumeId>& volume_ids);

 private:
  bool try_purge_early(std::vector<VolumeId> volume_ids, std::string_view reason);
  // Returns the volumes' names, or nullopt if it has not appended the record.
  std::optional<std::string> try_append_purge(const std::vector<VolumeId>& volume_ids);
  [[nodiscard]] const VolumeIdSet& get_deleted_ids() const {
    return catalog_.get_protection_index().get_deleted_ids();
  }

  Dependencies pool_;
  const VolumeCatalog& catalog_;
  uint64_t early_purge_count_ = 0;
};

}  // namespace pairstore
