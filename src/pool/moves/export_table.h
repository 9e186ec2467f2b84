#pragma once

#include <list>

#include "pool/access/access_control.h"

namespace pairstore {

// The moves out of a pool. It changes only through journal records. Moves that have ended remain as
// tombstones, which redirect hosts, until newer ones displace them.
class ExportTable {
 public:
  ExportTable(VolumeCatalog& catalog, const AccessControl& access)
      : catalog_(catalog), access_(access) {}

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] const std::list<proto::Export>& get_exports() const { return exports_; }
  [[nodiscard]] const proto::Export* find_export(uint64_t move_id) const;
  // Fails with kStaleRequest unless the move is copying and in that round.
  [[nodiscard]] Status check_round(uint64_t move_id, uint64_t round) const;
  // Returns the move's volumes and their snapshots of both kinds, in ascending order of ID.
  [[nodiscard]] std::vector<proto::MoveItem> list_items(const proto::Export& move) const;
  // Requires a moved volume and an open session. Fails if the client may not follow the volume.
  [[nodiscard]] Result<proto::MoveQueryResult::Redirect> get_redirect(VolumeId volume_id,
                                                                      ClientId client_id,
                                                                      bool is_incoming) const;

  static bool accepts_command(const proto::MoveCommand& command);
  // A failed command changes nothing.
  VolumeCatalog::Operations apply_command(const proto::MoveCommand& command);

 private:
  using Operations = VolumeCatalog::Operations;
  using ExportHandle = std::list<proto::Export>::iterator;

  Operations begin_export(const proto::MoveCommand& command);
  Operations start_round(proto::Export& move, const proto::MoveCommand::StartRound& command);
  Operations commit_export(proto::Export& move, const proto::MoveCommand::CommitExport& command);
  Operations cancel_export(ExportHandle move, const proto::MoveCommand& command);
  std::vector<VolumeOperation> delete_temporary_snapshots(proto::Export& move,
                                                          const VolumeIdList& retained_ids);
  void end_export(ExportHandle move, proto::Export::State state);
  [[nodiscard]] std::vector<const Volume*> list_volumes(const proto::Export& move) const;
  [[nodiscard]] Status check_movable(const proto::Export& move) const;

  VolumeCatalog& catalog_;
  const AccessControl& access_;
  std::list<proto::Export> exports_;  // Those that have ended are in the order of their ends.
};

inline bool has_ended(const proto::Export& move) {
  return move.state() == proto::Export::FINISHED || move.state() == proto::Export::CANCELLED;
}

}  // namespace pairstore
