// Sends arbitrary bytes to an NBD gateway in front of a running pool. Afterwards the gateway must
// still accept a connection, and its session with the pool must still work.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/raw_peer.h"
#include "host/nbd/nbd_protocol.h"
#include "host/nbd/nbd_server.h"

namespace pairstore::fuzz {
namespace {

Bytes make_option(nbd::Option option, std::string_view data = {}) {
  return make_message(
      nbd::OptionHeader{.option = option, .length = static_cast<uint32_t>(data.size())}, data);
}

Bytes make_info_option(nbd::Option option) {
  const std::string_view name = FuzzCluster::kVolumeName;
  Bytes data = make_message(nbd::BigEndian<uint32_t>(name.size()), name);
  append_bytes(data, view_struct_bytes(nbd::BigEndian<uint16_t>(1)));
  append_bytes(data, view_struct_bytes(nbd::BigEndian(nbd::InfoType::kBlockSize)));
  return make_option(option, view_as_text(data));
}

Bytes make_request(nbd::Command command, uint32_t length = 0) {
  return make_message(nbd::RequestHeader{.command = command, .length = length},
                      std::string(command == nbd::Command::kWrite ? length : 0, 'w'));
}

}  // namespace

void run_target(std::span<const ByteSpan> messages) {
  FuzzCluster cluster;
  cluster.start_pair();
  Runtime& runtime = cluster.get_runtime();
  const Address address = FuzzCluster::get_gateway_address();
  const auto client = create_pool_client(runtime, FuzzCluster::get_pool());
  const NbdExport volume{FuzzCluster::kVolumeName, FuzzCluster::kVolumeId, client.get()};
  const auto server = start_nbd_server(runtime, address, {volume}).value();

  std::optional<RawPeer> peer(runtime.connect(address));
  cluster.deliver_messages(messages, [&peer](ByteSpan message) { peer->send(message); });

  // A second client sends all messages at once, and disconnects with its requests in progress.
  peer.emplace(runtime.connect(address));
  cluster.run_until([&peer] { return peer->has_received_data(); });
  for (const ByteSpan message : messages) peer->send(message);
  peer.reset();

  RawPeer next_peer(runtime.connect(address));
  cluster.run_until([&next_peer] { return next_peer.has_received_data(); });
  PAIRSTORE_CHECK(cluster.run_task(client->query_volumes(volume.name)));
}

std::vector<Seed> make_seeds() {
  const Bytes flags = make_message(nbd::BigEndian<uint32_t>(nbd::kHandshakeFixedNewstyle));
  return {
      {flags, make_option(nbd::Option::kList), make_info_option(nbd::Option::kInfo),
       make_option(nbd::Option::kAbort)},
      {flags, make_option(nbd::Option::kExportName, FuzzCluster::kVolumeName),
       make_request(nbd::Command::kWrite, kSectorSize), make_request(nbd::Command::kFlush),
       make_request(nbd::Command::kRead, kBlockSize)},
      {flags, make_option(nbd::Option::kStructuredReply), make_info_option(nbd::Option::kGo),
       make_request(nbd::Command::kRead, kBlockSize), make_request(nbd::Command::kTrim, kBlockSize),
       make_request(nbd::Command::kWriteZeroes, kSectorSize),
       make_request(nbd::Command::kDisconnect)},
  };
}

}  // namespace pairstore::fuzz
