#include "config/settings_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "config/units.h"

namespace pairstore {
namespace {

// One member of a Settings object.
struct Setting {
  std::string_view key;
  std::function<Status(std::string_view)> assign;
  std::string toml_value;
};

template <typename T, typename Parser>
Setting bind_value(std::string_view key, T& member, const Parser& parse_value,
                   std::string toml_value) {
  const auto assign = [&member, parse_value](std::string_view text) -> Status {
    const auto value = parse_value(text);
    if (!value) return forward_error(value);
    member = static_cast<T>(*value);
    return {};
  };
  return {key, assign, std::move(toml_value)};
}

std::string add_quotes(std::string_view text) { return fmt::format("\"{}\"", text); }

// Returns a parser that yields the index of its argument in choices.
auto make_choice_parser(const std::vector<std::string_view>& choices) {
  return [choices](std::string_view text) -> Result<size_t> {
    const auto choice = std::ranges::find(choices, absl::AsciiStrToLower(std::string(text)));
    if (choice != choices.end()) return choice - choices.begin();
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not valid; use {}", text,
                      fmt::join(choices, " or "));
  };
}

Setting bind_duration(std::string_view key, Duration& member,
                      Duration minimum = std::chrono::milliseconds(1)) {
  const auto parse_value = [minimum](std::string_view text) -> Result<Duration> {
    auto duration = parse_duration(text);
    if (!duration || *duration >= minimum) return duration;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is too short; use at least {}", text,
                      format_duration(minimum));
  };
  return bind_value(key, member, parse_value, add_quotes(format_duration(member)));
}

// Lets a duration also be "auto", which restores default_value.
Setting bind_timeout(std::string_view key, Duration& member, bool& is_adaptive,
                     Duration default_value, Duration minimum) {
  const Setting fixed = bind_duration(key, member, minimum);
  const auto assign = [&member, &is_adaptive, default_value,
                       assign_fixed = fixed.assign](std::string_view text) -> Status {
    const bool is_auto = absl::AsciiStrToLower(std::string(text)) == "auto";
    if (is_auto) {
      member = default_value;
    } else if (const Status status = assign_fixed(text); !status) {
      return make_error(status.error().code, "{}, or auto", status.error().message);
    }
    is_adaptive = is_auto;
    return {};
  };
  return {key, assign, is_adaptive ? add_quotes("auto") : fixed.toml_value};
}

Setting bind_size(std::string_view key, uint64_t& member) {
  return bind_value(key, member, parse_size, add_quotes(format_size(member)));
}

Setting bind_count(std::string_view key, uint64_t& member) {
  return bind_value(key, member, parse_count, std::to_string(member));
}

Setting bind_optional_port(std::string_view key, uint16_t& member) {
  const auto parse_value = [](std::string_view text) -> Result<uint64_t> {
    if (text == "0") return 0;
    if (auto port = parse_count(text); port && *port <= UINT16_MAX) return port;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not valid; use a port up to {}, or 0",
                      text, UINT16_MAX);
  };
  return bind_value(key, member, parse_value, std::to_string(member));
}

Setting bind_rate(std::string_view key, uint64_t& bytes_per_second) {
  const auto parse_value = [](std::string_view text) -> Result<uint64_t> {
    if (absl::AsciiStrToLower(std::string(text)) == "auto") return kAdaptiveRate;
    auto size_bytes = parse_size(text);
    if (!size_bytes || *size_bytes >= kMiB) return size_bytes;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is too low; use at least 1M, or auto",
                      text);
  };
  return bind_value(
      key, bytes_per_second, parse_value,
      add_quotes(bytes_per_second == kAdaptiveRate ? "auto" : format_size(bytes_per_second)));
}

Setting bind_boolean(std::string_view key, bool& member) {
  return bind_value(key, member, make_choice_parser({"false", "true"}), fmt::to_string(member));
}

// names is in the order of the enumerators.
template <typename Enum>
Setting bind_enum(std::string_view key, Enum& member, const std::vector<std::string_view>& names) {
  return bind_value(key, member, make_choice_parser(names),
                    add_quotes(names[std::to_underlying(member)]));
}

