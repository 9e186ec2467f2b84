#include "manager/admin/running_configuration.h"

#include <fmt/format.h>

#include "config/controller_values.h"
#include "config/units.h"
#include "protocol/feature_level.h"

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
  // An earlier release has no "auto", and does not report the fixed defaults.
  running.settings.detection.is_peer_timeout_adaptive =
      pool.get_settings().detection.is_peer_timeout_adaptive;
  running.settings.watchdog.is_hang_timeout_adaptive =
      pool.get_settings().watchdog.is_hang_timeout_adaptive;
  if (!supports_feature(reported, Feature::kAdaptiveRates)) {
    running.settings.rebuild.bytes_per_second = pool.get_settings().rebuild.bytes_per_second;
    running.settings.scrub.bytes_per_second = pool.get_settings().scrub.bytes_per_second;
  }
  for (const std::string& assignment : reported.setting_assignments()) {
    // A later release can have settings that this one does not know.
    std::ignore = apply_assignment(running.settings, assignment);
  }
  // These have no effect on a running pool.
  running.settings.upgrade = pool.get_settings().upgrade;
  return running;
}

std::optional<std::string> find_running_value(const PoolView& view, size_t controller_index,
                                              const std::string& key) {
  const Result<proto::PoolStatus>& reply = view.replies[controller_index];
  if (!reply || reply->configuration().controller_values().count(key) == 0) return std::nullopt;
  return reply->configuration().controller_values().at(key);
}

std::string describe_configuration_mismatch(const PoolView& view) {
  const auto expected = format_configuration({view.pool.get_pool(), view.pool.get_settings()});
  std::vector<std::string> mismatches;
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    const Result<proto::PoolStatus>& reply = view.replies[controller_index];
    if (!reply) continue;
    const auto running = format_configuration(get_running_configuration(view.pool, *reply));
    const auto compare_value = [&](const FormattedSetting& in_file, const std::string& value) {
      if (value == in_file.toml_value) return;
      mismatches.push_back(fmt::format("{} runs with {} = {}, not {}",
                                       view.get_controller_name(controller_index), in_file.key,
                                       value, in_file.toml_value));
    };
    for (size_t index = 0; index < expected.size(); ++index) {
      compare_value(expected[index], running[index].toml_value);
    }
    for (const FormattedSetting& in_file : format_controller_values(view.pool, controller_index)) {
      if (const auto value = find_running_value(view, controller_index, in_file.key)) {
        compare_value(in_file, *value);
      }
    }
  }
  return fmt::format("{}", fmt::join(mismatches, "; "));
}

}  // namespace pairstore
