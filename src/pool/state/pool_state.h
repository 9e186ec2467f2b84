#pragma once

#include <deque>

#include "pool/access/access_control.h"
#include "pool/moves/export_table.h"
#include "pool/moves/import_table.h"
#include "pool/protection/protection_table.h"
#include "pool/replicas/change_log.h"
#include "pool/replicas/replication_table.h"
#include "pool/state/applied_request_table.h"
#include "pool/state/comparison_history.h"
#include "pool/state/generation_filter.h"
#include "pool/state/index_generation.h"
#include "pool/state/manager_record_table.h"
#include "pool/state/metadata_parser.h"
#include "pool/state/session_table.h"
#include "pool/state/volume_catalog.h"

namespace pairstore {

// A proto::PoolMetadata in parts. Concatenating their encodings in any order merges the messages.
// Generations share each part until a record changes it.
struct EncodedMetadata {
  // Returns the parts that are not empty.
  [[nodiscard]] std::vector<SharedBytes> list_parts() const;

  SharedPageList volume_pages;   // Can be null.
  SharedPageList access_pages;   // Can be null.
  SharedPageList host_pages;     // Can be null.
  SharedPageList request_pages;  // Can be null.
  SharedBytes hosts;             // The rest of the AccessState.
  SharedBytes moves;
  SharedBytes manager_records;
  SharedBytes comparisons;
  SharedBytes other_fields;  // Mostly the sessions, which change with every write.
};

// The records between two boundaries.
struct JournalGeneration {
  IndexGeneration index;
  uint64_t begin_offset = 0;
  uint64_t allocation_bytes = 0;
  bool has_records = false;
  // The boundary that seals the generation sets end and metadata.
  JournalPosition end;
  EncodedMetadata metadata;
};

// What the live records of a journal ring add to the last checkpoint. It is a deterministic
// function of those records, so the owner and its partner each maintain an identical one.
class PoolState {
 public:
  explicit PoolState(JournalRing& ring, LegacyUuidFunction derive_legacy_uuid = nullptr)
      : ring_(ring), catalog_(std::move(derive_legacy_uuid)) {}
  PoolState(const PoolState&) = delete;
  PoolState& operator=(const PoolState&) = delete;
  ~PoolState() = default;

  // Starts from the checkpoint at the ring's tail. See parse_metadata(). The state is consistent
  // at each call of yield, and no record may be applied until the task has ended.
  Task<Status> load_checkpoint(
      SharedBytes metadata, YieldFunction yield = []() -> Task<> { co_return; });
  // Applies the next record, and returns the result of its request.
  Status apply_record(const JournalRecord& record);
  // Frees the records and generations up to a committed checkpoint. Returns false, and frees
  // nothing, unless checkpoint is the ring's tail or the end of a sealed generation.
  [[nodiscard]] bool release_checkpoint(const JournalPosition& checkpoint);

  // True if the command must be preceded by a boundary when the open generation has data.
  [[nodiscard]] bool is_volume_operation(const proto::Command& command) const;

  [[nodiscard]] JournalRing& get_ring() const { return ring_; }
  [[nodiscard]] const VolumeCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] HostSessionTable& get_sessions() { return sessions_; }
  [[nodiscard]] const HostSessionTable& get_sessions() const { return sessions_; }
  [[nodiscard]] const AccessControl& get_access() const { return access_; }
  [[nodiscard]] const ExportTable& get_exports() const { return exports_; }
  [[nodiscard]] const ImportTable& get_imports() const { return imports_; }
  [[nodiscard]] const ReplicationTable& get_replications() const { return replications_; }
  [[nodiscard]] const ChangeLog& get_change_log() const { return change_log_; }
  [[nodiscard]] const ManagerRecordTable& get_manager_records() const { return manager_records_; }
  [[nodiscard]] const AppliedRequestTable& get_applied_requests() const {
    return applied_requests_;
  }
  [[nodiscard]] const ComparisonHistory& get_comparisons() const { return comparisons_; }
  // Counts the records since the last checkpoint that map a volume to the host, if it has an IQN.
  [[nodiscard]] size_t count_recent_mappings(const std::string& host_name) const;
  // Oldest first. The last one is open, and the others are sealed.
  [[nodiscard]] const std::deque<JournalGeneration>& get_generations() const {
    return generations_;
  }
  [[nodiscard]] const GenerationFilter& get_generation_filter() const { return generation_filter_; }
  [[nodiscard]] std::vector<SharedBytes> list_checkpoint_metadata() const {
    return checkpoint_metadata_.list_parts();
  }
  // The pool space reserved by all live records.
  [[nodiscard]] uint64_t get_allocation_bytes() const { return allocation_bytes_; }
  // The end of the last record that can affect a read other than by supplying its data.
  [[nodiscard]] uint64_t get_read_barrier_offset() const { return read_barrier_offset_; }
  // The same for a read of this volume that succeeds.
  [[nodiscard]] uint64_t get_read_barrier_offset(VolumeId volume_id) const;
  // Increases whenever the catalog may have changed. Local to this process.
  [[nodiscard]] uint64_t get_metadata_version() const { return metadata_version_; }

