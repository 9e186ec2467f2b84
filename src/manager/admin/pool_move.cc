#include "manager/admin/pool_move.h"

#include <set>

#include "manager/admin/admin_client.h"
#include "manager/admin/host_path_report.h"
#include "manager/admin/mailbox_restoration.h"
#include "manager/admin/relay_client.h"
#include "protocol/feature_level.h"
#include "protocol/handover_rules.h"
#include "protocol/host_paths.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// How long a move waits for a retryable obstacle other than a resync or a host, such as a
// controller that is still starting.
constexpr Duration kObstacleTimeout = std::chrono::seconds(8);
// A controller accepts a data loss itself only after its partner, whose journal may be intact, has
// been absent for this long.
constexpr Duration kPartnerAbsenceTimeout = std::chrono::seconds(5);
static_assert(kPartnerAbsenceTimeout < kObstacleTimeout);

void append_loss_report(std::string& loss_report, const proto::AdminReply& reply) {
  if (!reply.message().empty()) loss_report.append("; ").append(reply.message());
}

class PoolMover {
 public:
  PoolMover(Runtime& runtime, size_t destination_index, MoveOptions options)
      : runtime_(runtime), destination_index_(destination_index), options_(std::move(options)) {}

  // If is_takeover is set, a pool that the destination owns but cannot serve is no error, unless a
  // recovery finds nothing else to do, and one that it serves stops waiting for an unresponsive
  // mirror.
  Task<MoveResults> move_pools(const std::vector<PoolLocator>& pools, bool is_takeover) {
    std::vector<Task<Result<std::string>>> moves;
    moves.reserve(pools.size());
    for (const PoolLocator& pool : pools) moves.push_back(restore_and_move_pool(pool, is_takeover));
    MoveResults results;
    for (const auto& move : moves) results.push_back(co_await move);
    if (is_recovery()) co_await reevaluate_failures(pools, results);
    co_return results;
  }

 private:
  // A recovery that has brought a pool online fails only if a pool of the source stays offline.
  Task<> reevaluate_failures(const std::vector<PoolLocator>& pools, MoveResults& results) {
    MoveResults reevaluated = results;
    bool has_recovered_pool = false;
    for (size_t index = 0; index < pools.size(); ++index) {
      const std::string& name = pools[index].get_pool().name;
      if (!results[index]) {
        const PoolView view =
            co_await fetch_pool_view(runtime_, pools[index], kDefaultStatusTimeout);
        if (!view.get_offline_reason().empty()) {
          if (!belongs_to_source(view)) reevaluated[index] = describe_offline_pool(view);
          continue;
        }
        reevaluated[index] =
            fmt::format("{} is online on {}; {}", name, view.record.current_owner(),
                        results[index].error().message);
      }
      has_recovered_pool = has_recovered_pool || offline_pool_names_.contains(name);
    }
    if (has_recovered_pool) results = std::move(reevaluated);
  }

  Task<Result<std::string>> restore_and_move_pool(PoolLocator pool, bool is_takeover) {
    if (options_.accept_data_loss) {
      const std::string& source = pool.get_pair().controllers[1 - destination_index_].name;
      const Result<std::string> report = co_await restore_mailbox_majority(runtime_, pool, source);
      if (!report) co_return forward_error(report);
      if (!report->empty()) {
        offline_pool_names_.insert(pool.get_pool().name);
        options_.report_progress(fmt::format("{}: {}", pool.get_pool().name, *report));
      }
    }
    co_return co_await move_pool(pool, is_takeover);
  }

  Task<PoolView> observe_pool(PoolLocator pool) {
    PoolView view = co_await fetch_pool_view(runtime_, pool, kDefaultStatusTimeout);
    if (!view.get_offline_reason().empty()) offline_pool_names_.insert(pool.get_pool().name);
    co_return view;
  }

  bool should_wait_until_online(const PoolView& view, TimePoint deadline) const {
    return !view.get_offline_reason().empty() && !is_recovery() && runtime_.get_time() < deadline;
  }

  bool is_progressing(const PoolView& view, const Result<proto::AdminReply>& reply) const {
    return reply || is_resyncing(view) || reply.error().message.contains(kSlowCheckpointVeto);
  }

