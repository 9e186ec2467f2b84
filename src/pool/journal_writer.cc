#include "pool/journal_writer.h"

#include "pool/checkpoint_backlog.h"
#include "pool/checkpoint_priority.h"
#include "protocol/unknown_fields.h"

namespace pairstore {
namespace {

// Small generations free the journal smoothly; each costs a read one more hash lookup.
constexpr uint64_t kGenerationsPerRing = 16;
constexpr uint64_t kMaxGenerationSize = 32 * kMiB;
// For one generation of the normal size. See journal/7003.
constexpr Duration kMaxFastCheckpointDuration = std::chrono::seconds(2);
// Bounds the generations that volume operations end early.
constexpr uint64_t kMaxExtraGenerationCount = 48;
// For the boundary, lifetime, writer, result and session expiry records that can accompany a
// request's record.
constexpr uint64_t kReservedBytes = kBlockSize;
// The disk log pads each request's records to a block.
constexpr uint64_t kMaxDeletionReserveBytes = 16 * kBlockSize;
constexpr uint64_t kDeletionReserveDivisor = 64;

// A record of a few bytes can leave two blocks for the checkpoint to complete.
uint64_t get_generation_size(const JournalGeneration& generation, uint64_t end_offset) {
  return std::max(end_offset - generation.begin_offset, generation.allocation_bytes);
}

// A part that a command may have, and the feature that a pool needs to store it.
struct CommandPart {
  bool is_present;
  Feature feature;
  std::string_view name;
};

bool needs_strict_replication(const proto::ReplicationCommand& command) {
  return command.has_strict_rules() || command.checks_generation() ||
         command.has_forget_released_points() || command.released_point_id() != 0 ||
         command.become_replica().lacks_common_point();
}

Status check_command_level(const proto::JournalCommand& command, FeatureLevel level) {
  if (level == kSupportedFeatureLevel) return {};
  const proto::Command& host_command = command.host_command();
  const proto::AccessCommand& access = host_command.access();
  const proto::HostRecord& host =
      access.has_put_host() ? access.put_host() : access.map_volume().host();
  const proto::MoveImage& image = host_command.move().put_image();
  const auto& moved_access = image.item().access();
  const std::initializer_list<CommandPart> parts = {
      {host.has_aliases(), Feature::kHostAttributes, "overlapping credentials"},
      {!host.iqns().empty(), Feature::kHostAttributes, "a host's IQNs"},
      {host.allows_multiple_addresses(), Feature::kHostAttributes, "a host's multiple addresses"},
      {host.requires_tls(), Feature::kHostAttributes, "a host's TLS requirement"},
      {!host.labels().empty() || !host.group_name().empty(), Feature::kLabels,
       "a host's labels and group"},
      {command.has_persistent_reservation() || access.has_clear_persistent_reservation() ||
           moved_access.has_persistent_reservation(),
       Feature::kPersistentReservations, "persistent reservations"},
      {host_command.has_put_manager_record() || host_command.has_success_record(),
       Feature::kManagerRecords, "manager records"},
      {has_writer_identities(moved_access), Feature::kTypedWriters, "the writers of this volume"},
      {needs_paged_moves(host_command.move()), Feature::kPagedMoves, "paged moves"},
      {host_command.request_digest() != 0, Feature::kRequestDigests, "request digests"},
      {needs_safe_reverts(host_command.move()), Feature::kSafeReverts, "moves of version 4"},
      {needs_standby_mappings(host_command.move()), Feature::kStandbyMappings, "standby mappings"},
      {host_command.move().has_update_standby_mappings(), Feature::kStandbyUpdates,
       "updates of standby mappings"},
      {image.extends_access() && !image.item().catalog_entry().empty(), Feature::kPagedDeletions,
       "the mappings of this deleted volume"},
      {command.has_applied_comparison(), Feature::kRetryRecords, "applied comparisons"},
      {command.has_delivered_replies(), Feature::kRetryRecords, "delivered replies"},
      {access.confirm_partner_path().boot_id() != 0, Feature::kStrictFences,
       "the boot IDs of partner paths"},
      {access.attach_volume().has_gateway_start(), Feature::kSingleWriters, "gateway starts"},
      {command.has_stock_logins(), Feature::kStockLogins, "logins of stock hosts"},
      {host_command.has_protection() || host_command.delete_volume().is_retained() ||
           host_command.create_snapshot().lock_seconds() != 0 ||
           host_command.move().start_round().carries_protection(),
       Feature::kProtection, "deleted volumes, locks, groups and schedules"},
      {!host_command.restore_snapshot().source_volume_name().empty(), Feature::kCloneSources,
       "the origins of clones"},
      {host.is_remote() || host_command.create_snapshot().has_recovery_point() ||
           host_command.delete_snapshot().is_pruning(),
       Feature::kRemoteReplication, "replications"},
      {needs_strict_replication(host_command.protection().replication()),
       Feature::kStrictReplication, "this command of a replication"},
      {!moved_access.target_identity().scsi_uuid().empty(), Feature::kStrictReplication,
       "the SCSI identifiers of replicas"},
      {!host.replica_pair_names().empty(), Feature::kStrictReplication, "the pairs of a remote"},
  };
  for (const auto& [is_present, feature, name] : parts) {
    if (!is_present || supports_feature(level, feature)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the pool is at feature level {}, and stores {} from level {}; upgrade both "
                      "of its controllers",
                      level, name, get_required_level(feature));
  }
  return {};
}

}  // namespace

JournalWriter::JournalWriter(PoolState& state, Replication& replication, Epoch epoch,
                             proto::PoolLifetime lifetime, Callback<> on_seal)
    : state_(state),
      ring_(state.get_ring()),
      replication_(replication),
      epoch_(epoch),
      lifetime_(std::move(lifetime)),
      generation_size_(std::min(ring_.get_capacity() / kGenerationsPerRing, kMaxGenerationSize)),
      on_seal_(std::move(on_seal)) {}

uint64_t JournalWriter::get_available_bytes() const {
  return std::max(ring_.get_free_bytes(), kReservedBytes) - kReservedBytes;
}

bool JournalWriter::has_space(uint64_t payload_size, bool is_for_deletion) const {
  const uint64_t reserve_bytes =
      is_for_deletion
          ? 0
          : std::min(kMaxDeletionReserveBytes, ring_.get_capacity() / kDeletionReserveDivisor);
  return ring_.get_append_size(payload_size) + reserve_bytes <= get_available_bytes();
}

uint64_t JournalWriter::get_checkpoint_size() const {
  if (state_.get_generations().size() == 1) return generation_size_;
  const JournalGeneration& oldest = state_.get_generations().front();
  return std::max(generation_size_, get_generation_size(oldest, oldest.end.offset));
}

void JournalWriter::record_checkpoint(uint64_t size_bytes, Duration duration) {
  if (size_bytes < generation_size_ / 2) return;  // Its fixed costs hide the disks' rate.
  are_checkpoints_fast_ = to_seconds(duration) * static_cast<double>(generation_size_) <=
                          to_seconds(kMaxFastCheckpointDuration) * static_cast<double>(size_bytes);
}

bool JournalWriter::has_generation_for(const proto::Command& command) const {
  return !needs_boundary(command) ||
         state_.get_generations().size() <
             (get_checkpoint_backlog(state_) / generation_size_) + kMaxExtraGenerationCount;
}

bool JournalWriter::needs_boundary(const proto::Command& command) const {
  return state_.is_volume_operation(command) && state_.get_generations().back().index.has_data();
}

Status JournalWriter::append_record(RecordHeader header,
                                    absl::FunctionRef<void(MutableByteSpan)> fill_payload,
                                    std::span<const uint32_t> sector_checksums) {
  header.epoch = epoch_;
  Status status = state_.apply_record(ring_.append_record(header, fill_payload, sector_checksums));
  if (header.type == RecordType::kCommand) append_command_result(status);
  if (header.get_payload_size() > CheckpointPriority::kMaxSmallRequestSize) {
    large_write_bytes_ += header.length;
  }
  // A takeover repeats a checkpoint. On slow disks, small writes would wait over 20 s for a large
  // one. Streams wait for the disks anyway, and need the higher rate.
  const bool may_grow = are_checkpoints_fast_ || large_write_bytes_ >= generation_size_ / 2;
  const uint64_t size_limit =
      may_grow && ring_.is_half_full() ? get_max_generation_size() : generation_size_;
  if (get_generation_size(state_.get_generations().back(), ring_.get_head().offset) >= size_limit) {
    seal_generation();
  }
  replication_.request_commit();
  return status;
}

Status JournalWriter::append_command(RecordHeader header, const proto::JournalCommand& command) {
  std::string encoding = command.SerializeAsString();
  if (command.host_command().protection().has_replication() &&
      has_feature(Feature::kStrictReplication)) {
    proto::JournalCommand stamped = command;
    stamped.mutable_host_command()
        ->mutable_protection()
        ->mutable_replication()
        ->set_has_strict_rules(true);
    encoding = stamped.SerializeAsString();
  }
  // A newer client's fields would be ignored here, but not by a newer partner.
  Status status = check_fields_known(command.GetTypeName(), view_as_bytes(encoding));
  if (status) status = check_command_level(command, replication_.get_pool_feature_level());
  if (!status) {
    header.type = RecordType::kRefusal;
    header.status = status.error().code;
    std::ignore = append_record(header, [](MutableByteSpan /*payload*/) {});
    return status;
  }
  begin_lifetime();
  begin_typed_writers();
  if (needs_boundary(command.host_command())) seal_generation();
  return append_encoded_command(header, encoding);
}

void JournalWriter::begin_lifetime() {
  if (state_.get_catalog().is_in_lifetime(lifetime_.data_generation())) return;
  proto::JournalCommand command;
  *command.mutable_begin_lifetime() = lifetime_;
  // The field only affects mappings of release 0.1.0. Any other pool may have a mirror of release
  // f8caeae, which would refuse it.
  if (state_.get_catalog().has_lifetime() || state_.get_access().get_mapping_count() == 0) {
    command.mutable_begin_lifetime()->clear_withholds_duplicate_writes();
  }
  PAIRSTORE_CHECK(append_encoded_command({}, command.SerializeAsString()));
}

void JournalWriter::begin_typed_writers() {
  if (!has_feature(Feature::kTypedWriters) || state_.get_access().has_typed_writers()) return;
  proto::JournalCommand command;
  command.mutable_writer_record()->mutable_begin_typed_writers();
  PAIRSTORE_CHECK(append_encoded_command({}, command.SerializeAsString()));
}

Status JournalWriter::append_encoded_command(RecordHeader header, const std::string& encoding) {
  header.type = RecordType::kCommand;
  header.length = static_cast<uint32_t>(encoding.size());
  return append_record(
      header, [&](MutableByteSpan payload) { copy_into(payload, view_as_bytes(encoding)); });
}

void JournalWriter::append_command_result(const Status& result) {
  constexpr RecordType kType = RecordType::kCommandResult;
  if (replication_.get_pool_feature_level() < get_required_feature_level(kType)) return;
  ring_.append_record(
      {.epoch = epoch_, .type = kType, .status = result ? ErrorCode::kOk : result.error().code});
}

void JournalWriter::seal_generation() {
  large_write_bytes_ = 0;
  const JournalRecord boundary =
      ring_.append_record({.epoch = epoch_, .type = RecordType::kBoundary});
  PAIRSTORE_CHECK(state_.apply_record(boundary));
  replication_.request_commit();
  on_seal_();
}

}  // namespace pairstore
