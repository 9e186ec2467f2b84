#include "frontend/native/relay_service.h"

#include "base/test_hooks.h"
#include "frontend/native/peer_address.h"
#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

constexpr size_t kMaxQueuedBytes = kMiB + kMaxHostFrameBodySize;

}  // namespace

RelayService::RelayService(Clock& clock, const Settings::Detection& settings, MemoryBudget& budget)
    : budget_(budget), tick_timer_(clock, settings.heartbeat_interval, [this, &settings] {
        for (Relay& relay : relays_) relay.inactivity.add_tick(settings.heartbeat_interval);
        relays_.remove_if([&](const Relay& relay) {
          return relay.inactivity.has_exceeded(settings.host_timeout);
        });
      }) {}

void RelayService::add_relay(std::unique_ptr<Connection> host, std::unique_ptr<Connection> partner,
                             ConnectionSlot slot) {
  record_probe("relay.opened");
  relays_.push_front(
      {.host = std::move(host), .partner = std::move(partner), .slot = std::move(slot)});
  const auto relay = relays_.begin();
  forward_frames(relay, *relay->host, *relay->partner, relay->request_account,
                 relay->reply_account);
  forward_frames(relay, *relay->partner, *relay->host, relay->reply_account,
                 relay->request_account);
}

void RelayService::forward_frames(std::list<Relay>::iterator relay, Connection& source,
                                  Connection& destination, std::unique_ptr<MemoryAccount>& account,
                                  std::unique_ptr<MemoryAccount>& reverse_account) {
  account = std::make_unique<MemoryAccount>(
      budget_,
      MemoryAccount::Options{
          .peer_host = relay->host->get_peer_host(),
          .get_output_bytes = [&destination] { return destination.get_queued_bytes(); },
          .on_grant = [&source] { source.set_reading_paused(false); },
          .on_eviction = [relay](const Error& error) { relay->host->close_with_error(error); },
          .max_bytes = kMaxQueuedBytes});
  source.set_callbacks({
      .on_frame =
          [&source, &destination, &account](FrameType type, ByteSpan body) {
            ByteSpan payload = body;
            const auto request = consume_struct<HostRequest>(payload);
            const bool opens_session = type == FrameType::kHostRequest && request &&
                                       request->opcode == HostOpcode::kOpenSession &&
                                       payload.size() <= kMaxCommandSize;
            const std::string suffix =
                opens_session ? encode_peer_address(source.get_peer_host()) : "";
            destination.send_frame(type, {body, view_as_bytes(suffix)});
            account->update_output();
            account->release_reservation();
          },
      .on_close = [this, relay](const Error& /*error*/) { relays_.erase(relay); },
      .on_drain = [&reverse_account] { reverse_account->update_output(); },
      .admit_frame =
          [relay, &account](const FrameHeader& header, ByteSpan /*body*/) {
            relay->inactivity.record_activity();
            return account->try_reserve(sizeof(header) + header.body_size);
          },
  });
}

}  // namespace pairstore
