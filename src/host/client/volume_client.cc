#include "host/client/volume_client.h"

#include <absl/algorithm/container.h>

#include "base/test_hooks.h"
#include "host/client/request_window.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr size_t kMaxUnfinishedPartCount = RequestWindow::kQueueBudget / kMaxTransferSize;

class VolumeClient final : public MoveFollowingClient {
 public:
  VolumeClient(Clock& clock, std::shared_ptr<PoolClientSet> pools, PoolClient& client,
               const std::string& pool_name, VolumeId volume_id, ExpectedVolume expected)
      : clock_(clock),
        pools_(std::move(pools)),
        original_id_(volume_id),
        expected_(std::move(expected)),
        location_{&client, volume_id},
        addresses_{{pool_name, volume_id}},
        refusal_condition_(clock),
        idle_condition_(clock),
        tracking_task_(track_location()) {}

  void read(VolumeId /*volume_id*/, uint64_t offset, MutableByteSpan destination,
            Callback<Status> on_complete) override {
    submit_operation({.opcode = HostOpcode::kRead,
                      .offset = offset,
                      .destination = destination,
                      .on_complete = std::move(on_complete)});
  }

  void write(VolumeId volume_id, uint64_t offset, ByteSpan data,
             Callback<Status> on_complete) override {
    write_for_requester(nullptr, volume_id, offset, data.size(), data, std::move(on_complete));
  }

  void write_for_requester(RequesterId requester_id, VolumeId /*volume_id*/, uint64_t offset,
                           uint64_t length, ByteSpan data, Callback<Status> on_complete) override {
    submit_mutation({.opcode = data.empty() ? HostOpcode::kZero : HostOpcode::kWrite,
                     .offset = offset,
                     .length = length,
                     .payload = data,
                     .requester_id = requester_id,
                     .on_complete = std::move(on_complete)});
  }

  void zero(VolumeId volume_id, uint64_t offset, uint64_t length,
            Callback<Status> on_complete) override {
    write_for_requester(nullptr, volume_id, offset, length, {}, std::move(on_complete));
  }

  void cancel_requests(VolumeId /*volume_id*/) override {
    for (Request& request : requests_) request.is_cancelled = true;
    location_.client->cancel_requests(location_.volume_id);
  }

  void cancel_writes(const RequesterIdSet& requester_ids) override {
    for (Request& request : requests_) {
      request.is_cancelled |= requester_ids.contains(request.operation.requester_id);
    }
    location_.client->cancel_writes(requester_ids);
  }

  // Requires that this is its only handler.
  void add_resumption_handler(Callback<> on_resumption) override {
    on_resumption_ = std::move(on_resumption);
    forward_resumptions(*location_.client);
  }

  void map_allocation(VolumeId volume_id, uint64_t offset, uint64_t length,
                      Callback<Result<proto::AllocationMap>> on_complete) override {
    auto on_reply = [=, this, location = location_, on_complete = std::move(on_complete)](
                        Result<proto::AllocationMap> map) mutable {
      if (!has_moved(map)) {
        on_complete(std::move(map));
        return;
      }
      follow_move(location,
                  [=, this, on_complete = std::move(on_complete)](const Status& status) mutable {
                    if (status) {
                      map_allocation(volume_id, offset, length, std::move(on_complete));
                    } else {
                      on_complete(forward_error(status));
                    }
                  });
    };
    if (has_unfollowed_move()) {
      on_reply(make_error(ErrorCode::kMoved, "another client has followed a move"));
    } else {
      location_.client->map_allocation(location_.volume_id, offset, length, std::move(on_reply));
    }
  }

  Task<Result<proto::QueryResult>> execute_query(proto::Query query) override {
    std::optional<Location> confirmed_location;
    while (true) {
      const Location location = location_;
      auto result = co_await query_location(location, query);
      if (!result) co_return result;
      for (proto::VolumeInfo& volume : *result->mutable_volumes()) {
        if (volume.id() != location.volume_id) continue;
        volume.set_id(original_id_);
        co_return result;
      }
      const Status status = co_await update_location();
      if (!status && status.error().is_retryable()) co_return forward_error(status);
      if (location != location_) continue;
      if (!status || confirmed_location == location) co_return proto::QueryResult();
      confirmed_location = location;  // A move may have been reverted since the query.
    }
  }

