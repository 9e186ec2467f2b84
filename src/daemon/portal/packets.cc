#include "daemon/portal/packets.h"

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <net/if_arp.h>

namespace pairstore {
namespace {

constexpr uint8_t kSynFlag = 0x02;
constexpr uint8_t kResetFlag = 0x04;
constexpr uint8_t kAckFlag = 0x10;
constexpr uint16_t kFragmentOffsetMask = 0x1fff;

struct Ipv4Header {
  uint8_t version_and_size = 0x45;
  uint8_t service_type = 0;
  uint16_t total_size = 0;
  uint16_t id = 0;
  uint16_t fragment = 0;
  uint8_t time_to_live = 64;
  uint8_t protocol = IPPROTO_TCP;
  uint16_t checksum = 0;  // The kernel sets it.
  uint32_t source = 0;
  uint32_t destination = 0;
};

struct TcpHeader {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t sequence_number = 0;
  uint32_t acknowledgement_number = 0;
  uint8_t data_offset = 0x50;
  uint8_t flags = 0;
  uint16_t window = 0;
  uint16_t checksum = 0;
  uint16_t urgent_pointer = 0;
};

// RFC 1071. The result has the byte order of the input, whose size must be even.
uint16_t compute_internet_checksum(ByteSpan input) {
  uint32_t sum = 0;
  while (const auto word = consume_struct<uint16_t>(input)) sum += *word;
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16U);
  return static_cast<uint16_t>(~sum);
}

Bytes encode_tcp_segment(uint32_t portal_address, const PortalConnection& connection,
                         TcpHeader tcp) {
  const Ipv4Header ip{.total_size = htons(sizeof(Ipv4Header) + sizeof(TcpHeader)),
                      .source = portal_address,
                      .destination = connection.host_address};
  tcp.source_port = connection.portal_port;
  tcp.destination_port = connection.host_port;
  const std::array<uint32_t, 3> pseudo_header{ip.source, ip.destination,
                                              htonl(IPPROTO_TCP << 16U | sizeof(TcpHeader))};
  tcp.checksum = compute_internet_checksum(
      concatenate_bytes(std::array{view_struct_bytes(pseudo_header), view_struct_bytes(tcp)}));
  return concatenate_bytes(std::array{view_struct_bytes(ip), view_struct_bytes(tcp)});
}

}  // namespace

Bytes encode_arp_announcement(uint32_t ip_address, const MacAddress& mac_address) {
  const arphdr header{.ar_hrd = htons(ARPHRD_ETHER),
                      .ar_pro = htons(ETHERTYPE_IP),
                      .ar_hln = sizeof(mac_address),
                      .ar_pln = sizeof(ip_address),
                      .ar_op = htons(ARPOP_REQUEST)};
  const MacAddress target_mac_address{};
  return concatenate_bytes(std::array{
      view_struct_bytes(header), view_struct_bytes(mac_address), view_struct_bytes(ip_address),
      view_struct_bytes(target_mac_address), view_struct_bytes(ip_address)});
}

Bytes encode_tickle_ack(uint32_t portal_address, const PortalConnection& connection,
                        uint32_t sequence_number, uint32_t acknowledgement_number) {
  return encode_tcp_segment(portal_address, connection,
                            {.sequence_number = sequence_number,
                             .acknowledgement_number = acknowledgement_number,
                             .flags = kAckFlag,
                             .window = UINT16_MAX});
}

std::optional<ResetPacket> encode_reset(uint32_t portal_address, ByteSpan packet) {
  ByteSpan input = packet;
  const auto ip = consume_struct<Ipv4Header>(input);
  if (!ip || ip->version_and_size >> 4U != 4 || ip->protocol != IPPROTO_TCP ||
      ip->destination != portal_address || (ntohs(ip->fragment) & kFragmentOffsetMask) != 0) {
    return std::nullopt;
  }
  const size_t ip_header_size = (ip->version_and_size & 0xfU) * sizeof(uint32_t);
  if (ip_header_size < sizeof(Ipv4Header) || ip_header_size > packet.size()) return std::nullopt;
  input = packet.subspan(ip_header_size);
  const auto tcp = consume_struct<TcpHeader>(input);
  if (!tcp || (tcp->flags & kResetFlag) != 0 || (tcp->flags & (kSynFlag | kAckFlag)) == 0) {
    return std::nullopt;
  }
  const PortalConnection connection{ip->source, tcp->destination_port, tcp->source_port};
  const TcpHeader reset =
      (tcp->flags & kAckFlag) != 0
          ? TcpHeader{.sequence_number = tcp->acknowledgement_number, .flags = kResetFlag}
          : TcpHeader{.acknowledgement_number = htonl(ntohl(tcp->sequence_number) + 1),
                      .flags = kResetFlag | kAckFlag};
  return ResetPacket{connection, encode_tcp_segment(portal_address, connection, reset)};
}

}  // namespace pairstore
