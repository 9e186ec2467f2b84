#pragma once

#include "pool/journal_writer.h"
#include "runtime/clock.h"

namespace pairstore {

// Ends a timed overlap of credentials that no manager has ended. Controllers have no agreed wall
// clock, so an owner measures the overlap's duration with its monotonic clock, and periodically
// journals the remaining time for its successor. That misses an outage of the pool, so an overlap
// also ends once the wall clocks of the owner and of a majority of the shelves have passed its end.
class OverlapExpiry {
 public:
  // Lets a manager that is running end the overlap first.
  static constexpr Duration kGracePeriod = std::chrono::seconds(3);

  struct Dependencies {
    Clock& clock;
    Duration shelf_unix_time;  // That a majority of the shelves has reached. 0 if it is unknown.
    const HostTable& hosts;
    const ManagerRecordTable& records;
    JournalWriter& writer;
    std::function<bool()> is_paused;  // No record may then be appended.
    std::function<void(const proto::Command&)> on_command;
  };

  explicit OverlapExpiry(Dependencies dependencies);

  // Call after the hosts may have changed. Cheap if they have not.
  void update_deadlines();
  // Call before the first request. A timer repeats it.
  void end_expired_overlaps();

 private:
  struct Deadline {
    uint64_t host_version;
    TimePoint time;
    uint64_t overlap_id;
    Duration save_interval;
  };

  // Shortens the deadlines by the time that has passed under earlier owners.
  void restore_remaining_times();
  void save_remaining_times();
  bool try_append_command(const proto::JournalCommand& command);
  [[nodiscard]] bool has_expired(const proto::HostRecord& host, const Deadline& deadline) const;

  Dependencies pool_;
  TimePoint start_time_ = pool_.clock.get_time();
  uint64_t host_change_count_ = 0;
  std::map<std::string, Deadline> deadlines_;  // By host name.
  TimePoint next_save_time_ = TimePoint::min();
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
