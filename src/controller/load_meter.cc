#include "controller/load_meter.h"

namespace pairstore {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr size_t kMaxSampleCount = 5;

}  // namespace

LoadMeter::LoadMeter(Clock& clock, std::function<Duration()> get_busy_time)
    : clock_(clock),
      get_busy_time_(std::move(get_busy_time)),
      samples_{take_sample()},
      sample_timer_(clock, kSampleInterval, [this] {
        samples_.push_back(take_sample());
        if (samples_.size() > kMaxSampleCount) samples_.pop_front();
      }) {}

void LoadMeter::record_request(const HostRequest& request) {
  if (request.opcode == HostOpcode::kRead) {
    totals_.set_read_count(totals_.read_count() + 1);
    totals_.set_read_bytes(totals_.read_bytes() + request.length);
  } else if (request.opcode == HostOpcode::kWrite) {
    totals_.set_write_count(totals_.write_count() + 1);
    totals_.set_write_bytes(totals_.write_bytes() + request.length);
  }
}

proto::PoolLoad LoadMeter::get_load() const {
  const Sample& first = samples_.front();
  const Sample last = take_sample();
  const double seconds = to_seconds(std::max(last.time - first.time, kSampleInterval));
  proto::PoolLoad load = totals_;
  load.set_busy_nanoseconds(last.busy_time.count());
  load.set_reads_per_second((last.read_count - first.read_count) / seconds);
  load.set_writes_per_second((last.write_count - first.write_count) / seconds);
  load.set_busy_fraction(to_seconds(last.busy_time - first.busy_time) / seconds);
  return load;
}

LoadMeter::Sample LoadMeter::take_sample() const {
  return {clock_.get_time(), get_busy_time_(), totals_.read_count(), totals_.write_count()};
}

}  // namespace pairstore
