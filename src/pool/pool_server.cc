#include "pool/pool_server.h"

#include "pool/sector_reader.h"
#include "protocol/frame.h"

namespace pairstore {

PoolServer::PoolServer(Dependencies dependencies)
    : state_(dependencies.state),
      store_(dependencies.store),
      replies_(dependencies.replication, dependencies.reply_sink),
      writer_(state_, dependencies.replication, dependencies.epoch,
              [this] { checkpointer_.handle_seal(); }),
      checkpointer_({.clock = dependencies.clock,
                     .state = state_,
                     .writer = writer_,
                     .store = store_,
                     .replication = dependencies.replication,
                     .interval = dependencies.pool.get_settings().checkpoint.interval,
                     .on_checkpoint = [this] { write_path_.admit_queued_requests(); },
                     .on_failure = std::move(dependencies.on_failure)}),
      write_path_({.clock = dependencies.clock,
                   .pool = dependencies.pool,
                   .state = state_,
                   .writer = writer_,
                   .checkpointer = checkpointer_,
                   .store = store_,
                   .replies = replies_}) {}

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
      case HostOpcode::kZero:
        return is_in_window && payload.empty() && request.length <= kMaxZeroSize;
      case HostOpcode::kCommand:
        return is_in_window && payload.size() <= kMaxCommandSize;
      case HostOpcode::kOpenSession:
      case HostOpcode::kQuery:
      case HostOpcode::kKeepalive:
        return payload.size() <= kMaxCommandSize;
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

void PoolServer::handle_request(const RequestContext& context, ByteSpan payload) {
  write_path_.record_client_activity(context.request.client_id);
  switch (context.request.opcode) {
    case HostOpcode::kRead:
      handle_read(context);
      break;
    case HostOpcode::kQuery:
      handle_query(context, payload);
      break;
    case HostOpcode::kKeepalive:
      break;
    default:
      write_path_.handle_request(context, payload);
  }
}

void PoolServer::handle_replication_progress() {
  replies_.send_ready_replies();
  checkpointer_.handle_commit();
}

void PoolServer::handle_read(const RequestContext& context) {
  const HostRequest& request = context.request;
  const Status session = state_.get_sessions().check_session(request.client_id);
  const auto volume =
      session ? state_.get_catalog().check_range(request.volume_id, request.offset, request.length)
              : forward_error(session);
  if (!volume) {
    replies_.send_read_reply(context, forward_error(volume), state_.get_read_barrier_offset());
    return;
  }

  const uint64_t offset_in_block = request.offset % kBlockSize;
  const uint64_t buffer_size = align_up(offset_in_block + request.length, kBlockSize);
  const auto reply = std::make_shared<ReadReply>(context, buffer_size);
  const MutableByteSpan blocks = reply->buffer.get_bytes();
  const MutableByteSpan data = blocks.subspan(offset_in_block, request.length);
  const uint64_t required_offset = read_sectors(
      state_, store_,
      {.volume_id = request.volume_id,
       .offset = request.offset,
       .length = request.length,
       .generation_count = state_.get_generations().size(),
       .blocks = blocks},
      [this, reply, data](const Status& status) {
        replies_.set_read_result(*reply, status ? Result<ByteSpan>(data) : forward_error(status));
      });
  replies_.hold_read_reply(reply, required_offset);
}

void PoolServer::handle_query(const RequestContext& context, ByteSpan payload) {
  const auto query = parse_message<proto::Query>(payload);
  if (!query) {
    replies_.send_read_reply(context, make_error(ErrorCode::kInvalidArgument, "malformed Query"),
                             0);
    return;
  }
  const auto& volumes = state_.get_catalog().get_volumes();
  const auto [first, last] = query->volume_name().empty()
                                 ? std::pair(volumes.begin(), volumes.end())
                                 : volumes.equal_range(query->volume_name());
  proto::QueryResult result;
  for (const auto& [name, volume] : std::ranges::subrange(first, last)) {
    proto::VolumeInfo& info = *result.add_volumes();
    info.set_id(volume.id());
    info.set_name(name);
    info.set_size_bytes(volume.size_bytes());
    info.set_used_bytes(store_.get_volume_used_bytes(volume.id()));
  }
  replies_.send_read_reply(context, view_as_bytes(result.SerializeAsString()),
                           state_.get_read_barrier_offset());
}

}  // namespace pairstore
