#include "telemetry/http/http_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <latch>

#include "runtime/periodic_timer.h"
#include "unit/runtime/linux/runtime_fixture.h"
#include "unit/stream_peer.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

constexpr size_t kConnectionLimit = 8;
constexpr size_t kLargeResponseSize = 16 * kMiB;

class HttpServerTest : public RuntimeFixture {
 protected:
  void start_server(Duration transfer_timeout = 1h) {
    while (!server_) {
      address_.port = 40000 + (runtime_->generate_random() % 20000);
      server_ =
          start_http_server(
              address_, {.max_connection_count = kConnectionLimit,
                         .max_body_size = 10,
                         .transfer_timeout = transfer_timeout,
                         .handle_request = std::bind_front(&HttpServerTest::handle_request, this)})
              .value_or(nullptr);
    }
  }

  HttpResponse handle_request(const HttpRequest& request) {
    if (request.error) return {.status = request.error->status};
    if (request.path == "/large") return {.body = std::string(kLargeResponseSize, 'x')};
    if (request.path == "/blocking") {
      runtime_->post([this] { is_handler_blocked_ = true; });
      handler_release_.wait();
    }
    return {.body = fmt::format("{} {} {} {} {}", request.client_host, request.path, request.query,
                                request.get_header("Name"), request.body)};
  }

  StreamPeer& send_request(std::string_view text) {
    StreamPeer& client = clients_.emplace_back();
    client.attach_stream(runtime_->connect(address_));
    client.send_text(text);
    return client;
  }

  std::string read_response(const StreamPeer& client) {
    EXPECT_TRUE(run_until([&client] { return client.close_error.has_value(); }));
    return client.received;
  }

  Address address_{"127.0.0.1"};
  bool is_handler_blocked_ = false;
  std::latch handler_release_{1};
  std::deque<StreamPeer> clients_;
  std::unique_ptr<HttpServer> server_;
};

TEST_F(HttpServerTest, AssemblesARequestFromItsParts) {
  start_server();
  StreamPeer& client = send_request(
      "POST /a?b=c HTTP/1.1\r\nNAME: d\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\nbo");
  ASSERT_TRUE(run_until([&] { return client.received == "HTTP/1.1 100 Continue\r\n\r\n"; }));
  client.send_text("dy");
  EXPECT_THAT(read_response(client), EndsWith("\r\n\r\n127.0.0.1 /a b=c d body"));
  EXPECT_THAT(read_response(send_request("HEAD / HTTP/1.0\r\n\r\n")), EndsWith("\r\n\r\n"));
}

TEST_F(HttpServerTest, RefusesInvalidInputWithoutWaitingForItsEnd) {
  start_server();
  const std::vector<std::string> headers(5000, "a: b\r\n");
  const std::map<std::string, int> expected_statuses{
      {"GET /" + std::string(16 * kKiB, 'a'), 431},
      {"GET / HTTP/1.1\r\na: " + std::string(kMiB, 'b'), 431},
      {fmt::format("GET / HTTP/1.1\r\n{}", fmt::join(headers, "")), 431},
      {"POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n", 413},
      {"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", 400},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", 411},
      {"\x16\x03\x01", 400}};
  std::map<const StreamPeer*, int> statuses;
  for (const auto& [text, status] : expected_statuses) statuses[&send_request(text)] = status;
  for (const auto& [client, status] : statuses) {
    EXPECT_THAT(read_response(*client), StartsWith(fmt::format("HTTP/1.1 {} ", status)));
  }
}

TEST_F(HttpServerTest, SlowClientsDelayNoOtherClient) {
  start_server();
  StreamPeer& slow_reader = send_request("GET /large HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return !slow_reader.received.empty(); }));
  slow_reader.stream->set_reading_paused(true);
  EXPECT_THAT(read_response(send_request("GET / HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 200"));
  slow_reader.stream->set_reading_paused(false);
  EXPECT_GT(read_response(slow_reader).size(), kLargeResponseSize);

  for (size_t count = 0; count < 4 * kConnectionLimit; ++count) send_request("GET / HT");
  EXPECT_THAT(read_response(send_request("GET / HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, TimeoutCoversTheWholeRequest) {
  start_server(100ms);
  StreamPeer& client = send_request("GET /");
  const PeriodicTimer sender(*runtime_, 10ms, [&client] { client.send_text("a"); });
  EXPECT_EQ(read_response(client), "");
}

TEST_F(HttpServerTest, ConnectionLimitSparesARunningRequest) {
  start_server();
  const StreamPeer& client = send_request("GET /blocking HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(run_until([this] { return is_handler_blocked_; }));
  for (size_t count = 0; count < kConnectionLimit; ++count) send_request("GET");
  EXPECT_EQ(read_response(clients_[1]), "");
  handler_release_.count_down();
  EXPECT_THAT(read_response(client), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace pairstore
