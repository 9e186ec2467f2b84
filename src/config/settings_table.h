// Access to the members of Settings by key, for the cluster file and for `--set KEY=VALUE`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "config/settings.h"

namespace pairstore {

struct FormattedSetting {
  std::string key;         // "SECTION.NAME"
  std::string toml_value;  // Quoted unless it is a Boolean or a count.
};

// Returns every setting. Those of one section are adjacent.
std::vector<FormattedSetting> format_settings(Settings settings);

Status apply_setting(Settings& settings, std::string_view key, std::string_view value);
// assignment is "KEY=VALUE". VALUE may be in double quotes, as in the cluster file.
Status apply_assignment(Settings& settings, const std::string& assignment);

}  // namespace pairstore
