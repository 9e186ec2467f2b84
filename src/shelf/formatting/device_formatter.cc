#include "shelf/formatting/device_formatter.h"

#include <blkid.h>
#include <fcntl.h>

#include <filesystem>
#include <map>
#include <set>

#include "config/units.h"
#include "runtime/linux/block_devices.h"
#include "runtime/linux/errno_error.h"
#include "shelf/server/shelf_disk.h"

namespace pairstore {
namespace {

// Of each of the two ends of a device that are checked and erased.
constexpr uint64_t kEdgeSize = kMiB;
constexpr uint64_t kMinDeviceSize = 4 * kMiB;

struct alignas(kBlockSize) EdgeBuffer {
  std::array<std::byte, kEdgeSize> bytes{};
};

using Probe = std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)>;

std::array<off_t, 2> list_edge_offsets(const LockedFile& device) {
  return {0, static_cast<off_t>(device.size_bytes - kEdgeSize)};
}

Result<Probe> create_probe(const LockedFile& device) {
  Probe probe(blkid_new_probe(), blkid_free_probe);
  if (!probe || blkid_probe_set_device(probe.get(), device.descriptor.get(), 0, 0) != 0) {
    return make_errno_error("probe", device.path);
  }
  blkid_probe_set_superblocks_flags(probe.get(),
                                    BLKID_SUBLKS_TYPE | BLKID_SUBLKS_MAGIC | BLKID_SUBLKS_BADCSUM);
  blkid_probe_enable_partitions(probe.get(), 1);
  blkid_probe_set_partitions_flags(probe.get(), BLKID_PARTS_MAGIC | BLKID_PARTS_FORCE_GPT);
  return probe;
}

// Describes what the device holds. The result is empty if formatting would destroy nothing.
Result<std::string> describe_contents(const LockedFile& device, const ShelfConfig& shelf) {
  const Result<Probe> probe = create_probe(device);
  if (!probe) return forward_error(probe);
  const int probe_result = blkid_do_probe(probe->get());
  if (probe_result < 0) return make_errno_error("probe", device.path);
  for (const char* key : {"TYPE", "PTTYPE"}) {
    const char* type = nullptr;
    if (probe_result == 0 && blkid_probe_lookup_value(probe->get(), key, &type, nullptr) == 0) {
      return fmt::format("a signature of type {}", type);
    }
  }
  const auto edge = std::make_unique<EdgeBuffer>();
  for (const off_t offset : list_edge_offsets(device)) {
    if (std::cmp_not_equal(pread(device.descriptor.get(), edge.get(), kEdgeSize, offset),
                           kEdgeSize)) {
      return make_errno_error("read", device.path);
    }
    if (const auto label = offset == 0 ? parse_disk_label(edge->bytes) : std::nullopt) {
      if (label->is_spare() && label->shelf() == shelf.name) return "";
      if (label->is_spare()) return fmt::format("a spare of shelf '{}'", label->shelf());
      return fmt::format("a disk of pool '{}' in shelf '{}'", label->pool(), label->shelf());
    }
    if (!is_all_zero(edge->bytes)) return "data of an unknown type";
  }
  return "";
}

Result<LockedFile> open_formattable_device(Runtime& runtime, const ShelfConfig& shelf,
                                           const std::string& path, bool erases_data) {
  Result<LockedFile> device = open_block_device(path, DeviceAccess::kExclusive);
  if (!device) return device;
  std::error_code error;
  if (!std::ranges::binary_search(runtime.list_devices(shelf.device_patterns),
                                  std::filesystem::canonical(path, error).string())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} matches no pattern in `devices` of {}; add one in the cluster file", path,
                      shelf.name);
  }
  if (device->size_bytes < kMinDeviceSize) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes, but a disk needs at least {}",
                      path, device->size_bytes, format_size(kMinDeviceSize));
  }
  // libblkid transfers unaligned ranges.
  if (fcntl(device->descriptor.get(), F_SETFL, 0) != 0) {
    return make_errno_error("disable O_DIRECT on", path);
  }
  if (erases_data) return device;
  const Result<std::string> contents = describe_contents(*device, shelf);
  if (!contents) return forward_error(contents);
  if (contents->empty()) return device;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} holds {}; check the path, or add --force to destroy its contents", path,
                    *contents);
}

