#include "manager/admin/pool_view.h"

#include <fmt/format.h>

#include "config/topology.h"
#include "ha/mailbox/mailbox_reader.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/relay_client.h"
#include "manager/admin/running_configuration.h"
#include "runtime/condition.h"
#include "runtime/tls/tls_contexts.h"

namespace pairstore {
namespace {

// The shelves are watched for this many detection.heartbeat_interval periods.
constexpr int kHeartbeatWaitPeriods = 3;

void keep_newer_record(proto::MailboxRecord& newest, const proto::MailboxRecord& candidate) {
  if (std::pair(candidate.epoch(), candidate.version()) >
      std::pair(newest.epoch(), newest.version())) {
    newest = candidate;
  }
}

Task<> fetch_controller_reply(Runtime& runtime, PoolView& view, size_t controller_index,
                              Duration timeout) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply =
      co_await send_admin_request(runtime, view.pool, controller_index, request, timeout);
  if (reply) {
    view.replies[controller_index] = reply->status();
    keep_newer_record(view.record, reply->status().record());
  } else {
    view.replies[controller_index] = forward_error(reply);
  }
}

size_t get_owner_index(const PoolView& view) {
  if (view.record.current_owner().empty()) return view.pool.get_pool().home_owner_index;
  return view.record.current_owner() == view.get_controller_name(0) ? 0 : 1;
}

// Reads the record. If its owner has not answered, also finds out whether the owner is running.
Task<> inspect_mailbox(Runtime& runtime, PoolView& view, Condition& finished) {
  ShelfClients shelves = connect_to_quorum_shelves(runtime, view.pool);
  ShelfVersions known_versions;
  MailboxReader reader(runtime, view.pool, shelves, known_versions);
  for (int period = 0; period <= kHeartbeatWaitPeriods && !view.is_owner_unreachable; ++period) {
    if (period > 0)
      co_await sleep_for(runtime, view.pool.get_settings().detection.heartbeat_interval);
    const Result<proto::MailboxRecord> record = co_await reader.read_record();
    if (!record) break;
    view.has_read_mailbox = true;
    keep_newer_record(view.record, *record);
    if (view.replies[get_owner_index(view)]) break;
    view.is_owner_unreachable = reader.has_seen_heartbeat(view.record);
  }
  finished.notify_all();
}

Task<std::vector<PoolView>> fetch_relayed_views(Runtime& runtime, std::vector<PoolLocator> pools,
                                                Duration timeout) {
  std::vector<proto::RelayedCall> calls;
  for (const PoolLocator& pool : pools) {
    calls.emplace_back(make_relayed_call(pool, /*node_index=*/0, timeout)).mutable_fetch_view();
  }
  const auto results = co_await relay_queries(runtime, *pools.front().cluster, calls);
  std::vector<PoolView> views;
  for (const PoolLocator& pool : pools) {
    PoolView& view = views.emplace_back(pool);
    if (!results) {
      view.replies.fill(forward_error(results));
      continue;
    }
    const proto::RelayedResult& result = (*results)[views.size() - 1];
    view.record = result.record();
    view.is_owner_unreachable = result.is_owner_unreachable();
    view.replies.fill(make_error(ErrorCode::kUnavailable, "{}", result.message()));
    for (int index = 0; index < std::min<int>(result.controller_replies_size(), kControllerCount);
         ++index) {
      const proto::AdminReply& reply = result.controller_replies(index);
      view.replies[index] =
          make_error(static_cast<ErrorCode>(reply.error_code()), "{}", reply.message());
      if (reply.error_code() == 0) view.replies[index] = reply.status();
    }
  }
  co_return views;
}

std::string explain_not_serving(const PoolView& view, size_t controller_index) {
  const std::string& name = view.get_controller_name(controller_index);
  const Result<proto::PoolStatus>& reply = view.replies[controller_index];
  if (!reply) {
    return name +
           (is_authentication_error(reply.error()) ? " runs, but cannot be queried" : " is down");
  }
  if (reply->takeover_obstacle().empty()) return name + " has not taken the pool yet";
  return fmt::format("{} cannot take the pool: {}", name, reply->takeover_obstacle());
}

// Returns an empty string if the serving owner has a majority.
std::string explain_missing_shelf_majority(const PoolView& view) {
  const auto& states = view.get_best_reply().shelves();
  std::vector<std::string> causes;
  for (int index = 0; index < std::min<int>(states.size(), kQuorumShelfCount); ++index) {
    if (states[index] == proto::PoolStatus::SHELF_STATE_UP) continue;
    std::string_view cause = "is being repaired";
    if (states[index] == proto::PoolStatus::SHELF_STATE_DOWN) {
      cause = view.is_shelf_slow(index) ? "is too slow" : "is down";
    }
    causes.push_back(fmt::format("{} {}", view.pool.get_pair().shelves[index].name, cause));
  }
  if (kQuorumShelfCount - causes.size() >= kShelfMajority) return "";
  return fmt::format("owner {} needs {} of {} shelves, but {}",
                     view.get_controller_name(get_owner_index(view)), kShelfMajority,
                     kQuorumShelfCount, fmt::join(causes, " and "));
}

// Returns an empty string if every data disk is online and all data has its full redundancy.
std::string explain_disk_problem(const PoolView& view) {
  const proto::PoolStatus& reply = view.get_best_reply();
  for (const proto::DataDiskStatus& disk : reply.redundancy().disks()) {
    if (disk.health() != proto::DISK_HEALTH_ONLINE) {
      return "has a data disk that is not online (see `pairstore disk list`)";
    }
  }
  return reply.degraded_bytes() != 0 ? "has data that is not rebuilt yet" : "";
}

}  // namespace

