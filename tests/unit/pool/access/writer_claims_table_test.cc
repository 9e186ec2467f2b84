#include <gtest/gtest.h>

#include <deque>

#include "pool/access/writer_claims.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

class WriterClaimsTableTest : public testing::Test {
 protected:
  WriterClaimsTableTest() {
    catalog_.begin_lifetime(make_lifetime());
    volume_.set_id(1);
    volume_.set_name("data");
  }

  static proto::PoolLifetime make_lifetime() {
    proto::PoolLifetime lifetime;
    lifetime.set_seed("seed");
    return lifetime;
  }

  // A client of release 0.1.0 has an empty origin.
  WriterSession open_writer(const std::string& origin, std::string_view peer_address = "") {
    return open_session(parse_writer_name("administrator@" + origin), peer_address);
  }

  WriterSession open_session(const WriterIdentity& identity, std::string_view peer_address = "") {
    EXPECT_TRUE(sessions_.open_session({}, /*epoch=*/1));
    return open_sessions_.emplace_back(
        WriterSession{.identity = identities_.emplace_back(identity),
                      .client_id = sessions_.get_last_client_id(),
                      .first_client_id = sessions_.get_last_client_id(),
                      .peer_address = peer_address});
  }

  bool attach_and_write(const WriterSession& writer, bool is_forced = false,
                        std::initializer_list<std::string_view> replaced_names = {}) {
    proto::AccessCommand::AttachVolume command;
    command.set_is_forced(is_forced);
    for (const auto name : replaced_names) command.add_replaced_writer_names(std::string(name));
    return claims_.attach_writer(volume_, writer, command) && can_write(writer);
  }

  bool can_write(const WriterSession& writer) const {
    return claims_.check_write(volume_, writer).has_value();
  }

  // Also reloads the state, as a takeover does.
  proto::VolumeAccess save_access() {
    proto::VolumeAccess access;
    claims_.save_volume(volume_.id(), /*includes_client_ids=*/true, access);
    claims_.remove_all_volumes();
    claims_.load_volume(volume_.id(), access);
    return access;
  }

  std::deque<WriterIdentity> identities_;
  std::vector<WriterSession> open_sessions_;
  VolumeCatalog catalog_;
  HostSessionTable sessions_;
  Volume volume_;
  WriterClaims claims_{catalog_, sessions_, [this] { return open_sessions_; },
                       [](const std::string& /*host_name*/) { return true; },
                       [](VolumeId /*volume_id*/) {}};
};

TEST_F(WriterClaimsTableTest, ClientWithoutOriginWritesOnlyBesideTheGatewaysOfItsAddress) {
  const WriterSession gateway = open_writer("one:/a.sock", "10.0.0.1");
  EXPECT_TRUE(attach_and_write(gateway));
  const uint64_t change_count = save_access().writer_change_count();
  EXPECT_FALSE(attach_and_write(open_writer("", "10.0.0.2")));
  EXPECT_TRUE(attach_and_write(open_writer("", "10.0.0.1")));
  EXPECT_FALSE(attach_and_write(open_writer("", "10.0.0.2")));
  EXPECT_FALSE(attach_and_write(open_writer("two", "10.0.0.1")));
  EXPECT_TRUE(can_write(gateway));
  claims_.remove_session(gateway.client_id, /*keeps_claims=*/false);
  EXPECT_TRUE(attach_and_write(open_writer("one:/a.sock", "10.0.0.1")));
  EXPECT_EQ(save_access().writer_change_count(), change_count);
}

TEST_F(WriterClaimsTableTest, ClientWithoutOriginExcludesOtherAddresses) {
  const WriterSession program = open_writer("", "10.0.0.1");
  EXPECT_TRUE(attach_and_write(program));
  save_access();
  EXPECT_FALSE(attach_and_write(open_writer("", "10.0.0.2")));
  EXPECT_FALSE(attach_and_write(open_writer("two:/a.sock", "10.0.0.2")));
  EXPECT_TRUE(attach_and_write(open_writer("one:/a.sock", "10.0.0.1")));
  EXPECT_TRUE(can_write(program));
}

