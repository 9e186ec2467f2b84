#include "pool/state/session_table.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

proto::OpenSession make_open_request(const std::string& name, uint64_t incarnation,
                                     ClientId expired_id = 0) {
  proto::OpenSession request;
  request.set_instance_name(name);
  request.set_incarnation(incarnation);
  request.set_expired_client_id(expired_id);
  return request;
}

ClientId open_session(HostSessionTable& table, const std::string& name, uint64_t incarnation) {
  const auto request = make_open_request(name, incarnation);
  EXPECT_TRUE(table.open_session(request, 1));
  return table.find_client(request);
}

TEST(SessionTableTest, ResultsSurviveACheckpoint) {
  HostSessionTable table;
  const ClientId client_id = open_session(table, "host", 1);
  table.record_result(client_id, 3, 1, ErrorCode::kNoSpace);
  table.record_result(client_id, 1, 1, ErrorCode::kOk);
  proto::PoolMetadata metadata;
  table.save(metadata);

  HostSessionTable loaded;
  loaded.load(metadata);
  EXPECT_EQ(loaded.find_result(client_id, 0).error().code, ErrorCode::kStaleRequest);
  EXPECT_EQ(loaded.find_result(client_id, 1).value(), ErrorCode::kOk);
  EXPECT_EQ(loaded.find_result(client_id, 2).value(), std::nullopt);
  EXPECT_EQ(loaded.find_result(client_id, 3).value(), ErrorCode::kNoSpace);
  EXPECT_GT(open_session(loaded, "other", 2), client_id);
}

TEST(SessionTableTest, EncodedSequenceNumbersKeepTheirValueAndTimestamp) {
  constexpr uint32_t kTimestamp = 0xfedc'ba98;
  constexpr uint64_t kWrap = uint64_t{1} << 32U;
  HostSessionTable table;
  const ClientId client_id = open_session(table, "host", 1);
  EXPECT_EQ(table.encode_sequence_number(client_id, 1, kTimestamp), 1);
  table.set_connection_token(client_id, 1);
  // The first is too far from 0 to be encoded. The others cross a multiple of 2^32 both ways.
  for (const uint64_t number : {kWrap - 3, kWrap + 1, kWrap - 1}) {
    const uint64_t encoded = table.encode_sequence_number(
        client_id, number, number > kWrap ? kTimestamp : kTimestamp + 2);
    EXPECT_EQ(table.decode_sequence_number(client_id, encoded), number);
    table.record_result(client_id, encoded, encoded - (number - (kWrap - 3)), ErrorCode::kOk);
  }
  proto::PoolMetadata metadata;
  table.save(metadata);
  HostSessionTable loaded;
  loaded.load(metadata);
  EXPECT_EQ(metadata.sessions(0).first_unanswered(), kWrap - 3);
  EXPECT_EQ(loaded.find_result(client_id, kWrap - 1).value(), ErrorCode::kOk);
  EXPECT_EQ(loaded.find_result(client_id, kWrap).value(), std::nullopt);
  EXPECT_EQ(loaded.find_result(client_id, kWrap + 1).value(), ErrorCode::kOk);
  EXPECT_EQ(loaded.get_progress(client_id).last_sequence_number, kWrap + 1);
  EXPECT_EQ(loaded.get_progress(client_id).last_timestamp, kTimestamp);

  loaded.close_session(client_id);
  metadata.Clear();
  loaded.save(metadata);
  table.load(metadata);
  proto::OpenSession request;
  request.set_first_client_id(client_id);
  ASSERT_TRUE(table.open_session(request, 1));
  EXPECT_EQ(table.get_progress(table.get_last_client_id()).last_timestamp, kTimestamp);
}

TEST(SessionTableTest, KeepsOnlyUnansweredResults) {
  HostSessionTable table;
  const ClientId client_id = open_session(table, "", 1);
  for (uint64_t number = 4; number < 100'000; ++number) {
    table.record_result(client_id, number, number - 3, ErrorCode::kOk);
  }
  proto::PoolMetadata metadata;
  table.save(metadata);
  EXPECT_EQ(metadata.sessions(0).results().size(), 4);
}

TEST(SessionTableTest, FencesOnlyEarlierSessionsOfTheSameInstance) {
  HostSessionTable table;
  const ClientId earlier = open_session(table, "gateway", 1);
  const ClientId unrelated = open_session(table, "other", 2);
  const ClientId fencing = open_session(table, "gateway", 3);
  const ClientId later = open_session(table, "gateway", 4);
  table.fence_earlier_sessions(fencing);
  EXPECT_EQ(table.find_result(earlier, 1).error().code, ErrorCode::kFenced);
  EXPECT_TRUE(table.check_session(unrelated));
  EXPECT_TRUE(table.check_session(fencing));
  EXPECT_TRUE(table.check_session(later));
}

