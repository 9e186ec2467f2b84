#pragma once

#include "pool/replicas/replication_view.h"

namespace pairstore {

// Applies the records of replications, at the source and at the destination. Its state is in the
// catalog's entries, so it moves with the volumes. It reads only the catalog's journaled time.
//
// A failed operation changes nothing.
class ReplicationTable {
 public:
  using Operations = VolumeCatalog::Operations;

  ReplicationTable(VolumeCatalog& catalog, AccessControl& access, ExportTable& exports)
      : catalog_(catalog), access_(access), exports_(exports) {}

  // Fails if an ordinary command would damage a replication.
  [[nodiscard]] Status check_command(const proto::Command& command) const;
  // Fails if updates can change the volume between two reads, or after them.
  [[nodiscard]] Status check_readable(const Volume& volume, CredentialId credential_id,
                                      bool is_from_mover) const;

  // credential_id is that of the command's sender.
  Operations apply_command(const proto::ReplicationCommand& command, CredentialId credential_id);
  // Staging volumes do not move, so a move that has begun discards them.
  Operations discard_updates_of_moving_volumes();

 private:
  using Command = proto::ReplicationCommand;
  using State = proto::ReplicationState;
  using Names = google::protobuf::RepeatedPtrField<std::string>;
  using OperationList = std::vector<VolumeOperation>;

  // A member that an update replaces by a volume with another name or UUID.
  struct Predecessor {
    Volume volume;
    proto::VolumeAccess access;
  };

  [[nodiscard]] Status check_new_point(const proto::Command::SnapshotSet& command) const;
  [[nodiscard]] Status check_deletion(const std::string& name, bool is_pruning) const;
  [[nodiscard]] Status check_not_moving(const Names& volume_names) const;

  Status create_replication(const std::string& name, const Command::Create& command);
  Status add_volumes(const State& state, const Names& volume_names);
  Operations remove_volumes(const State& state, const Names& volume_names);
  Operations promote_volumes(const State& state, bool is_strict);
  void cancel_reversal(const State& state);
  Operations release_points(const State& state, bool is_strict);
  Status demote_volumes(const State& state, const Command::Demote& command);
  Operations become_replica(const State& state, const Command::BecomeReplica& command,
                            bool is_strict);

  // These are in replica_updates.cc. state is empty for a new replica.
  Operations apply_update_command(const Command& command, const State& state,
                                  CredentialId credential_id);
  [[nodiscard]] Status check_update(const State& state, const Command::BeginUpdate& command,
                                    bool is_strict) const;
  // Requires that check_update() has succeeded.
  [[nodiscard]] Status check_quota(const State& state, const std::string& remote_name,
                                   const Command::BeginUpdate& command,
                                   uint64_t released_point_id) const;
  [[nodiscard]] Status check_updated_volume(const State& state,
                                            const proto::ReplicatedVolume& volume,
                                            bool is_strict) const;
  Operations begin_update(const State& state, proto::ReplicationMembership membership,
                          const Command& request);
  Status save_progress(const State& state, const Command::UpdateProgress& progress);
  Operations commit_update(const State& state, const Command& command);
  void publish_images(const State& state, bool is_strict, OperationList& operations);
  void retire_earlier_points(const State& state, uint64_t released_point_id,
                             OperationList& operations);
  // Returns the member with the UUID of source, or else with its name. Null if there is none, or if
  // it has both.
  [[nodiscard]] const Volume* find_predecessor(const State& state,
                                               const proto::ReplicatedVolume& source) const;
  // Its points remain, as ordinary snapshots.
  void remove_replaced_volume(const Volume& volume, OperationList& operations);
  // predecessor is null, or the volume whose attributes of this site a new volume takes.
  void publish_image(const State::Image& image, const Predecessor* predecessor, bool is_strict,
                     OperationList& operations);
  void add_replica_volume(const proto::ReplicatedVolume& source, const Predecessor* predecessor);

  void set_membership(const Names& volume_names, const proto::ReplicationMembership& membership);
  void update_point(const State::Point& point,
                    const std::function<void(proto::RecoveryPoint&)>& update);
  // The volumes and their points stop counting toward the quota of the remote that has sent them.
  void clear_sender_names(const State& state);
  void remove_member(const State& state, const std::string& volume_name, OperationList& operations);
  void discard_update(const State& state, OperationList& operations);
  // Deletes the snapshot, or makes it an ordinary one if it is retained.
  void retire_image(const State::Image& image, OperationList& operations);
  void restore_image(const State::Image& image, OperationList& operations);

  VolumeCatalog& catalog_;
  AccessControl& access_;
  ExportTable& exports_;
};

}  // namespace pairstore
