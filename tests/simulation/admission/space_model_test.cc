// Random requests, commands and takeovers in an almost full pool, compared with a model.
#include "runtime/condition.h"
#include "simulation/admission/admission_fixture.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kModelCapacity = 12 * kMiB;
constexpr uint64_t kModelVolumeSize = 2 * kMiB;
constexpr size_t kModelVolumeCount = 4;
constexpr size_t kRegionCount = 4;  // Per volume. Each has at most one request in flight.
constexpr size_t kStepCount = 250;

struct ModelVolume {
  void mark_blocks_shared() { is_block_exclusive.assign(is_block_exclusive.size(), false); }

  std::string name;
  VolumeId id = 0;
  PoolClient* client = nullptr;
  bool is_reserved = false;
  bool has_clone = false;
  Bytes contents = Bytes(kModelVolumeSize);
  // An overwrite of an exclusive block needs no space.
  std::vector<bool> is_block_exclusive = std::vector<bool>(kModelVolumeSize / kBlockSize);
  std::map<std::string, Bytes> snapshots;
};

struct ModelRange {
  [[nodiscard]] MutableByteSpan get_contents() const {
    return std::span(volume.contents).subspan(offset, length);
  }
  [[nodiscard]] auto get_exclusive_flags() const {
    const auto first = volume.is_block_exclusive.begin();
    return std::ranges::subrange(first + (offset / kBlockSize),
                                 first + divide_rounding_up(offset + length, kBlockSize));
  }
  void set_exclusive(bool is_exclusive) const {
    const auto flags = get_exclusive_flags();
    std::fill(flags.begin(), flags.end(), is_exclusive);
  }

  ModelVolume& volume;
  uint64_t offset;
  uint64_t length;
};

ClusterOptions make_model_options(uint64_t seed) {
  ClusterOptions options{.seed = seed, .config = make_cluster_config(kModelCapacity)};
  options.config.settings.journal.sync = seed % 2 == 0;
  if (seed % 3 == 0) options.master_key = std::string(32, 'k');
  return options;
}

