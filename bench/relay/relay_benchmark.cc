// Measures the transport's share of a mirrored write: client, owner and partner each run an event
// loop on a thread, and relay records over loopback connections with no storage logic.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <thread>

#include "protocol/connection.h"
#include "runtime/condition.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

constexpr size_t kJournalSize = 128 * kMiB;

struct Options {
  uint32_t port = 0;
  size_t queue_depth = 0;
  size_t record_size = 0;
  uint32_t duration_seconds = 0;
};

[[noreturn]] void exit_with_error(const Error& error) {
  fmt::print(stderr, "relay_benchmark: {}\n", error.message);
  std::_Exit(1);
}

template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) exit_with_error(result.error());
  return std::move(*result);
}

Endpoint make_endpoint(uint32_t port) {
  return {{"127.0.0.1", static_cast<uint16_t>(port)}, "node", "pool", "secret"};
}

std::unique_ptr<Connection> connect_to_server(Runtime& runtime, uint32_t port,
                                              Callback<FrameType, ByteSpan> on_ack) {
  auto connection = open_connection(runtime, runtime, make_endpoint(port), Service::kMirror);
  connection->set_callbacks({.on_frame = std::move(on_ack), .on_close = exit_with_error});
  return connection;
}

// Copies each record into a journal, and then forwards it to its partner or acknowledges it.
class RelayServer {
 public:
  RelayServer(uint32_t port, std::optional<uint32_t> partner_port) {
    if (partner_port) {
      partner_ =
          connect_to_server(*runtime_, *partner_port, [this](FrameType, ByteSpan) { send_ack(); });
    }
    listener_ = get_value_or_exit(
        listen_for_connections(*runtime_, *runtime_, make_endpoint(port),
                               std::bind_front(&RelayServer::accept_client, this)));
    thread_ = std::jthread([this] { runtime_->run(); });
  }

  void stop_serving() {
    runtime_->stop();
    thread_.join();
  }

 private:
  void accept_client(Service /*service*/, std::unique_ptr<Connection> connection) {
    client_ = std::move(connection);
    client_->set_callbacks({.on_frame = std::bind_front(&RelayServer::handle_record, this),
                            .on_close = exit_with_error});
  }

  void handle_record(FrameType type, ByteSpan record) {
    if (journal_offset_ + record.size() > kJournalSize) journal_offset_ = 0;
    std::memcpy(&journal_[journal_offset_], record.data(), record.size());
    journal_offset_ += record.size();
    if (partner_) {
      partner_->send_frame(type, {record});
    } else {
      send_ack();
    }
  }

  void send_ack() { client_->send_frame(FrameType::kMirrorAck, {}); }

  std::unique_ptr<UringRuntime> runtime_ = get_value_or_exit(UringRuntime::create());
  Bytes journal_ = Bytes(kJournalSize);
  size_t journal_offset_ = 0;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> client_;
  std::unique_ptr<Connection> partner_;
  std::jthread thread_;
};

void print_results(const Options& options, std::vector<Duration> latencies, double cpu_seconds) {
  if (latencies.empty()) exit_with_error({ErrorCode::kTimeout, "no record was acknowledged"});
  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  fmt::print("writes_per_s={} p50_us={:.0f} p99_us={:.0f} cpu_s_per_million={:.1f}\n",
             count / options.duration_seconds, to_milliseconds(latencies[count / 2]) * 1e3,
             to_milliseconds(latencies[count * 99 / 100]) * 1e3, cpu_seconds * 1e6 / count);
}

void run_benchmark(const Options& options) {
  RelayServer partner(options.port + 1, std::nullopt);
  RelayServer owner(options.port, options.port + 1);
  const auto runtime = get_value_or_exit(UringRuntime::create());
  const Bytes record(options.record_size);
  std::deque<TimePoint> send_times;
  std::vector<Duration> latencies;
  std::unique_ptr<Connection> connection;
  const auto send_record = [&] {
    send_times.push_back(runtime->get_time());
    connection->send_frame(FrameType::kMirrorAppend, {record});
  };
  connection = connect_to_server(*runtime, options.port, [&](FrameType, ByteSpan) {
    latencies.push_back(runtime->get_time() - send_times.front());
    send_times.pop_front();
    send_record();
  });

  const std::clock_t cpu_start = std::clock();
  while (send_times.size() < options.queue_depth) send_record();
  runtime->run_task(sleep_for(*runtime, std::chrono::seconds(options.duration_seconds)));
  const double cpu_seconds = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  owner.stop_serving();
  partner.stop_serving();
  print_results(options, std::move(latencies), cpu_seconds);
}

std::optional<Options> parse_options(std::span<char*> arguments) {
  const auto parse_number = [](const char* text, size_t max_value, auto& value) {
    return absl::SimpleAtoi(text, &value) && value > 0 && value <= max_value;
  };
  Options options;
  const bool is_valid = arguments.size() == 5 && parse_number(arguments[1], 65534, options.port) &&
                        parse_number(arguments[2], 1024, options.queue_depth) &&
                        parse_number(arguments[3], kMaxFrameBodySize, options.record_size) &&
                        parse_number(arguments[4], 600, options.duration_seconds);
  return is_valid ? std::optional(options) : std::nullopt;
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {
  const auto options = pairstore::parse_options(std::span(argv, argc));
  if (!options) {
    std::fputs("usage: relay_benchmark PORT QUEUE_DEPTH RECORD_BYTES SECONDS\n", stderr);
    return 2;
  }
  pairstore::run_benchmark(*options);
}
