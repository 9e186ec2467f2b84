#include "host/client/pool_client.h"

#include <gmock/gmock.h>

#include <set>

#include "host/client/request_dispatcher.h"
#include "unit/host/client/scripted_controller.h"
#include "unit/host/client/simulated_loop_test.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using Request = ScriptedController::Request;
using enum ErrorCode;

constexpr ClientId kClientId = 7;

auto get_request_id(const Request& request) {
  return std::pair(request.header.client_id, request.header.sequence_number);
}

class PoolClientTest : public SimulatedLoopTest {
 protected:
  PoolClientTest() {
    start_controller(0);
    start_controller(1);
    announce_owner(0, 1);
  }

  void start_controller(size_t index, const std::string& secret = "secret") {
    Endpoint endpoint = get_controller_endpoint(pool_, index);
    endpoint.secret = secret;
    controllers_[index].emplace(runtime_, endpoint);
  }

  void announce_owner(size_t index, Epoch epoch, Lsn last_lsn = 0) {
    controllers_[index]->set_announcement(ScriptedController::make_ownership(epoch, last_lsn));
    deliver_messages();
  }

  void create_client(const PoolClientOptions& options = {}) {
    client_ = create_pool_client(runtime_, pool_, options);
  }

  void open_session(const PoolClientOptions& options = {}) {
    create_client(options);
    auto task = client_->open_session();
    take_request().grant_session(kClientId);
    ASSERT_TRUE(run_task(std::move(task)));
  }

  Request take_request(size_t controller_index = 0) {
    const Request request = get_requests(controller_index).at(0);
    controllers_[controller_index]->requests.pop_front();
    return request;
  }

  const std::deque<Request>& get_requests(size_t controller_index = 0) {
    deliver_messages();
    return controllers_[controller_index]->requests;
  }

  const std::vector<ErrorCode>& get_results() {
    deliver_messages();
    return results_;
  }

  void start_write(uint64_t offset = 0) {
    client_->write(1, offset, view_as_bytes(sector_), make_result_recorder());
  }
  void start_read() {
    client_->read(1, 0, std::as_writable_bytes(std::span(sector_)), make_result_recorder());
  }

  Callback<Status> make_result_recorder() {
    return [this](const Status& status) {
      results_.push_back(status ? kOk : status.error().code);
      if (!status) error_message_ = status.error().message;
    };
  }

  ClusterConfig cluster_ = make_pair_config();
  PoolLocator pool_{.cluster = &cluster_};
  std::array<std::optional<ScriptedController>, kControllerCount> controllers_;
  std::string sector_ = std::string(kSectorSize, 'w');
  std::vector<ErrorCode> results_;
  std::string error_message_;
  std::unique_ptr<PoolClient> client_;
};

TEST_F(PoolClientTest, ResendsUnansweredRequestsInOrderToANewOwner) {
  open_session();
  for (const uint64_t offset : {0, 512, 1024}) start_write(offset);
  const Request first = take_request();
  take_request().send_reply();
  const Request third = take_request();

  announce_owner(1, 2);
  for (const Request& original : {first, third}) {
    const Request resent = take_request(1);
    EXPECT_EQ(get_request_id(resent), get_request_id(original));
    EXPECT_EQ(resent.header.first_unanswered, first.header.sequence_number);
    EXPECT_EQ(resent.payload, sector_);
    original.send_reply();
    resent.send_reply();
  }
  EXPECT_THAT(get_results(), ElementsAre(kOk, kOk, kOk));
  EXPECT_EQ(client_->get_statistics().resend_count, 2);
}

class ReadConnectionsTest : public PoolClientTest {
 protected:
  static constexpr uint64_t kRangeSize = 16 * kMiB;

  ReadConnectionsTest() { open_session(); }

