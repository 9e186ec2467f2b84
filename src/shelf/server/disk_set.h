#pragma once

#include "config/cluster_config.h"
#include "protocol/shelf_protocol.h"
#include "shelf/server/log_disk_tracker.h"
#include "shelf/server/shelf_disk.h"

namespace pairstore {

inline constexpr SlotPair::Magic kMailboxMagic{'P', 'S', 'T', 'M', 'L', 'B', 'O', 'X'};
inline constexpr uint64_t kMailboxSlotSize = kMaxMailboxRecordSize + kBlockSize;
inline constexpr uint64_t kMailboxDiskSize = 2 * kMailboxSlotSize;

// One pool's disks in one shelf, with their reservation and the mailbox record. At most one of the
// methods that return a Task may be running.
class DiskSet {
 public:
  DiskSet(Runtime& runtime, std::shared_ptr<CompletionHistory> history);

  // Fails if another process holds a disk file, or if no disk file can be opened.
  // With is_read_only, no file is created or changed, and labels are written to memory.
  Status open_disks(const PoolLocator& pool, size_t shelf_index, bool is_read_only);

  // Loads what is not loaded yet and undoes a failed write to the mailbox disk. On success the
  // reservation and the record in memory are the durable ones, which get_state(), reserve_disks()
  // and write_mailbox() require.
  Task<Status> recover_state();
  // Without the session token.
  [[nodiscard]] proto::ShelfState get_state() const;
  // Implements ShelfOpcode::kReserve.
  Task<Result<proto::ShelfState>> reserve_disks(proto::Reservation reservation);
  Task<Status> write_mailbox(std::string record);

  // Implements ShelfOpcode::kInstallDisk.
  Task<Result<proto::ShelfState>> install_disk(uint32_t disk_index, uint64_t min_size_bytes);
  // Implements ShelfOpcode::kGrowDisks.
  Task<Result<proto::ShelfState>> grow_disks(uint64_t size_bytes);
  // Implements ShelfOpcode::kAssignMembership.
  Task<Status> assign_membership(proto::Membership membership);
  // Starts to check that no disk file has been overwritten or replaced. If one has, invalidates the
  // session token.
  void start_verification();
  // Writes the label of each disk that the last reservation reported as failed. If one works again,
  // invalidates the session token, so that the owner reserves again and learns of it.
  Task<> retry_failed_disks();

  // The fence. Call it immediately before request's I/O starts.
  [[nodiscard]] Status check_session(const ShelfRequest& request) const;
  Status record_heartbeat();
  // Call for each write to the log disk.
  void record_log_write() { log_tracker_.record_write(); }
  // An error if any disk is stalled, and not yet isolated.
  [[nodiscard]] Status check_progress() const;
  // See ShelfDisk::await_or_isolate().
  [[nodiscard]] std::vector<size_t> list_isolated_disks() const;
  // Returns the log disk or a data disk, if it is working.
  Result<ShelfDisk*> find_disk(size_t disk_index);

  [[nodiscard]] Epoch get_reserved_epoch() const { return reservation_.epoch(); }

 private:
  [[nodiscard]] ShelfDisk& get_mailbox_disk() const { return *disks_[kMailboxDiskIndex]; }
  [[nodiscard]] Status get_mailbox_status() const;
  [[nodiscard]] Status check_new_reservation(const proto::Reservation& reservation) const;
  [[nodiscard]] std::unexpected<Error> make_conflict_error(Epoch requested_epoch) const;
  // Fails while the disks could be those of another installation, and so must not be written.
  [[nodiscard]] Status check_accepted() const;
  [[nodiscard]] Status check_membership(const ShelfDisk& disk) const;
  std::unique_ptr<ShelfDisk> make_disk(ShelfDiskConfig config,
                                       Result<std::unique_ptr<DiskFile>> file);
  void check_memberships();
  Task<> write_reservation(ShelfDisk& disk);
  // Writes the reservation, and waits for the I/O of earlier tokens.
  Task<> fence_disk(ShelfDisk& disk);
  Task<> retry_disk(ShelfDisk& disk);
  // Revokes the token if a disk returns, so that it is fenced before the owner uses it.
  void end_isolations();
  Task<> load_label(ShelfDisk& disk);
  Task<> load_labels();
  Task<> shrink_unallocated_disks();
  Task<Status> load_record();

  Runtime& runtime_;
  std::shared_ptr<CompletionHistory> history_;
  PoolLocator pool_;
  size_t shelf_index_ = 0;
  std::vector<std::unique_ptr<ShelfDisk>> disks_;
  LogDiskTracker log_tracker_;
  proto::ShelfIdentity identity_;  // Of the last accepted reservation.
  bool is_accepted_ = false;
  proto::Reservation reservation_;
  std::optional<uint64_t> session_token_;    // Empty until a reserve has completed.
  std::vector<size_t> failed_disk_indexes_;  // As reported with session_token_.
  uint64_t heartbeat_count_ = 0;
  SlotPair record_slots_;
  std::optional<std::string> record_;  // Empty until it is loaded.
  Status record_status_;               // Of the last load or write of the record.
};

}  // namespace pairstore
