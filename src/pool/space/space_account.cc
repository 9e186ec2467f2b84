#include "pool/space/space_account.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "config/units.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// The journal may hold this much even in a pool that release 0.1.0 has filled to its allocation
// limit, so that overwrites never stop.
constexpr uint64_t kMinCheckpointBytes = 512 * kKiB;

// Deleting a snapshot of a large volume can scan its map for minutes and free nothing.
constexpr Duration kMaxReclaimWait = std::chrono::seconds(5);
// A refused reservation can be repeated once the measurement of a large volume has finished.
constexpr Duration kCandidateMeasurementDuration = std::chrono::hours(1);

// The headroom is at most this part of the capacity. Under random overwrites, the replaced blocks
// that the map has yet to free take almost half of it, so it is low only once 3/8 are left.
constexpr uint64_t kHeadroomDivisor = 8;
// Another cluster's updates leave this part of the capacity to the pool's own volumes.
constexpr uint64_t kHostReserveDivisor = 16;

// An upper bound of the journal record that ends a reservation.
constexpr uint64_t kReservationEndSize = get_record_size(256);

// An ownership entry has 24 bytes and covers 64 blocks. Pages can be less than half full.
constexpr uint64_t kHoleEntrySize = 64;
constexpr uint64_t kBytesPerHoleEntry = 64 * kBlockSize;

// The disks have this much space for the block map besides the capacity. The entries of
// uncompressed blocks need less than half of it.
uint64_t get_map_allowance(uint64_t capacity_bytes) { return (capacity_bytes / 16) + kMiB; }

// Returns the size of the blocks that a checkpoint writes for the record.
uint32_t get_allocation_bound(const RecordHeader& header) {
  const uint64_t end_offset = header.volume_offset + header.length;
  if (header.type == RecordType::kWrite) {
    return align_up(end_offset, kBlockSize) - align_down(header.volume_offset, kBlockSize);
  }
  // Zeroing part of a block rewrites the block.
  return (header.volume_offset % kBlockSize != 0 ? kBlockSize : 0) +
         (end_offset % kBlockSize != 0 ? kBlockSize : 0);
}

// Requires that allocation_bytes is the write's allocation bound.
BlockRange get_write_blocks(const RecordHeader& header) {
  return {header.volume_id, header.volume_offset / kBlockSize,
          header.allocation_bytes / kBlockSize};
}

uint64_t get_allocated_size(uint64_t size_bytes) { return align_up(size_bytes, kBlockSize); }

// A replica's reservation is suspended until its promotion, because no host writes it.
bool is_reserved(const Volume* volume) {
  return volume != nullptr && volume->limits().is_reserved() && !is_snapshot_name(volume->name()) &&
         volume->protection().replication().role() == proto::ReplicationMembership::SOURCE;
}

// An invalid size is left for the command to refuse.
std::optional<uint64_t> find_size_increase(uint64_t old_size, uint64_t new_size) {
  if (new_size <= old_size || !validate_volume_size(new_size)) return std::nullopt;
  return get_allocated_size(new_size) - get_allocated_size(old_size);
}

}  // namespace

SpaceAccount::SpaceAccount(Dependencies dependencies)
    : clock_(dependencies.clock),
      pool_(dependencies.pool.get_pool()),
      state_(dependencies.state),
      writer_(dependencies.writer),
      store_(dependencies.store),
      checkpointer_(dependencies.checkpointer),
      purger_(dependencies.purger),
      logger_(std::move(dependencies.logger)),
      on_lookup_(std::move(dependencies.on_lookup)),
      metadata_limits_(pool_, state_),
      resolver_(state_, store_, [this] { on_lookup_(); }),
      shared_space_(dependencies.clock, store_,
                    [this] {
                      update_promises();
                      on_lookup_();
                    }),
      recount_timer_(dependencies.clock.create_timer([this] { on_lookup_(); })) {
  update_promises();
}

Result<AdmissionResult> SpaceAccount::try_allocate(RecordHeader& header) {
  const uint64_t hole_bytes = get_hole_entry_bytes(header);
  if (hole_bytes == 0) return try_allocate_blocks(header);
  if (total_pending_hole_bytes_ + deferred_hole_bytes_ > get_map_allowance(capacity_bytes_) / 2) {
    request_urgent_checkpoint();
    return AdmissionResult::kFlowMustWait;
  }
  if (excess_map_bytes_ > 0 && hole_bytes > get_free_bytes()) {
    return delay_or_refuse_write({header.volume_id, header.client_id}, /*may_fit=*/false);
  }
  Result<AdmissionResult> result = try_allocate_blocks(header);
  if (result != AdmissionResult::kAdmitted) return result;
  pending_hole_bytes_[state_.get_generations().back().begin_offset] += hole_bytes;
  total_pending_hole_bytes_ += hole_bytes;
  return admit_flow({header.volume_id, header.client_id});
}

uint64_t SpaceAccount::get_hole_entry_bytes(const RecordHeader& header) const {
  // The promise of a reserved volume covers far more than its holes.
  if (header.type != RecordType::kZero || reserved_volume_ids_.contains(header.volume_id)) return 0;
  uint64_t shared_bytes =
      store_.get_used_bytes() + store_.get_saved_bytes() + state_.get_allocation_bytes();
  if (!is_copied_in_journal(header.volume_id)) {
    const uint64_t used_bytes = store_.get_volume_used_bytes(header.volume_id);
    shared_bytes = used_bytes - std::min(used_bytes, store_.get_volume_private_bytes(
                                                         header.volume_id, std::nullopt));
  }
  const uint64_t entry_count =
      divide_rounding_up(header.volume_offset + header.length, kBytesPerHoleEntry) -
      (header.volume_offset / kBytesPerHoleEntry);
  return std::min(entry_count, shared_bytes / kBlockSize) * kHoleEntrySize;
}

