#include "base/audit.h"
#include "frontend/anonymous_connections.h"
#include "protocol/principal.h"
#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using enum StatusCode;

class NvmeAccessTest : public NvmeFixture, private AuditSink {
 protected:
  void SetUp() override { set_audit_sink(this); }
  void TearDown() override { set_audit_sink(nullptr); }

  // Returns the controller ID.
  uint16_t connect_unauthenticated(InitiatorQueue& queue, uint16_t queue_id = 0,
                                   uint16_t controller_id = kAnyControllerId) {
    ConnectOptions options = make_connect_options(beta_);
    options.queue_id = queue_id;
    options.controller_id = controller_id;
    const uint64_t result = execute_command(queue, make_connect(options)).result;
    EXPECT_NE(result & kAuthenticationRequiredFlag, 0);
    return static_cast<uint16_t>(result);
  }

  Bytes exchange_messages(InitiatorQueue& queue, const Capsule& message) {
    execute_command(queue, message);
    return execute_command(queue, make_authentication_receive()).data;
  }

  // Negotiates, and returns the reply to the challenge.
  Capsule make_reply(InitiatorQueue& queue, const proto::HostRecord& key_owner,
                     DhGroup group = DhGroup::kFfdhe2048) {
    const Bytes message = exchange_messages(queue, make_negotiate(group));
    const auto challenge = read_field<ChapChallenge>(message, sizeof(ChapHeader));
    const ByteSpan private_key = view_as_bytes("the private key of the test host");
    const Bytes shared_secret =
        compute_dh_shared_secret(group, private_key,
                                 ByteSpan(message).subspan(sizeof(ChapHeader) + sizeof(challenge),
                                                           challenge.public_value_size))
            .value_or(Bytes());
    const std::string secret =
        derive_host_key(cluster_.get_pool().cluster->secret,
                        {.host_name = key_owner.name(), .credential_id = key_owner.credential_id()},
                        HostKeyUse::kNvmeHost);
    const std::string suffix = fmt::format("{0}{0}{0}HostHost{1}{0}{2}", '\0', beta_.nqn(),
                                           get_subsystem_nqn(cluster_.get_pool()));
    const Digest augmented_challenge =
        compute_hmac(compute_sha256(shared_secret), {challenge.challenge});
    const ChapReply reply{
        .public_value_size = challenge.public_value_size,
        .response = compute_hmac(view_as_bytes(secret),
                                 {augmented_challenge, view_struct_bytes(challenge.sequence_number),
                                  view_as_bytes(suffix)})};
    return make_authentication_send(
        {.type = ChapMessageType::kReply},
        {view_struct_bytes(reply), compute_dh_public_value(group, private_key)});
  }

  bool is_accepted(InitiatorQueue& queue, const Capsule& reply) {
    return read_field<ChapMessageType>(exchange_messages(queue, reply)) ==
           ChapMessageType::kControllerSuccess;
  }

  proto::HostRecord beta_ = register_host("beta", /*allows_nqn_alone=*/false);
  std::vector<std::string> refused_actions_;

 private:
  void add_event(AuditEvent event) override {
    if (!event.result) refused_actions_.push_back(event.action);
  }
};

TEST_F(NvmeAccessTest, UnregisteredNqnIsRefused) {
  for (const char* nqn : {"nqn.2027-01.test:\n", ""}) {
    beta_.set_nqn(nqn);
    EXPECT_EQ(execute_command(*open_queue(), make_connect(make_connect_options(beta_))).status,
              kInvalidHost);
  }
  EXPECT_THAT(refused_actions_,
              ElementsAre(R"(connect with NQN "nqn.2027-01.test:\n")", R"(connect with NQN "")"));
}

TEST_F(NvmeAccessTest, EachQueueMustAuthenticate) {
  map_volume("data", beta_);
  for (const DhGroup group : {DhGroup::kFfdhe2048, DhGroup::kFfdhe3072, DhGroup::kFfdhe4096}) {
    const Path path{.admin = open_queue(), .io = open_queue()};
    const uint16_t controller_id = connect_unauthenticated(*path.admin);
    EXPECT_EQ(execute_command(*path.admin, make_enable()).status, kAuthenticationRequired);
    EXPECT_TRUE(is_accepted(*path.admin, make_reply(*path.admin, beta_, group)));
    EXPECT_EQ(execute_command(*path.admin, make_enable()).status, kSuccess);

    // A peer without the secret neither occupies the queue ID nor ends the association.
    connect_unauthenticated(*open_queue(), 1, controller_id);
    connect_unauthenticated(*open_queue());
    connect_unauthenticated(*path.io, 1, controller_id);
    EXPECT_EQ(write_block(path, 'a'), kAuthenticationRequired);
    EXPECT_TRUE(is_accepted(*path.io, make_reply(*path.io, beta_, group)));
    EXPECT_EQ(write_block(path, 'a'), kSuccess);
  }
}

