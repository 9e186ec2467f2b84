#include "frontend/nvme/queue_connection.h"

#include "base/test_hooks.h"
#include "frontend/nvme/identifiers.h"
#include "frontend/nvme/io_commands.h"
#include "frontend/nvme/write_history.h"

namespace pairstore::nvme {
namespace {

constexpr size_t kRangesPerYield = 128;

// True if the transport would have aborted it, had it learned of the preemption earlier.
bool has_waited_for_data(const IncomingCommand& incoming) {
  return incoming.fused_write ||
         (needs_transfer(incoming.command) && is_abortable_write(incoming.command));
}

// On a front-end thread. id_offset is that of the Subsystem. An outdated one costs only time.
void prepare_command(IncomingCommand& incoming, QueueTransport& transport, ThreadContext& context,
                     uint32_t id_offset) {
  const Command& command = incoming.command;
  const ByteSpan data = incoming.data.get_bytes();
  auto request = translate_block_command(command, HostOpcode::kWrite);
  if (command.opcode == Opcode::kWrite && request && request->length == data.size()) {
    request->volume_id = transport.find_moved_volume(command.namespace_id)
                             .value_or(get_volume_id(command.namespace_id, id_offset));
    incoming.data_checksum = WriteHistory::compute_checksum(data);
    incoming.data = context.preparer.prepare_payload(*request, data);
  } else {
    incoming.data.retain();
  }
  incoming.charged_bytes = get_command_bytes(command);
  context.runtime.request_polling();
  // It can become hundreds of requests. Reading continues once the loop has got to it.
  if (command.opcode == Opcode::kDatasetManagement) transport.set_reading_paused(true);
}

}  // namespace

QueueConnection::QueueConnection(Runtime& runtime, QueueGroups& groups, uint64_t connection_id,
                                 std::unique_ptr<Stream> stream, MemoryBudget& budget,
                                 Callbacks callbacks)
    : TransportHandle(runtime, groups, connection_id, std::move(stream), budget,
                      std::move(callbacks.on_close)),
      on_pdu_(std::move(callbacks.on_pdu)),
      on_command_(std::move(callbacks.on_command)),
      resume_timer_(runtime.create_timer([this] {
        is_yielding_ = false;
        start_held_commands();
      })) {
  connect_local_transport();
}

QueueTransport::Callbacks QueueConnection::make_callbacks(Group& group, QueueTransport& transport) {
  const auto push_command = [&group, &transport, id = get_connection_id(),
                             id_offset = id_offset_](IncomingCommand&& incoming) {
    incoming.connection_id = id;
    if (group.has_thread()) prepare_command(incoming, transport, group.get_context(), id_offset);
    group.push_input(transport, std::move(incoming));
  };
  return {.on_pdu =
              [this, &group] {
                if (!group.has_thread()) on_pdu_();
              },
          .on_command = [push_command](
                            const Command& command,
                            ByteSpan data) { push_command({.command = command, .data = data}); },
          .on_fused_commands =
              [push_command](const Command& compare, const Command& write, ByteSpan data) {
                push_command({.command = compare,
                              .fused_write = std::make_unique<const Command>(write),
                              .data = data});
              }};
}

void QueueConnection::set_queue(uint16_t queue_id, uint16_t queue_size) {
  queue_id_ = queue_id;
  get_local_transport().set_queue(queue_id, queue_size);
}

void QueueConnection::allow_io_transfers(uint32_t id_offset) {
  tls_credential_id_ = get_tls_credential_id();
  is_io_queue_ = true;
  id_offset_ = id_offset;
  get_local_transport().allow_io_transfers();
  allow_moves();
}

void QueueConnection::set_moved_volumes(std::shared_ptr<const VolumeIdsByNamespace> volume_ids) {
  run_on_transport([ids = std::move(volume_ids)](QueueTransport& transport, Group& /*group*/) {
    transport.set_moved_volumes(ids);
  });
}

void QueueConnection::handle_input(IncomingCommand&& incoming) {
  if (!is_local() && !is_closed()) on_pdu_();
  if (is_closed()) return;
  if (incoming.fused_write) end_moves();
  record_request(incoming.command.data_length);
  // See prepare_command().
  const bool has_transport_paused =
      is_on_thread() && incoming.command.opcode == Opcode::kDatasetManagement;
  is_transport_paused_ |= has_transport_paused;
  const bool is_aborted = !pending_aborts_.empty() && has_waited_for_data(incoming) &&
                          pending_aborts_.contains(incoming.command.namespace_id);
  if (held_commands_.empty() && (is_local() || !must_hold(incoming))) {
    start_command(incoming, is_aborted);
    if (has_transport_paused) update_reading();
    return;
  }
  record_probe("nvme.command_held");
  incoming.data.retain();
  get_account().add_held_request(incoming.charged_bytes);
  held_commands_.push_back({std::move(incoming), is_aborted});
  update_reading();
}

bool QueueConnection::must_hold(const IncomingCommand& incoming) const {
  if (incoming.fused_write && !is_local()) return true;
  return (is_paused_by_caller_ || is_yielding_) && incoming.command.opcode != Opcode::kFabrics;
}

void QueueConnection::start_command(IncomingCommand& incoming, bool is_aborted) {
  const Command& command = incoming.command;
  replace_charge(incoming.charged_bytes, [&] {
    if (is_aborted) {
      send_response(command.id, StatusCode::kReservationConflict);
      if (incoming.fused_write) {
        send_response(incoming.fused_write->id, StatusCode::kFailedFusedCommand);
      }
      return;
    }
    const size_t data_size = incoming.data.size();
    on_command_(incoming);
    if (is_io_queue_ && command.opcode == Opcode::kDatasetManagement) {
      yield_after_ranges(data_size / sizeof(DatasetRange));
    }
  });
}

void QueueConnection::start_held_commands() {
  while (!held_commands_.empty() && !must_hold(held_commands_.front().incoming)) {
    on_pdu_();
    if (is_closed()) return;
    HeldCommand held = std::move(held_commands_.front());
    held_commands_.pop_front();
    start_command(held.incoming, held.is_aborted);
    get_account().remove_held_request(held.incoming.charged_bytes);
  }
  update_reading();
}

// Each range of 16 bytes becomes a request, so one receive could hold the loop for 16,000 requests.
void QueueConnection::yield_after_ranges(size_t range_count) {
  range_count_ += range_count;
  if (range_count_ < kRangesPerYield) return;
  range_count_ = 0;
  is_yielding_ = true;
  resume_timer_->start(kYieldDelay);
  update_reading();
}

void QueueConnection::set_reading_paused(bool is_paused) {
  is_paused_by_caller_ = is_paused;
  if (!is_paused && !held_commands_.empty()) resume_timer_->start(kYieldDelay);
  update_reading();
}

void QueueConnection::update_reading() {
  const bool is_paused = is_paused_by_caller_ || is_yielding_ || !held_commands_.empty();
  if (std::exchange(is_transport_paused_, is_paused) == is_paused) return;
  run_on_transport([is_paused](QueueTransport& transport, Group& /*group*/) {
    transport.set_reading_paused(is_paused);
  });
}

void QueueConnection::abort_incomplete_writes(uint32_t namespace_id) {
  for (auto& [incoming, is_aborted] : held_commands_) {
    is_aborted |= incoming.command.namespace_id == namespace_id && has_waited_for_data(incoming);
  }
  pending_aborts_.insert(namespace_id);
  run_on_transport([this, id = get_connection_id(), namespace_id](QueueTransport& transport,
                                                                  Group& group) {
    transport.abort_incomplete_writes(namespace_id);
    group.run_on_loop(
        id, [this, namespace_id] { pending_aborts_.erase(pending_aborts_.find(namespace_id)); });
  });
}

void QueueConnection::handle_move_end() {
  if (!held_commands_.empty()) resume_timer_->start(kYieldDelay);
}

}  // namespace pairstore::nvme
