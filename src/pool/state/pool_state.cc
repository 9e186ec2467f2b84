#include "pool/state/pool_state.h"

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "pool/protection/deleted_access.h"
#include "pool/protection/volume_naming.h"
#include "pool/state/discardable_luns.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

constexpr size_t kReleasedVolumesPerStep = 2048;
constexpr size_t kEncodedAccessPagesPerStep = 4;

Status make_malformed_record_error(const JournalRecord& record) {
  return make_error(ErrorCode::kCorruption,
                    "journal record {} is malformed: type {}, volume {}, offset {}, length {}",
                    record.header.lsn, std::to_underlying(record.header.type),
                    record.header.volume_id, record.header.volume_offset, record.header.length);
}

void encode_part(SharedBytes& part, absl::FunctionRef<void(proto::PoolMetadata&)> save_fields) {
  proto::PoolMetadata metadata;
  save_fields(metadata);
  update_part(part, metadata);
}

// False if the command can only make reads fail, or changes only the targets of its operations.
bool may_affect_any_read(const proto::JournalCommand& command) {
  const proto::Command& host_command = command.host_command();
  return command.has_begin_lifetime() || host_command.has_move() ||
         host_command.has_resize_volume() || host_command.has_restore_snapshot() ||
         host_command.protection().has_undelete_volume() ||
         host_command.protection().has_replication() || host_command.access().has_put_host() ||
         host_command.access().has_map_volume() ||
         host_command.access().has_clear_persistent_reservation();
}

}  // namespace

std::vector<SharedBytes> EncodedMetadata::list_parts() const {
  std::vector<SharedBytes> parts;
  for (const SharedPageList& pages : {volume_pages, access_pages, host_pages, request_pages}) {
    if (pages) parts.insert(parts.end(), pages->begin(), pages->end());
  }
  for (const SharedBytes* part : {&hosts, &moves, &manager_records, &comparisons, &other_fields}) {
    if (!part->empty()) parts.push_back(*part);
  }
  return parts;
}

Task<Status> PoolState::load_checkpoint(SharedBytes metadata, YieldFunction yield) {
  VolumeCatalog other_catalog = catalog_.make_empty_copy();
  const Result<proto::PoolMetadata> message =
      co_await parse_metadata(metadata.get_bytes(), other_catalog, yield);
  if (!message) co_return forward_error(message);
  std::swap(catalog_, other_catalog);
  sessions_.load(*message);
  if (Status status = access_.load(*message); !status) co_return status;
  exports_.load(*message);
  imports_.load(*message);
  manager_records_.load(*message);
  comparisons_.load(*message);
  applied_requests_.load(*message);
  change_log_ = ChangeLog();
  generations_.clear();
  generations_.push_back({.begin_offset = ring_.get_tail().offset});
  checkpoint_metadata_ = {.other_fields = std::move(metadata)};
  may_have_changed_tables_ = true;
  allocation_bytes_ = 0;
  read_barrier_offset_ = pool_barrier_offset_ = 0;
  volume_barrier_offsets_.clear();
  recent_mappings_.clear();
  ++metadata_version_;
  while (!access_.encode_pages(kEncodedAccessPagesPerStep)) co_await yield();
  while (!other_catalog.release_volumes(kReleasedVolumesPerStep)) co_await yield();
  co_return Status();
}

Status PoolState::apply_record(const JournalRecord& record) {
  const RecordHeader& header = record.header;
  if (header.type == RecordType::kPadding) return {};
  if (header.type == RecordType::kBoundary) {
    seal_generation(record.end);
    return {};
  }
  generations_.back().has_records = true;
  if (header.type != RecordType::kWrite) read_barrier_offset_ = record.end.offset;
  Status status = apply_effect(record);
  sessions_.record_result(header.client_id, header.sequence_number,
                          header.sequence_number - header.unanswered_count,
                          status ? ErrorCode::kOk : status.error().code);
  return status;
}

