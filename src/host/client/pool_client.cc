#include "host/client/pool_client.h"

#include <set>

#include "host/client/request_dispatcher.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

template <typename Message>
Result<Message> parse_reply(const Result<Bytes>& reply) {
  if (!reply) return forward_error(reply);
  if (auto message = parse_message<Message>(*reply)) return std::move(*message);
  return make_error(ErrorCode::kProtocolError, "reply of {} bytes is not a valid {}", reply->size(),
                    Message().GetTypeName());
}

proto::Command make_attach_command(VolumeId volume_id, bool is_forced) {
  proto::Command command;
  auto& attachment = *command.mutable_access()->mutable_attach_volume();
  attachment.set_volume_id(volume_id);
  attachment.set_is_forced(is_forced);
  return command;
}

// True if the pool is below feature level 3.
bool is_identity_refused(const Result<proto::SessionGrant>& grant) {
  return grant ? !grant->accepts_identity() : grant.error().code == ErrorCode::kInvalidArgument;
}

// Adds the session and the control messages to a RequestDispatcher.
class SessionClient final : public PoolClient {
 public:
  SessionClient(Runtime& runtime, const PoolLocator& pool, PoolClientOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        incarnation_(runtime.generate_random()),
        dispatcher_(runtime, pool, options_, std::bind_front(&SessionClient::repair_session, this)),
        session_condition_(runtime) {}

  void read(VolumeId volume_id, uint64_t offset, MutableByteSpan destination,
            Callback<Status> on_complete) override {
    submit_block_operation({.opcode = HostOpcode::kRead,
                            .volume_id = volume_id,
                            .offset = offset,
                            .length = destination.size(),
                            .destination = destination,
                            .on_complete = std::move(on_complete)});
  }

  void write(VolumeId volume_id, uint64_t offset, ByteSpan data,
             Callback<Status> on_complete) override {
    write_for_requester(nullptr, volume_id, offset, data.size(), data, std::move(on_complete));
  }

  void write_for_requester(RequesterId requester_id, VolumeId volume_id, uint64_t offset,
                           uint64_t length, ByteSpan data, Callback<Status> on_complete) override {
    write_until(TimePoint::max(), requester_id, volume_id, offset, length, data,
                std::move(on_complete));
  }

  void write_until(TimePoint deadline, RequesterId requester_id, VolumeId volume_id,
                   uint64_t offset, uint64_t length, ByteSpan data,
                   Callback<Status> on_complete) override {
    submit_block_operation({.opcode = data.empty() ? HostOpcode::kZero : HostOpcode::kWrite,
                            .volume_id = volume_id,
                            .offset = offset,
                            .length = length,
                            .payload = data,
                            .deadline = deadline,
                            .requester_id = requester_id,
                            .on_complete = std::move(on_complete)});
  }

  void zero(VolumeId volume_id, uint64_t offset, uint64_t length,
            Callback<Status> on_complete) override {
    write_for_requester(nullptr, volume_id, offset, length, {}, std::move(on_complete));
  }

  void cancel_requests(VolumeId volume_id) override {
    dispatcher_.cancel_operations(
        [volume_id](const Operation& operation) { return operation.volume_id == volume_id; });
  }

  void cancel_writes(const RequesterIdSet& requester_ids) override {
    dispatcher_.cancel_operations([&requester_ids](const Operation& operation) {
      return requester_ids.contains(operation.requester_id);
    });
  }

  void add_resumption_handler(Callback<> on_resumption) override {
    resumption_handlers_.push_back(std::move(on_resumption));
  }

  void map_allocation(VolumeId volume_id, uint64_t offset, uint64_t length,
                      Callback<Result<proto::AllocationMap>> on_complete) override {
    PAIRSTORE_CHECK(length <= kMaxMapSize);
    const auto reply = std::make_shared<Bytes>();
    auto on_reply = [reply, on_complete = std::move(on_complete)](const Status& status) mutable {
      on_complete(status ? parse_reply<proto::AllocationMap>(std::move(*reply))
                         : forward_error(status));
    };
    submit_block_operation({.opcode = HostOpcode::kMapAllocation,
                            .volume_id = volume_id,
                            .offset = offset,
                            .length = length,
                            .reply = reply.get(),
                            .on_complete = std::move(on_reply)});
  }

  Task<Status> execute_command(proto::Command command) override {
    return execute_timed_command(std::move(command), std::nullopt);
  }

  Task<Status> execute_timed_command(proto::Command command,
                                     std::optional<Duration> timeout) override {
    start_session();
    const auto reply = co_await exchange_message(HostOpcode::kCommand, command.SerializeAsString(),
                                                 Purpose::kUserRequest, timeout);
    if (reply && command.access().has_attach_volume()) {
      attached_volume_ids_.insert(command.access().attach_volume().volume_id());
    }
    co_return reply ? Status() : forward_error(reply);
  }

  Task<Result<proto::QueryResult>> execute_query(proto::Query query) override {
    const std::string first_name = query.first_name();
    query.set_first_name(first_name);  // Its presence asks for pages.
    proto::QueryResult result;
    while (true) {
      const auto reply = co_await exchange_message(HostOpcode::kQuery, query.SerializeAsString(),
                                                   Purpose::kSessionlessQuery);
      Result<proto::QueryResult> page = parse_reply<proto::QueryResult>(reply);
      if (!page) co_return page;
      const bool is_last = page->next_name() <= query.first_name();
      // A command that expects the first page's generation fails if a later page had another.
      if (query.first_name() != first_name) page->clear_catalog_generation();
      query.set_first_name(std::exchange(*page->mutable_next_name(), ""));
      result.MergeFrom(*page);
      if (is_last) co_return result;
      if (query.max_count() == 0 || std::cmp_less(result.volumes_size(), query.max_count()))
        continue;
      result.set_next_name(query.first_name());
      co_return result;
    }
  }

  Task<Result<proto::MoveQueryResult>> query_move(proto::MoveQuery query) override {
    const Purpose purpose = query.has_locate_volume_id() || query.has_compare_snapshots() ||
                                    query.replication().has_describe() ||
                                    query.has_register_copier()
                                ? Purpose::kUserRequest
                                : Purpose::kSessionlessQuery;
    if (purpose == Purpose::kUserRequest) start_session();
    const auto reply =
        co_await exchange_message(HostOpcode::kMoveQuery, query.SerializeAsString(), purpose);
    co_return parse_reply<proto::MoveQueryResult>(reply);
  }

  Task<Status> open_session() override {
    start_session();
    const auto is_settled = [this] { return !session_task_.is_running(); };
    const auto wait = session_condition_.wait_until(is_settled, options_.request_timeout);
    const bool has_settled = co_await wait;
    if (has_settled) co_return dispatcher_.get_status();
    co_return std::unexpected(dispatcher_.make_timeout_error(*options_.request_timeout));
  }

  Task<Status> close_session(Duration timeout) override {
    const TimePoint deadline = runtime_.get_time() + timeout;
    bool is_idle = co_await dispatcher_.wait_until_idle(timeout);
    // A named session stays until its successor fences it or it expires, because it is the evidence
    // with which the pool refuses a new session to an earlier incarnation.
    if (is_idle && dispatcher_.is_session_ready()) {
      proto::Command command;
      if (options_.instance_name.empty()) {
        command.mutable_close_session()->set_keeps_claims(options_.keeps_claims);
      } else {
        command.mutable_access()->mutable_release_claims();
      }
      dispatcher_.set_session(get_statistics().client_id, /*is_ready=*/false);
      const auto exchange =
          exchange_message(HostOpcode::kCommand, command.SerializeAsString(), Purpose::kSession);
      is_idle = co_await dispatcher_.wait_until_idle(deadline - runtime_.get_time());
    }
    Status status;
    if (!is_idle) status = std::unexpected(dispatcher_.make_timeout_error(timeout));
    dispatcher_.fail_permanently({ErrorCode::kCancelled, "the client has been closed"});
    co_await dispatcher_.wait_for_completions();
    co_return status;
  }

  std::unique_ptr<PoolClient> create_successor(ClientId last_older_client_id) override {
    const Status& status = dispatcher_.get_status();
    if (status || status.error().code == ErrorCode::kFenced ||
        status.error().code == ErrorCode::kCancelled) {
      return nullptr;
    }
    PoolClientOptions options = options_;
    options.last_older_client_id = last_older_client_id;
    auto successor = std::make_unique<SessionClient>(runtime_, pool_, std::move(options));
    successor->predecessor_ = predecessor_ == nullptr ? this : predecessor_;
    successor->dispatcher_.inherit_progress(dispatcher_);
    return successor;
  }

  [[nodiscard]] PoolClientStatistics get_statistics() const override {
    return dispatcher_.get_statistics();
  }

 private:
  // A message that manages the session neither waits for it nor times out.
  enum class Purpose : uint8_t { kUserRequest, kSessionlessQuery, kSession };

  void submit_block_operation(Operation operation) {
    if (const Status status =
            validate_volume_range(operation.offset, operation.length, kMaxVolumeSize);
        !status) {
      dispatcher_.refuse_operation(std::move(operation), status.error());
      return;
    }
    start_session();
    dispatcher_.submit_operation(std::move(operation));
  }

  Task<Result<Bytes>> exchange_message(HostOpcode opcode, std::string message, Purpose purpose,
                                       std::optional<Duration> timeout = std::nullopt) {
    if (message.size() > kMaxCommandSize) {
      co_return make_error(ErrorCode::kInvalidArgument, "message has {} bytes; the limit is {}",
                           message.size(), kMaxCommandSize);
    }
    // The operation shares the buffers, because it outlives this task if the task is cancelled.
    const auto buffers = std::make_shared<std::pair<std::string, Bytes>>(message, Bytes());
    Completion<Status> completion;
    Operation operation{.opcode = opcode,
                        .payload = view_as_bytes(buffers->first),
                        .reply = &buffers->second,
                        .needs_session = purpose == Purpose::kUserRequest,
                        .on_complete = [buffers, callback = completion.make_callback()](
                                           Status status) mutable { callback(std::move(status)); }};
    if (purpose == Purpose::kSession) {
      dispatcher_.submit_without_timeout(std::move(operation));
    } else {
      dispatcher_.submit_operation(std::move(operation), timeout);
    }
    const Status status = co_await completion;
    // Leaves the dispatcher's call stack, so that the awaiting coroutine may destroy this client.
    co_await sleep_for(runtime_, Duration::zero());
    if (!status) co_return forward_error(status);
    co_return std::move(buffers->second);
  }

  void start_session() {
    if (!std::exchange(is_session_started_, true)) {
      session_task_ = establish_session(open_and_fence());
    }
  }

  void repair_session(ErrorCode refusal) {
    session_task_ = establish_session(refusal == ErrorCode::kWritesSuspended ? resume_writes()
                                                                             : open_and_fence());
  }

  Task<Result<Bytes>> send_resume_command() {
    proto::Command command;
    command.mutable_access()->mutable_resume_writes();
    return exchange_message(HostOpcode::kCommand, command.SerializeAsString(), Purpose::kSession);
  }

  void report_resumption() {
    for (Callback<>& on_resumption : resumption_handlers_) on_resumption();
  }

  Task<Status> resume_writes() {
    const ClientId client_id = get_statistics().client_id;
    dispatcher_.set_session(client_id, /*is_ready=*/false);
    const auto reply = co_await send_resume_command();
    if (!reply) co_return forward_error(reply);
    report_resumption();
    dispatcher_.set_session(client_id, /*is_ready=*/true);
    co_return Status();
  }

  Task<> establish_session(Task<Status> first_attempt) {
    Status status = co_await first_attempt;
    while (!status && status.error().code == ErrorCode::kSessionExpired) {
      status = co_await open_and_fence();
    }
    if (!status) dispatcher_.fail_permanently(status.error());
    session_condition_.notify_all();
  }

  Task<Result<proto::SessionGrant>> request_session(ClientId expired_client_id,
                                                    bool states_identity) {
    proto::OpenSession request;
    request.set_instance_name(options_.instance_name);
    if (states_identity) {
      *request.mutable_identity() = encode_writer_identity(*options_.identity);
    } else {
      request.set_origin(options_.origin);
      if (!options_.released_instance_name.empty()) {
        request.set_instance_name(options_.released_instance_name);
      }
    }
    request.set_can_resume_writes(true);
    request.set_incarnation(incarnation_);
    request.set_expired_client_id(expired_client_id);
    request.set_first_client_id(first_client_id_);
    const auto reply = co_await exchange_message(HostOpcode::kOpenSession,
                                                 request.SerializeAsString(), Purpose::kSession);
    co_return parse_reply<proto::SessionGrant>(reply);
  }

  Task<Status> inherit_identity() {
    // The reply follows the owner's announcement of the pool's UUID.
    proto::Query query;
    query.set_first_name("");
    query.set_max_count(1);
    const auto reply =
        co_await exchange_message(HostOpcode::kQuery, query.SerializeAsString(), Purpose::kSession);
    if (!reply) co_return forward_error(reply);
    const SessionClient& predecessor = *std::exchange(predecessor_, nullptr);
    // A new pool gives the same client IDs to other processes.
    if (predecessor.dispatcher_.get_pool_uuid() != dispatcher_.get_pool_uuid()) co_return Status();
    incarnation_ = predecessor.incarnation_;
    first_client_id_ = predecessor.first_client_id_;
    options_.last_older_client_id =
        std::max({predecessor.get_statistics().client_id, first_client_id_,
                  predecessor.options_.last_older_client_id});
    dispatcher_.inherit_credential(predecessor.dispatcher_);
    co_return Status();
  }

  Task<Status> open_and_fence() {
    if (predecessor_ != nullptr) {
      const Status status = co_await inherit_identity();
      if (!status) co_return status;
    }
    const ClientId expired_id = std::max(get_statistics().client_id, options_.last_older_client_id);
    dispatcher_.set_session(0, /*is_ready=*/false);
    if (Status status = dispatcher_.check_credential(); !status) co_return status;
    Result<proto::SessionGrant> grant =
        co_await request_session(expired_id, options_.identity.has_value());
    if (options_.identity && is_identity_refused(grant)) {
      grant = co_await request_session(expired_id, /*states_identity=*/false);
    }
    if (!grant) co_return forward_error(grant);
    // The request may have been resent on a new connection.
    if (Status status = dispatcher_.check_credential(); !status) co_return status;
    if (first_client_id_ == 0) first_client_id_ = grant->client_id();
    if (grant->accepts_identity()) dispatcher_.enable_binding();

    dispatcher_.set_session(grant->client_id(), /*is_ready=*/false);
    if (!options_.instance_name.empty()) {
      proto::Command command;
      command.mutable_fence_earlier_sessions();
      const auto fence_reply = co_await exchange_message(
          HostOpcode::kCommand, command.SerializeAsString(), Purpose::kSession);
      if (!fence_reply) co_return forward_error(fence_reply);
    }
    const Status status = co_await reattach_volumes();
    if (!status) co_return status;
    if (grant->has_expired_results() && dispatcher_.has_writes_in_doubt()) {
      // The pool refuses any change of an outdated copy of this process, which must not take the
      // original's results for its own.
      const auto reply = co_await send_resume_command();
      if (!reply) co_return forward_error(reply);
      dispatcher_.resolve_writes_in_doubt(grant->expired_results());
    }
    if (grant->client_id() != first_client_id_) report_resumption();
    dispatcher_.set_session(grant->client_id(), /*is_ready=*/true);
    co_return status;
  }

  // A successor's attach is certain to suspend only the sessions that have attached the volume, so
  // the session that replaces an expired one attaches before it writes.
  Task<Status> reattach_volumes() {
    for (const VolumeId volume_id : std::set(attached_volume_ids_)) {
      const proto::Command command = make_attach_command(volume_id, /*is_forced=*/false);
      const auto reply = co_await exchange_message(HostOpcode::kCommand,
                                                   command.SerializeAsString(), Purpose::kSession);
      // Other refusals concern one volume, whose writes get the same error.
      if (!reply && reply.error().code == ErrorCode::kSessionExpired)
        co_return forward_error(reply);
    }
    co_return Status();
  }

  Runtime& runtime_;
  PoolLocator pool_;
  const SessionClient* predecessor_ = nullptr;  // Until inherit_identity() has succeeded.
  PoolClientOptions options_;
  uint64_t incarnation_;
  ClientId first_client_id_ = 0;
  std::set<VolumeId> attached_volume_ids_;
  std::vector<Callback<>> resumption_handlers_;
  RequestDispatcher dispatcher_;
  Condition session_condition_;
  bool is_session_started_ = false;
  Task<> session_task_;
};

}  // namespace

Task<Status> PoolClient::attach_volume(VolumeId volume_id, bool is_forced) {
  return execute_command(make_attach_command(volume_id, is_forced));
}

std::unique_ptr<PoolClient> create_pool_client(Runtime& runtime, const PoolLocator& pool,
                                               PoolClientOptions options) {
  return std::make_unique<SessionClient>(runtime, pool, std::move(options));
}

}  // namespace pairstore
