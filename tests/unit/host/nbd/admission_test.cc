#include "unit/host/nbd/nbd_fixture.h"

namespace pairstore::nbd {
namespace {

using NbdAdmissionTest = NbdFixture;

TEST_F(NbdAdmissionTest, ExportThatHoldsAllMemoryDoesNotBlockLargeRequestsOfAnother) {
  start_server({.total_memory_bytes = 192 * kKiB, .guaranteed_memory_bytes = 8 * kKiB});
  RawClient& first = open_export("first");
  for (int count = 0; count < 8; ++count) first.send_request(Command::kRead, 64 * kKiB);
  deliver_messages();
  ASSERT_EQ(pool_.requests.size(), 3);

  RawClient& second = open_export("second");
  for (int count = 0; count < 8; ++count) second.send_request(Command::kWrite, 64 * kKiB);
  deliver_messages();
  EXPECT_EQ(pool_.requests.size(), 5);

  // The second export continues within its share, although the first frees nothing.
  pool_.requests[3](Status());
  deliver_messages();
  EXPECT_EQ(pool_.requests.size(), 6);
}

}  // namespace
}  // namespace pairstore::nbd
