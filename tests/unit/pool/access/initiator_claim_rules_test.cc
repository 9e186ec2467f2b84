// The table of docs/security.md#initiators-with-two-networks.
#include <gtest/gtest.h>

#include <ostream>
#include <string>
#include <vector>

#include "pool/access/writer_claims.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// One session of host db1, which writes while every other boot is unreachable.
struct InitiatorStep {
  size_t controller_index = 0;
  std::string address;          // Empty with allows_multiple_addresses.
  std::string partner_address;  // Empty if the partner sees no path.
  bool is_admitted = true;
  uint64_t logout_id = 0;
  uint64_t partner_logout_id = 0;
  std::string host_identifier = kIscsiInstanceName;
  bool is_before_upgrade = false;
  bool is_gateway = false;
};

struct InitiatorCase {
  std::string name;
  std::vector<InitiatorStep> steps;
  std::optional<ClaimRules> only_rules;  // By default, those of the feature levels 4 and 5.
};

std::ostream& operator<<(std::ostream& stream, const InitiatorCase& test_case) {
  return stream << test_case.name;
}

InitiatorStep make_write(size_t controller_index, std::string address,
                         std::string partner_address = "") {
  return {.controller_index = controller_index,
          .address = std::move(address),
          .partner_address = std::move(partner_address)};
}

InitiatorStep make_nvme_write(std::string host_identifier, size_t controller_index,
                              std::string address, std::string partner_address = "") {
  InitiatorStep step = make_write(controller_index, std::move(address), std::move(partner_address));
  step.host_identifier = std::move(host_identifier);
  return step;
}

InitiatorStep expect_refusal(InitiatorStep step) {
  step.is_admitted = false;
  return step;
}

InitiatorStep add_logouts(InitiatorStep step, uint64_t logout_id, uint64_t partner_logout_id) {
  step.logout_id = logout_id;
  step.partner_logout_id = partner_logout_id;
  return step;
}

InitiatorStep use_third_level(InitiatorStep step) {
  step.is_before_upgrade = true;
  return step;
}

