#include "manager/host_cache.h"

#include <gmock/gmock.h>

#include "manager/host_replicas.h"
#include "pool/access/host_table.h"
#include "unit/manager/counting_store.h"

namespace pairstore {
namespace {

constexpr uint64_t kHostCount = 2000;

proto::HostRecord make_host(uint64_t index, uint64_t version) {
  proto::HostRecord host;
  host.set_name(fmt::format("host{}", index));
  host.set_credential_id(index + 1);
  host.set_version(version);
  return host;
}

class HostStore final : public CountingStore {
 public:
  void put_host(const proto::HostRecord& host) {
    ASSERT_TRUE(
        commit_transaction({.writes = {{kHostPrefix + host.name(), host.SerializeAsString()},
                                       {kHostStateKey, "pending"}}}));
  }
};

class HostCacheTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint64_t index = 0; index < kHostCount; ++index) {
      store_.put_host(make_host(index, 1));
      ASSERT_TRUE(table_.put_host(make_host(index, 1)));
    }
    ASSERT_EQ(cache_.read_snapshot().value().get_host_count(), kHostCount);
    ASSERT_EQ(store_.take_read_count(), kHostCount);
  }

  // Returns the names that the pool lists in answer to a comparison of all buckets.
  std::vector<std::string> compare_with_pool(size_t expected_equal_count) {
    proto::QueryResult result;
    std::vector<std::string> names;
    const proto::Query query = make_host_query(cache_.read_snapshot().value(), list_host_buckets());
    for (const proto::HostRecord& host : table_.select_records(query, result)) {
      names.push_back(host.name());
    }
    EXPECT_EQ(result.equal_host_buckets_size(), expected_equal_count);
    return names;
  }

  HostStore store_;
  HostCache cache_{store_};
  HostTable table_;
};

TEST_F(HostCacheTest, ReadsOnlyChangedRecordsAndKeepsEarlierSnapshots) {
  const HostSnapshot earlier = cache_.read_snapshot().value();
  EXPECT_EQ(store_.take_read_count(), 0U);
  store_.put_host(make_host(7, 2));
  const HostSnapshot later = cache_.read_snapshot().value();
  EXPECT_EQ(store_.take_read_count(), 1U);
  EXPECT_EQ(later.get_host_count(), kHostCount);
  EXPECT_EQ(later.get_host("host7").version(), 2U);
  EXPECT_EQ(earlier.get_host("host7").version(), 1U);
}

TEST_F(HostCacheTest, RestoredStoreThatReusesRevisionsIsReadAgain) {
  store_.lose_records();
  for (uint64_t version = 1; version <= kHostCount; ++version) {
    store_.put_host(make_host(7, version));
  }
  const HostSnapshot hosts = cache_.read_snapshot().value();
  EXPECT_EQ(hosts.get_host_count(), 1U);
  EXPECT_EQ(hosts.get_host("host7").version(), kHostCount);
}

TEST_F(HostCacheTest, PoolListsOnlyTheBucketThatDiffers) {
  EXPECT_THAT(compare_with_pool(kHostBucketCount), testing::IsEmpty());
  ASSERT_TRUE(table_.put_host(make_host(7, 2)));
  const std::vector<std::string> names = compare_with_pool(kHostBucketCount - 1);
  EXPECT_THAT(names, testing::Contains("host7"));
  EXPECT_THAT(names, testing::Each(testing::ResultOf(get_host_bucket, get_host_bucket("host7"))));
  store_.put_host(make_host(7, 2));
  EXPECT_THAT(compare_with_pool(kHostBucketCount), testing::IsEmpty());
}

}  // namespace
}  // namespace pairstore
