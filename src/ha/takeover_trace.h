#pragma once

#include "ha/node_context.h"

namespace pairstore {

// Times the phases of one takeover, giveback or restart recovery, and logs them as one event.
class TakeoverTrace {
 public:
  // record is the one that the decision to take the pool was based on.
  TakeoverTrace(const NodeContext& node, const proto::MailboxRecord& record,
                Duration detection_time);

  // name is a string literal. The next phase starts now.
  void finish_phase(std::string_view name);
  void log_event(Epoch epoch, std::string_view reason) const;

 private:
  const NodeContext& node_;
  std::string_view event_type_;
  Logger logger_;
  TimePoint phase_start_;
  std::vector<Phase> phases_;
};

}  // namespace pairstore
