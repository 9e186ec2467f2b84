#include "simulation/simulator/moving_volume.h"

#include "host/client/volume_client.h"
#include "runtime/condition.h"

namespace pairstore::simulation {

MovingVolume::MovingVolume(World& world, std::string name)
    : world_(world), name_(std::move(name)), process_(world.add_process("host-" + name_)) {}

void MovingVolume::start_host(const SimulatedPair& pair, VolumeId volume_id) {
  const auto pools = std::make_shared<PoolClientSet>(process_, pair.config,
                                                     PoolClientOptions{.instance_name = name_});
  PoolClient& client =
      process_.adopt_object(create_volume_client(process_, pools, pair.get_pool(), volume_id));
  is_stopping_ = false;
  host_ = run_host(client, volume_id);
}

Status MovingVolume::stop_host() {
  is_stopping_ = true;
  const bool has_stopped =
      world_.run_until([this] { return !host_.is_running(); }, SimulatedCluster::kRecoveryTimeout);
  const Status status =
      has_stopped ? host_.take_result() : make_error(ErrorCode::kTimeout, "it gets no answer");
  host_ = {};
  process_.kill();
  if (status || (status.error().code == ErrorCode::kDataLoss && !rolled_back_pools_.empty())) {
    return {};
  }
  return make_error(
      status.error().code, "{}: host of {}: {}",
      status.error().code == ErrorCode::kCorruption ? "wrong read" : "unexpected error", name_,
      status.error().message);
}

size_t MovingVolume::get_durable_count() const {
  const auto is_durable = [this](const Write& write) {
    if (!write.acknowledging_pool) return false;
    return write.acknowledging_pool == Pool::kUnknown
               ? rolled_back_pools_.empty()
               : !rolled_back_pools_.contains(*write.acknowledging_pool);
  };
  return writes_.rend() - std::find_if(writes_.rbegin(), writes_.rend(), is_durable);
}

bool MovingVolume::has_state(const SectorValues& contents, Prefixes prefixes) const {
  SectorValues state = initial_contents_;
  for (size_t count = 0;; ++count) {
    if (count >= prefixes.min_count && state == contents) return true;
    if (count == std::min(prefixes.max_count, writes_.size())) return false;
    const Write& write = writes_[count];
    std::ranges::fill(std::span(state).subspan(write.range.first_sector, write.range.sector_count),
                      write.value);
  }
}

void MovingVolume::adopt_state(SectorValues contents) {
  initial_contents_ = std::move(contents);
  writes_.clear();
  rolled_back_pools_.clear();
  is_committed_ = false;
}

Task<Status> MovingVolume::run_host(PoolClient& client, VolumeId volume_id) {
  Random& random = world_.get_random();
  // Grows, so that the seconds that a recovery takes cost few requests.
  Duration max_think_time = std::chrono::milliseconds(random.choose_value({1, 4, 30}));
  while (!is_stopping_) {
    ++request_count_;
    const SectorRange range = draw_sector_range(random, volume_id, kSectorCount, 24);
    const Task<Status> request =
        random.draw_bool(0.1) ? verify_contents(client, volume_id) : send_write(client, range);
    const Status status = co_await request;
    if (!status) co_return status;
    max_think_time += max_think_time / 64;
    const Duration think_time = random.draw_duration({Duration(1), max_think_time});
    co_await sleep_for(process_, think_time);
  }
  co_return co_await verify_contents(client, volume_id);
}

Task<Status> MovingVolume::send_write(PoolClient& client, SectorRange range) {
  const uint64_t value = world_.get_random().draw_bool(0.15) ? 0 : ++last_value_;
  writes_.push_back({range, value});
  const Pool pool_after_commit = is_committed_ ? Pool::kDestination : Pool::kUnknown;
  const Status status = co_await write_sectors(client, range, value);
  if (status) writes_.back().acknowledging_pool = is_committed_ ? pool_after_commit : Pool::kSource;
  co_return status;
}

// A host that is not told of a data loss must find all of its writes.
Task<Status> MovingVolume::verify_contents(PoolClient& client, VolumeId volume_id) {
  const SectorRange range{volume_id, 0, kSectorCount};
  const Result<SectorValues> contents = co_await read_sectors(client, range);
  if (!contents) co_return forward_error(contents);
  if (has_state(*contents, {.min_count = writes_.size()})) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "the volume is not the result of its {} writes",
                       writes_.size());
}

}  // namespace pairstore::simulation
