#include "store/stripes/segment_array.h"

#include <ranges>

#include "base/test_hooks.h"
#include "config/topology.h"
#include "protocol/disks.pb.h"
#include "store/stripes/array_replica.h"
#include "store/stripes/array_state.h"
#include "store/stripes/disk_speed_monitor.h"
#include "store/stripes/read_speed_prober.h"
#include "store/stripes/rebuilder.h"
#include "store/stripes/replacement_controller.h"
#include "store/stripes/scrubber.h"
#include "store/stripes/slow_disk_prober.h"
#include "store/stripes/stripe_writer.h"

namespace pairstore {
namespace stripes {
namespace {

Status check_geometry(const Geometry& geometry, size_t disk_count, const PoolConfig& pool) {
  if (geometry.columns_per_shelf == 0 || geometry.columns_per_shelf > kMaxColumnsPerShelf ||
      disk_count < geometry.columns_per_shelf * kShelfCount || disk_count > kMaxDiskCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pool {} has {} data disks; set data_disks_per_shelf to between 1 and {}",
                      pool.name, disk_count, kMaxDataDisksPerShelf);
  }
  if (geometry.extents_per_disk == 0 || geometry.rows_per_extent < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pool {} has data disks of {} bytes; configure at least {} bytes", pool.name,
                      pool.data_disk_size_bytes,
                      uint64_t{geometry.extents_per_disk} * 2 * kBlockSize);
  }
  return {};
}

proto::DiskHealth get_disk_health(const Disk& disk, uint64_t missing_bytes) {
  if (disk.record.is_failed != 0) return proto::DISK_HEALTH_FAILED;
  if (!disk.state.is_available) return proto::DISK_HEALTH_UNAVAILABLE;
  if (disk.is_replaced) return proto::DISK_HEALTH_MISSING;
  if (disk.is_rolled_back) return proto::DISK_HEALTH_ROLLED_BACK;
  if (disk.is_too_small) return proto::DISK_HEALTH_UNAVAILABLE;
  if (disk.is_suspended) return proto::DISK_HEALTH_SUSPENDED;
  if (disk.queue.is_unreadable()) return proto::DISK_HEALTH_UNREADABLE;
  if (disk.speed == DiskSpeed::kStalled) return proto::DISK_HEALTH_STALLED;
  return missing_bytes > 0 ? proto::DISK_HEALTH_REBUILDING : proto::DISK_HEALTH_ONLINE;
}

// What a checkpoint records of a disk.
struct DiskCheckpoint {
  DiskRecord record;
  uint64_t rebuilt_bytes = 0;
};

class ErasureCodedSegmentArray final : public SegmentArray {
 public:
  explicit ErasureCodedSegmentArray(StoreEnvironment& environment)
      : environment_(environment),
        disks_(environment,
               {.on_suspension_change = [this] { handle_disk_change(); },
                .on_tick = std::bind_front(&DiskSpeedMonitor::handle_tick, &speed_monitor_),
                .on_answer = std::bind_front(&DiskSpeedMonitor::handle_answer, &speed_monitor_)}),
        table_(disks_),
        speed_monitor_(environment, disks_, table_, [this] { handle_disk_change(); }),
        prober_(environment, disks_, table_, [this] { handle_disk_change(); }),
        read_prober_(environment.runtime, disks_, table_,
                     std::bind_front(&DiskSpeedMonitor::handle_slow_disks, &speed_monitor_)),
        writer_(environment.runtime, disks_, environment.encoder_threads),
        reader_(environment.runtime, table_.get_segments(),
                environment.is_read_only ? BlockReader::Recovery::kWait
                                         : BlockReader::Recovery::kWaitAndRepair,
                environment.should_cancel_waiting_reads),
        rebuilder_(environment, table_),
        scrubber_(environment, table_),
        replacements_(environment, disks_, table_, [this] { handle_disk_change(); }) {}

  std::string encode_state() override {
    ArrayState state{.geometry = table_.get_geometry(), .scrub = scrubber_.get_record()};
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      state.disks.push_back(disks_.get_disk(disk_index).record);
      written_disks_[disk_index].record = state.disks.back();
    }
    return encode_array_state(state);
  }