bool is_authentication_error(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.message.contains(kCertificateRefusal);
}

std::optional<size_t> PoolView::get_server_index() const {
  const size_t owner_index = get_owner_index(*this);
  if (replies[owner_index] && replies[owner_index]->is_serving()) return owner_index;
  return std::nullopt;
}

const proto::PoolStatus& PoolView::get_best_reply() const {
  const size_t owner_index = get_owner_index(*this);
  for (const size_t index : {owner_index, 1 - owner_index}) {
    if (replies[index]) return *replies[index];
  }
  return proto::PoolStatus::default_instance();
}

bool PoolView::is_shelf_slow(size_t shelf_index) const {
  const auto index = static_cast<int>(shelf_index);
  const auto get_contact = [index](const proto::PoolStatus& reply) {
    return index < reply.shelf_contacts_size() ? reply.shelf_contacts(index)
                                               : proto::PoolStatus::SHELF_CONTACT_NONE;
  };
  const proto::PoolStatus& best_reply = get_best_reply();
  if (index >= std::min(best_reply.shelves_size(), best_reply.shelf_problems_size()) ||
      best_reply.shelves(index) != proto::PoolStatus::SHELF_STATE_DOWN ||
      !best_reply.shelf_problems(index).empty() ||
      get_contact(best_reply) == proto::PoolStatus::SHELF_CONTACT_NONE) {
    return false;
  }
  // A timeout alone does not tell a slow shelf from a frozen one.
  return std::ranges::any_of(replies, [&](const Result<proto::PoolStatus>& reply) {
    return reply && get_contact(*reply) == proto::PoolStatus::SHELF_CONTACT_ANSWERING;
  });
}

bool PoolView::is_awaiting_creation() const {
  return record.epoch() == 0 && std::ranges::all_of(replies, [](const auto& reply) {
           return reply && reply->is_awaiting_creation();
         });
}

std::string PoolView::get_offline_reason() const {
  if (!replies[0] && is_relay_error(replies[0].error())) {
    return "its state is unknown: " + replies[0].error().message;
  }
  if (is_awaiting_creation()) return get_best_reply().takeover_obstacle();
  if (get_server_index()) return explain_missing_shelf_majority(*this);
  if (is_owner_unreachable) return "";
  const auto is_down = [](const auto& reply) {
    return !reply && !is_authentication_error(reply.error());
  };
  if (std::ranges::all_of(replies, is_down)) {
    return record.epoch() != 0
               ? "both controllers are down"
               : "both controllers are down, and no majority of shelves reports an owner";
  }
  const size_t owner_index = get_owner_index(*this);
  return fmt::format("owner {}; {}", explain_not_serving(*this, owner_index),
                     explain_not_serving(*this, 1 - owner_index));
}

