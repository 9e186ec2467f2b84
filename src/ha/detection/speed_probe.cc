#include "ha/detection/speed_probe.h"

#include "protocol/endpoints.h"
#include "protocol/shelf_protocol.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// Three periods of a control group's quota.
constexpr Duration kSpeedProbeDuration = std::chrono::milliseconds(300);
constexpr Duration kCpuProbePollInterval = std::chrono::milliseconds(5);
constexpr Duration kNetworkProbeInterval = std::chrono::milliseconds(1);
constexpr uint32_t kProbeFrameSize = kMaxKeepaliveReplySize;
// The unanswered frames are at most those of this period, which bounds the queue on a slow link.
constexpr Duration kMaxProbeQueueTime = std::chrono::milliseconds(25);
// In sample intervals.
constexpr size_t kUsageWindow = 3;
constexpr size_t kTrafficWindow = 10;
constexpr double kBaselineWindow = 50;
constexpr double kDroppedTrafficRatio = 0.6;
constexpr Duration kStolenTimeSampleInterval = std::chrono::seconds(1);
constexpr size_t kStolenTimeWindow = 4;  // In those intervals.
// The fraction of an idle machine rests on a few ticks, so it counts as less.
constexpr uint64_t kMinRunnableTickCount = 20;

TrafficSample sum_process_traffic(Runtime& runtime) {
  TrafficSample sum;
  for (const TrafficSample& sample : runtime.sample_process_traffic()) {
    sum.sent_bytes += sample.sent_bytes;
    sum.received_bytes += sample.received_bytes;
  }
  return sum;
}

double compute_byte_rate(uint64_t initial_bytes, uint64_t final_bytes, Duration duration) {
  return static_cast<double>(std::max(final_bytes, initial_bytes) - initial_bytes) /
         to_seconds(duration);
}

class NetworkProbe {
 public:
  NetworkProbe(Runtime& runtime, PoolLocator pool, ProbeTraffic& traffic) : runtime_(runtime) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      Path& path = paths_[index];
      path.connection =
          open_connection(runtime, runtime, get_shelf_endpoint(pool, index), Service::kShelf);
      path.connection->set_callbacks({
          .on_frame =
              [&path, &traffic](FrameType /*type*/, ByteSpan body) {
                path.received_bytes += body.size();
                traffic.received_bytes += body.size();
                if (++path.reply_count >= path.first_padded_id)
                  traffic.sent_bytes += kProbeFrameSize;
              },
          .on_close = [&path](const Error& /*error*/) { path.connection.reset(); },
      });
    }
  }

  // Waits for the handshakes, and for the frames of an earlier measurement.
  Task<> wait_until_idle() {
    for (Path& path : paths_) send_request(path, 0, {});
    const TimePoint deadline = runtime_.get_time() + kSpeedProbeDuration;
    while (runtime_.get_time() < deadline && std::ranges::any_of(paths_, [](const Path& path) {
             return path.connection && path.reply_count < path.sent_count;
           })) {
      co_await sleep_for(runtime_, kNetworkProbeInterval);
    }
  }

  Task<> measure_sending(Capacity& capacity) {
    const Bytes padding(kProbeFrameSize, std::byte{0});
    const uint64_t start_bytes = sum_process_traffic(runtime_).sent_bytes;
    const uint64_t start_count = sum_paths(&Path::sent_count);
    for (Path& path : paths_) path.first_padded_id = path.sent_count + 1;
    const Duration elapsed = co_await send_requests(capacity.requested(), 0, padding);
    const uint64_t reply_count = sum_paths(&Path::reply_count);
    const uint64_t unanswered_count =
        sum_paths(&Path::sent_count) - std::max(reply_count, start_count);
    capacity.set_probed(compute_byte_rate(start_count, reply_count, elapsed) * kProbeFrameSize);
    capacity.set_total(std::max(
        capacity.probed(), compute_byte_rate(start_bytes + (unanswered_count * kProbeFrameSize),
                                             sum_process_traffic(runtime_).sent_bytes, elapsed)));
  }

  Task<> measure_receiving(Capacity& capacity) {
    const uint64_t start_bytes = sum_process_traffic(runtime_).received_bytes;
    const uint64_t start_probe_bytes = sum_paths(&Path::received_bytes);
    const Duration elapsed = co_await send_requests(capacity.requested(), kProbeFrameSize, {});
    capacity.set_probed(
        compute_byte_rate(start_probe_bytes, sum_paths(&Path::received_bytes), elapsed));
    capacity.set_total(std::max(
        capacity.probed(),
        compute_byte_rate(start_bytes, sum_process_traffic(runtime_).received_bytes, elapsed)));
  }

 private:
  struct Path {
    std::unique_ptr<Connection> connection;  // Null once closed.
    uint64_t sent_count = 0;
    uint64_t reply_count = 0;
    uint64_t received_bytes = 0;
    uint64_t first_padded_id = UINT64_MAX;  // All later requests are padded too.
  };

  static void send_request(Path& path, uint32_t reply_size, ByteSpan padding) {
    if (!path.connection) return;
    const ShelfRequest request{.request_id = ++path.sent_count,
                               .length = reply_size,
                               .disk_index = kLogDiskIndex,
                               .opcode = ShelfOpcode::kKeepalive};
    path.connection->send_frame(FrameType::kShelfRequest, {view_struct_bytes(request), padding});
  }

  // Returns the elapsed time.
  Task<Duration> send_requests(double bytes_per_second, uint32_t reply_size, ByteSpan padding) {
    const auto count_frames = [bytes_per_second](Duration duration) {
      return 1 + static_cast<uint64_t>(bytes_per_second * to_seconds(duration) / kProbeFrameSize /
                                       kQuorumShelfCount);
    };
    std::array<uint64_t, kQuorumShelfCount> frame_counts{};
    const TimePoint start_time = runtime_.get_time();
    Duration elapsed{};
    for (; elapsed < kSpeedProbeDuration; elapsed = runtime_.get_time() - start_time) {
      for (size_t index = 0; index < kQuorumShelfCount; ++index) {
        Path& path = paths_[index];
        while (path.connection && frame_counts[index] < count_frames(elapsed) &&
               path.sent_count - path.reply_count < count_frames(kMaxProbeQueueTime) &&
               path.connection->get_queued_bytes() < kMaxDiskTransferSize) {
          ++frame_counts[index];
          send_request(path, reply_size, padding);
        }
      }
      co_await sleep_for(runtime_, kNetworkProbeInterval);
    }
    co_return elapsed;
  }

  [[nodiscard]] uint64_t sum_paths(uint64_t Path::* counter) const {
    uint64_t sum = 0;
    for (const Path& path : paths_) sum += path.*counter;
    return sum;
  }

  Runtime& runtime_;
  std::array<Path, kQuorumShelfCount> paths_;
};

}  // namespace

