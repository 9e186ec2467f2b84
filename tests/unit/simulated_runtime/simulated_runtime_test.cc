#include <gmock/gmock.h>

#include <set>

#include "simulation/runtime/world.h"
#include "unit/stream_peer.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""s;

struct SimulatedRuntimeTest : testing::Test {
  SimulatedRuntimeTest() {
    const Address address{"server", 1};
    server_process.adopt_object(
        server_process.listen(address, std::bind_front(&StreamPeer::attach_stream, &server))
            .value());
    client.attach_stream(client_process.connect(address));
    world.run_for(1s);
  }

  World world;
  Process& client_process = world.add_process("client");
  Process& server_process = world.add_process("server");
  StreamPeer client;
  StreamPeer server;
};

TEST_F(SimulatedRuntimeTest, ZeroDelayTimersRunBeforeTheFlush) {
  size_t queued_size = 0;
  std::unique_ptr<Timer> timer = client_process.create_timer([&] {
    timer.reset();
    queued_size = client.stream->get_queued_bytes();
  });
  client.send_text("abc");
  timer->start(0s);
  world.run_for(1s);
  EXPECT_EQ(queued_size, 3);
  EXPECT_EQ(server.received, "abc");
}

TEST_F(SimulatedRuntimeTest, TimersFollowTheClockRateAndWaitWhileFrozen) {
  const auto timer = client_process.create_timer([] {});
  client_process.get_event_loop().set_clock_rate(20);
  timer->start(1s);
  world.run_for(4s);
  client_process.freeze();
  world.run_for(4s);
  EXPECT_TRUE(timer->is_pending());
  client_process.resume();
  world.run_for(1s);
  EXPECT_FALSE(timer->is_pending());
}

TEST_F(SimulatedRuntimeTest, PausedReadingLimitsTheSender) {
  world.get_network().set_all_conditions({.split_probability = 0.9, .window_size = 4});
  server.stream->set_reading_paused(true);
  client.send_text("0123456789");
  world.run_for(1s);
  EXPECT_EQ(client.stream->get_queued_bytes(), 6);
  EXPECT_EQ(client.drain_count, 0);
  server.stream->set_reading_paused(false);
  world.run_for(1s);
  EXPECT_EQ(server.received, "0123456789");
  EXPECT_EQ(client.drain_count, 1);
}

TEST_F(SimulatedRuntimeTest, BytesOfAKilledSenderArriveAfterThePartition) {
  world.get_network().set_one_way_cut(client_process.get_machine(), server_process.get_machine(),
                                      true);
  client.send_text("late");
  server.send_text("reverse");
  world.run_for(1s);
  client_process.kill();
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "reverse");
  world.get_network().restore_all_links();
  world.run_for(1s);
  EXPECT_EQ(server.received, "late");
  EXPECT_EQ(server.close_count, 1);
}

TEST_F(SimulatedRuntimeTest, AResetDropsBytesInFlight) {
  client.send_text("lost");
  ASSERT_TRUE(world.run_until([&] { return client.drain_count == 1; }));
  world.get_network().reset_connections(client_process.get_machine(), server_process.get_machine());
  ASSERT_TRUE(world.run_until([&] { return client.close_error && server.close_error; }));
  EXPECT_EQ(server.received, "");
}

TEST_F(SimulatedRuntimeTest, APowerLossClosesNoConnectionUntilTheReboot) {
  const uint64_t boot_id = server_process.get_boot_id();
  server_process.get_machine().power_off();
  client.send_text("request");
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 0);
  server_process.get_machine().power_on();
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 1);
  EXPECT_NE(server_process.get_boot_id(), boot_id);
}

TEST_F(SimulatedRuntimeTest, APowerLossTearsOnlyUnsyncedWrites) {
  Machine& machine = server_process.get_machine();
  const Bytes block(kBlockSize, std::byte{1});
  std::set<ptrdiff_t> surviving_sizes;
  for (int trial = 0; trial < 50; ++trial) {
    machine.get_storage().remove_all_files();
    const auto file = server_process.open_disk_file("disk", kMiB).value();
    const auto expect_success = [](const Status& status) { EXPECT_TRUE(status); };
    file->write(0, block, Durability::kVolatile, expect_success);
    world.run_for(1s);
    file->sync(expect_success);
    file->write(kBlockSize, block, Durability::kDurable, expect_success);
    file->write(2 * kBlockSize, block, Durability::kVolatile, expect_success);
    world.run_for(1s);
    machine.power_off();
    machine.power_on();
    SimulatedFile& contents = machine.get_storage().get_file("disk");
    EXPECT_EQ(contents.read_bytes(0, 2 * kBlockSize), Bytes(2 * kBlockSize, std::byte{1}));
    surviving_sizes.insert(
        std::ranges::count(contents.read_bytes(2 * kBlockSize, kBlockSize), std::byte{1}));
  }
  EXPECT_THAT(surviving_sizes, testing::IsSupersetOf({0, 2048, 4096}));
}

TEST_F(SimulatedRuntimeTest, MappedStoresSurviveAKillButNotAPowerLoss) {
  const auto map_journal = [&] { return server_process.map_file("journal", 0, kMiB).value(); };
  std::ranges::fill(map_journal()->get_bytes(), std::byte{1});
  ASSERT_TRUE(map_journal()->sync(kMiB / 2));
  server_process.kill();
  EXPECT_EQ(std::ranges::count(map_journal()->get_bytes(), std::byte{0}), 0);
  server_process.get_machine().power_off();
  EXPECT_EQ(std::ranges::count(map_journal()->get_bytes().first(kMiB / 2), std::byte{0}), 0);
  EXPECT_GT(std::ranges::count(map_journal()->get_bytes(), std::byte{0}), 0);
}

}  // namespace
}  // namespace pairstore::simulation
