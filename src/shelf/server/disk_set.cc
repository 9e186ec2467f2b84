#include "shelf/server/disk_set.h"

#include "base/test_hooks.h"
#include "config/topology.h"
#include "shelf/server/read_only_disk_file.h"
#include "shelf/shelf_identity.h"

namespace pairstore {
namespace {

constexpr size_t kMaxReservationSize = 1024;

Status check_disk_size(uint64_t size_bytes) {
  constexpr uint64_t kMaxDiskSize = 2048 * kTiB;
  if (size_bytes % kBlockSize == 0 && size_bytes <= kMaxDiskSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "disk size {} must be a multiple of {}, and at most {}", size_bytes, kBlockSize,
                    kMaxDiskSize);
}

bool is_same_reservation(const proto::Reservation& first, const proto::Reservation& second) {
  return first.epoch() == second.epoch() &&
         first.holder_incarnation() == second.holder_incarnation();
}

}  // namespace

DiskSet::DiskSet(Runtime& runtime, std::shared_ptr<CompletionHistory> history)
    : runtime_(runtime),
      history_(std::move(history)),
      log_tracker_(runtime),
      record_slots_(kMailboxMagic, kMailboxSlotSize) {}

ShelfDiskConfig DiskSet::make_disk_config(uint32_t disk_index) const {
  const ShelfConfig& shelf = pool_.get_pair().shelves[shelf_index_];
  // Data disks that do not fit may shrink after a reservation, which needs the other two disks.
  const DiskAllocation reserved_allocation =
      disk_index < kFirstDataDiskIndex ? DiskAllocation::kReservedFirst : DiskAllocation::kReserved;
  const auto make_config = [&](std::string_view role, uint64_t size_bytes) {
    return ShelfDiskConfig{
        .path = fmt::format("{}/{}-{}.disk", shelf.directory, pool_.get_pool().name, role),
        .pool_name = pool_.get_pool().name,
        .shelf_name = shelf.name,
        .disk_index = disk_index,
        .size_bytes = size_bytes,
        .allocation =
            pool_.get_settings().shelf.preallocate ? reserved_allocation : DiskAllocation::kSparse,
        .stall_timeout = pool_.get_settings().detection.shelf_timeout};
  };
  if (disk_index == kMailboxDiskIndex) return make_config("mailbox", kMailboxDiskSize);
  if (disk_index == kLogDiskIndex) {
    // A data shelf stores no log. The file only keeps the disk indexes the same on all shelves.
    return make_config("log", shelf_index_ < kQuorumShelfCount
                                  ? pool_.get_pair().get_journal_region_size()
                                  : kMailboxDiskSize);
  }
  return make_config(
      fmt::format("data{}", disk_index - kFirstDataDiskIndex),
      get_target_data_disk_size(pool_.get_pool(), get_columns_per_shelf(pool_.get_pool()),
                                pool_.get_shelf_count()));
}

Status DiskSet::open_disks(const PoolLocator& pool, size_t shelf_index, bool is_read_only) {
  pool_ = pool;
  shelf_index_ = shelf_index;
  is_read_only_ = is_read_only;
  const ShelfConfig& shelf = pool.get_pair().shelves[shelf_index];
  if (shelf.has_devices()) {
    devices_.emplace(runtime_, pool, shelf_index,
                     std::bind_front(&DiskSet::list_held_devices, this));
  }
  const size_t disk_count =
      kFirstDataDiskIndex + (shelf.has_data_disks ? pool.get_pool().data_disks_per_shelf : 0);
  bool is_any_file_open = false;
  for (uint32_t disk_index = 0; disk_index < kFirstDataDiskIndex + kMaxDataDisksPerShelf;
       ++disk_index) {
    ShelfDiskConfig config = make_disk_config(disk_index);
    // `disk add` installs disks that this machine's cluster file may not list yet.
    if (disk_index >= disk_count && !is_disk_file_present(config.path)) break;
    // A shelf that has changed to devices keeps each file until a spare replaces it.
    if (devices_ && disk_index >= kFirstDataDiskIndex && !is_disk_file_present(config.path)) {
      add_empty_slot();
      continue;
    }
    auto file = is_read_only
                    ? open_read_only_disk_file(runtime_, config.path)
                    : runtime_.open_disk_file(config.path, kDiskLabelSize + config.size_bytes);
    if (!file && file.error().is_retryable()) return forward_error(file);
    is_any_file_open = is_any_file_open || file.has_value();
    disks_.push_back(make_disk(std::move(config), std::move(file)));
  }
  log_tracker_.set_disks(get_mailbox_disk(), *disks_[kLogDiskIndex],
                         pool.get_settings().detection.heartbeat_interval);
  return is_any_file_open ? Status() : get_mailbox_status();
}

std::unique_ptr<ShelfDisk> DiskSet::make_disk(ShelfDiskConfig config,
                                              Result<std::unique_ptr<DiskFile>> file) {
  return std::make_unique<ShelfDisk>(runtime_, std::move(config), std::move(file), *history_,
                                     [this] { revoke_session_token(); });
}

void DiskSet::revoke_session_token() {
  session_token_.reset();
  if (is_mutation_enabled("data-thread-fence")) return;
  for (const auto& disk : disks_) {
    if (disk) disk->revoke_session();  // Null while install_disk() opens it.
  }
}

Task<Status> DiskSet::recover_state() {
  end_isolations();
  if (!get_mailbox_disk().is_label_loaded()) {
    record_.reset();
    is_accepted_ = false;
  }
  co_await load_labels();
  if (devices_ && !std::exchange(are_devices_scanned_, true)) co_await attach_initial_devices();
  // A failed write may have landed. Overwriting its slot keeps it from appearing after a restart.
  if (!get_mailbox_disk().get_status() && check_accepted())
    co_await write_reservation(get_mailbox_disk());
  if (!get_mailbox_disk().get_status()) co_return get_mailbox_status();
  if (!record_) {
    record_status_ = co_await load_record();
  } else if (!record_status_) {
    record_probe("shelf.mailbox_rewritten");
    co_await write_mailbox(*record_);
  }
  co_return record_status_;
}

void DiskSet::end_isolations() {
  for (const auto& disk : disks_) {
    if (disk->try_end_isolation()) revoke_session_token();
  }
}

Task<> DiskSet::load_label(ShelfDisk& disk) {
  co_await disk.load_label();
  // The reservation has checked only the labels that were loaded then.
  if (is_accepted_) disk.set_membership_status(check_membership(disk));
}

Task<> DiskSet::load_labels() {
  std::vector<std::pair<ShelfDisk*, Task<>>> loads;
  for (const auto& disk : disks_) {
    if (disk->is_label_loaded() || disk->is_isolated()) continue;
    loads.emplace_back(disk.get(), load_label(*disk));
  }
  for (auto& [disk, load] : loads) {
    co_await disk->await_or_isolate(std::move(load), kStallTimeoutsPerLabelLoad);
  }
  // In a tie the mailbox disk wins, because no reserve succeeds without it.
  for (const auto& disk : disks_) {
    if (disk->get_label().reservation().epoch() <= reservation_.epoch()) continue;
    if (!check_membership(*disk)) continue;
    if (disk.get() != &get_mailbox_disk()) record_probe("shelf.epoch_from_other_label");
    reservation_ = disk->get_label().reservation();
    revoke_session_token();
  }
}

// New disks include the parity reserve, for which a shelf that was sized for 0.1.0 has no room.
Task<> DiskSet::shrink_unallocated_disks() {
  const auto data_disks = std::span(disks_).subspan(kFirstDataDiskIndex);
  for (const auto& disk : data_disks) {
    if (!disk->is_isolated()) disk->shrink_if_unallocated(identity_.data_disk_size_bytes());
  }
  for (const auto& disk : data_disks) {
    if (disk->is_empty_without_space() && !disk->is_isolated()) co_await disk->load_label();
  }
}

// The mailbox disk needs no check here, because check_shelf_identity() judges the shelf by it.
Status DiskSet::check_membership(const ShelfDisk& disk) const {
  const proto::DiskLabel& label = disk.get_label();
  const proto::DiskLabel& mailbox_label = get_mailbox_disk().get_label();
  const proto::Membership& expected =
      mailbox_label.has_membership() ? mailbox_label.membership() : identity_.membership();
  if (&disk == &get_mailbox_disk() || is_mutation_enabled("disk-pool-check")) return {};
  if (label.has_membership()) {
    // A pool that is being created has no UUID. Unlike a file, a device outlasts the shelf's
    // directory, so it can hold the only copy of another pool's data.
    const bool is_created_over_device = disk.get_config().is_device && is_accepted_;
    if (expected.pool_uuid().empty() && identity_.known_disks().empty() && !is_created_over_device)
      return {};
    if (label.membership().pool_uuid() == expected.pool_uuid()) return {};
    if (find_known_disk(identity_, label.disk_id())) return {};
    return disk.make_content_error(
        fmt::format("it belongs to a pool of another installation (UUID {}, expected {})",
                    format_uuid_field(label.membership().pool_uuid()),
                    format_uuid_field(expected.pool_uuid())));
  }
  // Only release 0.1.0 has stored data under a label without a membership.
  if (!label.disk_uuid().empty() || label.reservation().epoch() == 0 ||
      is_same_reservation(label.reservation(), mailbox_label.reservation()) ||
      find_known_disk(identity_, label.disk_id()) ||
      (expected.pool_uuid().empty() && identity_.known_disks().empty())) {
    return {};
  }
  return disk.make_content_error(
      fmt::format("the pool has no disk with its ID {:016x}, so it belongs to another installation",
                  label.disk_id()));
}

Status DiskSet::check_accepted() const {
  if (is_accepted_ || reservation_.epoch() == 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "no controller has accepted the disks of shelf {} since it started; see "
                    "`pairstore status`",
                    get_mailbox_disk().get_config().shelf_name);
}

void DiskSet::check_memberships() {
  for (const auto& disk : disks_) disk->set_membership_status(check_membership(*disk));
}

Task<> DiskSet::write_reservation(ShelfDisk& disk) {
  return disk.write_label(
      [this](proto::DiskLabel& label) { *label.mutable_reservation() = reservation_; });
}

Task<> DiskSet::fence_disk(ShelfDisk& disk) {
  // Cleared before the old token's I/O has finished: nobody may be waiting for its replies, so its
  // failures are reported under the new token.
  disk.clear_write_failure();
  co_await write_reservation(disk);
  co_await disk.wait_until_idle();
}

Task<Status> DiskSet::load_record() {
  Completion<Result<ByteSpan>> completion;
  get_mailbox_disk().read(0, kMailboxDiskSize, completion.make_callback());
  const Result<ByteSpan> slots = co_await completion;
  if (!slots) co_return forward_error(slots);
  const auto value = record_slots_.load_value(*slots);
  if (!value) {
    co_return get_mailbox_disk().make_content_error("its record " + value.error().message);
  }
  record_ = view_as_text(value->value_or(ByteSpan()));
  co_return Status();
}

proto::ShelfState DiskSet::get_state() const {
  proto::ShelfState state;
  *state.mutable_reservation() = reservation_;
  if (record_) state.set_mailbox_record(*record_);
  state.set_heartbeat_count(heartbeat_count_);
  if (process_ != nullptr) *state.mutable_process() = process_->get_status();
  state.set_unix_seconds(runtime_.get_unix_time() / std::chrono::seconds(1));
  for (const auto& disk : disks_) {
    proto::DiskInfo& info = *state.add_disks();
    info.set_disk_id(disk->get_label().disk_id());
    info.set_disk_uuid(disk->get_label().disk_uuid());
    info.set_size_bytes(disk->get_size());
    info.set_write_generation(disk->get_label().write_generation());
    *info.mutable_membership() = disk->get_label().membership();
    if (const Status status = disk->get_status(); !status) info.set_failure(status.error().message);
  }
  return state;
}

Task<Result<proto::ShelfState>> DiskSet::reserve_disks(proto::Reservation reservation) {
  proto::ShelfIdentity identity = reservation.expected_identity();
  Status status;
  if (reservation.has_expected_identity()) status = check_shelf_identity(get_state(), identity);
  if (status && identity.has_membership()) status = check_shelf_index(identity.membership());
  if (!status) record_probe("shelf.identity_mismatch");
  reservation.clear_expected_identity();
  if (status) status = check_new_reservation(reservation);
  if (!status) co_return forward_error(status);
  identity_ = std::move(identity);
  is_accepted_ = true;
  reservation_ = std::move(reservation);
  revoke_session_token();
  if (devices_) {
    co_await attach_recorded_devices();
    co_await fill_new_slots();
  }
  co_await shrink_unallocated_disks();
  check_memberships();
  ShelfDisk& log_disk = *disks_[kLogDiskIndex];
  // This machine's cluster file can have another journal_size than the pool.
  if (log_disk.get_status()) co_await log_disk.require_log_size(identity_.log_size_bytes());
  if (log_disk.get_status()) log_disk.allocate_space();

  // An isolated disk can still have an earlier token's writes in flight, so this token excludes it.
  std::vector<std::pair<ShelfDisk*, Task<>>> fences;
  for (const auto& disk : disks_) {
    if (!disk->is_isolated()) fences.emplace_back(disk.get(), fence_disk(*disk));
  }
  for (auto& [disk, fence] : fences) co_await disk->await_or_isolate(std::move(fence));
  if (log_disk.get_status()) co_await log_tracker_.invalidate_if_rolled_back();
  if (status = get_mailbox_status(); !status) co_return forward_error(status);

  failed_disk_indexes_.clear();
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (!disks_[index]->get_status()) failed_disk_indexes_.push_back(index);
  }
  session_token_ = runtime_.generate_random() | 1U;
  for (const auto& disk : std::span(disks_).subspan(kFirstDataDiskIndex)) {
    if (disk->get_status())
      disk->admit_session({reservation_.epoch(), *session_token_}, data_threads_);
  }
  proto::ShelfState state = get_state();
  state.set_session_token(*session_token_);
  co_return state;
}