bool PoolState::release_checkpoint(const JournalPosition& checkpoint) {
  if (checkpoint == ring_.get_tail()) return true;
  const auto open_generation = std::prev(generations_.end());
  const auto last =
      std::ranges::find(generations_.begin(), open_generation, checkpoint, &JournalGeneration::end);
  if (last == open_generation) return false;
  checkpoint_metadata_ = std::move(last->metadata);
  ring_.truncate_prefix(checkpoint);
  absl::erase_if(volume_barrier_offsets_,
                 [&checkpoint](const auto& entry) { return entry.second <= checkpoint.offset; });
  std::erase_if(recent_mappings_,
                [&checkpoint](const auto& entry) { return entry.first <= checkpoint.offset; });
  while (generations_.front().begin_offset < ring_.get_tail().offset) {
    allocation_bytes_ -= generations_.front().allocation_bytes;
    generations_.pop_front();
  }
  return true;
}

uint64_t PoolState::get_read_barrier_offset(VolumeId volume_id) const {
  const auto entry = volume_barrier_offsets_.find(volume_id);
  return std::max(pool_barrier_offset_, entry == volume_barrier_offsets_.end() ? 0 : entry->second);
}

size_t PoolState::count_recent_mappings(const std::string& host_name) const {
  return std::ranges::count_if(recent_mappings_,
                               [&](const auto& entry) { return entry.second == host_name; });
}

bool PoolState::is_volume_operation(const proto::Command& command) const {
  if (command.has_move()) {
    // Each host that follows a move sends an activation, and all but the first do nothing.
    return !command.move().has_activate_import() ||
           imports_.get_imports().contains(command.move().move_id());
  }
  return command.has_delete_volume() || command.has_clone_volume() ||
         command.has_create_snapshot() || command.has_restore_snapshot() ||
         command.has_delete_snapshot() || command.protection().has_purge_volumes() ||
         (command.protection().has_replication() &&
          !command.protection().replication().has_save_progress());
}

Status PoolState::apply_effect(const JournalRecord& record) {
  switch (record.header.type) {
    case RecordType::kWrite:
    case RecordType::kZero:
      return apply_block_record(record);
    case RecordType::kCommand:
      return apply_command(record);
    case RecordType::kRefusal:
      return make_error(record.header.status, "{}", describe_error_code(record.header.status));
    default:
      return make_malformed_record_error(record);
  }
}

Status PoolState::apply_block_record(const JournalRecord& record) {
  const RecordHeader& header = record.header;
  if (!catalog_.check_write_range(header.volume_id, header.volume_offset, header.length)) {
    return make_malformed_record_error(record);
  }
  access_.record_write(header.client_id, header.volume_id);
  change_log_.record_change(header.volume_id, header.volume_offset, header.length,
                            header.type == RecordType::kZero);
  if (!comparisons_.is_empty() && sessions_.check_session(header.client_id)) {
    may_have_changed_tables_ |= comparisons_.record_write(
        sessions_.get_owner(header.client_id).credential_id, header, catalog_.is_strict());
  }
  JournalGeneration& generation = generations_.back();
  const uint64_t first_sector = header.volume_offset / kSectorSize;
  const uint64_t sector_count = header.length / kSectorSize;
  if (header.type == RecordType::kWrite) {
    generation.index.add_sectors(header.volume_id, first_sector, sector_count,
                                 make_sector_ref(ring_, record.payload_offset));
    generation_filter_.add_blocks(
        header.volume_id, first_sector / kSectorsPerBlock,
        divide_rounding_up(first_sector + sector_count, kSectorsPerBlock));
  } else {
    generation.index.add_zeroes(header.volume_id, first_sector, sector_count);
    volume_barrier_offsets_[header.volume_id] = read_barrier_offset_;
  }
  may_have_changed_tables_ |=
      imports_.consume_reservation(header.volume_id, header.get_allocation_bytes());
  generation.allocation_bytes += header.get_allocation_bytes();
  allocation_bytes_ += header.get_allocation_bytes();
  return {};
}

