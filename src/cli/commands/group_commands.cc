#include <fmt/format.h>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/volume_selection.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

struct SetArguments {
  std::string name;
  VolumeSelection selection;
  uint64_t interval_seconds = 0;
  uint32_t keep_count = 0;
  uint64_t lock_seconds = 0;
  bool is_json = false;
};

std::string format_members(const Json& set) {
  return fmt::to_string(fmt::join(set["volumes"].get<std::vector<std::string>>(), ","));
}

std::string format_seconds(uint64_t seconds) {
  return seconds == 0 ? "-" : format_duration(std::chrono::seconds(seconds));
}

void print_group_table(const Json& listing) {
  Table table{{"GROUP", "POOL", "VOLUMES"}};
  for (const Json& group : listing.at("groups")) {
    table.push_back({group["name"], group["pool"], format_members(group)});
  }
  print_table(table);
}

void print_schedule_table(const Json& listing) {
  Table table{{"SCHEDULE", "EVERY", "KEEP", "LOCK", "LAST PERIOD", "POOL", "GROUP", "VOLUMES"}};
  for (const Json& schedule : listing.at("schedules")) {
    const auto format_text = [&schedule](const char* key) {
      return schedule[key].is_null() ? "-" : schedule[key].get<std::string>();
    };
    table.push_back({schedule["name"], format_seconds(schedule["interval_seconds"]),
                     schedule["keep"].dump(), format_seconds(schedule["lock_seconds"]),
                     format_text("last_period") + (schedule["overdue"] == true ? " (overdue)" : ""),
                     schedule["pool"], format_text("group"), format_members(schedule)});
  }
  print_table(table);
}

Status create_group(const ApiCaller& api, const SetArguments& arguments) {
  const Json body{{"name", arguments.name}, {"volumes", arguments.selection.volume_names}};
  return check_response(api.send_request("POST", "/v1/groups", body));
}

Status change_group(const char* suffix, const ApiCaller& api, const SetArguments& arguments) {
  return check_response(api.send_request("POST",
                                         make_resource_path("groups", arguments.name, suffix),
                                         {{"volumes", arguments.selection.volume_names}}));
}

Status delete_set(const char* collection, const ApiCaller& api, const SetArguments& arguments) {
  return check_response(api.send_request("DELETE", make_resource_path(collection, arguments.name)));
}

Status list_groups(const ApiCaller& api, const SetArguments& arguments) {
  return print_response(api.send_request("GET", "/v1/groups"), arguments.is_json,
                        print_group_table);
}

Status list_schedules(const ApiCaller& api, const SetArguments& arguments) {
  return print_response(api.send_request("GET", "/v1/schedules"), arguments.is_json,
                        print_schedule_table);
}

Status create_schedule(const ApiCaller& api, const SetArguments& arguments) {
  Json body = arguments.selection.make_body(arguments.name);
  body["interval_seconds"] = arguments.interval_seconds;
  body["keep"] = arguments.keep_count;
  body["lock_seconds"] = arguments.lock_seconds;
  return check_response(api.send_request("POST", "/v1/schedules", body));
}

template <typename Action>
Command add_set_command(Command& parent, const std::shared_ptr<SetArguments>& arguments,
                        const std::string& name, const std::string& description, Action action) {
  Command command = add_api_command(parent, name, description,
                                    [=](const ApiCaller& api) { return action(api, *arguments); });
  if (name == "list") {
    command.add_json_flag(arguments->is_json);
  } else {
    command.add_option("NAME", arguments->name, "Its name").set_required();
  }
  return command;
}

}  // namespace

void add_group_commands(Command& root) {
  Command group = root.add_subcommand("group", "Manage groups of volumes that stay in one pool");
  const auto arguments = std::make_shared<SetArguments>();
  for (Command command :
       {add_set_command(group, arguments, "create", "Create a group", create_group),
        add_set_command(group, arguments, "add", "Add volumes to a group",
                        std::bind_front(change_group, "/add")),
        add_set_command(group, arguments, "remove", "Remove volumes from a group",
                        std::bind_front(change_group, "/remove"))}) {
    arguments->selection.add_volume_option(command).set_required();
  }
  add_set_command(group, arguments, "list", "List the groups", list_groups);
  add_set_command(group, arguments, "delete", "Delete a group; its volumes remain",
                  std::bind_front(delete_set, "groups"));
}

void add_schedule_commands(Command& root) {
  Command schedule = root.add_subcommand("schedule", "Take snapshots periodically");
  const auto arguments = std::make_shared<SetArguments>();
  Command create =
      add_set_command(schedule, arguments, "create", "Create a schedule", create_schedule);
  arguments->selection.add_options(create);
  add_seconds_option(create, "--every", arguments->interval_seconds,
                     "Interval, such as 1h; periods start at its multiples, in UTC")
      .set_required();
  create.add_option("--keep", arguments->keep_count, "Number of snapshots to keep").set_required();
  add_seconds_option(create, "--lock", arguments->lock_seconds,
                     "Let nobody delete each snapshot for this long, such as 7d");
  add_set_command(schedule, arguments, "list", "List the schedules", list_schedules);
  add_set_command(schedule, arguments, "delete", "Delete a schedule; its snapshots remain",
                  std::bind_front(delete_set, "schedules"));
}

}  // namespace pairstore
