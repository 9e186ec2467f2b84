#include "daemon/portal/connection_resetter.h"

#include <arpa/inet.h>

#include <map>

namespace pairstore {
namespace {

constexpr Duration kResetTickInterval = std::chrono::milliseconds(1);
// The answers to one tick's ACKs must fit into a default socket buffer.
constexpr size_t kMaxAcksPerTick = 128;
constexpr size_t kMaxReceivedPacketsPerTick = 1024;
constexpr Duration kRoundInterval = std::chrono::milliseconds(100);
// A TCP window is smaller, so a sequence number in the window is outside it in the next round.
constexpr uint32_t kSequenceNumberStep = 1U << 30U;
constexpr uint32_t kHalfNumberSpace = 1U << 31U;

}  // namespace

ConnectionResetter::ConnectionResetter(Clock& clock, RawSockets sockets, Options options)
    : clock_(clock),
      sockets_(std::move(sockets)),
      options_(std::move(options)),
      open_connections_(options_.connections.begin(), options_.connections.end()),
      next_connection_index_(options_.connections.size()),
      tick_timer_(clock, kResetTickInterval, [this] { handle_tick(); }) {
  handle_tick();
}

ConnectionResetter::~ConnectionResetter() {
  sockets_.broadcast_arp_packet(
      encode_arp_announcement(options_.portal_address, options_.partner_mac_address));
}

void ConnectionResetter::handle_tick() {
  if (next_connection_index_ == options_.connections.size() &&
      clock_.get_time() >= next_round_time_) {
    sockets_.broadcast_arp_packet(
        encode_arp_announcement(options_.portal_address, options_.local_mac_address));
    next_connection_index_ = 0;
    next_round_time_ = clock_.get_time() + kRoundInterval;
    ++round_count_;
  }
  send_tickle_acks();
  answer_packets();
}

void ConnectionResetter::send_tickle_acks() {
  // A stateful firewall drops a segment if either number is ahead of the connection's. Each half of
  // the number space is tried with each half for the other number.
  const uint32_t sequence_number =
      (round_count_ / 4 % 2 * kSequenceNumberStep) + (round_count_ % 2 * kHalfNumberSpace);
  const uint32_t acknowledgement_number = round_count_ / 2 % 2 * kHalfNumberSpace;
  size_t sent_count = 0;
  while (next_connection_index_ < options_.connections.size() && sent_count < kMaxAcksPerTick) {
    const PortalConnection& connection = options_.connections[next_connection_index_++];
    if (!open_connections_.contains(connection)) continue;
    sockets_.send_ip_packet(
        connection.host_address,
        encode_tickle_ack(options_.portal_address, connection, htonl(sequence_number),
                          htonl(acknowledgement_number)));
    ++sent_count;
  }
}

void ConnectionResetter::answer_packets() {
  for (size_t count = 0; count < kMaxReceivedPacketsPerTick; ++count) {
    const std::optional<Bytes> packet = sockets_.receive_ip_packet();
    if (!packet) return;
    if (const auto reset = encode_reset(options_.portal_address, *packet)) {
      sockets_.send_ip_packet(reset->connection.host_address, reset->packet);
      open_connections_.erase(reset->connection);
    }
  }
}

void interleave_hosts(std::vector<PortalConnection>& connections) {
  std::ranges::sort(connections);
  std::map<std::pair<uint32_t, uint16_t>, size_t> counts;
  std::vector<std::pair<size_t, PortalConnection>> ranked;
  ranked.reserve(connections.size());
  for (const PortalConnection& connection : connections) {
    ranked.emplace_back(counts[{connection.host_address, connection.portal_port}]++, connection);
  }
  std::ranges::sort(ranked);
  std::ranges::transform(ranked, connections.begin(),
                         [](const auto& entry) { return entry.second; });
}

}  // namespace pairstore