void SpaceAccount::update_map_space() {
  const StoreUsage usage = store_.get_usage();
  capacity_bytes_ = std::min(pool_.capacity_bytes, usage.max_capacity_bytes);
  excess_map_bytes_ =
      usage.map_bytes - std::min(usage.map_bytes, get_map_allowance(capacity_bytes_));
  deferred_hole_bytes_ = usage.deferred_hole_entry_count * kHoleEntrySize;
  const auto end = pending_hole_bytes_.lower_bound(state_.get_ring().get_tail().offset);
  for (auto entry = pending_hole_bytes_.begin(); entry != end;
       entry = pending_hole_bytes_.erase(entry)) {
    total_pending_hole_bytes_ -= entry->second;
  }
}

Result<AdmissionResult> SpaceAccount::try_allocate_blocks(RecordHeader& header) {
  header.allocation_bytes = get_allocation_bound(header);
  if (header.allocation_bytes == 0) return AdmissionResult::kAdmitted;
  const uint64_t used_bytes = store_.get_used_bytes();
  const uint64_t journal_bytes = state_.get_allocation_bytes();
  const uint64_t allocation_limit = get_allocation_limit(capacity_bytes_);
  const uint64_t allocated_bytes = used_bytes + journal_bytes + header.allocation_bytes;
  // Until a recount, overwrites take space too, so kMinCheckpointBytes would fill the disks.
  if (allocated_bytes > allocation_limit && try_wait_for_recount()) {
    return AdmissionResult::kFlowMustWait;
  }
  if (allocated_bytes > std::max(allocation_limit, used_bytes + kMinCheckpointBytes)) {
    request_urgent_checkpoint();
    return AdmissionResult::kPoolMustWait;
  }
  if (reserved_volume_ids_.contains(header.volume_id)) return try_allocate_promised_blocks(header);

  const auto image = move_ids_by_image_.find(header.volume_id);
  uint64_t* promise =
      image == move_ids_by_image_.end() ? nullptr : &import_promises_.at(image->second);
  int64_t balance_bytes = get_balance_bytes();
  if (promise != nullptr) balance_bytes += static_cast<int64_t>(*promise);
  // A trim must be able to free space although its first and last blocks are shared.
  if (header.type == RecordType::kZero) {
    balance_bytes += get_trim_allowance_bytes();
  } else {
    balance_bytes -= get_host_reserve_bytes(header.volume_id);
  }
  const int64_t available_bytes =
      balance_bytes - static_cast<int64_t>(journal_bytes - total_discount_.overwrite_bytes -
                                           total_discount_.reserved_volume_bytes);
  uint64_t growth_bytes = header.allocation_bytes;
  // A trim looks first, so that it does not spend the allowance above on unallocated blocks.
  if (!blocked_offsets_.empty() ||
      std::cmp_greater(growth_bytes, header.type == RecordType::kZero
                                         ? std::min(available_bytes, get_balance_bytes())
                                         : available_bytes)) {
    const auto measured = try_measure_growth(header);
    if (!measured) return AdmissionResult::kFlowMustWait;
    growth_bytes = *measured;
    if (growth_bytes > 0 && std::cmp_greater(growth_bytes, available_bytes)) {
      return delay_or_refuse_write({header.volume_id, header.client_id},
                                   std::cmp_less_equal(growth_bytes, balance_bytes));
    }
    Result<AdmissionResult> result =
        try_admit_overwrites(header, header.allocation_bytes - growth_bytes,
                             available_bytes - static_cast<int64_t>(growth_bytes));
    if (result != AdmissionResult::kAdmitted) return result;
  }
  if (promise != nullptr) *promise -= std::min(*promise, growth_bytes);
  return admit_write(header, growth_bytes);
}

Result<AdmissionResult> SpaceAccount::try_allocate_promised_blocks(RecordHeader& header) {
  // Only excess promises or a reduced capacity lead here. Each checkpoint could then add
  // kMinCheckpointBytes, until the disks have no free segment.
  const bool exceeds_limit = store_.get_used_bytes() > get_allocation_limit(capacity_bytes_);
  const auto growth_bytes = blocked_offsets_.empty() && !exceeds_limit ? header.allocation_bytes
                                                                       : try_measure_growth(header);
  if (!growth_bytes) return AdmissionResult::kFlowMustWait;
  if (exceeds_limit && header.allocation_bytes > 0 &&
      (*growth_bytes > 0 || store_.get_family_size(header.volume_id).get_saved_bytes() > 0)) {
    if (!writer_.has_space(2 * kReservationEndSize)) {
      request_urgent_checkpoint();
      return AdmissionResult::kFlowMustWait;
    }
    Result<AdmissionResult> result =
        delay_or_refuse_write({header.volume_id, header.client_id}, /*may_fit=*/false);
    if (!result) end_reservation(header.volume_id);
    return result;
  }
  add_discount(header, {.overwrite_bytes = header.allocation_bytes - *growth_bytes,
                        .reserved_volume_bytes = *growth_bytes});
  return admit_write(header, *growth_bytes);
}

