#include "manager/moves/path_preparation.h"

#include <absl/algorithm/container.h>

#include <ranges>

#include "base/test_hooks.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// A host that reaches only the destination's owner can switch, but has no redundancy.
constexpr Duration kPartnerPathTimeout = std::chrono::seconds(15);
// With ignores_host_paths, the hosts that can connect get this long.
constexpr Duration kIgnoredPathTimeout = std::chrono::seconds(30);
constexpr int kMaxReportedHostCount = 20;

proto::MoveQuery make_list_paths_query() {
  proto::MoveQuery query;
  query.mutable_list_paths();
  return query;
}

}  // namespace

Task<Status> PathPreparation::read_source_hosts() {
  if (!context_.source.serves_stock_hosts()) co_return Status();
  const auto result = co_await context_.source.send_query(make_list_paths_query());
  if (!result) co_return forward_error(result);
  source_paths_ = result->paths();
  if (source_paths_.hosts().empty() || context_.destination.serves_stock_hosts()) {
    co_return Status();
  }
  co_return make_pinned_host_error(source_paths_.hosts(0).name());
}

Task<Result<bool>> PathPreparation::check_destination() {
  if (!context_.destination.serves_stock_hosts()) co_return true;
  const Status status = co_await update_standby_mappings();
  if (!status) co_return forward_error(status);
  context_.progress.clear_awaited_host_names();
  if (source_paths_.hosts().empty()) co_return true;
  const auto result = co_await context_.destination.send_query(make_list_paths_query());
  if (!result) co_return forward_error(result);
  const TimePoint now = context_.clock.get_time();
  if (!start_time_) start_time_ = now;
  const NameSet names = list_awaited_hosts(result->paths());
  if (names.empty() || (context_.ignores_host_paths && now - *start_time_ >= kIgnoredPathTimeout)) {
    co_return true;
  }
  record_probe("move.host_path_awaited");
  for (const std::string& name : names | std::views::take(kMaxReportedHostCount)) {
    context_.progress.add_awaited_host_names(name);
  }
  co_return false;
}

Task<Status> PathPreparation::update_standby_mappings() {
  if (announced_digest_ == get_host_digest()) co_return Status();
  proto::MoveCommand command;
  if (source_paths_.hosts().empty()) {
    // An earlier round may have had hosts.
    const auto result = co_await context_.destination.send_query(make_list_paths_query());
    if (!result) co_return forward_error(result);
    if (!result->paths().has_standby_mappings()) co_return Status();
    command.mutable_withdraw_import();
  } else {
    *command.mutable_announce_import() = source_paths_.source_target();
  }
  const Status status = co_await context_.destination.execute_command(command);
  if (status) announced_digest_ = get_host_digest();
  record_probe("move.standby_mappings_updated");
  co_return status;
}

NameSet PathPreparation::list_awaited_hosts(const proto::MovePaths& destination_paths) {
  NameSet unconnected_names;
  NameSet single_path_names;
  for (const proto::MovePaths::Host& host : source_paths_.hosts()) {
    const auto path = absl::c_find_if(destination_paths.hosts(), [&host](const auto& other) {
      return other.name() == host.name() &&
             (host.instance_name().empty() || other.instance_name() == host.instance_name());
    });
    if (path == destination_paths.hosts().end()) {
      unconnected_names.insert(host.name());
    } else if (!path->is_redundant()) {
      single_path_names.insert(host.name());
    }
  }
  if (!unconnected_names.empty()) {
    owner_ready_time_.reset();
    return unconnected_names;
  }
  const TimePoint now = context_.clock.get_time();
  if (!owner_ready_time_) owner_ready_time_ = now;
  return now - *owner_ready_time_ < kPartnerPathTimeout ? single_path_names : NameSet();
}

}  // namespace pairstore