TEST_F(WriterClaimsTableTest, ForceWithoutOriginFencesAnotherAddressUntilItIsLifted) {
  EXPECT_TRUE(attach_and_write(open_writer("one:/a.sock", "10.0.0.1")));
  for (const std::string_view address : {"10.0.0.1", "10.0.0.2"}) {
    const WriterSession forced = open_writer("", address);
    EXPECT_TRUE(attach_and_write(forced, /*is_forced=*/true));
    claims_.remove_session(forced.client_id, /*keeps_claims=*/false);
    EXPECT_EQ(attach_and_write(open_writer("one:/a.sock", "10.0.0.1")), address == "10.0.0.1");
  }
}

TEST_F(WriterClaimsTableTest, GatewayThatWasStartingIsNotReplaced) {
  for (const bool attaches_first : {false, true}) {
    claims_.remove_all_volumes();
    const WriterSession temporary = open_writer("one:/a.sock");
    EXPECT_TRUE(attach_and_write(temporary));
    claims_.remove_session(temporary.client_id, /*keeps_claims=*/true);
    const WriterSession other = open_writer("one:/b.sock");
    const WriterSession gateway = open_writer("one:/a.sock");
    EXPECT_TRUE(!attaches_first || attach_and_write(gateway));
    EXPECT_TRUE(
        attach_and_write(other, /*is_forced=*/false, {format_writer_name(gateway.identity)}));
    EXPECT_EQ(claims_.has_writer(volume_.id(), gateway.identity), attaches_first);
    EXPECT_TRUE(attach_and_write(gateway));
  }
}

TEST_F(WriterClaimsTableTest, FencesOfReplacedGatewaysAreMergedAndStillRefuseThem) {
  std::vector gateways{open_writer("one:/first.sock")};
  EXPECT_TRUE(attach_and_write(gateways.back()));
  for (size_t index = 0; index < kMaxWriterCount + 1; ++index) {
    const std::string replaced_name = format_writer_name(gateways.back().identity);
    gateways.push_back(open_writer(fmt::format("one:/{}.sock", index)));
    ASSERT_TRUE(attach_and_write(gateways.back(), /*is_forced=*/false, {replaced_name}));
  }
  EXPECT_LE(save_access().fences_size(), kMaxUnmergedFenceCount);
  EXPECT_EQ(std::ranges::count_if(gateways, [this](auto& writer) { return can_write(writer); }), 1);
}

TEST_F(WriterClaimsTableTest, MergedFenceSparesRunningClientsThatWereNotFenced) {
  claims_.set_typed_writers(true);
  const WriterSession bystander = open_writer("two");
  std::vector gateways{open_writer("one:/first.sock")};
  EXPECT_TRUE(attach_and_write(gateways.back()));
  for (size_t index = 0; index < 3 * kMaxUnmergedFenceCount; ++index) {
    const std::string replaced_name = format_writer_name(gateways.back().identity);
    gateways.push_back(open_writer(fmt::format("one:/{}.sock", index)));
    ASSERT_TRUE(attach_and_write(gateways.back(), /*is_forced=*/false, {replaced_name}));
  }
  EXPECT_LE(save_access().fences_size(), kMaxUnmergedFenceCount);
  claims_.remove_session(gateways.back().client_id, /*keeps_claims=*/false);
  EXPECT_EQ(std::ranges::count_if(gateways, [this](auto& writer) { return can_write(writer); }), 1);
  EXPECT_TRUE(attach_and_write(bystander));

  claims_.fence_clients(volume_.id(), {.host_name = "administrator"});
  EXPECT_FALSE(can_write(bystander));
}

