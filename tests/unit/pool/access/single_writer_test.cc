// The rules of feature level 5, in docs/security.md#one-writer and docs/hosts.md#resent-writes.
#include "protocol/writer_change_count.h"
#include "runtime/condition.h"
#include "unit/pool/access/access_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;

class SingleWriterTest : public AccessFixture {
 protected:
  using Client = std::unique_ptr<PoolClient>;

  // An empty socket_path gives a library process. All run in one boot.
  Client start_writer(const PoolLocator& pool, const std::string& socket_path) {
    const WriterIdentity identity{
        .machine_name = "one", .machine_id = 2, .boot_id = 3, .socket_path = socket_path};
    return create_pool_client(
        cluster_.get_runtime(), pool,
        {.instance_name = socket_path.empty() ? "" : socket_path + ":" + kVolumeName,
         .identity = identity});
  }
  Client start_writer(const std::string& socket_path) {
    return start_writer(get_pool_as(alpha_), socket_path);
  }

  ErrorCode start_gateway(PoolClient& client, bool is_new_socket = false,
                          bool allows_duplicate_writes = false) {
    proto::Command command;
    auto& attachment = *command.mutable_access()->mutable_attach_volume();
    attachment.set_volume_id(kVolumeId);
    attachment.mutable_gateway_start()->set_is_new_socket(is_new_socket);
    attachment.mutable_gateway_start()->set_allows_duplicate_writes(allows_duplicate_writes);
    return get_code(cluster_.run_task(client.execute_command(command)));
  }

  ErrorCode attach_until_decided(PoolClient& client) {
    ErrorCode code = kClaimPending;
    while ((code = get_code(attach_volume(client))) == kClaimPending) {
      std::ignore = cluster_.run_task(wait_for(std::chrono::milliseconds(500)));
    }
    return code;
  }

  Task<Status> wait_for(Duration duration) {
    co_await sleep_for(cluster_.get_runtime(), duration);
    co_return Status();
  }

  uint32_t query_generation(const proto::HostRecord& host) {
    const Client client = connect_as(host);
    const auto result = cluster_.run_task(client->query_volumes(kVolumeName));
    return get_claim_generation(result.value().volumes(0).writer_change_count());
  }

  ErrorCode set_shared(bool is_shared) {
    return get_code(
        administer([&](auto& command) { command.mutable_access()->set_is_shared(is_shared); }));
  }

  ErrorCode map_with_option(const proto::HostRecord& host, bool allows_duplicate_writes) {
    return get_code(administer([&](proto::Command& command) {
      auto& mapping = *command.mutable_access()->mutable_map_volume();
      *mapping.mutable_host() = host;
      mapping.set_allows_duplicate_writes(allows_duplicate_writes);
    }));
  }
};

TEST_F(SingleWriterTest, OnlyLibraryProcessesWriteBesideEachOther) {
  for (const auto& [first_path, second_path] :
       {std::pair("/a", "/b"), std::pair("/a", ""), std::pair("", "/a"), std::pair("", "")}) {
    SCOPED_TRACE(fmt::format("'{}' and '{}'", first_path, second_path));
    const Client first = start_writer(first_path);
    const Client second = start_writer(second_path);
    ASSERT_EQ(write_sector(*first), kOk);
    const ErrorCode expected =
        std::string_view(first_path) == second_path ? kOk : kReservationConflict;
    EXPECT_EQ(attach_until_decided(*second), expected);
    EXPECT_EQ(write_sector(*second), expected);
    EXPECT_EQ(read_sector(*second), kOk);
    EXPECT_EQ(write_sector(*first), kOk);
    EXPECT_TRUE(detach_client(*first));
    EXPECT_EQ(write_sector(*second), kOk);
    EXPECT_TRUE(detach_client(*second));
  }
}

TEST_F(SingleWriterTest, AGatewayReplacesSilentLibraryProcessesButNotTheReverse) {
  EXPECT_EQ(write_sector(*start_writer("")), kOk);
  Client gateway = start_writer("/a");
  EXPECT_EQ(attach_until_decided(*gateway), kOk);
  EXPECT_EQ(write_sector(*gateway), kOk);
  gateway.reset();
  std::ignore = cluster_.run_task(wait_for(std::chrono::minutes(1)));
  EXPECT_EQ(attach_until_decided(*start_writer("")), kReservationConflict);
  EXPECT_EQ(start_gateway(*start_writer("/a")), kOk);
}

