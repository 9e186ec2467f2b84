#include "ha/detection/speed_rules.h"

#include <gmock/gmock.h>

#include "base/types.h"
#include "ha/detection/speed_probe.h"

namespace pairstore {
namespace {

proto::SpeedReport make_cpu_report(double probed_cores, double total_cores) {
  proto::SpeedReport report;
  report.mutable_cpu()->set_probed(probed_cores);
  report.mutable_cpu()->set_total(total_cores);
  return report;
}

proto::SpeedReport make_network_report(double used_mib, double probed_mib, double total_mib) {
  proto::SpeedReport report;
  report.mutable_send()->set_used(used_mib * kMiB);
  report.mutable_send()->set_probed(probed_mib * kMiB);
  report.mutable_send()->set_total(total_mib * kMiB);
  return report;
}

TEST(SlowResourceTest, AFifthOfTheCpuIsSlow) {
  EXPECT_EQ(
      find_slow_resource(make_cpu_report(1, 1.2), make_cpu_report(0.1, 0.2), SpeedSuspicion::kNone),
      "it gets 0.2 cores, and its partner 1.2");
  EXPECT_EQ(
      find_slow_resource(make_cpu_report(0.1, 0.2), make_cpu_report(1, 1.2), SpeedSuspicion::kNone),
      "");
}

TEST(SlowResourceTest, AnOverloadedEqualMachineIsNotSlow) {
  EXPECT_EQ(find_slow_resource(make_cpu_report(4, 4), make_cpu_report(1, 4), SpeedSuspicion::kNone),
            "");
}

TEST(SlowResourceTest, FewerThreadsOnAnEquallyContendedMachineAreNotSlow) {
  EXPECT_EQ(find_slow_resource(make_cpu_report(0.6, 4.6), make_cpu_report(0.6, 1.1),
                               SpeedSuspicion::kNone),
            "");
}

TEST(SlowResourceTest, ARecoveryNeedsMoreSpeedThanStayingInUse) {
  const proto::SpeedReport own = make_cpu_report(4, 4);
  EXPECT_EQ(find_slow_resource(own, make_cpu_report(1.5, 1.5), SpeedSuspicion::kNone), "");
  EXPECT_NE(find_slow_resource(own, make_cpu_report(1.5, 1.5), SpeedSuspicion::kSlow), "");
  EXPECT_EQ(find_slow_resource(own, make_cpu_report(2.5, 2.5), SpeedSuspicion::kSlow), "");
}

TEST(SlowResourceTest, ASlowLinkCountsOnlyOnceItIsFull) {
  const proto::SpeedReport own = make_network_report(100, 400, 500);
  EXPECT_EQ(find_slow_resource(own, make_network_report(95, 30, 100), SpeedSuspicion::kNone),
            "it sends 100 MiB/s, and its partner 500");
  const proto::SpeedReport idle_partner = make_network_report(1, 99, 100);
  EXPECT_EQ(find_slow_resource(own, idle_partner, SpeedSuspicion::kNone), "");
  EXPECT_NE(find_slow_resource(own, idle_partner, SpeedSuspicion::kSlow), "");
}

TEST(SlowResourceTest, BothDirectionsCanFillALink) {
  const proto::SpeedReport own = make_network_report(100, 400, 500);
  proto::SpeedReport partner = make_network_report(30, 60, 100);
  EXPECT_EQ(find_slow_resource(own, partner, SpeedSuspicion::kNone), "");
  partner.mutable_receive()->set_used(30 * kMiB);
  EXPECT_EQ(find_slow_resource(own, partner, SpeedSuspicion::kNone),
            "it sends 100 MiB/s, and its partner 500");
}

TEST(SlowResourceTest, AFactorOfTwoConfirmsOnlyASlowLink) {
  const proto::SpeedReport own = make_network_report(100, 400, 500);
  const proto::SpeedReport partner = make_network_report(120, 80, 200);
  EXPECT_EQ(find_slow_resource(own, partner, SpeedSuspicion::kNone), "");
  EXPECT_NE(find_slow_resource(own, partner, SpeedSuspicion::kUnconfirmed), "");
  EXPECT_EQ(
      find_slow_resource(own, make_network_report(140, 120, 260), SpeedSuspicion::kUnconfirmed),
      "");
  EXPECT_EQ(find_slow_resource(make_cpu_report(4, 4), make_cpu_report(1.5, 1.5),
                               SpeedSuspicion::kUnconfirmed),
            "");
}

TEST(SlowResourceTest, AnIdlePartnerIsSlowIfItCannotCarryItsHalfTwice) {
  const proto::SpeedReport partner = make_network_report(0, 100, 100);
  EXPECT_NE(
      find_slow_resource(make_network_report(150, 350, 500), partner, SpeedSuspicion::kUnready),
      "");
  EXPECT_EQ(
      find_slow_resource(make_network_report(90, 410, 500), partner, SpeedSuspicion::kUnready), "");
}

// The figures are of two equal VMs, of which the second served both pools.
TEST(SlowResourceTest, ALinkThatIsBusyInTheOtherDirectionIsNotSlow) {
  const auto make_report = [](double sent_mib, double used_mib, double probed_mib,
                              double total_mib) {
    proto::SpeedReport report = make_network_report(used_mib, probed_mib, total_mib);
    *report.mutable_receive() = report.send();
    report.clear_send();
    report.mutable_send()->set_used(sent_mib * kMiB);
    return report;
  };
  const proto::SpeedReport idle = make_report(16, 104, 311, 411);
  EXPECT_EQ(find_slow_resource(idle, make_report(183, 88, 69, 111), SpeedSuspicion::kNone), "");
  EXPECT_EQ(find_slow_resource(idle, make_report(20, 88, 69, 111), SpeedSuspicion::kNone),
            "it receives 111 MiB/s, and its partner 411");
}

TEST(SlowResourceTest, OfTwoSlowDirectionsTheMuchSlowerOneIsNamed) {
  proto::SpeedReport own = make_network_report(90, 160, 280);
  *own.mutable_receive() = own.send();
  proto::SpeedReport partner = make_network_report(8, 50, 60);
  *partner.mutable_receive() = make_network_report(11, 4, 12).send();
  EXPECT_EQ(find_slow_resource(own, partner, SpeedSuspicion::kNone),
            "it receives 12 MiB/s, and its partner 280");
  *partner.mutable_send() = make_network_report(16, 3, 17).send();
  EXPECT_EQ(find_slow_resource(own, partner, SpeedSuspicion::kNone),
            "it sends 17 MiB/s, and its partner 280");
}

TEST(SlowResourceTest, NeitherIsSlowIfEachLacksAnotherResource) {
  proto::SpeedReport first = make_cpu_report(4, 4);
  first.MergeFrom(make_network_report(95, 30, 100));
  proto::SpeedReport second = make_cpu_report(0.5, 0.5);
  second.MergeFrom(make_network_report(100, 400, 500));
  EXPECT_EQ(find_slow_resource(first, second, SpeedSuspicion::kNone), "");
  EXPECT_EQ(find_slow_resource(second, first, SpeedSuspicion::kNone), "");
}

// The survivor's load can leave the shelves too little bandwidth for the figure that it once had.
TEST(SlowResourceTest, AGainOfHalfLeadsToAComparison) {
  const proto::SpeedReport own = make_network_report(200, 310, 470);
  const proto::SpeedReport partner = make_network_report(60, 40, 60);
  EXPECT_FALSE(has_sped_up(own, partner, make_network_report(0, 80, 80)));
  EXPECT_TRUE(has_sped_up(own, partner, make_network_report(0, 100, 100)));
}

proto::SpeedReport make_starved_report(double stolen_cpu_fraction) {
  proto::SpeedReport report;
  report.set_stolen_cpu_fraction(stolen_cpu_fraction);
  return report;
}

TEST(SlowResourceTest, AMachineThatGetsHalfOfItsPartnersCpuFractionIsSlow) {
  const proto::SpeedReport starved = make_starved_report(0.6);
  EXPECT_EQ(find_slow_resource(make_starved_report(0.1), starved, SpeedSuspicion::kNone),
            "its hypervisor withholds 60% of its CPU time, and its partner's 10%");
  EXPECT_EQ(find_slow_resource(starved, make_starved_report(0.1), SpeedSuspicion::kNone), "");
  EXPECT_EQ(find_slow_resource(make_starved_report(0.3), starved, SpeedSuspicion::kNone), "");
  EXPECT_EQ(find_slow_resource(starved, starved, SpeedSuspicion::kSlow), "");
}

// An idle machine's probes succeed, although it is still starved.
TEST(SlowResourceTest, AVerdictHoldsWhileTheMachineIsStarved) {
  const proto::SpeedReport own = make_starved_report(0.1);
  const proto::SpeedReport partner = make_starved_report(0.6);
  EXPECT_NE(find_slow_resource(own, make_starved_report(0.45), SpeedSuspicion::kSlow), "");
  EXPECT_FALSE(has_sped_up(own, partner, make_starved_report(0.45)));
  EXPECT_EQ(find_slow_resource(own, make_starved_report(0.3), SpeedSuspicion::kSlow), "");
  EXPECT_TRUE(has_sped_up(own, partner, make_starved_report(0.3)));
}

TEST(SlowResourceTest, AStarvedMachineReplacesAPartnerWithASlowLinkAndNotTheReverse) {
  proto::SpeedReport starved = make_network_report(0, 250, 250);
  starved.set_stolen_cpu_fraction(0.65);
  EXPECT_EQ(find_slow_resource(starved, make_network_report(75, 10, 80), SpeedSuspicion::kNone),
            "it sends 80 MiB/s, and its partner 250");
  starved.mutable_send()->set_used(150 * kMiB);
  EXPECT_EQ(find_slow_resource(make_network_report(0, 80, 80), starved, SpeedSuspicion::kNone), "");
}

class FakeCpuProbe final : public CpuProbe {
 public:
  [[nodiscard]] uint32_t get_core_count() const override { return 1; }
  [[nodiscard]] Duration get_process_time() const override { return {}; }
  [[nodiscard]] MachineCpuTicks read_machine_ticks() const override { return ticks; }
  void start_threads(size_t /*thread_count*/, Duration /*duration*/) override {}
  std::optional<Duration> try_join_threads() override { return std::nullopt; }