  // Reads 2 GB/s for duration, which the controller answers.
  void run_reads(Duration duration) {
    ScriptedController& controller = *controllers_[0];
    auto queue_request = std::exchange(controller.on_request, [this](const Request& request) {
      request.send_reply(kOk, buffer_);
    });
    for (uint64_t index = 0; index < static_cast<uint64_t>(duration / 125us); ++index) {
      start_large_read(index % 8 * kRangeSize);
      run_for(125us);
    }
    EXPECT_THAT(get_results(), testing::AllOf(SizeIs(duration / 125us), testing::Each(kOk)));
    results_.clear();
    controller.on_request = std::move(queue_request);
  }
  void start_large_read(uint64_t offset) {
    client_->read(1, offset, std::as_writable_bytes(std::span(buffer_)), make_result_recorder());
  }
  // Returns one unanswered read of each connection.
  std::vector<Request> start_read_on_each_connection() {
    std::vector<Request> reads;
    std::set<const Connection*> connections;
    for (uint64_t index = 0; index <= ReadConnections::kMaxCount; ++index) {
      start_large_read(index * kRangeSize);
      connections.insert(reads.emplace_back(take_request()).connection.lock().get());
    }
    EXPECT_THAT(connections, SizeIs(reads.size()));
    return reads;
  }
  [[nodiscard]] const Connection* get_first_connection() const {
    return controllers_[0]->hosts.front().connection.get();
  }

  std::string buffer_ = std::string(kMaxTransferSize, 'r');
};

TEST_F(ReadConnectionsTest, OnlyReadsUseThemAndOnlyWhileTheRateIsHigh) {
  run_reads(20ms);
  EXPECT_THAT(controllers_[0]->hosts, SizeIs(1));
  run_for(1s);
  run_reads(120ms);
  for (const Request& read : start_read_on_each_connection()) read.send_reply(kOk, buffer_);
  for (uint64_t index = 0; index <= ReadConnections::kMaxCount; ++index) {
    start_write(index * kRangeSize);
    EXPECT_EQ(take_request().connection.lock().get(), get_first_connection());
  }
  EXPECT_THAT(get_results(), ElementsAre(kOk, kOk, kOk, kOk));
  run_for(3s);
  EXPECT_THAT(controllers_[0]->hosts, SizeIs(1));
  EXPECT_EQ(client_->get_statistics().resend_count, 0);
}

TEST_F(ReadConnectionsTest, TheyStayOpenForAnUnansweredRead) {
  run_reads(120ms);
  const std::vector<Request> reads = start_read_on_each_connection();
  run_for(10s);
  for (const Request& read : reads) read.send_reply(kOk, buffer_);
  EXPECT_THAT(get_results(), ElementsAre(kOk, kOk, kOk, kOk));
  EXPECT_EQ(client_->get_statistics().resend_count, 0);
}

TEST_F(ReadConnectionsTest, AClosedOrSilentOneMovesTheirReadsToTheFirstConnection) {
  for (const bool is_silent : {false, true}) {
    run_for(11s);
    run_reads(120ms);
    for (const Request& read : start_read_on_each_connection()) {
      if (read.connection.lock().get() == get_first_connection()) read.send_reply(kOk, buffer_);
    }
    if (is_silent) controllers_[0]->hosts.back().connection->set_reading_paused(true);
    run_for(is_silent ? 3s : 0s);
    controllers_[0]->hosts.pop_back();
    ASSERT_THAT(get_requests(), SizeIs(ReadConnections::kMaxCount));
    while (!get_requests().empty()) {
      const Request read = take_request();
      EXPECT_EQ(read.connection.lock().get(), get_first_connection());
      read.send_reply(kOk, buffer_);
    }
    EXPECT_THAT(get_results(), ElementsAre(kOk, kOk, kOk, kOk));
    results_.clear();
    run_reads(120ms);
    EXPECT_THAT(controllers_[0]->hosts, SizeIs(1));
  }
}

TEST_F(ReadConnectionsTest, ANewOwnerGetsTheirReads) {
  run_reads(120ms);
  start_read_on_each_connection();
  announce_owner(1, 2);
  EXPECT_THAT(controllers_[0]->hosts, SizeIs(1));
  while (!get_requests(1).empty()) take_request(1).send_reply(kOk, buffer_);
  EXPECT_THAT(get_results(), ElementsAre(kOk, kOk, kOk, kOk));
}

