#include "shelf/client/shelf_client.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "protocol/endpoints.h"

namespace pairstore {
namespace {

// Positive, so that a caller that retries at once cannot monopolize the event loop.
constexpr Duration kFailureDelay = std::chrono::microseconds(100);
// On a slow link, one large write can take longer than detection.shelf_timeout to reach the shelf,
// which sends no progress notice until then. The control connection detects a silent shelf.
constexpr int kShelfTimeoutsPerBulkTimeout = 4;
// Unless the role is kMonitor, keepalives only replace a connection that a shelf's reboot has ended
// without a reset, before a takeover needs it.
constexpr int kShelfTimeoutsPerIdleKeepalive = 10;

}  // namespace

ShelfClient::ShelfClient(Runtime& runtime, const PoolLocator& pool, size_t shelf_index,
                         std::optional<Logger> logger, ShelfRole role)
    : runtime_(runtime),
      settings_(pool.get_settings().detection),
      shelf_index_(shelf_index),
      role_(role),
      endpoint_(get_shelf_endpoint(pool, shelf_index)),
      logger_(std::move(logger)),
      failure_timer_(runtime.create_timer([this] { complete_failed_requests(); })),
      tick_timer_(runtime.create_timer([this] { handle_tick(); })) {
  tick_timer_->start(settings_.heartbeat_interval);
  connect();
}

void ShelfClient::send_request(ShelfRequest request, std::span<const ByteSpan> payload,
                               ShelfCallback on_complete) {
  Channel& channel = channels_[select_channel(request)];
  if (!channel.connection) {
    fail_request(request.epoch, std::move(on_complete));
    return;
  }
  highest_epoch_ = std::max(highest_epoch_, request.epoch);
  send_on_channel(channel, request, payload, std::move(on_complete));
}

void ShelfClient::fail_request(Epoch epoch, ShelfCallback on_complete) {
  failed_requests_.push_back({.epoch = epoch, .on_complete = std::move(on_complete)});
  if (!failure_timer_->is_pending()) failure_timer_->start(kFailureDelay);
}

std::optional<Duration> ShelfClient::get_silence_duration() const {
  if (has_new_answer_) return Duration::zero();
  if (!answer_time_) return std::nullopt;
  return runtime_.get_time() - *answer_time_;
}

void ShelfClient::record_refusal(const Error& error) {
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kReservationConflict)
    return;
  problem_ = error.message;
  log_outage(error);
}

void ShelfClient::record_state(const proto::ShelfState& state) {
  if (logger_ && !std::exchange(logged_error_, {}).empty()) {
    logger_->log_info("{} is available again", get_name());
  }
  const auto failed_disk = std::ranges::find_if(
      state.disks(), [](const proto::DiskInfo& disk) { return !disk.failure().empty(); });
  problem_ = failed_disk == state.disks().end() ? "" : failed_disk->failure();
}

void ShelfClient::log_outage(const Error& error) {
  if (logger_ && std::exchange(logged_error_, error.message) != error.message) {
    logger_->log_warning("{} is unavailable: {}", get_name(), error.message);
  }
}

void ShelfClient::disconnect(const Error& error) {
  log_outage(error);
  if (error.message != problem_) problem_.clear();
  last_error_ = error;
  if (channels_[kControl].connection) record_close(error);
  for (Channel& channel : channels_) {
    for (auto& [request_id, request] : channel.pending_requests) {
      fail_request(request.epoch, std::move(request.on_complete));
    }
    channel = Channel();
  }
  is_connected_ = false;
  resume_ticks();
  if (observer_ != nullptr) observer_->handle_disconnect(shelf_index_, error);
}