Status PoolState::apply_command(const JournalRecord& record) {
  const auto command = parse_message<proto::JournalCommand>(record.payload);
  if (!command) return make_malformed_record_error(record);
  may_have_changed_tables_ = true;
  if (may_affect_any_read(*command)) pool_barrier_offset_ = read_barrier_offset_;
  if (command->has_pool_time()) catalog_.set_pool_time(command->pool_time());
  if (command->begins_strict_catalog()) catalog_.begin_strict_rules();
  switch (command->operation_case()) {
    case proto::JournalCommand::kHostCommand: {
      ++metadata_version_;
      const proto::Command& host_command = command->host_command();
      const uint64_t digest = host_command.request_digest();
      if (digest != 0 && applied_requests_.contains_digest(digest)) return {};
      const std::vector<std::string> mapped_hosts = list_mapped_hosts(catalog_, host_command);
      Status status = apply_host_command(host_command, record.header);
      if (status && digest != 0) applied_requests_.add_digest(digest);
      for (const std::string& host_name : mapped_hosts) {
        if (status) recent_mappings_.emplace_back(record.end.offset, host_name);
      }
      // The operation stands even if the table is full.
      if (status && host_command.has_success_record()) {
        std::ignore = manager_records_.put_record(host_command.success_record());
      }
      return status;
    }
    case proto::JournalCommand::kOpenSession:
      return open_session(command->open_session(), record.header.epoch);
    case proto::JournalCommand::kExpireClientId:
      access_.record_expiry(command->expire_client_id());
      close_session(command->expire_client_id(), /*keeps_claims=*/true);
      return {};
    case proto::JournalCommand::kBeginLifetime:
      ++metadata_version_;
      return begin_lifetime(command->begin_lifetime());
    case proto::JournalCommand::kWriterRecord:
      return access_.apply_record(command->writer_record());
    case proto::JournalCommand::kPersistentReservation:
      volume_barrier_offsets_[command->persistent_reservation().volume_id()] = read_barrier_offset_;
      return access_.change_persistent_reservation(command->persistent_reservation());
    case proto::JournalCommand::kAppliedComparison:
      comparisons_.add_comparison(command->applied_comparison(), catalog_.is_strict());
      return {};
    case proto::JournalCommand::kDeliveredReplies:
      for (const uint64_t sequence_number : command->delivered_replies().sequence_numbers()) {
        comparisons_.remove_request({command->delivered_replies().client_id(), sequence_number});
      }
      return {};
    case proto::JournalCommand::kObservedRange:
      return {};
    case proto::JournalCommand::kStockLogins:
      exports_.get_pinned_hosts().set_login_mask(command->stock_logins());
      release_retired_luns(command->stock_logins().host_name());
      if (const proto::HostRecord* host =
              access_.get_hosts().find_by_name(command->stock_logins().host_name());
          host != nullptr && catalog_.is_strict()) {
        remove_comparisons_after_logout(host->credential_id());
      }
      return {};
    case proto::JournalCommand::kMaxEntryCount:
      catalog_.set_max_entry_count(std::max<size_t>(command->max_entry_count(), kMaxVolumeCount));
      return {};
    case proto::JournalCommand::kLockExpiry:
      protection_.end_locks(command->lock_expiry());
      return {};
    case proto::JournalCommand::kCompletedRun:
      protection_.record_run(command->completed_run());
      return {};
    case proto::JournalCommand::OPERATION_NOT_SET:
      break;
  }
  return make_malformed_record_error(record);
}

Status PoolState::open_session(const proto::OpenSession& request, Epoch epoch) {
  if (is_stock_instance_name(request.instance_name())) {
    exports_.get_pinned_hosts().set_pinned(request.credential_id(), true);
  }
  Status status = sessions_.open_session(request, epoch + catalog_.get_id_offset());
  if (status) access_.begin_session(sessions_.get_last_client_id(), request);
  return status;
}

