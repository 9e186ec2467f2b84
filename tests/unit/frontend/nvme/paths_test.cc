#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The fixture's administrator stays connected to both controllers, as a manager does.
class HostPathsTest : public NvmeFixture {
 protected:
  HostPathsTest() : NvmeFixture(/*is_giveback_automatic=*/true) {}

  // Returns "NAME OWNER_PATH PARTNER_PATH" for each host, with the numbers of proto::PathState.
  std::vector<std::string> list_paths() {
    world_.run_for(seconds(1));
    std::vector<std::string> lines;
    const proto::PoolStatus status = cluster_.get_controller(*cluster_.find_owner()).get_status();
    for (const proto::HostPathStatus& host : status.hosts()) {
      lines.push_back(fmt::format("{} {} {}", host.host_name(), static_cast<int>(host.local_path()),
                                  static_cast<int>(host.partner_path())));
    }
    return lines;
  }

  ConnectOptions add_second_host() {
    const proto::HostRecord host = register_host("beta", /*allows_nqn_alone=*/true);
    map_volume("data", host, /*is_read_only=*/true);
    world_.run_for(seconds(1));
    return make_connect_options(host);
  }

  void shut_down_path(Path& path) {
    path.io.reset();
    const Capsule shutdown{make_fabrics_command(FabricsType::kPropertySet, 0,
                                                std::to_underlying(Property::kConfiguration),
                                                1U << 14U | 1U)};
    EXPECT_EQ(execute_command(*path.admin, shutdown).status, StatusCode::kSuccess);
    path = {};
  }

  std::string request_handover() {
    const Status status = world_.run_task(cluster_.hand_over(*cluster_.find_owner()));
    return status ? "" : status.error().message;
  }
};

TEST_F(HostPathsTest, AutomaticGivebackWaitsForTheOneHostThatLacksThePath) {
  const ConnectOptions beta = add_second_host();
  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  const Path alpha_partner = connect_path(1);
  const Path beta_partner = connect_path(1, beta);
  cluster_.get_controller(0).start();
  wait_for_mirror(0);
  const Path beta_home = connect_path(0, beta);
  world_.run_for(minutes(3));
  EXPECT_EQ(cluster_.find_owner(), 1);
  EXPECT_THAT(list_paths(), ElementsAre("alpha 2 0", "beta 2 2"));
  EXPECT_THAT(request_handover(), HasSubstr("controller0: 'alpha';"));

  const Path alpha_home = connect_path(0);
  wait_for_owner(0);
}

TEST_F(HostPathsTest, CloneOnThePartnerDoesNotAlternateWithItsOriginal) {
  Path original = connect_path(0);
  EXPECT_EQ(write_block(original, 'a'), StatusCode::kSuccess);
  Path partner_path = connect_path(1);
  EXPECT_THAT(list_paths(), ElementsAre("alpha 2 2"));
  partner_path = {};
  world_.run_for(seconds(1));
  ConnectOptions options = make_connect_options(host_);
  options.host_identifier = 1;
  EXPECT_EQ(execute_command(*open_queue(1), make_connect(options)).status,
            StatusCode::kControllerBusy);
  EXPECT_THAT(request_handover(), HasSubstr("'alpha'"));
  original = {};
  world_.run_for(seconds(1));
  Path clone = connect_path(1, options);
  world_.run_for(seconds(1));

  hand_over(0);
  original = connect_path(0);
  acknowledge_event(clone, kAnaEvent);
  EXPECT_EQ(write_block(clone, 'b'), StatusCode::kInternalPathError);
  world_.run_for(seconds(11));
  EXPECT_EQ(write_block(clone, 'b'), StatusCode::kSuccess);
  wait_for_mirror(0);
  hand_over(1);
  wait_for_ana_state(original, AnaState::kOptimized);
  EXPECT_EQ(write_block(original, 'x'), StatusCode::kReservationConflict);
  EXPECT_EQ(read_block_natively(), 'b');
}

TEST_F(HostPathsTest, HostWithoutVolumesAndManagerAreNotHosts) {
  const Path path =
      connect_path(0, make_connect_options(register_host("beta", /*allows_nqn_alone=*/true)));
  EXPECT_THAT(list_paths(), IsEmpty());
  EXPECT_EQ(request_handover(), "");
}

TEST_F(HostPathsTest, HostWithoutAnyPathVetoesOnlyWhileItMayBeReconnecting) {
  Path path = connect_path(0);
  EXPECT_THAT(list_paths(), ElementsAre("alpha 2 0"));
  path = {};
  world_.run_for(seconds(10));
  EXPECT_THAT(request_handover(), HasSubstr("'alpha'"));
  world_.run_for(seconds(5));
  EXPECT_EQ(request_handover(), "");
}

TEST_F(HostPathsTest, SurvivorListsAHostOfTheDeadControllerUntilLinuxGivesUp) {
  const Path path = connect_path(0);
  world_.run_for(seconds(1));
  cluster_.get_controller(0).kill();
  wait_for_owner(1);
  world_.run_for(minutes(9));
  EXPECT_THAT(list_paths(), ElementsAre("alpha 0 0"));
  world_.run_for(minutes(1));
  EXPECT_THAT(list_paths(), IsEmpty());
}

