// Measures the CPU time that sending and receiving one message takes. Both ends of the loopback
// connections share one event loop, which thus never polls or sleeps.
#include <absl/strings/numbers.h>
#include <sys/resource.h>

#include <filesystem>
#include <list>

#include "config/private_file.h"
#include "runtime/condition.h"
#include "runtime/linux/uring_runtime.h"
#include "runtime/tls/certificates.h"

namespace pairstore {
namespace {

constexpr size_t kHeaderSize = 16;

struct Options {
  bool has_tls = false;
  uint32_t port = 0;
  size_t connection_count = 0;
  size_t queue_depth = 0;
  size_t body_size = 0;
  uint32_t duration_seconds = 0;
};

[[noreturn]] void exit_with_error(const Error& error) {
  fmt::print(stderr, "stream_benchmark: {}\n", error.message);
  std::_Exit(1);
}

// Sends back each complete message.
class EchoPeer final : public StreamHandler {
 public:
  EchoPeer(std::unique_ptr<Stream> stream, size_t message_size, uint64_t& message_count)
      : stream_(std::move(stream)), message_size_(message_size), message_count_(message_count) {
    stream_->set_handler(*this);
  }

  void send_message(ByteSpan message) {
    stream_->send(std::array{message.first(kHeaderSize), message.subspan(kHeaderSize)});
  }

 private:
  size_t handle_data(ByteSpan data) override {
    size_t offset = 0;
    for (; offset + message_size_ <= data.size(); offset += message_size_) {
      send_message(data.subspan(offset, message_size_));
      ++message_count_;
    }
    return offset;
  }

  void handle_close(const Error& error) override { exit_with_error(error); }

  std::unique_ptr<Stream> stream_;
  size_t message_size_;
  uint64_t& message_count_;
};

std::shared_ptr<TlsOptions> create_certificate_files(const std::string& directory) {
  const CertifiedKey authority = create_authority();
  const CertifiedKey node = issue_certificate(authority, {"node"}, std::chrono::years(1)).value();
  auto tls = std::make_shared<TlsOptions>("node", authority.encode_certificate(),
                                          directory + "/node.crt", directory + "/node.key");
  PAIRSTORE_CHECK(write_private_file(tls->certificate_path, node.encode_certificate()) &&
                  write_private_file(tls->key_path, node.encode_key()));
  return tls;
}

double compute_nanoseconds_between(const timeval& start, const timeval& end) {
  return (1e9 * (end.tv_sec - start.tv_sec)) + (1e3 * (end.tv_usec - start.tv_usec));
}

void run_benchmark(const Options& options) {
  const auto runtime = UringRuntime::create().value();
  const Bytes message(kHeaderSize + options.body_size);
  uint64_t message_count = 0;
  std::list<EchoPeer> peers;
  std::string directory = std::filesystem::temp_directory_path() / "stream-benchmark-XXXXXX";
  PAIRSTORE_CHECK(mkdtemp(directory.data()) != nullptr);
  const Address address{"127.0.0.1", static_cast<uint16_t>(options.port),
                        options.has_tls ? create_certificate_files(directory) : nullptr};
  const auto listener = runtime->listen(address, [&](std::unique_ptr<Stream> stream) {
    peers.emplace_back(std::move(stream), message.size(), message_count);
  });
  std::filesystem::remove_all(directory);
  if (!listener) exit_with_error(listener.error());
  while (peers.size() < options.connection_count) {
    EchoPeer& client = peers.emplace_back(runtime->connect(address), message.size(), message_count);
    for (size_t index = 0; index < options.queue_depth; ++index) client.send_message(message);
  }

  runtime->run_task(sleep_for(*runtime, std::chrono::milliseconds(200)));
  message_count = 0;
  rusage start{};
  rusage end{};
  getrusage(RUSAGE_SELF, &start);
  runtime->run_task(sleep_for(*runtime, std::chrono::seconds(options.duration_seconds)));
  getrusage(RUSAGE_SELF, &end);
  if (message_count == 0) exit_with_error({ErrorCode::kTimeout, "no message was received"});
  fmt::print("user_ns_per_message={:.0f} kernel_ns_per_message={:.0f}\n",
             compute_nanoseconds_between(start.ru_utime, end.ru_utime) / message_count,
             compute_nanoseconds_between(start.ru_stime, end.ru_stime) / message_count);
}

std::optional<Options> parse_options(std::span<char*> arguments) {
  const auto parse_number = [](const char* text, size_t max_value, auto& value) {
    return absl::SimpleAtoi(text, &value) && value > 0 && value <= max_value;
  };
  if (arguments.size() != 7) return std::nullopt;
  const std::string_view transport = arguments[1];
  Options options{.has_tls = transport == "tls"};
  const bool is_valid = (options.has_tls || transport == "plaintext") &&
                        parse_number(arguments[2], 65535, options.port) &&
                        parse_number(arguments[3], 256, options.connection_count) &&
                        parse_number(arguments[4], 1024, options.queue_depth) &&
                        parse_number(arguments[5], 4 * kMiB, options.body_size) &&
                        parse_number(arguments[6], 600, options.duration_seconds);
  return is_valid ? std::optional(options) : std::nullopt;
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {
  const auto options = pairstore::parse_options(std::span(argv, argc));
  if (!options) {
    std::fputs(
        "usage: stream_benchmark tls|plaintext PORT CONNECTIONS QUEUE_DEPTH BODY_BYTES SECONDS\n",
        stderr);
    return 2;
  }
  pairstore::run_benchmark(*options);
}
