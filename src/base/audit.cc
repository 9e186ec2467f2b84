#include "base/audit.h"

namespace pairstore {
namespace {

AuditSink* audit_sink = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

void set_audit_sink(AuditSink* sink) { audit_sink = sink; }

void record_audit_event(AuditEvent event) {
  if (audit_sink != nullptr) audit_sink->add_event(std::move(event));
}

}  // namespace pairstore
