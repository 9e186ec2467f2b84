#pragma once

#include <cstdint>

#include "protocol/host_protocol.h"

namespace pairstore {

// A flow is a sequence of requests that are admitted in order: the writes to one volume, or the
// commands of one client.
using FlowId = uint64_t;

constexpr FlowId get_flow_id(const HostRequest& request) {
  constexpr FlowId kClientFlowBit = FlowId{1} << 63;
  return request.volume_id != 0 ? request.volume_id : kClientFlowBit | request.client_id;
}

enum class AdmissionResult : uint8_t {
  kAdmitted,
  kFlowMustWait,  // The requests of other flows may proceed.
  kPoolMustWait,
};

}  // namespace pairstore
