// The part of DiskSet that gives its slots block devices. See docs/devices.md.
#include "base/logger.h"
#include "config/units.h"
#include "shelf/server/disk_set.h"
#include "shelf/server/read_only_disk_file.h"

namespace pairstore {
namespace {

// A killed shelf holds its devices until its last I/O has finished.
constexpr Duration kDeviceReleaseTimeout = std::chrono::seconds(2);
constexpr Duration kDeviceRetryDelay = std::chrono::milliseconds(10);
// Installation numbers start with the epoch, so they increase even after the mailbox disk is lost.
constexpr unsigned kInstallationEpochShift = 16;

}  // namespace

void DiskSet::add_empty_slot() {
  disks_.push_back(make_empty_slot(static_cast<uint32_t>(disks_.size())));
}

std::unique_ptr<ShelfDisk> DiskSet::make_empty_slot(uint32_t disk_index) {
  ShelfDiskConfig config = make_disk_config(disk_index);
  auto error = make_error(
      ErrorCode::kNotFound,
      "no free device has the label of {}-data{}; connect it, or provide a spare of at least {} "
      "with `pairstore disk format {} DEVICE`",
      config.pool_name, config.disk_index - kFirstDataDiskIndex,
      format_size(get_min_device_size() + kDiskLabelSize), config.shelf_name);
  return make_disk(std::move(config), std::move(error));
}

std::vector<DeviceInventory::HeldDevice> DiskSet::list_held_devices() const {
  std::vector<DeviceInventory::HeldDevice> devices;
  for (const auto& disk : disks_) {
    if (!disk || !disk->get_config().is_device) continue;
    devices.push_back({.path = disk->get_config().path,
                       .disk_uuid = disk->get_label().disk_uuid(),
                       .is_failed = !disk->get_status() && disk->check_progress()});
  }
  return devices;
}

uint64_t DiskSet::get_recorded_disk_id(uint32_t disk_index) const {
  for (const proto::ShelfIdentity::KnownDisk& disk : identity_.known_disks()) {
    if (disk.shelf_index() == shelf_index_ && disk.disk_index() == disk_index)
      return disk.disk_id();
  }
  return 0;
}

uint64_t DiskSet::get_next_installation_number(uint32_t disk_index) const {
  // The mailbox disk has the last number, unless it was lost since.
  uint64_t last_number = get_mailbox_disk().get_label().installation_number();
  for (const auto& disk : disks_) {
    last_number = std::max(last_number, disk->get_config().installation_number);
  }
  for (const auto& device : devices_->list_slot_devices(disk_index, find_pool_uuid())) {
    last_number = std::max(last_number, device.get_label().installation_number());
  }
  return std::max(last_number + 1, reservation_.epoch() << kInstallationEpochShift);
}

uint64_t DiskSet::get_min_device_size() const {
  const uint64_t used_size = identity_.data_disk_size_bytes();
  return used_size != 0 ? used_size : pool_.get_pool().data_disk_size_bytes;
}

bool DiskSet::is_new_slot(uint32_t disk_index) const {
  return is_accepted_ && std::ranges::none_of(identity_.known_disks(), [&](const auto& disk) {
           return disk.shelf_index() == shelf_index_ &&
                  (disk.disk_index() == disk_index || disk.disk_index() == 0);
         });
}

std::optional<std::string_view> DiskSet::find_pool_uuid() const {
  const proto::DiskLabel& label = get_mailbox_disk().get_label();
  if (label.has_membership()) return label.membership().pool_uuid();
  if (is_accepted_) return identity_.membership().pool_uuid();
  return std::nullopt;
}

Task<Status> DiskSet::open_slot_device(uint32_t disk_index, std::string path,
                                       uint64_t installation_number, bool is_spare) {
  auto file = runtime_.open_device(path, DeviceAccess::kExclusive);
  if (!file) co_return forward_error(file);
  if (is_read_only_) *file = make_read_only_disk_file(runtime_, std::move(*file));
  while (disks_.size() < disk_index) add_empty_slot();
  const Status vacated = co_await vacate_slot(disk_index);
  if (!vacated) co_return vacated;
  ShelfDiskConfig config = make_disk_config(disk_index);
  config.path = std::move(path);
  config.size_bytes = 0;
  config.is_device = true;
  config.installation_number = installation_number;
  config.may_take_spare = is_spare;
  disks_[disk_index] = make_disk(std::move(config), std::move(file));
  ShelfDisk& disk = *disks_[disk_index];
  co_await disk.await_or_isolate(load_label(disk), kStallTimeoutsPerLabelLoad);
  co_return Status();
}

Task<> DiskSet::attach_initial_devices() {
  devices_->start_scan();
  co_await devices_->wait_for_scan(pool_.get_settings().detection.shelf_timeout);
  const TimePoint deadline = runtime_.get_time() + kDeviceReleaseTimeout;
  while (true) {
    const bool is_complete = co_await attach_devices(/*replaces_working_disks=*/true);
    if (is_complete || runtime_.get_time() >= deadline) break;
    co_await sleep_for(runtime_, kDeviceRetryDelay);
  }
  co_await load_labels();  // A device may have the highest epoch.
}

Task<bool> DiskSet::attach_devices(bool replaces_working_disks) {
  bool is_complete = true;
  for (uint32_t index = kFirstDataDiskIndex; index < kFirstDataDiskIndex + kMaxDataDisksPerShelf;
       ++index) {
    std::vector<DeviceInventory::Device> candidates =
        devices_->list_slot_devices(index, find_pool_uuid());
    // A disk that has failed may return under another path, but an outdated one must not.
    if (const uint64_t recorded_id = get_recorded_disk_id(index);
        recorded_id != 0 && index < disks_.size() && disks_[index]->is_open()) {
      std::erase_if(candidates, [&](const DeviceInventory::Device& candidate) {
        const uint64_t disk_id = candidate.get_label().disk_id();
        return disk_id != recorded_id && disk_id != disks_[index]->get_label().disk_id();
      });
    }
    if (candidates.empty()) continue;
    const DeviceInventory::Device& device = candidates.front();
    const uint64_t number = device.get_label().installation_number();
    if (index < disks_.size()) {
      const ShelfDisk& disk = *disks_[index];
      const bool is_misplaced =
          disk.is_label_loaded() ? !check_membership(disk) : disk.get_config().may_take_spare;
      const uint64_t current_number = is_misplaced ? 0 : disk.get_config().installation_number;
      // An equal number shows the same drive, which has returned under another path.
      const bool is_better = disk.get_status() ? replaces_working_disks && number > current_number
                                               : !disk.is_isolated() && number >= current_number;
      if (!is_better) continue;
    }
    const Status status = co_await open_slot_device(index, device.path, number, /*is_spare=*/false);
    is_complete = is_complete && (status || status.error().code != ErrorCode::kUnavailable);
  }
  co_return is_complete;
}

Task<> DiskSet::attach_recorded_devices() {
  for (uint32_t index = kFirstDataDiskIndex; index < disks_.size(); ++index) {
    const ShelfDisk& disk = *disks_[index];
    const uint64_t recorded_id = get_recorded_disk_id(index);
    // The record names a new disk only after the next checkpoint.
    if (!disk.is_label_loaded() || disk.get_label().disk_id() == recorded_id ||
        disk.get_config().may_take_spare || disk.has_been_synced() || disk.is_isolated()) {
      continue;
    }
    const std::vector<DeviceInventory::Device> devices =
        devices_->list_slot_devices(index, find_pool_uuid());
    const auto recorded = std::ranges::find_if(devices, [&](const DeviceInventory::Device& device) {
      const proto::DiskLabel& label = device.get_label();
      return label.disk_id() == recorded_id && label.disk_uuid() != disk.get_label().disk_uuid() &&
             label.reservation().epoch() <= reservation_.epoch();
    });
    if (recorded == devices.end()) continue;
    std::ignore = co_await open_slot_device(
        index, recorded->path, recorded->get_label().installation_number(), /*is_spare=*/false);
  }
}

Task<> DiskSet::fill_new_slots() {
  for (uint32_t index = kFirstDataDiskIndex; index < disks_.size() && !is_read_only_; ++index) {
    const ShelfDisk& disk = *disks_[index];
    const bool is_empty =
        !disk.is_open() || (disk.get_config().is_device && !check_membership(disk));
    if (!is_empty || !is_new_slot(index) ||
        !devices_->list_slot_devices(index, find_pool_uuid()).empty()) {
      continue;
    }
    std::ignore = co_await install_spare(index, /*min_size_bytes=*/0);
  }
}

Task<Status> DiskSet::install_device(uint32_t disk_index, uint64_t min_size_bytes,
                                     InstallSource source) {
  const bool can_keep_disk = source != InstallSource::kSpare && disk_index < disks_.size() &&
                             disks_[disk_index]->is_label_loaded() &&
                             !disks_[disk_index]->is_isolated() &&
                             disks_[disk_index]->get_size() >= min_size_bytes;
  // An operator who has provided a spare must learn that it is too small.
  if (!can_keep_disk ||
      (source == InstallSource::kSpareOrSameDisk && !devices_->list_spares(0).empty())) {
    co_return co_await install_spare(disk_index, min_size_bytes);
  }
  revoke_session_token();
  ShelfDisk& disk = *disks_[disk_index];
  co_await disk.await_or_isolate(disk.assign_new_id());
  co_return Status();
}

Task<Status> DiskSet::install_spare(uint32_t disk_index, uint64_t min_size_bytes) {
  const std::string& shelf_name = get_mailbox_disk().get_config().shelf_name;
  if (disk_index < disks_.size() && disks_[disk_index]->is_isolated()) {
    co_return disks_[disk_index]->check_progress();
  }
  min_size_bytes = std::max(min_size_bytes, get_min_device_size());
  const uint64_t number = get_next_installation_number(disk_index);
  const ShelfDisk::LabelChange set_number = [number](proto::DiskLabel& label) {
    label.set_installation_number(number);
  };
  for (const DeviceInventory::Device& spare : devices_->list_spares(min_size_bytes)) {
    const Status opened =
        co_await open_slot_device(disk_index, spare.path, number, /*is_spare=*/true);
    if (!opened && opened.error().code == ErrorCode::kFailedPrecondition) co_return opened;
    if (!opened) continue;  // Another pool may have taken it.
    co_await get_mailbox_disk().write_label(set_number);
    const Status status = disks_[disk_index]->get_status();
    if (!status) devices_->reject_spare(spare);
    devices_->forget_spare(spare);
    if (!status && status.error().code == ErrorCode::kCorruption) {
      // It is no spare any more: another pool has taken it under another path since the scan.
      const Status vacated = co_await vacate_slot(disk_index);
      if (!vacated) co_return vacated;
      disks_[disk_index] = make_empty_slot(disk_index);
      continue;
    }
    if (!status) {
      co_return make_error(ErrorCode::kIoError, "the spare has failed: {}", status.error().message);
    }
    Logger(shelf_name)
        .log_info("{} is now {}-data{}", spare.path, pool_.get_pool().name,
                  disk_index - kFirstDataDiskIndex);
    co_return Status();
  }
  co_return make_error(ErrorCode::kNotFound,
                       "there is no spare of at least {}; run `pairstore disk format {} DEVICE` on "
                       "the shelf's machine",
                       format_size(min_size_bytes + kDiskLabelSize), shelf_name);
}

proto::ShelfState DiskSet::list_devices() const {
  proto::ShelfState state;
  if (!devices_) return state;
  devices_->describe_devices(find_pool_uuid(), state);
  for (const auto& disk : disks_) {
    if (!disk || !disk->get_config().is_device) continue;
    // The path of a failed disk can lead to a spare that has been connected instead.
    if (std::ranges::count(state.devices(), disk->get_config().path, &proto::DeviceInfo::path) >
        0) {
      continue;
    }
    const Status status = disk->get_status();
    proto::DeviceInfo& info = *state.add_devices();
    info.set_path(disk->get_config().path);
    info.set_state(status ? proto::DeviceInfo::STATE_IN_USE : proto::DeviceInfo::STATE_FAILED);
    info.set_size_bytes(disk->get_size());
    info.set_pool(pool_.get_pool().name);
    info.set_disk_index(disk->get_config().disk_index);
    if (!status) info.set_failure(status.error().message);
  }
  return state;
}

std::optional<size_t> DiskSet::count_spares() const {
  if (!devices_) return std::nullopt;
  return devices_->list_spares(get_min_device_size()).size();
}

}  // namespace pairstore
