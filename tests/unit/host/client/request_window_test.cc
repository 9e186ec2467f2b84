#include "host/client/request_window.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace pairstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr ClientId kWindowClientId = 7;

auto has_range(uint64_t offset, uint32_t length) {
  return testing::AllOf(testing::Field(&HostRequest::offset, offset),
                        testing::Field(&HostRequest::length, length));
}

class RequestWindowTest : public testing::Test {
 protected:
  void add_operation(HostOpcode opcode, uint64_t offset, uint64_t length,
                     TimePoint deadline = TimePoint::max()) {
    window_.add_operation({.opcode = opcode,
                           .offset = offset,
                           .length = length,
                           .deadline = deadline,
                           .on_complete = [this](const Status& status) {
                             results_.push_back(status ? ErrorCode::kOk : status.error().code);
                           }});
  }

  std::vector<HostRequest> issue_requests(ClientId client_id = kWindowClientId) {
    std::vector<HostRequest> headers;
    while (const auto* request = window_.issue_request(client_id, /*is_session_ready=*/true)) {
      headers.push_back(request->header);
    }
    return headers;
  }

  RequestWindow::Request* find_request(const HostRequest& header) {
    return window_.find_request(
        {.client_id = header.client_id, .sequence_number = header.sequence_number});
  }

  void finish_request(const HostRequest& header, Status status = {}) {
    window_.finish_request(*find_request(header), std::move(status));
    window_.run_completions();
  }

  RequestWindow window_;
  std::vector<ErrorCode> results_;
};

TEST_F(RequestWindowTest, KeepsTheLargestTransferWholeAtAnyOffset) {
  add_operation(HostOpcode::kWrite, 512, kMaxTransferSize);
  EXPECT_THAT(issue_requests(), ElementsAre(has_range(512, kMaxTransferSize)));
}

TEST_F(RequestWindowTest, SplitsAtBlockBoundaries) {
  add_operation(HostOpcode::kWrite, 512, kMaxTransferSize + 512);
  EXPECT_THAT(issue_requests(), ElementsAre(has_range(512, kMaxTransferSize - 512),
                                            has_range(kMaxTransferSize, 1024)));
  add_operation(HostOpcode::kZero, 512, kMaxZeroSize + 512);
  EXPECT_THAT(issue_requests(),
              ElementsAre(has_range(512, kMaxZeroSize - 512), has_range(kMaxZeroSize, 1024)));
}

TEST_F(RequestWindowTest, LargeOperationDoesNotDelayOthers) {
  add_operation(HostOpcode::kWrite, 0, 32 * kMiB);
  const auto requests = issue_requests();
  ASSERT_THAT(requests, SizeIs(RequestWindow::kQueueBudget / kMaxTransferSize));

  add_operation(HostOpcode::kWrite, kGiB, 128 * kKiB);
  add_operation(HostOpcode::kWrite, 2 * kGiB, 8 * kKiB);
  EXPECT_THAT(issue_requests(), ElementsAre(has_range(2 * kGiB, 8 * kKiB)));

  finish_request(requests[0]);
  finish_request(requests[1]);
  EXPECT_THAT(issue_requests(), testing::Contains(has_range(kGiB, 128 * kKiB)));
}

TEST_F(RequestWindowTest, OldestUnansweredRequestLimitsSequenceNumbers) {
  add_operation(HostOpcode::kWrite, 0, 512);
  const HostRequest oldest = issue_requests().at(0);
  for (uint64_t count = 1; count < kSequenceWindowSize; ++count) {
    add_operation(HostOpcode::kWrite, 0, 512);
    finish_request(issue_requests().at(0));
  }
  add_operation(HostOpcode::kWrite, 0, 512);
  EXPECT_THAT(issue_requests(), IsEmpty());
  EXPECT_EQ(window_.get_first_unanswered(), oldest.sequence_number);
  finish_request(oldest);
  EXPECT_THAT(issue_requests(), SizeIs(1));
}

TEST_F(RequestWindowTest, FailedOperationWaitsForIssuedRequestsAndIssuesNoMore) {
  add_operation(HostOpcode::kWrite, 0, 32 * kMiB);
  const auto requests = issue_requests();
  finish_request(requests[0], make_error(ErrorCode::kNoSpace, "full"));
  for (const HostRequest& request : std::span(requests).subspan(1)) {
    EXPECT_THAT(results_, IsEmpty());
    finish_request(request);
  }
  EXPECT_THAT(issue_requests(), IsEmpty());
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kNoSpace));
}

TEST_F(RequestWindowTest, IssuesNothingUntilFirstUnansweredPassesAnAbandonedWrite) {
  const TimePoint deadline(std::chrono::seconds(1));
  add_operation(HostOpcode::kWrite, 0, 512);
  add_operation(HostOpcode::kWrite, 512, 512, deadline);
  const auto requests = issue_requests();
  window_.abandon_operations(deadline, {ErrorCode::kTimeout});
  window_.run_completions();
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kTimeout));
  EXPECT_EQ(find_request(requests[1]), nullptr);

  add_operation(HostOpcode::kWrite, 512, 512);
  EXPECT_THAT(issue_requests(), IsEmpty());
  finish_request(requests[0]);
  EXPECT_THAT(issue_requests(), SizeIs(1));
  EXPECT_GT(window_.get_first_unanswered(), requests[1].sequence_number);
}

TEST_F(RequestWindowTest, ReissuedRequestGetsANewId) {
  add_operation(HostOpcode::kRead, 512, 1024);
  const HostRequest original = issue_requests().at(0);
  window_.reissue_request(*find_request(original));
  EXPECT_EQ(window_.issue_request(0, /*is_session_ready=*/false), nullptr);
  const HostRequest reissued = issue_requests(kWindowClientId + 1).at(0);
  EXPECT_THAT(reissued, has_range(512, 1024));
  EXPECT_EQ(find_request(original), nullptr);
  finish_request(reissued);
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kOk));
}

}  // namespace
}  // namespace pairstore