std::vector<Setting> bind_settings(Settings& settings) {
  using std::chrono::milliseconds;
  return {
      bind_duration("detection.heartbeat_interval", settings.detection.heartbeat_interval),
      bind_timeout("detection.peer_timeout", settings.detection.peer_timeout,
                   settings.detection.is_peer_timeout_adaptive, Settings().detection.peer_timeout,
                   milliseconds(1)),
      bind_duration("detection.shelf_timeout", settings.detection.shelf_timeout),
      bind_duration("detection.host_timeout", settings.detection.host_timeout),
      bind_boolean("detection.compare_speed", settings.detection.compare_speed),
      // An idle event loop can take 50 ms to publish its progress.
      bind_timeout("watchdog.hang_timeout", settings.watchdog.hang_timeout,
                   settings.watchdog.is_hang_timeout_adaptive, Settings().watchdog.hang_timeout,
                   milliseconds(100)),
      bind_duration("watchdog.reset_timeout", settings.watchdog.reset_timeout),
      bind_duration("watchdog.keepalive_interval", settings.watchdog.keepalive_interval),
      bind_optional_port("watchdog.portal_takeover_port", settings.watchdog.portal_takeover_port),
      bind_boolean("journal.sync", settings.journal.sync),
      bind_enum("journal.log", settings.journal.log, {"auto", "shelves", "controllers"}),
      bind_boolean("journal.forward", settings.journal.forward),
      bind_boolean("shelf.preallocate", settings.shelf.preallocate),
      bind_enum("takeover.on_stale_mirror", settings.takeover.on_stale_mirror,
                {"offline", "recover"}),
      bind_boolean("giveback.automatic", settings.giveback.automatic),
      bind_duration("giveback.stable_period", settings.giveback.stable_period, Duration::zero()),
      bind_duration("checkpoint.interval", settings.checkpoint.interval),
      bind_boolean("encryption.enabled", settings.encryption.enabled),
      bind_size("store.map_cache_size", settings.store.map_cache_size),
      bind_size("store.read_cache_size", settings.store.read_cache_size),
      bind_enum("tls.mode", settings.tls.mode, {"auto", "always", "never"}),
      bind_enum("threads.mode", settings.threads.mode, {"auto", "always", "never"}),
      bind_count("connections.max_count", settings.connections.max_count),
      bind_count("connections.max_count_per_host", settings.connections.max_count_per_host),
      bind_count("placement.survivor_writes_per_second",
                 settings.placement.survivor_writes_per_second),
      bind_duration("session.expiry", settings.session.expiry),
      bind_count("session.max_count", settings.session.max_count),
      bind_duration("protection.deleted_volume_retention",
                    settings.protection.deleted_volume_retention, Duration::zero()),
      bind_duration("protection.max_lock", settings.protection.max_lock, std::chrono::seconds(1)),
      bind_rate("rebuild.bytes_per_second", settings.rebuild.bytes_per_second),
      bind_duration("rebuild.spare_delay", settings.rebuild.spare_delay),
      bind_rate("scrub.bytes_per_second", settings.scrub.bytes_per_second),
      bind_duration("scrub.interval", settings.scrub.interval),
      bind_boolean("upgrade.allow_duplicate_writes", settings.upgrade.allow_duplicate_writes),
  };
}

}  // namespace

std::vector<FormattedSetting> format_settings(Settings settings) {
  std::vector<FormattedSetting> formatted;
  for (const Setting& setting : bind_settings(settings)) {
    formatted.push_back({std::string(setting.key), setting.toml_value});
  }
  return formatted;
}

Status apply_setting(Settings& settings, std::string_view key, std::string_view value) {
  std::vector<std::string_view> known_keys;
  for (const Setting& setting : bind_settings(settings)) {
    known_keys.push_back(setting.key);
    if (setting.key != key) continue;
    const Status assigned = setting.assign(value);
    if (assigned) return {};
    return make_error(assigned.error().code, "{}: {}", key, assigned.error().message);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'; use one of: {}", key,
                    fmt::join(known_keys, ", "));
}

Status apply_assignment(Settings& settings, const std::string& assignment) {
  const absl::string_view text = assignment;
  const size_t separator = text.find('=');
  if (separator == absl::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has no value; use KEY=VALUE, such as giveback.automatic=false",
                      assignment);
  }
  const auto key = absl::StripAsciiWhitespace(text.substr(0, separator));
  const auto value = absl::StripAsciiWhitespace(text.substr(separator + 1));
  return apply_setting(settings, std::string(key),
                       std::string(absl::StripSuffix(absl::StripPrefix(value, "\""), "\"")));
}

}  // namespace pairstore