 private:
  Status apply_effect(const JournalRecord& record);
  Status apply_block_record(const JournalRecord& record);
  Status apply_command(const JournalRecord& record);
  Status open_session(const proto::OpenSession& request, Epoch epoch);
  Status begin_lifetime(const proto::PoolLifetime& lifetime);
  Status apply_host_command(const proto::Command& command, const RecordHeader& header);
  Status apply_access_command(const proto::AccessCommand& command, const RecordHeader& header);
  Status apply_move_command(const proto::MoveCommand& command);
  Status apply_protection_command(const proto::ProtectionCommand& command, ClientId client_id);
  Status create_volume(const proto::Command::CreateVolume& command);
  Status delete_volume(const proto::Command& command);
  Status create_snapshots(const proto::Command::SnapshotSet& command);
  Status delete_snapshots(const proto::Command::SnapshotSet& command);
  Status restore_snapshot(const proto::Command& command);
  Status add_operations(const VolumeCatalog::Operations& operations);
  [[nodiscard]] bool has_iscsi_login(const std::string& host_name) const;
  // Does nothing while the host has an iSCSI login.
  void release_retired_luns(const std::string& host_name);
  void remove_comparisons_after_logout(CredentialId credential_id);
  void close_session(ClientId client_id, bool keeps_claims);
  void seal_generation(const JournalPosition& end);

  JournalRing& ring_;
  VolumeCatalog catalog_;
  HostSessionTable sessions_;
  AccessControl access_{
      catalog_, sessions_,
      [this](const std::string& host_name) {
        return exports_.get_pinned_hosts().is_pinned(host_name);
      },
      [this](const std::string& host_name) { return has_iscsi_login(host_name); },
      [this](const std::string& host_name) { exports_.get_pinned_hosts().remove_host(host_name); }};
  ExportTable exports_{catalog_, access_};
  ImportTable imports_{catalog_, access_};
  ProtectionTable protection_{catalog_, access_};
  ReplicationTable replications_{catalog_, access_, exports_};
  ChangeLog change_log_;
  ManagerRecordTable manager_records_;
  AppliedRequestTable applied_requests_;
  ComparisonHistory comparisons_;
  std::deque<JournalGeneration> generations_{1};
  GenerationFilter generation_filter_{ring_.get_capacity()};  // Of the kWrite records.
  EncodedMetadata checkpoint_metadata_;
  EncodedMetadata sealed_metadata_;      // As of the last boundary.
  bool may_have_changed_tables_ = true;  // Its hosts, moves or manager_records.
  uint64_t allocation_bytes_ = 0;
  uint64_t read_barrier_offset_ = 0;
  // Of the records that affect the reads of all volumes, and of the live ones that affect one.
  uint64_t pool_barrier_offset_ = 0;
  absl::flat_hash_map<VolumeId, uint64_t> volume_barrier_offsets_;
  // The end offset and the host name of each record that count_recent_mappings() counts.
  std::vector<std::pair<uint64_t, std::string>> recent_mappings_;
  uint64_t metadata_version_ = 0;
};

}  // namespace pairstore
