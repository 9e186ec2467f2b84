#pragma once

#include <set>

#include "pool/checkpointer.h"
#include "pool/protection/volume_purger.h"
#include "pool/requests/admission_result.h"
#include "pool/space/metadata_limits.h"
#include "pool/space/shared_space_meter.h"
#include "pool/space/sharing_resolver.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// Decides which requests the pool has space for. It keeps two invariants:
//
//   used + promised + growth of the journal's records <= capacity
//   used + all blocks of the journal's records        <= get_allocation_limit(capacity)
//
// "Promised" is what reserved volumes and imports have yet to use. The first invariant refuses with
// kNoSpace, and never affects a reserved volume or a request that needs no additional space. The
// second only delays, and ensures that every acknowledged write can be checkpointed.
//
// A command that adds a promise is refused unless that fits. Only a replication command is not,
// because a promotion must work in a disaster: it ends the resumed reservations that do not fit.
// A pool can also open with excess promises. A reservation then ends once its volume would grow
// beyond the allocation limit.
//
// A record counts with its full size, and compression reduces "used" at its checkpoint. So an
// overwrite of a compressed block can take more than it frees. The first invariant keeps headroom
// for such expansion, and refuses these overwrites only once they have used that up. A promise
// covers the expansion of its volume.
//
// The pages of the block map count as used beyond an allowance, which only the holes of trimmed
// copies and highly compressed blocks can exceed.
//
// A request that may lack space waits, with only its own flow, for the checkpoint of the records
// before it. Meanwhile the growth of every write is measured, so that the answer is final then.
// The temporary snapshots of moves, and then deleted volumes, are released before any request is
// refused, and what replications hold before any write. None is refused while
// StoreUsage::is_recount_pending.
//
// It stores nothing. A new owner counts each record of the journal as growth until its checkpoint.
class SpaceAccount {
 public:
  struct Dependencies {
    Clock& clock;
    PoolLocator pool;
    const PoolState& state;
    JournalWriter& writer;
    Store& store;
    Checkpointer& checkpointer;
    VolumePurger& purger;
    Logger logger;
    Callback<> on_lookup;  // A volume that had to wait may now proceed.
  };

  explicit SpaceAccount(Dependencies dependencies);

  // For the header of a kWrite or kZero record, which must be appended next if it is admitted. Sets
  // allocation_bytes, and may extend a zeroed range over the rest of unallocated blocks.
  Result<AdmissionResult> try_allocate(RecordHeader& header);
  // For a command that is about to be journaled.
  Result<AdmissionResult> try_admit_command(FlowId flow_id, const proto::Command& command);
  // For a command that has succeeded.
  void record_command(const proto::Command& command);
  // Call after each checkpoint.
  void handle_checkpoint();
  void update_promises();

  // The configured capacity, or less if the disks have not grown with it or the block map exceeds
  // its allowance. At least one block.
  [[nodiscard]] uint64_t get_capacity_bytes() const;
  // Returns a suffix for a message, which is empty unless the disks or the map limit the capacity.
  [[nodiscard]] std::string describe_capacity_limit() const;
  // As of the last checkpoint: the promises and the headroom.
  [[nodiscard]] uint64_t get_reserved_bytes() const {
    return get_promised_bytes() + get_headroom_bytes();
  }
  // Returns what is left of the headroom.
  [[nodiscard]] uint64_t get_headroom_bytes() const;
  // True if less than 3/8 of it are left, and expansion can take more than that.
  [[nodiscard]] bool is_headroom_low() const;
  [[nodiscard]] uint64_t get_free_bytes() const;
  // See VolumePurger.
  [[nodiscard]] uint64_t count_purgeable_bytes() const { return purger_.count_purgeable_bytes(); }
  [[nodiscard]] uint64_t get_refused_write_count() const { return refused_write_count_; }

 private:
  // The part of a generation's allocation_bytes that does not count as growth.
  struct Discount {
    uint64_t overwrite_bytes = 0;
    uint64_t reserved_volume_bytes = 0;  // Covered by the promise, unless a command changes that.
    uint64_t expandable_bytes =
        0;  // The part of overwrite_bytes that may replace compressed blocks.
  };