Result<AdmissionResult> SpaceAccount::try_admit_overwrites(const RecordHeader& header,
                                                           uint64_t overwrite_bytes,
                                                           int64_t spare_bytes) {
  Discount discount{.overwrite_bytes = overwrite_bytes};
  if (overwrite_bytes > 0 && store_.get_family_size(header.volume_id).get_saved_bytes() > 0) {
    discount.expandable_bytes = overwrite_bytes;
    const auto has_room = [&](uint64_t expandable_bytes, int64_t balance_bytes) {
      return std::cmp_less_equal(std::min(expandable_bytes, get_max_expansion_bytes()),
                                 balance_bytes + get_expansion_limit_bytes(header.type));
    };
    if (!has_room(total_discount_.expandable_bytes + overwrite_bytes, spare_bytes)) {
      if (!has_room(overwrite_bytes, std::max(spare_bytes, get_balance_bytes()))) {
        record_probe("space.headroom_exhausted");
        return delay_or_refuse_write({header.volume_id, header.client_id}, /*may_fit=*/false);
      }
      // Only the journal's records are in the way, and they may not expand at all.
      request_urgent_checkpoint();
      return AdmissionResult::kFlowMustWait;
    }
  }
  add_discount(header, discount);
  return AdmissionResult::kAdmitted;
}

Result<AdmissionResult> SpaceAccount::try_admit_command(FlowId flow_id,
                                                        const proto::Command& command) {
  if (const Status status = metadata_limits_.check_command(command.access()); !status) {
    return forward_error(status);
  }
  if (!can_end_resumed_reservations(command)) {
    request_urgent_checkpoint();
    return AdmissionResult::kFlowMustWait;
  }
  const std::optional<uint64_t> added_bytes = find_added_promise(command);
  if (!added_bytes) return admit_flow(flow_id);
  uint64_t covered_bytes = get_covered_growth_bytes(command);
  // After a snapshot, the promise no longer covers the earlier writes of a reserved volume.
  if (!state_.is_volume_operation(command) || command.move().has_reserve_space()) {
    covered_bytes = std::max(covered_bytes, total_discount_.reserved_volume_bytes);
  }
  const uint64_t growth_bytes =
      state_.get_allocation_bytes() - total_discount_.overwrite_bytes - covered_bytes;
  const uint64_t free_bytes = get_free_bytes();
  if (*added_bytes + growth_bytes <= free_bytes) return admit_flow(flow_id);
  const uint64_t blocked_offset = block_flow(flow_id);
  if (command.has_set_volume_limits()) {
    const Volume& volume = *state_.get_catalog().find_by_name(command.set_volume_limits().name());
    reservation_candidates_[volume.id()] = clock_.get_time() + kCandidateMeasurementDuration;
    select_measured_volumes();
  }
  if (*added_bytes <= capacity_bytes_ && try_wait_for_recount())
    return AdmissionResult::kFlowMustWait;
  const bool may_fit =
      *added_bytes <= free_bytes && state_.get_ring().get_tail().offset < blocked_offset;
  if (may_fit || (*added_bytes <= capacity_bytes_ && may_journal_free_space(blocked_offset)) ||
      release_snapshots_for_command(command, *added_bytes + growth_bytes - free_bytes) ||
      shared_space_.request_urgent_measurement() ||
      // An undeletion must not cost another deleted volume, or its own. Nor must a command that
      // may be refused after the purge.
      (*added_bytes > free_bytes && *added_bytes <= capacity_bytes_ && !command.has_protection() &&
       purge_deleted_volumes(*added_bytes - free_bytes, purger_.count_private_bytes()))) {
    request_urgent_checkpoint();
    return AdmissionResult::kFlowMustWait;
  }
  blocked_offsets_.erase(flow_id);
  record_probe("space.promise_refused");
  if (command.has_protection()) {
    return make_error(ErrorCode::kNoSpace,
                      "pool {} has {} free, and the volume's reservation needs {}; free space, or "
                      "undelete it with --no-reserve",
                      pool_.name, format_size(free_bytes), format_size(*added_bytes));
  }
  return make_error(ErrorCode::kNoSpace,
                    "pool {} has {} free, and this would reserve {} more; {}delete volumes or "
                    "snapshots, or end a reservation with 'pairstore volume reserve NAME --off'{}",
                    pool_.name, format_size(get_free_bytes()), format_size(*added_bytes),
                    store_.is_reclaiming() ? "retry once deleted data has been freed, " : "",
                    describe_capacity_limit());
}

void SpaceAccount::record_command(const proto::Command& command) {
  if (command.move().has_start_round()) {
    move_ids_with_older_movers_.erase(command.move().move_id());
    if (command.move().protocol_version() < kLiveCopyProtocolVersion) {
      move_ids_with_older_movers_.insert(command.move().move_id());
    }
  }
  if (command.move().has_open_import() || command.move().has_reserve_space()) {
    import_promises_.erase(command.move().move_id());
  }
  if (!command.protection().has_replication()) {
    update_promises();
    return;
  }
  const absl::flat_hash_set<VolumeId> previous_ids = reserved_volume_ids_;
  update_promises();
  end_excess_reservations(previous_ids);
}

bool SpaceAccount::can_end_resumed_reservations(const proto::Command& command) const {
  if (!command.protection().has_replication()) return true;
  const VolumeCatalog& catalog = state_.get_catalog();
  const auto& replications = catalog.get_protection_index().get_replications();
  const auto members = replications.find(command.protection().replication().name());
  if (members == replications.end()) return true;
  const uint64_t suspended_count = std::ranges::count_if(members->second, [&](VolumeId volume_id) {
    const Volume* volume = catalog.find_by_id(volume_id);
    return volume->limits().is_reserved() && !is_reserved(volume);
  });
  // A record that does not fit before the end of the ring takes up to twice its size.
  return suspended_count == 0 ||
         writer_.has_space(2 * (command.ByteSizeLong() + (suspended_count * kReservationEndSize)) +
                           kBlockSize);
}