TEST_F(NvmeAccessTest, WrongSecretAndReplayedReplyAreRefused) {
  const std::array queues{open_queue(), open_queue(), open_queue()};
  for (const auto& queue : queues) connect_unauthenticated(*queue);
  const Capsule reply = make_reply(*queues[0], beta_);
  EXPECT_TRUE(is_accepted(*queues[0], reply));
  EXPECT_FALSE(is_accepted(*queues[1], make_reply(*queues[1], host_)));
  const Capsule second_attempt = make_reply(*queues[2], beta_);
  EXPECT_FALSE(is_accepted(*queues[2], reply));
  EXPECT_FALSE(is_accepted(*queues[2], second_attempt));
  EXPECT_EQ(execute_command(*queues[2], make_enable()).status, kAuthenticationRequired);
  EXPECT_EQ(refused_actions_.size(), 2);
}

TEST_F(NvmeAccessTest, NullGroupAndDegeneratePublicValuesAreRefused) {
  const auto queue = open_queue();
  connect_unauthenticated(*queue);
  EXPECT_EQ(read_field<ChapFailure>(exchange_messages(*queue, make_negotiate(DhGroup())), 7),
            ChapFailure::kGroupUnusable);
  for (const Bytes& value : {Bytes(256), Bytes{std::byte{1}}, Bytes(256, std::byte{0xff})}) {
    EXPECT_FALSE(compute_dh_shared_secret(DhGroup::kFfdhe2048, view_as_bytes("key"), value));
  }
}

TEST_F(NvmeAccessTest, RemappedHostWritesOnlyOnANewAssociationOnceItsFenceIsLifted) {
  const Path path = connect_path(0);
  EXPECT_EQ(write_block(path, 'a'), kSuccess);
  map_volume("data", host_, /*is_read_only=*/true);
  map_volume("data", host_);
  EXPECT_EQ(write_block(path, 'b'), kReservationConflict);
  EXPECT_EQ(write_block(connect_path(0), 'b'), kReservationConflict);
  administer([this](proto::Command& command) {
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_unfence_writer_name(host_.name());
  });
  EXPECT_EQ(write_block(connect_path(0), 'c'), kSuccess);
  EXPECT_EQ(read_block_natively(), 'c');
}

TEST_F(NvmeAccessTest, MappingsAndTheWriterClaimApply) {
  const proto::HostRecord gamma = register_host("gamma", /*allows_nqn_alone=*/true);
  Path path = connect_path(0, make_connect_options(gamma));
  const Capsule read = make_block_command(Opcode::kRead, kVolumeId, 0, kSectorSize);
  const Capsule identify = make_identify(IdentifyType::kNamespace, kVolumeId);
  EXPECT_EQ(execute_command(*path.admin, make_identify(IdentifyType::kActiveNamespaces)).data,
            Bytes(kBlockSize));
  EXPECT_EQ(execute_command(*path.admin, identify).data, Bytes(kBlockSize));
  EXPECT_EQ(execute_command(*path.io, read).status, kAccessDenied);
  EXPECT_THAT(refused_actions_, ElementsAre("read volume ID 1"));

  map_volume("data", gamma, /*is_read_only=*/true);
  acknowledge_event(path, kNamespaceEvent);
  EXPECT_EQ(read_field<uint8_t>(execute_command(*path.admin, identify).data, 99), 1);
  EXPECT_EQ(execute_command(*path.io, read).status, kSuccess);
  EXPECT_EQ(write_block(path, 'g'), kWriteProtected);

  map_volume("data", gamma);
  EXPECT_EQ(write_block(connect_path(0), 'a'), kSuccess);
  world_.run_for(seconds(1));  // The claim outlasts the association.
  EXPECT_EQ(write_block(path, 'g'), kReservationConflict);
}

TEST_F(NvmeAccessTest, RevocationClosesBothPaths) {
  const std::array paths{connect_path(0), connect_path(1)};
  host_.set_version(++host_record_count_);
  host_.set_allows_nqn_alone(false);
  administer(
      [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host_; });
  EXPECT_EQ(write_block(paths[0], 'a'), kConnectionClosed);
  EXPECT_TRUE(wait_until_closed(*paths[1].io));
  EXPECT_EQ(read_block_natively(), '\0');
}