TEST_F(WriterClaimsTableTest, MergedFenceSparesARecentClientWhoseSessionHasExpired) {
  claims_.set_typed_writers(true);
  WriterIdentity replaced;
  for (size_t index = 0; index < 3 * kMaxUnmergedFenceCount; ++index) {
    const WriterSession bystander = open_writer("two");
    open_sessions_.clear();
    const WriterSession gateway = open_writer(fmt::format("one:/{}.sock", index));
    ASSERT_TRUE(attach_and_write(gateway, /*is_forced=*/false, {format_writer_name(replaced)}));
    replaced = gateway.identity;
    EXPECT_TRUE(claims_.get_claim(volume_.id()).check_fences(volume_, bystander, false)) << index;
  }
  EXPECT_LE(save_access().fences_size(), kMaxUnmergedFenceCount);
}

TEST_F(WriterClaimsTableTest, AdmittedFollowerOfAnEarlierReleaseIsFencedByAnotherWriter) {
  claims_.set_typed_writers(true);
  for (const std::string origin : {"one", ""}) {
    const WriterSession follower = open_writer(origin);
    proto::VolumeAccess access;
    *access.add_follower_scopes() = encode_writer_identity(follower.identity);
    claims_.load_volume(volume_.id(), access);
    save_access();
    const WriterSession other_machine = open_writer("two");
    EXPECT_TRUE(attach_and_write(other_machine));
    claims_.remove_session(other_machine.client_id, /*keeps_claims=*/false);
    EXPECT_FALSE(attach_and_write(follower)) << origin;
    EXPECT_TRUE(attach_and_write(open_writer(origin))) << origin;
  }
}

TEST_F(WriterClaimsTableTest, WriterThatStaysAttachedThroughUnsharingIsNoChangeOfWriter) {
  claims_.set_shared(volume_.id(), true);
  const WriterSession first = open_writer("one:/a.sock");
  EXPECT_TRUE(attach_and_write(first));
  EXPECT_TRUE(attach_and_write(open_writer("two:/a.sock")));
  claims_.set_shared(volume_.id(), false);
  claims_.add_writer(volume_.id(), first);
  EXPECT_EQ(save_access().writer_change_count(), 0);

  claims_.remove_session(first.client_id, /*keeps_claims=*/false);
  EXPECT_TRUE(claims_.lift_fences(volume_, "administrator@two"));
  EXPECT_TRUE(attach_and_write(open_writer("two:/a.sock")));
  EXPECT_EQ(save_access().writer_change_count(), 1);
}

TEST_F(WriterClaimsTableTest, UnknownAddressMatchesAnyOnlyBelowLevel3) {
  for (const bool has_typed_writers : {false, true}) {
    claims_.remove_all_volumes();
    claims_.set_typed_writers(has_typed_writers);
    EXPECT_TRUE(attach_and_write(open_writer("one:/a.sock")));
    EXPECT_EQ(attach_and_write(open_writer("", "10.0.0.2")), !has_typed_writers);
  }
}

TEST_F(WriterClaimsTableTest, ReleasedClonesDifferByTheirAddresses) {
  claims_.set_typed_writers(true);
  EXPECT_TRUE(attach_and_write(open_writer("one:/a.sock", "10.0.0.1")));
  EXPECT_FALSE(attach_and_write(open_writer("one:/a.sock", "10.0.0.2")));
  EXPECT_TRUE(attach_and_write(open_writer("one:/b.sock", "10.0.0.1")));
}

TEST_F(WriterClaimsTableTest, FencesOfReplacedBootsAreBoundedAndStillRefuseThem) {
  claims_.set_typed_writers(true);
  std::vector<WriterSession> boots;
  for (uint64_t boot_id = 1; boot_id <= 3 * kMaxBootFenceCount; ++boot_id) {
    boots.push_back(open_session(
        {.host_name = "db1", .machine_name = "one", .machine_id = 2, .boot_id = boot_id}));
    EXPECT_EQ(can_write(boots.back()), boot_id == 1);
    claims_.replace_boot(volume_, boots.back());
    EXPECT_TRUE(attach_and_write(boots.back()));
    EXPECT_LE(save_access().fences_size(), kMaxBootFenceCount + 1);
  }
  claims_.remove_session(boots.back().client_id, /*keeps_claims=*/false);
  EXPECT_EQ(std::ranges::count_if(boots, [this](auto& writer) { return can_write(writer); }), 1);
}