  Task<Status> execute_command(proto::Command command) override {
    return execute_timed_command(std::move(command), std::nullopt);
  }
  Task<Status> execute_timed_command(proto::Command command,
                                     std::optional<Duration> timeout) override {
    if (command.access().has_attach_volume()) {
      return attach_at_location(std::move(command), timeout);
    }
    return location_.client->execute_timed_command(std::move(command), timeout);
  }
  Task<Result<proto::MoveQueryResult>> query_move(proto::MoveQuery query) override {
    return location_.client->query_move(std::move(query));
  }
  Task<Status> open_session() override { return location_.client->open_session(); }
  // This suits a gateway, which is its writer's only process. Library processes share their
  // machine's writer, and the destination does not know those that have yet to follow.
  Task<> follow_claim(Duration timeout) override {
    if (!is_attached_ || !fence_status_ || get_statistics().is_pool_offline) co_return;
    const auto update = await_update(follow_all_moves(), timeout);
    std::ignore = co_await update;
  }
  Task<Status> close_session(Duration timeout) override { return pools_->close_sessions(timeout); }

  Task<Result<bool>> check_move_fences(VolumeAddress address,
                                       std::optional<Duration> timeout) override {
    if (!has_used(address) && fence_status_ && !get_statistics().has_failed) {
      // Its requests must not stay in a source that the new client has left.
      const auto update = await_update(follow_all_moves(), timeout);
      const Status status = co_await update;
      if (!status && status.error().is_retryable()) co_return forward_error(status);
    }
    if (!fence_status_) co_return forward_error(fence_status_);
    if (has_used(address)) co_return false;
    // If a pool has lost the volume, the source of its move has taken it back.
    const std::vector addresses(
        addresses_.rbegin(), addresses_.rbegin() + std::min<ptrdiff_t>(std::ssize(addresses_), 2));
    for (const VolumeAddress& start : addresses) {
      VolumeClient follower(clock_, pools_, pools_->renew_client(start.pool_name), start.pool_name,
                            start.volume_id, /*expected=*/{});
      const auto update = follower.await_update(follower.follow_all_moves(), timeout);
      const Status status = co_await update;
      if (!follower.fence_status_) co_return forward_error(follower.fence_status_);
      if (status) co_return !follower.has_used(address);
      if (status.error().code != ErrorCode::kNotFound) co_return forward_error(status);
    }
    // A deletion ends the claim, and an undeletion forgets which processes were fenced.
    if (is_attached_ && !get_statistics().has_failed) {
      co_return make_error(
          ErrorCode::kReservationConflict,
          "volume '{}' was deleted after this process had attached it for writing; "
          "attach again from a new process",
          expected_.name);
    }
    co_return false;
  }

  [[nodiscard]] bool can_reach(const VolumeAddress& address) const override {
    return addresses_.back() == address && !get_statistics().has_failed;
  }

  Task<> drain_requests(Duration timeout) override {
    const auto wait = idle_condition_.wait_until([this] { return requests_.empty(); }, timeout);
    co_await wait;
    is_drained_ = true;
    notify_location_waiters(make_closure_error());
    refuse_fenced_requests();
  }

  [[nodiscard]] PoolClientStatistics get_statistics() const override {
    return location_.client->get_statistics();
  }

 private:
  struct Location {
    PoolClient* client = nullptr;
    VolumeId volume_id = 0;

    bool operator==(const Location&) const = default;
  };

  struct Request {
    Operation operation;
    Location location;  // Where it was last sent.
    bool is_cancelled = false;
  };
  using RequestHandle = std::list<Request>::iterator;

  struct SplitOperation {
    Operation remainder;
    size_t unfinished_count = 0;
    Status status;
  };

  static Status make_closure_error() {
    return make_error(ErrorCode::kCancelled, "the client has been closed");
  }

