#include "controller/admin_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/audit.h"
#include "config/controller_values.h"
#include "ha/ownership_record.h"
#include "pool/encryption/pool_key.h"
#include "pool/loss_list.h"
#include "protocol/feature_level.h"
#include "protocol/process_control.h"
#include "protocol/request_policy.h"

namespace pairstore {
namespace {

constexpr size_t kMaxCallerTextLength = 1024;

Status execute_disk_request(const Coordinator& coordinator, const proto::AdminRequest& request) {
  const Result<DiskManager*> disks = coordinator.get_disk_manager();
  if (!disks) return forward_error(disks);
  if (request.has_list_losses()) return {};
  if (request.has_discard_losses()) return coordinator.get_store().discard_unreadable_data();
  if (request.has_start_scrub()) {
    (*disks)->start_scrub();
    return {};
  }
  if (request.has_retire_shelf())
    return (*disks)->retire_shelf(request.retire_shelf().shelf_index());
  if (request.has_add_shelf()) {
    if (!supports_feature(coordinator.get_status().record(), Feature::kDataShelves)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "data shelves need feature level {}; upgrade both controllers",
                        get_required_level(Feature::kDataShelves));
    }
    return (*disks)->add_shelf(request.add_shelf().shelf_index());
  }
  const auto get_address = [](const auto& disk) {
    return DiskAddress{static_cast<uint16_t>(std::min<uint32_t>(disk.shelf_index(), UINT16_MAX)),
                       static_cast<uint16_t>(std::min<uint32_t>(disk.slot_index(), UINT16_MAX))};
  };
  if (request.has_fail_disk()) return (*disks)->fail_disk(get_address(request.fail_disk()));
  return (*disks)->accept_replacement(get_address(request.accept_replacement()),
                                      request.accept_replacement().accepts_data_loss());
}

proto::ControllerConfiguration describe_configuration(const PoolNodeOptions& options,
                                                      const MasterKeys& keys) {
  const PoolLocator& pool = options.pool;
  proto::ControllerConfiguration configuration;
  configuration.set_feature_level(kSupportedFeatureLevel);
  configuration.set_key_fingerprint(compute_key_fingerprint(keys.newest));
  configuration.set_capacity_bytes(pool.get_pool().capacity_bytes);
  configuration.set_data_disks_per_shelf(pool.get_pool().data_disks_per_shelf);
  configuration.set_data_disk_size_bytes(pool.get_pool().data_disk_size_bytes);
  const std::vector<FormattedSetting> defaults = format_settings({});
  const std::vector<FormattedSetting> settings = format_settings(pool.get_settings());
  for (size_t index = 0; index < settings.size(); ++index) {
    // "auto" is reported too, because the timeouts of earlier releases have other defaults.
    const std::string& value = settings[index].toml_value;
    if (value == defaults[index].toml_value && value != "\"auto\"") continue;
    configuration.add_setting_assignments(settings[index].key + "=" + value);
  }
  for (const auto& [key, value] : format_controller_values(pool, options.controller_index)) {
    (*configuration.mutable_controller_values())[key] = value;
  }
  return configuration;
}

}  // namespace

AdminService::AdminService(const Dependencies& dependencies)
    : clock_(dependencies.clock),
      network_(dependencies.network),
      coordinator_(dependencies.coordinator),
      router_(dependencies.router),
      relays_(dependencies.relays),
      load_(dependencies.load),
      activity_(dependencies.activity),
      events_(dependencies.events),
      options_(dependencies.options),
      configuration_(describe_configuration(options_, coordinator_.get_master_keys())) {}

void AdminService::add_connection(std::unique_ptr<Connection> connection) {
  connections_.push_front({.connection = std::move(connection)});
  const auto client = connections_.begin();
  client->connection->set_callbacks({
      .on_frame =
          [this, client](FrameType type, ByteSpan body) {
            auto request = parse_message<proto::AdminRequest>(body);
            if (type != FrameType::kAdminRequest || !request || client->task.is_running()) {
              client->connection->close_with_error(make_malformed_frame_error(type));
              return;
            }
            client->task = answer_request(*client->connection, std::move(*request));
          },
      .on_close = [this, client](const Error& /*error*/) { connections_.erase(client); },
      .on_drain = [client] { client->connection->set_reading_paused(false); },
      // A client that does not read its replies gets no further ones.
      .admit_frame = [client](
                         const FrameHeader& /*header*/,
                         ByteSpan /*body*/) { return client->connection->get_queued_bytes() == 0; },
  });
}

