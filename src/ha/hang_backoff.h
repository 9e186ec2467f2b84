#pragma once

#include <optional>

#include "base/types.h"

namespace pairstore {

// Work that hangs the owner usually hangs the next owner too, and starts again at each takeover.
// A controller that took a pool from a hung partner, and then lost it, therefore lets the next hang
// last longer before it takes the pool again, so that the work can finish where it is.
class HangBackoff {
 public:
  explicit HangBackoff(Duration peer_timeout) : peer_timeout_(peer_timeout) {}

  // Call at each poll of the standby. is_owner_hung is false for an owner that has exited, is
  // frozen or is silent. Returns true if a hang starts.
  bool record_owner_state(bool is_owner_hung, TimePoint now);
  [[nodiscard]] Duration get_delay() const;
  // True while the owner is hung, and has not been for as long as the current delay.
  [[nodiscard]] bool should_wait(TimePoint now) const;
  // An epoch that this controller served has ended, with a takeover by the partner or otherwise.
  void handle_epoch_end(bool was_taken_over);

 private:
  Duration peer_timeout_;
  int delay_factor_ = 0;
  std::optional<TimePoint> hang_start_time_;
  TimePoint last_hang_time_;
};

}  // namespace pairstore