TEST(SessionTableTest, ExpiredSessionCannotReopenAfterANewerIncarnation) {
  HostSessionTable table;
  const ClientId expired = open_session(table, "gateway", 1);
  table.close_session(expired);
  EXPECT_EQ(table.check_session(expired).error().code, ErrorCode::kSessionExpired);
  open_session(table, "gateway", 2);
  EXPECT_EQ(table.open_session(make_open_request("gateway", 1, expired), 1).error().code,
            ErrorCode::kFenced);
}

TEST(SessionTableTest, RemembersTheNewestIncarnationAfterItsSessionHasEnded) {
  HostSessionTable table;
  const auto run_session = [&table](const std::string& name, uint64_t incarnation) {
    const ClientId client_id = open_session(table, name, incarnation);
    table.record_result(client_id, 2, 2, ErrorCode::kOk);
    table.close_session(client_id);
    return client_id;
  };
  const ClientId replaced = run_session("database", 1);
  const ClientId newest = run_session("database", 2);
  table.close_session(open_session(table, "database", 3));  // It has sent no request.
  proto::PoolMetadata metadata;
  table.save(metadata);
  HostSessionTable loaded;
  loaded.load(metadata);
  const InstanceHistory& history = loaded.get_history();
  EXPECT_EQ(history.check_request(make_open_request("database", 1, replaced)).error().code,
            ErrorCode::kFenced);
  EXPECT_TRUE(history.check_request(make_open_request("database", 2, newest)));
  EXPECT_TRUE(history.check_request(make_open_request("database", 4)));
  EXPECT_TRUE(history.check_request(make_open_request("other", 1, replaced)));

  for (size_t index = 0; index < InstanceHistory::kMaxInstanceCount; ++index)
    run_session(std::to_string(index), 1);
  metadata.Clear();
  table.save(metadata);
  EXPECT_EQ(metadata.ended_sessions_size(), InstanceHistory::kMaxInstanceCount);
  loaded.load(metadata);
  EXPECT_FALSE(history.check_request(make_open_request("database", 1, replaced)));
  EXPECT_TRUE(history.check_request(make_open_request("database", 4)));
}

TEST(SessionTableTest, LongRunningClientReturnsAfterAnExpiryAlthoughTheHistoryIsFull) {
  InstanceHistory history;
  for (ClientId client_id = 2; client_id < 2 * InstanceHistory::kMaxInstanceCount; ++client_id) {
    history.add_session(kAdministratorCredentialId, std::to_string(client_id), client_id, 1);
  }
  history.add_session(kAdministratorCredentialId, "database", /*client_id=*/1, 1);
  EXPECT_TRUE(history.check_request(make_open_request("database", 1, 1)));
}

TEST(SessionTableTest, ResultsOfARetainedSessionSurviveACheckpointAndGoOnlyToItsProcess) {
  HostSessionTable table;
  proto::OpenSession request;
  request.set_incarnation(7);
  ASSERT_TRUE(table.open_session(request, /*epoch=*/1));
  const ClientId client_id = table.get_last_client_id();
  table.record_result(client_id, /*sequence_number=*/5, /*first_unanswered=*/4, ErrorCode::kOk);
  table.retain_session(client_id);
  table.close_session(client_id);
  proto::PoolMetadata metadata;
  table.save(metadata);
  HostSessionTable loaded;
  loaded.load(metadata);

  request.set_expired_client_id(client_id);
  const auto results = loaded.find_expired_results(request).value_or(proto::SessionResults());
  EXPECT_EQ(results.first_unanswered(), 4);
  EXPECT_EQ(results.results(), std::string("\xff\x00", 2));
  request.set_incarnation(8);
  EXPECT_FALSE(loaded.find_expired_results(request));
}

TEST(SessionTableTest, EvictionAfterATakeoverTakesFencedSessionsFirstAndWritersLast) {
  HostSessionTable table;
  std::vector<ClientId> client_ids;
  for (const char* instance_name : {"writer", "reader", "job", "job"}) {
    proto::OpenSession request;
    request.set_instance_name(instance_name);
    ASSERT_TRUE(table.open_session(request, /*epoch=*/1));
    client_ids.push_back(table.get_last_client_id());
  }
  table.fence_earlier_sessions(client_ids[3]);
  const auto is_writer = [&](ClientId client_id) { return client_id == client_ids[0]; };
  for (const size_t index : {2, 1, 3, 0}) {
    EXPECT_EQ(table.select_session_to_evict(std::nullopt, is_writer), client_ids[index]);
    table.close_session(client_ids[index]);
  }
}

}  // namespace
}  // namespace pairstore