  [[nodiscard]] Status make_reversion_error() const {
    return make_error(ErrorCode::kDataLoss,
                      "the move of volume '{}' has been reverted after a data loss in its "
                      "destination; discard the cached data and attach it again",
                      expected_.name);
  }

  [[nodiscard]] bool has_used(const VolumeAddress& address) const {
    return absl::c_linear_search(addresses_, address);
  }

  // True if another client has left this one's pool, which must then answer no further request.
  [[nodiscard]] bool has_unfollowed_move() const {
    return expected_.move_history && expected_.move_history->get_move_count() >= addresses_.size();
  }

  void notify_location_waiters(const Status& status) {
    for (Callback<Status>& on_located : std::exchange(location_waiters_, {})) on_located(status);
  }

  void forward_resumptions(PoolClient& client) {
    if (absl::c_linear_search(forwarding_clients_, &client)) return;
    forwarding_clients_.push_back(&client);
    client.add_resumption_handler([this, &client] {
      if (on_resumption_ && &client == location_.client) on_resumption_();
    });
  }

  // A move can refuse some parts of a large operation after others were applied. Splitting it here
  // keeps those from being applied again.
  void submit_mutation(Operation&& operation) {
    if (get_request_length(operation.opcode, operation.offset, operation.length) ==
            operation.length ||
        !validate_volume_range(operation.offset, operation.length, kMaxVolumeSize)) {
      submit_operation(std::move(operation));
    } else {
      if (const auto timeout = pools_->get_request_timeout()) {
        operation.deadline = clock_.get_time() + *timeout;
      }
      submit_parts(std::make_shared<SplitOperation>(std::move(operation)));
    }
  }

  void submit_parts(const std::shared_ptr<SplitOperation>& split) {
    const auto on_part_complete = [this, split](Status status) {
      if (split->status) split->status = std::move(status);
      --split->unfinished_count;
      submit_parts(split);
      if (split->unfinished_count == 0) split->remainder.on_complete(std::move(split->status));
    };
    Operation& remainder = split->remainder;
    while (split->status && remainder.length > 0 &&
           split->unfinished_count < kMaxUnfinishedPartCount) {
      const uint64_t length =
          get_request_length(remainder.opcode, remainder.offset, remainder.length);
      const size_t payload_size = std::min(remainder.payload.size(), length);
      ++split->unfinished_count;
      submit_operation({.opcode = remainder.opcode,
                        .offset = remainder.offset,
                        .length = length,
                        .payload = remainder.payload.first(payload_size),
                        .deadline = remainder.deadline,
                        .requester_id = remainder.requester_id,
                        .on_complete = on_part_complete});
      remainder.offset += length;
      remainder.length -= length;
      remainder.payload = remainder.payload.subspan(payload_size);
    }
  }

  void submit_operation(Operation&& operation) {
    if (unused_requests_.empty()) unused_requests_.emplace_back();
    const auto request = unused_requests_.begin();
    requests_.splice(requests_.end(), unused_requests_, request);
    request->operation = std::move(operation);
    request->is_cancelled = false;
    send_request(request);
  }

  void send_request(RequestHandle request) {
    const auto on_reply = [this, request](Status status) {
      if (has_moved(status)) {
        record_probe("client.request_redirected");
        follow_move(request->location,
                    std::bind_front(&VolumeClient::resend_request, this, request));
      } else {
        finish_request(request, std::move(status));
      }
    };
    const auto [client, volume_id] = request->location = location_;
    const Operation& operation = request->operation;
    if (has_unfollowed_move()) {
      on_reply(make_error(ErrorCode::kMoved, "another client has followed a move"));
    } else if (operation.opcode == HostOpcode::kRead) {
      client->read(volume_id, operation.offset, operation.destination, on_reply);
    } else if (!fence_status_) {
      fenced_requests_.push_back(request);
      if (!fence_timer_->is_pending()) fence_timer_->start(kYieldDelay);
    } else if (operation.deadline != TimePoint::max()) {
      client->write_until(operation.deadline, operation.requester_id, volume_id, operation.offset,
                          operation.length, operation.payload, on_reply);
    } else {
      client->write_for_requester(operation.requester_id, volume_id, operation.offset,
                                  operation.length, operation.payload, on_reply);
    }
  }

