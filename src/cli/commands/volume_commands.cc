#include <fmt/format.h>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/listing_options.h"
#include "cli/commands/volume_output.h"
#include "cli/output.h"
#include "config/units.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

struct VolumeArguments {
  std::string name;
  uint64_t size_bytes = 0;
  std::string controller_name;
  std::string beside_name;
  std::optional<uint64_t> iops;
  std::optional<uint64_t> bytes_per_second;
  std::optional<uint64_t> weight;
  std::string new_name;
  std::string compression;
  Json label_changes;
  ListingArguments listing;
  bool is_shared = false;
  bool is_reserved = false;
  bool ends_reservation = false;
  bool lists_deleted = false;
  bool is_json = false;

  [[nodiscard]] std::string get_path(std::string_view suffix = "") const {
    return make_resource_path("volumes", name, suffix);
  }
};

std::string format_limits(const Json& volume) {
  const Json& limits = volume["limits"];
  std::vector<std::string> parts;
  if (volume.value("reserved", false)) parts.emplace_back("reserved");
  if (const uint64_t iops = limits["iops"]) parts.push_back(fmt::format("{} IOPS", iops));
  if (const uint64_t rate = limits["bytes_per_second"]) parts.push_back(format_size(rate) + "/s");
  if (limits["weight"] != kDefaultVolumeWeight)
    parts.push_back("weight " + limits["weight"].dump());
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_hosts(const Json& volume) {
  std::vector<std::string> parts;
  for (const Json& host : volume["hosts"]) {
    parts.push_back(host["name"].get<std::string>() + (host["read_only"].get<bool>() ? ":ro" : "") +
                    (host.value("allow_duplicate_writes", false) ? ":dup" : "") +
                    (host.value("needs_remap", false) ? ":remap" : ""));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ","));
}

std::string format_writer(const Json& volume) {
  if (volume["shared"].get<bool>()) return "(shared)";
  const std::string writer = volume["writer"];
  return writer.empty() ? "-" : writer;
}

void print_volume_details(const Json& volume) {
  print_volume_table(Json::array({volume}));
  Table table{{"UUID", volume.value("uuid", "-")}};
  if (volume.value("compression", "off") != "off") {
    table.push_back(
        {"COMPRESSION", fmt::format("{} stored in {}", format_rounded_size(volume["logical_bytes"]),
                                    format_rounded_size(volume["used_bytes"]))});
  }
  if (volume.contains("origin")) {
    const Json& origin = volume["origin"];
    table.push_back({"ORIGIN", fmt::format("{} of {}", origin["name"].get<std::string>(),
                                           origin["time"].get<std::string>())});
  }
  if (volume.contains("labels")) table.push_back({"LABELS", format_labels(volume)});
  for (const Json& group : volume.value("host_groups", Json::array())) {
    table.push_back({"HOST GROUP", group["name"]});
  }
  if (volume.contains("group")) table.push_back({"GROUP", volume["group"]});
  if (volume.contains("replication")) {
    const Json& replication = volume["replication"];
    table.push_back({"REPLICATION", fmt::format("{} ({})", replication["name"].get<std::string>(),
                                                replication["role"].get<std::string>())});
  }
  for (const Json& name : volume.value("schedules", Json::array())) {
    table.push_back({"SCHEDULE", name});
  }
  for (const Json& name : volume.value("writers", Json::array())) table.push_back({"WRITER", name});
  for (const Json& name : volume.value("fences", Json::array())) table.push_back({"FENCED", name});
  const Json reservation = volume.value("persistent_reservation", Json::object());
  if (const std::string type = reservation.value("type", "none"); type != "none") {
    table.push_back({"RESERVATION", type});
  }
  for (const Json& registration : reservation.value("registrations", Json::array())) {
    table.push_back({registration["holder"].get<bool>() ? "HOLDER" : "REGISTRANT",
                     fmt::format("{} with key {}, {}", registration["host"].get<std::string>(),
                                 registration["key"].get<std::string>(),
                                 registration["initiator"].get<std::string>())});
  }
  fmt::print("\n");
  print_table(table);
}

