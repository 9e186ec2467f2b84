#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/target_addresses.h"
#include "cli/output.h"
#include "config/config_file.h"
#include "config/controller_values.h"
#include "frontend/iscsi/identifiers.h"
#include "frontend/scsi/inquiry.h"
#include "manager/admin/admin_client.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

constexpr TargetProtocol kIscsiProtocol{"iSCSI", kIscsiAddressKey,
                                        &ControllerConfig::iscsi_address};
// Outlasts a takeover.
constexpr Duration kLunQueryTimeout = std::chrono::seconds(15);

struct IscsiArguments {
  std::string host_name;
  bool is_json = false;
};

Status check_iscsi_host(const proto::QueryResult& hosts, const std::string& name) {
  const auto host = std::ranges::find(hosts.hosts(), name, &proto::HostRecord::name);
  if (host == hosts.hosts().end() || is_host_deleted(*host)) return make_missing_host_error(name);
  if (!host->iqns().empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "host '{0}' has no IQN; run 'pairstore host set-iqn {0} --iqn IQN'", name);
}

void append_luns(const PoolView& view, const proto::QueryResult& volumes,
                 const std::string& host_name, Json& luns) {
  const std::string target =
      iscsi::format_target_name(view.pool, get_target_uuid(view.pool, view.record));
  const std::vector<std::string> portals =
      list_target_addresses(view, kIscsiProtocol, view.get_server_index().value_or(0));
  std::map<uint32_t, Json> entries;
  for (const proto::VolumeInfo& volume : volumes.volumes()) {
    for (const proto::VolumeAccess::Mapping& mapping : volume.access().mappings()) {
      if (mapping.host_name() != host_name || !mapping.has_lun()) continue;
      const Uuid uuid = get_scsi_uuid(volume.identity().uuid(), volume.target_identity());
      entries[mapping.lun()] = {{"volume", volume.name()},
                                {"target", target},
                                {"lun", mapping.lun()},
                                {"portals", portals},
                                {"wwid", "3" + scsi::format_volume_designator(uuid)}};
    }
  }
  for (const auto& [lun, entry] : entries) luns.push_back(entry);
}

Task<Status> fetch_luns(Runtime& runtime, PoolView view, std::string host_name, Json* luns) {
  if (const std::string reason = view.get_offline_reason(); !reason.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "the LUNs of pool {} are unknown: {}",
                         view.pool.get_pool().name, reason);
  }
  proto::Query query;
  query.set_volume_name(kHostRecordSelector);
  const auto hosts = co_await send_pool_query(runtime, view.pool, query, kLunQueryTimeout);
  if (Status status = hosts ? check_iscsi_host(*hosts, host_name) : forward_error(hosts); !status) {
    co_return status;
  }
  query.clear_volume_name();
  const auto volumes = co_await send_pool_query(runtime, view.pool, query, kLunQueryTimeout);
  if (!volumes) co_return forward_error(volumes);
  append_luns(view, *volumes, host_name, *luns);
  co_return Status();
}

void print_lun_table(const Json& luns) {
  Table table{{"VOLUME", "TARGET", "LUN", "PORTALS", "WWID"}};
  for (const Json& lun : luns) {
    const auto portals = lun["portals"].get<std::vector<std::string>>();
    table.push_back({lun["volume"], lun["target"], lun["lun"].dump(),
                     fmt::format("{}", fmt::join(portals, " ")), lun["wwid"]});
  }
  print_table(table);
}

// Prints the LUNs of the pools that answer, and returns the first error of the others.
Task<Status> list_luns(std::shared_ptr<IscsiArguments> arguments, Runtime& runtime,
                       const ClusterConfig& config) {
  if (Status status = check_administrator(config); !status) co_return status;
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  Json luns = Json::array();
  Status first_error;
  bool has_target = false;
  bool has_host = false;
  for (const PoolView& view : views) {
    if (list_target_addresses(view, kIscsiProtocol).empty()) continue;
    has_target = true;
    const Status status = co_await fetch_luns(runtime, view, arguments->host_name, &luns);
    // The pools of a removed pair lack the hosts that were registered since.
    const bool lacks_host = !status && status.error().code == ErrorCode::kNotFound;
    has_host |= status.has_value();
    if (first_error && !lacks_host) first_error = status;
  }
  if (!has_target) co_return make_no_target_error(views, kIscsiProtocol);
  if (first_error && !has_host) co_return make_missing_host_error(arguments->host_name);
  if (first_error || !luns.empty()) {
    arguments->is_json ? print_json({{"luns", luns}}) : print_lun_table(luns);
  }
  co_return first_error;
}

}  // namespace

void add_iscsi_commands(Command& root) {
  const auto arguments = std::make_shared<IscsiArguments>();
  Command group = root.add_subcommand("iscsi", "Show how iSCSI hosts reach volumes");
  Command list =
      group.add_subcommand("list", "List the target, LUN and portals of a host's volumes");
  list.add_option("--host", arguments->host_name, "Host name").set_required();
  list.add_json_flag(arguments->is_json);
  list.set_cluster_task(std::bind_front(list_luns, arguments));
}

}  // namespace pairstore