  void refuse_fenced_requests() {
    for (const RequestHandle request : std::exchange(fenced_requests_, {})) {
      finish_request(request, fence_status_);
    }
  }

  void resend_request(RequestHandle request, Status location_status) {
    if (location_status && !request->is_cancelled) {
      send_request(request);
    } else {
      finish_request(request, std::move(location_status));
    }
  }

  void finish_request(RequestHandle request, Status status) {
    // The error also stops the remaining parts of a split operation.
    if (request->is_cancelled) {
      status = make_error(ErrorCode::kCancelled, "the caller has cancelled the request");
    }
    // A write takes the claim even without an explicit attach.
    if (status && request->operation.opcode != HostOpcode::kRead) is_attached_ = true;
    unused_requests_.splice(unused_requests_.begin(), requests_, request);
    std::exchange(request->operation.on_complete, nullptr)(std::move(status));
    if (requests_.empty()) idle_condition_.notify_all();
  }

  // Calls on_located once the volume's location has been checked after its last use.
  void follow_move(Location last_used, Callback<Status> on_located) {
    if (is_drained_ || last_used != location_) {
      on_located(is_drained_ ? make_closure_error() : Status());
      return;
    }
    location_waiters_.push_back(std::move(on_located));
    refusal_condition_.notify_all();
  }

  Task<Status> attach_at_location(proto::Command command, std::optional<Duration> timeout) {
    while (true) {
      if (!fence_status_) co_return fence_status_;
      const Location location = location_;
      command.mutable_access()->mutable_attach_volume()->set_volume_id(location.volume_id);
      Status status = co_await location.client->execute_timed_command(command, timeout);
      if (status) is_attached_ = true;
      if (status && location != location_) {
        command.mutable_access()->mutable_attach_volume()->clear_is_forced();
        continue;
      }
      if (!has_moved(status)) co_return status;
      const auto update = await_update(update_location(), timeout);
      status = co_await update;
      if (!status) co_return status;
    }
  }

  Task<Status> await_update(Task<Status> location_update, std::optional<Duration> timeout) {
    Condition condition(clock_);
    Task<Status> update = notify_on_completion(std::move(location_update), condition);
    if (update.is_running()) co_await condition.wait(timeout);
    if (!update.is_running()) co_return update.take_result();
    co_return make_error(ErrorCode::kTimeout,
                         "the volume may have moved, and pool {} or its next pool does not answer; "
                         "see 'pairstore status'",
                         addresses_.back().pool_name);
  }

  Task<> track_location() {
    bool is_deleted = false;
    bool has_followed_move = false;  // The volume may have moved again since.
    while (true) {
      if (location_waiters_.empty() && !has_followed_move) {
        // The volumes of a process are checked at the same times, and so in one batch.
        const Duration delay = kLocationCheckInterval -
                               (clock_.get_time().time_since_epoch() % kLocationCheckInterval);
        co_await refusal_condition_.wait(is_deleted ? std::nullopt : std::optional(delay));
      }
      const Location previous_location = location_;
      const Status status = co_await update_location();
      has_followed_move = location_ != previous_location;
      if (!status && status.error().code == ErrorCode::kNotFound) is_deleted = true;
      notify_location_waiters(status);
    }
  }

  // The result includes a snapshot that a move withholds, because the pool still serves it by ID.
  static Task<Result<proto::QueryResult>> query_location(Location location, proto::Query query) {
    query.set_required_snapshot_name(query.volume_name());
    return location.client->execute_query(std::move(query));
  }

  static Task<Result<proto::MoveQueryResult>> locate_volume(Location location, bool is_read_only) {
    proto::MoveQuery query;
    query.set_is_read_only(is_read_only);
    query.set_locate_volume_id(location.volume_id);
    return location.client->query_move(std::move(query));
  }