Status print_volume(const Result<Json>& response, const VolumeArguments& arguments) {
  return print_response(response, arguments.is_json,
                        [](const Json& volume) { print_volume_table(Json::array({volume})); });
}

Status create_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  Json body{{"name", arguments.name}, {"size_bytes", arguments.size_bytes}};
  if (!arguments.controller_name.empty()) body["controller"] = arguments.controller_name;
  if (arguments.is_shared) body["shared"] = true;
  if (arguments.is_reserved) body["reserved"] = true;
  if (!arguments.compression.empty()) body["compression"] = arguments.compression;
  if (!arguments.beside_name.empty()) body["beside"] = arguments.beside_name;
  return print_volume(api.send_request("POST", "/v1/volumes", body), arguments);
}

Status show_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  return print_response(api.send_request("GET", arguments.get_path()), arguments.is_json,
                        print_volume_details);
}

Status resize_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  const Json body{{"size_bytes", arguments.size_bytes}};
  return print_volume(api.send_request("PUT", arguments.get_path("/size"), body), arguments);
}

Status limit_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  Json body = Json::object();
  if (arguments.iops) body["iops"] = *arguments.iops;
  if (arguments.bytes_per_second) body["bytes_per_second"] = *arguments.bytes_per_second;
  if (arguments.weight) body["weight"] = *arguments.weight;
  return print_volume(api.send_request("PATCH", arguments.get_path("/limits"), body), arguments);
}

Status reserve_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  const Json body{{"reserved", !arguments.ends_reservation}};
  return print_volume(api.send_request("PUT", arguments.get_path("/reserved"), body), arguments);
}

Status label_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  return check_response(api.send_request("PATCH", arguments.get_path("/labels"),
                                         {{"labels", arguments.label_changes}}));
}

Status rename_volume(const ApiCaller& api, const VolumeArguments& arguments) {
  const Json body{{"name", arguments.new_name}};
  return print_volume(api.send_request("POST", arguments.get_path("/rename"), body), arguments);
}

void print_deleted_volumes(const Json& listing) {
  Table table{{"VOLUME", "SIZE", "USED", "POOL", "HOSTS", "DELETED", "RETAINED UNTIL", "UUID"}};
  for (const Json& volume : listing.at("volumes")) {
    table.push_back({volume["name"], format_rounded_size(volume["size_bytes"]),
                     format_rounded_size(volume["used_bytes"]), volume["pool"],
                     format_hosts(volume), volume["deleted"], volume["retained_until"],
                     volume["uuid"]});
  }
  print_table(table);
}

void print_volume_listing(const Json& listing) {
  print_volume_table(listing.at("volumes"));
  for (const Json& volume : listing.value("unavailable_volumes", Json::array())) {
    print_notice(fmt::format("'{}' is in {}, which does not answer", volume.value("name", ""),
                             volume.value("pool", "")));
  }
  print_next_page_notice(listing);
}

Status list_volumes(const ApiCaller& api, const VolumeArguments& arguments) {
  if (arguments.lists_deleted) {
    if (!arguments.listing.parameters.empty() || arguments.listing.limit != 0) {
      return make_error(ErrorCode::kInvalidArgument, "--deleted takes no filter or limit");
    }
    return print_response(api.send_request("GET", "/v1/deleted-volumes"), arguments.is_json,
                          print_deleted_volumes);
  }
  return print_response(arguments.listing.fetch_listing(api, "/v1/volumes", "volumes"),
                        arguments.is_json, print_volume_listing);
}

