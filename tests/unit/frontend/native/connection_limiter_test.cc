#include "frontend/native/connection_limiter.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

HostTable make_hosts(std::initializer_list<CredentialId> credential_ids) {
  HostTable hosts;
  for (const CredentialId id : credential_ids) {
    proto::HostRecord host;
    host.set_name(fmt::format("host{}", id));
    host.set_credential_id(id);
    EXPECT_TRUE(hosts.put_host(host));
  }
  return hosts;
}

TEST(ConnectionLimiterTest, HostGetsTwoSlotsForEachOfItsMappings) {
  Settings::Connections settings;
  settings.max_count_per_host = 8;
  ConnectionLimiter limiter(settings);
  const HostTable hosts = make_hosts({1});
  std::vector<ConnectionSlot> slots;
  while (auto slot = limiter.acquire_slot({"host1", 1}, &hosts, /*mapping_count=*/10)) {
    slots.push_back(*slot);
  }
  EXPECT_EQ(slots.size(), 20);
}

TEST(ConnectionLimiterTest, RemoteGetsHalfOfAllSlots) {
  Settings::Connections settings;
  settings.max_count = 100;
  settings.max_count_per_host = 8;
  ConnectionLimiter limiter(settings);
  HostTable hosts;
  proto::HostRecord remote;
  remote.set_name("remote.east");
  remote.set_credential_id(1);
  remote.set_is_remote(true);
  ASSERT_TRUE(hosts.put_host(remote));
  std::vector<ConnectionSlot> slots;
  while (auto slot = limiter.acquire_slot({"remote.east", 1}, &hosts)) slots.push_back(*slot);
  EXPECT_EQ(slots.size(), 50);
}

TEST(ConnectionLimiterTest, RevokedCredentialHoldsNoSlotOfOtherHosts) {
  Settings::Connections settings;
  settings.max_count = settings.max_count_per_host = 8;
  ConnectionLimiter limiter(settings);
  const Principal revoked{"alpha", 1};
  const Principal other{"beta", 2};
  std::vector<ConnectionSlot> slots;
  const auto count_new_slots = [&](const Principal& principal, const HostTable* hosts) {
    const size_t previous_count = slots.size();
    while (auto slot = limiter.acquire_slot(principal, hosts)) slots.push_back(*slot);
    return slots.size() - previous_count;
  };
  const HostTable before = make_hosts({1, 2});
  const HostTable after = make_hosts({2});
  ASSERT_EQ(count_new_slots(revoked, &before), 8);
  ASSERT_EQ(count_new_slots(other, &before), 0);
  EXPECT_EQ(count_new_slots(other, &after), 8);

  // New connections of the revoked credential are bounded, also while the hosts are unknown.
  slots.clear();
  EXPECT_EQ(count_new_slots(revoked, nullptr), 3);
  EXPECT_EQ(count_new_slots(other, nullptr), 8);
}

}  // namespace
}  // namespace pairstore
