#include <future>
#include <map>
#include <set>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/units.h"
#include "manager/admin/relay_client.h"
#include "manager/admin/status_report.h"
#include "protocol/host_paths.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

struct StatusArguments {
  Duration timeout = kDefaultStatusTimeout;
  Duration interval = std::chrono::seconds(1);
  bool is_watching = false;
  bool is_json = false;
};

std::string format_usage(uint64_t used_bytes, uint64_t total_bytes) {
  return format_rounded_size(used_bytes) + "/" + format_rounded_size(total_bytes);
}

// The veto names the hosts that do not reach the partner.
void append_path_note(const Json& pool, Table& notes) {
  const auto names = pool["hosts_without_owner_path"].get<std::vector<std::string>>();
  if (names.empty() || pool["state"] == "offline" || pool["owner_unreachable"].get<bool>()) return;
  notes.push_back({pool["name"], "Hosts without a direct path to the owner: " +
                                     format_host_names(names) + "; see `pairstore host paths`"});
}

std::string describe_space(const Json& pool) {
  std::string state = "Full: writes that need additional space fail";
  if (pool.value("headroom_low", false)) {
    state += fmt::format(", and overwrites of compressed volumes have {} of headroom left",
                         format_rounded_size(pool["headroom_bytes"]));
  }
  if (!pool["full"].get<bool>()) {
    state = fmt::format("Over {}% used or reserved", kNearlyFullPercent);
    if (const Json& days = pool["days_until_full"]; !days.is_null()) {
      state += fmt::format(", and full in {:.1f} days", days.get<double>());
    }
  }
  return fmt::format(
      "{} ({} provisioned, {} reserved, {} in single snapshots); trim or delete volumes or "
      "snapshots",
      state, format_rounded_size(pool["provisioned_bytes"]),
      format_rounded_size(pool["reserved_bytes"]), format_rounded_size(pool["snapshot_bytes"]));
}

std::vector<std::string> describe_late_protection(const Json& pool) {
  std::vector<std::string> notes;
  const Json protection = pool.value("protection", Json::object());
  for (const Json& schedule : protection.value("overdue_schedules", Json::array())) {
    notes.push_back(fmt::format("Schedule {} is overdue: {}", schedule["name"].get<std::string>(),
                                schedule["reason"].get<std::string>()));
  }
  for (const Json& entry : protection.value("late_replications", Json::array())) {
    notes.push_back(
        fmt::format("Replication {} is {} s behind{}", entry["name"].get<std::string>(),
                    entry["lag_seconds"].dump(),
                    entry["reason"].is_null() ? "" : ": " + entry["reason"].get<std::string>()));
  }
  return notes;
}

bool is_known_nonzero(const Json& count) { return !count.is_null() && count != 0; }

void append_disk_notes(const Json& pool, Table& notes) {
  const auto name = pool["name"].get<std::string>();
  const auto add_note = [&](const std::string& text) { notes.push_back({name, text}); };
  if (const auto disks = pool.value("slow_disks", std::vector<std::string>()); !disks.empty()) {
    add_note(fmt::format(
        "Much slower than the other disks: {}; check the device and the network to the shelf",
        fmt::join(disks, ", ")));
  }
  if (is_known_nonzero(pool["unprotected_bytes"])) {
    add_note(format_rounded_size(pool["unprotected_bytes"]) +
             " of data has no parity, and would be lost with one more disk");
  }
  if (pool["lacks_parity_reserve"].get<bool>()) {
    add_note(
        "Its disks are too small to keep parity if a shelf fails when the pool is full; run "
        "`pairstore disk grow " +
        name + "`");
  }
  if (const uint64_t size_bytes = pool.value("restriping_bytes", uint64_t{0});
      size_bytes != 0 && pool["degraded_bytes"] == 0) {
    add_note(fmt::format("{} of data is not in {}+{} stripes on the current shelves yet",
                         format_rounded_size(size_bytes), pool["data_column_count"].dump(),
                         pool["parity_column_count"].dump()));
  }
  if (is_known_nonzero(pool["degraded_bytes"])) {
    add_note(format_rounded_size(pool["degraded_bytes"]) +
             " of data has reduced redundancy; see `pairstore disk list`");
  }
  for (const auto& [key, label] :
       {std::pair("rebuild", "Rebuilding: "), {"scrub", "Scrubbing: "}}) {
    if (pool[key].is_null()) continue;
    add_note(label + format_usage(pool[key]["completed_bytes"], pool[key]["total_bytes"]));
  }
}

const char* get_mismatch_remedy(const std::string& mismatch) {
  return mismatch.contains("runs with journal_size")
             ? "; copy it to the pair's machines and run `pairstore pair resize-journal PAIR`"
             : "; copy it to the controllers and run `pairstore rolling-restart`";
}

bool are_both_controllers_down(const Json& pool) {
  return pool["state"] == "offline" &&
         pool["reason"].get<std::string>().starts_with("both controllers are down");
}