proto::PoolStatus AdminService::get_status() const {
  proto::PoolStatus status = coordinator_.get_status();
  *status.mutable_load() = load_.get_load();
  const MemoryBudget& budget = router_.get_memory_budget();
  proto::MemoryStatus& memory = *status.mutable_memory();
  memory.set_budget_bytes(budget.get_size());
  memory.set_used_bytes(budget.get_used_bytes() + network_.get_read_ahead_bytes());
  memory.set_waiting_connection_count(budget.get_waiting_count());
  memory.set_evicted_connection_count(budget.get_eviction_count());
  status.set_relay_count(relays_.get_relay_count());
  for (proto::HostPathStatus& host : router_.get_paths().describe_hosts()) {
    *status.add_hosts() = std::move(host);
  }
  if (const auto losses = coordinator_.get_loss_report()) {
    *status.mutable_redundancy()->mutable_losses() =
        summarize_volume_losses(*losses, coordinator_.get_catalog());
  }
  status.set_core_count(options_.core_count);
  status.set_incarnation(options_.incarnation);
  status.set_version(std::string(get_program_version()));
  status.set_request_fence(request_fence_);
  status.set_unix_seconds(options_.get_unix_time() / std::chrono::seconds(1));
  if (const std::chrono::seconds expiry(options_.get_certificate_expiry_time());
      expiry.count() != 0) {
    status.set_certificate_days_left(
        std::chrono::floor<std::chrono::days>(
            expiry - std::chrono::floor<std::chrono::seconds>(options_.get_unix_time()))
            .count());
  }
  *status.mutable_configuration() = configuration_;
  status.set_is_key_rotation_pending(is_key_rotation_pending());
  return status;
}

bool AdminService::is_key_rotation_pending() const {
  const MasterKeys& keys = coordinator_.get_master_keys();
  const std::string& wrapped_key = coordinator_.get_record().wrapped_pool_key();
  if (wrapped_key.empty()) return false;
  const auto unlocks_pool = [&wrapped_key](const std::string& master_key) {
    return unwrap_pool_key(wrapped_key, master_key).has_value();
  };
  if (options_.get_stored_keys && std::ranges::none_of(options_.get_stored_keys(), unlocks_pool)) {
    return true;
  }
  return !keys.earlier.empty() && (options_.has_new_key_file() || !unlocks_pool(keys.newest));
}

Task<Status> AdminService::reload_keys() {
  const Result<std::vector<std::string>> loaded = options_.load_master_keys();
  // A rewrap follows, after which no other key unlocks the pool.
  Status status = loaded ? Status() : forward_error(loaded);
  if (status) status = co_await options_.sync_key_files();
  if (!status) co_return make_error(ErrorCode::kFailedPrecondition, "{}", status.error().message);
  MasterKeys& keys = coordinator_.get_master_keys();
  keys.add_keys(*loaded);
  configuration_.set_key_fingerprint(compute_key_fingerprint(keys.newest));
  co_return Status();
}

Task<> AdminService::advance_request_fence() {
  const uint64_t fence = request_fence_++;
  const auto is_earlier = [this, fence](uint64_t running_fence) {
    return running_fence - options_.incarnation <= fence - options_.incarnation;
  };
  while (std::ranges::any_of(running_fences_, is_earlier)) {
    co_await sleep_for(clock_, options_.pool.get_settings().detection.heartbeat_interval);
  }
}

Task<Result<std::string>> AdminService::execute_and_audit_request(
    const proto::AdminRequest& request) {
  const proto::Caller& caller = request.caller();
  AuditEvent event{
      .pool_name = options_.pool.get_pool().name,
      .user_name = caller.token_name().empty()
                       ? kClusterSecretPrincipal
                       : caller.token_name().substr(0, kMaxCallerTextLength),
      .action = get_request_policy(options_.pool, request).action.substr(0, kMaxCallerTextLength),
      .result = make_error(ErrorCode::kCancelled, "the client disconnected before the outcome"),
      .client_user = caller.user().substr(0, kMaxCallerTextLength),
      .command = caller.command().substr(0, kMaxCallerTextLength)};
  const absl::Cleanup record_event = [&event] {
    if (!event.action.empty()) record_audit_event(std::move(event));
  };
  Result<std::string> result = co_await execute_request(request);
  event.result = result ? Status() : forward_error(result);
  if (result && !result->empty()) event.action += ": " + *result;
  // A client repeats a request that is vetoed for now ten times a second.
  if (!result && result.error().code == ErrorCode::kUnavailable && request.has_hand_over()) {
    event.action.clear();
  }
  co_return result;
}

Task<> AdminService::answer_request(Connection& connection, proto::AdminRequest request) {
  Result<std::string> result = co_await execute_and_audit_request(request);
  proto::AdminReply reply;
  if (result && request.has_read_audit_log()) {
    const Task<Result<proto::AuditRecords>> read =
        options_.read_audit_log(request.read_audit_log());
    Result<proto::AuditRecords> records = co_await read;
    if (records) {
      *reply.mutable_audit_records() = std::move(*records);
    } else {
      result = forward_error(records);
    }
  }
  if (!result) reply.set_error_code(std::to_underlying(result.error().code));
  reply.set_message(result ? *result : result.error().message);
  *reply.mutable_status() = get_status();
  if (const auto losses = coordinator_.get_loss_report(); losses && request.has_list_losses()) {
    *reply.mutable_losses() = list_volume_losses(*losses, coordinator_.get_catalog());
  }
  if (result && request.has_get_activity()) {
    *reply.mutable_activity() =
        activity_.make_report(coordinator_.get_catalog(), *router_.find_hosts(), clock_.get_time());
  }
  if (request.has_get_events()) {
    const auto events =
        events_.list_events_after(Duration(request.get_events().after_unix_nanoseconds()));
    reply.mutable_events()->Add(events.begin(), events.end());
  }
  connection.send_message(FrameType::kAdminReply, reply);
}

