#include "shelf/server/shelf_connections.h"

namespace pairstore {

void ShelfConnections::release_connection(uint64_t connection_id, Clock& clock,
                                          ReleaseCallback on_release) {
  Entry& entry = entries_.at(connection_id);
  if (entry.has_control_request || entry.on_release) return;
  entry.on_release = std::move(on_release);
  if (!release_timer_) release_timer_ = clock.create_timer([this] { release_idle_connections(); });
  release_timer_->start(Duration::zero());
  update_backpressure(entry);
}

void ShelfConnections::add_connection(Service service, std::unique_ptr<Connection> connection) {
  const uint64_t id = next_connection_id_++;
  Entry& entry = entries_[id];
  entry.connection = std::move(connection);
  entry.connection->set_callbacks({
      .on_frame = [this, id](FrameType type, ByteSpan body) { handle_frame(id, type, body); },
      .on_close =
          [this, id](const Error&) {
            entries_.erase(id);
            handler_.handle_disconnect(id);
          },
      .on_drain = [this, &entry] { update_backpressure(entry); },
  });
  update_backpressure(entry);
  if (service != Service::kShelf) {
    close_connection(
        id, {ErrorCode::kProtocolError,
             fmt::format("a shelf does not offer service {}", std::to_underlying(service))});
  }
}

void ShelfConnections::resume_released_connection(Runtime& runtime, PortableConnection connection) {
  if (auto resumed = resume_connection(runtime, std::move(connection))) {
    add_connection(Service::kShelf, std::move(*resumed));
  }
}

void ShelfConnections::start_reading() {
  is_reading_ = true;
  for (const auto& [id, entry] : entries_) update_backpressure(entry);
}

void ShelfConnections::handle_frame(uint64_t connection_id, FrameType type, ByteSpan body) {
  ByteSpan payload = body;
  const auto header = consume_struct<ShelfRequest>(payload);
  if (type != FrameType::kShelfRequest || !header) {
    close_connection(connection_id,
                     {ErrorCode::kProtocolError,
                      fmt::format("frame of type {} and {} bytes is not a shelf request",
                                  std::to_underlying(type), body.size())});
    return;
  }
  size_t reserved_bytes = payload.size();
  if (header->opcode == ShelfOpcode::kRead || header->opcode == ShelfOpcode::kSearchLog ||
      header->opcode == ShelfOpcode::kWriteForwarded || header->opcode == ShelfOpcode::kKeepalive) {
    reserved_bytes += header->length;
  }
  if (header->opcode == ShelfOpcode::kInspect || header->opcode == ShelfOpcode::kReserve ||
      header->opcode == ShelfOpcode::kInstallDisk || header->opcode == ShelfOpcode::kInstallSpare ||
      header->opcode == ShelfOpcode::kListDevices) {
    reserved_bytes += kMaxMailboxRecordSize;
  }
  Entry& entry = entries_.at(connection_id);
  entry.has_control_request |=
      header->disk_index < kFirstDataDiskIndex && header->opcode != ShelfOpcode::kKeepalive;
  entry.outstanding_ids.insert(header->request_id);
  entry.outstanding_bytes += reserved_bytes;
  handler_.handle_request({*header, connection_id, reserved_bytes}, payload);
  update_backpressure(entry);
}

void ShelfConnections::send_reply(const ReceivedShelfRequest& request, Epoch reserved_epoch,
                                  const Result<ByteSpan>& result) {
  const auto iterator = entries_.find(request.connection_id);
  if (iterator == entries_.end()) return;
  Entry& entry = iterator->second;
  const ShelfReply reply{.request_id = request.request_id,
                         .reserved_epoch = reserved_epoch,
                         .status = result ? ErrorCode::kOk : result.error().code};
  entry.connection->send_frame(
      FrameType::kShelfReply,
      {view_struct_bytes(reply), result ? *result : view_as_bytes(result.error().message)});
  entry.outstanding_ids.erase(entry.outstanding_ids.find(request.request_id));
  entry.outstanding_bytes -= request.reserved_bytes;
  if (entry.on_release && entry.outstanding_ids.empty()) release_timer_->start(Duration::zero());
  update_backpressure(entry);
}

void ShelfConnections::release_idle_connections() {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    Entry& entry = iterator->second;
    std::optional<PortableConnection> released;
    if (entry.on_release && entry.outstanding_ids.empty()) released = entry.connection->release();
    if (!released) {
      ++iterator;
      continue;
    }
    entry.on_release(std::move(*released));
    iterator = entries_.erase(iterator);
  }
}

void ShelfConnections::report_progress(const Status& disk_status) {
  for (auto& [connection_id, entry] : entries_) {
    if (entry.outstanding_ids.empty()) continue;
    const uint64_t oldest_id = *entry.outstanding_ids.begin();
    if (oldest_id > std::exchange(entry.max_reported_id, *entry.outstanding_ids.rbegin())) continue;
    if (disk_status) {
      const ShelfReply notice{.request_id = kProgressNoticeId};
      entry.connection->send_frame(FrameType::kShelfReply,
                                   {view_struct_bytes(notice), view_struct_bytes(oldest_id)});
    } else {
      // kUnavailable would not tell the controller that this process is still running.
      entry.connection->close_with_error({ErrorCode::kTimeout, disk_status.error().message});
    }
  }
}

void ShelfConnections::close_connection(uint64_t connection_id, Error error) {
  entries_.at(connection_id).connection->close_with_error(std::move(error));
}

void ShelfConnections::update_backpressure(const Entry& entry) const {
  entry.connection->set_reading_paused(
      !is_reading_ || entry.on_release ||
      entry.outstanding_ids.size() >= kMaxOutstandingRequestCount ||
      entry.outstanding_bytes + entry.connection->get_queued_bytes() >= kMaxOutstandingBytes);
}

}  // namespace pairstore
