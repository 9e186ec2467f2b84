// Sends arbitrary bytes to an NVMe target, on a new connection and on both queues of an
// association. The host must not be able to change a volume that is not mapped to it.
#include "frontend/nvme/identifiers.h"
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/raw_peer.h"
#include "unit/frontend/nvme/initiator_queue.h"

namespace pairstore::fuzz {
namespace {

using nvme::Capsule;
using nvme::Opcode;
using nvme::PduType;

constexpr VolumeId kMappedVolumeId = FuzzCluster::kVolumeId + 1;

// The first byte of a message.
enum class Destination : uint8_t { kNewConnection, kAdminQueue, kIoQueue };

nvme::ConnectOptions make_connect_options(const std::string& host_name, uint16_t queue_id) {
  return {.host_nqn = "nqn." + host_name,
          .subsystem_nqn = nvme::get_subsystem_nqn(FuzzCluster::get_pool()),
          .queue_id = queue_id,
          .controller_id = 1};
}

void register_hosts(FuzzCluster& cluster, PoolClient& client) {
  proto::Command command;
  command.mutable_create_volume()->set_name("mapped");
  command.mutable_create_volume()->set_size_bytes(kMiB);
  PAIRSTORE_CHECK(cluster.run_task(client.execute_command(command)));
  command.mutable_access()->set_volume_name("mapped");
  proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
  for (const std::string name : {"plain", "chap"}) {
    host.set_name(name);
    host.set_version(1);
    host.set_credential_id(host.credential_id() + 1);
    host.set_nqn("nqn." + name);
    host.set_allows_nqn_alone(name == "plain");
    PAIRSTORE_CHECK(cluster.run_task(client.execute_command(command)));
  }
}

template <FixedLayout Header>
Bytes encode_pdu(Destination destination, PduType type, const Header& header, ByteSpan data = {}) {
  constexpr uint8_t kHeaderLength = sizeof(nvme::CommonHeader) + sizeof(Header);
  const nvme::CommonHeader common{
      .type = type,
      .header_length = kHeaderLength,
      .data_offset = kHeaderLength,
      .total_length = static_cast<uint32_t>(kHeaderLength + data.size())};
  Bytes message = make_message(destination);
  for (const ByteSpan part : {view_struct_bytes(common), view_struct_bytes(header), data})
    append_bytes(message, part);
  return message;
}

Seed make_seed(Destination destination, std::initializer_list<Capsule> capsules) {
  Seed seed;
  if (destination == Destination::kNewConnection) {
    seed.push_back(encode_pdu(destination, PduType::kInitializeRequest, nvme::InitializeHeader()));
  }
  for (const Capsule& capsule : capsules) {
    seed.push_back(encode_pdu(destination, PduType::kCommand, capsule.command, capsule.data));
  }
  return seed;
}

}  // namespace

void run_target(std::span<const ByteSpan> messages) {
  FuzzCluster cluster;
  cluster.start_pair();
  Runtime& runtime = cluster.get_runtime();
  const auto client = create_pool_client(runtime, FuzzCluster::get_pool());
  register_hosts(cluster, *client);

  const Address address = nvme::list_target_addresses(FuzzCluster::get_pool()).front();
  RawPeer new_connection(runtime.connect(address));
  nvme::InitiatorQueue admin_queue(runtime.connect(address), /*digests=*/0);
  nvme::InitiatorQueue io_queue(runtime.connect(address), /*digests=*/0);
  const auto execute_command = [&cluster](nvme::InitiatorQueue& queue, const Capsule& capsule) {
    const uint16_t id = queue.submit_command(capsule);
    cluster.run_until([&] { return queue.has_response(id); });
    PAIRSTORE_CHECK(queue.take_response(id).status == nvme::StatusCode::kSuccess);
  };
  execute_command(admin_queue, make_connect(make_connect_options("plain", 0)));
  execute_command(admin_queue, nvme::make_enable());
  execute_command(io_queue, make_connect(make_connect_options("plain", 1)));

  cluster.deliver_messages(messages, [&](ByteSpan message) {
    const auto destination = consume_struct<Destination>(message);
    if (destination == Destination::kNewConnection) {
      new_connection.send(message);
    } else {
      (destination == Destination::kAdminQueue ? admin_queue : io_queue).send_bytes(message);
    }
  });

  Bytes data(kBlockSize);
  std::optional<Status> status;
  client->read(FuzzCluster::kVolumeId, 0, data,
               [&status](const Status& result) { status = result; });
  cluster.run_until([&status] { return status.has_value(); });
  PAIRSTORE_CHECK(status.value());
  PAIRSTORE_CHECK(is_all_zero(data));
}

std::vector<Seed> make_seeds() {
  using enum Destination;
  const Bytes data(kKiB, std::byte{'w'});
  Capsule requested_write{nvme::make_write(kMappedVolumeId, 0, data).command};
  requested_write.command.sgl_type = nvme::kTransportSgl;
  Seed transfer = make_seed(kIoQueue, {requested_write});
  for (const uint32_t offset : {0U, 512U}) {
    transfer.push_back(encode_pdu(kIoQueue, PduType::kHostData,
                                  nvme::TransferHeader{.offset = offset, .length = 512},
                                  ByteSpan(data).first(512)));
  }
  const nvme::ChapReply reply{.public_value_size = 256};
  return {
      transfer,
      make_seed(kIoQueue, {nvme::make_write(kMappedVolumeId, 7, data),
                           nvme::make_write(FuzzCluster::kVolumeId, 0, data),
                           make_block_command(Opcode::kRead, kMappedVolumeId, 0, 8 * kKiB),
                           make_block_command(Opcode::kWriteZeroes, kMappedVolumeId, 0, kKiB),
                           nvme::make_deallocate(kMappedVolumeId,
                                                 {{.sector_count = 1}, {.sector_count = 9}})}),
      make_seed(kAdminQueue, {nvme::make_enable(),
                              nvme::make_enable_events(),
                              {{.opcode = Opcode::kAsyncEventRequest}},
                              make_identify(nvme::IdentifyType::kNamespace, kMappedVolumeId),
                              make_get_log(nvme::LogPage::kAna, 64)}),
      make_seed(kNewConnection, {make_connect(make_connect_options("plain", 2)),
                                 nvme::make_write(kMappedVolumeId, 0, data)}),
      make_seed(kNewConnection,
                {make_connect(make_connect_options("plain", 0)), nvme::make_enable()}),
      make_seed(kNewConnection,
                {nvme::make_connect({.subsystem_nqn = std::string(nvme::kDiscoveryNqn)}),
                 nvme::make_enable(), make_get_log(nvme::LogPage::kDiscovery, kBlockSize)}),
      make_seed(kNewConnection,
                {make_connect(make_connect_options("chap", 0)),
                 make_negotiate(nvme::DhGroup::kFfdhe2048), nvme::make_authentication_receive(),
                 nvme::make_authentication_send({.type = nvme::ChapMessageType::kReply},
                                                {view_struct_bytes(reply), data}),
                 nvme::make_authentication_receive()}),
  };
}

}  // namespace pairstore::fuzz
