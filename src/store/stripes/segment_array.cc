#include "store/stripes/segment_array.h"

#include <ranges>

#include "base/test_hooks.h"
#include "protocol/disks.pb.h"
#include "store/stripes/array_replica.h"
#include "store/stripes/array_state.h"
#include "store/stripes/disk_speed_monitor.h"
#include "store/stripes/read_speed_prober.h"
#include "store/stripes/rebuilder.h"
#include "store/stripes/replacement_controller.h"
#include "store/stripes/scrubber.h"
#include "store/stripes/shelf_changes.h"
#include "store/stripes/slow_disk_prober.h"
#include "store/stripes/spare_requester.h"
#include "store/stripes/stripe_writer.h"

namespace pairstore {
namespace stripes {
namespace {

Status check_geometry(const Geometry& geometry, size_t disk_count, const PoolConfig& pool) {
  if (geometry.columns_per_shelf == 0 || geometry.columns_per_shelf > kMaxColumnsPerShelf ||
      disk_count < geometry.columns_per_shelf * kQuorumShelfCount ||
      pool.data_disks_per_shelf > kMaxDataDisksPerShelf) {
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
  if (disk.speed == DiskSpeed::kStalled || disk.speed == DiskSpeed::kExcluded) {
    return proto::DISK_HEALTH_STALLED;
  }
  return missing_bytes > 0 ? proto::DISK_HEALTH_REBUILDING : proto::DISK_HEALTH_ONLINE;
}

// What a checkpoint records of a disk.
struct DiskCheckpoint {
  DiskRecord record;
  ShelfRole role = ShelfRole::kRetired;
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
        speed_monitor_(environment, disks_, table_,
                       std::bind_front(&StripeWriter::is_writing_to, &writer_),
                       [this] { handle_disk_change(); }),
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
        replacements_(environment, disks_, table_, [this] { handle_disk_change(); }),
        spare_requester_(environment, disks_, replacements_) {}

  std::string encode_state() override {
    ArrayState state{.geometry = table_.get_geometry(), .scrub = scrubber_.get_record()};
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      const Disk& disk = disks_.get_disk(disk_index);
      state.disks.push_back(
          {disk.record, disk.address, disk.role, disk.last_size_bytes, disk.extent_count});
      written_disks_[disk_index].record = disk.record;
      written_disks_[disk_index].role = disk.role;
    }
    return encode_array_state(state);
  }

  Status restore_state(const std::string& encoded) override {
    const PoolLocator& pool = environment_.pool;
    const Result<ArrayState> state =
        encoded.empty()
            ? ArrayState{.geometry = choose_geometry(pool.get_pool(), pool.get_shelf_count())}
            : decode_array_state(encoded);
    if (!state) return forward_error(state);
    const size_t disk_count = encoded.empty()
                                  ? pool.get_pool().data_disks_per_shelf * pool.get_shelf_count()
                                  : state->disks.size();
    if (Status status = check_geometry(state->geometry, disk_count, pool.get_pool()); !status)
      return status;
    if (Status status = check_shelves_listed(*state, pool); !status) return status;
    stored_disk_count_ = state->disks.size();
    disks_.restore_disks(state->disks, state->geometry);
    for (size_t disk_index = 0; disk_index < state->disks.size(); ++disk_index) {
      committed_disks_[disk_index] = {state->disks[disk_index].record,
                                      state->disks[disk_index].role};
    }
    allows_unequal_disks_ = disks_.has_unequal_disks();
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

  void set_live_block_counter(LiveBlockCounter count_live_blocks) override {
    table_.set_live_block_counter(std::move(count_live_blocks));
  }

  void finish_restore() override {
    if (environment_.is_read_only) return;
    rebuilder_.start_task();
    scrubber_.start_task();
    prober_.start_task();
    read_prober_.start_task();
    spare_requester_.start_task();
    if (!table_.get_segments().empty()) first_probes_ = send_first_probes();
    is_restored_ = true;
    replacements_.handle_restore();
    request_relocation();
    retire_drained_shelves();
  }

  Task<> begin_checkpoint() override {
    co_await writer_.begin_checkpoint();
    disks_.begin_attempt();
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      written_disks_[disk_index].rebuilt_bytes = disks_.get_disk(disk_index).rebuilt_bytes;
    }
  }

  void set_priority(double priority) override {
    writer_.set_priority(priority);
    speed_monitor_.start_checkpoint(/*is_urgent=*/priority >= 1);
  }
  void defer_writes(Duration duration) override { writer_.defer_writes(duration); }

  void allow_unequal_disks() override {
    if (!std::exchange(allows_unequal_disks_, true)) grow_disks();
  }

  void select_allocation_slots(uint64_t live_bytes) override {
    live_bytes_ = live_bytes;
    // The margin keeps a pool that is merely full from counting as overcommitted.
    table_.select_allocation_slots(live_bytes - (live_bytes / 8) > get_max_capacity_bytes());
  }

  bool select_allocation_disks(std::optional<uint64_t> used_bytes) override {
    const size_t disk_count = table_.get_min_shelf_disk_count();
    const bool can_omit_disks = disk_count < table_.count_allocation_slots();
    // This spends the parity reserve: degraded segments would not survive the loss of a shelf.
    // It also spends the part of the default size that only makes garbage collection cheaper.
    const uint64_t data_bytes =
        std::min(used_bytes.value_or(0), environment_.pool.get_pool().capacity_bytes);
    const bool has_space =
        used_bytes &&
        get_shape(disk_count, disks_.get_usable_disks()).can_hold_at_full_width(data_bytes);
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

  AppendRoom prepare_append(SegmentId segment_id) override {
    return writer_.prepare_append(table_.get_segment(segment_id));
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
    if (is_restored_) replacements_.start_safe_rebuilds();
    retire_drained_shelves();
  }

  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) override {
    reader_.read_blocks(reads, std::move(on_complete));
  }

  [[nodiscard]] BlockAddress get_next_row_address(BlockAddress address) const override {
    return reader_.get_next_row_address(address);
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

                       .usable_disks = disks_.get_usable_disks()};
    for (const auto& disk : disks_.get_disks()) layout.disk_addresses.push_back(disk->address);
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
    return get_shape().can_hold_with_parity(environment_.pool.get_pool().capacity_bytes);
  }

