#include "client/cluster_client.h"

#include <gmock/gmock.h>

#include "unit/client/scripted_controller.h"
#include "unit/client/simulated_loop_test.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::SizeIs;
using enum ErrorCode;

// The home owner of a pool, with only a volume catalog.
struct CatalogController {
  CatalogController(Runtime& runtime, const ClusterConfig& cluster, size_t index)
      : controller(runtime, get_controller_endpoint({&cluster, 0, index}, index)) {
    controller.set_announcement(ScriptedController::make_ownership(1));
    controller.on_request = std::bind_front(&CatalogController::answer_request, this);
  }

  void answer_request(const ScriptedController::Request& request) {
    if (request.header.opcode == HostOpcode::kOpenSession) {
      request.grant_session(++session_count);
    } else if (request.header.opcode == HostOpcode::kQuery) {
      request.send_reply(kOk, query_volumes(request.parse_payload<proto::Query>().volume_name()));
    } else {
      apply_command(request.parse_payload<proto::Command>());
      request.send_reply();
    }
  }

  [[nodiscard]] std::string query_volumes(const std::string& selected_name) const {
    proto::QueryResult result;
    for (const auto& [name, size_bytes] : volume_sizes) {
      if (!selected_name.empty() && name != selected_name) continue;
      proto::VolumeInfo& volume = *result.add_volumes();
      volume.set_name(name);
      volume.set_size_bytes(size_bytes);
    }
    return result.SerializeAsString();
  }

  void apply_command(const proto::Command& command) {
    if (command.has_close_session()) --session_count;
    if (command.has_delete_volume()) volume_sizes.erase(command.delete_volume().name());
    if (command.has_create_volume()) {
      volume_sizes[command.create_volume().name()] = command.create_volume().size_bytes();
    }
  }

  void take_offline(const std::string& reason) {
    proto::OwnerAnnouncement announcement;
    announcement.set_offline_reason(reason);
    controller.set_announcement(announcement);
  }

  ScriptedController controller;
  std::map<std::string, uint64_t> volume_sizes;
  uint64_t session_count = 0;
};

class ClusterClientTest : public SimulatedLoopTest {
 protected:
  ErrorCode create_volume(const std::string& name, uint64_t size_bytes = kMiB,
                          const std::string& controller_name = "") {
    const auto volume = run_task(client_.create_volume(name, size_bytes, {controller_name}));
    return volume ? kOk : volume.error().code;
  }

  ClusterConfig cluster_ = make_pair_config();
  CatalogController pool_a_{runtime_, cluster_, 0};
  CatalogController pool_b_{runtime_, cluster_, 1};
  ClusterClient client_{runtime_, cluster_};
};

TEST_F(ClusterClientTest, CreatesOnTheNamedControllerOrTheLeastProvisionedPool) {
  pool_a_.volume_sizes["large"] = kGiB;
  pool_b_.volume_sizes["ignored@snapshot"] = kTiB;
  EXPECT_EQ(create_volume("automatic"), kOk);
  EXPECT_EQ(create_volume("explicit", kMiB, "a"), kOk);
  EXPECT_TRUE(pool_b_.volume_sizes.contains("automatic"));
  EXPECT_TRUE(pool_a_.volume_sizes.contains("explicit"));
  deliver_messages();
  EXPECT_EQ(pool_a_.session_count, 0);
  EXPECT_TRUE(pool_a_.controller.hosts.empty());
}

TEST_F(ClusterClientTest, RefusesInvalidArguments) {
  for (const char* name : {"", "-a", ".a", "a b", "a/b", "a@b"}) {
    EXPECT_EQ(create_volume(name), kInvalidArgument) << name;
  }
  EXPECT_EQ(create_volume(std::string(64, 'a')), kInvalidArgument);
  for (const uint64_t size_bytes : {uint64_t{0}, kSectorSize + 1, kMaxVolumeSize + kSectorSize}) {
    EXPECT_EQ(create_volume("volume", size_bytes), kInvalidArgument) << size_bytes;
  }
  EXPECT_EQ(create_volume("volume", kMiB, "unknown"), kNotFound);
  EXPECT_EQ(run_task(client_.delete_volume("")).error().code, kInvalidArgument);
  EXPECT_EQ(run_task(client_.delete_volume("volume")).error().code, kNotFound);
  EXPECT_EQ(create_volume("0._-" + std::string(59, 'Z'), kSectorSize), kOk);
}

TEST_F(ClusterClientTest, NamesAreUniqueAcrossPoolsEvenIfCreatedConcurrently) {
  pool_b_.volume_sizes["existing"] = kMiB;
  EXPECT_EQ(create_volume("existing", kMiB, "a"), kAlreadyExists);

  auto concurrent_creation = client_.create_volume("new", kMiB, {"a"});
  size_t success_count = create_volume("new", kMiB, "b") == kOk ? 1 : 0;
  if (run_task(std::move(concurrent_creation))) ++success_count;
  EXPECT_LE(success_count, 1);
  EXPECT_EQ(pool_a_.volume_sizes.count("new") + pool_b_.volume_sizes.count("new"), success_count);
}

TEST_F(ClusterClientTest, OfflinePoolDelaysOnlyOperationsThatNeedIt) {
  pool_a_.take_offline("the mirror is stale");
  pool_b_.volume_sizes["online"] = kMiB;
  const TimePoint start_time = runtime_.get_time();
  EXPECT_EQ(run_task(client_.find_volume("online")).value().pool.pool_index, 1);
  EXPECT_LT(runtime_.get_time() - start_time, 100ms);

  EXPECT_THAT(run_task(client_.find_volume("other")).error().message,
              testing::AllOf(HasSubstr("pool-a"), HasSubstr("the mirror is stale")));
  EXPECT_EQ(create_volume("other", kMiB, "b"), kTimeout);
  const VolumeListing listing = run_task(client_.list_volumes());
  EXPECT_THAT(listing.volumes, SizeIs(1));
  EXPECT_THAT(listing.pool_errors, SizeIs(1));
}

}  // namespace
}  // namespace pairstore