void append_pool_notes(const Json& pool, Table& notes) {
  const auto get_text = [&pool](const char* key) { return pool[key].get<std::string>(); };
  const auto add_note = [&](const std::string& text) { notes.push_back({get_text("name"), text}); };
  if (pool["state"] == "offline") {
    add_note("Offline: " + get_text("reason") +
             (are_both_controllers_down(pool) ? ". Start both controllers" : ""));
    return;
  }
  if (pool["owner_unreachable"].get<bool>()) {
    add_note(
        "The owner is running, but does not answer this machine, so usage is unknown, as is "
        "redundancy");
  }
  if (!get_text("checkpoint_obstacle").empty()) {
    add_note("Checkpoints fail, so writes wait once the journal is full: " +
             get_text("checkpoint_obstacle"));
  }
  if (!get_text("mirror_obstacle").empty()) {
    add_note("The mirror is not in sync: " + get_text("mirror_obstacle"));
  }
  if (const std::string obstacle = pool.value("local_log_obstacle", ""); !obstacle.empty()) {
    add_note("The shelves log instead of the controllers: " + obstacle);
  }
  if (pool["journal_damaged_range_count"] != 0) {
    add_note(
        "The journal is damaged, and reads and checkpoints wait for an intact copy: start both "
        "controllers and every shelf. If the partner is lost, `pairstore takeover PARTNER "
        "--accept-data-loss` discards the damaged sectors");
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
  if (const std::string mismatch = get_text("configuration_mismatch"); !mismatch.empty()) {
    add_note("The cluster file is not in effect: " + mismatch + get_mismatch_remedy(mismatch));
  }
  if (pool.value("key_rotation_pending", false)) {
    add_note(
        "A key rotation is unfinished, or a controller's key file does not unlock the pool: "
        "restore "
        "that file, or run `pairstore key rotate` and rename the new key file on every controller");
  }
  if (pool["full"].get<bool>() || pool["nearly_full"].get<bool>()) add_note(describe_space(pool));
  std::ranges::for_each(describe_late_protection(pool), add_note);
  for (const Json& name : pool["yielding_volumes"]) {
    add_note(
        fmt::format("The limit of {} yields, because a host's commands would time out; raise it, "
                    "or reduce the host's queue depth",
                    name.get<std::string>()));
  }
  const Json fences = pool.value("fences", Json::array());
  for (const Json& fence : fences) {
    add_note(
        fmt::format("{1} is fenced from {0}; stop what used it there, and run `pairstore volume "
                    "unfence {0} {1}`",
                    fence["volume"].get<std::string>(), fence["writer"].get<std::string>()));
  }
  if (const size_t fence_count = pool.value("fence_count", size_t{0});
      fence_count > fences.size()) {
    add_note(fmt::format("{} more writers are fenced; `pairstore volume show` lists a volume's",
                         fence_count - fences.size()));
  }
  append_disk_notes(pool, notes);
  if (is_known_nonzero(pool["lost_bytes"])) {
    add_note(format_rounded_size(pool["lost_bytes"]) + " in " + pool["lost_volume_count"].dump() +
             " volumes and snapshots cannot be read; see `pairstore loss list`");
  }
  if (is_known_nonzero(pool["lost_row_count"])) {
    add_note("The last scrub could not repair " + pool["lost_row_count"].dump() +
             " rows; `pairstore loss list` shows the blocks that are lost");
  }
}

void append_authentication_notes(const Json& node, Table& notes) {
  if (node["authentication_failed"].get<bool>()) {
    notes.push_back({node["name"], "It runs, but cannot be queried: " + node.value("reason", "")});
  }
  if (const Json& days = node["certificate_days_left"];
      !days.is_null() && days < kCertificateRenewalPeriod.count()) {
    notes.push_back({node["name"], fmt::format("Its certificate expires in {} days; {}",
                                               days.dump(), kCertificateAdvice)});
  }
}

// The notes come last, so they stay visible when the tables of a large cluster scroll away.
void append_node_notes(const Json& report, Table& notes) {
  std::map<Json, Json> link_states;  // Of the running controllers, by name.
  for (const Json& node : report["controllers"]) {
    if (node["watchdog"] == "down") {
      notes.push_back({node["name"], "Its watchdog is silent, so a crash would be detected late"});
    }
    if (const std::string failure = node.value("journal_failure", ""); !failure.empty()) {
      notes.push_back({node["name"], "Its journal has failed: " + failure +
                                         "; repair the file system, and restart the controller"});
    }
    if (const std::string impairment = node.value("network_impairment", ""); !impairment.empty()) {
      notes.push_back({node["name"], "Impaired: " + impairment});
    }
    append_authentication_notes(node, notes);
    if (node["state"] != "up") continue;
    link_states[node["name"]] = node["link"];
    const auto partner = link_states.find(node["partner"]);
    if (partner != link_states.end() && (node["link"] == "down" || partner->second == "down")) {
      notes.push_back({node["pair"], "The pair link is down"});
    }
  }
  for (const Json& node : report["shelves"]) {
    const bool is_down = node["state"] == "down";
    if (const std::string reason = node.value("reason", ""); !reason.empty()) {
      notes.push_back(
          {node["name"], (is_down ? "Not in use: " : "A disk is not in use: ") + reason});
    } else if (is_down) {
      notes.push_back({node["name"], "The shelf is down"});
    } else if (node["state"] == "slow") {
      notes.push_back({node["name"],
                       "The shelf is running, but too slow to be used; check its disks, and the "
                       "network between it and the controllers"});
    }
  }
}

std::string get_version_text(const Json& node) {
  return node["version"].is_null() ? "-" : node["version"].get<std::string>();
}

Table make_node_table(const Json& report) {
  Table nodes{{"NODE", "STATE", "PARTNER", "LINK", "WATCHDOG", "VERSION"}};
  for (const Json& node : report["controllers"]) {
    nodes.push_back({node["name"], node["state"], node["partner"], node["link"], node["watchdog"],
                     get_version_text(node)});
  }
  for (const char* kind : {"shelves", "managers"}) {
    for (const Json& node : report[kind]) {
      nodes.push_back({node["name"], node["state"], "", "", "", get_version_text(node)});
    }
  }
  return nodes;
}

void append_version_note(const Json& report, Table& notes) {
  std::set<std::string> versions;
  for (const char* kind : {"controllers", "watchdogs", "shelves", "managers"}) {
    for (const Json& node : report[kind]) {
      if (!node["version"].is_null()) versions.insert(get_version_text(node));
    }
  }
  if (versions.size() < 2) return;
  notes.push_back({"cluster", fmt::format("Its nodes run the releases {}; install one on every "
                                          "machine, and run `pairstore rolling-restart --all`",
                                          fmt::join(versions, " and "))});
}

void append_catalog_notes(const Json& report, Table& notes) {
  for (const Json& node : report["managers"]) {
    if (node["catalog_problem"] != "") notes.push_back({node["name"], node["catalog_problem"]});
  }
}

void print_report(const Json& report) {
  const Table nodes = make_node_table(report);
  Table pools{{"POOL", "STATE", "HOME", "OWNER", "EPOCH", "MIRROR", "TAKEOVER", "JOURNAL", "USED"}};
  Table notes;
  append_node_notes(report, notes);
  append_version_note(report, notes);
  append_catalog_notes(report, notes);
  for (const Json& pool : report["pools"]) {
    const bool has_usage = pool["state"] == "online" && !pool["owner_unreachable"].get<bool>();
    const bool has_record = pool["epoch"] != 0;
    pools.push_back(
        {pool["name"], pool["state"], pool["home_owner"],
         has_record ? pool["current_owner"] : "unknown", has_record ? pool["epoch"].dump() : "-",
         has_record && !are_both_controllers_down(pool) ? pool["mirror_state"] : "unknown",
         pool["takeover_possible"].get<bool>() ? "possible" : "impossible",
         has_usage ? format_usage(pool["journal_used_bytes"], pool["journal_size_bytes"]) : "-",
         has_usage ? format_usage(pool["used_bytes"], pool["capacity_bytes"]) : "-"});
    append_pool_notes(pool, notes);
    append_path_note(pool, notes);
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

// A controller that fails authentication is running, so reporting it as down would mislead.
Status check_authentication(const std::vector<PoolView>& views) {
  Status refusal;
  for (const PoolView& view : views) {
    for (const Result<proto::PoolStatus>& reply : view.replies) {
      if (reply) return {};
      if (is_authentication_error(reply.error()) || is_relay_error(reply.error())) {
        refusal = forward_error(reply);
      }
    }
  }
  return refusal;
}

Task<Status> run_status(std::shared_ptr<StatusArguments> arguments, Runtime& runtime,
                        const ClusterConfig& config) {
  while (true) {
    std::future<Json> managers =
        std::async(std::launch::async, describe_managers, std::cref(config), arguments->timeout);
    const auto views = co_await fetch_pool_views(runtime, config, arguments->timeout);
    if (Status accepted = check_authentication(views); !accepted) co_return accepted;
    Json report = describe_cluster(config, views);
    report["managers"] = managers.get();
    print_sample(report, arguments->is_json, arguments->is_watching, print_report);
    if (Status flushed = flush_output(); !flushed || !arguments->is_watching) co_return flushed;
    co_await sleep_for(runtime, arguments->interval);
  }
}

}  // namespace

void add_status_command(Command& root) {
  Command command =
      root.add_subcommand("status", "Show who owns each pool and whether takeover is possible");
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_duration_option("--timeout", arguments->timeout,
                              "Silence after which a controller is reported as down");
  command.add_flag("--watch", arguments->is_watching,
                   "Repeat until interrupted; with --json, one object per line");
  command.add_duration_option("--interval", arguments->interval,
                              "Pause between reports of --watch");
  command.add_json_flag(arguments->is_json);
  command.set_cluster_task(std::bind_front(run_status, arguments));
}

}  // namespace pairstore