  static bool is_vetoed(const PoolView& view, const Result<proto::AdminReply>& reply) {
    return !reply && reply.error().message == view.get_best_reply().handover_veto();
  }

  Task<Result<std::string>> move_pool(PoolLocator pool, bool is_takeover) {
    const std::string& name = pool.get_pool().name;
    const std::string& destination = pool.get_pair().controllers[destination_index_].name;
    const TimePoint deadline = runtime_.get_time() + options_.timeout;
    TimePoint last_progress_time = runtime_.get_time();
    TimePoint last_contact_time = runtime_.get_time();
    Duration obstacle_timeout = kObstacleTimeout;
    std::string loss_report;
    std::string last_obstacle;
    bool was_always_vetoed = true;
    while (true) {
      const PoolView view = co_await observe_pool(pool);
      if (is_destination_running(view)) last_contact_time = runtime_.get_time();
      const bool is_finished = is_move_finished(view, !loss_report.empty());
      if (is_finished && should_wait_until_online(
                             view, std::min(deadline, last_progress_time + obstacle_timeout))) {
        co_await sleep_for(runtime_, kRetryInterval);
        continue;
      }
      if (is_finished) co_return co_await finish_move(view, is_takeover, loss_report);
      if (is_takeover && !is_recovery() && is_blocked_on_destination(view)) {
        co_return describe_offline_pool(view);
      }
      const Result<proto::AdminReply> reply =
          co_await request_move(view, is_takeover, last_contact_time);
      append_loss_report(loss_report, reply.value_or(proto::AdminReply()));
      if (is_progressing(view, reply)) last_progress_time = runtime_.get_time();
      obstacle_timeout = std::max(obstacle_timeout, get_obstacle_timeout(view));
      const bool is_expired =
          runtime_.get_time() >= std::min(deadline, last_progress_time + obstacle_timeout);
      was_always_vetoed &= is_vetoed(view, reply);
      if (reply && !is_expired) continue;

      const Error error = reply ? Error{ErrorCode::kTimeout, "timeout"} : reply.error();
      // If the owner has refused every request, the outcome is known.
      const ErrorCode code = was_always_vetoed ? ErrorCode::kFailedPrecondition : error.code;
      if (is_expired || !error.is_retryable()) {
        co_return make_error(code, "cannot move {} to {}: {}{}", name, destination, error.message,
                             loss_report);
      }
      if (std::exchange(last_obstacle, error.message) != error.message) {
        options_.report_progress(fmt::format("{}: waiting: {}", name, error.message));
      }
      co_await sleep_for(runtime_, kRetryInterval);
    }
  }