void SpaceAccount::end_excess_reservations(const absl::flat_hash_set<VolumeId>& previous_ids) {
  std::set<std::pair<uint64_t, VolumeId>, std::greater<>> resumed_promises;
  for (const VolumeId volume_id : reserved_volume_ids_) {
    if (previous_ids.contains(volume_id)) continue;
    resumed_promises.emplace(get_volume_promise_bytes(*state_.get_catalog().find_by_id(volume_id)),
                             volume_id);
  }
  for (const auto& [promise_bytes, volume_id] : resumed_promises) {
    const uint64_t growth_bytes = state_.get_allocation_bytes() - total_discount_.overwrite_bytes -
                                  total_discount_.reserved_volume_bytes;
    if (promise_bytes == 0 || std::cmp_less_equal(growth_bytes, get_balance_bytes())) return;
    end_reservation(volume_id);
  }
}

void SpaceAccount::end_reservation(VolumeId volume_id) {
  record_probe("space.reservation_ended");
  const Volume& volume = *state_.get_catalog().find_by_id(volume_id);
  logger_.log_warning(
      "the reservation of volume {0} has ended, because the pool lacks the {1} that it needs; free "
      "space, and run 'pairstore volume reserve {0}'",
      volume.name(), format_size(get_volume_promise_bytes(volume)));
  proto::JournalCommand command;
  auto& change = *command.mutable_host_command()->mutable_set_volume_limits();
  change.set_name(volume.name());
  change.mutable_limits()->set_is_reserved(false);
  if (const Status status = writer_.append_command({}, command); !status) {
    logger_.log_error("the reservation of volume {} remains: {}", change.name(),
                      status.error().message);
  }
  update_promises();
}

// The first write to a block that the checkpoint has deallocated is no longer an overwrite.
void SpaceAccount::handle_checkpoint() {
  const uint64_t tail_offset = state_.get_ring().get_tail().offset;
  std::erase_if(revocable_discounts_,
                [tail_offset](const auto& entry) { return entry.second < tail_offset; });
  for (const BlockRange& block : checkpointer_.get_deallocated_blocks()) {
    const IndexGeneration::BlockKey key{block.volume_id, block.first_block};
    const auto entry = revocable_discounts_.lower_bound({key, 0});
    if (entry == revocable_discounts_.end() || entry->first != key) continue;
    Discount& discount = discounts_.at(entry->second);
    discount.overwrite_bytes -= kBlockSize;
    // The deallocation has raised the promise of a reserved volume by the same amount.
    if (reserved_volume_ids_.contains(block.volume_id) && !is_copied_in_journal(block.volume_id)) {
      discount.reserved_volume_bytes += kBlockSize;
    }
    revocable_discounts_.erase(entry);
  }
  update_promises();
}

void SpaceAccount::update_promises() {
  update_map_space();
  const uint64_t tail_offset = state_.get_ring().get_tail().offset;
  if (tail_offset != tail_offset_) {
    // A request blocked at or before tail_offset_ has had its checkpoint, or has been cancelled.
    absl::erase_if(blocked_offsets_,
                   [this](const auto& entry) { return entry.second <= tail_offset_; });
    tail_offset_ = tail_offset;
    resolver_.clear_cache();
    shared_space_.handle_checkpoint();
    discounts_.erase(discounts_.begin(), discounts_.lower_bound(tail_offset));
    measured_growth_bytes_.erase(measured_growth_bytes_.begin(),
                                 measured_growth_bytes_.lower_bound({tail_offset, 0}));
  }
  const uint64_t used_bytes = store_.get_used_bytes() + store_.get_saved_bytes();
  const bool has_freed_space = std::exchange(used_bytes_, used_bytes) > used_bytes;
  if (has_freed_space || !store_.is_reclaiming()) reclaim_wait_start_.reset();
  if (has_freed_space && clock_.get_time() < purge_wait_end_) {
    purge_wait_end_ = clock_.get_time() + kMaxReclaimWait;
  }
  const VolumeCatalog& catalog = state_.get_catalog();
  const uint64_t metadata_version = state_.get_metadata_version();
  if (std::exchange(metadata_version_, metadata_version) != metadata_version) {
    update_reserved_volumes();
    update_import_promises();
  }
  total_discount_ = {};
  for (const auto& [begin_offset, discount] : discounts_) {
    total_discount_.overwrite_bytes += discount.overwrite_bytes;
    total_discount_.reserved_volume_bytes += discount.reserved_volume_bytes;
    total_discount_.expandable_bytes += discount.expandable_bytes;
  }
  select_measured_volumes();
  volume_promise_bytes_ = 0;
  covered_expansion_bytes_ = 0;
  covered_bytes_by_family_.clear();
  for (const VolumeId volume_id : reserved_volume_ids_) {
    const Volume& volume = *catalog.find_by_id(volume_id);
    volume_promise_bytes_ += get_volume_promise_bytes(volume);
    if (const uint64_t covered_bytes = get_covered_expansion_bytes(volume)) {
      covered_bytes_by_family_[get_family_key(volume)] += covered_bytes;
      covered_expansion_bytes_ += covered_bytes;
    }
  }
}

uint64_t SpaceAccount::get_volume_promise_bytes(const Volume& volume) const {
  return get_allocated_size(volume.size_bytes()) - get_reusable_bytes(volume);
}

