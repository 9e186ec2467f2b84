#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "frontend/pool_session.h"
#include "frontend/scsi/command_table.h"
#include "frontend/scsi/target_port.h"
#include "frontend/scsi/task.h"

namespace pairstore::scsi {

// What a SCSI transport protocol does for one nexus. No function may destroy the nexus.
class Transport {
 public:
  virtual ~Transport() = default;

  // transfer_size is the size of the data that the CDB calls for, in either direction.
  virtual void send_response(const Command& command, const Response& response,
                             uint64_t transfer_size) = 0;
  // The command has been aborted, and gets no response.
  virtual void discard_command(const Command& command) = 0;
  // Returns the commands that still await their data, and so have no task.
  virtual std::vector<Command*> list_incomplete_commands() = 0;

  // Call Nexus::schedule_tasks() when this becomes true.
  [[nodiscard]] virtual bool can_submit() const = 0;
  // As PoolSession::submit_request(). Fails with kNotOwner unless can_submit(), but relays the
  // requests of persistent reservations to the owner.
  virtual void submit_request(uint32_t task_tag, const HostRequest& request, RequestPayload payload,
                              PoolSession::ReplyCallback on_reply) = 0;
  // The requests that have not started fail with kCancelled.
  virtual void cancel_requests() = 0;
  virtual MemoryAccount& get_account() = 0;
  // Of the host's PoolSession, or 0 if it has none.
  [[nodiscard]] virtual ClientId get_client_id() const = 0;
};

struct InitiatorPort {
  std::string name;
  CredentialId credential_id;  // Of its host.
  InitiatorId initiator_id;
};

// One initiator port's relation to a target port: its logical units, unit attentions and tasks.
class Nexus {
 public:
  Nexus(TargetPort& port, Transport& transport, InitiatorPort initiator);
  Nexus(const Nexus&) = delete;
  Nexus& operator=(const Nexus&) = delete;
  // Requires that the pool will send no reply for a task.
  ~Nexus();

  struct UnitChanges {
    bool has_other_luns = false;      // Than at an earlier call.
    bool has_activated_unit = false;  // A volume has moved into the pool.
  };

  UnitChanges set_volumes(const MappedVolumes& volumes);
  // Requires that no task has the command's tag. payload may be borrowed, and may be a
  // PreparedWrite only for the request of find_single_write().
  void execute_command(const Command& command, RequestPayload payload);
  // Lets waiting tasks proceed, from the event loop.
  void schedule_tasks() { timer_->start(Duration::zero()); }

  static AbortToken create_abort_token() { return std::make_shared<bool>(); }
  // An aborted task starts no further request. With is_reported, it ends with TASK ABORTED.
  void abort_tasks(absl::FunctionRef<bool(const Task&)> is_selected, const AbortToken& token,
                   bool is_reported = false);
  // Aborts and reports all commands of the volumes, including those that still await their data.
  void abort_task_sets(const VolumeIds& volume_ids, const AbortToken& token);
  // The same for only the writes of one volume.
  void abort_writes(VolumeId volume_id);
  // Calls on_complete from the event loop, once the caller has dropped token and no task of any
  // nexus that was aborted with it can have a further effect.
  void await_aborted_tasks(const AbortToken& token, Callback<> on_complete);

  // See PathProbe and HostPath.
  void start_probes();
  [[nodiscard]] bool is_probing() const { return has_running_probe(PathProbe::kTimeout); }
  // Has no timeout while the host has never sent a command to one of the logical units.
  [[nodiscard]] bool awaits_path_checks() const {
    return addressed_unit_count_ < units_.size() || has_running_probe(kMaxProbeDuration);
  }
  // True while the host can only read, because its session waits for the journal.
  [[nodiscard]] bool awaits_pool_session() const {
    return transport_.can_submit() && transport_.get_client_id() == 0;
  }
  [[nodiscard]] bool has_reported_luns() const { return has_reported_luns_; }
  [[nodiscard]] bool is_checked() const {
    return !units_.empty() && checked_unit_count_ == units_.size();
  }

  // Removes from volume_ids those whose units the host has added to its multipath devices.
  void remove_usable_volumes(VolumeIds& volume_ids) const;

  // For all logical units, or for those of some volumes.
  void add_unit_attention(SenseCode code, const VolumeIds* volume_ids = nullptr);
  void clear_unit_attention(SenseCode code);
  // Returns kNone if the unit has none.
  SenseCode take_unit_attention(LogicalUnit& unit);
  // See hold_task().
  [[nodiscard]] bool is_holding_commands(const LogicalUnit& unit) const;
  // Differs from the port's while the unit's volume moves.
  [[nodiscard]] AccessState get_access_state(const LogicalUnit& unit) const;
  // Returns the response to a command that needs the pool, unless the port can execute it.
  [[nodiscard]] std::optional<Response> check_access_state(const LogicalUnit& unit) const;
  // Returns the response to a command that reports the unit's size, if that may be out of date.
  std::optional<Response> check_capacity(LogicalUnit& unit);

  // Returns a unit whose volume_id is 0 if the LUN has no volume.
  LogicalUnit& get_unit(uint64_t lun_field);
  [[nodiscard]] const absl::btree_map<uint16_t, LogicalUnit>& get_units() const { return units_; }
  [[nodiscard]] TargetPort& get_port() const { return port_; }
  [[nodiscard]] const std::string& get_initiator_port_name() const { return initiator_.name; }
  // Without the fields that the pool sets.
  [[nodiscard]] proto::Registrant get_registrant() const;
  // False if a persistent reservation forbids it.
  [[nodiscard]] bool may_write(VolumeId volume_id) const;
  // See PoolPort::has_write_access().
  [[nodiscard]] bool has_write_access(VolumeId volume_id) const;
  [[nodiscard]] bool has_task(uint32_t tag) const { return tasks_.contains(tag); }

 private:
  friend class Task;
  friend class TargetPort;

  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool can_start(const Task& task) const;
  [[nodiscard]] bool has_running_probe(Duration timeout) const;
  void update_probe(LogicalUnit& unit, const CommandType& type);
  // For a unit that keeps its LUN. Returns true if its standby mapping has become a mapping.
  bool update_unit(LogicalUnit& unit, VolumeId volume_id, const MappedVolume& volume);
  // A host that finds no path with I/O fails it, or waits for its next path check. So the commands
  // of a volume that has left the pool wait until its destination serves it.
  void hold_task(Task& task);
  void release_held_tasks();
  void start_task(Task& task, ByteSpan data);
  void continue_task(Task& task, Callback<> continuation);
  void finish_task(Task& task, const Response& response);
  void run_tasks();

  TargetPort& port_;
  Transport& transport_;
  InitiatorPort initiator_;
  std::list<Nexus*>::iterator port_entry_;
  absl::btree_map<uint16_t, LogicalUnit> units_;  // By LUN.
  LogicalUnit absent_unit_;
  bool has_volumes_ = false;
  TimePoint probe_start_time_;
  size_t checked_unit_count_ = 0;
  size_t addressed_unit_count_ = 0;
  bool has_reported_luns_ = false;
  absl::node_hash_map<uint32_t, Task> tasks_;  // By tag.
  std::deque<Task*> waiting_tasks_;            // In the order of their arrival.
  std::deque<Task*> continuing_tasks_;
  std::deque<Task*> held_tasks_;
  bool has_running_ordered_task_ = false;
  std::list<std::pair<AbortToken::weak_type, Callback<>>> abort_callbacks_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> hold_timer_;
};

}  // namespace pairstore::scsi
