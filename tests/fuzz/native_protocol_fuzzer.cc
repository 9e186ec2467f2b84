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

std::vector<proto::MoveQuery> make_move_queries() {
  std::vector<proto::MoveQuery> queries;
  const auto add_query = [&queries]() -> proto::MoveQuery& {
    proto::MoveQuery& query = queries.emplace_back();
    query.set_move_id(kSeedMoveId);
    query.set_round(kSeedMoveRound);
    return query;
  };
  add_query().mutable_list_moves();
  queries.back().set_required_checkpoint_offset(1);
  add_query().set_locate_volume_id(FuzzCluster::kVolumeId);
  add_query().mutable_list_items();
  // The round's temporary snapshot has the next volume ID.
  add_query().mutable_find_changes()->set_item_id(FuzzCluster::kVolumeId + 1);
  add_query().mutable_read_write_log()->set_hold_milliseconds(1);
  add_query().mutable_report_progress()->set_copied_bytes(1);
  add_query().set_list_images(0);
  return queries;
}

// Numbers the requests of the seeds.
class SeedFactory {
 public:
  Bytes make_request(HostOpcode opcode, uint32_t length, std::string_view payload = {},
                     uint32_t flags = 0) {
    return make_message(HostRequest{.sequence_number = ++sequence_number_,
                                    .first_unanswered = 1,
                                    .offset = kBlockSize - kSectorSize,
                                    .length = length,
                                    .volume_id = FuzzCluster::kVolumeId,
                                    .opcode = opcode,
                                    .flags = flags},
                        payload);
  }

  void append_commands(Seed& seed, std::span<const proto::Command> commands) {
    for (const proto::Command& command : commands) {
      seed.push_back(make_request(HostOpcode::kCommand, 0, command.SerializeAsString()));
    }
  }

  // Limits the volume to one request per second, and then sends more than that.
  Seed make_deferral_seed() {
    proto::Command command;
    command.mutable_set_volume_limits()->set_name(FuzzCluster::kVolumeName);
    command.mutable_set_volume_limits()->mutable_limits()->set_requests_per_second(1);
    Seed seed;
    append_commands(seed, {&command, 1});
    for (int index = 0; index < 4; ++index) {
      seed.push_back(make_request(HostOpcode::kRead, kKiB, {}, kAcceptsDeferralFlag));
      seed.push_back(make_request(HostOpcode::kZero, kKiB, {}, kAcceptsDeferralFlag));
    }
    return seed;
  }

  Seed make_move_query_seed() {
    Seed seed;
    append_commands(seed, make_export_commands());
    for (const proto::MoveQuery& query : make_move_queries()) {
      seed.push_back(make_request(HostOpcode::kMoveQuery, 0, query.SerializeAsString()));
    }
    return seed;
  }

 private:
  uint64_t sequence_number_ = 0;
};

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
  SeedFactory factory;
  const Bytes write_request =
      factory.make_request(HostOpcode::kWrite, kKiB, std::string(kKiB, 'w'));
  proto::OpenSession session;
  session.set_instance_name("host");
  session.set_incarnation(1);
  session.set_origin("machine:/socket");
  session.set_can_resume_writes(true);
  proto::Query page_query;
  page_query.set_first_name(FuzzCluster::kVolumeName);
  std::vector<Seed> seeds{
      {write_request, write_request, factory.make_request(HostOpcode::kRead, 8 * kKiB),
       factory.make_request(HostOpcode::kZero, 8 * kKiB),
       factory.make_request(HostOpcode::kMapAllocation, 64 * kKiB)},
      {factory.make_request(HostOpcode::kOpenSession, 0, session.SerializeAsString()),
       factory.make_request(HostOpcode::kQuery, 0),
       factory.make_request(HostOpcode::kQuery, 0, page_query.SerializeAsString()),
       factory.make_request(HostOpcode::kKeepalive, 0)},
      factory.make_deferral_seed(),
      factory.make_move_query_seed(),
  };
  for (const std::vector<proto::Command>& commands : make_command_sequences()) {
    factory.append_commands(seeds.emplace_back(Seed{write_request}), commands);
  }
  return seeds;
}

}  // namespace pairstore::fuzz
