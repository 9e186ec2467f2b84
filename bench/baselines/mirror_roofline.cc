// Upper bound for the mirrored write path: client -> owner -> partner -> owner -> client over
// loopback TCP, one thread each. Each server receives 4 KiB records straight into its journal
// memory. There is no index, checksum or checkpoint.
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <string_view>
#include <thread>
#include <vector>

namespace {

constexpr size_t kRecordSize = 4096 + 64;
constexpr size_t kJournalSize = kRecordSize * 32768;
constexpr size_t kMaxBatchSize = kRecordSize * 32;
constexpr int kMaxQueueDepth = 4096;
constexpr int kNoSocket = -1;

using Acknowledgements = std::array<char, kMaxQueueDepth>;  // One byte per record.

void check_call(bool is_successful, const char* operation) {
  if (is_successful) return;
  perror(operation);
  _exit(1);
}

std::array<int, 2> create_tcp_socket_pair() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int connector = socket(AF_INET, SOCK_STREAM, 0);
  check_call(bind(listener, generic_address, size) == 0 && listen(listener, 1) == 0 &&
                 getsockname(listener, generic_address, &size) == 0 &&
                 connect(connector, generic_address, size) == 0,
             "connect on loopback");
  const std::array sockets{connector, accept(listener, nullptr, nullptr)};
  const int enabled = 1;
  for (const int fd : sockets) {
    check_call(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0,
               "setsockopt");
  }
  close(listener);
  return sockets;
}

void send_all(int fd, const char* data, size_t size) {
  check_call(size == 0 || send(fd, data, size, MSG_NOSIGNAL) == static_cast<ssize_t>(size), "send");
}

size_t receive_some(int fd, char* data, size_t capacity) {
  const ssize_t size = read(fd, data, capacity);
  check_call(size > 0, "read");
  return size;
}

// partner_fd is kNoSocket in the partner itself.
[[noreturn]] void run_server(std::vector<char> journal, int upstream_fd, int partner_fd,
                             int poll_timeout_ms) {
  Acknowledgements acknowledgements{};
  std::array<pollfd, 2> fds{{{upstream_fd, POLLIN, 0}, {partner_fd, POLLIN, 0}}};
  for (size_t offset = 0;;) {
    poll(fds.data(), fds.size(), poll_timeout_ms);
    if (fds[0].revents != 0) {
      const size_t size = receive_some(upstream_fd, &journal[offset],
                                       std::min(kMaxBatchSize, kJournalSize - offset));
      if (partner_fd != kNoSocket) {
        send_all(partner_fd, &journal[offset], size);
      } else {
        send_all(upstream_fd, acknowledgements.data(), (offset % kRecordSize + size) / kRecordSize);
      }
      offset = (offset + size) % kJournalSize;
    }
    if (fds[1].revents != 0) {
      send_all(upstream_fd, acknowledgements.data(),
               receive_some(partner_fd, acknowledgements.data(), acknowledgements.size()));
    }
  }
}

// Returns the latency of each write in microseconds.
std::vector<float> run_client(int fd, size_t queue_depth, int seconds, int poll_timeout_ms) {
  using Clock = std::chrono::steady_clock;
  const std::vector<char> payload(kRecordSize * queue_depth, 'x');
  std::deque<Clock::time_point> send_times;
  std::vector<float> latencies;
  Acknowledgements acknowledgements{};
  const auto deadline = Clock::now() + std::chrono::seconds(seconds);
  while (Clock::now() < deadline || latencies.empty()) {
    const size_t send_count = queue_depth - send_times.size();
    send_times.insert(send_times.end(), send_count, Clock::now());
    send_all(fd, payload.data(), send_count * kRecordSize);
    pollfd descriptor{fd, POLLIN, 0};
    if (poll(&descriptor, 1, poll_timeout_ms) == 0) continue;
    size_t reply_count = receive_some(fd, acknowledgements.data(), acknowledgements.size());
    for (const auto now = Clock::now(); reply_count > 0; --reply_count, send_times.pop_front()) {
      latencies.push_back(
          std::chrono::duration<float, std::micro>(now - send_times.front()).count());
    }
  }
  return latencies;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string_view mode = argc == 4 ? argv[1] : "";
  const int queue_depth = argc == 4 ? std::atoi(argv[2]) : 0;
  const int seconds = argc == 4 ? std::atoi(argv[3]) : 0;
  if ((mode != "polling" && mode != "blocking") || queue_depth < 1 ||
      queue_depth > kMaxQueueDepth || seconds < 1) {
    fmt::print(stderr, "usage: mirror_roofline polling|blocking QUEUE_DEPTH(1-{}) SECONDS\n",
               kMaxQueueDepth);
    return 2;
  }
  const int timeout_ms = mode == "polling" ? 0 : -1;
  const std::array host_link = create_tcp_socket_pair();
  const std::array pair_link = create_tcp_socket_pair();
  const std::vector<char> journal(kJournalSize);
  std::thread(run_server, journal, pair_link[1], kNoSocket, timeout_ms).detach();
  std::thread(run_server, journal, host_link[1], pair_link[0], timeout_ms).detach();

  std::vector<float> latencies = run_client(host_link[0], queue_depth, seconds, timeout_ms);
  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  fmt::print("{{\"per_second\": {}, \"p50_us\": {:.1f}, \"p99_us\": {:.1f}}}\n", count / seconds,
             latencies[count / 2], latencies[count * 99 / 100]);
  return 0;
}