TEST_F(PoolClientTest, ResendsAfterAReconnectANewEpochAndARetryableReply) {
  open_session();
  start_write();
  const Request original = take_request();
  controllers_[0]->hosts.clear();
  EXPECT_EQ(get_request_id(take_request()), get_request_id(original));
  announce_owner(0, 2);
  take_request().send_reply(kUnavailable);
  const Request retried = take_request();
  EXPECT_EQ(get_request_id(retried), get_request_id(original));
  retried.send_reply();
  EXPECT_THAT(get_results(), ElementsAre(kOk));
}

TEST_F(PoolClientTest, WaitsRatherThanUseAnOwnerWithALowerEpoch) {
  open_session();
  announce_owner(1, 2);
  controllers_[1].reset();
  start_write();
  run_for(10min);
  EXPECT_THAT(get_requests(0), IsEmpty());
  EXPECT_THAT(get_results(), IsEmpty());
}

TEST_F(PoolClientTest, SkipsTheReconnectBackoffWhenTheOwnerStopsServing) {
  open_session();
  start_write();
  for (Epoch epoch = 2; epoch < 20; epoch += 2) {
    controllers_[1].reset();
    announce_owner(0, epoch);
    run_for(1s);
    start_controller(1);
    controllers_[1]->set_announcement(ScriptedController::make_ownership(epoch + 1));
    controllers_[0]->set_announcement({});
    EXPECT_THAT(get_requests(1), SizeIs(1));
  }
}

TEST_F(PoolClientTest, SendsKeepalivesToBothControllers) {
  open_session();
  run_for(cluster_.settings.detection.host_timeout);
  for (const auto& controller : controllers_) {
    // One when the session opens, and four periodic ones.
    EXPECT_EQ(controller->keepalive_client_ids, std::vector(5, kClientId));
  }
}

TEST_F(PoolClientTest, FencesEarlierSessionsBeforeTheFirstRead) {
  create_client({.instance_name = "gateway"});
  EXPECT_THAT(get_requests(), IsEmpty());
  start_read();
  take_request().grant_session(kClientId);
  const Request fence = take_request();
  EXPECT_TRUE(fence.parse_payload<proto::Command>().has_fence_earlier_sessions());
  EXPECT_THAT(get_requests(), IsEmpty());
  fence.send_reply();
  EXPECT_EQ(take_request().header.opcode, HostOpcode::kRead);
}

TEST_F(PoolClientTest, BeingFencedIsPermanent) {
  open_session();
  start_write();
  start_write();
  take_request().send_reply(kFenced);
  EXPECT_THAT(get_results(), ElementsAre(kFenced, kFenced));
  start_read();
  EXPECT_THAT(get_results(), ElementsAre(kFenced, kFenced, kFenced));
}

TEST_F(PoolClientTest, RepeatsOnlyCertainlyUnappliedRequestsAfterSessionExpiry) {
  open_session();
  start_write();
  start_read();
  announce_owner(1, 2);
  start_write(512);
  for (int count = 0; count < 3; ++count) take_request(1).send_reply(kSessionExpired);

  const Request open = take_request(1);
  EXPECT_EQ(open.parse_payload<proto::OpenSession>().expired_client_id(), kClientId);
  open.grant_session(kClientId + 1);
  EXPECT_THAT(get_results(), ElementsAre(kSessionExpired));
  EXPECT_THAT(error_message_, HasSubstr("may or may not have been applied"));
  EXPECT_EQ(take_request(1).header.opcode, HostOpcode::kRead);
  const Request write = take_request(1);
  EXPECT_EQ(write.header.client_id, kClientId + 1);
  EXPECT_EQ(write.header.offset, 512);
  EXPECT_THAT(get_requests(1), IsEmpty());
}

TEST_F(PoolClientTest, RepeatsOnlyTheWritesThatTheExpiredSessionHasNotExecuted) {
  open_session();
  start_write(0);
  start_write(512);
  start_write(1024);
  announce_owner(1, 2);
  proto::SessionGrant grant;
  grant.set_client_id(kClientId + 1);
  proto::SessionResults& expired = *grant.mutable_expired_results();
  expired.set_client_id(kClientId);
  expired.set_results(std::string("\xff\x00", 2));
  for (int count = 0; count < 3; ++count) {
    const Request write = take_request(1);
    if (count == 0) expired.set_first_unanswered(write.header.sequence_number);
    write.send_reply(kSessionExpired);
  }
  take_request(1).send_reply(kOk, grant.SerializeAsString());
  const Request resumption = take_request(1);
  EXPECT_TRUE(resumption.parse_payload<proto::Command>().access().has_resume_writes());
  EXPECT_THAT(get_results(), IsEmpty());

  resumption.send_reply(kOk);
  EXPECT_THAT(get_results(), ElementsAre(kOk));
  EXPECT_EQ(take_request(1).header.offset, 0);
  EXPECT_EQ(take_request(1).header.offset, 1024);
  EXPECT_THAT(get_requests(1), IsEmpty());
}

