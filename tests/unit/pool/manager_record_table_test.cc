#include "pool/state/manager_record_table.h"

#include <gtest/gtest.h>

#include "protocol/manager_record_rules.h"

namespace pairstore {
namespace {

proto::ManagerRecord make_manager_record(const std::string& name, uint64_t version,
                                         const std::string& value, bool is_transient = false) {
  proto::ManagerRecord record;
  record.set_name(name);
  record.set_version(version);
  record.set_value(value);
  record.set_is_transient(is_transient);
  return record;
}

TEST(ManagerRecordTableTest, DeletionOutlastsACheckpointAndADelayedOlderRecord) {
  ManagerRecordTable table;
  ASSERT_TRUE(table.put_record(make_manager_record("tokens/a", 1, "hash")));
  ASSERT_TRUE(table.put_record(make_manager_record("tokens/a", 2, "")));
  proto::PoolMetadata metadata;
  table.save(metadata);

  ManagerRecordTable loaded;
  loaded.load(metadata);
  ASSERT_TRUE(loaded.put_record(make_manager_record("tokens/a", 1, "hash")));
  EXPECT_EQ(loaded.get_records().at("tokens/a").value(), "");
}

TEST(ManagerRecordTableTest, EvictsOnlyTheOldestTransientRecord) {
  ManagerRecordTable table;
  ASSERT_TRUE(table.put_record(make_manager_record("pairs", 1, "{}")));
  for (size_t index = 0; index <= kMaxTransientRecordCount; ++index) {
    ASSERT_TRUE(table.put_record(
        make_manager_record(std::to_string(index), 1000 - index, "1", /*is_transient=*/true)));
  }
  EXPECT_EQ(table.get_records().size(), kMaxTransientRecordCount + 1);
  EXPECT_TRUE(table.get_records().contains("pairs"));
  EXPECT_FALSE(table.get_records().contains(std::to_string(kMaxTransientRecordCount)));
}

}  // namespace
}  // namespace pairstore
