// What a round of probes asks for, and what its figures show.
#pragma once

#include <string>

#include "protocol/pair.pb.h"

namespace pairstore {

// Asks both controllers for several times what the busier one uses.
proto::SpeedReport make_comparison_request(const proto::SpeedReport& own,
                                           const proto::SpeedReport& partner, bool includes_cpu);
// Asks only the partner, for what this controller uses.
proto::SpeedReport make_readiness_request(const proto::SpeedReport& own,
                                          const proto::SpeedReport& partner);
bool is_speed_request_valid(const proto::SpeedReport& request, uint32_t core_count);

// True if the probes of report got half of every requested capacity.
bool has_met_request(const proto::SpeedReport& report);

// What is known about the partner before a round.
enum class SpeedSuspicion : uint8_t {
  kNone,  // A slow link counts only if both directions together use half of it.
  // The last round has found it slow. A starved machine's bandwidth fluctuates, so the further
  // rounds of a verdict need a smaller factor.
  kUnconfirmed,
  kUnready,  // The partner is idle, and has not met a readiness request.
  kSlow,     // It has to be faster to recover than it had to be to stay in use.
};

// True if slower's hypervisor grants a much smaller fraction of the CPU time that it asks for.
bool is_starved(const proto::SpeedReport& faster, const proto::SpeedReport& slower,
                SpeedSuspicion suspicion);

// Describes a resource of which the partner has much less, or returns an empty string. Both reports
// have the same request. If the probes of each show less of some resource, neither is slow.
std::string find_slow_resource(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                               SpeedSuspicion suspicion);

// own and partner are of a round that has shown a slow partner. Returns true if its later report
// has clearly more of each resource that it lacked. The shelves' load has changed since that round,
// so only a further comparison shows whether that is enough.
bool has_sped_up(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                 const proto::SpeedReport& later);

// For the log.
std::string describe_capacities(const proto::SpeedReport& report);

}  // namespace pairstore
