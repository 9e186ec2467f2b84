#include "ha/detection/traffic_meter.h"

#include <algorithm>

#include "ha/detection/path_meter.h"

namespace pairstore {
namespace {

constexpr size_t kRecentTrafficSampleCount = (3 * kPathSamplesPerSecond) + 1;
constexpr size_t kTrafficHistorySize = (60 * kPathSamplesPerSecond) + 1;

uint64_t get_increase(uint64_t earlier_bytes, uint64_t later_bytes) {
  return later_bytes - std::min(earlier_bytes, later_bytes);
}

}  // namespace

TrafficMeter::TrafficMeter(const PairConfig& pair) {
  for (const ControllerConfig& controller : pair.controllers) {
    for (size_t index = 0; index < pair.pools.size(); ++index) {
      link_addresses_.insert(get_pool_address(controller.link_address, index));
    }
  }
}

void TrafficMeter::add_samples(std::span<const TrafficSample> samples,
                               const TrafficSample& probe_bytes) {
  if (history_.size() == kTrafficHistorySize) history_.pop_front();
  Totals& totals = history_.emplace_back();
  for (const TrafficSample& sample : samples) {
    const bool is_link = link_addresses_.contains(sample.server_address);
    for (const Scope scope : {is_link ? Scope::kPairLink : Scope::kMainNetwork, Scope::kBoth}) {
      auto& [sent_bytes, received_bytes] = totals[std::to_underlying(scope)];
      sent_bytes += sample.sent_bytes;
      received_bytes += sample.received_bytes;
    }
  }
  for (const Scope scope : {Scope::kMainNetwork, Scope::kBoth}) {
    auto& [sent_bytes, received_bytes] = totals[std::to_underlying(scope)];
    sent_bytes = get_increase(probe_bytes.sent_bytes, sent_bytes);
    received_bytes = get_increase(probe_bytes.received_bytes, received_bytes);
  }
}

uint64_t TrafficMeter::get_peak_bytes_per_second(Scope scope) const {
  return std::max(find_peak_rate(scope, Direction::kSend, kRecentTrafficSampleCount),
                  find_peak_rate(scope, Direction::kReceive, kRecentTrafficSampleCount));
}

uint64_t TrafficMeter::get_sustained_bytes_per_second(Scope scope, Direction direction) const {
  const uint64_t rate = find_peak_rate(scope, direction, kRecentTrafficSampleCount);
  return 2 * rate > find_peak_rate(scope, direction, kTrafficHistorySize) ? rate : 0;
}

uint64_t TrafficMeter::find_peak_rate(Scope scope, Direction direction, size_t sample_count) const {
  const auto get_bytes = [&](size_t index) {
    return history_[index][std::to_underlying(scope)][std::to_underlying(direction)];
  };
  uint64_t peak_bytes = 0;
  const size_t first_index = history_.size() - std::min(sample_count, history_.size());
  for (size_t index = first_index; index + kPathSamplesPerSecond < history_.size(); ++index) {
    peak_bytes = std::max(peak_bytes,
                          get_increase(get_bytes(index), get_bytes(index + kPathSamplesPerSecond)));
  }
  return peak_bytes;
}

}  // namespace pairstore
