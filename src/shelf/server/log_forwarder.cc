#include "shelf/server/log_forwarder.h"

#include "protocol/endpoints.h"
#include "shelf/server/shelf_connections.h"

namespace pairstore {

LogForwarder::LogForwarder(Runtime& runtime, const PoolLocator& pool)
    : runtime_(runtime), timeout_(pool.get_settings().detection.shelf_timeout) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    peers_[index].endpoint = get_shelf_endpoint(pool, index);
  }
}

Status LogForwarder::forward_data(Epoch epoch, const ForwardTarget& target, ByteSpan data) {
  if (target.shelf_index >= kQuorumShelfCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shelf index {} has no log disk, expected an index below {}",
                      target.shelf_index, kQuorumShelfCount);
  }
  Peer& peer = peers_[target.shelf_index];
  if (!peer.connection) connect_peer(peer);
  if (peer.connection->get_queued_bytes() >= ShelfConnections::kMaxOutstandingBytes) return {};
  if (peer.pending_count++ == 0) peer.activity_time = runtime_.get_wake_time();
  const ShelfRequest request{.request_id = ++last_request_id_,
                             .epoch = epoch,
                             .session_token = target.session_token,
                             .disk_index = kLogDiskIndex,
                             .opcode = ShelfOpcode::kSupplyData};
  peer.connection->send_frame(
      FrameType::kShelfRequest,
      {view_struct_bytes(request), view_struct_bytes(target.transfer_id), data});
  return {};
}

void LogForwarder::close_silent_connections() {
  for (Peer& peer : peers_) {
    if (peer.pending_count > 0 && runtime_.get_wake_time() - peer.activity_time > timeout_) {
      peer.connection.reset();
    }
  }
}

void LogForwarder::connect_peer(Peer& peer) {
  peer.pending_count = 0;
  peer.connection = open_connection(runtime_, runtime_, peer.endpoint, Service::kShelf);
  peer.connection->set_callbacks({
      .on_frame =
          [this, &peer](FrameType /*type*/, ByteSpan /*body*/) {
            peer.pending_count -= std::min<size_t>(peer.pending_count, 1);
            peer.activity_time = runtime_.get_wake_time();
          },
      .on_close = [&peer](const Error& /*error*/) { peer.connection.reset(); },
  });
}

}  // namespace pairstore
