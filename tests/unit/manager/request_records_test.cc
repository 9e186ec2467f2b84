#include "manager/catalog/request_records.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

class RequestExpiryTest : public testing::Test {
 protected:
  void write_key(const std::string& key) {
    ASSERT_TRUE(store_->commit_transaction({.writes = {{key, "0"}}}).value());
  }
  bool has_key(const std::string& key) { return store_->read_key(key)->is_present(); }

  // Runs two managers, whose clocks have different origins, once a minute.
  void run_managers(std::chrono::minutes duration) {
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += std::chrono::minutes(1)) {
      ASSERT_TRUE(first_manager_.expire_requests(now_));
      ASSERT_TRUE(second_manager_.expire_requests(now_ + std::chrono::days(9)));
    }
  }

  const std::unique_ptr<KeyValueStore> store_ = create_memory_store();
  RequestExpiry first_manager_{*store_};
  RequestExpiry second_manager_{*store_};
  std::chrono::steady_clock::time_point now_;
};

TEST_F(RequestExpiryTest, KeysLastADayWhateverTimeTheyHold) {
  const std::vector<std::string> keys{"requests/00/db", "responses/ff", "request-effects/a7",
                                      "lost-requests/pool0"};
  for (const std::string& key : keys) write_key(key);
  write_key("volumes/db");
  run_managers(std::chrono::hours(24));
  for (const std::string& key : keys) EXPECT_TRUE(has_key(key)) << key;
  write_key("responses/fe");
  run_managers(std::chrono::hours(2));
  for (const std::string& key : keys) EXPECT_FALSE(has_key(key)) << key;
  run_managers(std::chrono::hours(22));
  EXPECT_TRUE(has_key("responses/fe"));
  run_managers(std::chrono::hours(2));
  EXPECT_FALSE(has_key("responses/fe"));
  EXPECT_TRUE(has_key("volumes/db"));
}

TEST(RequestEffectTest, CommitsOnceAndNeverAfterTheResponse) {
  const std::unique_ptr<KeyValueStore> store = create_memory_store();
  Transaction effect;
  add_request_effect(effect, "01", "first");
  EXPECT_FALSE(check_request_effect(*store, "01"));
  EXPECT_TRUE(store->commit_transaction(effect).value());
  EXPECT_FALSE(store->commit_transaction(effect).value());
  EXPECT_EQ(read_request_effect(*store, "01").value(), "first");

  Transaction intent;
  add_request_attempt(intent, "02/group");
  EXPECT_TRUE(store->commit_transaction(intent).value());
  ASSERT_TRUE(store->commit_transaction({.writes = {{make_response_key("02"), "{}"}}}).value());
  EXPECT_FALSE(store->commit_transaction(intent).value());
  EXPECT_EQ(read_request_effect(*store, "02").error().code, ErrorCode::kCancelled);
}

}  // namespace
}  // namespace pairstore