SpaceAccount::FamilyKey SpaceAccount::get_family_key(const Volume& volume) const {
  return {volume.lineage_id(), store_.get_family_size(volume.id()).get_saved_bytes()};
}

uint64_t SpaceAccount::get_covered_expansion_bytes(const Volume& volume) const {
  const FamilyKey key = get_family_key(volume);
  const auto covered = covered_bytes_by_family_.find(key);
  return std::min(
      key.second - (covered == covered_bytes_by_family_.end() ? 0 : covered->second),
      store_.get_volume_private_bytes(volume.id(), shared_space_.find_shared_bytes(volume.id())));
}

uint64_t SpaceAccount::get_max_expansion_bytes() const {
  const uint64_t saved_bytes = store_.get_saved_bytes();
  return saved_bytes - std::min(saved_bytes, covered_expansion_bytes_);
}

uint64_t SpaceAccount::get_full_headroom_bytes(uint64_t max_expansion_bytes) const {
  return std::min(max_expansion_bytes, capacity_bytes_ / kHeadroomDivisor);
}

int64_t SpaceAccount::get_trim_allowance_bytes() const {
  return static_cast<int64_t>(get_allocation_limit(capacity_bytes_) - capacity_bytes_) / 2;
}

// The excess lets overwrites go on in a pool that is slightly overcommitted.
int64_t SpaceAccount::get_expansion_limit_bytes(RecordType type) const {
  const uint64_t max_expansion_bytes = get_max_expansion_bytes();
  const uint64_t headroom_bytes = get_full_headroom_bytes(max_expansion_bytes);
  int64_t excess_bytes = get_trim_allowance_bytes() / 2;
  // While the headroom covers all expansion, no overwrite lowers the balance. So none may fail
  // because trims have lowered it.
  if (type == RecordType::kWrite && headroom_bytes == max_expansion_bytes) {
    excess_bytes += get_trim_allowance_bytes();
  }
  return static_cast<int64_t>(headroom_bytes) + excess_bytes;
}

uint64_t SpaceAccount::get_headroom_bytes() const {
  const uint64_t full_bytes = get_full_headroom_bytes(get_max_expansion_bytes());
  return full_bytes - std::min<uint64_t>(full_bytes, std::max<int64_t>(-get_balance_bytes(), 0));
}

bool SpaceAccount::is_headroom_low() const {
  const uint64_t max_expansion_bytes = get_max_expansion_bytes();
  return get_headroom_bytes() < get_full_headroom_bytes(max_expansion_bytes) * 3 / 8 &&
         std::cmp_greater(max_expansion_bytes,
                          get_balance_bytes() + get_expansion_limit_bytes(RecordType::kWrite));
}

uint64_t SpaceAccount::get_reservation_cost(const Volume& volume) const {
  const uint64_t promise_bytes = get_volume_promise_bytes(volume);
  const uint64_t expansion_bytes = get_max_expansion_bytes();
  const uint64_t released_bytes =
      get_full_headroom_bytes(expansion_bytes) -
      get_full_headroom_bytes(expansion_bytes -
                              std::min(expansion_bytes, get_covered_expansion_bytes(volume)));
  return promise_bytes - std::min(promise_bytes, released_bytes);
}

uint64_t SpaceAccount::get_capacity_bytes() const {
  return std::max(capacity_bytes_, excess_map_bytes_ + kBlockSize) - excess_map_bytes_;
}

uint64_t SpaceAccount::get_promised_bytes() const {
  uint64_t promised_bytes = volume_promise_bytes_;
  for (const auto& [move_id, unused_bytes] : import_promises_) promised_bytes += unused_bytes;
  return promised_bytes;
}

std::string SpaceAccount::describe_capacity_limit() const {
  if (excess_map_bytes_ > 0) {
    return fmt::format("; the map entries of trimmed clones and compressed blocks take another {}",
                       format_size(excess_map_bytes_));
  }
  if (capacity_bytes_ == pool_.capacity_bytes) return "";
  return fmt::format(
      "; its disks hold only {} of its capacity of {}, so run 'pairstore disk grow' or add disks",
      format_size(capacity_bytes_), format_size(pool_.capacity_bytes));
}

int64_t SpaceAccount::get_host_reserve_bytes(VolumeId volume_id) const {
  const VolumeCatalog& catalog = state_.get_catalog();
  const ProtectionIndex& index = catalog.get_protection_index();
  if (index.get_updates().empty() || !catalog.find_by_id(volume_id)->protection().has_staging()) {
    return 0;
  }
  const auto is_own = [](const auto& entry) {
    return entry.second->protection().replication().role() != proto::ReplicationMembership::REPLICA;
  };
  // The search takes long in a pool of replicas, and matters only once that is nearly full.
  const auto reserve_bytes = static_cast<int64_t>(capacity_bytes_ / kHostReserveDivisor);
  const int64_t free_bytes =
      get_balance_bytes() - static_cast<int64_t>(state_.get_allocation_bytes() + kMaxTransferSize);
  return free_bytes > reserve_bytes || std::ranges::any_of(catalog.get_writable_volumes(), is_own)
             ? reserve_bytes
             : 0;
}

uint64_t SpaceAccount::get_free_bytes() const { return std::max<int64_t>(get_balance_bytes(), 0); }