  Task<Result<proto::AdminReply>> request_move(const PoolView& view, bool is_takeover,
                                               TimePoint last_contact_time) {
    proto::AdminRequest request;
    if (const auto limit = options_.max_takeover_epochs.find(view.pool.get_pool().name);
        limit != options_.max_takeover_epochs.end()) {
      if (view.record.takeover_epoch() > limit->second) {
        co_return make_error(ErrorCode::kStaleRequest,
                             "{} has taken the pool since this request began",
                             view.record.current_owner());
      }
      request.set_max_takeover_epoch(limit->second);
    } else if (needs_relay(view.pool) && view.record.epoch() != 0) {
      // A frozen manager could deliver the request after its repetition and a further move.
      request.set_max_takeover_epoch(view.record.epoch());
    }
    if (can_accept_loss_only_on_source(view, last_contact_time)) {
      request.mutable_take_over()->set_accept_data_loss(true);
      co_return co_await send_admin_request(runtime_, view.pool, 1 - destination_index_, request,
                                            options_.timeout);
    }
    if (!view.replies[destination_index_]) {
      const Error& error = view.replies[destination_index_].error();
      co_return make_error(error.code, "{}; check that it is running", error.message);
    }
    if (view.is_owner_unreachable && !is_takeover) {
      co_return make_error(ErrorCode::kUnavailable, "owner {} does not answer this machine",
                           view.record.current_owner());
    }
    // An owner that runs cannot veto this takeover, because it does not get the request.
    if (view.is_owner_unreachable && view.replies[destination_index_]->is_link_up() &&
        !options_.ignore_host_paths) {
      const Status status = check_paths_to_controller(view, destination_index_);
      if (!status) co_return forward_error(status);
    }
    if (view.get_server_index()) {
      // The owner would wait for the hosts, and could exceed a short timeout without naming them.
      const std::string& veto = view.get_best_reply().handover_veto();
      if (!veto.empty() && waits_for_host(view)) {
        co_return make_error(ErrorCode::kUnavailable, "{}", veto);
      }
      request.mutable_hand_over()->set_ignores_host_paths(options_.ignore_host_paths);
    } else {
      proto::AdminRequest::TakeOver& take_over = *request.mutable_take_over();
      // --from-disk-log also ends the waits of the destination's own pools.
      take_over.set_from_disk_log(options_.from_disk_log);
      take_over.set_accept_data_loss(options_.accept_data_loss && !is_owned_by_destination(view));
    }
    const size_t recipient_index = view.get_server_index().value_or(destination_index_);
    if (const auto fence =
            options_.request_fences.find({view.pool.get_pool().name, recipient_index});
        fence != options_.request_fences.end()) {
      if (view.replies[recipient_index]->request_fence() != fence->second) {
        co_return make_error(ErrorCode::kStaleRequest,
                             "{} has restarted or was fenced since this request began",
                             view.get_controller_name(recipient_index));
      }
      request.set_expected_request_fence(fence->second);
    }
    co_return co_await send_admin_request(runtime_, view.pool, recipient_index, request,
                                          options_.timeout);
  }

  Task<Result<std::string>> finish_move(const PoolView& view, bool is_takeover,
                                        std::string loss_report) {
    const std::string& name = view.pool.get_pool().name;
    const size_t source_index = 1 - destination_index_;
    if (!view.get_offline_reason().empty()) {
      co_return make_error(ErrorCode::kUnavailable, "{} is offline on {}: {}{}", name,
                           view.record.current_owner(), view.get_offline_reason(), loss_report);
    }
    if (is_takeover && !view.replies[source_index] &&
        view.record.mirror_state() != proto::MIRROR_STATE_STALE) {
      proto::AdminRequest request;
      request.mutable_drop_mirror();
      const auto reply = co_await send_admin_request(runtime_, view.pool, destination_index_,
                                                     request, options_.timeout);
      if (!reply) {
        co_return make_error(reply.error().code, "{} may still wait for its mirror on {}: {}", name,
                             view.get_controller_name(source_index), reply.error().message);
      }
    }
    if (is_takeover && !is_recovery() && awaits_automatic_giveback(view)) {
      proto::AdminRequest request;
      request.mutable_disable_automatic_giveback();
      const auto reply = co_await send_admin_request(runtime_, view.pool, destination_index_,
                                                     request, options_.timeout);
      if (!reply) {
        co_return make_error(reply.error().code, "{} may still return to {} by itself: {}", name,
                             view.get_controller_name(source_index), reply.error().message);
      }
    }
    if (options_.accept_data_loss && awaits_copy_on_source(view)) {
      proto::AdminRequest request;
      request.mutable_take_over()->set_accept_data_loss(true);
      const auto reply = co_await send_admin_request(runtime_, view.pool, destination_index_,
                                                     request, options_.timeout);
      if (!reply) co_return make_error(reply.error().code, "{}: {}", name, reply.error().message);
      append_loss_report(loss_report, *reply);
    }
    co_return fmt::format("{} is online on {}{}", name, view.record.current_owner(), loss_report);
  }

  static std::string describe_offline_pool(const PoolView& view) {
    return fmt::format("{} is unchanged and offline: {}", view.pool.get_pool().name,
                       view.get_offline_reason());
  }

  bool is_recovery() const { return options_.from_disk_log || options_.accept_data_loss; }

  // A source that has accepted a data loss itself keeps the pool.
  bool is_move_finished(const PoolView& view, bool has_lost_data) const {
    return view.get_server_index() == destination_index_ ||
           (view.get_server_index() && has_lost_data && !view.replies[destination_index_]);
  }

