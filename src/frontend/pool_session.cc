#include "frontend/pool_session.h"

#include "protocol/frame.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

constexpr Duration kMaxReadDelay = std::chrono::seconds(1);

bool needs_ready_session(HostOpcode opcode) {
  return opcode != HostOpcode::kRead && opcode != HostOpcode::kMapAllocation &&
         opcode != HostOpcode::kConfirmState;
}

}  // namespace

PoolSession::PoolSession(Options options)
    : options_(std::move(options)), channel_(open_channel()) {}

std::unique_ptr<RequestChannel> PoolSession::open_channel() {
  return options_.port.open_channel(
      options_.principal, HostKind::kStock,
      [this](const HostRequest& request, const Result<ByteSpan>& result, Lsn /*committed_lsn*/) {
        handle_reply(request, result);
      });
}

RequestChannel& PoolSession::get_channel(const MemoryAccount* account) {
  if (account == nullptr) return *channel_;
  std::unique_ptr<RequestChannel>& channel = channels_by_account_[account];
  if (!channel) channel = open_channel();
  return *channel;
}

void PoolSession::open() {
  // The channel does not accept a request while it sends a reply.
  step_timer_ = options_.clock.create_timer(
      [this] { client_id_ == 0 ? request_session() : fence_earlier_sessions(); });
  release_timer_ = options_.clock.create_timer([this] { release_held_requests(); });
  delay_timer_ = options_.clock.create_timer([this] {
    is_open_delayed_ = !is_ready_;
    if (is_open_delayed_) options_.on_change();
  });
  delay_timer_->start(kMaxReadDelay);
  request_session();
}

void PoolSession::request_session() {
  proto::OpenSession request;
  request.set_instance_name(options_.instance_name);
  request.set_incarnation(options_.incarnation);
  if (options_.identity) *request.mutable_identity() = encode_writer_identity(*options_.identity);
  if (!options_.peer_address.empty()) request.set_peer_address(options_.peer_address);
  auto on_reply = [this](const Result<ByteSpan>& grant) {
    if (grant) {
      client_id_ = parse_message<proto::SessionGrant>(*grant).value().client_id();
    } else if (grant.error().code == ErrorCode::kInvalidArgument && options_.identity) {
      options_.identity.reset();  // The pool is below feature level 3.
    } else {
      if (grant.error().code != ErrorCode::kNotOwner) options_.on_failure(grant.error());
      return;
    }
    step_timer_->start(Duration::zero());
  };
  submit_request({.opcode = HostOpcode::kOpenSession}, view_as_bytes(request.SerializeAsString()),
                 /*account=*/nullptr, std::move(on_reply));
}

void PoolSession::fence_earlier_sessions() {
  proto::Command command;
  command.mutable_fence_earlier_sessions();
  submit_message(HostOpcode::kCommand, command, [this](ByteSpan /*reply*/) {
    is_ready_ = true;
    if (!held_requests_.empty()) release_timer_->start(Duration::zero());
    options_.on_change();
  });
}

void PoolSession::cancel_requests() {
  channel_->cancel_requests();
  for (const auto& [account, channel] : channels_by_account_) channel->cancel_requests();
  cancel_held_requests(/*account=*/nullptr);
}

void PoolSession::cancel_requests(const MemoryAccount& account) {
  get_channel(&account).cancel_requests();
  cancel_held_requests(&account);
}

void PoolSession::cancel_held_requests(const MemoryAccount* account) {
  for (HeldRequest& held : held_requests_) {
    held.is_cancelled |= account == nullptr || held.account == account;
  }
  if (!held_requests_.empty()) release_timer_->start(Duration::zero());
}

void PoolSession::release_held_requests() {
  for (auto entry = held_requests_.begin(); entry != held_requests_.end();) {
    if (!entry->is_cancelled && !is_ready_) {
      ++entry;
      continue;
    }
    HeldRequest held = std::move(*entry);
    entry = held_requests_.erase(entry);
    if (held.is_cancelled) {
      handle_reply(held.request, make_error(ErrorCode::kCancelled, "the request was cancelled"));
    } else {
      send_request(held.request, std::move(held.payload), held.account);
    }
    held.account->remove_held_request(get_request_bytes(held.request));
  }
}

void PoolSession::remove_account(const MemoryAccount& account) {
  held_requests_.remove_if(
      [&account](const HeldRequest& held) { return held.account == &account; });
  if (const auto entry = channels_by_account_.extract(&account)) entry.mapped()->cancel_requests();
  absl::erase_if(pending_requests_,
                 [&account](const auto& request) { return request.second.account == &account; });
}

void PoolSession::close(bool is_final) {
  cancel_requests();
  if (client_id_ == 0) return;
  proto::Command command;
  command.mutable_close_session()->set_keeps_claims(true);
  command.mutable_close_session()->set_is_final(is_final);
  submit_message(HostOpcode::kCommand, command, [](ByteSpan /*reply*/) {});
}