TEST_F(SingleWriterTest, AForcedAttachFencesEachKindOfRival) {
  for (const auto& [first_path, second_path] :
       {std::pair("/a", "/b"), std::pair("/c", ""), std::pair("", "/d")}) {
    const Client first = start_writer(first_path);
    ASSERT_EQ(write_sector(*first), kOk);
    const uint32_t generation = query_generation(alpha_);
    const Client second = start_writer(second_path);
    ASSERT_TRUE(attach_volume(*second, /*is_forced=*/true));
    EXPECT_GT(query_generation(alpha_), generation);
    EXPECT_EQ(write_sector(*second), kOk);
    EXPECT_TRUE(detach_client(*second));
    EXPECT_EQ(write_sector(*first), kReservationConflict);
  }
}

TEST_F(SingleWriterTest, TheGenerationRisesForEveryWriterButTheRestartedGateway) {
  const auto run_writer = [this](const std::string& socket_path, bool is_new_socket = false) {
    const uint32_t generation = query_generation(alpha_);
    const Client client = start_writer(socket_path);
    if (!socket_path.empty()) {
      EXPECT_EQ(start_gateway(*client, is_new_socket), kOk);
    }
    EXPECT_EQ(write_sector(*client), kOk);
    EXPECT_TRUE(detach_client(*client));
    return query_generation(alpha_) > generation;
  };
  EXPECT_TRUE(run_writer("/a"));
  EXPECT_FALSE(run_writer("/a"));
  EXPECT_TRUE(run_writer("/a", /*is_new_socket=*/true));
  EXPECT_TRUE(run_writer("/b"));
  EXPECT_TRUE(run_writer(""));
  EXPECT_TRUE(run_writer("/b"));

  // A writer of the shared volume counts once it is unshared again.
  ASSERT_EQ(set_shared(true), kOk);
  EXPECT_FALSE(run_writer(""));
  ASSERT_EQ(set_shared(false), kOk);
  EXPECT_TRUE(run_writer("/b"));
}

TEST_F(SingleWriterTest, AStartFencesOnlyTheOlderSessionsOfItsGateway) {
  const auto open_unnamed_session = [this] {
    const WriterIdentity identity{
        .machine_name = "one", .machine_id = 2, .boot_id = 3, .socket_path = "/a"};
    Client client =
        create_pool_client(cluster_.get_runtime(), get_pool_as(alpha_), {.identity = identity});
    EXPECT_EQ(write_sector(*client), kOk);
    return client;
  };
  const std::array clients{open_unnamed_session(), open_unnamed_session(), open_unnamed_session()};
  proto::Command command;
  auto& attachment = *command.mutable_access()->mutable_attach_volume();
  attachment.set_volume_id(kVolumeId);
  attachment.mutable_gateway_start()->set_fences_predecessor(true);
  EXPECT_TRUE(cluster_.run_task(clients[1]->execute_command(command)));
  EXPECT_EQ(write_sector(*clients[0]), kReservationConflict);
  EXPECT_EQ(write_sector(*clients[2]), kOk);
  EXPECT_TRUE(cluster_.run_task(clients[2]->execute_command(command)));
  EXPECT_FALSE(cluster_.run_task(clients[1]->execute_command(command)));
  EXPECT_TRUE(detach_client(*clients[2]));
  EXPECT_EQ(write_sector(*connect_as(beta_)), kOk);
}