TEST_F(PoolClientTest, AttachesAgainBeforeItWritesInANewSession) {
  open_session();
  auto attachment = client_->attach_volume(1, /*is_forced=*/true);
  take_request().send_reply(kOk);
  ASSERT_TRUE(run_task(std::move(attachment)));
  start_write();
  take_request().send_reply(kSessionExpired);
  take_request().grant_session(kClientId + 1);

  const Request request = take_request();
  const auto command = request.parse_payload<proto::Command>().access().attach_volume();
  EXPECT_EQ(request.header.client_id, kClientId + 1);
  EXPECT_EQ(command.volume_id(), 1);
  EXPECT_FALSE(command.is_forced());
  EXPECT_THAT(get_requests(), IsEmpty());
  request.send_reply(kOk);
  EXPECT_EQ(take_request().header.opcode, HostOpcode::kWrite);
}

TEST_F(PoolClientTest, DoesNotRepeatSuspendedWritesThatAreCancelled) {
  open_session();
  start_write();
  start_write(512);
  const Request first = take_request();
  const Request second = take_request();
  first.send_reply(kWritesSuspended);
  const Request resumption = take_request();
  client_->cancel_requests(1);
  second.send_reply(kWritesSuspended);
  resumption.send_reply(kOk);
  EXPECT_THAT(get_results(), ElementsAre(kCancelled, kCancelled));
  EXPECT_THAT(get_requests(), IsEmpty());
}

TEST_F(PoolClientTest, RefusesAnEpochThatIsBehindACommittedLsn) {
  open_session();
  start_write();
  take_request().send_reply(kOk, "", /*committed_lsn=*/100);
  deliver_messages();
  start_write();
  announce_owner(1, 2, /*last_lsn=*/100);
  EXPECT_THAT(get_results(), ElementsAre(kOk));
  announce_owner(0, 3, /*last_lsn=*/99);
  EXPECT_THAT(get_results(), ElementsAre(kOk, kDataLoss));
}

TEST_F(PoolClientTest, RefusesANewDataGeneration) {
  open_session();
  start_write();
  auto announcement = ScriptedController::make_ownership(2);
  announcement.set_data_generation(1);
  controllers_[1]->set_announcement(announcement);
  EXPECT_THAT(get_results(), ElementsAre(kDataLoss));
  EXPECT_THAT(get_requests(1), IsEmpty());
}

TEST_F(PoolClientTest, FailsWithAWrongSecretEvenIfOneControllerIsDown) {
  start_controller(0, "other secret");
  controllers_[1].reset();
  create_client();
  start_read();
  EXPECT_THAT(get_results(), ElementsAre(kPermissionDenied));
}

TEST_F(PoolClientTest, ToleratesOneControllerWithAWrongSecret) {
  start_controller(1, "other secret");
  open_session();
  controllers_[0]->hosts.clear();
  start_write();
  take_request().send_reply();
  EXPECT_THAT(get_results(), ElementsAre(kOk));
}

TEST_F(PoolClientTest, TimeoutNamesTheOfflineReasonAndAbandonsTheWrite) {
  open_session({.request_timeout = 3s});
  start_write();
  const Request abandoned = take_request();
  proto::OwnerAnnouncement announcement;
  announcement.set_offline_reason("the mirror is stale");
  controllers_[0]->set_announcement(announcement);
  run_for(3s);
  EXPECT_THAT(get_results(), ElementsAre(kTimeout));
  EXPECT_THAT(error_message_, HasSubstr("the mirror is stale"));

  announce_owner(1, 2);
  start_write();
  EXPECT_GT(take_request(1).header.first_unanswered, abandoned.header.sequence_number);
}