// Returns an empty string if the device has no readable label.
std::string read_disk_uuid(const std::string& path) {
  const Result<LockedFile> device = open_block_device(path, DeviceAccess::kInspect);
  alignas(kBlockSize) std::array<std::byte, kDiskLabelSize> slots{};
  if (!device ||
      pread(device->descriptor.get(), slots.data(), slots.size(), 0) != std::ssize(slots)) {
    return "";
  }
  return parse_disk_label(slots).value_or(proto::DiskLabel()).disk_uuid();
}

// An exclusive open claims one device node, but a dual-ported drive has two. Returns the other
// nodes of the drives at paths, opened exclusively. They are recognized by their label's UUID.
Result<std::vector<LockedFile>> lock_other_paths(Runtime& runtime, const ClusterConfig& cluster,
                                                 std::span<const std::string> paths) {
  std::map<std::string, std::string> paths_by_uuid;
  std::set<std::string> canonical_paths;
  for (const std::string& path : paths) {
    std::error_code error;
    canonical_paths.insert(std::filesystem::canonical(path, error).string());
    if (std::string uuid = read_disk_uuid(path); !uuid.empty()) paths_by_uuid[uuid] = path;
  }
  std::vector<LockedFile> devices;
  if (paths_by_uuid.empty()) return devices;
  std::vector<std::string> patterns;
  for (const PairConfig& pair : cluster.pairs) {
    for (const ShelfConfig& shelf : pair.shelves) {
      std::ranges::copy(shelf.device_patterns, std::back_inserter(patterns));
    }
  }
  for (const std::string& other_path : runtime.list_devices(patterns)) {
    if (canonical_paths.contains(other_path)) continue;
    const auto entry = paths_by_uuid.find(read_disk_uuid(other_path));
    if (entry == paths_by_uuid.end()) continue;
    Result<LockedFile> device = open_block_device(other_path, DeviceAccess::kExclusive);
    if (!device) {
      return make_error(device.error().code,
                        "{} has the label of {}, so it is another path to that drive or a copy: {}",
                        entry->second, other_path, device.error().message);
    }
    devices.push_back(std::move(*device));
  }
  return devices;
}

Status write_durably(const LockedFile& device, off_t offset, ByteSpan data) {
  const int descriptor = device.descriptor.get();
  if (pwrite(descriptor, data.data(), data.size(), offset) != std::ssize(data) ||
      fsync(descriptor) != 0) {
    return make_errno_error("write", device.path);
  }
  return {};
}

// Other programs must no longer take the device for theirs.
Status erase_signatures(const LockedFile& device) {
  const Result<Probe> probe = create_probe(device);
  if (!probe) return forward_error(probe);
  while (blkid_do_probe(probe->get()) == 0) {
    if (blkid_do_wipe(probe->get(), /*dryrun=*/0) != 0)
      return make_errno_error("erase", device.path);
  }
  const auto zeros = std::make_unique<EdgeBuffer>();
  for (const off_t offset : list_edge_offsets(device)) {
    if (Status status = write_durably(device, offset, zeros->bytes); !status) return status;
  }
  return {};
}

}  // namespace

Status format_devices(Runtime& runtime, const ClusterConfig& cluster, const ShelfConfig& shelf,
                      std::span<const std::string> paths, const FormatOptions& options) {
  std::vector<LockedFile> devices;
  for (const std::string& path : paths) {
    Result<LockedFile> device = open_formattable_device(runtime, shelf, path, options.erases_data);
    if (!device) return forward_error(device);
    devices.push_back(std::move(*device));
  }
  const auto other_paths = lock_other_paths(runtime, cluster, paths);
  if (!other_paths) return forward_error(other_paths);
  for (const LockedFile& device : devices) {
    proto::DiskLabel label;
    label.set_is_spare(true);
    label.set_shelf(shelf.name);
    label.set_pool(options.pool_name);
    label.set_disk_id(runtime.generate_random() | 1U);
    label.set_disk_uuid(runtime.generate_uuid().to_bytes());
    const SlotPair::Write slot =
        SlotPair(kLabelMagic, kBlockSize).prepare_write(view_as_bytes(label.SerializeAsString()));
    Status status = erase_signatures(device);
    if (status) status = write_durably(device, static_cast<off_t>(slot.offset), slot.blocks);
    if (!status) return status;
  }
  return {};
}

}  // namespace pairstore