class SpaceModelTest : public AdmissionFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  SpaceModelTest() : AdmissionFixture(make_model_options(GetParam())) {}

  ModelRange draw_range(ModelVolume& volume, size_t region_index) {
    constexpr uint64_t kRegionSize = kModelVolumeSize / kRegionCount;
    const uint64_t alignment = random_.draw_bool() ? kSectorSize : kBlockSize;
    const auto max_length = random_.choose_value<uint64_t>({8 * kKiB, 64 * kKiB, 256 * kKiB});
    const uint64_t length = alignment * random_.draw_between(1, max_length / alignment);
    const uint64_t offset = alignment * random_.draw_between(0, (kRegionSize - length) / alignment);
    return {volume, (region_index * kRegionSize) + offset, length};
  }

  static Task<> check_read(ModelRange range) {
    const Result<Bytes> data =
        co_await read_volume(*range.volume.client, range.volume.id, range.offset, range.length);
    EXPECT_TRUE(data && std::ranges::equal(*data, range.get_contents())) << range.volume.name;
  }

  static Task<> check_zeroing(ModelRange range) {
    const Status status =
        co_await zero_volume(*range.volume.client, range.volume.id, range.offset, range.length);
    if (status) {
      std::ranges::fill(range.get_contents(), std::byte{});
      range.set_exclusive(false);
      co_return;
    }
    EXPECT_EQ(status.error().code, ErrorCode::kNoSpace) << status.error().message;
    EXPECT_FALSE(range.volume.is_reserved);
    EXPECT_NE((range.offset | range.length) % kBlockSize, 0) << "zeroing of whole blocks failed";
  }

  Task<> check_write(ModelRange range) {
    const Bytes data(range.length, static_cast<std::byte>(random_.draw_between(1, 255)));
    const Status status =
        co_await write_volume(*range.volume.client, range.volume.id, range.offset, data);
    if (status) {
      std::ranges::copy(data, range.get_contents().begin());
      range.set_exclusive(true);
      co_return;
    }
    EXPECT_EQ(status.error().code, ErrorCode::kNoSpace) << status.error().message;
    EXPECT_FALSE(range.volume.is_reserved);
    EXPECT_GT(std::ranges::count(range.get_exclusive_flags(), false), 0) << "an overwrite failed";
  }

  Task<> run_request(ModelRange range) {
    const TimePoint start_time = clock_.get_time();
    const uint64_t choice = random_.draw_below(10);
    if (choice < 2) {
      co_await check_read(range);
    } else if (choice < 3) {
      co_await check_zeroing(range);
    } else {
      co_await check_write(range);
    }
    EXPECT_LT(to_seconds(clock_.get_time() - start_time), 15);
  }

  Task<> create_snapshot(ModelVolume& volume) {
    const std::string name = fmt::format("s{}", ++name_count_);
    proto::Command command;
    command.mutable_create_snapshot()->set_name(name);
    command.mutable_create_snapshot()->add_volume_names(volume.name);
    const Status status = co_await volume.client->execute_command(command);
    if (!status) co_return;
    volume.snapshots[name] = volume.contents;
    volume.mark_blocks_shared();
  }

  Task<> delete_snapshot(ModelVolume& volume) {
    const std::string name = random_.choose_element(volume.snapshots).first;
    proto::Command command;
    command.mutable_delete_volume()->set_name(volume.name + "@" + name);
    const Status status = co_await volume.client->execute_command(command);
    EXPECT_TRUE(status) << status.error().message;
    volume.snapshots.erase(name);
  }

  Task<> restore_snapshot(ModelVolume& volume) {
    const std::string name = random_.choose_element(volume.snapshots).first;
    proto::Command command;
    command.mutable_restore_snapshot()->set_name(name);
    command.mutable_restore_snapshot()->add_volume_names(volume.name);
    command.set_is_forced(true);
    const Status status = co_await volume.client->execute_command(command);
    EXPECT_TRUE(status) << status.error().message;
    volume.contents = volume.snapshots[name];
    volume.mark_blocks_shared();
    // The restore has fenced the former client.
    volume.client = &cluster_.add_client(fmt::format("host{}", ++name_count_));
  }

  static Task<> toggle_reservation(ModelVolume& volume) {
    proto::Command command;
    command.mutable_set_volume_limits()->set_name(volume.name);
    command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(!volume.is_reserved);
    const Status status = co_await volume.client->execute_command(command);
    if (status) volume.is_reserved = !volume.is_reserved;
  }

  static Task<> toggle_clone(ModelVolume& volume) {
    proto::Command command;
    if (volume.has_clone) {
      command.mutable_delete_volume()->set_name(volume.name + "-clone");
    } else {
      command.mutable_clone_volume()->set_name(volume.name + "-clone");
      command.mutable_clone_volume()->set_source_name(volume.name);
    }
    const Status status = co_await volume.client->execute_command(command);
    if (!status) co_return;
    volume.has_clone = !volume.has_clone;
    if (volume.has_clone) volume.mark_blocks_shared();
  }

  Task<> run_command(ModelVolume& volume) {
    const uint64_t choice = random_.draw_below(8);
    if (choice == 0) return toggle_reservation(volume);
    if (choice == 1) return toggle_clone(volume);
    if (choice < 5 || volume.snapshots.empty()) return create_snapshot(volume);
    return choice == 5 ? restore_snapshot(volume) : delete_snapshot(volume);
  }

  Task<> run_workload(ModelVolume& volume) {
    for (size_t step = 0; step < kStepCount; ++step) {
      if (random_.draw_bool(0.08)) co_await run_command(volume);
      std::array<Task<>, kRegionCount> requests;
      for (size_t index = 0; index < kRegionCount; ++index) {
        requests[index] = run_request(draw_range(volume, index));
      }
      for (const Task<>& request : requests) co_await request;
      const Duration pause = random_.draw_duration({.max = std::chrono::milliseconds(200)});
      if (random_.draw_bool(0.05)) co_await sleep_for(clock_, pause);
    }
    const ModelRange whole_volume{volume, 0, kModelVolumeSize};
    co_await check_read(whole_volume);
  }

  void move_pool(size_t owner_index) {
    if (random_.draw_bool()) {
      std::ignore = world_.run_task(cluster_.hand_over(owner_index));
      return;
    }
    cluster_.get_controller(owner_index).kill();
    run_for(std::chrono::milliseconds(300));
    cluster_.get_controller(owner_index).start();
  }

  Clock& clock_ = cluster_.get_operator_process();
  Random random_{GetParam()};
  uint64_t name_count_ = 0;
};

TEST_P(SpaceModelTest, RequestsMatchTheModel) {
  std::array<ModelVolume, kModelVolumeCount> volumes;
  for (ModelVolume& volume : volumes) {
    volume.name = fmt::format("volume{}", ++name_count_);
    volume.id = add_volume(volume.name, kModelVolumeSize);
    volume.client = &cluster_.add_client(volume.name);
  }
  std::vector<Task<>> workloads;
  workloads.reserve(volumes.size());
  for (ModelVolume& volume : volumes) workloads.push_back(run_workload(volume));
  const TimePoint deadline = clock_.get_time() + std::chrono::minutes(10);
  while (std::ranges::any_of(workloads, &Task<>::is_running)) {
    ASSERT_LT(clock_.get_time(), deadline);
    run_for(std::chrono::milliseconds(20));
    const std::optional<size_t> owner_index = cluster_.find_owner();
    if (!owner_index) continue;
    ASSERT_LE(cluster_.get_controller(*owner_index).get_status().used_bytes(),
              kModelCapacity + (kModelCapacity / 64) + (kMiB / 2));
    if (random_.draw_bool(0.02) && cluster_.check_health()) move_pool(*owner_index);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceModelTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace pairstore::simulation
