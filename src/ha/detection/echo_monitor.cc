#include "ha/detection/echo_monitor.h"

namespace pairstore {
namespace {

constexpr Duration kEchoInterval = std::chrono::milliseconds(20);

}  // namespace

EchoMonitor::EchoMonitor(Runtime& runtime, EchoChannels& channels,
                         std::optional<Duration> initial_silence,
                         Callback<const EchoState&> on_change)
    : clock_(runtime),
      start_time_(runtime.get_time()),
      start_timestamp_(runtime.generate_random()),
      pair_link_{.channel = &channels.pair_link, .is_echo_expected = initial_silence.has_value()},
      main_network_{.channel = &channels.main_network,
                    .is_echo_expected = initial_silence.has_value()},
      on_change_(std::move(on_change)),
      tick_timer_(runtime, kEchoInterval, [this] { handle_tick(); }) {
  for (Path* path : {&pair_link_, &main_network_}) {
    path->inactivity.add_tick(initial_silence.value_or(Duration::zero()));
    send_heartbeat(*path, start_time_);
  }
}

void EchoMonitor::handle_tick() {
  const TimePoint now = clock_.get_time();
  for (Path* path : {&pair_link_, &main_network_}) {
    const std::optional<TimePoint> previous_echoed_time = path->echoed_time;
    receive_heartbeats(*path, now);
    path->missed_echoes <<= 1;
    path->missed_echoes[0] = path->is_echo_expected && path->echoed_time == previous_echoed_time;
    send_heartbeat(*path, now);
  }
  const Duration timeout = timeout_.get_timeout(now);
  for (Path* path : {&pair_link_, &main_network_}) {
    path->inactivity.add_tick(kEchoInterval);
    if (path->is_echo_expected && !path->expiry_time && path->inactivity.has_exceeded(timeout)) {
      path->expiry_time = now;
    }
  }
  const EchoState state{
      .timeout = timeout,
      .link_expiry_time = pair_link_.expiry_time,
      .is_main_network_silent = main_network_.expiry_time.has_value(),
      .has_link_echo = pair_link_.is_echo_expected,
      .has_main_network_echo = main_network_.is_echo_expected,
      .has_heavy_loss = pair_link_.has_heavy_loss() && main_network_.has_heavy_loss()};
  if (std::exchange(state_, state) != state) on_change_(state);
}

void EchoMonitor::receive_heartbeats(Path& path, TimePoint now) {
  for (const HeartbeatDatagram& heartbeat : path.channel->receive_heartbeats()) {
    path.partner_timestamp = heartbeat.timestamp;
    handle_echo(path, heartbeat.echoed_timestamp, now);
  }
}

void EchoMonitor::handle_echo(Path& path, uint64_t timestamp, TimePoint now) {
  const uint64_t offset = timestamp - start_timestamp_;
  if (std::cmp_greater(offset, (now - start_time_).count())) return;
  const TimePoint echoed_time = start_time_ + Duration(offset);
  if (echoed_time <= path.echoed_time) return;
  // The age of the previous echo covers delay and loss. Without either it is two intervals.
  const Duration latency = now - path.echoed_time.value_or(echoed_time) - (2 * kEchoInterval);
  if (path.echoed_time) {
    timeout_.add_sample(latency, now);
  } else {
    timeout_.record_latency(latency, now);
  }
  path.echoed_time = echoed_time;
  path.is_echo_expected = true;
  path.inactivity.record_activity();
  path.expiry_time.reset();
}

void EchoMonitor::send_heartbeat(Path& path, TimePoint now) {
  path.channel->send_heartbeat(
      {.timestamp = start_timestamp_ + static_cast<uint64_t>((now - start_time_).count()),
       .echoed_timestamp = path.partner_timestamp});
}

}  // namespace pairstore