TEST_F(PoolClientTest, BindingListsEveryChangeAfterTheLastSuccessAlsoAfterATimeout) {
  create_client({.request_timeout = 3s});
  auto opening = client_->open_session();
  proto::SessionGrant grant;
  grant.set_client_id(kClientId);
  grant.set_accepts_identity(true);
  take_request().send_reply(kOk, grant.SerializeAsString());
  ASSERT_TRUE(run_task(std::move(opening)));
  start_write();
  take_request().send_reply();  // The binding.
  const Request successful = take_request();
  successful.send_reply();
  std::vector<uint32_t> timestamps;
  for (size_t index = 0; index < 3000; ++index) {
    run_for(1us);
    start_write();
    timestamps.push_back(take_request().header.flags & kTimestampMask);
  }
  run_for(3s);
  ASSERT_EQ(std::ranges::count(get_results(), kTimeout), timestamps.size());

  announce_owner(1, 2);
  start_write();
  const auto binding = take_request(1).parse_payload<proto::ConnectionBinding>();
  EXPECT_EQ(binding.first_timestamp_sequence_number(), successful.header.sequence_number + 1);
  EXPECT_THAT(binding.timestamps(), testing::ElementsAreArray(timestamps));
}

TEST_F(PoolClientTest, RelaysThroughThePartnerUntilTheOwnerAnswersAgain) {
  open_session();
  controllers_[1]->set_announcement(ScriptedController::make_ownership(1), Service::kRelay);
  controllers_[0]->is_silent = true;
  start_write();
  const Request original = take_request();
  run_for(1500ms);
  EXPECT_THAT(get_requests(1), IsEmpty());
  run_for(1s);
  const Request relayed = take_request(1);
  EXPECT_EQ(relayed.service, Service::kRelay);
  EXPECT_EQ(get_request_id(relayed), get_request_id(original));

  controllers_[0]->is_silent = false;
  run_for(3s);
  EXPECT_EQ(get_request_id(take_request(0)), get_request_id(original));
  EXPECT_TRUE(relayed.connection.expired());
}

TEST_F(PoolClientTest, RepeatsAReadWhoseReplyHasTheWrongSize) {
  open_session();
  start_read();
  take_request().send_reply(kOk, std::string(2 * kSectorSize, 'x'));
  take_request().send_reply(kOk, std::string(kSectorSize, 'r'));
  EXPECT_THAT(get_results(), ElementsAre(kOk));
  EXPECT_EQ(sector_, std::string(kSectorSize, 'r'));
}

TEST_F(PoolClientTest, ReportsInvalidRangesFromTheEventLoop) {
  open_session();
  start_write(1);
  client_->zero(1, 0, 0, make_result_recorder());
  client_->zero(1, 512, -kSectorSize, make_result_recorder());
  EXPECT_THAT(results_, IsEmpty());
  EXPECT_THAT(get_results(), ElementsAre(kInvalidArgument, kInvalidArgument, kOutOfRange));
}

TEST_F(PoolClientTest, ClosesTheSessionAfterUnfinishedRequests) {
  open_session();
  start_write();
  auto close = client_->close_session(1s);
  const Request write = take_request();
  EXPECT_THAT(get_requests(), IsEmpty());
  write.send_reply();
  const Request command = take_request();
  EXPECT_TRUE(command.parse_payload<proto::Command>().has_close_session());
  command.send_reply();
  EXPECT_TRUE(run_task(std::move(close)));
  start_write();
  EXPECT_THAT(get_results(), ElementsAre(kOk, kCancelled));
}

TEST_F(PoolClientTest, CloseCancelsRequestsThatOutlastItsTimeout) {
  open_session();
  start_write();
  EXPECT_EQ(run_task(client_->close_session(1s)).error().code, kTimeout);
  EXPECT_THAT(results_, ElementsAre(kCancelled));
}