// Empty disks have no index in their labels. With two quorum shelves exchanged, the pool has no
// majority that could label them. With a data shelf among the two, it has one.
Status DiskSet::check_shelf_index(const proto::Membership& expected) const {
  if (expected.shelf_index() == shelf_index_ ||
      std::max<size_t>(expected.shelf_index(), shelf_index_) < kQuorumShelfCount) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "its own cluster file lists it at index {}, but the controller's at index {}; "
                    "restore the order of the [[pairs.shelves]] tables, and restart the nodes",
                    shelf_index_, expected.shelf_index());
}

Status DiskSet::check_new_reservation(const proto::Reservation& reservation) const {
  if (reservation.epoch() == 0 || reservation.ByteSizeLong() > kMaxReservationSize) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "reservation has epoch {} and {} bytes; it needs a positive epoch and at most "
        "{} bytes",
        reservation.epoch(), reservation.ByteSizeLong(), kMaxReservationSize);
  }
  if (reservation.epoch() > reservation_.epoch()) return {};
  if (is_same_reservation(reservation, reservation_)) {
    record_probe("shelf.reserve_repeated");
    return {};
  }
  record_probe("shelf.reserve_refused");
  return make_conflict_error(reservation.epoch());
}

Task<Status> DiskSet::write_mailbox(std::string record) {
  if (record.size() > kMaxMailboxRecordSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "mailbox record of {} bytes exceeds the limit of {} bytes", record.size(),
                         kMaxMailboxRecordSize);
  }
  const auto slot = record_slots_.prepare_write(view_as_bytes(record));
  Completion<Status> completion;
  get_mailbox_disk().write(slot.offset, slot.blocks, Durability::kDurable,
                           completion.make_callback());
  record_status_ = co_await completion;
  if (record_status_) {
    record_slots_.commit_write();
    record_ = std::move(record);
  }
  co_return record_status_;
}