std::optional<uint64_t> SpaceAccount::try_measure_growth(RecordHeader& header) {
  if (header.type == RecordType::kWrite) {
    const auto blocks = resolver_.try_resolve_range(get_write_blocks(header));
    if (!blocks) return std::nullopt;
    return header.allocation_bytes -
           (std::ranges::count(*blocks, BlockSharing::kExclusive) * kBlockSize);
  }
  const uint64_t volume_size = state_.get_catalog().find_by_id(header.volume_id)->size_bytes();
  std::array<uint64_t, 2> edges{header.volume_offset, header.volume_offset + header.length};
  uint64_t growth_bytes = 0;
  for (uint64_t& edge : edges) {
    if (edge % kBlockSize == 0) continue;
    const auto blocks = resolver_.try_resolve_range({header.volume_id, edge / kBlockSize, 1});
    if (!blocks) return std::nullopt;
    const BlockSharing sharing = blocks->front();
    if (sharing == BlockSharing::kHole && align_up(edge, kBlockSize) <= volume_size) {
      edge = &edge == edges.data() ? align_down(edge, kBlockSize) : align_up(edge, kBlockSize);
    } else if (sharing != BlockSharing::kExclusive) {
      growth_bytes += kBlockSize;
    }
  }
  header.volume_offset = edges[0];
  header.length = static_cast<uint32_t>(edges[1] - edges[0]);
  header.allocation_bytes = get_allocation_bound(header);
  return growth_bytes;
}

bool SpaceAccount::try_wait_for_recount() {
  if (!store_.get_usage().is_recount_pending) return false;
  record_probe("space.waits_for_recount");
  // The store requests the checkpoints of the recount itself.
  if (state_.get_allocation_bytes() > 0 || may_journal_free_space(UINT64_MAX)) {
    request_urgent_checkpoint();
  }
  if (!recount_timer_->is_pending()) recount_timer_->start(kUnavailableReadRetryDelay);
  return true;
}

// may_fit means that only the estimated growth of the journal's records is in the way.
Result<AdmissionResult> SpaceAccount::delay_or_refuse_write(FlowId flow_id, bool may_fit) {
  const uint64_t blocked_offset = block_flow(flow_id);
  if (try_wait_for_recount()) return AdmissionResult::kFlowMustWait;
  const TimePoint now = clock_.get_time();
  if (!reclaim_wait_start_ && store_.is_reclaiming()) reclaim_wait_start_ = now;
  const bool awaits_reclaim = reclaim_wait_start_ && now - *reclaim_wait_start_ < kMaxReclaimWait;
  // Another cluster's update gets only space that is free.
  const bool may_release =
      !state_.get_catalog().find_by_id(flow_id.first)->protection().has_staging();
  if ((may_fit && state_.get_ring().get_tail().offset < blocked_offset) ||
      (may_release && release_move_snapshots(/*missing_bytes=*/1)) ||
      may_journal_free_space(blocked_offset) || awaits_reclaim ||
      shared_space_.request_urgent_measurement() || (may_release && release_retained_data())) {
    request_urgent_checkpoint();
    return AdmissionResult::kFlowMustWait;
  }
  blocked_offsets_.erase(flow_id);
  ++refused_write_count_;
  record_probe("write.pool_full");
  return make_error(ErrorCode::kNoSpace,
                    "pool {} is full: of {} bytes, {} are used and {} are reserved; trim or delete "
                    "volumes or snapshots{}",
                    pool_.name, capacity_bytes_, store_.get_used_bytes(),
                    get_reserved_bytes() + get_host_reserve_bytes(flow_id.first),
                    describe_capacity_limit());
}

AdmissionResult SpaceAccount::admit_write(const RecordHeader& header, uint64_t growth_bytes) {
  if (!blocked_offsets_.empty()) {
    measured_growth_bytes_[{state_.get_generations().back().begin_offset, header.volume_id}] +=
        growth_bytes;
  }
  return admit_flow({header.volume_id, header.client_id});
}

AdmissionResult SpaceAccount::admit_flow(FlowId flow_id) {
  if (!blocked_offsets_.empty()) blocked_offsets_.erase(flow_id);
  return AdmissionResult::kAdmitted;
}

// Later records are not awaited, so that a stream of them cannot delay the request forever.
uint64_t SpaceAccount::block_flow(FlowId flow_id) {
  return blocked_offsets_.try_emplace(flow_id, state_.get_ring().get_head().offset).first->second;
}

bool SpaceAccount::release_move_snapshots(uint64_t missing_bytes) {
  if (!writer_.has_feature(Feature::kPagedMoves)) return false;
  std::vector<uint64_t> move_ids;
  uint64_t max_gained_bytes = 0;
  for (const proto::MoveExport& move : state_.get_exports().get_exports()) {
    if (move.temporary_snapshots().empty() ||
        move_ids_with_older_movers_.contains(move.move_id())) {
      continue;
    }
    move_ids.push_back(move.move_id());
    for (const proto::MoveItem& snapshot : move.temporary_snapshots()) {
      max_gained_bytes += get_allocated_size(snapshot.size_bytes());
    }
  }
  if (max_gained_bytes < missing_bytes) return false;
  for (const uint64_t move_id : move_ids) {
    if (writer_.has_space(0)) append_release(move_id);
  }
  return true;
}

bool SpaceAccount::release_snapshots_for_command(const proto::Command& command,
                                                 uint64_t missing_bytes) {
  const proto::MoveCommand& move = command.move();
  if (!move.has_start_round()) return release_move_snapshots(missing_bytes);
  if (!writer_.has_feature(Feature::kPagedMoves) ||
      move.protocol_version() < kLiveCopyProtocolVersion) {
    return false;
  }
  append_release(move.move_id());
  return true;
}

