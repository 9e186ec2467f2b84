#pragma once

#include <set>

#include "ha/node_context.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Scrubs the live records of a running controller's journal, and restores the ranges in its damage
// table from another copy. The owner and an accepted mirror each have one. The ring's records must
// not be replaced while it exists.
class JournalRepairer {
 public:
  struct Owner {
    ShelfReservation& reservation;  // For the log disks.
    // A committed range is damaged in every copy. A checkpoint removes it from the journal.
    Callback<> on_loss;
    // A record that is not committed cannot be restored, so no later one can be committed.
    Callback<const Error&> on_failure;
  };

  // owner is nullopt for a mirror.
  JournalRepairer(const NodeContext& node, std::optional<Owner> owner);
  JournalRepairer(const JournalRepairer&) = delete;
  JournalRepairer& operator=(const JournalRepairer&) = delete;
  ~JournalRepairer();

 private:
  // Damaged ranges in order, which one read from each copy covers.
  using RangeGroup = std::vector<ChecksummedRange>;

  void scrub_next_records();
  Task<> run_repairs();
  Task<> repair_group(const RangeGroup& group);
  // Returns false if the partner did not answer.
  Task<bool> repair_from_partner(const RangeGroup& group);
  // Returns false if the log disk could not be read.
  Task<bool> repair_from_log_disk(const RangeGroup& group, size_t shelf_index);
  void restore_ranges(const RangeGroup& group, uint64_t copy_offset, ByteSpan copy,
                      std::string_view source_name);
  void handle_failed_repair(const ChecksummedRange& range, bool was_committed,
                            bool has_read_all_copies);

  const NodeContext& node_;
  JournalRing& ring_;
  DamageTable& damage_;
  std::optional<Owner> owner_;
  Logger logger_;
  // An earlier owner may have acknowledged the records before this offset.
  uint64_t inherited_end_offset_;
  uint64_t scrub_offset_ = 0;
  std::set<uint64_t> lost_offsets_;  // Of live ranges that have been counted as lost.
  bool has_logged_wait_ = false;
  Condition condition_;
  PeriodicTimer scrub_timer_;
  Task<> task_;
};

}  // namespace pairstore