// A new path is known here only after the partner's next heartbeat, and that of a 0.1.0 client only
// after its next keepalive. That delay must not look like a missing path.
Task<> AdminService::wait_for_host_paths() {
  const Settings::Detection& detection = options_.pool.get_settings().detection;
  const TimePoint deadline = clock_.get_time() + detection.host_timeout;
  router_.update_paths();
  const auto is_only_obstacle = [this] {
    return router_.is_owner() && is_in_sync(coordinator_.get_record()) &&
           !router_.get_paths().list_hosts_without_partner().empty();
  };
  while (clock_.get_time() < deadline && is_only_obstacle()) {
    co_await sleep_for(clock_, detection.heartbeat_interval);
  }
}

Task<Result<std::string>> AdminService::execute_request(const proto::AdminRequest& request) {
  if ((request.has_expected_incarnation() &&
       request.expected_incarnation() != options_.incarnation) ||
      (request.has_expected_request_fence() &&
       request.expected_request_fence() != request_fence_) ||
      (request.has_max_takeover_epoch() &&
       coordinator_.get_record().takeover_epoch() > request.max_takeover_epoch())) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "the controller has restarted or was fenced, or pool {} has had a takeover, "
        "since the request began; repeat it",
        options_.pool.get_pool().name);
  }
  const auto running_fence = request.has_expected_request_fence()
                                 ? running_fences_.insert(request_fence_)
                                 : running_fences_.end();
  const absl::Cleanup end_request = [this, running_fence] {
    if (running_fence != running_fences_.end()) running_fences_.erase(running_fence);
  };
  Status status;
  switch (request.operation_case()) {
    case proto::AdminRequest::kRecordRevocations:
      status = co_await coordinator_.record_revocations(request.record_revocations());
      break;
    case proto::AdminRequest::kReloadKeys:
      status = co_await reload_keys();
      break;
    case proto::AdminRequest::kRewrapKey:
      status = co_await coordinator_.rewrap_key(request.rewrap_key());
      break;
    case proto::AdminRequest::kResizeJournal:
      status = co_await coordinator_.resize_journal(request.resize_journal());
      break;
    case proto::AdminRequest::kRecordAction:
    case proto::AdminRequest::kReadAuditLog:
    case proto::AdminRequest::kGetStatus:
    case proto::AdminRequest::kGetEvents:
      break;
    case proto::AdminRequest::kGetActivity:
      if (!router_.is_owner()) {
        status = make_error(ErrorCode::kNotOwner, "this controller does not serve the pool");
      }
      break;
    case proto::AdminRequest::kHandOver:
      if (!request.hand_over().ignores_host_paths()) co_await wait_for_host_paths();
      status = co_await coordinator_.hand_over(request.hand_over());
      break;
    case proto::AdminRequest::kTakeOver: {
      const Result<TakeoverResult> result = co_await coordinator_.take_over(request.take_over());
      if (!result) co_return forward_error(result);
      co_return result->data_loss;
    }
    case proto::AdminRequest::kCreatePool:
      status = co_await coordinator_.create_pool(request.create_pool());
      break;
    case proto::AdminRequest::kAdvanceRequestFence:
      co_await advance_request_fence();
      break;
    case proto::AdminRequest::kDropMirror:
      coordinator_.drop_mirror();
      break;
    case proto::AdminRequest::kDisableAutomaticGiveback:
      status = co_await coordinator_.disable_automatic_giveback();
      break;
    case proto::AdminRequest::kTestAlert:
      status = co_await coordinator_.test_alert();
      break;
    case proto::AdminRequest::kRestartWatchdog:
      status = coordinator_.get_partner().request_watchdog_restart();
      break;
    case proto::AdminRequest::kListLosses:
    case proto::AdminRequest::kDiscardLosses:
    case proto::AdminRequest::kFailDisk:
    case proto::AdminRequest::kAcceptReplacement:
    case proto::AdminRequest::kAddShelf:
    case proto::AdminRequest::kRetireShelf:
    case proto::AdminRequest::kStartScrub:
      status = execute_disk_request(coordinator_, request);
      break;
    case proto::AdminRequest::kRestart:
      if (coordinator_.get_status().is_serving()) {
        co_return make_error(ErrorCode::kFailedPrecondition, "the controller still serves {}",
                             options_.pool.get_pool().name);
      }
      {
        const Task<Status> restart =
            options_.request_restart(coordinator_.get_record().wrapped_pool_key());
        status = co_await restart;
      }
      break;
    case proto::AdminRequest::OPERATION_NOT_SET:
      status = make_error(ErrorCode::kInvalidArgument, "this release does not know the request");
  }
  if (!status) co_return forward_error(status);
  co_return std::string();
}

}  // namespace pairstore