  // The mover does the same, unless it has failed since the commit.
  Task<Result<PoolClient*>> activate_destination(proto::MoveQueryResult::Redirect redirect) {
    proto::Command activation;
    activation.mutable_move()->set_move_id(redirect.move_id());
    activation.mutable_move()->mutable_activate_import();
    for (bool is_retry = false;; is_retry = true) {
      const Result<PoolClient*> client = pools_->get_destination_client(redirect);
      if (!client) co_return client;
      const Status status = co_await (*client)->execute_command(activation);
      if (status) co_return client;
      // The client may only now notice a loss. check_identity() tells if it affects the volume.
      if (is_retry || status.error().code != ErrorCode::kDataLoss) co_return forward_error(status);
    }
  }

  Task<Status> follow_all_moves() {
    while (true) {
      const Location previous_location = location_;
      const Status status = co_await update_location();
      if (location_ == previous_location) co_return status;
    }
  }

  // A fence stops only writes. The destination does not know which processes the source has fenced,
  // so a client that follows despite a fence refuses its own writes.
  Task<Status> update_location() {
    const Location source = location_;
    const Status status = co_await follow_redirect(fence_status_);
    if (status || status.error().code != ErrorCode::kReservationConflict || location_ != source) {
      co_return status;
    }
    co_return co_await follow_redirect(status);
  }

  Task<Result<proto::MoveQueryResult>> locate_in_source(bool is_read_only) {
    const bool has_left = has_unfollowed_move();
    const auto result = co_await locate_volume(location_, is_read_only);
    if (result && has_left && !result->has_redirect())
      co_return forward_error(make_reversion_error());
    co_return result;
  }

  // With an error in fence_status, the client follows only to read.
  Task<Status> follow_redirect(Status fence_status) {
    const Location source = location_;
    const auto result = co_await locate_in_source(/*is_read_only=*/!fence_status);
    if (!result) co_return forward_error(result);
    if (!result->has_redirect()) co_return Status();
    const Result<PoolClient*> client = co_await activate_destination(result->redirect());
    if (!client) co_return forward_error(client);
    if (location_ != source) co_return Status();

    // The destination may have fenced this host before this client had a session there. A fence
    // that follows this query covers the session's client ID.
    proto::MoveQuery query;
    query.set_move_id(result->redirect().move_id());
    query.set_is_read_only(!fence_status);
    query.set_locate_volume_id(result->redirect().volume_id());
    const Location destination{.client = *client, .volume_id = result->redirect().volume_id()};
    // This client has seen every state of the volume in the source, also after a reverted move.
    if (is_identity_checked_ && result->redirect().has_content_id()) {
      expected_.identity.set_content_id(result->redirect().content_id());
    }
    const auto identity_check = check_identity(destination);
    const auto admission = co_await (*client)->query_move(query);
    const Result<bool> identity = co_await identity_check;
    Status check = identity ? Status() : forward_error(identity);
    if (!admission) check = forward_error(admission);
    if (!check && check.error().code == ErrorCode::kNotFound) {
      const Result<bool> is_reverted = co_await is_move_reverted(source, query.move_id());
      if (!is_reverted) co_return forward_error(is_reverted);
      if (*is_reverted) co_return Status();
    }
    if (location_ != source) co_return Status();
    if (!check) co_return check;
    if (is_attached_ && fence_status) {
      const Status joined = co_await join_claim(destination, query);
      if (location_ != source) co_return Status();
      if (!joined) co_return joined;
    }
    const Status status = enter_destination(destination, result->redirect());
    if (!status) co_return status;
    is_identity_checked_ = *identity;
    if (fence_status_) fence_status_ = std::move(fence_status);
    co_return Status();
  }

  Status enter_destination(Location destination, const proto::MoveQueryResult::Redirect& redirect) {
    if (expected_.move_history &&
        !expected_.move_history->record_move(addresses_.size() - 1, redirect.move_id())) {
      return make_reversion_error();
    }
    if (on_resumption_) {
      on_resumption_();
      forward_resumptions(*destination.client);
    }
    location_ = destination;
    addresses_.push_back({redirect.destination().pool_name(), destination.volume_id});
    return {};
  }

