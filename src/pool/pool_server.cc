#include "pool/pool_server.h"

#include "base/audit.h"
#include "pool/access/host_guard.h"

namespace pairstore {

PoolServer::PoolServer(Dependencies dependencies)
    : state_(dependencies.state),
      cipher_(dependencies.key),
      replies_(dependencies.replication, dependencies.reply_sink,
               [this](const RequestContext& context) {
                 comparisons_.unlock_range(context);  // It may have been cancelled.
                 scheduler_.handle_reply(context);
               }),
      writer_(dependencies.state, dependencies.replication, dependencies.epoch,
              dependencies.lifetime, [this] { checkpointer_.handle_seal(); }),
      checkpointer_({.clock = dependencies.clock,
                     .state = dependencies.state,
                     .writer = writer_,
                     .store = dependencies.store,
                     .replication = dependencies.replication,
                     .interval = dependencies.pool.get_settings().checkpoint.interval,
                     .last_duration = dependencies.checkpoint_duration,
                     .on_checkpoint =
                         [this] {
                           try_begin_lifetime();
                           space_.handle_checkpoint();
                           scheduler_.handle_checkpoint();
                         }}),
      purger_({.pool = dependencies.pool.get_pool(),
               .state = dependencies.state,
               .writer = writer_,
               .store = dependencies.store,
               .logger = dependencies.logger.make_event_logger("protection")}),
      space_({.clock = dependencies.clock,
              .pool = dependencies.pool,
              .state = dependencies.state,
              .writer = writer_,
              .store = dependencies.store,
              .checkpointer = checkpointer_,
              .purger = purger_,
              .logger = dependencies.logger.make_event_logger("space"),
              .on_lookup = [this] { scheduler_.schedule_retry(); }}),
      space_reporter_({.clock = dependencies.clock,
                       .pool = dependencies.pool.get_pool(),
                       .state = dependencies.state,
                       .store = dependencies.store,
                       .account = space_,
                       .logger = dependencies.logger.make_event_logger("space")}),
      fence_reporter_(dependencies.clock, dependencies.state,
                      dependencies.logger.make_event_logger("fence")),
      sessions_(dependencies.clock, dependencies.pool, dependencies.state, writer_, replies_,
                dependencies.logger),
      arbiter_(dependencies.pool, dependencies.state, sessions_, writer_, dependencies.logger),
      exports_(dependencies.clock, dependencies.state.get_exports(),
               dependencies.state.get_comparisons()),
      protection_({.clock = dependencies.clock,
                   .settings = dependencies.pool.get_settings().protection,
                   .state = dependencies.state,
                   .writer = writer_,
                   .space = space_,
                   .purger = purger_,
                   .exports = exports_,
                   .is_paused = [this] { return sessions_.is_paused(); },
                   .logger = dependencies.logger.make_event_logger("protection")}),
      overlaps_({.clock = dependencies.clock,
                 .shelf_unix_time = dependencies.shelf_unix_time,
                 .hosts = dependencies.state.get_access().get_hosts(),
                 .records = dependencies.state.get_manager_records(),
                 .writer = writer_,
                 .is_paused = [this] { return sessions_.is_paused(); },
                 .on_command =
                     [this, pool = dependencies.pool](const proto::Command& command) {
                       exports_.record_command(command, /*client_id=*/0);
                       record_audit_event({.pool_name = pool.get_pool().name,
                                           .user_name = command.access().put_host().name(),
                                           .action = "end the overlap of credentials"});
                     }}),
      move_queries_({.pool = dependencies.pool,
                     .state = dependencies.state,
                     .store = dependencies.store,
                     .checkpointer = checkpointer_,
                     .space = space_,
                     .tracker = exports_,
                     .replications = protection_.get_replications(),
                     .replies = replies_,
                     .replication = dependencies.replication}),
      comparisons_(dependencies.state, dependencies.store, cipher_,
                   [this] { scheduler_.schedule_retry(); }),
      persistent_reservations_(dependencies.clock, dependencies.pool, dependencies.state, writer_,
                               replies_),
      retries_({.clock = dependencies.clock,
                .state = dependencies.state,
                .writer = writer_,
                .cipher = cipher_,
                .on_change = [this] { scheduler_.schedule_retry(); }}),
      read_path_({.clock = dependencies.clock,
                  .epoch = dependencies.epoch,
                  .key = dependencies.key,
                  .state = dependencies.state,
                  .store = dependencies.store,
                  .replies = replies_,
                  .space = space_reporter_,
                  .replication = dependencies.replication,
                  .exports = exports_,
                  .on_journal_space = [this] { handle_journal_space(); }}),
      write_path_({.pool = dependencies.pool,
                   .epoch = dependencies.epoch,
                   .key = dependencies.key,
                   .state = dependencies.state,
                   .sessions = sessions_,
                   .arbiter = arbiter_,
                   .writer = writer_,
                   .space = space_,
                   .cipher = cipher_,
                   .replies = replies_,
                   .exports = exports_,
                   .protection = protection_,
                   .comparisons = comparisons_,
                   .retries = retries_,
                   .persistent_reservations = persistent_reservations_}),
      scheduler_({.clock = dependencies.clock,
                  .state = dependencies.state,
                  .writer = writer_,
                  .checkpointer = checkpointer_,
                  .exports = exports_,
                  .read_path = read_path_,
                  .write_path = write_path_,
                  .replies = replies_}) {
  // A query journals nothing, and must report the content IDs that follow a data loss.
  // It must not report the volumes of a move that the loss has put in doubt either.
  needs_lifetime_record_ =
      dependencies.lifetime.data_generation() != state_.get_exports().get_data_generation() ||
      (!state_.get_catalog().get_volumes().empty() && writer_.has_space(0));
  try_begin_lifetime();
  overlaps_.end_expired_overlaps();
}

void PoolServer::try_begin_lifetime() {
  // An upper bound for the record, its result and a boundary.
  constexpr uint64_t kMaxLifetimePayloadSize = 512;
  const JournalRing& ring = state_.get_ring();
  if (!needs_lifetime_record_ ||
      ring.get_head().offset + ring.get_append_size(kMaxLifetimePayloadSize) >
          ring.get_offset_limit()) {
    return;
  }
  needs_lifetime_record_ = false;
  writer_.begin_lifetime();
  space_.update_promises();
}

Status PoolServer::validate_request(const HostRequest& request, ByteSpan payload) {
  const bool is_in_window =
      request.sequence_number >= request.first_unanswered &&
      request.sequence_number - request.first_unanswered < kSequenceWindowSize;
  const bool is_valid = [&] {
    switch (request.opcode) {
      case HostOpcode::kRead:
        return payload.empty() && request.length <= kMaxTransferSize;
      case HostOpcode::kWrite:
        return is_in_window && payload.size() == request.length &&
               request.length <= kMaxTransferSize;
      case HostOpcode::kCompareAndWrite:
        return is_in_window && payload.size() == 2 * size_t{request.length} &&
               request.length <= kMaxCompareSize;
      case HostOpcode::kZero:
        return is_in_window && payload.empty() && request.length <= kMaxZeroSize;
      case HostOpcode::kMapAllocation:
        return payload.empty() && request.length <= kMaxMapSize;
      case HostOpcode::kCommand:
        return is_in_window && payload.size() <= kMaxCommandSize;
      case HostOpcode::kOpenSession:
      case HostOpcode::kQuery:
      case HostOpcode::kMoveQuery:
      case HostOpcode::kReadPersistentReservation:
      case HostOpcode::kChangePersistentReservation:
      case HostOpcode::kKeepalive:
        return payload.size() <= kMaxCommandSize;
      case HostOpcode::kBindConnection:
        return payload.size() <= kMaxTransferSize;
      case HostOpcode::kClearTaskSets:
        return payload.size() == sizeof(TaskSetRequest);
      case HostOpcode::kConfirmState:
        return payload.empty();
    }
    return false;
  }();
  if (is_valid) return {};
  return make_error(ErrorCode::kProtocolError,
                    "invalid request: opcode {}, length {}, payload size {}, sequence_number {}, "
                    "first_unanswered {}",
                    std::to_underlying(request.opcode), request.length, payload.size(),
                    request.sequence_number, request.first_unanswered);
}

bool PoolServer::handle_request(const RequestContext& context, RequestPayload payload) {
  const HostOpcode opcode = context.request.opcode;
  if (needs_lifetime_record_) {
    if (opcode == HostOpcode::kKeepalive) return false;
    replies_.send_immediate_reply(
        context, make_error(ErrorCode::kUnavailable,
                            "the journal has no space to record an accepted data loss; the pool "
                            "answers after its next checkpoint"));
    return false;
  }
  if (opcode == HostOpcode::kCompareAndWrite && !context.is_from_stock_host) {
    // The duplicate table cannot hold its reply.
    replies_.send_immediate_reply(
        context, make_error(ErrorCode::kInvalidArgument, "the native protocol has no opcode {}",
                            std::to_underlying(opcode)));
    return false;
  }
  if (context.credential_id != kAdministratorCredentialId) {
    if (const Status status = check_sender(state_, context); !status) {
      if (opcode == HostOpcode::kKeepalive) return false;
      replies_.send_read_reply(context, forward_error(status), state_.get_read_barrier_offset());
      return false;
    }
  }
  if (opcode != HostOpcode::kOpenSession && opcode != HostOpcode::kQuery) {
    sessions_.record_activity(context.request.client_id);
  }
  switch (opcode) {
    case HostOpcode::kMoveQuery:
      move_queries_.handle_query(context, payload.get_bytes());
      scheduler_.schedule_retry();  // The mover may have lifted a restriction of writes.
      break;
    case HostOpcode::kBindConnection:
      sessions_.bind_connection(context, payload.get_bytes());
      break;
    case HostOpcode::kConfirmState:
      replies_.send_read_reply(context, ByteSpan(), state_.get_read_barrier_offset());
      break;
    case HostOpcode::kKeepalive:  // The front end has put the peer's address in the payload.
      arbiter_.record_peer_address(context.request.client_id, view_as_text(payload.get_bytes()));
      break;
    default:
      return scheduler_.submit_request(context, std::move(payload));
  }
  return false;
}

std::vector<std::string> PoolServer::list_yielding_volumes() const {
  std::vector<std::string> names;
  for (const VolumeId volume_id : scheduler_.list_yielding_volumes()) {
    if (const Volume* volume = state_.get_catalog().find_by_id(volume_id))
      names.push_back(volume->name());
  }
  return names;
}

void PoolServer::set_writes_paused(bool is_paused) {
  sessions_.set_paused(is_paused);
  scheduler_.set_paused(is_paused);
}

void PoolServer::handle_replication_progress() {
  read_path_.handle_replication_progress();
  replies_.send_ready_replies();
  checkpointer_.handle_commit();
  overlaps_.update_deadlines();
}

}  // namespace pairstore
