// Sends arbitrary host requests to the owner of a mirrored pool, and then kills it. Its partner
// must serve the same volumes and the same data.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seed_commands.h"
#include "protocol/endpoints.h"
#include "protocol/host_protocol.h"

namespace pairstore::fuzz {
namespace {

constexpr uint64_t kComparedBytes = 32 * kKiB;

// Returns each volume's name, size and first kComparedBytes.
std::string read_pool_contents(FuzzCluster& cluster) {
  const auto client = create_pool_client(cluster.get_runtime(), FuzzCluster::get_pool());
  const proto::QueryResult query_result = cluster.run_task(client->query_volumes("")).value();
  std::string contents;
  for (const proto::VolumeInfo& volume : query_result.volumes()) {
    Bytes data(std::min(volume.size_bytes(), kComparedBytes));
    std::optional<Status> status;
    client->read(volume.id(), 0, data, [&status](const Status& result) { status = result; });
    cluster.run_until([&status] { return status.has_value(); });
    PAIRSTORE_CHECK(status->has_value());
    contents += fmt::format("{} {} {}\n", volume.name(), volume.size_bytes(), view_as_text(data));
  }
  return contents;
}

ClientId open_session(FuzzCluster& cluster) {
  const auto client = create_pool_client(cluster.get_runtime(), FuzzCluster::get_pool());
  PAIRSTORE_CHECK(cluster.run_task(client->open_session()));
  return client->get_statistics().client_id;
}

void send_requests(FuzzCluster& cluster, std::span<const ByteSpan> messages) {
  const ClientId client_id = open_session(cluster);
  Runtime& runtime = cluster.get_runtime();
  const auto connection = open_connection(
      runtime, runtime, get_controller_endpoint(FuzzCluster::get_pool(), 0), Service::kHost);
  connection->set_callbacks(
      {.on_frame = [](FrameType, ByteSpan) {}, .on_close = [](const Error&) {}});
  cluster.deliver_messages(messages, [&](ByteSpan message) {
    auto request = consume_struct<HostRequest>(message);
    // A client_id of 0 in the input selects the open session.
    if (request && request->opcode != HostOpcode::kOpenSession) request->client_id ^= client_id;
    connection->send_frame(FrameType::kHostRequest,
                           {request ? view_struct_bytes(*request) : ByteSpan(), message});
  });
}

}  // namespace

void run_target(std::span<const ByteSpan> messages) {
  FuzzCluster cluster;
  cluster.start_pair();
  send_requests(cluster, messages);
  const std::string owner_contents = read_pool_contents(cluster);
  cluster.kill_owner();
  PAIRSTORE_CHECK(read_pool_contents(cluster) == owner_contents);
}

std::vector<Seed> make_seeds() {
  uint64_t sequence_number = 0;
  const auto make_request = [&](HostOpcode opcode, uint32_t length, std::string_view payload = {}) {
    return make_message(HostRequest{.sequence_number = ++sequence_number,
                                    .first_unanswered = 1,
                                    .offset = kBlockSize - kSectorSize,
                                    .length = length,
                                    .volume_id = FuzzCluster::kVolumeId,
                                    .opcode = opcode},
                        payload);
  };
  const Bytes write_request = make_request(HostOpcode::kWrite, kKiB, std::string(kKiB, 'w'));
  Seed commands{write_request};
  for (const proto::Command& command : make_seed_commands()) {
    commands.push_back(make_request(HostOpcode::kCommand, 0, command.SerializeAsString()));
  }
  proto::OpenSession session;
  session.set_instance_name("host");
  session.set_incarnation(1);
  return {
      commands,
      {write_request, write_request, make_request(HostOpcode::kRead, 8 * kKiB),
       make_request(HostOpcode::kZero, 8 * kKiB),
       make_request(HostOpcode::kMapAllocation, 64 * kKiB)},
      {make_request(HostOpcode::kOpenSession, 0, session.SerializeAsString()),
       make_request(HostOpcode::kQuery, 0), make_request(HostOpcode::kKeepalive, 0)},
  };
}

}  // namespace pairstore::fuzz