  uint64_t get_max_capacity_bytes() const override {
    if (disks_.get_disk_count() == 0) return UINT64_MAX;  // The state is not restored yet.
    return get_shape().get_max_capacity_bytes();
  }

  uint64_t get_max_protected_capacity_bytes() const override {
    return get_shape().get_max_protected_capacity_bytes();
  }

  proto::RedundancyStatus get_redundancy_status() const override {
    proto::RedundancyStatus status;
    status.set_lacks_parity_reserve(!has_parity_reserve());
    status.set_data_column_count(disks_.get_full_data_column_count());
    status.set_parity_column_count(table_.get_geometry().columns_per_shelf);
    if (get_degraded_bytes() > 0) {
      status.set_unprotected_bytes(table_.count_unprotected_bytes());
      status.set_required_shelf_mask(table_.find_required_shelves().to_ulong());
    }
    add_disk_statuses(status);
    add_shelf_status(status);
    if (const uint64_t remaining_bytes = rebuilder_.get_remaining_bytes(); remaining_bytes > 0) {
      status.mutable_rebuild()->set_completed_bytes(rebuilder_.get_completed_bytes());
      status.mutable_rebuild()->set_total_bytes(rebuilder_.get_completed_bytes() + remaining_bytes);
      status.mutable_rebuild()->set_max_bytes_per_second(rebuilder_.get_rate_limit());
    }
    if (scrubber_.is_running()) {
      status.mutable_scrub()->set_completed_bytes(scrubber_.get_completed_bytes());
      status.mutable_scrub()->set_total_bytes(scrubber_.get_total_bytes());
      status.mutable_scrub()->set_max_bytes_per_second(scrubber_.get_rate_limit());
    }
    status.set_completed_scrub_count(scrubber_.get_record().completed_count);
    status.set_lost_row_count(scrubber_.get_record().previous_lost_row_count);
    return status;
  }

  Status fail_disk(DiskAddress address) override {
    const Result<size_t> found_index = find_disk_index(address);
    if (!found_index) return forward_error(found_index);
    const size_t disk_index = *found_index;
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
    const Result<size_t> disk_index = find_disk_index(address);
    if (!disk_index) return forward_error(disk_index);
    return replacements_.accept_replacement(*disk_index, accepts_data_loss);
  }

  Status add_shelf(size_t shelf_index) override {
    const Status status = check_shelf_addition(environment_, disks_, get_shape(), shelf_index);
    if (status) change_shelf_role(shelf_index, ShelfRole::kActive, "is added");
    return status;
  }

  Status retire_shelf(size_t shelf_index) override {
    // A full pool holds slightly more than its capacity, and one whose capacity was lowered far
    // more.
    const uint64_t data_bytes =
        std::max(environment_.pool.get_pool().capacity_bytes, live_bytes_ - (live_bytes_ / 8));
    const Status status =
        check_shelf_retirement(environment_, disks_, get_shape(), shelf_index, data_bytes);
    if (!status || disks_.get_shelf_role(shelf_index) == ShelfRole::kRetired) return status;
    change_shelf_role(shelf_index, ShelfRole::kDraining, "is being drained");
    retire_drained_shelves();
    return {};
  }

  void start_scrub() override {
    scrubber_.restart_scrub();
    environment_.request_checkpoint();
  }