TEST_F(WriterClaimsTableTest, ExpiredClientOfAnInheritedClaimStaysFencedInACheckpoint) {
  claims_.set_typed_writers(true);
  const WriterSession paused = open_writer("", "10.0.0.1");
  EXPECT_TRUE(attach_and_write(paused));
  claims_.record_expiry(paused.client_id);
  claims_.remove_session(paused.client_id, /*keeps_claims=*/true);
  save_access();
  const WriterSession sibling = open_writer("one", "10.0.0.1");
  EXPECT_TRUE(attach_and_write(sibling));
  EXPECT_TRUE(can_write(paused));
  claims_.remove_session(sibling.client_id, /*keeps_claims=*/false);
  save_access();
  EXPECT_FALSE(can_write(paused));
}

class StrictFencesTest : public WriterClaimsTableTest {
 protected:
  StrictFencesTest() {
    claims_.set_typed_writers(true);
    claims_.set_strict_fences(true);
  }

  // Returns writer_change_count after a gateway of the machine has attached and detached.
  uint64_t run_gateway(const std::string& machine_name) {
    const WriterSession writer = open_writer(machine_name + ":/a.sock");
    EXPECT_TRUE(attach_and_write(writer));
    claims_.remove_session(writer.client_id, /*keeps_claims=*/false);
    return save_access().writer_change_count();
  }
};

TEST_F(StrictFencesTest, SharedVolumeCountsEveryOtherWriterButNoRestart) {
  claims_.set_shared(volume_.id(), true);
  const uint64_t first_count = run_gateway("one");
  EXPECT_EQ(run_gateway("one"), first_count);
  const WriterSession remaining = open_writer("one:/b.sock");
  EXPECT_TRUE(attach_and_write(remaining));
  EXPECT_EQ(run_gateway("two"), first_count + kSharedWriterIncrement);
  claims_.set_shared(volume_.id(), false);
  claims_.remove_session(remaining.client_id, /*keeps_claims=*/false);
  EXPECT_EQ(run_gateway("one"), first_count + kSharedWriterIncrement);
}

TEST_F(StrictFencesTest, WritableMappingIsCountedApartFromSharedWriters) {
  claims_.set_shared(volume_.id(), true);
  const uint64_t first_count = run_gateway("one");
  EXPECT_EQ(get_claim_generation(run_gateway("two")), get_claim_generation(first_count));
  claims_.count_writable_mapping(volume_.id());
  EXPECT_NE(get_claim_generation(run_gateway("one")), get_claim_generation(first_count));
}

TEST_F(StrictFencesTest, EveryReplacedBootStaysFenced) {
  WriterIdentity boot{.host_name = "db1", .machine_name = "one", .machine_id = 2};
  while (boot.boot_id < 3 * kMaxBootFenceCount) {
    ++boot.boot_id;
    const WriterSession writer = open_session(boot);
    claims_.replace_boot(volume_, writer);
    EXPECT_TRUE(attach_and_write(writer));
  }
  claims_.remove_session(sessions_.get_last_client_id(), /*keeps_claims=*/false);
  save_access();
  boot.boot_id = 1;
  EXPECT_FALSE(attach_and_write(open_session(boot)));
}

TEST_F(StrictFencesTest, ForgottenExpiredClientIsRefused) {
  for (size_t index = 0; index <= kMaxExpiredClientCount; ++index) {
    const WriterSession writer = open_writer("one");
    EXPECT_TRUE(attach_and_write(writer));
    claims_.record_expiry(writer.client_id);
    claims_.remove_session(writer.client_id, /*keeps_claims=*/true);
  }
  run_gateway("one");
  WriterSession resumed = open_writer("one");
  EXPECT_TRUE(can_write(resumed));
  resumed.first_client_id = open_sessions_.front().client_id;
  EXPECT_FALSE(can_write(resumed));
}