  Status restore_state(const std::string& encoded) override {
    const PoolConfig& pool = environment_.pool.get_pool();
    const Result<ArrayState> state = encoded.empty() ? ArrayState{.geometry = choose_geometry(pool)}
                                                     : decode_array_state(encoded);
    if (!state) return forward_error(state);
    const size_t disk_count =
        std::max(state->disks.size(), pool.data_disks_per_shelf * kShelfCount);
    if (Status status = check_geometry(state->geometry, disk_count, pool); !status) return status;
    stored_disk_count_ = state->disks.size();
    disks_.restore_records(state->disks, state->geometry);
    for (size_t disk_index = 0; disk_index < state->disks.size(); ++disk_index) {
      committed_disks_[disk_index].record = state->disks[disk_index];
    }
    table_.set_geometry(state->geometry);
    scrubber_.restore_record(state->scrub);
    handle_disk_state_change();
    return {};
  }

  SegmentDescriptor describe_segment(SegmentId segment_id) const override {
    return table_.get_segment(segment_id)->get_stored_descriptor();
  }

  Status restore_segment(SegmentId segment_id, const SegmentDescriptor& descriptor) override {
    // Earlier releases allocated extents in slots that never had a disk.
    for (const SegmentColumn& column :
         descriptor.columns | std::views::take(descriptor.column_count)) {
      if (column.disk_index >= disks_.get_disk_count() && column.disk_index < stored_disk_count_) {
        disks_.add_slots(column.disk_index + 1);
        table_.handle_disk_change();
      }
    }
    return table_.restore_segment(segment_id, descriptor);
  }

  void finish_restore() override {
    if (environment_.is_read_only) return;
    rebuilder_.start_task();
    scrubber_.start_task();
    prober_.start_task();
    read_prober_.start_task();
    if (!table_.get_segments().empty()) first_probes_ = send_first_probes();
    is_restored_ = true;
    replacements_.handle_restore();
    request_relocation();
  }