  // The destination may reach the source although it does not answer this machine.
  bool is_destination_running(const PoolView& view) const {
    const Result<proto::PoolStatus>& source = view.replies[1 - destination_index_];
    return view.replies[destination_index_] || (source && source->is_link_up());
  }

  // Without its partner, an owner with a gap has no other way to serve its pool again. Of
  // two histories, the owner has the one that hosts have used last.
  bool can_accept_loss_only_on_source(const PoolView& view, TimePoint last_contact_time) const {
    const Result<proto::PoolStatus>& source = view.replies[1 - destination_index_];
    return options_.accept_data_loss && source && !is_owned_by_destination(view) &&
           source->takeover_obstacle_code() == std::to_underlying(ErrorCode::kDataLoss) &&
           (source->takeover_obstacle().starts_with(kMissingCommitObstacle) ||
            runtime_.get_time() - last_contact_time >= kPartnerAbsenceTimeout);
  }

  bool belongs_to_source(const PoolView& view) const {
    return view.pool.get_pool().home_owner_index != destination_index_ ||
           !is_owned_by_destination(view);
  }

  // True if the destination's journal is damaged, and the source cannot supply its copy.
  bool awaits_copy_on_source(const PoolView& view) const {
    const Result<proto::PoolStatus>& reply = view.replies[destination_index_];
    return reply && reply->journal_damaged_range_count() > 0 && !reply->is_link_up() &&
           !view.replies[1 - destination_index_];
  }

  // True if the destination has the source's pool because of a failure, and not by a command.
  bool awaits_automatic_giveback(const PoolView& view) const {
    return !options_.keeps_automatic_giveback && view.get_server_index() == destination_index_ &&
           !view.record.is_giveback_manual() &&
           view.pool.get_pool().home_owner_index != destination_index_ &&
           supports_feature(view.get_best_reply().configuration().feature_level(),
                            Feature::kManualGiveback);
  }

  bool is_owned_by_destination(const PoolView& view) const {
    return view.record.current_owner() == view.get_controller_name(destination_index_);
  }

  bool is_blocked_on_destination(const PoolView& view) const {
    const Result<proto::PoolStatus>& reply = view.replies[destination_index_];
    return is_owned_by_destination(view) && reply && !reply->takeover_obstacle().empty();
  }

  bool waits_for_host(const PoolView& view) const {
    return !options_.ignore_host_paths && view.replies[destination_index_] &&
           (!list_hosts_without_path(view, destination_index_).empty() ||
            !list_probing_hosts(view, destination_index_).empty());
  }

  Duration get_obstacle_timeout(const PoolView& view) const {
    if (!waits_for_host(view)) return kObstacleTimeout;
    // A probe starts only when the host has reconnected.
    const bool has_all_paths = list_hosts_without_path(view, destination_index_).empty();
    return has_all_paths ? kHostPathTimeout + kMaxProbeDuration : kHostPathTimeout;
  }

  bool is_resyncing(const PoolView& view) const {
    return view.get_server_index() && view.replies[destination_index_] &&
           view.record.mirror_state() == proto::MIRROR_STATE_RESYNCING;
  }

  Runtime& runtime_;
  size_t destination_index_;
  MoveOptions options_;
  std::set<std::string> offline_pool_names_;  // The pools that were offline at some time.
};

}  // namespace

Task<MoveResults> take_over_controller(Runtime& runtime, ControllerLocator controller,
                                       MoveOptions options) {
  PoolMover mover(runtime, 1 - controller.controller_index, std::move(options));
  co_return co_await mover.move_pools(controller.pair_pools, /*is_takeover=*/true);
}

Task<MoveResults> give_back_to_controller(Runtime& runtime, ControllerLocator controller,
                                          MoveOptions options) {
  std::erase_if(controller.pair_pools, [&controller](const PoolLocator& pool) {
    return pool.get_pool().home_owner_index != controller.controller_index;
  });
  PoolMover mover(runtime, controller.controller_index, std::move(options));
  co_return co_await mover.move_pools(controller.pair_pools, /*is_takeover=*/false);
}

}  // namespace pairstore
