#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/logger.h"
#include "config/cluster_config.h"
#include "protocol/connection.h"
#include "protocol/shelf.pb.h"
#include "protocol/shelf_protocol.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Receives the reply's payload, which is valid until it returns.
using ShelfCallback = Callback<Result<ByteSpan>>;

class ShelfObserver {
 public:
  virtual ~ShelfObserver() = default;

  virtual void handle_connect(size_t shelf_index) = 0;
  // Also called for a failed attempt to connect, and before outstanding requests fail.
  virtual void handle_disconnect(size_t shelf_index, const Error& cause) = 0;
  virtual void handle_reservation_conflict(const Error& error) = 0;
};

enum class ShelfRole : uint8_t {
  kMonitor,  // Detects the failure of the shelf, also without requests.
  // These rely on another loop's kMonitor, and so rarely wake their own while they have no request.
  kTransfer,
  kDataReads,  // Has only one connection.
};

// An event loop's connections to one pool's disks in one shelf. Reconnects by itself. The disk log
// and data writes use a second connection, so that other requests do not queue behind them.
class ShelfClient {
 public:
  ShelfClient(Runtime& runtime, const PoolLocator& pool, size_t shelf_index,
              std::optional<Logger> logger, ShelfRole role = ShelfRole::kMonitor);

  [[nodiscard]] const std::string& get_name() const { return endpoint_.node_name; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // When the current connections were opened. Requires is_connected().
  [[nodiscard]] TimePoint get_connection_time() const { return connection_time_; }
  // True until the first connection attempt has succeeded or failed.
  [[nodiscard]] bool is_starting() const { return !is_connected_ && !last_error_; }
  // The time since the shelf's last frame on any connection. Empty if there has been none, or if
  // the shelf seems to have exited since.
  [[nodiscard]] std::optional<Duration> get_silence_duration() const;
  // The highest epoch that this controller has requested from the shelf or seen reserved there.
  [[nodiscard]] Epoch get_highest_epoch() const { return highest_epoch_; }
  // What a reservation expects of the shelf's disks, by the newest mailbox record.
  [[nodiscard]] const proto::ShelfIdentity& get_identity() const { return identity_; }
  void set_identity(proto::ShelfIdentity identity) { identity_ = std::move(identity); }
  // Why the running shelf, or one of its disks, is not used. Empty if there is no such reason.
  [[nodiscard]] const std::string& get_problem() const { return problem_; }
  // Call with the result of inspecting or reserving the shelf.
  void record_refusal(const Error& error);
  void record_state(const proto::ShelfState& state);

  // on_complete runs from the event loop, and must not destroy the ShelfClient.
  void send_request(ShelfRequest request, std::span<const ByteSpan> payload,
                    ShelfCallback on_complete);
  // Completes a request that was not sent with kUnavailable, from the event loop.
  void fail_request(Epoch epoch, ShelfCallback on_complete);
  // Closes the connections, fails outstanding requests and connects again after a delay.
  void disconnect(const Error& error);
  // Ends that delay, if any. Requests may be sent at once.
  void connect();

  void set_observer(ShelfObserver& observer) { observer_ = &observer; }
  // Also drops the callbacks of all requests that carry an epoch.
  void remove_observer();

 private:
  enum ChannelIndex : uint8_t { kControl, kBulk, kChannelCount };

  struct PendingRequest {
    Epoch epoch;
    ShelfCallback on_complete;  // Empty if the reply is to be ignored.
  };

  struct Channel {
    std::unique_ptr<Connection> connection;
    absl::btree_map<uint64_t, PendingRequest> pending_requests;
    // Since the last byte, or the first pending request. The shelf itself reports a stalled disk.
    InactivityTimer inactivity;
  };

  [[nodiscard]] ChannelIndex select_channel(const ShelfRequest& request) const;
  std::span<Channel> get_used_channels() {
    return std::span(channels_).first(role_ == ShelfRole::kDataReads ? 1 : kChannelCount);
  }

  void send_on_channel(Channel& channel, ShelfRequest request, std::span<const ByteSpan> payload,
                       ShelfCallback on_complete);
  void handle_frame(Channel& channel, FrameType type, ByteSpan body);
  void resume_ticks();
  void handle_tick();
  void finish_connecting();
  void record_close(const Error& error);
  void log_outage(const Error& error);
  void complete_failed_requests();

  Runtime& runtime_;
  const Settings::Detection& settings_;
  size_t shelf_index_;
  ShelfRole role_;
  Endpoint endpoint_;
  std::optional<Logger> logger_;
  ShelfObserver* observer_ = nullptr;
  std::array<Channel, kChannelCount> channels_;
  bool is_connected_ = false;
  TimePoint connection_time_;
  // As of the next tick, which saves a clock read per frame.
  std::optional<TimePoint> answer_time_;
  bool has_new_answer_ = false;
  std::optional<TimePoint> close_time_;  // Of the last working connections.
  std::optional<Error> last_error_;
  std::string logged_error_;  // Of the current outage.
  proto::ShelfIdentity identity_;
  std::string problem_;
  Epoch highest_epoch_ = 0;
  uint64_t last_request_id_ = 0;
  std::deque<PendingRequest> failed_requests_;
  std::unique_ptr<Timer> failure_timer_;
  bool are_ticks_suspended_ = false;  // Then tick_timer_ is for the next keepalives.
  std::unique_ptr<Timer> tick_timer_;
};

using ShelfClients = std::vector<std::unique_ptr<ShelfClient>>;  // By shelf index.

// Returns an epoch higher than any that the clients have seen.
Epoch get_next_epoch(const ShelfClients& shelves);

ShelfClients connect_to_shelves(Runtime& runtime, const PoolLocator& pool,
                                const std::optional<Logger>& logger,
                                ShelfRole role = ShelfRole::kMonitor);
// For a caller that only uses the mailbox.
ShelfClients connect_to_quorum_shelves(Runtime& runtime, const PoolLocator& pool);

}  // namespace pairstore
