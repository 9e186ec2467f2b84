#pragma once

#include <map>
#include <set>

#include "config/cluster_config.h"
#include "protocol/shelf_label.pb.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace pairstore {

// The labels of a shelf's devices, as one pool sees them. Scans only read, and run in the
// background, so a device that hangs delays no request. A result is a hint: whoever opens the
// device exclusively must read its label again.
class DeviceInventory {
 public:
  struct Device {
    std::string path;
    uint64_t size_bytes = 0;  // Without the label.
    std::optional<proto::DiskLabel> label;
    Status status;  // Of the last attempt to read the label.

    // Returns an empty message if the device has no label.
    [[nodiscard]] const proto::DiskLabel& get_label() const {
      return label ? *label : proto::DiskLabel::default_instance();
    }
  };

  // A device that the pool has opened.
  struct HeldDevice {
    std::string path;
    std::string disk_uuid;  // Empty unless its label is loaded.
    bool is_failed = false;
  };

  // The path of a held device is in no result, unless that device has failed and the path now leads
  // to a spare. A drive can have further paths, which are recognized by its label's UUID.
  DeviceInventory(Runtime& runtime, const PoolLocator& pool, size_t shelf_index,
                  std::function<std::vector<HeldDevice>()> list_held_devices);

  void start_scan();
  // Resumes when every device has answered, or after timeout.
  Task<bool> wait_for_scan(Duration timeout);

  // Returns the devices that are labelled for the slot, starting with the one that was installed
  // last. If pool_uuid is known, it ignores those of other installations.
  [[nodiscard]] std::vector<Device> list_slot_devices(
      uint32_t disk_index, std::optional<std::string_view> pool_uuid) const;
  // Returns the spares that the pool may take: its own first, and then the smallest. A spare with
  // several paths has only the first, so that the exclusive open decides between two pools.
  [[nodiscard]] std::vector<Device> list_spares(uint64_t min_size_bytes) const;
  // The spare has failed, and is not offered again until it is formatted.
  void reject_spare(const Device& spare);
  // The spare has got another label, so the results for all its paths are outdated.
  void forget_spare(const Device& spare);
  // Leaves out the devices of the shelf's other pools, which those report.
  void describe_devices(std::optional<std::string_view> pool_uuid, proto::ShelfState& state) const;

 private:
  struct Entry {
    std::optional<Device> device;  // Empty until the first probe has ended.
    Task<> probe;
  };

  Task<> probe_device(std::string path, Entry& entry);
  [[nodiscard]] std::vector<Device> list_free_devices() const;
  [[nodiscard]] bool is_shelf_label(const proto::DiskLabel& label) const;
  [[nodiscard]] bool is_other_pool_label(const proto::DiskLabel& label) const;
  [[nodiscard]] proto::DeviceInfo::State classify_device(const Device& device) const;

  Runtime& runtime_;
  PoolLocator pool_;
  const ShelfConfig& shelf_;
  std::function<std::vector<HeldDevice>()> list_held_devices_;
  Condition probe_finished_;
  std::map<std::string, Entry> entries_;  // By path.
  std::set<std::string> rejected_uuids_;
  uint64_t scan_count_ = 0;
};

}  // namespace pairstore
