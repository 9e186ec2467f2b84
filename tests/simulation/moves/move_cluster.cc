#include "simulation/moves/move_cluster.h"

#include <spdlog/spdlog.h>

#include "protocol/host_protocol.h"
#include "runtime/condition.h"

namespace pairstore::simulation {

MoveCluster::MoveCluster(uint64_t seed, uint64_t last_pair_capacity, bool has_portals)
    : world(seed) {
  spdlog::set_level(spdlog::level::err);
  pairs.emplace_back(world, "first", 64 * kMiB, 8 * kMiB, "", 0, has_portals);
  pairs.emplace_back(world, "second", 64 * kMiB, 8 * kMiB, "", 0, has_portals);
  pairs.emplace_back(world, "third", last_pair_capacity, 8 * kMiB, "", 0, has_portals);
  world.run_for(std::chrono::seconds(3));  // Until the mirrors are in sync.
}

VolumeId MoveCluster::add_volume(const std::string& name, uint64_t size_bytes) {
  return world.run_task(create_volume(*pairs[0].administrator, name, size_bytes)).value();
}

Status MoveCluster::execute_command(size_t pair_index, const proto::Command& command) {
  return world.run_task(pairs[pair_index].administrator->execute_command(command));
}

Status MoveCluster::take_snapshot(size_t pair_index, const std::string& volume_name,
                                  const std::string& name) {
  proto::Command command;
  command.mutable_create_snapshot()->set_name(name);
  command.mutable_create_snapshot()->add_volume_names(volume_name);
  command.mutable_create_snapshot()->set_unix_time(world.get_elapsed_time().count());
  return execute_command(pair_index, command);
}

proto::QueryResult MoveCluster::list_volumes(size_t pair_index, const std::string& selector) {
  return world.run_task(pairs[pair_index].administrator->query_volumes(selector)).value();
}

SectorValues MoveCluster::read_contents(size_t pair_index, const std::string& name) {
  const proto::QueryResult listing = list_volumes(pair_index, name);
  if (listing.volumes().empty()) return {};
  const SectorRange range{listing.volumes(0).id(), 0, kSectorCount};
  return world.run_task(read_sectors(*pairs[pair_index].administrator, range)).value();
}

uint64_t MoveCluster::get_settled_used_bytes(size_t pair_index) {
  world.run_for(std::chrono::seconds(5));
  return pairs[pair_index].get_owner().get_status().used_bytes();
}

PoolClient& MoveCluster::add_host(VolumeId volume_id, const PoolClientOptions& options,
                                  size_t pair_index, const ExpectedVolume& expected) {
  Process& process = world.add_process(fmt::format("host{}", world.get_machines().size()));
  const SimulatedPair& pair = pairs[pair_index];
  const auto pools = std::make_shared<PoolClientSet>(process, pair.config, options);
  return process.adopt_object(
      create_volume_client(process, pools, pair.get_pool(), volume_id, expected));
}

void MoveCluster::write_randomly(PoolClient& client, VolumeId volume_id, int request_count) {
  for (int count = 0; count < request_count; ++count) {
    world.run_task(send_write(client, draw_range(volume_id)));
  }
}

void MoveCluster::start_load(PoolClient& client, VolumeId volume_id, Duration max_think_time) {
  last_write_time_ = world.get_elapsed_time();
  longest_pause = {};
  for (int count = 0; count < 2; ++count) {
    load_tasks_.push_back(run_load(client, volume_id, max_think_time));
  }
}

void MoveCluster::stop_load_and_check_history() {
  is_load_stopped_ = true;
  for (Task<>& task : load_tasks_) world.run_task(std::move(task));
  if (const auto violation = history_.find_violation()) ADD_FAILURE() << violation->to_string();
}

Move MoveCluster::begin_move(size_t source_index, size_t destination_index,
                             std::vector<std::string> names, uint64_t max_bytes_per_second) {
  const MoveRequest request{pairs[source_index].get_pool(), pairs[destination_index].get_pool(),
                            std::move(names), max_bytes_per_second};
  return world.run_task(pairstore::begin_move(operator_process, request)).value();
}

Result<proto::MoveProgress> MoveCluster::complete_move(const Move& move) {
  Result<proto::MoveProgress> progress;
  for (int attempt = 0; attempt < 5; ++attempt) {
    progress = world.run_task(run_move(operator_process, move));
    if (progress || progress.error().code == ErrorCode::kCancelled) break;
  }
  if (progress) {
    EXPECT_TRUE(world.run_task(finish_move(operator_process, move, *progress)));
  }
  return progress;
}

void MoveCluster::expect_empty_pool(size_t pair_index) {
  const proto::QueryResult listing = list_volumes(pair_index);
  EXPECT_EQ(listing.volumes_size() + listing.moving_names_size(), 0);
  const auto moves =
      world.run_task(pairs[pair_index].administrator->query_move(make_list_moves_query()));
  EXPECT_EQ(moves.value().exports_size() + moves->imports_size(), 0);
  EXPECT_EQ(get_settled_used_bytes(pair_index), 0);
}

Task<> MoveCluster::run_load(PoolClient& client, VolumeId volume_id, Duration max_think_time) {
  Random& random = world.get_random();
  while (!is_load_stopped_) {
    const SectorRange range = draw_range(volume_id);
    const Task<> request =
        random.draw_bool(0.4) ? send_read(client, range) : send_write(client, range);
    co_await request;
    const Duration think_time = random.draw_duration({Duration(1), max_think_time});
    co_await sleep_for(operator_process, think_time);
  }
  const SectorRange whole_volume{volume_id, 0, kSectorCount};
  co_await send_read(client, whole_volume);
}

Task<> MoveCluster::send_read(PoolClient& client, SectorRange range) {
  const Duration start_time = world.get_elapsed_time();
  const Result<SectorValues> values = co_await read_sectors(client, range);
  EXPECT_TRUE(values) << values.error().message;
  if (values) history_.record_read(0, range, start_time, *values);
}

Task<> MoveCluster::send_write(PoolClient& client, SectorRange range) {
  const uint64_t value = world.get_random().draw_bool(0.15) ? 0 : ++last_value_;
  const RequestHistory::WriteIndex index = history_.record_write_start(0, range, value);
  const Status status = co_await write_sectors(client, range, value);
  EXPECT_TRUE(status) << status.error().message;
  history_.record_write_success(index);
  const Duration now = world.get_elapsed_time();
  longest_pause = std::max(longest_pause, now - std::exchange(last_write_time_, now));
}

SectorRange MoveCluster::draw_range(VolumeId volume_id) {
  Random& random = world.get_random();
  if (random.draw_bool(0.03)) {
    return draw_sector_range(random, volume_id, kSectorCount, 3 * (kMaxTransferSize / kSectorSize));
  }
  const uint64_t end_sector = random.draw_bool() ? 6 * kSectorsPerBlock : kSectorCount;
  return draw_sector_range(random, volume_id, end_sector, 3 * kSectorsPerBlock);
}

}  // namespace pairstore::simulation
