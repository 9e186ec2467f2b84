#pragma once

#include "pool/access/access_control.h"

namespace pairstore {

// The moves into a pool. It changes only through journal records. An import reserves its names and
// catalog entries in advance, so that only a rollback can prevent its activation.
class ImportTable {
 public:
  ImportTable(VolumeCatalog& catalog, AccessControl& access) : catalog_(catalog), access_(access) {}

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  // Returns the imports that have not been activated.
  [[nodiscard]] const std::map<uint64_t, proto::Import>& get_imports() const { return imports_; }
  // Returns the evidence on which the sources delete their copies.
  [[nodiscard]] const std::map<uint64_t, proto::Import>& get_activations() const {
    return activations_;
  }
  // Returns the space that the copies into this pool have been promised and have yet to use.
  [[nodiscard]] uint64_t get_reserved_bytes() const;
  // Fails with kStaleRequest unless the import exists and is in that round.
  [[nodiscard]] Status check_round(uint64_t move_id, uint64_t round) const;

  // True if suspend_imports would change an import. The second function ignores those that are
  // suspended already.
  [[nodiscard]] bool has_suspendable_import() const;
  [[nodiscard]] bool has_unsuspended_import() const;
  // True if the volume's reads and writes must wait for resume_import or abandon_import.
  [[nodiscard]] bool is_volume_suspended(VolumeId volume_id) const;

  // Returns the import's images from first_item_id on, in ascending order.
  [[nodiscard]] std::vector<proto::MoveImage> list_images(const proto::Import& move,
                                                          VolumeId first_item_id,
                                                          size_t max_count) const;

  // A failed command changes nothing.
  VolumeCatalog::Operations apply_command(const proto::MoveCommand& command);
  // Takes the space of a write to volume_id from the reservation of its import, if it is an image.
  // Returns true if that has changed.
  bool consume_reservation(VolumeId volume_id, uint64_t allocation_bytes);
  // Any image may now lack writes that a mover had copied.
  void record_rollback();

 private:
  using Operations = VolumeCatalog::Operations;

  Operations open_import(const proto::MoveCommand& command);
  Operations extend_import(const proto::MoveCommand& command);
  [[nodiscard]] Status check_names_are_free(const std::vector<std::string>& names) const;
  [[nodiscard]] proto::MoveImage describe_withheld_image(const proto::Import& move,
                                                         int index) const;
  // Moves an element of move.images into the catalog if it qualifies, or back.
  void withhold_image(proto::Import& move, VolumeId item_id);
  void hide_image(proto::Import& move, VolumeId item_id);
  void publish_image(const proto::MoveImage& image);
  Operations put_image(proto::Import& move, const proto::MoveImage& image);
  Operations delete_image(proto::Import& move, VolumeId item_id);
  std::vector<VolumeOperation> delete_withheld_images(proto::Import& move, int max_count);
  void announce_import(const proto::Import& move, const proto::SourceTarget& source);
  Operations activate_import(uint64_t move_id);
  Operations close_import(uint64_t move_id, bool is_activation);
  void suspend_imports();
  void resume_import(uint64_t move_id, uint64_t suspension_count);
  void set_suspended(proto::Import& move, bool is_suspended);
  Operations discard_import(const proto::MoveCommand& command);
  // Gives the volume and its snapshots new names and UUIDs. The volume also gets a new ID, so that
  // the requests of its attached clients fail.
  void rename_abandoned_copy(const std::string& name, uint64_t move_id,
                             std::vector<VolumeOperation>& operations);
  void set_item_access(const proto::Import& move, const proto::VolumeAccess& access,
                       proto::MoveItem& item) const;
  // A name that another move brings here no longer belongs to an earlier activation.
  void reserve_name(const std::string& name);

  VolumeCatalog& catalog_;
  AccessControl& access_;
  std::map<uint64_t, proto::Import> imports_;      // By move ID.
  std::map<uint64_t, proto::Import> activations_;  // By move ID.
};

}  // namespace pairstore