// A shelf with a stalled disk keeps accepting connections and closing them, with kTimeout unless it
// runs an earlier release. One that exits closes them once, and then refuses them.
void ShelfClient::record_close(const Error& error) {
  const TimePoint now = runtime_.get_time();
  const bool is_repeated = close_time_ && now - *close_time_ < 2 * settings_.shelf_timeout;
  if (is_connected_) close_time_ = now;
  if (error.code == ErrorCode::kTimeout || (is_connected_ && is_repeated)) return;
  answer_time_.reset();
  has_new_answer_ = false;
}

void ShelfClient::remove_observer() {
  observer_ = nullptr;
  for (Channel& channel : channels_) {
    for (auto& [request_id, request] : channel.pending_requests) {
      if (request.epoch != 0) request.on_complete = nullptr;
    }
  }
  std::erase_if(failed_requests_, [](const PendingRequest& request) { return request.epoch != 0; });
}

ShelfClient::ChannelIndex ShelfClient::select_channel(const ShelfRequest& request) const {
  if (role_ == ShelfRole::kDataReads) return kControl;
  const bool is_data_read =
      request.disk_index >= kFirstDataDiskIndex && request.opcode == ShelfOpcode::kRead;
  return request.disk_index == kMailboxDiskIndex || is_data_read ? kControl : kBulk;
}

void ShelfClient::connect() {
  if (channels_[kControl].connection) return;
  for (Channel& channel : get_used_channels()) {
    channel.connection = open_connection(runtime_, runtime_, endpoint_, Service::kShelf);
    channel.connection->set_callbacks({
        .on_frame = [this, &channel](FrameType type,
                                     ByteSpan body) { handle_frame(channel, type, body); },
        .on_close = [this](const Error& error) { disconnect(error); },
        // On a congested network, one large reply can take longer than detection.shelf_timeout.
        .admit_frame =
            [&channel](const FrameHeader& /*header*/, ByteSpan /*received_body*/) {
              channel.inactivity.record_activity();
              return true;
            },
    });
  }
  send_on_channel(channels_[kControl], {.opcode = ShelfOpcode::kKeepalive}, {},
                  [this](const Result<ByteSpan>& result) {
                    if (result) finish_connecting();
                  });
}

void ShelfClient::send_on_channel(Channel& channel, ShelfRequest request,
                                  std::span<const ByteSpan> payload, ShelfCallback on_complete) {
  if (channel.pending_requests.empty()) channel.inactivity.record_activity();
  resume_ticks();
  request.request_id = ++last_request_id_;
  channel.pending_requests.try_emplace(
      channel.pending_requests.end(), request.request_id,
      PendingRequest{.epoch = request.epoch, .on_complete = std::move(on_complete)});
  absl::InlinedVector<ByteSpan, 4> parts{view_struct_bytes(request)};
  parts.insert(parts.end(), payload.begin(), payload.end());
  channel.connection->send_frame_parts(FrameType::kShelfRequest, parts);
}

void ShelfClient::handle_frame(Channel& channel, FrameType type, ByteSpan body) {
  has_new_answer_ = true;
  const auto reply = consume_struct<ShelfReply>(body);
  if (type == FrameType::kShelfReply && reply && reply->request_id == kProgressNoticeId &&
      body.size() == sizeof(uint64_t)) {
    return;
  }
  if (type != FrameType::kShelfReply || !reply ||
      !channel.pending_requests.contains(reply->request_id)) {
    disconnect(
        make_error(ErrorCode::kProtocolError,
                   "frame of type {} with request ID {} is not the reply to an outstanding request",
                   std::to_underlying(type), reply ? reply->request_id : 0)
            .error());
    return;
  }
  highest_epoch_ = std::max(highest_epoch_, reply->reserved_epoch);
  const auto entry = channel.pending_requests.find(reply->request_id);
  ShelfCallback on_complete = std::move(entry->second.on_complete);
  channel.pending_requests.erase(entry);
  if (!on_complete) return;
  if (reply->status == ErrorCode::kOk) {
    on_complete(body);
    return;
  }

  const Error error{.code = reply->status, .message = std::string(view_as_text(body))};
  if (error.code == ErrorCode::kReservationConflict && observer_ != nullptr) {
    observer_->handle_reservation_conflict(error);
  } else if (error.code == ErrorCode::kSessionExpired) {
    disconnect(error);
  }
  on_complete(std::unexpected(error));
}