std::string PoolView::get_takeover_obstacle() const {
  const size_t partner_index = 1 - get_owner_index(*this);
  if (!replies[partner_index]) return explain_not_serving(*this, partner_index);
  const std::string& obstacle = replies[partner_index]->takeover_obstacle();
  // The partner may not have seen the newest record yet.
  if (obstacle.empty() && record.mirror_state() != proto::MIRROR_STATE_IN_SYNC &&
      !record.is_disk_log_complete() && record.local_log_ids().empty() &&
      get_running_configuration(pool, *replies[partner_index]).settings.takeover.on_stale_mirror ==
          StaleMirrorPolicy::kOffline) {
    return "the journal mirror is not in sync";
  }
  return obstacle;
}

std::string PoolView::get_redundancy_problem() const {
  if (is_owner_unreachable) return "has an owner that does not answer this machine";
  if (!get_server_index()) return "is offline: " + get_offline_reason();
  if (record.mirror_state() != proto::MIRROR_STATE_IN_SYNC) return "is not in sync";
  const std::string obstacle = get_takeover_obstacle();
  if (!obstacle.empty()) return "cannot be taken over: " + obstacle;
  const auto is_missing = [](int state) {
    return state != proto::PoolStatus::SHELF_STATE_UP &&
           state != proto::PoolStatus::SHELF_STATE_UNUSED;
  };
  for (const Result<proto::PoolStatus>& reply : replies) {
    if (!reply->is_partner_watchdog_up()) return "is not connected to both watchdogs";
    if (std::ranges::any_of(reply->shelves(), is_missing)) {
      return "is not connected to all shelves";
    }
  }
  return explain_disk_problem(*this);
}

const std::string& PoolView::get_controller_name(size_t controller_index) const {
  return pool.get_pair().controllers[controller_index].name;
}

Task<PoolView> fetch_pool_view(Runtime& runtime, PoolLocator pool, Duration timeout) {
  if (needs_relay(pool)) {
    const auto fetch = fetch_relayed_views(runtime, {pool}, timeout);
    std::vector<PoolView> views = co_await fetch;
    co_return std::move(views.front());
  }
  PoolView view{.pool = pool};
  const Task<> first_reply = fetch_controller_reply(runtime, view, 0, timeout);
  co_await fetch_controller_reply(runtime, view, 1, timeout);
  co_await first_reply;
  if (!view.get_server_index()) {
    Condition finished(runtime);
    const Task<> mailbox_read = inspect_mailbox(runtime, view, finished);
    if (mailbox_read.is_running()) co_await finished.wait(timeout);
  }
  // The partner may have taken over while the query of a hung owner was timing out.
  const size_t owner_index = get_owner_index(view);
  const Result<proto::PoolStatus>& owner_reply = view.replies[owner_index];
  if (owner_reply && owner_reply->record().epoch() < view.record.epoch()) {
    co_await fetch_controller_reply(runtime, view, owner_index, timeout);
  }
  co_return view;
}

Task<std::vector<PoolView>> fetch_pool_views(Runtime& runtime, const ClusterConfig& cluster,
                                             Duration timeout) {
  return fetch_pool_views(runtime, list_pools(cluster), timeout);
}

Task<std::vector<PoolView>> fetch_pool_views(Runtime& runtime, std::vector<PoolLocator> pools,
                                             Duration timeout) {
  if (!pools.empty() && needs_relay(pools.front())) {
    co_return co_await fetch_relayed_views(runtime, pools, timeout);
  }
  std::vector<Task<PoolView>> fetches;
  fetches.reserve(pools.size());
  for (const PoolLocator& pool : pools) {
    fetches.push_back(fetch_pool_view(runtime, pool, timeout));
  }
  std::vector<PoolView> views;
  views.reserve(fetches.size());
  for (const Task<PoolView>& fetch : fetches) views.push_back(co_await fetch);
  co_return views;
}

}  // namespace pairstore