Status PoolState::begin_lifetime(const proto::PoolLifetime& lifetime) {
  const bool is_first = !catalog_.has_lifetime();
  access_.retire_lost_luns(lifetime.data_generation() - catalog_.get_data_generation(),
                           count_moving_mappings(*this));
  catalog_.begin_lifetime(lifetime);
  if (is_first) {
    access_.upgrade_writers();
    if (!lifetime.withholds_duplicate_writes()) access_.upgrade_mappings();
  }
  if (lifetime.follows_data_loss()) access_.require_remap();
  if (!is_first || lifetime.follows_data_loss()) access_.detach_administrator_writers();
  if (lifetime.data_generation() == exports_.get_data_generation()) return {};
  imports_.record_rollback();
  return add_operations(exports_.record_rollback(lifetime.data_generation()));
}

Status PoolState::apply_host_command(const proto::Command& command, const RecordHeader& header) {
  const ClientId client_id = header.client_id;
  if (is_volume_operation(command) && generations_.back().index.has_data()) {
    return make_error(ErrorCode::kCorruption, "a volume operation lacks its boundary record");
  }
  if (Status status = catalog_.check_generation(command); !status) return status;
  if (Status status = replications_.check_command(command); !status) return status;
  switch (command.operation_case()) {
    case proto::Command::kAdvanceCatalogGeneration:
      catalog_.advance_generation();
      return {};
    case proto::Command::kPutManagerRecord:
      return manager_records_.put_record(command.put_manager_record());
    case proto::Command::kFenceEarlierSessions:
      access_.fence_earlier_sessions(client_id);
      return {};
    case proto::Command::kCloseSession:
      if (command.close_session().is_final() && sessions_.check_session(client_id)) {
        const CredentialId credential_id = sessions_.get_owner(client_id).credential_id;
        exports_.get_pinned_hosts().set_pinned(credential_id, false);
        remove_comparisons_after_logout(credential_id);
        release_retired_luns(std::string(access_.get_host_name(credential_id)));
      }
      close_session(client_id, command.close_session().keeps_claims());
      return {};
    case proto::Command::kAccess:
      return apply_access_command(command.access(), header);
    case proto::Command::kCreateVolume:
      return create_volume(command.create_volume());
    case proto::Command::kResizeVolume:
      if (const Volume* volume = catalog_.find_by_name(command.resize_volume().name())) {
        access_.invalidate_views(volume->id());
      }
      return catalog_.resize_volume(command.resize_volume());
    case proto::Command::kSetVolumeLimits:
      return catalog_.set_limits(command.set_volume_limits());
    case proto::Command::kDeleteVolume:
      return delete_volume(command);
    case proto::Command::kCloneVolume:
      return add_operations(catalog_.clone_volume(command.clone_volume()));
    case proto::Command::kCreateSnapshot:
      return create_snapshots(command.create_snapshot());
    case proto::Command::kRestoreSnapshot:
      return restore_snapshot(command);
    case proto::Command::kDeleteSnapshot:
      return delete_snapshots(command.delete_snapshot());
    case proto::Command::kMove:
      return apply_move_command(command.move());
    case proto::Command::kProtection:
      if (command.protection().has_annotate_volume()) {
        return annotate_volume(catalog_, command.protection().annotate_volume());
      }
      if (command.protection().has_rename_volume()) {
        return rename_volume(catalog_, access_, exports_, command.protection().rename_volume());
      }
      return apply_protection_command(command.protection(), client_id);
    case proto::Command::OPERATION_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "this release does not know the command");
}

Status PoolState::apply_access_command(const proto::AccessCommand& command,
                                       const RecordHeader& header) {
  const std::string& host_name =
      command.has_put_host() ? command.put_host().name() : command.map_volume().host().name();
  const auto copy_host_record = [&] {
    const proto::HostRecord* host = access_.get_hosts().find_by_name(host_name);
    return host == nullptr ? proto::HostRecord() : *host;
  };
  std::optional<HostChange> change;
  if (catalog_.is_strict() && !host_name.empty()) {
    change = {copy_host_record(), {}, exports_.get_pinned_hosts().is_pinned(host_name)};
  }
  Status status = access_.apply_command(
      command, header.client_id,
      sessions_.decode_sequence_number(header.client_id, header.sequence_number));
  if (!change) return status;
  change->current = copy_host_record();  // Even a refused mapping stores its host's record.
  if (!catalog_.get_protection_index().get_deleted_ids().empty()) {
    apply_to_deleted_volumes(*change, access_, sessions_, catalog_);
  }
  const proto::HostRecord& previous = change->previous;
  const proto::HostRecord& current = change->current;
  if (!is_host_deleted(current) && current.registration_id() == previous.registration_id() &&
      current.credential_id() != previous.credential_id()) {
    comparisons_.replace_credential(previous.credential_id(), current.credential_id());
  }
  return status;
}

