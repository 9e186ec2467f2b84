#include "pool/requests/journal_pacer.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using namespace std::chrono_literals;

// A clock inside one long iteration of the event loop.
class LongIterationClock : public Clock {
 public:
  [[nodiscard]] TimePoint get_time() const override { return time_; }
  [[nodiscard]] TimePoint get_wake_time() const override { return TimePoint(1s); }
  std::unique_ptr<Timer> create_timer(Callback<> /*on_expiry*/) override { return nullptr; }
  void set_time(TimePoint time) { time_ = time; }

 private:
  TimePoint time_ = get_wake_time();
};

TEST(JournalPacerTest, ADelayEndsWithinTheIterationThatItBeganIn) {
  LongIterationClock clock;
  JournalPacer pacer(clock);
  pacer.charge_record(kMiB, 9 * kMiB, 100ms);
  const auto end_time = pacer.find_end_of_delay(false, false);
  ASSERT_GT(end_time, clock.get_time() + 5ms);
  clock.set_time(end_time.value_or(TimePoint()));
  EXPECT_EQ(pacer.find_end_of_delay(false, false), std::nullopt);
}

}  // namespace
}  // namespace pairstore
