#include "telemetry/events/event_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace pairstore {
namespace {

using namespace std::chrono_literals;

class EventLogTest : public testing::Test {
 protected:
  EventLogTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(output_)));
    spdlog::set_pattern("{%v}");
    set_log_format(LogFormat::kJsonMembers);
  }
  ~EventLogTest() override {
    spdlog::set_default_logger(previous_logger_);
    set_log_format(LogFormat::kText);
  }

  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  std::ostringstream output_;
  Duration unix_time_ = 100s;
  EventLog events_{[this] { return unix_time_; }};
  Logger logger_{"node", &events_};
};

TEST_F(EventLogTest, OneTypeDoesNotEvictAnother) {
  logger_.log_info("not an event");
  logger_.make_event_logger("takeover").log_info("first");
  for (int index = 0; index < 1000; ++index)
    logger_.make_event_logger("shelf").log_warning("{}", index);
  const auto events = events_.list_events_after({});
  ASSERT_EQ(events.size(), EventLog::kMaxEventsPerType + 1);
  EXPECT_EQ(events.front().message(), std::to_string(1000 - EventLog::kMaxEventsPerType));
  EXPECT_EQ(events.back().message(), "first");
}

TEST_F(EventLogTest, ReaderMissesNothingWhenTheClockStepsBack) {
  logger_.make_event_logger("mirror").log_info("first");
  const Duration cursor = std::exchange(unix_time_, 50s);
  logger_.make_event_logger("mirror").log_info("second");
  const auto events = events_.list_events_after(cursor);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events.front().message(), "second");
}

TEST_F(EventLogTest, RestoredEventFromTheFutureIsKeptAndHidesNoLaterOne) {
  proto::EventList saved;
  saved.add_events()->set_unix_nanoseconds(Duration(200s).count());
  events_.restore_events(saved);
  logger_.make_event_logger("mirror").log_info("later");
  EXPECT_EQ(events_.list_events_after({}).size(), 2);
  const auto events = events_.list_events_after(200s);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].unix_nanoseconds() - events[0].clock_offset_nanoseconds(),
            unix_time_.count());
}

TEST_F(EventLogTest, LogLineEscapesTheMessage) {
  const std::array phases{Phase{"fence", 1500us}};
  logger_.make_event_logger("takeover").log_phases(phases, "{}", "\",\"level\":\"x\n\x1b\xff");
  EXPECT_EQ(output_.str().find_first_of("\n\x1b\xff"), output_.str().size() - 1);
  const nlohmann::json expected{{"level", "info"},
                                {"component", "node"},
                                {"event", "takeover"},
                                {"message", "\",\"level\":\"x\n\x1b\ufffd"},
                                {"fence_ms", 1.5}};
  EXPECT_EQ(nlohmann::json::parse(output_.str()), expected);
}

}  // namespace
}  // namespace pairstore
