#include "manager/admin/running_configuration.h"

#include <fmt/format.h>

#include "config/settings_table.h"
#include "config/units.h"

namespace pairstore {
namespace {

std::vector<FormattedSetting> format_configuration(const RunningConfiguration& configuration) {
  std::vector<FormattedSetting> values = format_settings(configuration.settings);
  const PoolConfig& pool = configuration.pool;
  values.push_back({"capacity", format_size(pool.capacity_bytes)});
  values.push_back({"data_disks_per_shelf", std::to_string(pool.data_disks_per_shelf)});
  values.push_back({"data_disk_size", format_size(pool.data_disk_size_bytes)});
  return values;
}

}  // namespace

RunningConfiguration get_running_configuration(const PoolLocator& pool,
                                               const proto::PoolStatus& status) {
  if (!status.has_configuration()) return {pool.get_pool(), pool.get_settings()};
  const proto::ControllerConfiguration& reported = status.configuration();
  RunningConfiguration running{.pool = pool.get_pool()};
  running.pool.capacity_bytes = reported.capacity_bytes();
  running.pool.data_disks_per_shelf = reported.data_disks_per_shelf();
  running.pool.data_disk_size_bytes = reported.data_disk_size_bytes();
  for (const std::string& assignment : reported.setting_assignments()) {
    // A later release can have settings that this one does not know.
    std::ignore = apply_assignment(running.settings, assignment);
  }
  return running;
}

std::string describe_configuration_mismatch(const PoolView& view) {
  const auto expected = format_configuration({view.pool.get_pool(), view.pool.get_settings()});
  std::vector<std::string> mismatches;
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    const Result<proto::PoolStatus>& reply = view.replies[controller_index];
    if (!reply) continue;
    const auto running = format_configuration(get_running_configuration(view.pool, *reply));
    for (size_t index = 0; index < expected.size(); ++index) {
      if (running[index].toml_value == expected[index].toml_value) continue;
      mismatches.push_back(
          fmt::format("{} runs with {} = {}, not {}", view.get_controller_name(controller_index),
                      running[index].key, running[index].toml_value, expected[index].toml_value));
    }
  }
  return fmt::format("{}", fmt::join(mismatches, "; "));
}

}  // namespace pairstore