void ShelfClient::resume_ticks() {
  if (std::exchange(are_ticks_suspended_, false)) tick_timer_->start(settings_.heartbeat_interval);
}

void ShelfClient::handle_tick() {
  if (are_ticks_suspended_) {
    for (Channel& channel : get_used_channels()) {
      send_on_channel(channel, {.opcode = ShelfOpcode::kKeepalive}, {}, nullptr);
    }
    return;
  }
  if (std::exchange(has_new_answer_, false)) answer_time_ = runtime_.get_time();
  are_ticks_suspended_ = role_ != ShelfRole::kMonitor && is_connected_ &&
                         std::ranges::all_of(channels_, [](const Channel& channel) {
                           return channel.pending_requests.empty();
                         });
  if (are_ticks_suspended_) {
    tick_timer_->start(kShelfTimeoutsPerIdleKeepalive * settings_.shelf_timeout);
    return;
  }
  tick_timer_->start(runtime_.get_tick_delay(settings_.heartbeat_interval));
  if (!channels_[kControl].connection) {
    connect();
    return;
  }
  for (Channel& channel : get_used_channels()) {
    InactivityTimer& inactivity = channel.inactivity;
    inactivity.add_tick(settings_.heartbeat_interval);
    const int timeout_count = &channel == &channels_[kBulk] ? kShelfTimeoutsPerBulkTimeout : 1;
    if (channel.pending_requests.empty()) {
      if (inactivity.has_exceeded(settings_.shelf_timeout / 2)) {
        send_on_channel(channel, {.opcode = ShelfOpcode::kKeepalive}, {}, nullptr);
      }
    } else if (inactivity.has_exceeded(timeout_count * settings_.shelf_timeout)) {
      record_probe("shelf_client.timeout");
      disconnect(make_error(ErrorCode::kTimeout, "no reply within detection.shelf_timeout ({} ms)",
                            to_milliseconds(settings_.shelf_timeout))
                     .error());
      return;
    }
  }
}

void ShelfClient::finish_connecting() {
  is_connected_ = true;
  connection_time_ = runtime_.get_time();
  if (observer_ != nullptr) observer_->handle_connect(shelf_index_);
}

void ShelfClient::complete_failed_requests() {
  for (size_t count = failed_requests_.size(); count > 0 && !failed_requests_.empty(); --count) {
    ShelfCallback on_complete = std::move(failed_requests_.front().on_complete);
    failed_requests_.pop_front();
    if (on_complete)
      on_complete(make_error(ErrorCode::kUnavailable, "{} is unavailable", get_name()));
  }
}

Epoch get_next_epoch(const ShelfClients& shelves) {
  Epoch highest_epoch = 0;
  for (const auto& shelf : shelves) {
    highest_epoch = std::max(highest_epoch, shelf->get_highest_epoch());
  }
  return highest_epoch + 1;
}

ShelfClients connect_to_shelves(Runtime& runtime, const PoolLocator& pool,
                                const std::optional<Logger>& logger, ShelfRole role) {
  ShelfClients shelves;
  for (size_t shelf_index = 0; shelf_index < pool.get_shelf_count(); ++shelf_index) {
    shelves.push_back(std::make_unique<ShelfClient>(runtime, pool, shelf_index, logger, role));
  }
  return shelves;
}

ShelfClients connect_to_quorum_shelves(Runtime& runtime, const PoolLocator& pool) {
  ShelfClients shelves;
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    shelves.push_back(std::make_unique<ShelfClient>(runtime, pool, shelf_index, std::nullopt));
  }
  return shelves;
}

}  // namespace pairstore