Task<Result<proto::ShelfState>> DiskSet::install_disk(uint32_t disk_index, uint64_t min_size_bytes,
                                                      InstallSource source) {
  if (Status status = check_disk_size(min_size_bytes); !status) co_return forward_error(status);
  if (Status status = check_accepted(); !status) co_return forward_error(status);
  const size_t last_index =
      std::min(disks_.size(), kFirstDataDiskIndex + kMaxDataDisksPerShelf - 1);
  if (disk_index < kFirstDataDiskIndex || disk_index > last_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk_index {} is not in the range {} to {}",
                         disk_index, kFirstDataDiskIndex, last_index);
  }
  Status status;
  if (devices_) {
    status = co_await install_device(disk_index, min_size_bytes, source);
  } else if (source == InstallSource::kSpare) {
    status = make_error(ErrorCode::kNotFound, "the shelf's cluster file lists no devices");
  } else {
    status = co_await install_file(disk_index, min_size_bytes);
  }
  if (!status) co_return forward_error(status);
  co_return get_state();
}

Task<Status> DiskSet::vacate_slot(uint32_t disk_index) {
  revoke_session_token();  // The owner learns of the disk when it reserves again.
  if (disk_index == disks_.size()) {
    disks_.emplace_back();
    co_return Status();
  }
  ShelfDisk& previous = *disks_[disk_index];
  if (!previous.is_isolated()) co_await previous.await_or_isolate(previous.wait_until_idle());
  if (previous.is_isolated()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} is stalled with I/O in flight; restart shelf {} before you replace it",
                         previous.get_config().path, previous.get_config().shelf_name);
  }
  disks_[disk_index].reset();  // Releases the lock on the file.
  co_return Status();
}