// Controller 0 sees the addresses a*, and controller 1 sees b*. A change of the controller is a
// takeover, a giveback or a move within the pair.
std::vector<InitiatorCase> list_initiator_cases() {
  const InitiatorStep original_a = make_write(0, "a1", "b1");
  const InitiatorStep original_b = make_write(1, "b1", "a1");
  const InitiatorStep replacement_a = make_write(0, "a2", "b2");
  const InitiatorStep replacement_b = make_write(1, "b2", "a2");
  const InitiatorStep gateway{.address = "a1", .is_gateway = true};
  return {
      {"OneNetwork", {make_write(0, "a1", "a1"), make_write(1, "a1", "a1"), make_write(0, "a1")}},
      {"TwoNetworks", {original_a, original_b, original_a, original_b}},
      {"UnseenPartnerPath", {make_write(0, "a1"), make_write(1, "b1"), make_write(0, "a1")}},
      {"ReplacementWithOneNetwork",
       {make_write(0, "a1", "a1"), make_write(1, "a2", "a2"), expect_refusal(make_write(1, "a1")),
        expect_refusal(make_write(0, "a1")), make_write(0, "a2")}},
      {"ReplacementOnOwner",
       {original_a, replacement_a, expect_refusal(original_a), expect_refusal(original_b),
        replacement_b, replacement_a}},
      {"ReplacementOnPartner",
       {original_a, replacement_b, expect_refusal(original_b), expect_refusal(original_a),
        replacement_a, replacement_b}},
      {"ReplacementOnPartnerWithOnePath",
       {original_a, make_write(1, "b2"), expect_refusal(original_a), expect_refusal(original_b),
        make_write(0, "a2")}},
      {"OwnerAddressChangedAfterLogout",
       {original_a, add_logouts(make_write(0, "a2", "b1"), 0, 7), make_write(1, "b1"),
        make_write(0, "a2"), make_write(1, "b1"), expect_refusal(original_a)}},
      {"PartnerAddressChangedAfterLogout",
       {original_a, add_logouts(make_write(1, "b2", "a1"), 0, 7), make_write(0, "a1"),
        make_write(1, "b2"), make_write(0, "a1"), expect_refusal(original_b)}},
      {"PartnerAddressChangedWhileConnected",
       {original_a, make_write(0, "a1", "b2"), make_write(1, "b2", "a1"), make_write(0, "a1")},
       ClaimRules::kStrictFences},
      {"ReplacementAfterSeveralPartnerAddresses",
       {original_a, make_write(0, "a1", "b3"), replacement_b, expect_refusal(original_b),
        expect_refusal(make_write(1, "b3", "a1")), expect_refusal(original_a), replacement_a,
        replacement_b}},
      {"ThirdPartnerAddressAfterLogout",
       {original_a, make_write(0, "a1", "b2"), add_logouts(make_write(1, "b3", "a1"), 0, 7),
        make_write(0, "a1"), make_write(1, "b3"), expect_refusal(original_b)}},
      {"PartnerAddressChangedBack",
       {original_a, make_write(0, "a1", "b2"), original_a, original_b, original_a, original_b}},
      {"ReplacementSeenDuringSessionOfOriginal",
       {original_a, make_write(0, "a1", "b2"), make_write(1, "b2"), expect_refusal(original_b),
        make_write(1, "b2")}},
      {"OriginalReturnsFirstAfterGiveback",
       {original_a, make_write(0, "a1", "b2"), replacement_b, expect_refusal(original_a),
        replacement_a}},
      {"PartnerAddressChangedBackAfterLogout",
       {original_a, make_write(0, "a1", "b2"), add_logouts(original_b, 0, 7), original_a,
        original_b}},
      {"OriginalStaysConnectedToPartner",
       {add_logouts(original_a, 6, 7), add_logouts(make_write(0, "a2", "b1"), 0, 7),
        expect_refusal(original_b)}},
      {"OriginalStaysConnectedToFormerOwner",
       {add_logouts(original_a, 6, 7), add_logouts(make_write(1, "b2", "a1"), 0, 6),
        expect_refusal(original_a)}},
      {"OriginalReturnsToPartnerAfterReplacement",
       {original_a, replacement_a, add_logouts(make_write(0, "a2", "b1"), 0, 7),
        expect_refusal(original_b), replacement_b}},
      {"FenceFromBeforeUpgrade",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")), replacement_a,
        replacement_b, replacement_a, expect_refusal(original_a)}},
      {"FenceFromBeforeUpgradeRefusesSecondAddress",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")), replacement_a,
        expect_refusal(original_b), replacement_b, expect_refusal(original_b), replacement_a}},
      {"FenceFromBeforeUpgradeAdmitsUnseenPartnerPath",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")),
        make_write(1, "b2"), expect_refusal(original_b), make_write(0, "a2")},
       ClaimRules::kStrictFences},
      {"FenceFromBeforeUpgradeAdmitsFurtherReplacement",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")), replacement_a,
        make_write(0, "a3", "b3"), expect_refusal(original_b), make_write(1, "b3", "a3")}},
      {"FenceFromBeforeUpgradeAdmitsNewAddressOfOneNetwork",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")),
        make_write(0, "a2", "a2"), make_write(1, "a3", "a3")}},
      {"WildcardFenceFromBeforeUpgrade",
       {use_third_level(make_nvme_write("one", 0, "")),
        use_third_level(make_nvme_write("one", 0, "a1")), make_nvme_write("one", 1, "b1")}},
      {"SettingMultipleAddressesKeepsFence",
       {make_nvme_write("one", 0, "a1"), make_nvme_write("two", 0, "a2"),
        expect_refusal(make_nvme_write("one", 0, "")), make_nvme_write("two", 0, ""),
        expect_refusal(make_nvme_write("one", 1, "")), make_nvme_write("two", 1, "")}},
      {"ClearingMultipleAddressesKeepsFence",
       {make_nvme_write("one", 0, ""), make_nvme_write("two", 0, ""),
        expect_refusal(make_nvme_write("one", 0, "a1")), make_nvme_write("two", 0, "a2"),
        expect_refusal(make_nvme_write("one", 1, "b1")), make_nvme_write("two", 1, "b2")}},
      {"SettingMultipleAddressesAfterAddressChange",
       {make_nvme_write("one", 0, "a1"), make_nvme_write("one", 0, "a2"),
        make_nvme_write("one", 0, ""), make_nvme_write("one", 1, "")}},
      {"ReplacementOnlyOnPartner",
       {original_a, make_write(0, "a1", "b2"), make_write(1, "b2"), expect_refusal(original_a),
        expect_refusal(original_b), make_write(1, "b2")},
       ClaimRules::kSingleWriters},
      {"ReplacementOnlyOnFormerOwner",
       {original_a, make_write(1, "b1", "a2"), make_write(0, "a2"), expect_refusal(original_b),
        expect_refusal(original_a), make_write(0, "a2")},
       ClaimRules::kSingleWriters},
      {"PartnerAddressChangedAfterLogoutOfBothPaths",
       {original_a, add_logouts(make_write(0, "a1", "b2"), 7, 0), make_write(1, "b2", "a1"),
        make_write(0, "a1"), make_write(1, "b2")}},
      {"FenceFromBeforeUpgradeRefusesUnseenPartnerPath",
       {use_third_level(make_write(0, "a1")), use_third_level(make_write(0, "a2")),
        expect_refusal(original_b), replacement_a, replacement_b, expect_refusal(original_b)},
       ClaimRules::kSingleWriters},
      {"KilledGatewayOfInitiator",
       {original_a, original_b, original_a, gateway, original_b, original_a},
       ClaimRules::kStrictFences},
      {"GatewayReplacesSilentInitiator",
       {original_a, original_b, original_a, gateway, expect_refusal(original_b),
        expect_refusal(original_a)},
       ClaimRules::kSingleWriters},
  };
}

