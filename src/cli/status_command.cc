#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/pair_load.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

constexpr uint64_t kNearlyFullPercent = 80;

struct StatusArguments {
  Duration timeout = kDefaultStatusTimeout;
  bool is_json = false;
};

using PairViews = std::span<const PoolView>;  // All pools of one pair.

std::string_view format_state(bool is_up) { return is_up ? "up" : "down"; }

std::string_view format_mirror_state(proto::MirrorState state) {
  if (state == proto::MIRROR_STATE_IN_SYNC) return "in_sync";
  return state == proto::MIRROR_STATE_RESYNCING ? "resyncing" : "stale";
}

// A controller is up if all of its event loops answer. Only its partner observes its watchdog.
Json describe_controller(PairViews views, size_t index) {
  std::string reason;
  bool is_partner_up = true;
  bool is_watchdog_up = true;
  bool is_link_up = true;
  for (const PoolView& view : views) {
    const Result<proto::PoolStatus>& reply = view.replies[index];
    const Result<proto::PoolStatus>& partner_reply = view.replies[1 - index];
    if (!reply && reason.empty()) reason = reply.error().message;
    is_link_up &= reply && reply->is_link_up();
    is_partner_up &= partner_reply.has_value();
    is_watchdog_up &= partner_reply && partner_reply->is_partner_watchdog_up();
  }
  return {{"name", views.front().get_controller_name(index)},
          {"pair", views.front().pool.get_pair().name},
          {"partner", views.front().get_controller_name(1 - index)},
          {"state", format_state(reason.empty())},
          {"reason", reason},
          {"link", format_state(is_link_up)},
          {"watchdog", is_partner_up ? format_state(is_watchdog_up) : "unknown"}};
}

// Reports the worst state that the shelf has for any pool.
Json describe_shelf(PairViews views, size_t index) {
  constexpr std::array kStateNames{"down", "repairing", "up", "unknown"};  // By ShelfState.
  size_t state = kStateNames.size() - 1;
  for (const PoolView& view : views) {
    const auto& shelves = view.get_best_reply().shelves();
    if (shelves.size() == kShelfCount) state = std::min<size_t>(state, shelves[index]);
  }
  const PairConfig& pair = views.front().pool.get_pair();
  return {{"name", pair.shelves[index].name}, {"pair", pair.name}, {"state", kStateNames[state]}};
}

// Returns null unless the job is running.
Json describe_progress(bool is_running, const proto::Progress& progress) {
  if (!is_running) return nullptr;
  return {{"completed_bytes", progress.completed_bytes()}, {"total_bytes", progress.total_bytes()}};
}

Json describe_pool(const PoolView& view) {
  const PoolConfig& pool = view.pool.get_pool();
  const proto::PoolStatus& reply = view.get_best_reply();
  const proto::RedundancyStatus& redundancy = reply.redundancy();
  const std::string offline_reason = view.get_offline_reason();
  const std::string takeover_obstacle = view.get_takeover_obstacle();
  const uint64_t journal_size_bytes = reply.journal_size_bytes() != 0
                                          ? reply.journal_size_bytes()
                                          : view.record.journal_capacity_bytes();
  return {{"name", pool.name},
          {"pair", view.pool.get_pair().name},
          {"home_owner", view.get_controller_name(pool.home_owner_index)},
          {"current_owner", view.record.current_owner()},
          {"epoch", view.record.epoch()},
          {"state", offline_reason.empty() ? "online" : "offline"},
          {"mirror_state", format_mirror_state(view.record.mirror_state())},
          {"reason", offline_reason},
          {"takeover_possible", takeover_obstacle.empty()},
          {"takeover_obstacle", takeover_obstacle},
          {"handover_veto", reply.handover_veto()},
          {"giveback_manual",
           view.record.is_giveback_manual() || !view.pool.get_settings().giveback.automatic},
          {"journal_used_bytes", reply.journal_used_bytes()},
          {"journal_size_bytes", journal_size_bytes},
          {"used_bytes", reply.used_bytes()},
          {"capacity_bytes", pool.capacity_bytes},
          {"nearly_full", reply.used_bytes() > pool.capacity_bytes * kNearlyFullPercent / 100},
          {"degraded_bytes", reply.degraded_bytes()},
          {"rebuild", describe_progress(redundancy.has_rebuild(), redundancy.rebuild())},
          {"scrub", describe_progress(redundancy.has_scrub(), redundancy.scrub())},
          {"completed_scrub_count", redundancy.completed_scrub_count()},
          {"lost_row_count", redundancy.lost_row_count()},
          {"reads_per_second", reply.load().reads_per_second()},
          {"writes_per_second", reply.load().writes_per_second()},
          {"busy_fraction", reply.load().busy_fraction()},
          {"session_count", reply.session_count()},
          {"duplicate_request_count", reply.duplicate_request_count()},
          {"relay_count", view.replies[0].value_or(proto::PoolStatus()).relay_count() +
                              view.replies[1].value_or(proto::PoolStatus()).relay_count()}};
}

Json describe_cluster(const ClusterConfig& config, std::span<const PoolView> views) {
  Json report;
  for (const PairConfig& pair : config.pairs) {
    const PairViews pair_views = views.first(pair.pools.size());
    views = views.subspan(pair.pools.size());
    for (size_t index = 0; index < kControllerCount; ++index) {
      report["controllers"].push_back(describe_controller(pair_views, index));
    }
    for (size_t index = 0; index < kShelfCount; ++index) {
      report["shelves"].push_back(describe_shelf(pair_views, index));
    }
    const double survivor_load = estimate_survivor_load(pair_views);
    report["pairs"].push_back({{"name", pair.name},
                               {"survivor_load", survivor_load},
                               {"can_carry_takeover", survivor_load <= 1}});
    for (const PoolView& view : pair_views) report["pools"].push_back(describe_pool(view));
  }
  return report;
}

std::string format_usage(uint64_t used_bytes, uint64_t total_bytes) {
  return format_rounded_size(used_bytes) + "/" + format_rounded_size(total_bytes);
}

void append_pool_notes(const Json& pool, Table& notes) {
  const auto get_text = [&pool](const char* key) { return pool[key].get<std::string>(); };
  const auto add_note = [&](const std::string& text) { notes.push_back({get_text("name"), text}); };
  if (pool["state"] == "offline") {
    add_note("Offline: " + get_text("reason"));
    return;
  }
  if (!pool["takeover_possible"].get<bool>()) {
    add_note("Takeover is not possible: " + get_text("takeover_obstacle"));
  } else if (!get_text("handover_veto").empty()) {
    add_note("Planned takeover and giveback are vetoed: " + get_text("handover_veto"));
  }
  if (pool["current_owner"] != pool["home_owner"]) {
    add_note(pool["giveback_manual"].get<bool>()
                 ? "Taken over: waiting for `pairstore giveback " + get_text("home_owner") + "`"
                 : "Taken over: waiting for automatic giveback");
  }
  if (pool["nearly_full"].get<bool>()) {
    add_note(fmt::format(
        "Over {}% used: writes fail when it is full; trim or delete volumes or snapshots",
        kNearlyFullPercent));
  }
  if (pool["degraded_bytes"] != 0) {
    add_note(format_rounded_size(pool["degraded_bytes"]) +
             " of data has reduced redundancy; see `pairstore disk list`");
  }
  for (const auto& [key, label] :
       {std::pair("rebuild", "Rebuilding: "), {"scrub", "Scrubbing: "}}) {
    if (pool[key].is_null()) continue;
    add_note(label + format_usage(pool[key]["completed_bytes"], pool[key]["total_bytes"]));
  }
  if (pool["lost_row_count"] != 0) {
    add_note("The last scrub could not repair " + pool["lost_row_count"].dump() +
             " rows; `pairstore check` lists the blocks that are lost");
  }
}

void print_report(const Json& report) {
  Table nodes{{"NODE", "STATE", "PARTNER", "LINK", "WATCHDOG"}};
  for (const Json& node : report["controllers"]) {
    nodes.push_back({node["name"], node["state"], node["partner"], node["link"], node["watchdog"]});
  }
  for (const Json& node : report["shelves"]) nodes.push_back({node["name"], node["state"]});
  Table pools{{"POOL", "STATE", "HOME", "OWNER", "EPOCH", "MIRROR", "TAKEOVER", "JOURNAL", "USED"}};
  Table notes;
  for (const Json& pool : report["pools"]) {
    const bool is_online = pool["state"] == "online";
    const bool has_record = pool["epoch"] != 0;
    pools.push_back(
        {pool["name"], pool["state"], pool["home_owner"],
         has_record ? pool["current_owner"] : "unknown", has_record ? pool["epoch"].dump() : "-",
         has_record ? pool["mirror_state"] : "unknown",
         pool["takeover_possible"].get<bool>() ? "possible" : "impossible",
         is_online ? format_usage(pool["journal_used_bytes"], pool["journal_size_bytes"]) : "-",
         is_online ? format_usage(pool["used_bytes"], pool["capacity_bytes"]) : "-"});
    append_pool_notes(pool, notes);
  }
  for (const Json& pair : report["pairs"]) {
    if (pair["can_carry_takeover"].get<bool>()) continue;
    notes.push_back({pair["name"], fmt::format("Could not carry a takeover: the load is {:.0f}% of "
                                               "one controller's capacity; move volumes away",
                                               100 * pair["survivor_load"].get<double>())});
  }
  print_table(nodes);
  fmt::print("\n");
  print_table(pools);
  if (!notes.empty()) fmt::print("\n");
  print_table(notes);
}

// A controller that refuses the secret is running, so reporting it as down would mislead.
Status check_authentication(const std::vector<PoolView>& views) {
  Status refusal;
  for (const PoolView& view : views) {
    for (const Result<proto::PoolStatus>& reply : view.replies) {
      if (reply) return {};
      if (reply.error().code == ErrorCode::kPermissionDenied) refusal = forward_error(reply);
    }
  }
  return refusal;
}

Task<Status> run_status(std::shared_ptr<StatusArguments> arguments, Runtime& runtime,
                        const ClusterConfig& config) {
  const auto views = co_await fetch_pool_views(runtime, config, arguments->timeout);
  if (Status accepted = check_authentication(views); !accepted) co_return accepted;
  const Json report = describe_cluster(config, views);
  if (arguments->is_json) {
    print_json(report);
  } else {
    print_report(report);
  }
  co_return Status();
}

}  // namespace

void add_status_command(Command& root) {
  Command command =
      root.add_subcommand("status", "Show who owns each pool and whether takeover is possible");
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_duration_option("--timeout", arguments->timeout,
                              "Silence after which a controller is reported as down");
  command.add_json_flag(arguments->is_json);
  command.set_cluster_task(std::bind_front(run_status, arguments));
}

}  // namespace pairstore
