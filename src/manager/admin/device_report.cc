#include "manager/admin/device_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <map>
#include <nlohmann/json.hpp>

#include "manager/admin/admin_client.h"

namespace pairstore {
namespace {

struct ShelfDevices {
  std::string shelf_name;
  Result<std::vector<proto::DeviceInfo>> devices;  // Sorted by path.
};

Json describe_device(const std::string& shelf_name, const proto::DeviceInfo& device) {
  const bool has_slot = device.disk_index() >= kFirstDataDiskIndex &&
                        device.state() != proto::DeviceInfo::STATE_FOREIGN;
  const std::string state = proto::DeviceInfo::State_Name(device.state());
  return {{"shelf", shelf_name},
          {"path", device.path()},
          {"state", absl::AsciiStrToLower(absl::StripPrefix(state, "STATE_"))},
          {"size_bytes", device.size_bytes()},
          {"pool", device.pool()},
          {"disk", has_slot ? fmt::format("{}/{}-data{}", shelf_name, device.pool(),
                                          device.disk_index() - kFirstDataDiskIndex)
                            : ""},
          {"failure", device.failure()}};
}

Task<ShelfDevices> fetch_devices_of_shelf(Runtime& runtime, PoolLocator pool, size_t shelf_index) {
  ShelfDevices result{.shelf_name = pool.get_pair().shelves[shelf_index].name};
  const ShelfRequest request{.opcode = ShelfOpcode::kListDevices};
  std::map<std::string, proto::DeviceInfo> devices;
  for (; pool.pool_index < pool.get_pair().pools.size(); ++pool.pool_index) {
    const auto state = co_await send_shelf_request(runtime, pool, shelf_index, request);
    if (!state) {
      result.devices = forward_error(state);
      co_return result;
    }
    for (const proto::DeviceInfo& device : state->devices()) {
      proto::DeviceInfo& known = devices[device.path()];
      if (device.state() >= known.state()) known = device;
    }
  }
  for (const auto& [path, device] : devices) result.devices->push_back(device);
  co_return result;
}

}  // namespace

Task<Json> fetch_device_report(Runtime& runtime, const ClusterConfig& config) {
  std::vector<Task<ShelfDevices>> tasks;
  for (size_t pair_index = 0; pair_index < config.pairs.size(); ++pair_index) {
    const std::vector<ShelfConfig>& shelves = config.pairs[pair_index].shelves;
    for (size_t shelf_index = 0; shelf_index < shelves.size(); ++shelf_index) {
      if (!shelves[shelf_index].has_devices()) continue;
      tasks.push_back(fetch_devices_of_shelf(runtime, {&config, pair_index, 0}, shelf_index));
    }
  }
  Json report = {{"devices", Json::array()}, {"errors", Json::array()}};
  for (const Task<ShelfDevices>& task : tasks) {
    const ShelfDevices shelf = co_await task;
    if (!shelf.devices) {
      report["errors"].push_back(shelf.devices.error().message);
      continue;
    }
    for (const proto::DeviceInfo& device : *shelf.devices) {
      report["devices"].push_back(describe_device(shelf.shelf_name, device));
    }
  }
  co_return report;
}

}  // namespace pairstore
