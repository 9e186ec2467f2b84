#include "frontend/iscsi/session.h"

#include "frontend/iscsi/command_pdu.h"
#include "protocol/endpoints.h"

namespace pairstore::iscsi {
namespace {

// An idle session gets a ping after the first of these, is no path after the second, and is closed
// after the third. The last only frees resources, so a host that stalls keeps its sessions.
constexpr Duration kPingInterval = std::chrono::seconds(2);
constexpr Duration kActivityTimeout = std::chrono::seconds(10);
constexpr Duration kSilenceTimeout = std::chrono::minutes(2);
// open-iscsi scans a new session at once, but never one that it has recovered. So it would miss the
// LUNs that were mapped in between.
constexpr Duration kScanTimeout = std::chrono::seconds(1);
constexpr uint32_t kMaxImmediateRequestCount = 16;
constexpr size_t kMaxPartnerRequestCount = 16;  // Each has its own connection.

enum class TaskFunction : uint8_t {
  kAbortTask = 1,
  kAbortTaskSet = 2,
  kClearTaskSet = 4,
  kLogicalUnitReset = 5,
  kTargetWarmReset = 6,
  kTargetColdReset = 7,
  kTaskReassign = 8,
};

enum TaskResponse : uint8_t {
  kFunctionComplete = 0,
  kTaskDoesNotExist = 1,
  kLunDoesNotExist = 2,
  kReassignmentNotSupported = 4,
  kFunctionNotSupported = 5,
  kFunctionRejected = 255,
};

TaskFunction get_task_function(const Header& header) {
  return static_cast<TaskFunction>(header.flags & ~kFinalFlag);
}

// Returns the sense data behind its length, as a data segment has it.
scsi::DataBuilder build_sense_segment(const scsi::Response& response) {
  return scsi::DataBuilder(2)
      .append_data(encode_sense(response).get_bytes())
      .set_length_field(0, 2);
}

}  // namespace

Session::Session(Connection& connection, SessionIdentity identity, Host& host,
                 scsi::TargetPort& port, Callback<> on_logout)
    : connection_(connection),
      identity_(std::move(identity)),
      host_(host),
      on_logout_(std::move(on_logout)),
      nexus_(port, *this,
             {.name = fmt::format("{},i,0x{:012x}", identity_.initiator_name, identity_.isid),
              .credential_id = host.principal.credential_id,
              .initiator_id = derive_initiator_id(identity_.initiator_name)}),
      transfers_(connection, std::bind_front(&scsi::Nexus::execute_command, &nexus_)),
      path_(host.guard, [this] { send_ping(); }) {
  host_.sessions.push_back(this);
  connection_.set_task_handler(*this);
}

Session::~Session() {
  std::erase(host_.sessions, this);
  if (host_.pool_session) host_.pool_session->remove_account(get_account());
}

void Session::set_volumes(const SharedMappedVolumes& volumes) {
  if (std::exchange(volumes_, volumes) == volumes) return;
  connection_.set_volumes(volumes);
  const scsi::Nexus::UnitChanges changes = nexus_.set_volumes(*volumes);
  if (changes.has_other_luns) request_scan();
  // A write that the host has sent here earlier may have been retried in the move's source.
  if (changes.has_activated_unit) host_.guard.begin_epoch();
}

// A unit attention reaches only a host that sends a command to one of its remaining LUNs.
void Session::request_scan() {
  const scsi::Response event = scsi::make_sense_response(scsi::SenseCode::kReportedLunsChanged);
  connection_.send_status(
      {.opcode_field = Opcode::kAsyncMessage, .flags = kFinalFlag, .task_tag = kReservedTag},
      build_sense_segment(event).get_bytes());
}

void Session::handle_pool_session_change() {
  if (!host_.can_submit()) path_.fail_writes({ErrorCode::kNotOwner, "the epoch has ended"});
  nexus_.schedule_tasks();
}

void Session::handle_tick(Duration interval) {
  age_.add_tick(interval);
  if (age_.has_exceeded(kScanTimeout) && !nexus_.has_reported_luns() &&
      !std::exchange(has_requested_scan_, true)) {
    request_scan();
  }
  if (connection_.has_been_silent(kPingInterval) || !undelivered_replies_.empty()) send_ping();
  if (connection_.has_been_silent(kSilenceTimeout)) connection_.close("the host does not answer");
}

bool Session::is_host_active() const {
  return !connection_.is_closed() && !connection_.has_been_silent(kActivityTimeout);
}

void Session::handle_command(const Header& header, RequestPayload data) {
  if (!admit_immediate_request(header)) return;
  const scsi::Command command = parse_command(header);
  if (nexus_.has_task(command.tag) || transfers_.has_command(command.tag)) {
    connection_.send_rejection(header, RejectReason::kTaskInProgress);
    connection_.close(fmt::format("task tag {} is in use", command.tag));
  } else if (data.size() > (header.has_flag(kWriteFlag) ? command.expected_size : 0)) {
    connection_.send_rejection(header, RejectReason::kProtocolError);
    connection_.close(fmt::format("a command has {} bytes of unexpected data", data.size()));
  } else if (needs_transfer(header) && data.size() > 0 && !transfers_.can_hold_immediate_data()) {
    // It cannot wait in the socket, because the data of earlier commands may follow it there.
    send_response(command,
                  {.status = transfers_.is_empty() ? scsi::StatusCode::kBusy
                                                   : scsi::StatusCode::kTaskSetFull},
                  0);
  } else if (needs_transfer(header)) {
    transfers_.add_command(command, data.get_bytes());
  } else {
    nexus_.execute_command(command, std::move(data));
  }
}

void Session::handle_data_out(const Pdu& pdu) {
  if (pdu.header.transfer_tag == kReservedTag) {
    connection_.send_rejection(pdu.header, RejectReason::kProtocolError);
    connection_.close("a Data-Out PDU is unsolicited");
  } else if (const std::optional<scsi::Command> command = transfers_.handle_data_out(pdu)) {
    send_response(*command, scsi::make_sense_response(scsi::SenseCode::kProtocolCrcError), 0);
  }
}

void Session::handle_task_request(const Header& header) {
  if (!admit_immediate_request(header)) return;
  const scsi::AbortToken token = scsi::Nexus::create_abort_token();
  const auto response = std::make_shared<uint8_t>(kFunctionComplete);
  execute_task_function(header, token, response);
  // The initiator retries a task once it has this response, so the original must have ended.
  auto respond = [this, header, response] {
    release_request(header.is_immediate());
    connection_.send_status({.opcode_field = Opcode::kTaskResponse,
                             .flags = kFinalFlag,
                             .response = *response,
                             .task_tag = header.task_tag});
    if (get_task_function(header) == TaskFunction::kTargetColdReset) {
      connection_.close("the host has reset the target");
    }
  };
  nexus_.await_aborted_tasks(token, respond);
}

void Session::execute_task_function(const Header& request, const scsi::AbortToken& token,
                                    const std::shared_ptr<uint8_t>& response) {
  using enum TaskFunction;
  const TaskFunction function = get_task_function(request);
  const bool is_target_reset = function == kTargetWarmReset || function == kTargetColdReset;
  const VolumeId volume_id = is_target_reset ? 0 : nexus_.get_unit(request.lun).volume_id;
  if (function == kAbortTask) {
    const auto has_tag = [&](const scsi::Command& other) {
      return other.tag == request.transfer_tag;
    };
    if (!abort_commands(has_tag, token)) *response = kTaskDoesNotExist;
  } else if (function == kTaskReassign) {
    *response = kReassignmentNotSupported;
  } else if (!is_target_reset && function != kAbortTaskSet && function != kClearTaskSet &&
             function != kLogicalUnitReset) {
    *response = kFunctionNotSupported;
  } else if (!is_target_reset && volume_id == 0) {
    *response = kLunDoesNotExist;
  } else {
    abort_commands(
        [&](const scsi::Command& other) {
          return is_target_reset || nexus_.get_unit(other.lun_field).volume_id == volume_id;
        },
        token);
    if (function == kAbortTaskSet) return;
    clear_task_sets({.credential_id = host_.principal.credential_id,
                     .volume_id = volume_id,
                     .is_reset = function == kClearTaskSet ? 0U : 1U},
                    token, response);
  }
}

// The tasks and the RESERVE(6) reservations of other sessions are on the owner.
void Session::clear_task_sets(const TaskSetRequest& request, const scsi::AbortToken& token,
                              const std::shared_ptr<uint8_t>& response) {
  nexus_.get_port().clear_task_sets(request, nexus_, token);
  const PoolPort& port = connection_.get_portal().port;
  if (port.is_serving()) return;
  *response = kFunctionRejected;
  if (!port.is_partner_serving()) return;
  relay_request(HostOpcode::kClearTaskSets, view_struct_bytes(request),
                [this, token, response](const Result<ByteSpan>& result) {
                  if (result) *response = kFunctionComplete;
                  nexus_.schedule_tasks();
                });
}

void Session::execute_relayed_request(const TaskSetRequest& request, Callback<> on_complete) {
  const scsi::AbortToken token = scsi::Nexus::create_abort_token();
  nexus_.get_port().clear_task_sets(request, nexus_, token);
  nexus_.await_aborted_tasks(token, std::move(on_complete));
}

bool Session::abort_commands(absl::FunctionRef<bool(const scsi::Command&)> is_aborted,
                             const scsi::AbortToken& token) {
  const std::vector<scsi::Command> commands = transfers_.remove_commands(is_aborted);
  for (const scsi::Command& command : commands) discard_command(command);
  bool has_task = false;
  nexus_.abort_tasks(
      [&](const scsi::Task& task) {
        const bool is_selected = is_aborted(task.get_command());
        has_task |= is_selected;
        return is_selected;
      },
      token);
  return has_task || !commands.empty();
}

void Session::handle_logout(Callback<> on_complete) {
  const scsi::AbortToken token = scsi::Nexus::create_abort_token();
  abort_commands([](const scsi::Command& /*command*/) { return true; }, token);
  nexus_.await_aborted_tasks(token, [this, on_complete = std::move(on_complete)]() mutable {
    on_complete();
    on_logout_();
  });
}

bool Session::admit_immediate_request(const Header& header) {
  if (!header.is_immediate()) return true;
  if (immediate_request_count_ < kMaxImmediateRequestCount) {
    ++immediate_request_count_;
    return true;
  }
  connection_.send_rejection(header, RejectReason::kTooManyImmediateCommands);
  return false;
}

void Session::release_request(bool is_immediate) {
  if (is_immediate) {
    --immediate_request_count_;
  } else {
    connection_.release_command();
  }
}

void Session::discard_command(const scsi::Command& command) {
  if (const auto entry = tracked_requests_.extract(command.tag)) {
    connection_.get_portal().port.report_abandonment(entry.mapped());
  }
  release_request((command.transport_flags & kImmediateCommandFlag) != 0);
}

void Session::send_response(const scsi::Command& command, const scsi::Response& response,
                            uint64_t transfer_size) {
  // After any other status, the host can repeat a command of which a part has been applied.
  if (const auto entry = tracked_requests_.find(command.tag);
      entry != tracked_requests_.end() &&
      (response.status == scsi::StatusCode::kGood ||
       response.sense_code == scsi::SenseCode::kInternalFailure)) {
    for (const SessionRequestId& id : entry->second) {
      undelivered_replies_.emplace_back(connection_.get_next_status_number(), id);
    }
    tracked_requests_.erase(entry);
  }
  discard_command(command);
  if (!status_probe_) {
    status_probe_ = {connection_.get_next_status_number(), host_.guard.get_time()};
  }
  Header header{.opcode_field = Opcode::kScsiResponse,
                .flags = kFinalFlag,
                .status = std::to_underlying(response.status),
                .task_tag = command.tag};
  const bool is_read = (command.transport_flags & kReadFlag) != 0;
  const uint64_t expected_size = is_read || response.data.empty() ? command.expected_size : 0;
  if (transfer_size != expected_size) {
    header.flags |= transfer_size > expected_size ? kOverflowFlag : kUnderflowFlag;
    header.residual_count =
        std::max(transfer_size, expected_size) - std::min(transfer_size, expected_size);
  }
  const ByteSpan data = response.data.first(std::min(response.data.size(), expected_size));
  if (!data.empty()) {
    send_data_in(header, data);
  } else if (response.status == scsi::StatusCode::kCheckCondition) {
    connection_.send_status(header, build_sense_segment(response).get_bytes());
  } else {
    connection_.send_status(header);
  }
}

void Session::send_data_in(const Header& status_header, ByteSpan data) {
  const SessionParameters& parameters = connection_.get_parameters();
  Header header{.opcode_field = Opcode::kDataIn,
                .task_tag = status_header.task_tag,
                .transfer_tag = kReservedTag};
  while (true) {
    const size_t burst_rest =
        parameters.max_burst_size - (header.buffer_offset % parameters.max_burst_size);
    const size_t size = std::min<size_t>(burst_rest, parameters.max_sent_segment_size);
    if (data.size() <= size) break;
    header.flags = size == burst_rest ? kFinalFlag : 0;
    connection_.send_pdu(header, data.first(size));
    data = data.subspan(size);
    header.buffer_offset += size;
    ++header.data_number;
  }
  header.flags = status_header.flags | kStatusFlag;
  header.status = status_header.status;
  header.residual_count = status_header.residual_count;
  connection_.send_status(header, data);
}

bool Session::can_submit() const { return !connection_.is_closed() && host_.can_submit(); }

void Session::submit_request(uint32_t task_tag, const HostRequest& request, RequestPayload payload,
                             PoolSession::ReplyCallback on_reply) {
  if (!can_start(request)) {
    on_reply(make_error(ErrorCode::kNotOwner, "the host has no pool session"));
    return;
  }
  std::optional<LateWriteGuard::Write> write;
  if (is_block_change(request.opcode)) {
    write = host_.guard.record_write(path_, request);
    request_other_acknowledgements();
  }
  if (request.opcode == HostOpcode::kChangePersistentReservation) {
    write = host_.guard.require_confirmation(path_, request);
  }
  if (!write || host_.guard.can_start(*write)) {
    start_request(task_tag, request, std::move(payload), std::move(on_reply));
    return;
  }
  get_account().add_transfer(get_request_bytes(request));
  payload.retain();
  host_.guard.hold_write(*write, [this, task_tag, request, data = std::move(payload),
                                  on_reply = std::move(on_reply)](Status status) mutable {
    if (status && !can_start(request))
      status = make_error(ErrorCode::kNotOwner, "the session has ended");
    if (status) {
      start_request(task_tag, request, std::move(data), std::move(on_reply));
    } else {
      on_reply(forward_error(status));
    }
    get_account().remove_transfer(get_request_bytes(request));
  });
}

bool Session::can_start(const HostRequest& request) const {
  return can_submit() || (is_persistent_reservation_request(request.opcode) &&
                          !connection_.is_closed() && !connection_.get_portal().port.is_serving() &&
                          connection_.get_portal().port.is_partner_serving());
}

void Session::start_request(uint32_t task_tag, const HostRequest& request, RequestPayload payload,
                            PoolSession::ReplyCallback on_reply) {
  if (is_block_change(request.opcode)) {
    auto end_write = [this, write = path_.begin_write(request),
                      on_reply = std::move(on_reply)](const Result<ByteSpan>& result) mutable {
      path_.end_write(write);
      on_reply(result);
    };
    on_reply = std::move(end_write);
  }
  if (can_submit()) {
    host_.pool_session->submit_request(request, std::move(payload), &get_account(),
                                       std::move(on_reply),
                                       [this, task_tag](const SessionRequestId& id) {
                                         tracked_requests_[task_tag].push_back(id);
                                       });
    return;
  }
  auto command = parse_message<proto::PersistentReservationCommand>(payload.get_bytes()).value();
  command.set_credential_id(host_.principal.credential_id);
  // An owner of an earlier release refuses a field that it does not know.
  if (connection_.get_portal().port.has_feature(Feature::kStrictFences)) {
    command.set_peer_address(host_.peer_address);
  }
  relay_request(request.opcode, view_as_bytes(command.SerializeAsString()), std::move(on_reply));
}

void Session::relay_request(HostOpcode opcode, ByteSpan payload,
                            PoolSession::ReplyCallback on_reply) {
  if (partner_requests_.size() == kMaxPartnerRequestCount) {
    on_reply(make_error(ErrorCode::kUnavailable, "the session has {} relayed requests",
                        kMaxPartnerRequestCount));
    return;
  }
  const Portal& portal = connection_.get_portal();
  const auto entry = partner_requests_.emplace(partner_requests_.end());
  entry->emplace(
      portal.runtime, portal.link_network,
      get_link_endpoint(portal.pool, 1 - portal.controller_index), HostRequest{.opcode = opcode},
      payload,
      [this, entry, on_reply = std::move(on_reply)](const Result<ByteSpan>& result) mutable {
        partner_requests_.erase(entry);
        on_reply(result);
        get_account().update_output();
      });
}

void Session::cancel_requests() {
  path_.fail_writes({ErrorCode::kCancelled, "a task of the session was aborted"});
  if (host_.pool_session) host_.pool_session->cancel_requests(get_account());
}

void Session::send_ping() {
  if (ping_probe_) return;
  ping_count_ = (ping_count_ + 1) % kReservedTag;
  ping_probe_ = {ping_count_, host_.guard.get_time()};
  connection_.send_ping(ping_count_);
}

void Session::request_other_acknowledgements() const {
  for (Session* session : host_.sessions) {
    if (session != this && !session->undelivered_replies_.empty()) session->send_ping();
  }
}

void Session::handle_ping_reply(uint32_t transfer_tag) {
  if (!ping_probe_ || ping_probe_->number != transfer_tag) return;
  path_.confirm(ping_probe_->time);
  ping_probe_.reset();
}

void Session::handle_acknowledgement(uint32_t status_number) {
  std::vector<SessionRequestId> delivered_ids;
  while (!undelivered_replies_.empty() &&
         is_before(undelivered_replies_.front().first, status_number)) {
    delivered_ids.push_back(undelivered_replies_.front().second);
    undelivered_replies_.pop_front();
  }
  if (!delivered_ids.empty()) connection_.get_portal().port.report_delivery(delivered_ids);
  if (!status_probe_ || !is_before(status_probe_->number, status_number)) return;
  path_.confirm(status_probe_->time);
  status_probe_.reset();
}

}  // namespace pairstore::iscsi
