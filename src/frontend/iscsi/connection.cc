#include "frontend/iscsi/connection.h"

#include "frontend/scsi/scsi_protocol.h"

namespace pairstore::iscsi {
namespace {

// While memory is short, a session sends fewer commands ahead of the data that they wait for.
constexpr uint32_t kReducedQueueDepth = 8;
constexpr uint32_t kTextTransferTag = 1;

}  // namespace

Connection::Connection(const Portal& portal, TransportGroups<PduTransport>& groups,
                       uint64_t connection_id, std::unique_ptr<Stream> stream, Callbacks callbacks)
    : TransportHandle(portal.runtime, groups, connection_id, std::move(stream),
                      portal.port.get_memory_budget(), std::move(callbacks.on_close)),
      portal_(portal),
      before_request_(std::move(callbacks.before_request)),
      login_(std::make_unique<Login>(portal, callbacks.admit_session)) {
  connect_local_transport();
}

void Connection::set_volumes(SharedMappedVolumes volumes) {
  run_on_transport([volumes = std::move(volumes)](PduTransport& transport, Group& /*group*/) {
    transport.set_volumes(*volumes);
  });
}

void Connection::cancel_burst(uint32_t transfer_tag) {
  run_on_transport([transfer_tag](PduTransport& transport, Group& /*group*/) {
    transport.cancel_burst(transfer_tag);
  });
}

void Connection::send_status(Header header, ByteSpan data) {
  header.sequence_number = status_number_++;
  send_pdu(header, data);
}

void Connection::send_pdu(Header header, ByteSpan data) {
  if (is_closed()) return;
  const uint32_t depth = get_account().has_full_allowance() ? kQueueDepth : kReducedQueueDepth;
  const uint32_t max_number = expected_command_number_ + depth - outstanding_count_ - 1;
  if (is_before(max_command_number_, max_number)) max_command_number_ = max_number;
  header.expected_number = expected_command_number_;
  header.max_command_number = max_command_number_;
  get_account().record_progress(data.size());
  send_output(header, data);
}

void Connection::send_ping(uint32_t transfer_tag) {
  send_pdu({.opcode_field = Opcode::kNopIn,
            .flags = kFinalFlag,
            .task_tag = kReservedTag,
            .transfer_tag = transfer_tag,
            .sequence_number = status_number_});
}

void Connection::send_rejection(const Header& rejected_header, RejectReason reason) {
  send_status({.opcode_field = Opcode::kReject,
               .flags = kFinalFlag,
               .response = std::to_underlying(reason),
               .task_tag = kReservedTag},
              view_struct_bytes(rejected_header));
}

void Connection::add_tick(Duration interval) {
  const uint64_t activity_count = get_transport_state().activity_count;
  if (std::exchange(activity_count_, activity_count) != activity_count)
    inactivity_.record_activity();
  // While it waits for the memory of others, the host has no way to be heard.
  const MemoryAccount::TransportUsage usage = get_transport_usage();
  if (!usage.is_waiting || usage.output_bytes > 0) inactivity_.add_tick(interval);
}

PduTransport::Callbacks Connection::make_callbacks(Group& group, PduTransport& transport) {
  return {.on_pdu = [&group, &transport, id = get_connection_id()](const Pdu& pdu,
                                                                   uint64_t reserved_bytes) {
    IncomingPdu incoming{.connection_id = id,
                         .header = pdu.header,
                         .data = pdu.data,
                         .is_data_corrupt = pdu.is_data_corrupt,
                         .reserved_bytes = reserved_bytes};
    if (group.has_thread()) {
      ThreadContext& context = group.get_context();
      incoming.data = transport.prepare_data(pdu, context.preparer);
      incoming.charged_bytes = std::max(reserved_bytes, kRequestOverheadBytes + pdu.data.size());
      if (pdu.header.get_opcode() != Opcode::kNopOut) context.runtime.request_polling();
    }
    group.push_input(transport, std::move(incoming));
  }};
}

void Connection::handle_input(IncomingPdu&& incoming) {
  if (is_closed()) return;
  inactivity_.record_activity();
  get_account().record_progress(incoming.reserved_bytes);
  replace_charge(incoming.charged_bytes, [&] {
    if (incoming.is_data_corrupt) {
      // At error recovery level 0, the initiator retries its commands in a new session.
      send_rejection(incoming.header, RejectReason::kDataDigestError);
      close("a PDU has a wrong data digest");
    } else if (login_) {
      handle_login_request({.header = incoming.header, .data = incoming.data.get_bytes()});
    } else if (!is_logging_out_) {
      handle_request(incoming);
    }
  });
}

void Connection::handle_login_request(const Pdu& pdu) {
  if (pdu.header.get_opcode() != Opcode::kLoginRequest) {
    close("the initiator has not logged in");
    return;
  }
  max_command_number_ = expected_command_number_ = pdu.header.sequence_number;
  const Login::Response response = login_->handle_request(pdu);
  send_status(response.header, view_as_bytes(response.text));
  if (response.status != LoginStatus::kSuccess) close("the login has failed");
  if (!response.is_complete) return;
  parameters_ = login_->get_parameters();
  login_.reset();
  get_local_transport().finish_login(parameters_.digests, task_handler_ != nullptr);
  if (task_handler_ != nullptr) allow_moves();
}

void Connection::handle_request(IncomingPdu& incoming) {
  before_request_();
  if (is_closed()) return;
  const Pdu pdu{.header = incoming.header, .data = incoming.data.get_bytes()};
  const Header& header = pdu.header;
  const Opcode opcode = header.get_opcode();
  const bool is_task = opcode == Opcode::kScsiCommand || opcode == Opcode::kTaskRequest;
  const bool is_numbered = is_task || opcode == Opcode::kNopOut || opcode == Opcode::kTextRequest ||
                           opcode == Opcode::kLogoutRequest;
  if (is_numbered && !accept_command_number(header)) return;
  if (task_handler_ != nullptr && !is_before(status_number_, header.expected_number)) {
    task_handler_->handle_acknowledgement(header.expected_number);
  }
  if (opcode == Opcode::kNopOut) {
    handle_nop(pdu);
  } else if (opcode == Opcode::kTextRequest) {
    handle_text_request(pdu);
  } else if (opcode == Opcode::kLogoutRequest) {
    handle_logout_request(header);
  } else if (task_handler_ == nullptr || (!is_task && opcode != Opcode::kDataOut)) {
    send_rejection(header, RejectReason::kCommandNotSupported);
  } else if (opcode == Opcode::kDataOut) {
    task_handler_->handle_data_out(pdu);
  } else {
    if (!header.is_immediate()) ++outstanding_count_;
    if (opcode == Opcode::kTaskRequest) {
      task_handler_->handle_task_request(header);
      return;
    }
    if (header.has_flag(kReadFlag | kWriteFlag)) {
      record_request(std::min<uint32_t>(header.transfer_tag, scsi::kMaxCommandDataSize));
    }
    task_handler_->handle_command(header, std::move(incoming.data));
  }
}

// TCP keeps the order, so a gap means that the initiator has withdrawn the commands in it.
bool Connection::accept_command_number(const Header& header) {
  if (header.is_immediate()) return true;
  if (is_before(header.sequence_number, expected_command_number_) ||
      is_before(max_command_number_, header.sequence_number)) {
    return false;
  }
  expected_command_number_ = header.sequence_number + 1;
  return true;
}

void Connection::handle_nop(const Pdu& pdu) {
  const Header& request = pdu.header;
  if (request.task_tag == kReservedTag) {
    if (task_handler_ != nullptr) task_handler_->handle_ping_reply(request.transfer_tag);
    return;
  }
  send_status({.opcode_field = Opcode::kNopIn,
               .flags = kFinalFlag,
               .lun = request.lun,
               .task_tag = request.task_tag,
               .transfer_tag = kReservedTag},
              pdu.data.first(std::min<size_t>(pdu.data.size(), parameters_.max_sent_segment_size)));
}

void Connection::handle_text_request(const Pdu& pdu) {
  const Header& request = pdu.header;
  if (request.transfer_tag == kReservedTag) {
    Result<TextKeys> keys = parse_text_keys(view_as_text(pdu.data));
    if (!keys || request.has_flag(kContinueFlag) || pdu.data.size() > kDefaultSegmentSize) {
      send_rejection(request, RejectReason::kProtocolError);
      return;
    }
    unsent_text_.clear();
    if (const auto selector = take_text_key(*keys, "SendTargets")) list_targets(*selector);
    // Only this parameter may change after the login.
    TextKeys declarations;
    declarations.insert(keys->extract("MaxRecvDataSegmentLength"));
    negotiate_parameters(declarations, parameters_, unsent_text_);
    for (const auto& [key, value] : *keys) append_text_key(unsent_text_, key, "Reject");
  }
  const std::string part = unsent_text_.substr(0, parameters_.max_sent_segment_size);
  unsent_text_.erase(0, part.size());
  const bool is_final = unsent_text_.empty() && request.has_flag(kFinalFlag);
  send_status({.opcode_field = Opcode::kTextResponse,
               .flags = static_cast<uint8_t>((is_final ? kFinalFlag : 0) |
                                             (unsent_text_.empty() ? 0 : kContinueFlag)),
               .task_tag = request.task_tag,
               .transfer_tag = is_final ? kReservedTag : kTextTransferTag},
              view_as_bytes(part));
}

void Connection::list_targets(std::string_view selector) {
  PoolLocator pool = portal_.pool;
  for (pool.pool_index = 0; pool.pool_index < pool.get_pair().pools.size(); ++pool.pool_index) {
    const std::optional<Uuid> uuid = portal_.port.find_target_uuid(pool.pool_index);
    if (!uuid) continue;
    const std::string name = format_target_name(pool, *uuid);
    const bool is_own = task_handler_ != nullptr && pool.pool_index == portal_.pool.pool_index;
    if (selector != "All" && selector != name && !(selector.empty() && is_own)) continue;
    append_text_key(unsent_text_, "TargetName", name);
    for (size_t index = 0; index < kControllerCount; ++index) {
      if (const std::optional<Address> address = find_portal(pool, index)) {
        append_text_key(
            unsent_text_, "TargetAddress",
            fmt::format(
                "{},{}",
                pool.get_pair().controllers[index].get_announced_address(*address).to_string(),
                get_portal_group_tag(index)));
      }
    }
  }
}

void Connection::handle_logout_request(const Header& request) {
  constexpr uint8_t kRemoveForRecovery = 2;
  constexpr uint8_t kRecoveryNotSupported = 2;
  Header response{
      .opcode_field = Opcode::kLogoutResponse, .flags = kFinalFlag, .task_tag = request.task_tag};
  if ((request.flags & ~kFinalFlag) >= kRemoveForRecovery) {
    response.response = kRecoveryNotSupported;
    send_status(response);
    return;
  }
  is_logging_out_ = true;
  auto finish_logout = [this, response] {
    send_status(response);
    close("the host has logged out");
  };
  task_handler_ == nullptr ? finish_logout() : task_handler_->handle_logout(finish_logout);
}

}  // namespace pairstore::iscsi