  // The lineage and the saved bytes of a family of the store. Families with equal keys count as
  // one, which only keeps more headroom.
  using FamilyKey = std::pair<VolumeId, uint64_t>;

  // Like try_allocate(), for the record's data blocks.
  Result<AdmissionResult> try_allocate_blocks(RecordHeader& header);
  // For a record of a reserved volume.
  Result<AdmissionResult> try_allocate_promised_blocks(RecordHeader& header);
  // For a record whose growth fits, and leaves spare_bytes, which is negative in a full pool.
  // Admits its overwrites if the headroom holds their expansion.
  Result<AdmissionResult> try_admit_overwrites(const RecordHeader& header, uint64_t overwrite_bytes,
                                               int64_t spare_bytes);
  // Returns an upper bound of the map entries that hide the shared blocks of a zeroed range.
  [[nodiscard]] uint64_t get_hole_entry_bytes(const RecordHeader& header) const;
  void update_map_space();
  // Returns the additional space that the record takes, or nullopt until the store has answered.
  std::optional<uint64_t> try_measure_growth(RecordHeader& header);
  // Returns true, and schedules a retry, if the store's used bytes may be too high for now.
  bool try_wait_for_recount();
  Result<AdmissionResult> delay_or_refuse_write(FlowId flow_id, bool may_fit);
  AdmissionResult admit_write(const RecordHeader& header, uint64_t growth_bytes);
  AdmissionResult admit_flow(FlowId flow_id);
  // Returns the end of the records whose checkpoint the flow's next request waits for.
  uint64_t block_flow(FlowId flow_id);
  // Both return false, and release nothing, if that cannot gain missing_bytes.
  bool release_move_snapshots(uint64_t missing_bytes);
  bool release_snapshots_for_command(const proto::Command& command, uint64_t missing_bytes);
  // For a write. Gives up the first that exists of: a replica's unfinished update, deleted volumes,
  // and the recovery points of a source. Returns false if there is none.
  bool release_retained_data();
  bool append_replication_release(const std::string& name);
  void append_release(uint64_t move_id);
  // Returns false, and purges nothing, if that cannot gain missing_bytes.
  bool purge_deleted_volumes(uint64_t missing_bytes, uint64_t purgeable_bytes);
  void await_appended_records();
  void add_discount(const RecordHeader& header, const Discount& discount);
  // Returns the measured growth of the journal's records that promises cover after command.
  [[nodiscard]] uint64_t get_covered_growth_bytes(const proto::Command& command) const;
  void request_urgent_checkpoint();
  // True if the journal has space to end each reservation that command can resume.
  [[nodiscard]] bool can_end_resumed_reservations(const proto::Command& command) const;
  // Ends the largest of the reservations that are not in previous_ids, until the rest fits.
  void end_excess_reservations(const absl::flat_hash_set<VolumeId>& previous_ids);
  // Requires journal space for one small record.
  void end_reservation(VolumeId volume_id);
  void update_reserved_volumes();
  void select_measured_volumes();
  void update_import_promises();

  // Returns nullopt if the command needs no check.
  [[nodiscard]] std::optional<uint64_t> find_added_promise(const proto::Command& command) const;
  // Returns the names of the volumes whose blocks command shares with a copy.
  [[nodiscard]] std::vector<std::string> list_copied_volumes(const proto::Command& command) const;
  [[nodiscard]] std::optional<uint64_t> find_promise_of_copies(const proto::Command& command) const;
  [[nodiscard]] std::optional<uint64_t> find_promise_of_restore(
      const proto::Command::SnapshotSet& command) const;
  [[nodiscard]] bool is_copied_in_journal(VolumeId volume_id) const;
  // Returns a lower bound of the volume's space that a write reuses.
  [[nodiscard]] uint64_t get_reusable_bytes(const Volume& volume) const;
  [[nodiscard]] uint64_t get_volume_promise_bytes(const Volume& volume) const;
  [[nodiscard]] uint64_t get_promised_bytes() const;
  // Returns how much overwrites can add to the used bytes, other than what promises cover.
  [[nodiscard]] uint64_t get_max_expansion_bytes() const;
  [[nodiscard]] FamilyKey get_family_key(const Volume& volume) const;
  // Returns the part of the pool's saved bytes that a promise for the volume covers, and that the
  // promises in covered_bytes_by_family_ do not.
  [[nodiscard]] uint64_t get_covered_expansion_bytes(const Volume& volume) const;
  [[nodiscard]] uint64_t get_full_headroom_bytes(uint64_t max_expansion_bytes) const;
  // Returns how far the copies of partly trimmed blocks may take the balance below zero.
  [[nodiscard]] int64_t get_trim_allowance_bytes() const;
  // Returns how far the expansion of a record of that type may take the balance below zero, in
  // addition to the allowance of a trim.
  [[nodiscard]] int64_t get_expansion_limit_bytes(RecordType type) const;
  // Returns by how much a reservation of the volume reduces the balance.
  [[nodiscard]] uint64_t get_reservation_cost(const Volume& volume) const;
  // Negative if the pool is overcommitted. Ignores the journal.
  [[nodiscard]] int64_t get_balance_bytes() const;
  // Returns the free space that a write to the volume must leave to the pool's own hosts.
  [[nodiscard]] int64_t get_host_reserve_bytes(VolumeId volume_id) const;
  // True if a record that starts before end_offset may free space at its checkpoint.
  [[nodiscard]] bool may_journal_free_space(uint64_t end_offset) const;