Task<Status> DiskSet::install_file(uint32_t disk_index, uint64_t min_size_bytes) {
  record_probe("shelf.disk_installed");
  ShelfDiskConfig config = make_disk_config(disk_index);
  for (const auto& disk : std::span(disks_).subspan(kFirstDataDiskIndex)) {
    if (disk->get_status()) min_size_bytes = std::max(min_size_bytes, disk->get_size());
  }
  config.size_bytes = std::max(config.size_bytes, min_size_bytes);
  const Status vacated = co_await vacate_slot(disk_index);
  if (!vacated) co_return vacated;
  disks_[disk_index] =
      make_disk(config, runtime_.open_disk_file(config.path, kDiskLabelSize + config.size_bytes));
  ShelfDisk& disk = *disks_[disk_index];
  co_await disk.load_label();
  co_await shrink_unallocated_disks();
  disk.set_membership_status(check_membership(disk));
  co_await disk.assign_new_id();
  if (!disk.get_status() || disk.get_size() >= min_size_bytes) co_return Status();
  co_return co_await disk.grow(min_size_bytes);
}

Task<Result<proto::ShelfState>> DiskSet::grow_disks(uint64_t size_bytes) {
  Status status = check_disk_size(size_bytes);
  if (status) status = check_accepted();
  bool has_grown = false;
  for (size_t index = kFirstDataDiskIndex; status && index < disks_.size(); ++index) {
    ShelfDisk& disk = *disks_[index];
    if (!disk.get_status()) continue;
    const uint64_t previous_size = disk.get_size();
    const uint64_t min_size = disk.get_config().is_device ? 0 : size_bytes;
    status = co_await disk.grow(min_size);
    has_grown = has_grown || previous_size < std::max(min_size, disk.get_size());
  }
  if (has_grown) revoke_session_token();  // The owner learns the sizes when it reserves again.
  if (!status) co_return forward_error(status);
  co_return get_state();
}

