#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace pairstore {

// How long before its expiry a certificate is due for renewal.
inline constexpr std::chrono::days kCertificateRenewalPeriod(90);
inline constexpr std::string_view kCertificateAdvice =
    "run `pairstore certificates create` and copy the files to the node";

struct PreSharedKey {
  std::string key;  // For SHA-256.
  uint64_t id;      // See Stream::get_key_id().
};

// Called on any thread.
using PreSharedKeyFinder = std::function<std::optional<PreSharedKey>(std::string_view identity)>;

struct TlsOptions {
  std::string node_name;      // That the server's certificate must have.
  std::string authority_pem;  // The certificates that may have signed it.
  // Only for the server.
  std::string certificate_path;
  std::string key_path;
  // In place of the other members, for a server whose clients send first. Each client then chooses
  // between plaintext and TLS with a pre-shared key.
  PreSharedKeyFinder find_pre_shared_key;
};

// A TCP endpoint, or a Unix socket whose path is host if port is 0.
struct Address {
  std::string host;
  uint16_t port = 0;
  std::shared_ptr<const TlsOptions> tls;  // Null for plaintext. Not compared.
  std::string unresolved_host;  // What resolve_host_name() has replaced, if any. Not compared.

  [[nodiscard]] std::string to_string() const {
    if (port == 0) return host;
    return host.contains(':') ? fmt::format("[{}]:{}", host, port)
                              : fmt::format("{}:{}", host, port);
  }
  auto operator<=>(const Address& other) const {
    return std::tie(host, port) <=> std::tie(other.host, other.port);
  }
  bool operator==(const Address& other) const { return std::is_eq(*this <=> other); }
};

// Called from the event loop only, never from inside a Stream method. Each method may destroy the
// Stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // data is all received bytes that have not been consumed, valid until the call returns. Returns
  // how many it consumed. The rest is presented again when more arrives or reading is resumed.
  virtual size_t handle_data(ByteSpan data) = 0;
  // get_queued_bytes() has dropped to zero.
  virtual void handle_drain() {}
  // The connection attempt failed or the connection ended. No call follows.
  virtual void handle_close(const Error& error) = 0;
};

// An ordered byte stream. Destroying it closes it, after one non-blocking attempt to send the
// queued bytes.
class Stream {
 public:
  virtual ~Stream() = default;

  // Must be called before control returns to the event loop.
  virtual void set_handler(StreamHandler& handler) = 0;
  // Sends the concatenation of parts, which need not outlive the call. Never blocks or fails: the
  // caller bounds the queue through get_queued_bytes().
  virtual void send(std::span<const ByteSpan> parts) = 0;
  [[nodiscard]] virtual size_t get_queued_bytes() const = 0;
  // At least the number of sent bytes that the peer's kernel has not acknowledged, if it is known.
  [[nodiscard]] virtual std::optional<size_t> find_unacknowledged_bytes() const {
    return std::nullopt;
  }
  virtual void set_reading_paused(bool is_paused) = 0;
  // True as soon as the peer of a plaintext Unix socket has closed it, although its input and the
  // call of handle_close() may still be pending. Other streams may always return false.
  [[nodiscard]] virtual bool is_closed_by_peer() const { return false; }
  // The IP address of the other end, or an empty string if it is unknown.
  [[nodiscard]] virtual std::string get_peer_host() const { return {}; }
  // The ID of the pre-shared key that the client has proved, if any. Final once data has arrived.
  [[nodiscard]] virtual std::optional<uint64_t> get_key_id() const { return std::nullopt; }
};

// A Stream above another, which Runtime::release_stream() removes.
class StreamDecorator : public Stream {
 public:
  // Returns null if the stream cannot continue without this object.
  virtual std::unique_ptr<Stream>* find_inner_stream() = 0;
};

// An established connection that belongs to no event loop, and so may be passed to another thread.
// Destroying it closes it. See Runtime::release_stream().
class PortableStream {
 public:
  virtual ~PortableStream() = default;
};

// Destroying a Listener stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Exchanges datagrams with one peer. They may be lost or reordered. No method blocks, and the
// socket belongs to no event loop, so it may be passed to another thread.
class DatagramSocket {
 public:
  static constexpr size_t kMaxDatagramSize = 512;

  virtual ~DatagramSocket() = default;

  virtual void send_datagram(ByteSpan datagram) = 0;
  // Returns nullopt if none has arrived.
  virtual std::optional<Bytes> receive_datagram() = 0;
  // Returns -1 if the socket is not the kernel's.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }
};

class Network {
 public:
  virtual ~Network() = default;

  // Returns at once. Bytes sent before the connection is established are queued.
  virtual std::unique_ptr<Stream> connect(const Address& address) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address,
                                                   Callback<std::unique_ptr<Stream>> on_accept) = 0;
  // Blocks while it resolves host names.
  virtual Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(
      const Address& /*local_address*/, const Address& /*peer_address*/) {
    return make_error(ErrorCode::kUnavailable, "this network does not carry datagrams");
  }
  // Calls on_readable from this loop while a datagram waits in socket, which must outlive the
  // result and have no other watcher. Returns null if the socket cannot be watched.
  virtual std::unique_ptr<Listener> watch_datagram_socket(DatagramSocket& /*socket*/,
                                                          Callback<> /*on_readable*/) {
    return nullptr;
  }
  // The input that the streams have received and that their handlers are not ready for.
  [[nodiscard]] virtual uint64_t get_read_ahead_bytes() const { return 0; }
};

}  // namespace pairstore