 private:
  // Returns the data columns of a metadata segment, where other segments have data_column_count.
  [[nodiscard]] uint32_t limit_metadata_columns(uint32_t data_column_count,
                                                SegmentWidth width) const {
    const uint32_t min_count =
        disks_.get_full_data_column_count() -
        (width == SegmentWidth::kAvailableDisks ? table_.get_geometry().columns_per_shelf : 1);
    return data_column_count -
           (has_extra_metadata_parity_ && data_column_count > min_count ? 1 : 0);
  }

  // Unequal disks count as equal ones that hold as many segments.
  [[nodiscard]] ArrayShape get_shape(size_t disks_per_shelf, const DiskMask& counted_disks) const {
    Geometry geometry = table_.get_geometry();
    if (disks_.has_unequal_disks()) {
      const size_t extent_count =
          disks_.count_segment_capacity(counted_disks) * geometry.columns_per_shelf;
      geometry.extents_per_disk = std::max(geometry.extents_per_disk,
                                           static_cast<uint32_t>(extent_count / disks_per_shelf));
    }
    return {geometry, disks_.get_active_shelf_count(), disks_per_shelf};
  }
  [[nodiscard]] ArrayShape get_shape() const {
    return get_shape(disks_.count_complete_slots(), ~DiskMask());
  }

  void change_shelf_role(size_t shelf_index, ShelfRole role, std::string_view description) {
    if (disks_.get_shelf_role(shelf_index) != role) {
      environment_.logger.log_info(
          "shelf {} {}", environment_.pool.get_pair().shelves[shelf_index].name, description);
      disks_.set_shelf_role(shelf_index, role);
      handle_disk_change();
    }
    environment_.request_checkpoint();
  }

  void retire_drained_shelves() {
    for (size_t index = 0; index < kMaxShelfCount && is_restored_; ++index) {
      if (disks_.get_shelf_role(index) == ShelfRole::kDraining &&
          !table_.has_columns_on_shelf(index)) {
        record_probe("stripes.shelf_retired");
        change_shelf_role(index, ShelfRole::kRetired, "holds no more data");
      }
    }
  }

  [[nodiscard]] Result<size_t> find_disk_index(DiskAddress address) const {
    if (const auto disk_index = disks_.find_disk_index(address)) return *disk_index;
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
    if (!disks_.grow_disks(allows_unequal_disks_)) return;
    record_probe("stripes.disks_grown");
    table_.handle_disk_change();
    if (is_restored_) environment_.request_checkpoint();
  }

  void handle_disk_change() {
    speed_monitor_.readmit_needed_disks();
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

  void add_shelf_status(proto::RedundancyStatus& status) const {
    ShelfMask active_shelves;
    ShelfMask used_shelves;
    for (size_t disk_index = 0; disk_index < disks_.get_disk_count(); ++disk_index) {
      const size_t shelf_index = disks_.get_disk(disk_index).address.shelf_index;
      const ShelfRole role = committed_disks_[disk_index].role;
      if (role == ShelfRole::kActive) active_shelves.set(shelf_index);
      if (role != ShelfRole::kRetired) used_shelves.set(shelf_index);
    }
    status.set_committed_active_shelf_mask(active_shelves.to_ulong());
    status.set_committed_used_shelf_mask(used_shelves.to_ulong());
    status.set_restriping_bytes(table_.count_restriping_bytes());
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
      if (disk.role == ShelfRole::kRetired) continue;
      proto::DataDiskStatus& entry = *status.add_disks();
      entry.set_shelf_index(disk.address.shelf_index);
      entry.set_slot_index(disk.address.slot_index);
      entry.set_disk_id(disk.record.disk_id);
      entry.set_disk_uuid(disk.state.disk_uuid.to_bytes());
      entry.set_size_bytes(disk.last_size_bytes);
      entry.set_required_size_bytes(disks_.get_required_size(disk_index));
      entry.set_is_draining(disk.role == ShelfRole::kDraining);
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
  SpareRequester spare_requester_;
  std::array<DiskCheckpoint, kMaxDiskCount> written_disks_;  // Of the last attempt.
  std::array<DiskCheckpoint, kMaxDiskCount> committed_disks_;
  size_t stored_disk_count_ = 0;  // In the restored state, with its empty slots.
  uint64_t live_bytes_ = 0;       // At the last checkpoint.
  DiskMask last_usable_disks_;
  uint64_t disk_change_count_ = 0;  // Of last_usable_disks_.
  bool has_extra_metadata_parity_ = false;
  bool allows_unequal_disks_ = false;
  bool is_restored_ = false;
  Task<> first_probes_;
};

}  // namespace
}  // namespace stripes

std::unique_ptr<SegmentArray> create_segment_array(StoreEnvironment& environment) {
  return std::make_unique<stripes::ErasureCodedSegmentArray>(environment);
}

}  // namespace pairstore