TEST_F(HostPathsTest, HostThatDisconnectsInOrderIsForgottenAtOnce) {
  Path home = connect_path(0);
  Path partner = connect_path(1);
  EXPECT_THAT(list_paths(), ElementsAre("alpha 2 2"));
  shut_down_path(home);
  EXPECT_THAT(list_paths(), ElementsAre("alpha 0 2"));
  shut_down_path(partner);
  EXPECT_THAT(list_paths(), IsEmpty());
  EXPECT_EQ(request_handover(), "");
}

TEST_F(HostPathsTest, PoolFollowsAStalledHostOnlyIfNoOtherHostLosesItsPath) {
  const ConnectOptions beta = add_second_host();
  const Path beta_home = connect_path(0, beta);
  Path alpha_partner = connect_path(1);
  world_.run_for(minutes(1));
  EXPECT_EQ(cluster_.find_owner(), 0);

  const Path beta_partner = connect_path(1, beta);
  acknowledge_event(alpha_partner, kAnaEvent);
  EXPECT_EQ(write_block(alpha_partner, 'a'), StatusCode::kSuccess);
  world_.run_for(minutes(2));
  EXPECT_EQ(cluster_.find_owner(), 1);
}

// Just after a handover, the path table can still list the host whose disconnect allowed it. The
// parameter is the phase of the disconnect within a heartbeat interval, in milliseconds.
class HandoverAfterDisconnectTest : public HostPathsTest,
                                    public testing::WithParamInterface<int> {};

TEST_P(HandoverAfterDisconnectTest, NewOwnerKeepsThePool) {
  Path path = connect_path(0);
  world_.run_for(seconds(20) + std::chrono::milliseconds(GetParam()));
  shut_down_path(path);
  for (int attempt_count = 1; !request_handover().empty(); ++attempt_count) {
    ASSERT_LT(attempt_count, 1000);
    world_.run_for(std::chrono::milliseconds(1));
  }
  world_.run_for(seconds(5));
  EXPECT_EQ(cluster_.find_owner(), 1);
}

INSTANTIATE_TEST_SUITE_P(Phases, HandoverAfterDisconnectTest, testing::Range(0, 100, 10));

TEST_F(HostPathsTest, OneHostThatReconnectsToTheOwnerDoesNotMoveThePool) {
  const ConnectOptions beta = add_second_host();
  const std::array other_paths{connect_path(0, beta), connect_path(1, beta), connect_path(1)};
  Path home = connect_path(0);
  world_.run_for(minutes(1));
  home = {};
  world_.run_for(seconds(11));
  EXPECT_EQ(cluster_.find_owner(), 0);
}

TEST_F(HostPathsTest, PoolFollowsARelayedNativeHostAlthoughTheManagerReachesTheOwner) {
  simulation::Process& process = world_.add_process("native");
  PoolClient& client = process.adopt_object(create_pool_client(process, cluster_.get_pool()));
  ASSERT_TRUE(world_.run_task(simulation::read_volume(client, kVolumeId, 0, kBlockSize)));
  world_.get_network().set_two_way_cut(world_.get_machines().back(),
                                       cluster_.get_controller(0).get_machine(), true);
  wait_for_owner(1);
  world_.run_for(minutes(2));
  EXPECT_EQ(cluster_.find_owner(), 1);
  EXPECT_FALSE(client.get_statistics().is_relayed);
}

TEST_F(HostPathsTest, NativeHostShowsItsPathsBeforeItsFirstPeriodicKeepalive) {
  const Settings::Detection& detection = cluster_.get_pool().get_settings().detection;
  simulation::Process& process = world_.add_process("native");
  PoolClient& client = process.adopt_object(create_pool_client(process, cluster_.get_pool()));
  ASSERT_TRUE(world_.run_task(simulation::read_volume(client, kVolumeId, 0, kBlockSize)));
  world_.run_for(detection.host_timeout / 5);
  const proto::PoolStatus status = cluster_.get_controller(0).get_status();
  ASSERT_EQ(status.hosts_size(), 1);
  EXPECT_EQ(status.hosts(0).partner_path(), proto::PATH_STATE_LIVE);
}

TEST_F(HostPathsTest, PathThatIsStillAddingQueuesDelaysAHandover) {
  const Path home = connect_path(0);
  const Path partner = connect_path(1);
  const auto set_event_mask = [&](uint32_t mask) {
    execute_command(*partner.admin, {{.opcode = Opcode::kSetFeatures,
                                      .dword10 = std::to_underlying(Feature::kEventMask),
                                      .dword11 = mask}});
  };
  set_event_mask(0);
  execute_command(*partner.admin, make_set_queue_count(8));
  world_.run_for(seconds(1));
  EXPECT_THAT(request_handover(), HasSubstr("'alpha'"));
  set_event_mask(kAnaEvent.mask);
  world_.run_for(seconds(1));
  EXPECT_EQ(request_handover(), "");
}

}  // namespace
}  // namespace pairstore::nvme
