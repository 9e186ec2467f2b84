#include "store/worker/delegated_sessions.h"

#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

// The fixture's own connection plays the reservation. Only shelf 0 exists.
class DelegatedSessionsTest : public ShelfFixture {
 protected:
  ShelfSession reserve_session(Epoch epoch = 1) {
    return {.state = wait_for_state(send_reserve(epoch))};
  }

  ErrorCode write_block() {
    std::optional<Status> result;
    sessions_.write({}, 0, std::array{view_as_bytes(block_)}, Durability::kVolatile,
                    [&result](const Status& status) { result = status; });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return *result ? ErrorCode::kOk : result->error().code;
  }

  ShelfClients shelves_ = connect_to_shelves(*runtime_, pool_, std::nullopt);
  std::vector<uint64_t> failed_tokens_;
  bool has_conflict_ = false;
  DelegatedShelfSessions sessions_{
      shelves_,
      1,
      {.on_disk_state_change = [] {},
       .on_session_failure = [this](size_t, uint64_t token,
                                    const Error&) { failed_tokens_.push_back(token); },
       .on_conflict = [this](const Error&) { has_conflict_ = true; }}};
};

TEST_F(DelegatedSessionsTest, FailedSessionIsReportedAndNeverUsedAgain) {
  ShelfSession session = reserve_session();
  sessions_.set_session(0, session);
  EXPECT_EQ(write_block(), ErrorCode::kOk);

  shelves_[0]->disconnect({.code = ErrorCode::kTimeout});
  EXPECT_THAT(failed_tokens_, testing::ElementsAre(session.get_token()));
  session.is_voting = true;  // A change that was in flight during the failure.
  sessions_.set_session(0, session);
  EXPECT_FALSE(sessions_.get_disk_state({}).is_available);
  EXPECT_EQ(write_block(), ErrorCode::kUnavailable);

  sessions_.set_session(0, reserve_session());
  EXPECT_EQ(write_block(), ErrorCode::kOk);
}

TEST_F(DelegatedSessionsTest, ShelfRefusesASessionThatHasEndedUnnoticed) {
  sessions_.set_session(0, reserve_session());
  const ShelfSession second_session = reserve_session();
  EXPECT_EQ(write_block(), ErrorCode::kSessionExpired);

  sessions_.set_session(0, second_session);
  reserve_session(2);
  EXPECT_EQ(write_block(), ErrorCode::kReservationConflict);
  EXPECT_TRUE(has_conflict_);
}

}  // namespace
}  // namespace pairstore
