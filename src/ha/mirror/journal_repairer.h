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

  // Damage to the records that are live now no longer waits for a copy that is unreachable.
  void abandon_unreachable_copies() { abandoned_end_offset_ = ring_.get_head().offset; }

 private:
  // One attempt to repair nearby ranges, with one read from each copy that also covers the
  // adjacent headers.
  struct Attempt {
    uint64_t offset;
    uint64_t end_offset;
    std::vector<ChecksummedRange> ranges;  // Those that are not restored yet.
    size_t pending_read_count = 0;
    bool has_read_all_copies = true;
  };

  void scrub_next_records();
  Task<> run_repairs();
  [[nodiscard]] Attempt make_attempt(const std::vector<ChecksummedRange>& ranges) const;
  Task<> run_attempt(Attempt& attempt);
  Task<> repair_from_partner(Attempt& attempt);
  Task<> repair_from_local_log(Attempt& attempt);
  Task<> repair_from_log_disk(Attempt& attempt, size_t shelf_index);
  // Requires owner_.
  void report_lost_range(const ChecksummedRange& range);
  void finish_read(Attempt& attempt, bool has_succeeded);
  [[nodiscard]] bool has_record_of_range(uint64_t copy_offset, ByteSpan copy,
                                         const ChecksummedRange& range) const;
  void restore_ranges(Attempt& attempt, uint64_t copy_offset, ByteSpan copy,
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
  uint64_t abandoned_end_offset_ = 0;
  uint64_t scrub_offset_ = 0;
  std::set<uint64_t> lost_offsets_;  // Of live ranges that have been counted as lost.
  bool has_logged_wait_ = false;
  Condition condition_;
  PeriodicTimer scrub_timer_;
  Task<> task_;
};

}  // namespace pairstore