class InitiatorClaimRulesTest : public testing::TestWithParam<InitiatorCase> {
 protected:
  InitiatorClaimRulesTest() {
    proto::PoolLifetime lifetime;
    lifetime.set_seed("seed");
    catalog_.begin_lifetime(lifetime);
    volume_.set_id(1);
    volume_.set_name("data");
    claims_.set_typed_writers(true);
  }

  static WriterIdentity make_identity(const InitiatorStep& step) {
    if (step.is_gateway) {
      return {.host_name = "db1",
              .machine_name = "one",
              .machine_id = 2,
              .boot_id = 3,
              .socket_path = "/a.sock"};
    }
    WriterIdentity identity =
        make_stock_identity("db1", step.host_identifier, step.address, step.controller_index);
    if (step.partner_address.empty()) return identity;
    if (step.partner_address == step.address) {
      identity.controller_mask = kBothControllersMask;
      return identity;
    }
    identity.partner_boot_id =
        make_stock_identity("db1", step.host_identifier, step.partner_address, 0).boot_id;
    identity.logout_id = step.logout_id;
    identity.partner_logout_id = step.partner_logout_id;
    return identity;
  }

  // Returns true if the write is admitted. Reloads the state afterwards, as a takeover does.
  bool execute_step(const InitiatorStep& step, bool is_confirmed_before_write) {
    claims_.set_strict_fences(!step.is_before_upgrade);
    claims_.set_single_writers(!step.is_before_upgrade && rules_ == ClaimRules::kSingleWriters);
    InitiatorStep login = step;
    if (!is_confirmed_before_write) login.partner_address.clear();
    const WriterIdentity identity = make_identity(login);
    EXPECT_TRUE(sessions_.open_session({}, /*epoch=*/1));
    const WriterSession session{.identity = identity,
                                .client_id = sessions_.get_last_client_id(),
                                .first_client_id = sessions_.get_last_client_id(),
                                .peer_address = step.address};
    claims_.replace_boot(volume_, session);
    const bool is_admitted = claims_.check_write(volume_, session).has_value();
    if (is_admitted) claims_.add_writer(volume_.id(), session);
    if (!step.partner_address.empty()) claims_.update_controller_mask(make_identity(step));
    claims_.remove_session(session.client_id, /*keeps_claims=*/true);
    proto::VolumeAccess access;
    claims_.save_volume(volume_.id(), /*includes_client_ids=*/true, access);
    claims_.remove_all_volumes();
    claims_.load_volume(volume_.id(), access);
    return is_admitted;
  }

  void execute_case(ClaimRules rules) {
    rules_ = rules;
    if (GetParam().only_rules.value_or(rules) != rules) return;
    for (const bool is_confirmed_before_write : {false, true}) {
      claims_.remove_all_volumes();
      size_t step_index = 0;
      for (const InitiatorStep& step : GetParam().steps) {
        EXPECT_EQ(execute_step(step, is_confirmed_before_write), step.is_admitted)
            << "rules " << int{std::to_underlying(rules)} << ", step_index " << step_index
            << ", is_confirmed_before_write " << is_confirmed_before_write;
        ++step_index;
      }
    }
  }

  ClaimRules rules_ = ClaimRules::kSingleWriters;
  VolumeCatalog catalog_;
  HostSessionTable sessions_;
  Volume volume_;
  WriterClaims claims_{catalog_, sessions_, [] { return std::vector<WriterSession>(); },
                       [](const std::string& /*host_name*/) { return true; },
                       [](VolumeId /*volume_id*/) {}};
};

TEST_P(InitiatorClaimRulesTest, AdmitsOnlyTheExpectedWrites) {
  execute_case(ClaimRules::kStrictFences);
  execute_case(ClaimRules::kSingleWriters);
}

INSTANTIATE_TEST_SUITE_P(Cases, InitiatorClaimRulesTest, testing::ValuesIn(list_initiator_cases()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore
