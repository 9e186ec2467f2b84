#pragma once

#include <deque>

#include "protocol/host_paths.pb.h"
#include "protocol/host_protocol.h"

namespace pairstore {

// The deliveries of replies that no owner has journaled yet. See ComparisonHistory.
using DeliveryReports = std::deque<proto::DeliveredReplies>;

inline void add_delivery_reports(std::span<const SessionRequestId> ids, DeliveryReports& reports) {
  constexpr int kMaxRepliesPerReport = 256;
  for (const SessionRequestId& id : ids) {
    if (reports.empty() || reports.back().client_id() != id.client_id ||
        reports.back().sequence_numbers_size() == kMaxRepliesPerReport) {
      reports.emplace_back().set_client_id(id.client_id);
    }
    reports.back().add_sequence_numbers(id.sequence_number);
  }
}

// Returns a HostPathList with as many of the first reports as a heartbeat should carry.
inline std::string encode_delivery_reports(const DeliveryReports& reports) {
  constexpr size_t kMaxEncodedBytes = 32 * kKiB;
  proto::HostPathList list;
  size_t encoded_bytes = 0;
  for (const proto::DeliveredReplies& report : reports) {
    encoded_bytes += (*list.add_delivered_replies() = report).ByteSizeLong();
    if (encoded_bytes > kMaxEncodedBytes) break;
  }
  return list.SerializeAsString();
}

}  // namespace pairstore
