#include "shelf/server/disk_set.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr size_t kMaxReservationSize = 1024;

ShelfDiskConfig make_disk_config(const PoolLocator& pool, size_t shelf_index, uint32_t disk_index) {
  const ShelfConfig& shelf = pool.get_pair().shelves[shelf_index];
  const auto make_config = [&](std::string_view role, uint64_t size_bytes) {
    return ShelfDiskConfig{
        .path = fmt::format("{}/{}-{}.disk", shelf.directory, pool.get_pool().name, role),
        .pool_name = pool.get_pool().name,
        .shelf_name = shelf.name,
        .disk_index = disk_index,
        .size_bytes = size_bytes,
        .stall_timeout = pool.get_settings().detection.shelf_timeout};
  };
  if (disk_index == kMailboxDiskIndex) return make_config("mailbox", kMailboxDiskSize);
  if (disk_index == kLogDiskIndex) {
    return make_config("log", pool.get_pair().get_journal_region_size());
  }
  return make_config(fmt::format("data{}", disk_index - kFirstDataDiskIndex),
                     pool.get_pool().data_disk_size_bytes);
}

}  // namespace

DiskSet::DiskSet(Runtime& runtime)
    : runtime_(runtime), record_slots_(kMailboxMagic, kMailboxSlotSize) {}

Status DiskSet::open_disks(const PoolLocator& pool, size_t shelf_index) {
  pool_ = pool;
  shelf_index_ = shelf_index;
  const size_t disk_count = kFirstDataDiskIndex + pool.get_pool().data_disks_per_shelf;
  bool is_any_file_open = false;
  for (uint32_t disk_index = 0; disk_index < disk_count; ++disk_index) {
    ShelfDiskConfig config = make_disk_config(pool, shelf_index, disk_index);
    auto file = runtime_.open_disk_file(config.path, kDiskLabelSize + config.size_bytes);
    if (!file && file.error().is_retryable()) return forward_error(file);
    if (file && disk_index == kLogDiskIndex) (*file)->allocate_space();
    is_any_file_open = is_any_file_open || file.has_value();
    disks_.push_back(std::make_unique<ShelfDisk>(runtime_, std::move(config), std::move(file)));
  }
  return is_any_file_open ? Status() : get_mailbox_status();
}

Task<Status> DiskSet::recover_state() {
  co_await load_labels();
  // A failed write may have landed. Overwriting its slot keeps it from appearing after a restart.
  if (!get_mailbox_disk().get_status()) co_await get_mailbox_disk().write_label(reservation_);
  if (!get_mailbox_disk().get_status()) co_return get_mailbox_status();
  if (!record_) {
    record_status_ = co_await load_record();
  } else if (!record_status_) {
    record_probe("shelf.mailbox_rewritten");
    co_await write_mailbox(*record_);
  }
  co_return record_status_;
}

Task<> DiskSet::load_labels() {
  std::vector<Task<>> loads;
  loads.reserve(disks_.size());
  for (const auto& disk : disks_) loads.push_back(disk->load_label());
  for (const Task<>& load : loads) co_await load;
  // In a tie the mailbox disk wins, because no reserve succeeds without it.
  for (const auto& disk : disks_) {
    if (disk->get_label().reservation().epoch() <= reservation_.epoch()) continue;
    if (disk.get() != &get_mailbox_disk()) record_probe("shelf.epoch_from_other_label");
    reservation_ = disk->get_label().reservation();
    session_token_.reset();
  }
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
  state.set_mailbox_record(*record_);
  state.set_heartbeat_count(heartbeat_count_);
  for (const auto& disk : disks_) {
    proto::DiskInfo& info = *state.add_disks();
    info.set_disk_id(disk->get_label().disk_id());
    info.set_size_bytes(disk->get_config().size_bytes);
    if (const Status status = disk->get_status(); !status) info.set_failure(status.error().message);
  }
  return state;
}

Task<Result<proto::ShelfState>> DiskSet::reserve_disks(proto::Reservation reservation) {
  if (auto status = check_new_reservation(reservation); !status) co_return forward_error(status);
  reservation_ = std::move(reservation);
  session_token_.reset();  // From here on no I/O is admitted.

  std::vector<Task<>> label_writes;
  for (const auto& disk : disks_) {
    // Cleared before the old token's I/O has finished: nobody may be waiting for its replies, so
    // its failures are reported under the new token.
    disk->clear_write_failure();
    label_writes.push_back(disk->write_label(reservation_));
  }
  for (const Task<>& label_write : label_writes) co_await label_write;
  for (const auto& disk : disks_) co_await disk->wait_until_idle();
  if (auto status = get_mailbox_status(); !status) co_return forward_error(status);

  failed_disk_indexes_.clear();
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (!disks_[index]->get_status()) failed_disk_indexes_.push_back(index);
  }
  session_token_ = runtime_.generate_random() | 1U;
  proto::ShelfState state = get_state();
  state.set_session_token(*session_token_);
  co_return state;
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
  if (reservation.epoch() == reservation_.epoch() &&
      reservation.holder_incarnation() == reservation_.holder_incarnation()) {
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

Task<Result<proto::ShelfState>> DiskSet::install_disk(uint32_t disk_index) {
  const size_t last_index =
      std::min(disks_.size(), kFirstDataDiskIndex + kMaxDataDisksPerShelf - 1);
  if (disk_index < kFirstDataDiskIndex || disk_index > last_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk_index {} is not in the range {} to {}",
                         disk_index, kFirstDataDiskIndex, last_index);
  }
  record_probe("shelf.disk_installed");
  session_token_.reset();  // The owner learns of the disk when it reserves again.
  if (disk_index == disks_.size()) {
    disks_.emplace_back();
  } else {
    co_await disks_[disk_index]->wait_until_idle();
  }
  std::unique_ptr<ShelfDisk>& disk = disks_[disk_index];
  disk.reset();  // Releases the lock on the file.
  const ShelfDiskConfig config = make_disk_config(pool_, shelf_index_, disk_index);
  disk = std::make_unique<ShelfDisk>(
      runtime_, config, runtime_.open_disk_file(config.path, kDiskLabelSize + config.size_bytes));
  co_await disk->load_label();
  co_await disk->assign_new_id();
  co_return get_state();
}

Task<> DiskSet::retry_failed_disks() {
  for (const size_t index : failed_disk_indexes_) {
    if (!session_token_) break;
    ShelfDisk& disk = *disks_[index];
    co_await disk.load_label();
    if (disk.get_label().reservation().epoch() <= reservation_.epoch()) {
      co_await disk.write_label(reservation_);
    }
    if (!disk.get_status()) continue;
    record_probe("shelf.failed_disk_recovered");
    session_token_.reset();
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
    if (auto status = disk->check_progress(); !status) return status;
  }
  return {};
}

Result<ShelfDisk*> DiskSet::find_disk(size_t disk_index) {
  if (disk_index < kLogDiskIndex || disk_index >= disks_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "disk_index {} is not in the range {} to {}",
                      disk_index, kLogDiskIndex, disks_.size() - 1);
  }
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