  MachineCpuTicks ticks{.busy_count = 5000, .stolen_count = 5000};
};

TEST(StolenTimeMeterTest, TheFractionCoversTheLastSecondsOfABusyMachine) {
  FakeCpuProbe probe;
  StolenTimeMeter meter;
  proto::SpeedReport report;
  TimePoint now;
  const auto measure_fraction = [&](int second_count, MachineCpuTicks ticks_per_second) {
    for (int second = 0; second < second_count; ++second) {
      probe.ticks.busy_count += ticks_per_second.busy_count;
      probe.ticks.stolen_count += ticks_per_second.stolen_count;
      now += std::chrono::seconds(1);
      meter.add_sample(probe, now, report);
    }
    return report.stolen_cpu_fraction();
  };
  EXPECT_EQ(measure_fraction(5, {.busy_count = 100}), 0);
  EXPECT_EQ(measure_fraction(1, {.stolen_count = 100}), 0.25);
  EXPECT_EQ(measure_fraction(4, {.busy_count = 25, .stolen_count = 75}), 0.75);
  EXPECT_EQ(measure_fraction(4, {.stolen_count = 1}), 0.2);
}

TEST(SpeedRequestTest, AComparisonFollowsTheBusierControllerAndTheSmallerMachine) {
  proto::SpeedReport own = make_network_report(1, 0, 0);
  own.set_core_count(16);
  proto::SpeedReport partner = make_network_report(100, 0, 0);
  partner.set_core_count(8);
  partner.mutable_cpu()->set_used(3);
  const proto::SpeedReport request = make_comparison_request(own, partner, /*includes_cpu=*/true);
  EXPECT_EQ(request.send().requested(), 500 * kMiB);
  EXPECT_EQ(request.cpu().requested(), 8);
  EXPECT_TRUE(is_speed_request_valid(request, 8));
  EXPECT_FALSE(is_speed_request_valid(request, 7));
  EXPECT_EQ(make_comparison_request(own, partner, /*includes_cpu=*/false).cpu().requested(), 0);
}

TEST(SpeedRulesTest, TheLinksOfTwoFastControllersAreNotProbed) {
  const proto::SpeedReport fast = make_network_report(600, 0, 0);
  const proto::SpeedReport slow = make_network_report(100, 0, 0);
  EXPECT_EQ(make_comparison_request(fast, fast, /*includes_cpu=*/false).send().requested(),
            16 * kMiB);
  EXPECT_EQ(make_comparison_request(fast, slow, /*includes_cpu=*/false).send().requested(),
            3000 * kMiB);
}

}  // namespace
}  // namespace pairstore