void UsageMeter::add_sample(proto::SpeedReport& report) {
  samples_.push_back(
      {.time = runtime_.get_time(),
       .process_time = cpu_probe_ != nullptr ? cpu_probe_->get_process_time() : Duration(),
       .traffic = sum_process_traffic(runtime_)});
  if (samples_.size() > kTrafficWindow + 1) samples_.pop_front();
  if (samples_.size() <= kUsageWindow) return;
  const Sample& last = samples_.back();
  const Sample& recent = samples_[samples_.size() - 1 - kUsageWindow];
  const Duration duration = last.time - recent.time;
  report.mutable_cpu()->set_used(to_seconds(last.process_time - recent.process_time) /
                                 to_seconds(duration));
  report.mutable_send()->set_used(
      compute_byte_rate(recent.traffic.sent_bytes, last.traffic.sent_bytes, duration));
  report.mutable_receive()->set_used(
      compute_byte_rate(recent.traffic.received_bytes, last.traffic.received_bytes, duration));

  const Sample& first = samples_.front();
  bytes_per_second_ = compute_byte_rate(first.traffic.sent_bytes + first.traffic.received_bytes,
                                        last.traffic.sent_bytes + last.traffic.received_bytes,
                                        last.time - first.time);
  baseline_bytes_per_second_ += (bytes_per_second_ - baseline_bytes_per_second_) / kBaselineWindow;
}

void UsageMeter::discard_samples() {
  samples_.clear();
  baseline_bytes_per_second_ = bytes_per_second_;
}

bool UsageMeter::has_traffic_dropped() const {
  return samples_.size() > kTrafficWindow &&
         bytes_per_second_ < kDroppedTrafficRatio * baseline_bytes_per_second_;
}

void StolenTimeMeter::add_sample(const CpuProbe& cpu_probe, TimePoint now,
                                 proto::SpeedReport& report) {
  if (sample_time_ && now - *sample_time_ < kStolenTimeSampleInterval) return;
  sample_time_ = now;
  samples_.push_back(cpu_probe.read_machine_ticks());
  if (samples_.size() > kStolenTimeWindow + 1) samples_.pop_front();
  const auto compute_growth = [this](uint64_t MachineCpuTicks::* counter) {
    return std::max(samples_.back().*counter, samples_.front().*counter) -
           samples_.front().*counter;
  };
  const uint64_t stolen_count = compute_growth(&MachineCpuTicks::stolen_count);
  const uint64_t runnable_count = stolen_count + compute_growth(&MachineCpuTicks::busy_count);
  report.set_stolen_cpu_fraction(
      static_cast<double>(stolen_count) /
      static_cast<double>(std::max(runnable_count, kMinRunnableTickCount)));
}

Task<> probe_cpu_capacity(Clock& clock, CpuProbe& probe, proto::SpeedReport& report) {
  const TimePoint start_time = clock.get_time();
  const Duration start_process_time = probe.get_process_time();
  probe.start_threads(static_cast<size_t>(report.cpu().requested()), kSpeedProbeDuration);
  co_await sleep_for(clock, kSpeedProbeDuration);
  while (true) {
    if (const std::optional<Duration> thread_time = probe.try_join_threads()) {
      const double seconds = to_seconds(clock.get_time() - start_time);
      Capacity& capacity = *report.mutable_cpu();
      capacity.set_probed(to_seconds(*thread_time) / seconds);
      capacity.set_total(to_seconds(probe.get_process_time() - start_process_time) / seconds);
      co_return;
    }
    co_await sleep_for(clock, kCpuProbePollInterval);
  }
}

Task<> probe_network_capacity(Runtime& runtime, PoolLocator pool, ProbeTraffic& traffic,
                              proto::SpeedReport& report) {
  NetworkProbe probe(runtime, pool, traffic);
  co_await probe.wait_until_idle();
  co_await probe.measure_receiving(*report.mutable_receive());
  co_await probe.wait_until_idle();
  co_await probe.measure_sending(*report.mutable_send());
}

}  // namespace pairstore
