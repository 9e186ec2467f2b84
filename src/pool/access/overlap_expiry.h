#pragma once

#include "pool/journal_writer.h"
#include "runtime/clock.h"

namespace pairstore {

// Ends a timed overlap of credentials that no manager has ended. Controllers have no agreed wall
// clock, so an owner waits for the overlap's whole duration from when it first sees the record.
class OverlapExpiry {
 public:
  // Lets a manager that is running end the overlap first.
  static constexpr Duration kGracePeriod = std::chrono::seconds(3);

  struct Dependencies {
    Clock& clock;
    const HostTable& hosts;
    JournalWriter& writer;
    std::function<bool()> is_paused;  // No record may then be appended.
    std::function<void(const proto::Command&)> on_command;
  };

  explicit OverlapExpiry(Dependencies dependencies);

  // Call after the hosts may have changed. Cheap if they have not.
  void update_deadlines();

 private:
  struct Deadline {
    uint64_t host_version;
    TimePoint time;
  };

  void end_expired_overlaps();

  Dependencies pool_;
  uint64_t host_change_count_ = 0;
  std::map<std::string, Deadline> deadlines_;  // By host name.
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
