#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"
#include "manager/admin/event_reader.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);

struct EventsArguments {
  std::string pair_name;
  std::vector<std::string> event_types;
  uint64_t limit = kDefaultEventLimit;
  bool is_following = false;
  bool is_json = false;
};

// A message can quote a peer, so control characters must not reach the terminal.
std::string escape_message(const std::string& message) {
  return absl::StrReplaceAll(absl::CHexEscape(message), {{"\\'", "'"}});
}

std::string format_event(const Json& event) {
  const auto get_text = [&event](const char* key) { return event[key].get<std::string>(); };
  std::string line = fmt::format("{}  {:7}  {:9}  {}  {}  {}", get_text("time"), get_text("level"),
                                 get_text("type"), get_text("controller"), get_text("pool"),
                                 escape_message(get_text("message")));
  for (const Json& phase : event["phases"]) {
    line += fmt::format(" {}={:.2f}ms", phase["name"].get<std::string>(),
                        phase["duration_ms"].get<double>());
  }
  return line;
}

void print_events(const Json& report, const EventsArguments& arguments) {
  if (arguments.is_json && !arguments.is_following) {
    print_json(report);
    return;
  }
  for (const Json& event : report["events"]) {
    fmt::print("{}\n", arguments.is_json ? format_json(event) : format_event(event));
  }
}

void print_new_errors(const Json& errors, const Json& previous_errors) {
  for (const auto& [name, reason] : errors.items()) {
    if (previous_errors.contains(name)) continue;
    print_notice(fmt::format("The events of {} are missing: {}", name, reason.get<std::string>()));
  }
}

Task<Status> run_events(std::shared_ptr<EventsArguments> arguments, Runtime& runtime,
                        const ClusterConfig& config) {
  const auto pools = arguments->pair_name.empty() ? list_pools(config)
                                                  : find_pair_pools(config, arguments->pair_name);
  if (!pools) co_return forward_error(pools);
  const size_t pair_count = arguments->pair_name.empty() ? config.pairs.size() : 1;
  EventReader reader(*pools, arguments->event_types);
  Json errors;
  for (uint64_t limit = arguments->limit;; limit = UINT64_MAX) {
    const Json report = co_await reader.fetch_new_events(runtime, limit);
    print_new_errors(report["errors"], std::exchange(errors, report["errors"]));
    if (!arguments->is_following && errors.size() == pair_count * kControllerCount) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no controller answers; their logs also hold the events");
    }
    print_events(report, *arguments);
    if (Status flushed = flush_output(); !flushed || !arguments->is_following) co_return flushed;
    co_await sleep_for(runtime, kPollInterval);
  }
}

}  // namespace

void add_events_command(Command& root) {
  Command command =
      root.add_subcommand("events", "Show recent takeovers, mirror changes, alerts and failures");
  const auto arguments = std::make_shared<EventsArguments>();
  command.add_option("--pair", arguments->pair_name, "Show only this pair");
  command.add_option("--type", arguments->event_types, "Show only these types")
      .set_choices(EventReader::list_event_types());
  command.add_option("--limit", arguments->limit, "Number of past events to show");
  command.add_flag("--follow", arguments->is_following,
                   "Keep printing new events; with --json, one object per line");
  command.add_json_flag(arguments->is_json);
  command.set_cluster_task(std::bind_front(run_events, arguments));
}

}  // namespace pairstore
