#include "shelf/server/device_inventory.h"

#include "shelf/server/shelf_disk.h"

namespace pairstore {
namespace {

// Opening a device takes the event loop's time, and the labels of other pools rarely change.
constexpr uint64_t kScansPerProbeOfOtherPools = 16;

bool is_of_other_installation(const proto::DiskLabel& label,
                              std::optional<std::string_view> pool_uuid) {
  return pool_uuid && label.has_membership() && label.membership().pool_uuid() != *pool_uuid;
}

}  // namespace

DeviceInventory::DeviceInventory(Runtime& runtime, const PoolLocator& pool, size_t shelf_index,
                                 std::function<std::vector<HeldDevice>()> list_held_devices)
    : runtime_(runtime),
      pool_(pool),
      shelf_(pool.get_pair().shelves[shelf_index]),
      list_held_devices_(std::move(list_held_devices)),
      probe_finished_(runtime) {}

void DeviceInventory::start_scan() {
  std::vector<std::string> paths = runtime_.list_devices(shelf_.device_patterns);
  for (const HeldDevice& held : list_held_devices_()) {
    if (!held.is_failed) std::erase(paths, held.path);
  }
  // Destroying a running probe would block until its read has ended.
  std::erase_if(entries_, [&](const auto& entry) {
    return !entry.second.probe.is_running() && !std::ranges::binary_search(paths, entry.first);
  });
  const bool probes_other_pools = ++scan_count_ % kScansPerProbeOfOtherPools == 0;
  for (const std::string& path : paths) {
    Entry& entry = entries_[path];
    const bool is_of_other_pool = entry.device && entry.device->label &&
                                  !entry.device->label->is_spare() &&
                                  entry.device->label->pool() != pool_.get_pool().name;
    if (entry.probe.is_running() || (is_of_other_pool && !probes_other_pools)) continue;
    entry.probe = probe_device(path, entry);
  }
}

Task<> DeviceInventory::probe_device(std::string path, Entry& entry) {
  Device device{.path = path};
  const auto file = runtime_.open_device(path, DeviceAccess::kInspect);
  if (!file) {
    device.status = forward_error(file);
  } else if ((*file)->get_size() >= kDiskLabelSize) {
    device.size_bytes = (*file)->get_size() - kDiskLabelSize;
    Completion<Result<ByteSpan>> completion;
    (*file)->read(0, kDiskLabelSize, completion.make_callback());
    const Result<ByteSpan> slots = co_await completion;
    if (slots) {
      device.label = parse_disk_label(*slots);
    } else {
      device.status = forward_error(slots);
    }
  }
  entry.device = std::move(device);
  probe_finished_.notify_all();
}

Task<bool> DeviceInventory::wait_for_scan(Duration timeout) {
  const auto is_finished = [this] {
    return std::ranges::none_of(entries_,
                                [](const auto& entry) { return entry.second.probe.is_running(); });
  };
  return probe_finished_.wait_until(is_finished, timeout);
}

std::vector<DeviceInventory::Device> DeviceInventory::list_free_devices() const {
  std::vector<Device> devices;
  const std::vector<HeldDevice> held_devices = list_held_devices_();
  for (const auto& [path, entry] : entries_) {
    const bool is_spare =
        entry.device && classify_device(*entry.device) == proto::DeviceInfo::STATE_SPARE;
    const auto holds_path = [&path, is_spare](const HeldDevice& held) {
      return held.path == path && !(held.is_failed && is_spare);
    };
    if (std::ranges::any_of(held_devices, holds_path)) continue;
    devices.push_back(entry.device.value_or(Device{
        .path = path, .status = make_error(ErrorCode::kTimeout, "{} has not answered yet", path)}));
  }
  return devices;
}

bool DeviceInventory::is_shelf_label(const proto::DiskLabel& label) const {
  return label.shelf() == shelf_.name &&
         (label.pool().empty() ||
          std::ranges::count(pool_.get_pair().pools, label.pool(), &PoolConfig::name) > 0);
}

bool DeviceInventory::is_other_pool_label(const proto::DiskLabel& label) const {
  return is_shelf_label(label) && !label.pool().empty() && label.pool() != pool_.get_pool().name;
}

proto::DeviceInfo::State DeviceInventory::classify_device(const Device& device) const {
  if (!device.status) return proto::DeviceInfo::STATE_UNREADABLE;
  if (!device.label) return proto::DeviceInfo::STATE_UNFORMATTED;
  const proto::DiskLabel& label = *device.label;
  if (!is_shelf_label(label) || is_other_pool_label(label)) return proto::DeviceInfo::STATE_FOREIGN;
  if (!label.is_spare()) return proto::DeviceInfo::STATE_REPLACED;
  return rejected_uuids_.contains(label.disk_uuid()) ? proto::DeviceInfo::STATE_FAILED
                                                     : proto::DeviceInfo::STATE_SPARE;
}

std::vector<DeviceInventory::Device> DeviceInventory::list_slot_devices(
    uint32_t disk_index, std::optional<std::string_view> pool_uuid) const {
  std::vector<Device> devices = list_free_devices();
  std::erase_if(devices, [&](const Device& device) {
    return !device.label || device.label->disk_index() != disk_index ||
           classify_device(device) != proto::DeviceInfo::STATE_REPLACED ||
           is_of_other_installation(*device.label, pool_uuid);
  });
  std::ranges::stable_sort(devices, std::greater(), [](const Device& device) {
    return std::pair(device.get_label().installation_number(),
                     device.get_label().write_generation());
  });
  return devices;
}

std::vector<DeviceInventory::Device> DeviceInventory::list_spares(uint64_t min_size_bytes) const {
  std::vector<Device> spares;
  std::set<std::string> listed_uuids;
  for (const Device& device : list_free_devices()) {
    if (classify_device(device) == proto::DeviceInfo::STATE_SPARE &&
        device.size_bytes >= min_size_bytes &&
        listed_uuids.insert(device.get_label().disk_uuid()).second) {
      spares.push_back(device);
    }
  }
  std::ranges::stable_sort(spares, {}, [](const Device& device) {
    return std::pair(device.label && device.label->pool().empty(), device.size_bytes);
  });
  return spares;
}

void DeviceInventory::reject_spare(const Device& spare) {
  if (spare.label) rejected_uuids_.insert(spare.label->disk_uuid());
}

void DeviceInventory::forget_spare(const Device& spare) {
  for (auto& [path, entry] : entries_) {
    if (entry.device && entry.device->get_label().disk_uuid() == spare.get_label().disk_uuid()) {
      entry.device.reset();
    }
  }
}

void DeviceInventory::describe_devices(std::optional<std::string_view> pool_uuid,
                                       proto::ShelfState& state) const {
  const std::vector<HeldDevice> held_devices = list_held_devices_();
  for (const Device& device : list_free_devices()) {
    if (device.label && is_other_pool_label(*device.label)) continue;
    proto::DeviceInfo& info = *state.add_devices();
    info.set_path(device.path);
    info.set_state(classify_device(device));
    info.set_size_bytes(device.size_bytes);
    if (!device.status) info.set_failure(device.status.error().message);
    if (!device.label) continue;
    if (is_of_other_installation(*device.label, pool_uuid))
      info.set_state(proto::DeviceInfo::STATE_FOREIGN);
    const auto held =
        std::ranges::find(held_devices, device.label->disk_uuid(), &HeldDevice::disk_uuid);
    if (held != held_devices.end() && info.state() == proto::DeviceInfo::STATE_REPLACED) {
      info.set_state(held->is_failed ? proto::DeviceInfo::STATE_FAILED
                                     : proto::DeviceInfo::STATE_IN_USE);
    }
    info.set_pool(device.label->pool());
    info.set_disk_index(device.label->disk_index());
  }
}

}  // namespace pairstore