  Task<> begin_checkpoint() override {
    co_await writer_.begin_checkpoint();
    disks_.begin_attempt();
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      written_disks_[disk_index].rebuilt_bytes = disks_.get_disk(disk_index).rebuilt_bytes;
    }
  }

  void set_priority(double priority) override { writer_.set_priority(priority); }
  void defer_writes(Duration duration) override { writer_.defer_writes(duration); }

  void select_allocation_slots(uint64_t live_bytes) override {
    // The margin keeps a pool that is merely full from counting as overcommitted.
    table_.select_allocation_slots(live_bytes - (live_bytes / 8) > get_max_capacity_bytes());
  }

  bool select_allocation_disks(std::optional<uint64_t> used_bytes) override {
    const size_t disk_count = table_.get_min_shelf_disk_count();
    const bool can_omit_disks = disk_count < table_.count_allocation_slots();
    // This spends the parity reserve: degraded segments would not survive the loss of a shelf.
    // It also spends the part of the default size that only makes garbage collection cheaper,
    // which leaves 1.2 times data_bytes and the free segments.
    const uint64_t data_bytes =
        std::min(used_bytes.value_or(0), environment_.pool.get_pool().capacity_bytes);
    const bool has_space =
        used_bytes && get_default_data_disk_size(data_bytes - (data_bytes / 8), disk_count) <=
                          get_nominal_disk_size();
    table_.set_degraded_allocation(can_omit_disks && !has_space);
    return can_omit_disks && has_space;
  }

  void create_segment(SegmentId segment_id, SegmentWidth width) override {
    table_.create_segment(segment_id, width, environment_.runtime.generate_random(),
                          table_.get_new_data_column_count(width));
  }

  void set_extra_metadata_parity(bool is_enabled) override {
    has_extra_metadata_parity_ = is_enabled;
  }

  void create_metadata_segment(SegmentId segment_id, SegmentWidth width) override {
    table_.create_segment(segment_id, width, environment_.runtime.generate_random(),
                          limit_metadata_columns(table_.get_new_data_column_count(width), width));
  }

  bool lacks_metadata_parity(SegmentId segment_id) const override {
    const Segment& segment = *table_.get_segment(segment_id);
    return has_extra_metadata_parity_ &&
           segment.column_count - segment.data_column_count ==
               table_.get_geometry().columns_per_shelf &&
           table_.can_create_full_width_segment(disks_.get_preferred_disks());
  }

  uint64_t scale_metadata_blocks(uint64_t block_count, SegmentWidth width) const override {
    const uint32_t column_count = table_.get_new_data_column_count(width);
    return block_count * column_count / limit_metadata_columns(column_count, width);
  }

  size_t append_blocks(SegmentId segment_id, std::span<const BlockAppend> blocks,
                       std::vector<BlockPointer>& pointers) override {
    return writer_.append_blocks(table_.get_segment(segment_id), blocks, pointers);
  }

  void finish_stripe(SegmentId segment_id) override { writer_.finish_stripe(segment_id); }

  Task<> wait_for_write_capacity() override { return writer_.wait_for_write_capacity(); }

  Task<Status> flush() override {
    Status status = co_await writer_.flush();
    disks_.finish_attempt(status.has_value(), writer_.get_disconnected_disks());
    table_.handle_row_count_change();
    // A disk that the stripes left out may have returned before the flush.
    if (table_.get_degraded_bytes() > 0) rebuilder_.check_for_work();
    co_return status;
  }

  void confirm_checkpoint() override { committed_disks_ = written_disks_; }

  void delete_segment(SegmentId segment_id) override {
    writer_.finish_stripe(segment_id);
    table_.delete_segment(segment_id);
  }

  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) override {
    reader_.read_blocks(reads, std::move(on_complete));
  }

  Task<Result<StripeSummary>> read_stripe_summary(SegmentId segment_id, uint32_t offset) override {
    return reader_.read_stripe_summary(table_.get_segment(segment_id), offset);
  }

  Task<std::vector<std::string>> verify_segment(SegmentId segment_id) override {
    return list_segment_defects(environment_.runtime, disks_, table_.get_segment(segment_id));
  }

  void handle_disk_state_change() override {
    if (disks_.get_disk_count() == 0) return;  // The state is not restored yet.
    disks_.refresh_states();
    handle_disk_change();
    if (is_restored_) replacements_.start_safe_rebuilds();
  }

  uint64_t get_fault_count() const override {
    uint64_t count = disk_change_count_ + disks_.get_generation() + reader_.get_damaged_run_count();
    for (const auto& disk : disks_.get_disks()) count += disk->repaired_block_count;
    return count;
  }

  ArrayLayout get_layout() const override {
    ArrayLayout layout{.rows_per_extent = table_.get_geometry().rows_per_extent,
                       .disk_count = disks_.get_disk_count(),
                       .usable_disks = disks_.get_usable_disks()};
    layout.segments.reserve(table_.get_segments().size());
    for (const auto& [segment_id, segment] : table_.get_segments()) {
      layout.segments.emplace_back(segment_id, *segment);
    }
    return layout;
  }

  bool has_write_quorum() const override {
    return disks_.has_write_quorum(disks_.get_usable_disks());
  }

  SegmentState get_segment_state(SegmentId segment_id) const override {
    const Segment& segment = *table_.get_segment(segment_id);
    return {.capacity_blocks = segment.row_capacity * segment.data_column_count,
            .written_blocks = segment.appended_row_count * segment.data_column_count,
            .max_stripe_blocks = segment.get_max_stripe_row_count() * segment.data_column_count,
            .needs_relocation = table_.needs_relocation(segment)};
  }

  uint32_t get_new_segment_capacity(SegmentWidth width) const override {
    return table_.get_geometry().rows_per_extent * table_.get_new_data_column_count(width);
  }

  size_t get_free_segment_count() const override { return table_.get_free_segment_count(); }

  uint64_t get_degraded_bytes() const override { return table_.get_degraded_bytes(); }

  bool has_parity_reserve() const override {
    return can_hold_with_parity(environment_.pool.get_pool().capacity_bytes,
                                disks_.count_complete_slots());
  }

  uint64_t get_max_capacity_bytes() const override {
    if (disks_.get_disk_count() == 0) return UINT64_MAX;  // The state is not restored yet.
    const Geometry geometry = table_.get_geometry();
    // Includes the remainder that the division into extents leaves unused.
    const uint64_t disk_size =
        (geometry.extents_per_disk + uint64_t{1}) * (geometry.rows_per_extent + 1) * kBlockSize;
    const size_t slot_count = disks_.count_complete_slots();
    const auto block_counts =
        std::views::iota(uint64_t{1}, disks_.get_disk_count() * (disk_size / kBlockSize));
    const auto end = std::ranges::partition_point(block_counts, [&](uint64_t block_count) {
      return get_default_data_disk_size(block_count * kBlockSize, slot_count) <= disk_size;
    });
    return static_cast<uint64_t>(end - block_counts.begin()) * kBlockSize;
  }

  proto::RedundancyStatus get_redundancy_status() const override {
    proto::RedundancyStatus status;
    status.set_lacks_parity_reserve(!has_parity_reserve());
    status.set_data_column_count(kShelfMajority * table_.get_geometry().columns_per_shelf);
    status.set_parity_column_count(table_.get_geometry().columns_per_shelf);
    if (get_degraded_bytes() > 0) {
      status.set_unprotected_bytes(table_.count_unprotected_bytes());
      status.set_required_shelf_mask(table_.find_required_shelves().to_ulong());
    }
    add_disk_statuses(status);
    if (const uint64_t remaining_bytes = rebuilder_.get_remaining_bytes(); remaining_bytes > 0) {
      status.mutable_rebuild()->set_completed_bytes(rebuilder_.get_completed_bytes());
      status.mutable_rebuild()->set_total_bytes(rebuilder_.get_completed_bytes() + remaining_bytes);
    }
    if (scrubber_.is_running()) {
      status.mutable_scrub()->set_completed_bytes(scrubber_.get_completed_bytes());
      status.mutable_scrub()->set_total_bytes(scrubber_.get_total_bytes());
    }
    status.set_completed_scrub_count(scrubber_.get_record().completed_count);
    status.set_lost_row_count(scrubber_.get_record().previous_lost_row_count);
    return status;
  }

  Status fail_disk(DiskAddress address) override {
    if (Status status = check_address(address); !status) return status;
    const size_t disk_index = get_disk_index(address);
    Disk& disk = disks_.get_disk(disk_index);
    if (disk.record.is_failed != 0) return {};
    if (!disks_.has_write_quorum(disks_.get_usable_disks().reset(disk_index)) ||
        table_.depends_on_disk(disk_index, disks_.select_disks(&Disk::provides_redundancy))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the pool has no redundancy left to do without disk {}; bring back or "
                        "replace the other disks that 'pairstore disk list' does not show as "
                        "online, and wait for their rebuild",
                        disks_.get_disk_name(disk_index));
    }
    environment_.logger.log_warning("disk {} was failed by an operator",
                                    disks_.get_disk_name(disk_index));
    disk.record.is_failed = 1;
    handle_disk_change();
    environment_.request_checkpoint();
    return {};
  }

  Status accept_replacement(DiskAddress address, bool accepts_data_loss) override {
    if (Status status = check_address(address); !status) return status;
    return replacements_.accept_replacement(get_disk_index(address), accepts_data_loss);
  }

  void start_scrub() override {
    scrubber_.restart_scrub();
    environment_.request_checkpoint();
  }

 private:
  // Returns the data columns of a metadata segment, where other segments have data_column_count.
  [[nodiscard]] uint32_t limit_metadata_columns(uint32_t data_column_count,
                                                SegmentWidth width) const {
    const uint32_t columns_per_shelf = table_.get_geometry().columns_per_shelf;
    const uint32_t min_count = width == SegmentWidth::kAvailableDisks
                                   ? columns_per_shelf
                                   : (kShelfMajority * columns_per_shelf) - 1;
    return data_column_count -
           (has_extra_metadata_parity_ && data_column_count > min_count ? 1 : 0);
  }

  // The last extent, which does not fit, counts too.
  [[nodiscard]] uint64_t get_nominal_disk_size() const {
    const Geometry geometry = table_.get_geometry();
    return geometry.get_disk_size() + (geometry.rows_per_extent * kBlockSize);
  }

  [[nodiscard]] bool can_hold_with_parity(uint64_t data_bytes, size_t disks_per_shelf) const {
    const Geometry geometry = table_.get_geometry();
    const uint64_t full_width_size = get_default_data_disk_size(data_bytes, disks_per_shelf);
    const uint64_t data_column_count = kShelfMajority * geometry.columns_per_shelf;
    return get_nominal_disk_size() * (data_column_count - 1) >= full_width_size * data_column_count;
  }

  [[nodiscard]] Status check_address(DiskAddress address) const {
    if (address.shelf_index < kShelfCount && get_disk_index(address) < disks_.get_disk_count()) {
      return {};
    }
    return make_error(ErrorCode::kNotFound,
                      "pool {} has no data disk {} in shelf {}; see 'pairstore disk list'",
                      environment_.pool.get_pool().name, address.slot_index, address.shelf_index);
  }

  // A disk that fails every read must not count as redundancy after a takeover either.
  Task<> send_first_probes() {
    constexpr Duration kFirstProbeDelay = std::chrono::milliseconds(100);
    co_await sleep_for(environment_.runtime, kFirstProbeDelay);
    for (const auto& disk : disks_.get_disks()) {
      if (disk->is_usable()) disk->queue.send_probe();
    }
  }

  void grow_disks() {
    const Geometry geometry = grow_geometry(table_.get_geometry(), disks_.get_min_disk_size());
    if (geometry.extents_per_disk <= table_.get_geometry().extents_per_disk) return;
    record_probe("stripes.disks_grown");
    table_.grow_disks(geometry.extents_per_disk);
    disks_.set_geometry(geometry);
    if (is_restored_) environment_.request_checkpoint();
  }

  void handle_disk_change() {
    const DiskMask usable_disks = disks_.get_usable_disks();
    if (std::exchange(last_usable_disks_, usable_disks) != usable_disks) ++disk_change_count_;
    table_.handle_disk_change();
    writer_.handle_disk_change();
    rebuilder_.check_for_work();
    prober_.check_for_work();
    grow_disks();
    request_relocation();
  }

  void request_relocation() {
    const auto needs_relocation = [this](const auto& entry) {
      return table_.needs_relocation(*entry.second);
    };
    if (is_restored_ && std::ranges::any_of(table_.get_segments(), needs_relocation)) {
      environment_.request_checkpoint();
    }
  }

  void add_disk_statuses(proto::RedundancyStatus& status) const {
    std::vector<uint64_t> used_bytes(disks_.get_disk_count());
    std::vector<uint64_t> valid_bytes(disks_.get_disk_count());
    for (const auto& [segment_id, segment] : table_.get_segments()) {
      for (const SegmentColumn& column : std::span(segment->columns).first(segment->column_count)) {
        used_bytes[column.disk_index] += segment->row_count * kBlockSize;
        valid_bytes[column.disk_index] += column.valid_row_count * kBlockSize;
      }
    }
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      const Disk& disk = disks_.get_disk(disk_index);
      proto::DataDiskStatus& entry = *status.add_disks();
      entry.set_shelf_index(get_disk_address(disk_index).shelf_index);
      entry.set_slot_index(get_disk_address(disk_index).slot_index);
      entry.set_disk_id(disk.record.disk_id);
      entry.set_disk_uuid(disk.state.disk_uuid.to_bytes());
      entry.set_size_bytes(disk.state.size_bytes);
      entry.set_used_bytes(used_bytes[disk_index]);
      entry.set_missing_bytes(used_bytes[disk_index] - valid_bytes[disk_index]);
      entry.set_health(get_disk_health(disk, entry.missing_bytes()));
      entry.set_is_required(!disk.provides_redundancy() && replacements_.is_required(disk_index));
      entry.set_is_slow(disk.is_slow());
      entry.set_repaired_block_count(disk.repaired_block_count);
      const DiskCheckpoint& committed = committed_disks_[disk_index];
      entry.set_uncommitted_bytes(disk.rebuilt_bytes - committed.rebuilt_bytes);
      entry.set_is_record_uncommitted(disk.record.disk_id != committed.record.disk_id ||
                                      disk.record.is_failed != committed.record.is_failed);
    }
  }

  StoreEnvironment& environment_;
  DiskTable disks_;
  SegmentTable table_;
  DiskSpeedMonitor speed_monitor_;
  SlowDiskProber prober_;
  ReadSpeedProber read_prober_;
  StripeWriter writer_;
  BlockReader reader_;
  Rebuilder rebuilder_;
  Scrubber scrubber_;
  ReplacementController replacements_;
  std::array<DiskCheckpoint, kMaxDiskCount> written_disks_;  // Of the last attempt.
  std::array<DiskCheckpoint, kMaxDiskCount> committed_disks_;
  size_t stored_disk_count_ = 0;  // In the restored state, with its empty slots.
  DiskMask last_usable_disks_;
  uint64_t disk_change_count_ = 0;  // Of last_usable_disks_.
  bool has_extra_metadata_parity_ = false;
  bool is_restored_ = false;
  Task<> first_probes_;
};

}  // namespace
}  // namespace stripes

std::unique_ptr<SegmentArray> create_segment_array(StoreEnvironment& environment) {
  return std::make_unique<stripes::ErasureCodedSegmentArray>(environment);
}

}  // namespace pairstore
