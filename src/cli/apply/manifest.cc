#include "cli/apply/manifest.h"

#include <absl/strings/ascii.h>

#include <set>

#include "config/table_reader.h"
#include "config/units.h"
#include "manager/routes/labels.h"
#include "protocol/host_rules.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

Result<bool> parse_manifest_flag(std::string_view text) {
  if (text == "true" || text == "false") return text == "true";
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither true nor false", text);
}

Result<std::string> parse_manifest_text(std::string_view text) { return std::string(text); }

Result<std::string> parse_manifest_name(std::string_view text) {
  if (const Status status = validate_volume_name(text, "this"); !status)
    return forward_error(status);
  return std::string(text);
}

Result<std::string> parse_optional_name(std::string_view text) {
  return text.empty() ? std::string() : parse_manifest_name(text);
}

Result<std::string> parse_compression_mode(std::string_view text) {
  if (text == "auto" || text == "off") return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "'{}' is neither 'auto' nor 'off'", text);
}

Result<uint64_t> parse_manifest_seconds(std::string_view text) {
  constexpr std::chrono::seconds kSecond(1);
  const Result<Duration> duration = parse_duration(text);
  if (!duration) return forward_error(duration);
  if (*duration % kSecond == Duration::zero()) return *duration / kSecond;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a whole number of seconds", text);
}

Result<uint64_t> parse_volume_size(std::string_view text) {
  const Result<uint64_t> size_bytes = parse_size(text);
  const Status status = size_bytes ? validate_volume_size(*size_bytes) : Status();
  return status ? size_bytes : forward_error(status);
}

template <auto kParse>
Result<uint64_t> parse_limit_value(std::string_view text) {
  return text == "0" ? 0 : kParse(text);
}

// Sets the member of object, unless table lacks key.
template <typename T>
void copy_member(TableReader& table, std::string_view key,
                 Result<T> (*parse_value)(std::string_view), Json& object,
                 std::string_view member = "") {
  std::optional<T> value;
  table.read_value(key, parse_value, value);
  if (value) object[std::string(member.empty() ? key : member)] = *value;
}

void copy_labels(TableReader& table, Json& object) {
  constexpr std::string_view kPrefix = "labels.";
  if (!table.read_table("labels")) return;
  Json& labels = object["labels"] = Json::object();
  table.read_section("labels", [&](std::string_view key, std::string_view value) {
    labels[std::string(key.substr(kPrefix.size()))] = value;
    return Status();
  });
  if (const auto parsed = parse_label_changes(labels); !parsed) {
    table.report_error("labels", parsed.error().message);
  }
}

void copy_volume_names(TableReader& table, Json& object) {
  const std::vector<std::string> names = table.read_strings("volumes");
  if (!table.contains_key("volumes")) return;
  if (names.empty()) table.report_error("volumes", "volumes is empty");
  object["volumes"] = std::set(names.begin(), names.end());
}

void read_manifest_host(TableReader& table, Json& host) {
  copy_member(table, "nqn", parse_manifest_text, host);
  std::vector<std::string> iqns = table.read_strings("iqns");
  for (std::string& iqn : iqns) absl::AsciiStrToLower(&iqn);
  if (table.contains_key("iqns")) host["iqns"] = iqns;
  for (const char* key : {"allow_nqn_alone", "require_tls", "allow_multiple_addresses"}) {
    copy_member(table, key, parse_manifest_flag, host);
  }
  copy_member(table, "group", parse_optional_name, host);
  copy_labels(table, host);
  table.check_keys({"name"});
  if (const Status status = validate_host_name(host.value("name", "")); !status) {
    table.report_error("name", status.error().message);
  }
}

void read_manifest_mapping(TableReader& table, Json& volume) {
  Json mapping{{"read_only", false}, {"allow_duplicate_writes", false}};
  Json names = Json::object();
  copy_member(table, "host", parse_manifest_name, names, "hosts");
  copy_member(table, "host_group", parse_manifest_name, names, "host_groups");
  copy_member(table, "read_only", parse_manifest_flag, mapping);
  copy_member(table, "allow_duplicate_writes", parse_manifest_flag, mapping);
  table.check_keys({});
  if (names.size() != 1) {
    table.report_error("host", "a mapping needs either host or host_group");
    return;
  }
  mapping["name"] = names.front();
  Json& mappings = volume[names.begin().key()];
  for (const Json& other : mappings) {
    if (other["name"] != mapping["name"]) continue;
    table.report_error("host", fmt::format("{} is mapped twice", mapping["name"].dump()));
  }
  mappings.push_back(mapping);
}

