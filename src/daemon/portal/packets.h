// The ARP and TCP packets of a portal takeover. Addresses, ports and sequence numbers are in
// network byte order.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace pairstore {

using MacAddress = std::array<uint8_t, 6>;

// A host's TCP connection to a portal address.
struct PortalConnection {
  uint32_t host_address = 0;
  uint16_t portal_port = 0;
  uint16_t host_port = 0;

  auto operator<=>(const PortalConnection&) const = default;
};
static_assert(FixedLayout<PortalConnection> && sizeof(PortalConnection) == 8);

struct ResetPacket {
  PortalConnection connection;
  Bytes packet;
};

// Returns a gratuitous ARP request, without its Ethernet header.
Bytes encode_arp_announcement(uint32_t ip_address, const MacAddress& mac_address);

// Returns an IPv4 packet that the host answers with an ACK, unless sequence_number happens to be in
// its window. That ACK reveals the only sequence number with which the host accepts a reset.
Bytes encode_tickle_ack(uint32_t portal_address, const PortalConnection& connection,
                        uint32_t sequence_number, uint32_t acknowledgement_number = 0);

// Returns the answer of a closed port to an IPv4 packet, which may be truncated after its TCP
// header. Returns nullopt for a reset, and for anything but a TCP segment to portal_address.
std::optional<ResetPacket> encode_reset(uint32_t portal_address, ByteSpan packet);

}  // namespace pairstore
