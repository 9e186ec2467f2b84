#include "runtime/linux/socket_sampler.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "runtime/linux/socket.h"
#include "runtime/linux/socket_state.h"

namespace pairstore {
namespace {

// Each costs two system calls, and together they must not delay the loop noticeably.
constexpr size_t kMaxSampledClientCount = 128;

bool read_counters(int descriptor, ConnectionSample& sample) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      get_socket_cookie(descriptor) != sample.id) {
    return false;
  }
  sample.acknowledged_bytes = info.tcpi_bytes_acked;
  sample.received_bytes = info.tcpi_bytes_received;
  sample.sent_segment_count = info.tcpi_data_segs_out;
  sample.lost_segment_count =
      info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
  sample.out_of_order_segment_count = info.tcpi_rcv_ooopack;
  sample.has_unacknowledged_segments = info.tcpi_unacked != 0;
  sample.round_trip_time = std::chrono::microseconds(info.tcpi_rtt);
  return true;
}

}  // namespace

void SocketSampler::add_connecting_socket(const FileDescriptor& socket,
                                          const Address& server_address) {
  sockets_[socket.get()] = {.id = get_socket_cookie(socket.get()),
                            .server_address = server_address};
}

void SocketSampler::add_accepted_socket(const FileDescriptor& socket,
                                        const Address& server_address) {
  SocketAddress peer;
  if (getpeername(socket.get(), peer.get(), &peer.size) != 0) return;
  sockets_[socket.get()] = {.id = get_socket_cookie(socket.get()),
                            .server_address = server_address,
                            .client_host = peer.format_host()};
}

std::vector<ConnectionSample> SocketSampler::sample_sockets() {
  std::vector<ConnectionSample> samples;
  size_t client_count = 0;
  std::erase_if(sockets_, [&](const auto& entry) {
    const bool is_accepted = !entry.second.client_host.empty();
    if (is_accepted && client_count == kMaxSampledClientCount) return false;
    ConnectionSample sample = entry.second;
    if (!read_counters(entry.first, sample)) return true;
    samples.push_back(std::move(sample));
    if (is_accepted) ++client_count;
    return false;
  });
  return samples;
}

}  // namespace pairstore
