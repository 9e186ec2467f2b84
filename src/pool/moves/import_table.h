#pragma once

#include "pool/access/access_control.h"

namespace pairstore {

// The moves into a pool that have not been activated. It changes only through journal records. An
// import reserves its names and catalog entries in advance, so its activation cannot fail.
class ImportTable {
 public:
  ImportTable(VolumeCatalog& catalog, AccessControl& access) : catalog_(catalog), access_(access) {}

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] const std::map<uint64_t, proto::Import>& get_imports() const { return imports_; }
  // Fails with kStaleRequest unless the import exists and is in that round.
  [[nodiscard]] Status check_round(uint64_t move_id, uint64_t round) const;

  // A failed command changes nothing.
  VolumeCatalog::Operations apply_command(const proto::MoveCommand& command);

 private:
  using Operations = VolumeCatalog::Operations;

  Operations open_import(const proto::MoveCommand& command);
  Operations put_image(proto::Import& move, const proto::MoveImage& image);
  Operations delete_image(proto::Import& move, VolumeId item_id);
  Operations close_import(uint64_t move_id, bool is_activation);

  VolumeCatalog& catalog_;
  AccessControl& access_;
  std::map<uint64_t, proto::Import> imports_;  // By move ID.
};

}  // namespace pairstore
