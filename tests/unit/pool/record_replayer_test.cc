#include "pool/state/record_replayer.h"

#include <gmock/gmock.h>

#include "pool/journal_writer.h"
#include "unit/pool/fixed_level_replication.h"

namespace pairstore {
namespace {

// Field 1000, a varint.
constexpr std::string_view kUnknownField = "\xC0\x3E\x01";

class RecordReplayerTest : public testing::Test {
 public:
  [[nodiscard]] RecordType get_last_record_type() const {
    return ring.read_record(ring.get_head().lsn).value().header.type;
  }

  static proto::JournalCommand make_resize_command(std::string_view extra_fields = "") {
    proto::JournalCommand command;
    auto& resize = *command.mutable_host_command()->mutable_resize_volume();
    EXPECT_TRUE(resize.ParseFromString(std::string(extra_fields)));
    resize.set_name("missing");
    resize.set_size_bytes(kMiB);
    return command;
  }

  void append_unchecked(RecordHeader header, std::string_view payload = "") {
    header.length = static_cast<uint32_t>(payload.size());
    ring.append_record(header, view_as_bytes(payload));
  }

  // Returns the first error's message.
  std::string replay_all_records() {
    PoolState state(ring);
    RecordReplayer replayer(state);
    for (Lsn lsn = 1; lsn <= ring.get_head().lsn; ++lsn) {
      const Status status = replayer.replay_record(ring.read_record(lsn).value());
      if (!status) return status.error().message;
    }
    return "";
  }

  Bytes memory = Bytes(kMiB);
  JournalRing ring{memory};
  PoolState owner_state{ring};
  FixedLevelReplication replication;
  JournalWriter writer{owner_state, replication, 1, {}, [] {}};
};

TEST_F(RecordReplayerTest, AcceptsACommandThatTheOwnerRefusedToo) {
  EXPECT_EQ(writer.append_command({}, make_resize_command()).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(get_last_record_type(), RecordType::kCommandResult);
  EXPECT_EQ(replay_all_records(), "");
}

TEST_F(RecordReplayerTest, OwnerWritesNoResultRecordAtTheFirstFeatureLevel) {
  replication.feature_level = kFirstFeatureLevel;
  EXPECT_FALSE(writer.append_command({}, make_resize_command()));
  EXPECT_EQ(get_last_record_type(), RecordType::kCommand);
  EXPECT_EQ(replay_all_records(), "");
}

TEST_F(RecordReplayerTest, OwnerJournalsOnlyARefusalForACommandWithAnUnknownField) {
  const Status status = writer.append_command({}, make_resize_command(kUnknownField));
  EXPECT_EQ(status.error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_last_record_type(), RecordType::kRefusal);
  EXPECT_EQ(replay_all_records(), "");
}

TEST_F(RecordReplayerTest, OwnerJournalsCredentialAliasesAndIqnsOnlyFromTheThirdFeatureLevel) {
  proto::HostRecord host_with_aliases;
  host_with_aliases.set_name("alpha");
  host_with_aliases.set_version(1);
  host_with_aliases.set_credential_id(1);
  proto::HostRecord host_with_iqn = host_with_aliases;
  proto::HostRecord host_with_addresses = host_with_aliases;
  host_with_addresses.set_version(3);
  host_with_addresses.set_nqn("nqn.2027-01.test:alpha");
  host_with_addresses.set_allows_multiple_addresses(true);
  host_with_iqn.set_version(2);
  host_with_iqn.add_iqns("iqn.2027-01.test:alpha");
  host_with_aliases.mutable_aliases()->set_credential_id(1);
  host_with_aliases.mutable_aliases()->set_current_id(2);
  for (const proto::HostRecord& host : {host_with_aliases, host_with_iqn, host_with_addresses}) {
    proto::JournalCommand put_command;
    *put_command.mutable_host_command()->mutable_access()->mutable_put_host() = host;
    proto::JournalCommand map_command;
    *map_command.mutable_host_command()->mutable_access()->mutable_map_volume()->mutable_host() =
        host;

    replication.feature_level = get_required_level(Feature::kHostAttributes) - 1;
    for (const proto::JournalCommand& command : {put_command, map_command}) {
      const Status status = writer.append_command({}, command);
      ASSERT_FALSE(status);
      EXPECT_EQ(status.error().code, ErrorCode::kFailedPrecondition);
      EXPECT_EQ(get_last_record_type(), RecordType::kRefusal);
    }
    replication.feature_level = get_required_level(Feature::kHostAttributes);
    EXPECT_TRUE(writer.append_command({}, put_command));
  }
}

TEST_F(RecordReplayerTest, RefusesAResultThatDiffersFromTheOwners) {
  append_unchecked({.type = RecordType::kCommand}, make_resize_command().SerializeAsString());
  append_unchecked({.type = RecordType::kCommandResult, .status = ErrorCode::kOk});
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("the owner's result"));
}

TEST_F(RecordReplayerTest, RefusesAnUnknownRecordType) {
  append_unchecked({.type = RecordType{99}});
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("record type 99"));
}

TEST_F(RecordReplayerTest, RefusesAnUnknownCommand) {
  proto::JournalCommand command;
  ASSERT_TRUE(command.mutable_host_command()->ParseFromString(std::string(kUnknownField)));
  append_unchecked({.type = RecordType::kCommand}, command.SerializeAsString());
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("field 1000 of pairstore.proto.Command;"));
}

TEST_F(RecordReplayerTest, RefusesAnUnknownFieldOfAKnownCommand) {
  append_unchecked({.type = RecordType::kCommand},
                   make_resize_command(kUnknownField).SerializeAsString());
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("Command.ResizeVolume"));
}

TEST_F(RecordReplayerTest, RefusesAMalformedCommand) {
  append_unchecked({.type = RecordType::kCommand}, "\x0A\x7F");
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("cannot be applied"));
}

TEST_F(RecordReplayerTest, RefusesAWriteToAnUnknownVolume) {
  append_unchecked({.volume_id = 7, .type = RecordType::kWrite}, std::string(kSectorSize, 'x'));
  EXPECT_THAT(replay_all_records(), testing::HasSubstr("cannot be applied"));
}

TEST_F(RecordReplayerTest, RefusesMetadataWithAnUnknownField) {
  const SharedBytes metadata(copy_bytes(view_as_bytes(kUnknownField)));
  EXPECT_THAT(owner_state.load_checkpoint(metadata).take_result().error().message,
              testing::HasSubstr("field 1000 of pairstore.proto.PoolMetadata"));
}

}  // namespace
}  // namespace pairstore