void PoolSession::postpone_expiry() {
  channel_->submit_request({.client_id = client_id_, .opcode = HostOpcode::kKeepalive}, ByteSpan());
}

void PoolSession::confirm_partner_path() {
  if (!is_ready_ || !options_.identity) return;
  const CredentialId credential_id = options_.principal.credential_id;
  // The machine name of a stock writer is its protocol.
  const std::string& protocol = options_.identity->machine_name;
  StockPath path = options_.port.find_partner_path(credential_id, protocol);
  const bool is_same_boot = path.boot_id == options_.identity->boot_id;
  if (is_same_boot) path.logout_id = 0;
  if (path.boot_id == 0 || path == confirmed_partner_path_ ||
      (!is_same_boot && !options_.port.has_feature(Feature::kStrictFences))) {
    return;
  }
  confirmed_partner_path_ = path;
  proto::Command command;
  auto& confirmation = *command.mutable_access()->mutable_confirm_partner_path();
  if (!is_same_boot) {
    confirmation.set_boot_id(path.boot_id);
    confirmation.set_logout_id(
        options_.port.find_logout_id(credential_id, protocol, options_.identity->boot_id));
    confirmation.set_partner_logout_id(path.logout_id);
  }
  submit_request({.opcode = HostOpcode::kCommand}, view_as_bytes(command.SerializeAsString()),
                 /*account=*/nullptr, [this](const Result<ByteSpan>& result) {
                   if (!result) confirmed_partner_path_ = {};
                 });
}

void PoolSession::submit_request(HostRequest request, RequestPayload payload,
                                 MemoryAccount* account, ReplyCallback on_reply,
                                 TrackingCallback on_tracked_reply) {
  // Nothing is resent, so the pool needs to keep no result, and no request waits for an older one.
  request.first_unanswered = request.sequence_number = next_sequence_number_++;
  PAIRSTORE_CHECK(validate_host_request(request, payload.get_bytes()));
  pending_requests_[request.sequence_number] = {.account = account,
                                                .on_reply = std::move(on_reply),
                                                .on_tracked_reply = std::move(on_tracked_reply)};
  if (account != nullptr) account->add_request(get_request_bytes(request));
  if (account != nullptr && needs_ready_session(request.opcode) &&
      (!is_ready_ || !held_requests_.empty())) {
    account->add_held_request(get_request_bytes(request));
    payload.retain();
    held_requests_.push_back({request, std::move(payload), account});
  } else {
    send_request(request, std::move(payload), account);
  }
}

void PoolSession::send_request(HostRequest request, RequestPayload payload,
                               MemoryAccount* account) {
  request.client_id = client_id_;
  RequestChannel& channel = get_channel(account);
  if (account != nullptr) channel.set_thread_index(account->get_thread_index());
  if (channel.submit_request(request, std::move(payload)) && account != nullptr) {
    pending_requests_.at(request.sequence_number).is_limited = true;
    account->remove_request(get_request_bytes(request));
  }
}

void PoolSession::handle_reply(const HostRequest& request, const Result<ByteSpan>& result) {
  auto entry = pending_requests_.extract(request.sequence_number);
  auto& [account, is_limited, on_reply, on_tracked_reply] = entry.mapped();
  if (const SessionRequestId id{request.client_id, request.sequence_number};
      on_tracked_reply && options_.port.awaits_delivery(id)) {
    on_tracked_reply(id);
  }
  if (!result && (result.error().code == ErrorCode::kFenced ||
                  result.error().code == ErrorCode::kSessionExpired)) {
    options_.on_failure(result.error());
  } else {
    on_reply(result);
  }
  if (account == nullptr) return;
  is_limited ? account->add_limited_reply() : account->remove_request(get_request_bytes(request));
}

void PoolSession::abort_requests() {
  cancel_requests();  // An isolated owner still has them.
  for (const HeldRequest& held : std::exchange(held_requests_, {})) {
    held.account->remove_held_request(get_request_bytes(held.request));
  }
  const Result<ByteSpan> result = make_error(ErrorCode::kNotOwner, "the epoch has ended");
  for (auto& [sequence_number, request] : pending_requests_) request.on_reply(result);
}

void PoolSession::submit_message(HostOpcode opcode, const google::protobuf::MessageLite& message,
                                 Callback<ByteSpan> on_success) {
  auto on_reply = [this,
                   on_success = std::move(on_success)](const Result<ByteSpan>& result) mutable {
    if (result) {
      on_success(*result);
    } else if (result.error().code != ErrorCode::kNotOwner) {
      options_.on_failure(result.error());
    }
  };
  submit_request({.opcode = opcode}, view_as_bytes(message.SerializeAsString()),
                 /*account=*/nullptr, std::move(on_reply));
}

}  // namespace pairstore
