#include "unit/host/nbd/nbd_fixture.h"

namespace pairstore::nbd {
namespace {

using namespace std::string_literals;
using enum OptionReplyType;

std::string encode_string(const std::string& text) {
  return std::string(view_as_text(view_struct_bytes(BigEndian<uint32_t>(text.size())))) + text;
}

std::string encode_info_request(const std::string& name) { return encode_string(name) + "\0\0"s; }

std::string encode_context_request(const std::string& name) {
  return encode_string(name) + "\0\0\0\1"s + encode_string("base:allocation");
}

class NegotiationTest : public NbdFixture {
 protected:
  NegotiationTest() { start_server({.max_connection_count = 4}); }

  // Returns the type of the final reply, and stores the size that it reports in export_size_.
  OptionReplyType exchange_option(RawClient& client, Option option, std::string_view data = {}) {
    client.send_option(option, data);
    while (true) {
      const auto reply = receive_message<OptionReplyHeader>(client);
      EXPECT_EQ(reply.option.get(), option);
      ByteSpan body = view_as_bytes(client.input);
      const bool is_info = reply.type.get() == kInfo;
      if (is_info && consume_struct<BigEndian<InfoType>>(body).value().get() == InfoType::kExport) {
        export_size_ = consume_struct<ExportInfo>(body).value().size.get();
      }
      client.input.erase(0, reply.length.get());
      if (!is_info && reply.type.get() != kMetaContext) return reply.type.get();
    }
  }

  uint64_t export_size_ = 0;
};

TEST_F(NegotiationTest, ContinuesAfterInvalidOptions) {
  RawClient& client = start_handshake();
  const std::string valid_request = encode_info_request("first");
  EXPECT_EQ(exchange_option(client, Option{999}, "data"), kErrorUnsupported);
  EXPECT_EQ(exchange_option(client, Option::kList, "data"), kErrorInvalid);
  EXPECT_EQ(exchange_option(client, Option::kStructuredReply, "data"), kErrorInvalid);
  EXPECT_EQ(exchange_option(client, Option::kGo, std::string(100'000, 'x')), kErrorTooBig);
  EXPECT_EQ(exchange_option(client, Option::kGo, encode_info_request("third")),
            kErrorUnknownExport);
  EXPECT_EQ(exchange_option(client, Option::kGo, encode_info_request("")), kErrorUnknownExport);
  EXPECT_EQ(exchange_option(client, Option::kGo, valid_request + "x"), kErrorInvalid);
  for (size_t length = 0; length < valid_request.size(); ++length) {
    EXPECT_EQ(exchange_option(client, Option::kGo, valid_request.substr(0, length)), kErrorInvalid);
  }
  EXPECT_EQ(exchange_option(client, Option::kGo, valid_request), kAck);
}

TEST_F(NegotiationTest, GoRepeatsTheSizeOfInfoAndANewConnectionRefreshesIt) {
  RawClient& client = start_handshake();
  exchange_option(client, Option::kInfo, encode_info_request("first"));
  pool_.volume_size = 2 * kGiB;
  exchange_option(client, Option::kGo, encode_info_request("first"));
  EXPECT_EQ(export_size_, kGiB);
  exchange_option(start_handshake(), Option::kGo, encode_info_request("first"));
  EXPECT_EQ(export_size_, 2 * kGiB);
}

TEST_F(NegotiationTest, RefusesInvalidContextRequests) {
  RawClient& client = start_handshake();
  const std::string request = encode_context_request("first");
  EXPECT_EQ(exchange_option(client, Option::kSetMetaContext, request), kErrorInvalid);
  exchange_option(client, Option::kStructuredReply);
  for (size_t length = 0; length < request.size(); ++length) {
    EXPECT_EQ(exchange_option(client, Option::kSetMetaContext, request.substr(0, length)),
              kErrorInvalid);
  }
  EXPECT_EQ(exchange_option(client, Option::kSetMetaContext, request), kAck);
}

TEST_F(NegotiationTest, BlockStatusNeedsTheContextOfTheSelectedExport) {
  for (const auto& [context_export, expected_count] : {std::pair("second", 0), {"first", 1}}) {
    RawClient& client = start_handshake();
    exchange_option(client, Option::kStructuredReply);
    exchange_option(client, Option::kSetMetaContext, encode_context_request(context_export));
    exchange_option(client, Option::kGo, encode_info_request("first"));
    client.send_request(Command::kBlockStatus, 512);
    deliver_messages();
    EXPECT_EQ(pool_.map_count, expected_count);
  }
}

TEST_F(NegotiationTest, DisconnectsWhereTheProtocolRequiresIt) {
  start_handshake(/*flags=*/4);
  start_handshake().send_message(OptionHeader{.magic = 0});
  start_handshake().send_option(Option::kExportName, "third");
  EXPECT_EQ(exchange_option(start_handshake(), Option::kAbort), kAck);
  EXPECT_THAT(clients_, testing::Each(testing::Field(&RawClient::is_closed, true)));
}

TEST_F(NegotiationTest, RefusesConnectionsAboveTheLimit) {
  for (int count = 0; count < 4; ++count) open_export();
  const RawClient& refused_client = open_connection();
  deliver_messages();
  EXPECT_TRUE(refused_client.is_closed);
  clients_.pop_front();
  deliver_messages();
  EXPECT_FALSE(open_export().is_closed);
}

TEST_F(NegotiationTest, ServerThatCannotListenOpensNoSession) {
  ScriptedPoolClient second_pool;
  EXPECT_FALSE(start_nbd_server(runtime_, address_, {{"first", kVolumeId, &second_pool}}));
  EXPECT_FALSE(second_pool.has_session);
  EXPECT_TRUE(pool_.has_session);
}

}  // namespace
}  // namespace pairstore::nbd