bool SpaceAccount::release_retained_data() {
  const VolumeCatalog& catalog = state_.get_catalog();
  const ProtectionIndex& index = catalog.get_protection_index();
  // A release is recent while the store still frees its space, which may be enough.
  if (store_.is_reclaiming() && clock_.get_time() < purge_wait_end_) return true;
  for (const auto& [name, staging_ids] : index.get_updates()) {
    const auto has_data = [this](VolumeId id) {
      return store_.get_volume_private_bytes(id, {}) > 0;
    };
    if (std::ranges::any_of(staging_ids, has_data)) return append_replication_release(name);
  }
  if (purge_deleted_volumes(/*missing_bytes=*/1, purger_.count_purgeable_bytes())) return true;
  for (const auto& [name, snapshot_ids] : index.get_points()) {
    const bool is_strict = writer_.has_feature(Feature::kStrictReplication);
    const auto replication = describe_replication(catalog, state_.get_access(), name, is_strict);
    if (replication &&
        !list_releasable_points(*replication, state_.get_exports(), is_strict).empty()) {
      return append_replication_release(name);
    }
  }
  return false;
}

bool SpaceAccount::append_replication_release(const std::string& name) {
  if (!writer_.has_space(0)) return true;
  record_probe("replication.space_released");
  proto::JournalCommand command;
  auto& release = *command.mutable_host_command()->mutable_protection()->mutable_replication();
  release.set_name(name);
  release.mutable_release_points();
  if (!writer_.append_command({}, command)) return false;
  await_appended_records();
  purge_wait_end_ = clock_.get_time() + kMaxReclaimWait;
  return true;
}

void SpaceAccount::append_release(uint64_t move_id) {
  proto::JournalCommand command;
  proto::MoveCommand& move = *command.mutable_host_command()->mutable_move();
  move.set_move_id(move_id);
  move.mutable_release_snapshots();
  PAIRSTORE_CHECK(writer_.append_command({}, command));
  await_appended_records();
}

bool SpaceAccount::purge_deleted_volumes(uint64_t missing_bytes, uint64_t purgeable_bytes) {
  // A purge is recent while the store still frees its space, which may be enough.
  if (store_.is_reclaiming() && clock_.get_time() < purge_wait_end_) return true;
  if (purgeable_bytes < missing_bytes) return false;
  if (purger_.try_purge_for_space(missing_bytes)) {
    await_appended_records();
    purge_wait_end_ = clock_.get_time() + kMaxReclaimWait;
  }
  return true;
}

void SpaceAccount::await_appended_records() {
  update_promises();
  // The waiting requests may fit once this record is checkpointed.
  for (auto& [flow_id, offset] : blocked_offsets_) offset = state_.get_ring().get_head().offset;
  reclaim_wait_start_.reset();
}

void SpaceAccount::add_discount(const RecordHeader& header, const Discount& discount) {
  const uint64_t begin_offset = state_.get_generations().back().begin_offset;
  for (Discount* sum : {&discounts_[begin_offset], &total_discount_}) {
    sum->overwrite_bytes += discount.overwrite_bytes;
    sum->reserved_volume_bytes += discount.reserved_volume_bytes;
    sum->expandable_bytes += discount.expandable_bytes;
  }
  if (header.type != RecordType::kWrite || discount.overwrite_bytes == 0 ||
      !may_journal_free_space(UINT64_MAX)) {
    return;
  }
  for (const uint64_t block_index : resolver_.find_partly_zeroed_blocks(get_write_blocks(header))) {
    revocable_discounts_.insert({{header.volume_id, block_index}, begin_offset});
  }
}

uint64_t SpaceAccount::get_covered_growth_bytes(const proto::Command& command) const {
  const std::vector<std::string> copied_names = list_copied_volumes(command);
  uint64_t covered_bytes = 0;
  for (const auto& [key, growth_bytes] : measured_growth_bytes_) {
    const Volume* volume = state_.get_catalog().find_by_id(key.second);
    if (volume == nullptr || is_copied_in_journal(volume->id()) ||
        std::ranges::count(copied_names, volume->name()) > 0) {
      continue;
    }
    const bool becomes_reserved = command.set_volume_limits().limits().is_reserved() &&
                                  command.set_volume_limits().name() == volume->name();
    if (is_reserved(volume) || becomes_reserved) covered_bytes += growth_bytes;
  }
  return covered_bytes;
}

void SpaceAccount::request_urgent_checkpoint() {
  record_probe("write.waits_for_pool_space");
  checkpointer_.get_priority().record_blocked_write();
  checkpointer_.request_checkpoint();
}

void SpaceAccount::update_reserved_volumes() {
  const absl::flat_hash_set<VolumeId> previous_ids = std::exchange(reserved_volume_ids_, {});
  for (const auto& [volume_id, volume] : state_.get_catalog().get_writable_volumes()) {
    if (is_reserved(volume)) reserved_volume_ids_.insert(volume_id);
  }
  const bool are_writes_covered = std::ranges::all_of(previous_ids, [this](VolumeId volume_id) {
    return reserved_volume_ids_.contains(volume_id) && !is_copied_in_journal(volume_id);
  });
  if (are_writes_covered) return;
  for (auto& [begin_offset, discount] : discounts_) discount.reserved_volume_bytes = 0;
}

