#include <gtest/gtest.h>

#include "frontend/nvme/host_access.h"

namespace pairstore::nvme {
namespace {

class HostIndexTest : public testing::Test {
 protected:
  HostIndexTest() { view_.buckets.fill(std::make_shared<const std::vector<HostView>>()); }

  // An empty nqn deletes the host.
  void set_host(const std::string& name, const std::string& nqn) {
    auto& bucket = view_.buckets.at(get_host_bucket(name));
    std::vector<HostView> hosts = *bucket;
    std::erase_if(hosts, [&](const HostView& host) { return host.record.name() == name; });
    if (!nqn.empty()) {
      proto::HostRecord& record = hosts.emplace_back().record;
      record.set_name(name);
      record.set_nqn(nqn);
    }
    std::ranges::sort(hosts, {}, [](const HostView& host) { return host.record.name(); });
    bucket = std::make_shared<const std::vector<HostView>>(std::move(hosts));
  }

  [[nodiscard]] HostIndex make_index(const HostIndex* previous) const {
    return {std::make_shared<const AccessView>(view_), previous};
  }

  static std::string find_name(const HostIndex& index, const std::string& nqn) {
    const HostView* host = index.find_host(nqn);
    return host == nullptr ? "" : host->record.name();
  }

  AccessView view_;
};

TEST_F(HostIndexTest, FollowsChangesWithoutAffectingItsPredecessor) {
  for (size_t index = 0; index < 1000; ++index) {
    set_host(fmt::format("host{}", index), fmt::format("nqn{}", index));
  }
  const HostIndex first = make_index(nullptr);
  set_host("host1", "");
  set_host("host2", "nqn1");
  set_host("new", "nqn-new");
  const HostIndex second = make_index(&first);
  for (const auto& [nqn, first_name, second_name] :
       {std::tuple("nqn1", "host1", "host2"), std::tuple("nqn2", "host2", ""),
        std::tuple("nqn3", "host3", "host3"), std::tuple("nqn-new", "", "new")}) {
    EXPECT_EQ(find_name(first, nqn), first_name);
    EXPECT_EQ(find_name(second, nqn), second_name);
  }
}

// A pool can learn of an NQN's new host before it learns that the former one has given it up.
TEST_F(HostIndexTest, AnNqnOfTwoHostsRemainsWithTheLastOne) {
  set_host("a", "nqn");
  set_host("b", "nqn");
  const HostIndex first = make_index(nullptr);
  EXPECT_EQ(find_name(first, "nqn"), "a");
  set_host("a", "");
  EXPECT_EQ(find_name(make_index(&first), "nqn"), "b");
}

}  // namespace
}  // namespace pairstore::nvme
