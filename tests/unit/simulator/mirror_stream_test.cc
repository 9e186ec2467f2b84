// What a mirror does with the stream of a newer release, which these tests send in the owner's
// place.
#include <gmock/gmock.h>

#include "ha/mirror/mirror_protocol.h"
#include "journal/journal_ring.h"
#include "journal/position_encoding.h"
#include "protocol/endpoints.h"
#include "protocol/pair.pb.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

class MirrorStreamTest : public testing::Test {
 public:
  MirrorStreamTest() {
    EXPECT_TRUE(cluster.wait_until_healthy());
    world.run_for(std::chrono::seconds(3));
    record = read_stored_record(cluster.get_shelf(0));
    ring.reset(decode_position(record.committed()));
  }

  // Continues the mirror with one record, and returns the message with which the partner closes.
  std::string send_record(FeatureLevel feature_level, RecordType type) {
    Process& process = cluster.get_controller(0).get_process();
    const auto connection = open_connection(
        process, process, get_link_endpoint(cluster.get_pool(), 1), Service::kMirror);
    std::string message;
    connection->set_callbacks({.on_frame =
                                   [this](FrameType /*type*/, ByteSpan body) {
                                     EXPECT_EQ(consume_struct<MirrorAck>(body).value().head_offset,
                                               ring.get_tail().offset);
                                   },
                               .on_close = [&](const Error& error) { message = error.message; }});
    proto::MirrorStart start;
    start.set_epoch(record.epoch());
    start.set_journal_id(record.partner_journal_id());
    *start.mutable_start() = record.committed();
    start.set_is_continuation(true);
    start.set_feature_level(feature_level);
    connection->send_message(FrameType::kMirrorStart, start);

    const MirrorAppend append{.offset = ring.get_tail().offset,
                              .committed = ring.get_tail(),
                              .checkpoint = decode_position(record.checkpoint())};
    const JournalRecord appended = ring.append_record({.epoch = record.epoch(), .type = type});
    connection->send_frame(FrameType::kMirrorAppend,
                           {view_struct_bytes(append), view_struct_bytes(appended.header)});
    world.run_until([&] { return !message.empty(); }, std::chrono::milliseconds(500));
    return message;
  }

  SimulatedCluster cluster;
  World& world = cluster.get_world();
  proto::MailboxRecord record;
  Bytes memory = Bytes(kMiB);
  JournalRing ring{memory};
};

TEST_F(MirrorStreamTest, OwnerRaisesThePoolToTheLevelOfBothControllers) {
  EXPECT_EQ(record.feature_level(), kSupportedFeatureLevel);
}

TEST_F(MirrorStreamTest, RecordOfAnUnknownTypeIsNeverAcknowledged) {
  EXPECT_THAT(send_record(kSupportedFeatureLevel, RecordType{99}),
              testing::HasSubstr("record type 99"));
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST_F(MirrorStreamTest, MalformedCommandIsNeverAcknowledged) {
  EXPECT_THAT(send_record(kSupportedFeatureLevel, RecordType::kCommand),
              testing::HasSubstr("cannot be applied"));
}

TEST_F(MirrorStreamTest, StreamAboveTheSupportedLevelIsRefused) {
  EXPECT_THAT(send_record(kSupportedFeatureLevel + 1, RecordType::kBoundary),
              testing::HasSubstr("supports levels up to"));
}

}  // namespace
}  // namespace pairstore::simulation
