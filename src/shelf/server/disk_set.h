#pragma once

#include "config/cluster_config.h"
#include "protocol/process_control.h"
#include "protocol/shelf_protocol.h"
#include "shelf/server/device_inventory.h"
#include "shelf/server/log_disk_tracker.h"
#include "shelf/server/shelf_disk.h"

namespace pairstore {

inline constexpr SlotPair::Magic kMailboxMagic{'P', 'S', 'T', 'M', 'L', 'B', 'O', 'X'};
inline constexpr uint64_t kMailboxSlotSize = kMaxMailboxRecordSize + kBlockSize;
inline constexpr uint64_t kMailboxDiskSize = 2 * kMailboxSlotSize;

// What fills a slot of a shelf with devices.
enum class InstallSource : uint8_t { kSameDiskOrSpare, kSpareOrSameDisk, kSpare };

// One pool's disks in one shelf, with their reservation and the mailbox record. At most one of the
// methods that return a Task may be running.
class DiskSet {
 public:
  DiskSet(Runtime& runtime, std::shared_ptr<CompletionHistory> history);

  // Fails if another process holds a disk file, or if no disk file can be opened.
  // With is_read_only, no file is created or changed, and labels are written to memory.
  Status open_disks(const PoolLocator& pool, size_t shelf_index, bool is_read_only);
  void set_process(ProcessControl& process) { process_ = &process; }
  // Null unless set_process() was called.
  [[nodiscard]] ProcessControl* get_process() const { return process_; }
  // They execute the I/O of each later session on the data disks, and must outlive this object.
  void set_data_threads(std::vector<DataThreadFiles*> threads) {
    data_threads_ = std::move(threads);
  }

  // Loads what is not loaded yet and undoes a failed write to the mailbox disk. On success the
  // reservation and the record in memory are the durable ones, which get_state(), reserve_disks()
  // and write_mailbox() require.
  Task<Status> recover_state();
  // Without the session token.
  [[nodiscard]] proto::ShelfState get_state() const;
  // Implements ShelfOpcode::kReserve.
  Task<Result<proto::ShelfState>> reserve_disks(proto::Reservation reservation);
  Task<Status> write_mailbox(std::string record);

  // Implements ShelfOpcode::kInstallDisk and kInstallSpare.
  Task<Result<proto::ShelfState>> install_disk(uint32_t disk_index, uint64_t min_size_bytes,
                                               InstallSource source);
  // Implements ShelfOpcode::kListDevices.
  [[nodiscard]] proto::ShelfState list_devices() const;
  // Returns the number of spares that the pool may take, or nullopt if the shelf has no devices.
  [[nodiscard]] std::optional<size_t> count_spares() const;
  // Implements ShelfOpcode::kGrowDisks.
  Task<Result<proto::ShelfState>> grow_disks(uint64_t size_bytes);
  // Implements ShelfOpcode::kAssignMembership.
  Task<Status> assign_membership(proto::Membership membership);
  // Starts to check that no disk file has been overwritten or replaced. If one has, invalidates the
  // session token.
  void start_verification();
  // Writes the label of each disk that the last reservation reported as failed. If one works again,
  // invalidates the session token, so that the owner reserves again and learns of it. So does a
  // device that has appeared for a failed slot.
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
  // Loading a label first syncs whatever the previous process has written.
  static constexpr int kStallTimeoutsPerLabelLoad = 4;

  [[nodiscard]] ShelfDisk& get_mailbox_disk() const { return *disks_[kMailboxDiskIndex]; }
  [[nodiscard]] Status get_mailbox_status() const;
  [[nodiscard]] Status check_shelf_index(const proto::Membership& expected) const;
  [[nodiscard]] Status check_new_reservation(const proto::Reservation& reservation) const;
  [[nodiscard]] std::unexpected<Error> make_conflict_error(Epoch requested_epoch) const;
  // Fails while the disks could be those of another installation, and so must not be written.
  [[nodiscard]] Status check_accepted() const;
  [[nodiscard]] Status check_membership(const ShelfDisk& disk) const;
  std::unique_ptr<ShelfDisk> make_disk(ShelfDiskConfig config,
                                       Result<std::unique_ptr<DiskFile>> file);
  void check_memberships();
  // From here on no I/O is admitted, on any thread.
  void revoke_session_token();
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
  [[nodiscard]] ShelfDiskConfig make_disk_config(uint32_t disk_index) const;
  // Revokes the token, and closes the slot's disk once its I/O has finished. A slot after the last
  // one is added. On success the caller must fill the slot before it suspends.
  Task<Status> vacate_slot(uint32_t disk_index);
  Task<Status> install_file(uint32_t disk_index, uint64_t min_size_bytes);

  // These are in disk_set_devices.cc, and require devices_.
  void add_empty_slot();
  std::unique_ptr<ShelfDisk> make_empty_slot(uint32_t disk_index);
  [[nodiscard]] std::vector<DeviceInventory::HeldDevice> list_held_devices() const;
  // Returns the ID that the last reservation names for the slot, or 0.
  [[nodiscard]] uint64_t get_recorded_disk_id(uint32_t disk_index) const;
  // Returns a number above those of the slot's present and earlier devices.
  [[nodiscard]] uint64_t get_next_installation_number(uint32_t disk_index) const;
  // As of the last reservation. The owner knows what a particular slot needs.
  [[nodiscard]] uint64_t get_min_device_size() const;
  // True if the last reservation shows that the pool has never had a disk in the slot.
  [[nodiscard]] bool is_new_slot(uint32_t disk_index) const;
  // Returns nullopt if it is unknown, and an empty UUID for a pool that is being created.
  [[nodiscard]] std::optional<std::string_view> find_pool_uuid() const;
  // Fails with kUnavailable, and changes nothing, if the device is in use.
  Task<Status> open_slot_device(uint32_t disk_index, std::string path, uint64_t installation_number,
                                bool is_spare);
  Task<> attach_initial_devices();
  // Gives each failed slot the device with its label. Returns false if one is in use.
  Task<bool> attach_devices(bool replaces_working_disks);
  // Installation numbers only choose a device until a reservation names the pool's. That one
  // replaces a disk that this process has not installed, and that no owner has adopted.
  Task<> attach_recorded_devices();
  Task<> fill_new_slots();
  Task<Status> install_device(uint32_t disk_index, uint64_t min_size_bytes, InstallSource source);
  Task<Status> install_spare(uint32_t disk_index, uint64_t min_size_bytes);

  Runtime& runtime_;
  ProcessControl* process_ = nullptr;
  std::shared_ptr<CompletionHistory> history_;
  PoolLocator pool_;
  size_t shelf_index_ = 0;
  bool is_read_only_ = false;
  std::optional<DeviceInventory> devices_;  // Empty if the shelf's data disks are files.
  bool are_devices_scanned_ = false;
  std::vector<DataThreadFiles*> data_threads_;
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