Status PoolState::apply_move_command(const proto::MoveCommand& command) {
  Status status =
      add_operations(ExportTable::accepts_command(command) ? exports_.apply_command(command)
                                                           : imports_.apply_command(command));
  if (!status || !command.has_begin_export()) return status;
  return add_operations(replications_.discard_updates_of_moving_volumes());
}

Status PoolState::apply_protection_command(const proto::ProtectionCommand& command,
                                           ClientId client_id) {
  if (!command.has_replication()) return add_operations(protection_.apply_command(command));
  const CredentialId credential_id = sessions_.check_session(client_id)
                                         ? sessions_.get_owner(client_id).credential_id
                                         : kAdministratorCredentialId;
  Status status = add_operations(replications_.apply_command(command.replication(), credential_id));
  if (is_update_command(command.replication())) return status;
  for (const VolumeId volume_id : change_log_.list_volumes()) {
    if (find_membership(catalog_.find_by_id(volume_id)) == nullptr) {
      change_log_.remove_volume(volume_id);
    }
  }
  return status;
}

Status PoolState::create_volume(const proto::Command::CreateVolume& command) {
  Status status = catalog_.create_volume(command);
  if (!status) return status;
  const VolumeId volume_id = catalog_.find_by_name(command.name())->id();
  access_.set_shared(volume_id, command.is_shared());
  volume_barrier_offsets_[volume_id] = read_barrier_offset_;
  return status;
}

Status PoolState::delete_volume(const proto::Command& command) {
  const proto::Command::DeleteVolume& deletion = command.delete_volume();
  Status status = protection_.check_unlocked(deletion.name());
  if (status && !command.is_forced()) status = access_.check_unused(deletion.name());
  if (!status || exports_.pin_snapshot(deletion.name())) return status;
  const Volume* volume = catalog_.find_by_name(deletion.name());
  if (volume == nullptr || is_snapshot_name(volume->name()) ||
      deletion.retention_milliseconds() == 0) {
    return add_operations(catalog_.delete_volume(deletion));
  }
  return add_operations(protection_.retain_volume(*volume, deletion.retention_milliseconds()));
}

Status PoolState::create_snapshots(const proto::Command::SnapshotSet& command) {
  record_probe("snapshot.applied");
  Status status = add_operations(catalog_.create_snapshot(command, access_.has_typed_writers()));
  if (status && command.has_scheduled_run()) protection_.record_run(command.scheduled_run());
  if (!status || !command.has_recovery_point()) return status;
  for (const std::string& name : command.volume_names()) {
    change_log_.record_point(catalog_.find_by_name(name)->id(),
                             catalog_.find_by_name(make_snapshot_name(name, command.name()))->id());
  }
  return status;
}

Status PoolState::delete_snapshots(const proto::Command::SnapshotSet& command) {
  std::vector<proto::Command> deletions;
  for (const std::string& volume_name :
       std::set(command.volume_names().begin(), command.volume_names().end())) {
    const std::string name = make_snapshot_name(volume_name, command.name());
    if (catalog_.find_by_name(name) == nullptr) return make_missing_volume_error(name);
    if (Status status = protection_.check_unlocked(name); !status) return status;
    if (Status status = access_.check_detached(name); !status) return status;
    deletions.emplace_back().mutable_delete_volume()->set_name(name);
  }
  for (const proto::Command& deletion : deletions) {
    if (Status status = delete_volume(deletion); !status) return status;
  }
  return {};
}