TEST_F(PoolClientTest, WritesThatTheResumptionHandlerCancelsAreNotReissued) {
  open_session();
  const int departed_requester = 0;
  client_->add_resumption_handler([&] { client_->cancel_writes({&departed_requester}); });
  client_->write_for_requester(&departed_requester, 1, 0, kSectorSize, view_as_bytes(sector_),
                               make_result_recorder());
  start_write(kSectorSize);
  take_request().send_reply(kWritesSuspended);
  take_request().send_reply(kWritesSuspended);
  take_request().send_reply();  // Of resume_writes.
  const Request reissued = take_request();
  EXPECT_EQ(reissued.header.offset, kSectorSize);
  EXPECT_THAT(get_requests(), IsEmpty());
  reissued.send_reply();
  EXPECT_THAT(get_results(), ElementsAre(kCancelled, kOk));
}

TEST_F(PoolClientTest, SuccessorKeepsItsIdentityOnlyInTheSamePool) {
  Epoch epoch = 1;
  const auto announce_pool = [&](const std::string& uuid) {
    auto announcement = ScriptedController::make_ownership(++epoch);
    announcement.set_data_generation(epoch);
    announcement.set_pool_uuid(uuid);
    controllers_[0]->set_announcement(announcement);
    deliver_messages();
  };
  const auto open_successor = [this](PoolClient& successor) {
    auto task = successor.open_session();
    take_request().send_reply();  // Of the query.
    const Request request = take_request();
    request.grant_session(kClientId);
    EXPECT_TRUE(run_task(std::move(task)));
    return request.parse_payload<proto::OpenSession>().first_client_id();
  };
  announce_pool("first");
  open_session();
  EXPECT_EQ(client_->create_successor(0), nullptr);
  announce_pool("first");
  const auto after_rollback = client_->create_successor(0);
  EXPECT_EQ(open_successor(*after_rollback), kClientId);
  announce_pool("second");
  EXPECT_EQ(open_successor(*after_rollback->create_successor(0)), 0);
  start_write();
  EXPECT_THAT(get_results(), ElementsAre(kDataLoss));
}

TEST_F(PoolClientTest, TimedOutCommandIsNotResent) {
  open_session();
  EXPECT_EQ(run_task(client_->execute_timed_command({}, 1s)).error().code, kTimeout);
  announce_owner(1, 2);
  EXPECT_THAT(get_requests(1), IsEmpty());
}

class PoolClientGroupTest : public PoolClientTest {
 protected:
  PoolClientGroupTest() {
    open_session(options_);
    other_controller_.set_announcement(ScriptedController::make_ownership(1));
    auto task = other_client_->open_session();
    deliver_messages();
    other_controller_.requests.at(0).grant_session(kClientId);
    other_controller_.requests.clear();
    EXPECT_TRUE(run_task(std::move(task)));
  }

  void start_other_write() {
    other_client_->write(1, 0, view_as_bytes(sector_), make_result_recorder());
    deliver_messages();
  }

  PoolClientOptions options_{.request_timeout = 1s, .group = std::make_shared<DispatcherGroup>()};
  PoolLocator other_pool_{.cluster = &cluster_, .pool_index = 1};
  ScriptedController other_controller_{runtime_, get_controller_endpoint(other_pool_, 1)};
  std::unique_ptr<PoolClient> other_client_ = create_pool_client(runtime_, other_pool_, options_);
};

TEST_F(PoolClientGroupTest, WriteWaitsUntilATimedOutWriteInAnotherPoolCannotApply) {
  start_write();
  const Request abandoned = take_request();
  run_task(sleep_for(runtime_, 1100ms));
  ASSERT_THAT(get_results(), ElementsAre(kTimeout));
  start_other_write();
  EXPECT_THAT(other_controller_.requests, IsEmpty());
  const Request barrier = take_request();
  EXPECT_GT(barrier.header.first_unanswered, abandoned.header.sequence_number);
  barrier.send_reply();
  deliver_messages();
  EXPECT_THAT(other_controller_.requests, SizeIs(1));
}

TEST_F(PoolClientGroupTest, FenceInOnePoolFailsPresentAndLaterClients) {
  start_write();
  take_request().send_reply(kFenced);
  deliver_messages();
  start_other_write();
  other_client_ = create_pool_client(runtime_, other_pool_, options_);
  start_other_write();
  EXPECT_THAT(get_results(), ElementsAre(kFenced, kFenced, kFenced));
  EXPECT_THAT(other_controller_.requests, IsEmpty());
}

}  // namespace
}  // namespace pairstore