TEST_F(NvmeAccessTest, BothCredentialsWorkUntilTheirOverlapEnds) {
  map_volume("data", beta_);
  proto::HostRecord rotated = beta_;
  rotated.set_credential_id(beta_.credential_id() + 1000);
  const auto set_previous_credential = [&](CredentialId previous_id) {
    beta_.set_version(++host_record_count_);
    beta_.mutable_aliases()->set_credential_id(beta_.credential_id());
    beta_.mutable_aliases()->set_current_id(rotated.credential_id());
    beta_.mutable_aliases()->set_previous_id(previous_id);
    administer(
        [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = beta_; });
  };
  const auto authenticate = [&](InitiatorQueue& queue, const proto::HostRecord& key_owner) {
    return is_accepted(queue, make_reply(queue, key_owner));
  };
  const Path path{.admin = open_queue(), .io = open_queue()};
  const uint16_t controller_id = connect_unauthenticated(*path.admin);
  ASSERT_TRUE(authenticate(*path.admin, beta_));
  execute_command(*path.admin, make_enable());

  set_previous_credential(beta_.credential_id());
  connect_unauthenticated(*path.io, 1, controller_id);
  ASSERT_TRUE(authenticate(*path.io, rotated));
  EXPECT_EQ(write_block(path, 'a'), kSuccess);
  ASSERT_TRUE(authenticate(*path.admin, rotated));
  const auto outdated_queue = open_queue(1);
  connect_unauthenticated(*outdated_queue);
  ASSERT_TRUE(authenticate(*outdated_queue, beta_));

  set_previous_credential(0);
  EXPECT_TRUE(wait_until_closed(*outdated_queue));
  EXPECT_EQ(write_block(path, 'b'), kSuccess);
  const auto refused_queue = open_queue(1);
  connect_unauthenticated(*refused_queue);
  EXPECT_FALSE(authenticate(*refused_queue, beta_));
}

TEST_F(NvmeAccessTest, NoQueuedWriteStartsAfterTheChangeOfItsNqnIsAnswered) {
  const Path path = connect_path(0);
  limit_request_rate(100);
  for (char value = 1; value < 100; ++value) submit_write(path, value);
  world_.run_for(std::chrono::milliseconds(30));
  host_.set_nqn(host_.nqn() + "-other");
  host_.set_version(++host_record_count_);
  administer(
      [&](proto::Command& command) { *command.mutable_access()->mutable_put_host() = host_; });
  const char last_value = read_block_natively();
  world_.run_for(std::chrono::seconds(2));
  EXPECT_LT(last_value, 99);
  EXPECT_EQ(read_block_natively(), last_value);
}

TEST_F(NvmeAccessTest, AnnouncedQueuesDoNotCountAsUnauthenticated) {
  const Path path = connect_path(0);
  execute_command(*path.admin, make_set_queue_count(kMaxIoQueueCount));
  std::vector<std::unique_ptr<InitiatorQueue>> queues(AnonymousConnections::kMaxCount + 100);
  std::ranges::generate(queues, [this] { return open_queue(); });
  world_.run_for(seconds(1));
  EXPECT_EQ(std::ranges::count(queues, true, &InitiatorQueue::is_closed), 0);
  world_.run_for(seconds(35));
  EXPECT_EQ(std::ranges::count(queues, false, &InitiatorQueue::is_closed), kMaxIoQueueCount - 1);
}

TEST_F(NvmeAccessTest, UnauthenticatedConnectionsAreBoundedInNumberTimeAndPduSize) {
  const Path path = connect_path(0);
  std::vector<std::unique_ptr<InitiatorQueue>> queues(AnonymousConnections::kMaxCount + 300);
  std::ranges::generate(queues, [this] { return open_queue(); });
  const auto count_open = [&queues] {
    return std::ranges::count(queues, false, &InitiatorQueue::is_closed);
  };
  world_.run_for(seconds(1));
  EXPECT_GE(count_open(), AnonymousConnections::kRetainedCount);
  EXPECT_LE(count_open(), AnonymousConnections::kMaxCount);

  const auto queue = open_queue();
  queue->submit_command(make_write(kVolumeId, 0, Bytes(kMaxAdminDataSize + kSectorSize)));
  EXPECT_TRUE(wait_until_closed(*queue));
  EXPECT_EQ(queue->get_fatal_error(), FatalError::kDataLimitExceeded);

  world_.run_for(seconds(35));
  EXPECT_EQ(count_open(), 0);
  EXPECT_EQ(write_block(path, 'a'), kSuccess);
}

}  // namespace
}  // namespace pairstore::nvme