void SpaceAccount::select_measured_volumes() {
  std::erase_if(reservation_candidates_, [this](const auto& entry) {
    return entry.second <= clock_.get_time() ||
           state_.get_catalog().find_by_id(entry.first) == nullptr;
  });
  absl::btree_set<VolumeId> volume_ids;
  const auto select_if_shared = [&](VolumeId volume_id) {
    if (store_.get_volume_private_bytes(volume_id, std::nullopt) <
            store_.get_volume_used_bytes(volume_id) &&
        !is_copied_in_journal(volume_id)) {
      volume_ids.insert(volume_id);
    }
  };
  std::ranges::for_each(reserved_volume_ids_, select_if_shared);
  std::ranges::for_each(std::views::keys(reservation_candidates_), select_if_shared);
  shared_space_.set_volumes(std::move(volume_ids));
}

void SpaceAccount::update_import_promises() {
  std::map<uint64_t, uint64_t> previous_promises = std::exchange(import_promises_, {});
  move_ids_by_image_.clear();
  for (const auto& [move_id, move] : state_.get_imports().get_imports()) {
    import_promises_[move_id] =
        previous_promises.try_emplace(move_id, move.reserved_bytes()).first->second;
    for (const proto::MoveImage& image : move.images())
      move_ids_by_image_[image.volume_id()] = move_id;
  }
}

std::optional<uint64_t> SpaceAccount::find_added_promise(const proto::Command& command) const {
  const VolumeCatalog& catalog = state_.get_catalog();
  if (command.create_volume().is_reserved()) {
    return find_size_increase(0, command.create_volume().size_bytes());
  }
  if (command.set_volume_limits().limits().is_reserved()) {
    const Volume* volume = catalog.find_by_name(command.set_volume_limits().name());
    if (volume == nullptr || is_reserved(volume)) return std::nullopt;
    return get_reservation_cost(*volume);
  }
  if (command.has_resize_volume()) {
    const Volume* volume = catalog.find_by_name(command.resize_volume().name());
    if (!is_reserved(volume)) return std::nullopt;
    return find_size_increase(volume->size_bytes(), command.resize_volume().size_bytes());
  }
  if (const Volume* volume = catalog.find_undeleted_volume(command)) {
    if (!is_reserved(volume) || command.protection().undelete_volume().ends_reservation()) {
      return std::nullopt;
    }
    return get_reservation_cost(*volume);
  }
  if (command.has_restore_snapshot()) return find_promise_of_restore(command.restore_snapshot());
  if (command.move().has_reserve_space()) {
    const auto entry = import_promises_.find(command.move().move_id());
    if (entry == import_promises_.end() || command.move().reserve_space() <= entry->second)
      return std::nullopt;
    // The bound keeps the caller's sums from overflowing.
    return std::min<uint64_t>(command.move().reserve_space() - entry->second, INT64_MAX);
  }
  return find_promise_of_copies(command);
}

std::vector<std::string> SpaceAccount::list_copied_volumes(const proto::Command& command) const {
  if (command.has_clone_volume()) return {command.clone_volume().source_name()};
  if (command.has_create_snapshot()) {
    const auto& names = command.create_snapshot().volume_names();
    return {names.begin(), names.end()};
  }
  if (command.move().has_start_round()) {
    const proto::MoveExport* move = state_.get_exports().find_export(command.move().move_id());
    if (move != nullptr && move->state() == proto::MoveExport::COPYING &&
        takes_snapshots(*move, command.move()))
      return {move->volume_names().begin(), move->volume_names().end()};
  }
  return {};
}

// Once a volume shares its blocks with a copy, overwriting them takes additional space.
std::optional<uint64_t> SpaceAccount::find_promise_of_copies(const proto::Command& command) const {
  std::optional<uint64_t> added_bytes;
  for (const std::string& name : list_copied_volumes(command)) {
    const Volume* volume = state_.get_catalog().find_by_name(name);
    if (is_reserved(volume)) added_bytes = added_bytes.value_or(0) + get_reusable_bytes(*volume);
  }
  return added_bytes;
}

// A restore frees the blocks that it stops the volume from reusing, so only a new size counts.
std::optional<uint64_t> SpaceAccount::find_promise_of_restore(
    const proto::Command::SnapshotSet& command) const {
  std::optional<uint64_t> added_bytes;
  for (const std::string& name : command.volume_names()) {
    const Volume* volume = state_.get_catalog().find_by_name(name);
    const Volume* snapshot =
        state_.get_catalog().find_by_name(get_restoration_source(command, name));
    if (!is_reserved(volume) || snapshot == nullptr) continue;
    if (const auto increase = find_size_increase(volume->size_bytes(), snapshot->size_bytes())) {
      added_bytes = added_bytes.value_or(0) + *increase;
    }
  }
  return added_bytes;
}

bool SpaceAccount::is_copied_in_journal(VolumeId volume_id) const {
  return std::ranges::any_of(state_.get_generations(),
                             [volume_id](const JournalGeneration& generation) {
                               return generation.index.has_operation_on_volume(volume_id);
                             });
}

uint64_t SpaceAccount::get_reusable_bytes(const Volume& volume) const {
  if (is_copied_in_journal(volume.id())) return 0;
  return std::min(
      store_.get_stored_private_bytes(volume.id(), shared_space_.find_shared_bytes(volume.id())),
      get_allocated_size(volume.size_bytes()));
}

int64_t SpaceAccount::get_balance_bytes() const {
  return static_cast<int64_t>(capacity_bytes_ - store_.get_used_bytes() - excess_map_bytes_ -
                              get_promised_bytes() -
                              get_full_headroom_bytes(get_max_expansion_bytes()));
}

bool SpaceAccount::may_journal_free_space(uint64_t end_offset) const {
  return std::ranges::any_of(
      state_.get_generations(), [end_offset](const JournalGeneration& generation) {
        return generation.begin_offset < end_offset && generation.index.may_free_space();
      });
}

}  // namespace pairstore