  const Clock& clock_;
  const PoolConfig& pool_;
  const PoolState& state_;
  JournalWriter& writer_;
  Store& store_;
  Checkpointer& checkpointer_;
  VolumePurger& purger_;
  Logger logger_;
  Callback<> on_lookup_;
  MetadataLimits metadata_limits_;
  SharingResolver resolver_;
  SharedSpaceMeter shared_space_;  // For the reserved volumes and the candidates.
  std::unique_ptr<Timer> recount_timer_;
  uint64_t excess_map_bytes_ = 0;
  uint64_t deferred_hole_bytes_ = 0;  // See StoreUsage::deferred_hole_entry_count.
  // get_hole_entry_bytes() of the journal's records, by JournalGeneration::begin_offset.
  std::map<uint64_t, uint64_t> pending_hole_bytes_;
  uint64_t total_pending_hole_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
  // The journal's tail and the metadata version at the last update_promises().
  uint64_t tail_offset_ = 0;
  std::optional<uint64_t> metadata_version_;

  absl::flat_hash_set<VolumeId> reserved_volume_ids_;
  // Volumes whose reservation has lacked space, and until when their sharing is measured.
  std::map<VolumeId, TimePoint> reservation_candidates_;
  uint64_t volume_promise_bytes_ = 0;
  uint64_t covered_expansion_bytes_ = 0;  // Of the reserved volumes.
  absl::flat_hash_map<FamilyKey, uint64_t> covered_bytes_by_family_;
  // The unused bytes, by move ID. Unlike Import.reserved_bytes, no measured overwrite lowers them.
  std::map<uint64_t, uint64_t> import_promises_;
  absl::flat_hash_map<VolumeId, uint64_t> move_ids_by_image_;
  // The moves whose movers would take new snapshots after each release.
  absl::flat_hash_set<uint64_t> move_ids_with_older_movers_;
  std::map<uint64_t, Discount> discounts_;  // By JournalGeneration::begin_offset.
  Discount total_discount_;
  // The discounted blocks that the checkpoint of an earlier partial trim may deallocate, each with
  // the JournalGeneration::begin_offset of the write.
  std::set<std::pair<IndexGeneration::BlockKey, uint64_t>> revocable_discounts_;
  // The growth of the writes that were admitted while a request waited, by
  // JournalGeneration::begin_offset and volume.
  std::map<std::pair<uint64_t, VolumeId>, uint64_t> measured_growth_bytes_;
  // The journal's head when the flow's next request first lacked space.
  absl::flat_hash_map<FlowId, uint64_t> blocked_offsets_;
  // Since when writes have waited for the store to reclaim space, without any gain.
  std::optional<TimePoint> reclaim_wait_start_;
  // Until when a request waits for the space of the last purge, unless more of it is freed.
  TimePoint purge_wait_end_ = TimePoint::min();
  uint64_t used_bytes_ = 0;  // Before compression, as of the last update_promises().
  uint64_t refused_write_count_ = 0;
};

}  // namespace pairstore
