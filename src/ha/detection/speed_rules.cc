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
// No probe of one thread shows three times this bandwidth, and trying takes half of a pool's loop
// while its hosts wait (journal/7001).
constexpr double kMinUncomparedBytesPerSecond = 512 * kMiB;
// The totals differ on equal machines that others contend for, if one process has more threads or
// connections. The probes differ on equal machines if one is busier. So both must differ.
constexpr double kSlowTotalRatio = 3;
constexpr double kSlowProbeRatio = 2;
constexpr double kSlowSumRatio = 2;
constexpr double kRecoveredTotalRatio = 2;
constexpr double kMinSpeedup = 1.5;
// Of the granted fractions of the CPU time. Each preemption also stalls the mirror, so from a
// factor of two on, the partner alone carries more than the pair (journal/7301).
constexpr double kStarvedRatio = 2;
constexpr double kStillStarvedRatio = 1.5;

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

std::string compare_probes(const proto::SpeedReport& faster, const proto::SpeedReport& slower,
                           SpeedSuspicion suspicion) {
  if (is_much_slower(faster.cpu(), slower.cpu(), suspicion == SpeedSuspicion::kSlow)) {
    return fmt::format("it gets {:.1f} cores, and its partner {:.1f}", slower.cpu().total(),
                       faster.cpu().total());
  }
  // A queue in one direction also delays the replies to the other's probe.
  const bool receives_slowly =
      is_link_slower(faster, slower, &proto::SpeedReport::receive, suspicion);
  if (is_link_slower(faster, slower, &proto::SpeedReport::send, suspicion) &&
      (!receives_slowly || slower.send().total() < kSlowTotalRatio * slower.receive().total())) {
    return fmt::format("it sends {:.0f} MiB/s, and its partner {:.0f}",
                       slower.send().total() / kMiB, faster.send().total() / kMiB);
  }
  if (receives_slowly) {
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
  const bool are_both_fast = std::min(sum_used_bandwidth(own), sum_used_bandwidth(partner)) >=
                             kMinUncomparedBytesPerSecond;
  const double rate = are_both_fast ? 0
                                    : kComparisonFactor * std::max(sum_used_bandwidth(own),
                                                                   sum_used_bandwidth(partner));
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

bool is_starved(const proto::SpeedReport& faster, const proto::SpeedReport& slower,
                SpeedSuspicion suspicion) {
  const double ratio = suspicion == SpeedSuspicion::kSlow ? kStillStarvedRatio : kStarvedRatio;
  return 1 - faster.stolen_cpu_fraction() > ratio * (1 - slower.stolen_cpu_fraction());
}

std::string find_slow_resource(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                               SpeedSuspicion suspicion) {
  if (!compare_probes(/*faster=*/partner, /*slower=*/own, SpeedSuspicion::kNone).empty()) return "";
  std::string resource = compare_probes(own, partner, suspicion);
  // The probes prevail over stolen time, also if this controller's slower link is idle. Otherwise
  // the two rules would move the pools back and forth.
  if (!resource.empty() || !is_starved(own, partner, suspicion) ||
      !compare_probes(/*faster=*/partner, /*slower=*/own, SpeedSuspicion::kSlow).empty()) {
    return resource;
  }
  return fmt::format("its hypervisor withholds {:.0f}% of its CPU time, and its partner's {:.0f}%",
                     100 * partner.stolen_cpu_fraction(), 100 * own.stolen_cpu_fraction());
}

bool has_sped_up(const proto::SpeedReport& own, const proto::SpeedReport& partner,
                 const proto::SpeedReport& later) {
  const auto is_still_slow = [](const Capacity& own_capacity, const Capacity& earlier_capacity,
                                const Capacity& later_capacity) {
    return is_much_slower(own_capacity, earlier_capacity, /*is_known_slow=*/true) &&
           is_much_slower(own_capacity, later_capacity, /*is_known_slow=*/true) &&
           later_capacity.total() <= kMinSpeedup * earlier_capacity.total();
  };
  return !is_starved(own, later, SpeedSuspicion::kSlow) &&
         !is_still_slow(own.cpu(), partner.cpu(), later.cpu()) &&
         !is_still_slow(own.send(), partner.send(), later.send()) &&
         !is_still_slow(own.receive(), partner.receive(), later.receive());
}

std::string describe_capacities(const proto::SpeedReport& report) {
  const auto describe_capacity = [](const Capacity& capacity, double unit) {
    return fmt::format("{:.1f}/{:.1f}/{:.1f}", capacity.used() / unit, capacity.probed() / unit,
                       capacity.total() / unit);
  };
  return fmt::format("cores {} ({:.0f}% stolen), MiB/s sent {}, received {}",
                     describe_capacity(report.cpu(), 1), 100 * report.stolen_cpu_fraction(),
                     describe_capacity(report.send(), kMiB),
                     describe_capacity(report.receive(), kMiB));
}

}  // namespace pairstore
