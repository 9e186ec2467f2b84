#pragma once

#include "ha/detection/impairment.h"
#include "ha/mailbox/mailbox.h"
#include "ha/mirror/mirror_protocol.h"
#include "ha/node_context.h"

namespace pairstore {

// Decides whether commits are better served by the two local logs or by the disk log. The local
// logs are written in either case, so they prove their speed before a commit waits for them.
class LocalLogMonitor {
 public:
  struct Sample {
    LocalLogAck owner_log;
    LocalLogAck partner_log;
    uint64_t mirrored_offset = 0;
    Duration disk_log_latency{};  // Of the last groups that it has written.
    bool are_logs_required = false;
  };

  LocalLogMonitor(const NodeContext& node, Mailbox& mailbox)
      : node_(node), mailbox_(mailbox), impairment_(kMaxHoldFactor) {}

  // Call every detection.heartbeat_interval while the mirror is in sync.
  void add_sample(const Sample& sample);
  // Call when the mirror is lost.
  void discard_samples();

  // Returns why commits should not wait for the local logs, or an empty string.
  [[nodiscard]] const std::string& get_obstacle() const {
    return impairment_.is_active() ? impairment_.get_description() : obstacle_;
  }

 private:
  static constexpr int kMaxHoldFactor = 64;
  static constexpr const char* kStartingObstacle = "the local logs are catching up";

  // What is wrong with one log, and for how many samples in a row.
  struct LogHistory {
    size_t late_count = 0;
    size_t slow_count = 0;
    uint64_t durable_offset = 0;
    bool is_suspect = false;  // It would be late or slow if the shelves were as fast as they were.
  };

  // Returns why the log is not to be used, or an empty string.
  std::string evaluate_log(const LocalLogAck& log, const std::string& controller_name,
                           const Sample& sample, LogHistory& history) const;
  // The disk log does not run beside the local logs, so its latency can be outdated. Mailbox writes
  // show whether the load, or a device or a machine that the nodes share, has slowed the shelves
  // too.
  Task<> time_mailbox_write();
  // Returns the longest of the recent ones, which include an unfinished one.
  [[nodiscard]] Duration get_mailbox_latency() const;

  const NodeContext& node_;
  Mailbox& mailbox_;
  std::array<LogHistory, kControllerCount> histories_;  // The owner's, and the partner's.
  uint64_t previous_mirrored_offset_ = 0;
  std::string obstacle_ = kStartingObstacle;
  Impairment impairment_;
  std::array<Duration, 2> mailbox_latencies_{};
  TimePoint mailbox_write_time_;
  Task<> mailbox_task_;
};

}  // namespace pairstore
