#include <gmock/gmock.h>

#include "ha/mailbox/mailbox_quorum.h"

namespace pairstore {
namespace {

Result<MailboxQuorum> read_record_of_release(uint32_t format_version, FeatureLevel feature_level) {
  ClusterConfig cluster;
  PairConfig& pair = cluster.pairs.emplace_back();
  pair.pools.resize(1);
  pair.journal_size_bytes = kMinJournalRegionSize;
  proto::MailboxRecord record;
  record.set_format_version(format_version);
  record.set_feature_level(feature_level);
  record.set_journal_capacity_bytes(kMinJournalRegionSize - kBlockSize);
  record.set_epoch(1);
  record.set_version(1);
  proto::ShelfState state;
  state.set_mailbox_record(record.SerializeAsString());
  return find_mailbox_quorum({.cluster = &cluster}, {state, state, state}, {});
}

TEST(MailboxCompatibilityTest, FirstFormatIsAdoptedInTheCurrentOneAtTheFirstLevel) {
  const proto::MailboxRecord record = read_record_of_release(1, 0).value().record;
  EXPECT_EQ(record.format_version(), kMailboxFormatVersion);
  EXPECT_EQ(get_feature_level(record), kFirstFeatureLevel);
}

TEST(MailboxCompatibilityTest, NewerFormatIsRefused) {
  EXPECT_THAT(read_record_of_release(kMailboxFormatVersion + 1, 0).error().message,
              testing::HasSubstr("format version"));
}

TEST(MailboxCompatibilityTest, HigherFeatureLevelIsRefused) {
  EXPECT_TRUE(read_record_of_release(kMailboxFormatVersion, kSupportedFeatureLevel));
  EXPECT_THAT(
      read_record_of_release(kMailboxFormatVersion, kSupportedFeatureLevel + 1).error().message,
      testing::HasSubstr("feature level"));
}

}  // namespace
}  // namespace pairstore
