#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

#include "journal/record.h"
#include "pool/access/access_control.h"
#include "pool/state/volume_catalog.h"
#include "protocol/host.pb.h"
#include "protocol/writer_digest.h"

namespace pairstore {

// The proto::LastWrites of each volume. No checkpoint stores it, and no replay decision reads it.
class LastWriteTable {
 public:
  // All writes before the checkpoint get one ID.
  void reset_to_checkpoint(uint64_t checkpoint_offset) {
    entries_.clear();
    checkpoint_write_id_ = kCheckpointFlag | checkpoint_offset;
  }

  void record_write(const RecordHeader& header, const AccessControl& access) {
    Entry& entry = entries_.try_emplace(header.volume_id, make_initial_entry()).first->second;
    if (std::exchange(entry.client_id, header.client_id) != header.client_id) {
      const uint64_t digest = compute_writer_digest(access.get_writer_identity(header.client_id));
      if (std::exchange(entry.writer_digest, digest) != digest) {
        entry.other_writer_write_id = entry.write_id;
      }
    }
    // A new owner can reuse the LSN of a record that was not committed.
    entry.write_id = header.epoch << kEpochShift ^ header.lsn;
  }

  void remove_deleted_volumes(const VolumeCatalog& catalog) {
    absl::erase_if(entries_, [&catalog](const auto& entry) {
      return catalog.find_by_id(entry.first) == nullptr;
    });
  }

  // The IDs differ from those that the volume had in another pool, or before it moved away.
  [[nodiscard]] proto::LastWrites describe_volume(const std::string& pool_name,
                                                  VolumeId volume_id) const {
    const uint64_t salt =
        compute_sector_hash(view_as_bytes(pool_name + '/' + std::to_string(volume_id)));
    const auto iterator = entries_.find(volume_id);
    const Entry entry = iterator == entries_.end() ? make_initial_entry() : iterator->second;
    proto::LastWrites writes;
    writes.set_write_id(entry.write_id ^ salt);
    writes.set_writer_digest(entry.writer_digest);
    writes.set_other_writer_write_id(entry.other_writer_write_id ^ salt);
    return writes;
  }

 private:
  static constexpr uint64_t kCheckpointFlag = uint64_t{1} << 63U;
  static constexpr unsigned kEpochShift = 44;

  struct Entry {
    ClientId client_id = 0;
    uint64_t writer_digest = 0;
    uint64_t write_id = 0;
    uint64_t other_writer_write_id = 0;
  };

  [[nodiscard]] Entry make_initial_entry() const {
    return {.write_id = checkpoint_write_id_, .other_writer_write_id = checkpoint_write_id_};
  }

  absl::flat_hash_map<VolumeId, Entry> entries_;
  uint64_t checkpoint_write_id_ = kCheckpointFlag;
};

}  // namespace pairstore