Task<Status> DiskSet::assign_membership(proto::Membership membership) {
  *identity_.mutable_membership() = membership;
  const ShelfDisk::LabelChange assign = [&](proto::DiskLabel& label) {
    *label.mutable_membership() = membership;
    if (label.disk_uuid().empty()) label.set_disk_uuid(runtime_.generate_uuid().to_bytes());
  };
  std::vector<Task<>> label_writes;
  for (const auto& disk : disks_) {
    if (!disk->get_status() || is_same_membership(disk->get_label().membership(), membership)) {
      continue;
    }
    label_writes.push_back(disk->write_label(assign));
  }
  const auto count_failed_disks = [this] {
    return std::ranges::count_if(disks_, [](const auto& disk) { return !disk->get_status(); });
  };
  const auto failed_count = count_failed_disks();
  for (const Task<>& label_write : label_writes) co_await label_write;
  if (count_failed_disks() > failed_count) revoke_session_token();
  co_return get_mailbox_status();
}

void DiskSet::start_verification() {
  for (const auto& disk : disks_) disk->start_verification();
  if (devices_ && are_devices_scanned_) devices_->start_scan();
}

Task<> DiskSet::retry_disk(ShelfDisk& disk) {
  co_await load_label(disk);
  if (disk.get_label().reservation().epoch() <= reservation_.epoch()) {
    co_await write_reservation(disk);
  }
}

