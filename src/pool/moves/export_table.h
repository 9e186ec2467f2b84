#pragma once

#include <list>

#include "pool/moves/pinned_hosts.h"
#include "protocol/move_rules.h"

namespace pairstore {

// The moves out of a pool. It changes only through journal records. Moves that have ended remain as
// tombstones, which redirect hosts, until newer ones displace them.
class ExportTable {
 public:
  ExportTable(VolumeCatalog& catalog, AccessControl& access)
      : catalog_(catalog), access_(access), pinned_hosts_(access) {}

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] const std::list<proto::MoveExport>& get_exports() const { return exports_; }
  [[nodiscard]] PinnedHosts& get_pinned_hosts() { return pinned_hosts_; }
  [[nodiscard]] const PinnedHosts& get_pinned_hosts() const { return pinned_hosts_; }
  // Returns the argument of the last record_rollback(), or 0.
  [[nodiscard]] uint64_t get_data_generation() const { return data_generation_; }
  [[nodiscard]] const proto::MoveExport* find_export(uint64_t move_id) const;
  // Fails with kStaleRequest unless the move is copying and in that round.
  [[nodiscard]] Status check_round(uint64_t move_id, uint64_t round) const;
  // Returns the snapshots that the catalog still has for a move in its cutover.
  [[nodiscard]] std::span<const VolumeId> list_withheld_ids(const proto::MoveExport& move) const;
  [[nodiscard]] const VolumeCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] const AccessControl& get_access() const { return access_; }
  // See PinnedHosts::list_users().
  [[nodiscard]] proto::MovePaths list_users(const proto::MoveExport& move) const;
  // See StartRound.carries_protection.
  [[nodiscard]] proto::MoveItem describe_item(const Volume& volume, bool carries_protection) const;
  // Requires a moved volume and an open session. Fails if the client may not follow the volume.
  [[nodiscard]] Result<proto::MoveQueryResult::Redirect> get_redirect(
      VolumeId volume_id, ClientId client_id, bool is_incoming, bool is_read_only = false) const;

  static bool accepts_command(const proto::MoveCommand& command);
  // A failed command changes nothing.
  VolumeCatalog::Operations apply_command(const proto::MoveCommand& command);
  // If a round may still read the snapshot that a command deletes, makes it a temporary snapshot of
  // that move and returns true. Otherwise the caller deletes it.
  bool pin_snapshot(const std::string& name);
  // Cancels the copying moves, and withdraws the volumes of those that may have been committed. The
  // result only deletes snapshots, so it needs no boundary record.
  std::vector<VolumeOperation> record_rollback(uint64_t data_generation);

 private:
  using Operations = VolumeCatalog::Operations;
  using ExportHandle = std::list<proto::MoveExport>::iterator;

  Operations begin_export(const proto::MoveCommand& command);
  Operations start_round(proto::MoveExport& move, const proto::MoveCommand& command);
  Operations release_snapshots(proto::MoveExport& move);
  static Operations add_destination_ids(proto::MoveExport& move, const proto::MoveCommand& command);
  Operations commit_export(proto::MoveExport& move, const proto::MoveCommand& command);
  void keep_standby_mappings(proto::MoveExport& move, const std::vector<const Volume*>& volumes);
  std::vector<VolumeOperation> delete_withheld_snapshots(const proto::MoveExport& move,
                                                         size_t max_count);
  Operations finish_export(ExportHandle move, const proto::MoveCommand& command);
  Operations cancel_export(ExportHandle move, const proto::MoveCommand& command);
  void revert_export(ExportHandle move, const std::string& reason);
  // For a commit. Returns the items to retain and sets their destination_ids, and leaves the
  // snapshots to withhold in the added IDs of move. Changes nothing in move if it fails.
  Result<std::vector<const Volume*>> divide_items(proto::MoveExport& move,
                                                  const proto::MoveCommand& command,
                                                  VolumeIdList& destination_ids) const;
  // Removes the volumes from the catalog, but not from the store, and reserves the move's names.
  void retain_volumes(proto::MoveExport& move, const std::vector<const Volume*>& volumes);
  void set_names_reserved(const proto::MoveExport& move, bool is_reserved);
  std::vector<VolumeOperation> delete_temporary_snapshots(
      proto::MoveExport& move, const proto::MoveCommand::StartRound& retention);
  void end_export(ExportHandle move, proto::MoveExport::State state);
  void displace_tombstones();
  [[nodiscard]] std::vector<const Volume*> list_volumes(const proto::MoveExport& move) const;
  [[nodiscard]] Status check_movable(const proto::MoveExport& move,
                                     const proto::MoveCommand& command) const;
  // Fails if the move would split a group or a schedule, or lose one of them or a lock.
  [[nodiscard]] Status check_protection(const proto::MoveExport& move,
                                        const proto::MoveCommand& command) const;
  // These two describe list_volumes(move), but their time does not grow with its snapshots.
  [[nodiscard]] IdSetDigest get_digest(const proto::MoveExport& move) const;
  // See AccessControl::list_controlled_volumes().
  [[nodiscard]] std::vector<const Volume*> list_controlled_volumes(
      const proto::MoveExport& move) const;

  VolumeCatalog& catalog_;
  AccessControl& access_;
  PinnedHosts pinned_hosts_;
  uint64_t data_generation_ = 0;
  std::list<proto::MoveExport> exports_;  // Those that have ended are in the order of their ends.
};

// Fails for a mover that deletes the source's data before the destination has checkpointed it.
Status check_mover_version(const proto::MoveCommand& command);

}  // namespace pairstore
