#include "pool/moves/copy_job_table.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

class CopyJobTableTest : public testing::Test {
 protected:
  CopyJobTableTest() {
    table_.set_executor([this](const proto::MoveQuery& /*query*/, Callback<Status> on_complete) {
      executions_.push_back(std::move(on_complete));
    });
  }

  void submit_job(uint64_t number, uint64_t first_unanswered, uint64_t round = 1) {
    proto::MoveQuery query;
    query.set_round(round);
    query.mutable_copy_job()->set_number(number);
    query.mutable_copy_job()->set_first_unanswered(first_unanswered);
    table_.submit_job(query, [this](const Status& status) {
      results_.push_back(status ? ErrorCode::kOk : status.error().code);
    });
  }

  CopyJobTable table_;
  std::vector<Callback<Status>> executions_;
  std::vector<ErrorCode> results_;
};

TEST_F(CopyJobTableTest, ResentJobGetsTheResultOfItsOneExecution) {
  submit_job(0, 0);
  submit_job(0, 0);
  EXPECT_THAT(results_, testing::IsEmpty());
  executions_.at(0)(make_error(ErrorCode::kNoSpace, "full"));
  submit_job(0, 0);
  EXPECT_EQ(executions_.size(), 1);
  EXPECT_EQ(results_, std::vector(3, ErrorCode::kNoSpace));
}

TEST_F(CopyJobTableTest, JobThatArrivesAfterItsSuccessorIsRefusedInItsRound) {
  submit_job(1, 1);
  submit_job(0, 0);
  EXPECT_EQ(results_, std::vector{ErrorCode::kStaleRequest});
  submit_job(0, 0, /*round=*/2);
  EXPECT_EQ(executions_.size(), 2);
}

}  // namespace
}  // namespace pairstore
