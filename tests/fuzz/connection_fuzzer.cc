// Sends arbitrary bytes to a listener and to a connecting client, neither of which may authenticate
// the sender, and then into an authenticated connection, to reach the frame parser.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/raw_peer.h"
#include "protocol/endpoints.h"
#include "protocol/handshake.h"

namespace pairstore::fuzz {
namespace {

// Exposes the stream beneath a Connection.
struct RecordingNetwork final : Network {
  explicit RecordingNetwork(Network& network) : inner(network) {}

  std::unique_ptr<Stream> connect(const Address& address) override {
    auto stream = inner.connect(address);
    last_stream = stream.get();
    return stream;
  }
  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           Callback<std::unique_ptr<Stream>> on_accept) override {
    return inner.listen(address, std::move(on_accept));
  }

  Network& inner;
  Stream* last_stream = nullptr;
};

void send_to_listener(FuzzCluster& cluster, std::span<const ByteSpan> messages) {
  Runtime& runtime = cluster.get_runtime();
  const Endpoint endpoint = get_shelf_endpoint(FuzzCluster::get_pool(), 0);
  bool is_authenticated = false;
  const auto listener = listen_for_connections(runtime, runtime, endpoint, [&](Service, auto) {
                          is_authenticated = true;
                        }).value();
  RawPeer peer(runtime.connect(endpoint.address));
  cluster.deliver_messages(messages, [&peer](ByteSpan message) { peer.send(message); });
  PAIRSTORE_CHECK(!is_authenticated);
}

void send_to_client(FuzzCluster& cluster, std::span<const ByteSpan> messages) {
  Runtime& runtime = cluster.get_runtime();
  const Endpoint endpoint = get_shelf_endpoint(FuzzCluster::get_pool(), 1);
  std::optional<RawPeer> peer;
  const auto listener =
      runtime.listen(endpoint.address, [&peer](auto stream) { peer.emplace(std::move(stream)); });
  bool is_authenticated = false;
  const auto client = open_connection(runtime, runtime, endpoint, Service::kShelf);
  client->set_callbacks({.on_frame = [&](FrameType, ByteSpan) { is_authenticated = true; },
                         .on_close = [](const Error&) {}});
  cluster.run_until([&peer] { return peer.has_value(); });
  cluster.deliver_messages(messages, [&peer](ByteSpan message) { peer->send(message); });
  PAIRSTORE_CHECK(!is_authenticated);
}

void send_after_handshake(FuzzCluster& cluster, std::span<const ByteSpan> messages) {
  Runtime& runtime = cluster.get_runtime();
  const Endpoint endpoint = get_shelf_endpoint(FuzzCluster::get_pool(), 2);
  std::unique_ptr<Connection> server;
  const auto accept_and_echo = [&server](Service, std::unique_ptr<Connection> connection) {
    server = std::move(connection);
    server->set_callbacks(
        {.on_frame = [&server](FrameType type, ByteSpan body) { server->send_frame(type, {body}); },
         .on_close = [](const Error&) {}});
  };
  const auto listener = listen_for_connections(runtime, runtime, endpoint, accept_and_echo);
  RecordingNetwork network(runtime);
  const auto client = open_connection(runtime, network, endpoint, Service::kShelf);
  client->set_callbacks({.on_frame = [](FrameType, ByteSpan) {},
                         .on_close = [&network](const Error&) { network.last_stream = nullptr; }});
  cluster.run_until([&server] { return server != nullptr; });
  cluster.deliver_messages(messages, [&network](ByteSpan message) {
    if (network.last_stream != nullptr) network.last_stream->send(std::span(&message, 1));
  });
}

Bytes make_frame(FrameType type, std::string_view body) {
  return make_message(FrameHeader{static_cast<uint32_t>(body.size()), type}, body);
}

}  // namespace

void run_target(std::span<const ByteSpan> messages) {
  FuzzCluster cluster;
  send_to_listener(cluster, messages);
  send_to_client(cluster, messages);
  send_after_handshake(cluster, messages);
}

std::vector<Seed> make_seeds() {
  FuzzCluster cluster;
  const Endpoint endpoint = get_shelf_endpoint(FuzzCluster::get_pool(), 0);
  const auto hello = Handshake(cluster.get_runtime(), endpoint).start_as_client(Service::kShelf);
  const auto challenge =
      Handshake(cluster.get_runtime(), endpoint).handle_frame(hello.type, hello.body).value();
  const std::string wrong_proof(32, 'p');
  return {
      {make_frame(kHelloFrame, view_as_text(hello.body)),
       make_frame(kClientProofFrame, wrong_proof), make_frame(FrameType::kShelfRequest, "body")},
      {make_frame(kChallengeFrame, view_as_text(challenge->body)),
       make_frame(kServerProofFrame, wrong_proof), make_frame(FrameType::kShelfReply, "body")},
      {make_frame(FrameType::kShelfRequest, "body"), make_frame(FrameType::kShelfRequest, ""),
       make_frame(kErrorFrame, "\x08message")},
  };
}

}  // namespace pairstore::fuzz