class ClaimSuccessionTest : public WriterClaimsTableTest {
 protected:
  ClaimSuccessionTest() {
    claims_.set_typed_writers(true);
    claims_.set_strict_fences(true);
  }

  static WriterIdentity make_initiator(std::string_view address, size_t controller_index) {
    return make_stock_identity("db1", "identifier", address, controller_index);
  }

  // Connects, writes while every other boot is unreachable, and disconnects.
  bool write_as_initiator(const WriterIdentity& identity) {
    const WriterSession session = open_session(identity);
    claims_.replace_boot(volume_, session);
    const bool is_admitted = can_write(session);
    if (is_admitted) claims_.add_writer(volume_.id(), session);
    claims_.remove_session(session.client_id, /*keeps_claims=*/true);
    save_access();
    return is_admitted;
  }
};

TEST_F(ClaimSuccessionTest, FormerPathIsFencedOnTheControllerOfItsSuccessor) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(write_as_initiator(make_initiator("10.0.0.1", 0)));
    EXPECT_TRUE(write_as_initiator(make_initiator("10.0.0.2", 1)));
  }
  EXPECT_EQ(save_access().fences_size(), 0);
  EXPECT_FALSE(write_as_initiator(make_initiator("10.0.0.1", 1)));
  EXPECT_FALSE(write_as_initiator(make_initiator("10.0.0.1", 0)));
  EXPECT_TRUE(write_as_initiator(make_initiator("10.0.0.2", 1)));
  EXPECT_TRUE(claims_.lift_fences(volume_, "db1"));
  EXPECT_TRUE(write_as_initiator(make_initiator("10.0.0.1", 1)));
}

TEST_F(ClaimSuccessionTest, BootFenceCoversOnlyAnUnambiguousPartnerPath) {
  for (const bool is_ambiguous : {false, true}) {
    claims_.remove_all_volumes();
    const WriterIdentity old_partner_path = make_initiator("10.0.1.1", 1);
    const WriterIdentity new_partner_path = make_initiator("10.0.1.2", 1);
    WriterIdentity old_boot = make_initiator("10.0.0.1", 0);
    old_boot.merge_partner_boot_id(old_partner_path.boot_id);
    if (is_ambiguous) old_boot.merge_partner_boot_id(new_partner_path.boot_id);
    EXPECT_TRUE(write_as_initiator(old_boot));
    EXPECT_TRUE(write_as_initiator(make_initiator("10.0.0.2", 0)));
    EXPECT_FALSE(write_as_initiator(old_partner_path));
    EXPECT_EQ(write_as_initiator(new_partner_path), !is_ambiguous);
  }
}

TEST_F(ClaimSuccessionTest, ChangeOfMultipleAddressesOptionFencesNothing) {
  for (const std::string_view address : {"10.0.0.1", "", "10.0.0.1", ""}) {
    EXPECT_TRUE(write_as_initiator(make_initiator(address, 0)));
  }
  EXPECT_EQ(save_access().fences_size(), 0);
}

TEST_F(ClaimSuccessionTest, RepeatedAttachDoesNotTakeAnUnsharedVolume) {
  claims_.set_shared(volume_.id(), true);
  const WriterSession standby = open_writer("one:/a.sock");
  const WriterSession primary = open_writer("two:/a.sock");
  EXPECT_TRUE(attach_and_write(standby));
  EXPECT_TRUE(attach_and_write(primary));
  claims_.set_shared(volume_.id(), false);
  EXPECT_TRUE(claims_.attach_writer(volume_, standby, {}));
  ASSERT_TRUE(can_write(primary));
  claims_.add_writer(volume_.id(), primary);
  EXPECT_FALSE(can_write(standby));
}

}  // namespace
}  // namespace pairstore
