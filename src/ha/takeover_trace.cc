#include "ha/takeover_trace.h"

#include "base/audit.h"

namespace pairstore {
namespace {

std::string_view get_event_type(const NodeContext& node, const proto::MailboxRecord& record) {
  if (record.current_owner() == node.get_name()) return "recovery";
  const bool is_handover = node.partner.find_standby_status(record.epoch()) != nullptr;
  return is_handover && node.is_home_owner() ? "giveback" : "takeover";
}

}  // namespace

TakeoverTrace::TakeoverTrace(const NodeContext& node, const proto::MailboxRecord& record,
                             Duration detection_time)
    : node_(node),
      event_type_(get_event_type(node, record)),
      logger_(node.logger.make_event_logger(event_type_)),
      phase_start_(node.runtime.get_time()),
      phases_{{"detect", detection_time}} {}

void TakeoverTrace::finish_phase(std::string_view name) {
  const TimePoint now = node_.runtime.get_time();
  phases_.push_back({name, now - std::exchange(phase_start_, now)});
}

void TakeoverTrace::log_event(Epoch epoch, std::string_view reason) const {
  const JournalRing& ring = node_.replica.get_ring();
  logger_.log_phases(phases_, "took the pool at epoch {} and LSN {} with {} bytes of journal ({})",
                     epoch, ring.get_head().lsn, ring.get_used_bytes(), reason);
  record_audit_event({.pool_name = node_.pool.get_pool().name,
                      .user_name = node_.get_name(),
                      .action = fmt::format("{} at epoch {}: {}", event_type_, epoch, reason)});
}

}  // namespace pairstore