void add_limit_options(Command& command, VolumeArguments& arguments) {
  const auto add_limit = [&command](const std::string& name, const std::string& value_name,
                                    std::optional<uint64_t>& limit,
                                    Result<uint64_t> (*parse_value)(std::string_view),
                                    const std::string& description) {
    const auto assign_limit = [&limit, parse_value](const std::string& text) -> Status {
      const Result<uint64_t> value = text == "0" ? 0 : parse_value(text);
      if (!value) return forward_error(value);
      limit = *value;
      return {};
    };
    command.add_repeated_option(name, value_name, assign_limit, description);
  };
  add_limit("--iops", "N", arguments.iops, parse_count, "Requests per second; 0 is no limit");
  add_limit("--bandwidth", "SIZE", arguments.bytes_per_second, parse_bandwidth,
            "Bytes per second, such as 100M; 0 is no limit");
  add_limit("--weight", "N", arguments.weight, parse_count,
            fmt::format("Share of the writes while the journal is full: 1 to {}, initially {}",
                        kMaxVolumeWeight, kDefaultVolumeWeight));
}

}  // namespace

void print_volume_table(const Json& volumes) {
  Table table{{"VOLUME", "SIZE", "USED", "POOL", "HOME OWNER", "HOSTS", "WRITER", "LIMITS"}};
  for (const Json& volume : volumes) {
    table.push_back({volume["name"], format_rounded_size(volume["size_bytes"]),
                     format_rounded_size(volume["used_bytes"]), volume["pool"],
                     volume["home_owner"], format_hosts(volume), format_writer(volume),
                     format_limits(volume)});
  }
  print_table(table);
}

void add_volume_commands(Command& root) {
  Command volume = root.add_subcommand("volume", "Manage thin-provisioned volumes");
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) {
    return add_api_command(volume, name, description,
                           [=](const ApiCaller& api) { return action(api, *arguments); });
  };
  Command create = add_command("create", "Create a volume", create_volume);
  Command list = add_command("list", "List all volumes", list_volumes);
  const Command show = add_command("show", "Show one volume", show_volume);
  const Command resize = add_command("resize", "Grow a volume", resize_volume);
  Command limit = add_command("limit", "Change the given limits of a volume", limit_volume);
  Command reserve =
      add_command("reserve", "Guarantee space for the whole size of a volume", reserve_volume);
  Command label = add_command("label", "Set or remove labels of a volume", label_volume);
  Command rename = add_command("rename", "Rename a volume and its snapshots", rename_volume);
  add_clone_commands(volume);
  add_deletion_commands(volume);

  for (Command command : {create, show, resize, limit, reserve, label, rename}) {
    command.add_option("NAME", arguments->name, "Volume name").set_required();
  }
  add_label_operands(label, arguments->label_changes);
  rename.add_option("NEW_NAME", arguments->new_name, "Its new name").set_required();
  rename.add_json_flag(arguments->is_json);
  arguments->listing.add_options(list);
  arguments->listing.add_filter(list, "pool", "NAME", "Only those of this pool or pair");
  arguments->listing.add_filter(list, "host", "NAME", "Only those that are mapped to this host");
  for (Command command : {create, resize}) {
    command.add_size_option("--size", arguments->size_bytes, "Size, such as 256M").set_required();
  }
  for (Command command : {create, list, show, resize, limit, reserve})
    command.add_json_flag(arguments->is_json);
  create.add_option("--controller", arguments->controller_name,
                    "Home owner (default: chosen by capacity and load)");
  create.add_option("--beside", arguments->beside_name,
                    "Use this volume's pool, so that one snapshot can cover both");
  create.add_flag("--shared", arguments->is_shared, "Let several hosts write at the same time");
  create.add_flag("--reserve", arguments->is_reserved, "Guarantee space for its whole size");
  create
      .add_option("--compression", arguments->compression,
                  "Compress its blocks (default: auto, or off with --reserve)")
      .set_choices({"auto", "off"});
  reserve.add_flag("--off", arguments->ends_reservation, "End the guarantee");
  list.add_flag("--deleted", arguments->lists_deleted, "List those that can be undeleted instead");
  add_mapping_commands(volume);
  add_limit_options(limit, *arguments);
}

}  // namespace pairstore