void read_manifest_volume(TableReader& table, Json& volume) {
  copy_member(table, "size", parse_volume_size, volume, "size_bytes");
  copy_member(table, "controller", parse_manifest_name, volume);
  copy_member(table, "shared", parse_manifest_flag, volume);
  copy_member(table, "reserved", parse_manifest_flag, volume);
  copy_member(table, "compression", parse_compression_mode, volume);
  Json limits = Json::object();
  copy_member(table, "iops", parse_limit_value<parse_count>, limits);
  copy_member(table, "bandwidth", parse_limit_value<parse_bandwidth>, limits, "bytes_per_second");
  copy_member(table, "weight", parse_count, limits);
  if (const auto weight = limits.value("weight", kDefaultVolumeWeight);
      weight == 0 || weight > kMaxVolumeWeight) {
    table.report_error("weight",
                       fmt::format("{} is not between 1 and {}", weight, kMaxVolumeWeight));
  }
  volume["limits"] = limits;
  copy_labels(table, volume);
  volume["hosts"] = Json::array();
  volume["host_groups"] = Json::array();
  for (TableReader& mapping : table.read_tables("mappings")) read_manifest_mapping(mapping, volume);
  table.check_keys({"name", "size"});
}

void read_manifest_group(TableReader& table, Json& group) {
  copy_volume_names(table, group);
  table.check_keys({"name", "volumes"});
}

void read_manifest_schedule(TableReader& table, Json& schedule) {
  copy_volume_names(table, schedule);
  copy_member(table, "group", parse_manifest_name, schedule);
  copy_member(table, "every", parse_manifest_seconds, schedule, "interval_seconds");
  copy_member(table, "keep", parse_count, schedule);
  schedule["lock_seconds"] = 0;
  copy_member(table, "lock", parse_manifest_seconds, schedule, "lock_seconds");
  table.check_keys({"name", "every", "keep"});
  if (schedule.contains("group") == schedule.contains("volumes")) {
    table.report_error("name", "a schedule needs either group or volumes");
  }
  proto::SnapshotSchedule checked;
  checked.set_name(schedule.value("name", ""));
  checked.set_interval_seconds(schedule.value("interval_seconds", uint64_t{0}));
  checked.set_keep_count(std::min<uint64_t>(schedule.value("keep", uint64_t{0}), UINT32_MAX));
  checked.set_lock_seconds(schedule.value("lock_seconds", uint64_t{0}));
  if (const Status status = validate_schedule(checked); !status) {
    table.report_error("name", status.error().message);
  }
}

std::vector<Json> read_manifest_objects(TableReader& document, std::string_view key,
                                        void (*read_object)(TableReader&, Json&)) {
  std::vector<Json> objects;
  std::set<std::string> names;
  for (TableReader& table : document.read_tables(key)) {
    Json& object = objects.emplace_back(Json::object());
    copy_member(table, "name", parse_manifest_name, object);
    read_object(table, object);
    if (const std::string name = object.value("name", ""); !names.insert(name).second) {
      table.report_error("name", fmt::format("[[{}]] has the name '{}' twice", key, name));
    }
  }
  return objects;
}

}  // namespace

Result<Manifest> load_manifest(const std::string& path) {
  const Result<toml::table> document = parse_toml_file(path);
  Status status = document ? Status() : forward_error(document);
  Manifest manifest;
  if (document) {
    TableReader table(*document, status);
    manifest.hosts = read_manifest_objects(table, "hosts", read_manifest_host);
    manifest.volumes = read_manifest_objects(table, "volumes", read_manifest_volume);
    manifest.groups = read_manifest_objects(table, "groups", read_manifest_group);
    manifest.schedules = read_manifest_objects(table, "schedules", read_manifest_schedule);
    table.check_keys({});
  }
  if (status) return manifest;
  return make_error(status.error().code, "{}: {}", path, status.error().message);
}

}  // namespace pairstore
