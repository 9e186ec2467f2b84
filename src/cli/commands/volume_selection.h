// The options that snapshot, group and schedule commands share.
#pragma once

#include "cli/command.h"
#include "protocol/api/json.h"

namespace pairstore {

// Must outlive the commands that have its options.
struct VolumeSelection {
  Option add_volume_option(Command& command);
  // Adds --volume and --group.
  void add_options(Command& command);
  // Returns the members "name", and "volumes" or "group" or both.
  [[nodiscard]] Json make_body(const std::string& name) const;

  std::vector<std::string> volume_names;
  std::string group_name;
};

// Adds an option for a duration of whole seconds, at least 1.
Option add_seconds_option(Command& command, const std::string& name, uint64_t& seconds,
                          const std::string& description);

}  // namespace pairstore