Task<> DiskSet::retry_failed_disks() {
  end_isolations();
  if (devices_) {
    co_await attach_recorded_devices();
    co_await attach_devices(/*replaces_working_disks=*/false);
    co_await fill_new_slots();
  }
  for (const size_t index : failed_disk_indexes_) {
    if (!session_token_) break;
    ShelfDisk& disk = *disks_[index];
    if (disk.is_isolated()) continue;
    co_await disk.await_or_isolate(retry_disk(disk));
    if (!disk.get_status()) continue;
    record_probe("shelf.failed_disk_recovered");
    revoke_session_token();
  }
}

Status DiskSet::check_session(const ShelfRequest& request) const {
  if (is_mutation_enabled("shelf-epoch-check")) return {};
  if (request.epoch != reservation_.epoch()) {
    record_probe("shelf.reservation_conflict");
    return make_conflict_error(request.epoch);
  }
  if (request.session_token != session_token_) {
    record_probe("shelf.session_expired");
    return make_error(ErrorCode::kSessionExpired,
                      "the session token for epoch {} has expired; reserve again", request.epoch);
  }
  return {};
}

Status DiskSet::record_heartbeat() {
  Status status = get_mailbox_status();
  if (status) ++heartbeat_count_;
  return status;
}

Status DiskSet::check_progress() const {
  for (const auto& disk : disks_) {
    if (disk->is_isolated()) continue;
    if (auto status = disk->check_progress(); !status) return status;
  }
  return {};
}

std::vector<size_t> DiskSet::list_isolated_disks() const {
  std::vector<size_t> disk_indexes;
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (disks_[index]->is_isolated()) disk_indexes.push_back(index);
  }
  return disk_indexes;
}

Result<ShelfDisk*> DiskSet::find_disk(size_t disk_index) {
  if (disk_index < kLogDiskIndex || disk_index >= disks_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "disk_index {} is not in the range {} to {}",
                      disk_index, kLogDiskIndex, disks_.size() - 1);
  }
  // The owner waits for a stalled disk, but gives up a cell that keeps failing with kIoError.
  if (auto status = disks_[disk_index]->check_progress(); !status) return forward_error(status);
  if (auto status = disks_[disk_index]->get_status(); !status) {
    return make_error(ErrorCode::kIoError, "{}", status.error().message);
  }
  return disks_[disk_index].get();
}

Status DiskSet::get_mailbox_status() const {
  return record_status_ ? get_mailbox_disk().get_status() : record_status_;
}

std::unexpected<Error> DiskSet::make_conflict_error(Epoch requested_epoch) const {
  return make_error(ErrorCode::kReservationConflict,
                    "request has epoch {}, but the disks are reserved under epoch {} by '{}'",
                    requested_epoch, reservation_.epoch(), reservation_.holder());
}

}  // namespace pairstore