Status PoolState::restore_snapshot(const proto::Command& command) {
  const auto& volume_names = command.restore_snapshot().volume_names();
  for (const std::string& name : volume_names) {
    if (Status status = access_.check_unused(name); !status && !command.is_forced()) {
      return status;
    }
  }
  Status status = add_operations(catalog_.restore_snapshot(command.restore_snapshot()));
  if (!status) return status;
  for (const std::string& name : volume_names) {
    access_.fence_writers(name);
    access_.invalidate_views(catalog_.find_by_name(name)->id());  // It may have grown.
  }
  return {};
}

Status PoolState::add_operations(const VolumeCatalog::Operations& operations) {
  if (!operations) return forward_error(operations);
  for (const VolumeOperation& operation : *operations) {
    if (operation.source_id == 0) access_.remove_volume(operation.target_id);
    change_log_.remove_volume(operation.target_id);
    generations_.back().index.add_volume_operation(operation);
    volume_barrier_offsets_[operation.target_id] = read_barrier_offset_;
  }
  return {};
}

bool PoolState::has_iscsi_login(const std::string& host_name) const {
  return exports_.get_pinned_hosts().get_login_mask(host_name, kIscsiInstanceName) != 0;
}

void PoolState::release_retired_luns(const std::string& host_name) {
  const proto::HostRecord* host = access_.get_hosts().find_by_name(host_name);
  if (host != nullptr && !has_iscsi_login(host_name)) {
    access_.release_retired_luns(host->credential_id());
    ++metadata_version_;  // A mapping may have waited for one of them.
  }
}

void PoolState::remove_comparisons_after_logout(CredentialId credential_id) {
  // A host that leaves over one protocol can still retry a command over the other.
  const std::string host_name(access_.get_host_name(credential_id));
  if (catalog_.is_strict() && exports_.get_pinned_hosts().is_pinned(host_name)) return;
  comparisons_.remove_comparisons([credential_id](const auto& comparison) {
    return comparison.credential_id() == credential_id;
  });
}

void PoolState::close_session(ClientId client_id, bool keeps_claims) {
  sessions_.close_session(client_id);
  access_.end_session(client_id, keeps_claims);
}

void PoolState::seal_generation(const JournalPosition& end) {
  using proto::PoolMetadata;
  EncodedMetadata& encoded = sealed_metadata_;
  encoded.access_pages = access_.list_pages();
  encoded.volume_pages = catalog_.list_pages();
  if (std::exchange(may_have_changed_tables_, false)) {
    encoded.host_pages = access_.list_host_pages();
    encoded.request_pages = applied_requests_.list_pages();
    encode_part(encoded.hosts,
                [this](PoolMetadata& part) { access_.save_attributes(*part.mutable_access()); });
    encode_part(encoded.moves, [this](PoolMetadata& part) {
      exports_.save(part);
      imports_.save(part);
    });
    encode_part(encoded.manager_records,
                [this](PoolMetadata& part) { manager_records_.save(part); });
    comparisons_.remove_comparisons([this](const proto::AppliedComparison& comparison) {
      return catalog_.find_by_id(comparison.volume_id()) == nullptr ||
             access_.get_host_name(comparison.credential_id()).empty();
    });
    encode_part(encoded.comparisons, [this](PoolMetadata& part) { comparisons_.save(part); });
  }
  encode_part(encoded.other_fields, [this](PoolMetadata& part) {
    part.set_format_version(kMetadataFormatVersion);
    catalog_.save_attributes(part);
    sessions_.save(part);
    // Below feature level 3 the partner may run f8caeae, which refuses a checkpoint with this
    // field.
    if (!access_.has_typed_writers()) part.clear_ended_sessions();
  });
  generations_.back().end = end;
  generations_.back().metadata = encoded;
  const IndexGeneration& sealed_index = generations_.back().index;
  generations_.push_back({.begin_offset = end.offset});
  generations_.back().index.reserve_blocks(sealed_index);
  generation_filter_.seal_generation();
}

}  // namespace pairstore
