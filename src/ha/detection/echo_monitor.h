#pragma once

#include <bitset>

#include "config/cluster_config.h"
#include "ha/detection/echo_channel.h"
#include "runtime/adaptive_timeout.h"
#include "runtime/periodic_timer.h"
#include "runtime/runtime.h"

namespace pairstore {

struct EchoState {
  Duration timeout = kMinAdaptivePeerTimeout;
  // When the timeout expired on the pair link. Unset while echoes arrive, and without
  // has_link_echo.
  std::optional<TimePoint> link_expiry_time;
  bool is_main_network_silent = false;
  // True once the network is known to pass datagrams.
  bool has_link_echo = false;
  bool has_main_network_echo = false;
  // True if each network has lacked a new echo in most intervals of the last 2.56 s.
  bool has_heavy_loss = false;

  bool operator==(const EchoState&) const = default;
};

// Exchanges heartbeat datagrams with the partner on both networks. Each echoes the last timestamp
// received, so a new echo proves that both directions work, and its age measures their latency.
// TCP cannot do this: one retransmission takes as long as the shortest timeout.
class EchoMonitor {
 public:
  // channels must outlive it. With an initial_silence, both networks are known to pass datagrams,
  // so the timeout runs from that value. Otherwise it starts with a network's first echo.
  EchoMonitor(Runtime& runtime, EchoChannels& channels, std::optional<Duration> initial_silence,
              Callback<const EchoState&> on_change);

 private:
  static constexpr size_t kLossHistorySize = 128;

  struct Path {
    EchoChannel* channel;
    bool is_echo_expected;
    uint64_t partner_timestamp = 0;
    std::optional<TimePoint> echoed_time;  // When the newest echoed datagram was sent.
    InactivityTimer inactivity;
    std::optional<TimePoint> expiry_time;
    std::bitset<kLossHistorySize> missed_echoes;  // One bit per tick. Bit 0 is the latest.

    [[nodiscard]] bool has_heavy_loss() const {
      return 2 * missed_echoes.count() > kLossHistorySize;
    }
  };

  void handle_tick();
  void receive_heartbeats(Path& path, TimePoint now);
  void handle_echo(Path& path, uint64_t timestamp, TimePoint now);
  void send_heartbeat(Path& path, TimePoint now);

  Clock& clock_;
  TimePoint start_time_;
  // Random, so that an echo that was meant for an earlier EchoMonitor is out of range.
  uint64_t start_timestamp_;
  Path pair_link_;
  Path main_network_;
  AdaptiveTimeout timeout_{kMinAdaptivePeerTimeout, kMaxAdaptiveTimeout};
  EchoState state_;
  Callback<const EchoState&> on_change_;
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