  // The writer claim has moved too. The new session joins it before it writes, so that its end
  // releases the claim and a successor's attach suspends it. The writes report a refused attach.
  static Task<Status> join_claim(Location destination, proto::MoveQuery admission_query) {
    const Status attachment =
        co_await destination.client->attach_volume(destination.volume_id, /*is_forced=*/false);
    if (!attachment && attachment.error().is_retryable()) co_return attachment;
    // Another writer may have had the claim between the first admission_query and the attach.
    const auto admission = co_await destination.client->query_move(std::move(admission_query));
    if (admission || admission.error().code == ErrorCode::kNotFound) co_return Status();
    co_return forward_error(admission);
  }

  // The destination may have lost data, or have been replaced by a new pool, before this client had
  // a connection there. Returns false if there is nothing to compare.
  Task<Result<bool>> check_identity(Location destination) {
    if (expected_.name.empty()) co_return false;
    auto volume = co_await find_by_id(destination, expected_.name);
    if (volume && !*volume) {
      const auto next = co_await locate_volume(destination, /*is_read_only=*/true);
      if (!next) co_return forward_error(next);
      // A volume that has moved on is compared in its next pool.
      if (next->has_redirect()) co_return false;
      volume = co_await find_by_id(destination, "");  // It may have been renamed.
    }
    if (!volume) co_return forward_error(volume);
    if (!*volume) {
      co_return make_error(ErrorCode::kNotFound,
                           "'{}' has moved to a pool in which its ID {} now belongs to another "
                           "volume; discard the cached data and attach it again",
                           expected_.name, destination.volume_id);
    }
    const Status status =
        check_volume_identity(expected_.name, expected_.identity, (*volume)->identity());
    if (!status) co_return forward_error(status);
    expected_.name = (*volume)->name();
    co_return true;
  }

  // An empty name searches all volumes.
  Task<Result<std::optional<proto::VolumeInfo>>> find_by_id(Location location,
                                                            std::string name) const {
    proto::Query query;
    query.set_omits_snapshots(name.empty() && !is_snapshot_name(expected_.name));
    query.set_volume_name(std::move(name));
    const auto result = co_await query_location(location, query);
    if (!result) co_return forward_error(result);
    for (const proto::VolumeInfo& volume : result->volumes()) {
      if (volume.id() == location.volume_id) co_return volume;
    }
    co_return std::nullopt;
  }

  // The source takes a volume back if the destination has lost it in a rollback.
  static Task<Result<bool>> is_move_reverted(Location source, uint64_t move_id) {
    const auto result = co_await locate_volume(source, /*is_read_only=*/true);
    if (!result) co_return forward_error(result);
    co_return result->redirect().move_id() != move_id;
  }

  Clock& clock_;
  std::shared_ptr<PoolClientSet> pools_;
  VolumeId original_id_;
  ExpectedVolume expected_;
  bool is_identity_checked_ = true;  // In the pool of location_.
  Location location_;
  std::vector<VolumeAddress> addresses_;  // Where it has been. That of location_ is last.
  std::list<Request> requests_;
  std::list<Request> unused_requests_;  // Recycled, so that a request allocates nothing.
  std::vector<Callback<Status>> location_waiters_;
  Condition refusal_condition_;
  Condition idle_condition_;
  bool is_drained_ = false;
  bool is_attached_ = false;
  Status fence_status_;  // The refusal since which this client only reads.
  std::vector<RequestHandle> fenced_requests_;
  std::unique_ptr<Timer> fence_timer_ = clock_.create_timer([this] { refuse_fenced_requests(); });
  Callback<> on_resumption_;
  std::vector<const PoolClient*> forwarding_clients_;  // Those that call on_resumption_.
  Task<> tracking_task_;
};

}  // namespace

std::unique_ptr<MoveFollowingClient> create_volume_client(Clock& clock,
                                                          std::shared_ptr<PoolClientSet> pools,
                                                          const PoolLocator& pool,
                                                          VolumeId volume_id,
                                                          ExpectedVolume expected) {
  PoolClient& client = pools->get_client(pool);
  return std::make_unique<VolumeClient>(clock, std::move(pools), client, pool.get_pool().name,
                                        volume_id, std::move(expected));
}

}  // namespace pairstore
