#include "ha/detection/speed_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "ha/detection/speed_probe.h"

namespace pairstore {
namespace {

constexpr double kComparisonFactor = 5;
// On a busy machine, the CPU time of one thread depends on the core that it happens to get.
constexpr double kMinComparedThreadCount = 4;
constexpr double kMinRequestedBytesPerSecond = 16 * kMiB;
constexpr double kMaxRequestedBytesPerSecond = 16.0 * kKiB * kMiB;
// A readiness probe loads the shelves of a survivor, which has little to spare (journal/6000). A
// link of 1 Gbit/s still fails it.
constexpr double kMaxReadinessBytesPerSecond = 256 * kMiB;
// The totals differ on equal machines that others contend for, if one process has more threads or
// connections. The probes differ on equal machines if one is busier. So both must differ.
constexpr double kSlowTotalRatio = 3;
constexpr double kSlowProbeRatio = 2;
constexpr double kSlowSumRatio = 2;
constexpr double kRecoveredTotalRatio = 2;
constexpr double kMinSpeedup = 1.5;

proto::SpeedReport make_speed_request(double thread_count, uint32_t core_count, double send_rate,
                                      double receive_rate) {
  proto::SpeedReport request;
  request.mutable_cpu()->set_requested(std::min<double>(std::ceil(thread_count), core_count));
  request.mutable_send()->set_requested(
      std::clamp(send_rate, kMinRequestedBytesPerSecond, kMaxRequestedBytesPerSecond));
  request.mutable_receive()->set_requested(
      std::clamp(receive_rate, kMinRequestedBytesPerSecond, kMaxRequestedBytesPerSecond));
  return request;
}

double sum_used_bandwidth(const proto::SpeedReport& report) {
  return report.send().used() + report.receive().used();
}

bool is_much_slower(const Capacity& own, const Capacity& partner, bool is_known_slow) {
  const double ratio = is_known_slow ? kRecoveredTotalRatio : kSlowTotalRatio;
  return own.total() > ratio * partner.total() && own.probed() > kSlowProbeRatio * partner.probed();
}

// direction is SpeedReport::send or receive.
bool is_link_slower(const proto::SpeedReport& faster, const proto::SpeedReport& slower,
                    const Capacity& (proto::SpeedReport::*direction)() const,
                    SpeedSuspicion suspicion) {
  const Capacity& fast_link = (faster.*direction)();
  const Capacity& slow_link = (slower.*direction)();
  // A link that is only a third as fast delays nobody while half of it is free. The other direction
  // counts, because it can share the limit. An idle partner would get half of the other's traffic.
  const double needed =
      suspicion == SpeedSuspicion::kUnready ? fast_link.used() : 2 * sum_used_bandwidth(slower);
  if (suspicion != SpeedSuspicion::kSlow && slow_link.total() >= needed) return false;
  // Both directions of a virtual network can share one limit, of which a busy machine has less
  // left.
  const auto sum_directions = [](const proto::SpeedReport& report, const Capacity& link) {
    return link.total() + sum_used_bandwidth(report) - link.used();
  };
  const bool is_known_slow =
      suspicion == SpeedSuspicion::kSlow || suspicion == SpeedSuspicion::kUnconfirmed;
  return is_much_slower(fast_link, slow_link, is_known_slow) &&
         sum_directions(faster, fast_link) > kSlowSumRatio * sum_directions(slower, slow_link);
}

std::string compare_resources(const proto::SpeedReport& faster, const proto::SpeedReport& slower,
                              SpeedSuspicion suspicion) {
  if (is_much_slower(faster.cpu(), slower.cpu(), suspicion == SpeedSuspicion::kSlow)) {
    return fmt::format("it gets {:.1f} cores, and its partner {:.1f}", slower.cpu().total(),
                       faster.cpu().total());
  }
  if (is_link_slower(faster, slower, &proto::SpeedReport::send, suspicion)) {
    return fmt::format("it sends {:.0f} MiB/s, and its partner {:.0f}",
                       slower.send().total() / kMiB, faster.send().total() / kMiB);
  }
  if (is_link_slower(faster, slower, &proto::SpeedReport::receive, suspicion)) {
    return fmt::format("it receives {:.0f} MiB/s, and its partner {:.0f}",
                       slower.receive().total() / kMiB, faster.receive().total() / kMiB);
  }
  return "";
}

}  // namespace

proto::SpeedReport make_comparison_request(const proto::SpeedReport& own,
                                           const proto::SpeedReport& partner, bool includes_cpu) {
  // The order of the arguments makes std::max ignore a NaN from the partner.
  const double thread_count =
      std::max(kMinComparedThreadCount,
               kComparisonFactor * std::max(own.cpu().used(), partner.cpu().used()));
  const double rate =
      kComparisonFactor * std::max(sum_used_bandwidth(own), sum_used_bandwidth(partner));
  return make_speed_request(includes_cpu ? thread_count : 0,
                            std::min(own.core_count(), partner.core_count()), rate, rate);
}

proto::SpeedReport make_readiness_request(const proto::SpeedReport& own,
                                          const proto::SpeedReport& partner) {
  proto::SpeedReport request =
      make_speed_request(std::min(own.cpu().used(), kMinComparedThreadCount),
                         std::min(own.core_count(), partner.core_count()),
                         std::min(own.send().used(), kMaxReadinessBytesPerSecond),
                         std::min(own.receive().used(), kMaxReadinessBytesPerSecond));
  request.set_is_one_sided(true);
  return request;
}

bool is_speed_request_valid(const proto::SpeedReport& request, uint32_t core_count) {
  const auto is_within = [](const Capacity& capacity, double limit) {
    return capacity.requested() >= 0 && capacity.requested() <= limit;
  };
  return is_within(request.cpu(), core_count) &&
         is_within(request.send(), kMaxRequestedBytesPerSecond) &&
         is_within(request.receive(), kMaxRequestedBytesPerSecond);
}

bool has_met_request(const proto::SpeedReport& report) {
  return std::ranges::all_of(
      std::array{&report.cpu(), &report.send(), &report.receive()},
      [](const Capacity* capacity) { return 2 * capacity->probed() >= capacity->requested(); });
}

std::string find_slow_resource(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                               SpeedSuspicion suspicion) {
  if (!compare_resources(/*faster=*/partner, /*slower=*/own, SpeedSuspicion::kNone).empty())
    return "";
  return compare_resources(own, partner, suspicion);
}

bool has_sped_up(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                 const proto::SpeedReport& later) {
  const auto is_still_slow = [](const Capacity& own_capacity, const Capacity& earlier_capacity,
                                const Capacity& later_capacity) {
    return is_much_slower(own_capacity, earlier_capacity, /*is_known_slow=*/true) &&
           is_much_slower(own_capacity, later_capacity, /*is_known_slow=*/true) &&
           later_capacity.total() <= kMinSpeedup * earlier_capacity.total();
  };
  return !is_still_slow(own.cpu(), partner.cpu(), later.cpu()) &&
         !is_still_slow(own.send(), partner.send(), later.send()) &&
         !is_still_slow(own.receive(), partner.receive(), later.receive());
}

std::string describe_capacities(const proto::SpeedReport& report) {
  const auto describe_capacity = [](const Capacity& capacity, double unit) {
    return fmt::format("{:.1f}/{:.1f}/{:.1f}", capacity.used() / unit, capacity.probed() / unit,
                       capacity.total() / unit);
  };
  return fmt::format("cores {}, MiB/s sent {}, received {}", describe_capacity(report.cpu(), 1),
                     describe_capacity(report.send(), kMiB),
                     describe_capacity(report.receive(), kMiB));
}

}  // namespace pairstore
