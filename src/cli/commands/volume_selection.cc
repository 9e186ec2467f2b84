#include "cli/commands/volume_selection.h"

#include "config/units.h"

namespace pairstore {

Option VolumeSelection::add_volume_option(Command& command) {
  const auto add_volume = [this](const std::string& volume_name) {
    volume_names.push_back(volume_name);
    return Status();
  };
  return command.add_repeated_option("--volume", "VOLUME", add_volume,
                                     "A volume; repeat for several");
}

void VolumeSelection::add_options(Command& command) {
  add_volume_option(command);
  command.add_option("--group", group_name, "The volumes of this group, instead of --volume");
}

Json VolumeSelection::make_body(const std::string& name) const {
  Json body{{"name", name}};
  if (!group_name.empty()) body["group"] = group_name;
  if (group_name.empty() || !volume_names.empty()) body["volumes"] = volume_names;
  return body;
}

Option add_seconds_option(Command& command, const std::string& name, uint64_t& seconds,
                          const std::string& description) {
  const auto assign_seconds = [&seconds](const std::string& text) -> Status {
    constexpr std::chrono::seconds kSecond(1);
    const Result<Duration> duration = parse_duration(text);
    if (!duration) return forward_error(duration);
    if (*duration < kSecond || *duration % kSecond != Duration::zero()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is not a whole number of seconds, at least 1s", text);
    }
    seconds = *duration / kSecond;
    return {};
  };
  return command.add_repeated_option(name, "DURATION", assign_seconds, description);
}

}  // namespace pairstore