TEST_F(SingleWriterTest, UnsharingSparesEverySessionOfTheGatewayThatWritesFirst) {
  ASSERT_EQ(map_with_option(alpha_, /*allows_duplicate_writes=*/true), kOk);
  ASSERT_EQ(set_shared(true), kOk);
  const Client library = start_writer("");
  const WriterIdentity identity{
      .machine_name = "one", .machine_id = 2, .boot_id = 3, .socket_path = "/a"};
  std::array<Client, 2> threads;
  for (Client& client : threads) {
    client =
        create_pool_client(cluster_.get_runtime(), get_pool_as(alpha_), {.identity = identity});
    ASSERT_EQ(write_sector(*client), kOk);
  }
  ASSERT_EQ(write_sector(*library), kOk);
  ASSERT_EQ(set_shared(false), kOk);
  for (const Client& client : threads) EXPECT_EQ(write_sector(*client), kOk);
  EXPECT_EQ(write_sector(*library), kReservationConflict);
}

TEST_F(SingleWriterTest, AGatewayOfAHostNeedsTheOptionInItsMapping) {
  ASSERT_EQ(set_shared(true), kOk);
  EXPECT_EQ(write_sector(*start_writer("")), kOk);
  const Client gateway = start_writer("/a");
  EXPECT_EQ(start_gateway(*gateway, false, /*allows_duplicate_writes=*/true), kFailedPrecondition);
  EXPECT_EQ(get_code(attach_volume(*gateway)), kFailedPrecondition);
  EXPECT_EQ(write_sector(*gateway), kFailedPrecondition);
  ASSERT_EQ(map_with_option(alpha_, true), kOk);
  EXPECT_EQ(start_gateway(*gateway), kOk);
  EXPECT_EQ(map_with_option(alpha_, false), kFailedPrecondition);

  ASSERT_EQ(set_shared(false), kOk);
  EXPECT_EQ(map_with_option(alpha_, false), kOk);
  EXPECT_EQ(set_shared(true), kFailedPrecondition);
  EXPECT_EQ(write_sector(*gateway), kOk);
}

TEST_F(SingleWriterTest, AGatewayWithTheClusterFileStatesTheOptionAtEachStart) {
  const PoolLocator pool = fuzz::FuzzCluster::get_pool();
  EXPECT_EQ(start_gateway(*start_writer(pool, "/a")), kOk);
  EXPECT_EQ(set_shared(true), kFailedPrecondition);
  EXPECT_EQ(start_gateway(*start_writer(pool, "/a"), false, /*allows_duplicate_writes=*/true), kOk);
  EXPECT_EQ(set_shared(true), kOk);
  EXPECT_EQ(start_gateway(*start_writer(pool, "/a")), kFailedPrecondition);
}

TEST_F(SingleWriterTest, ANewMappingOfASharedVolumeRaisesOnlyItsHostsGeneration) {
  ASSERT_EQ(set_shared(true), kOk);
  EXPECT_EQ(write_sector(*start_writer("")), kOk);
  const uint32_t alpha_generation = query_generation(alpha_);
  for (int count = 0; count < 2; ++count) {
    const uint32_t beta_generation = query_generation(beta_);
    map_volume(beta_, /*is_read_only=*/false);
    EXPECT_EQ(query_generation(beta_), beta_generation);
    map_volume(beta_, /*is_read_only=*/true);
    map_volume(beta_, /*is_read_only=*/false);
    EXPECT_GT(query_generation(beta_), beta_generation);
  }
  EXPECT_EQ(query_generation(alpha_), alpha_generation);
}

TEST_F(SingleWriterTest, AfterUnsharingTheFirstWriteFencesTheRivalsAndKeepsTheGeneration) {
  ASSERT_EQ(map_with_option(alpha_, true), kOk);
  ASSERT_EQ(set_shared(true), kOk);
  const std::array writers{start_writer("/a"), start_writer("/b"), start_writer("")};
  for (const Client& writer : writers) ASSERT_EQ(write_sector(*writer), kOk);
  const uint32_t generation = query_generation(alpha_);
  ASSERT_EQ(set_shared(false), kOk);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(write_sector(*writers[0]), kOk);
    EXPECT_EQ(write_sector(*writers[1]), kReservationConflict);
    EXPECT_EQ(write_sector(*writers[2]), kReservationConflict);
  }
  EXPECT_TRUE(detach_client(*writers[0]));
  EXPECT_EQ(start_gateway(*start_writer("/a")), kOk);
  EXPECT_EQ(query_generation(alpha_), generation);
}

}  // namespace
}  // namespace pairstore
