#include "frontend/scsi/nexus.h"

#include "frontend/scsi/inquiry.h"
#include "frontend/scsi/primary_commands.h"

namespace pairstore::scsi {
namespace {

void queue_unit_attention(LogicalUnit& unit, SenseCode code) {
  std::vector<SenseCode>& codes = unit.unit_attentions;
  if (std::ranges::count(codes, code) > 0) return;
  // A reset implies it, and hosts retry a command only a few times.
  if (code == SenseCode::kAccessStateChanged &&
      std::ranges::count(codes, SenseCode::kResetOccurred) > 0) {
    return;
  }
  codes.insert(code == SenseCode::kLogicalUnitWasReset ? codes.begin() : codes.end(), code);
}

bool needs_pool(const CommandType& type) {
  return type.access != CommandAccess::kTarget && type.access != CommandAccess::kDescription;
}

// Each round of a move gives the destination's standby mapping another volume ID.
bool is_unit_of_volume(const LogicalUnit& unit, VolumeId volume_id, const MappedVolume& volume) {
  return unit.volume_id == volume_id ||
         (unit.volume.standby_phase == proto::StandbyMapping::INCOMING &&
          unit.volume.uuid == volume.uuid &&
          unit.volume.port_group_offset == volume.port_group_offset);
}

// Returns the response unless the command may be executed. The order is that of SAM-5.
std::optional<Response> check_command(Nexus& nexus, LogicalUnit& unit, const Cdb& cdb,
                                      const CommandType* type) {
  constexpr uint8_t kNormalAcaFlag = 0x04;
  const bool is_exempt = type != nullptr && type->access == CommandAccess::kTarget;
  if (!is_exempt) {
    if (unit.volume_id == 0) return make_sense_response(SenseCode::kLunNotSupported);
    if (unit.has_withheld_capacity && !nexus.check_capacity(unit)) {
      queue_unit_attention(unit, SenseCode::kCapacityChanged);
    }
    if (!unit.unit_attentions.empty()) return make_sense_response(nexus.take_unit_attention(unit));
  }
  if (type == nullptr) return refuse_unknown_command(cdb);
  if (cdb.has_bits(cdb.get_size() - 1, kNormalAcaFlag)) {
    return make_invalid_field_response(cdb.get_size() - 1);
  }
  if (is_exempt) return std::nullopt;
  if (!type->ignores_reserve && nexus.get_port().is_reserved_by_other(unit.volume_id, nexus)) {
    return Response{.status = StatusCode::kReservationConflict};
  }
  if (type->access == CommandAccess::kDescription) return std::nullopt;
  if (const auto response = nexus.check_access_state(unit)) return response;
  if (type->access != CommandAccess::kControl && unit.volume.is_refused) {
    return make_sense_response(SenseCode::kAccessDenied);
  }
  return std::nullopt;
}

}  // namespace

Nexus::Nexus(TargetPort& port, Transport& transport, InitiatorPort initiator)
    : port_(port),
      transport_(transport),
      initiator_(std::move(initiator)),
      port_entry_(port.nexuses_.insert(port.nexuses_.end(), this)),
      timer_(port.get_options().clock.create_timer([this] { run_tasks(); })),
      hold_timer_(port.get_options().clock.create_timer([this] { release_held_tasks(); })) {}

Nexus::~Nexus() {
  port_.nexuses_.erase(port_entry_);
  std::erase_if(port_.holders_, [this](const auto& entry) { return entry.second == this; });
  if (!tasks_.empty()) port_.handle_aborted_task_end();
}

Nexus::UnitChanges Nexus::set_volumes(const MappedVolumes& volumes) {
  auto former_units = std::exchange(units_, {});
  UnitChanges changes;
  size_t kept_count = 0;
  checked_unit_count_ = addressed_unit_count_ = 0;
  for (const auto& [volume_id, volume] : volumes) {
    if (!volume.lun) continue;
    LogicalUnit& unit = units_[*volume.lun];
    const auto former = former_units.find(*volume.lun);
    if (former == former_units.end() || !is_unit_of_volume(former->second, volume_id, volume)) {
      unit = {volume_id, volume, {SenseCode::kResetOccurred}};
      unit.departure_time = port_.get_options().clock.get_time();
      continue;
    }
    ++kept_count;
    unit = std::move(former->second);
    if (unit.probe.is_checked()) ++checked_unit_count_;
    if (unit.is_addressed) ++addressed_unit_count_;
    changes.has_activated_unit |= update_unit(unit, volume_id, volume);
  }
  std::erase_if(port_.holders_, [&](const auto& entry) {
    const auto volume = volumes.find(entry.first);
    return entry.second == this && (volume == volumes.end() || volume->second.is_standby());
  });
  if (!has_volumes_) start_probes();
  changes.has_other_luns = std::exchange(has_volumes_, true) &&
                           (kept_count != former_units.size() || kept_count != units_.size());
  if (changes.has_other_luns) add_unit_attention(SenseCode::kReportedLunsChanged);
  if (!held_tasks_.empty()) hold_timer_->start(Duration::zero());
  return changes;
}

bool Nexus::update_unit(LogicalUnit& unit, VolumeId volume_id, const MappedVolume& volume) {
  const MappedVolume former = std::exchange(unit.volume, volume);
  unit.volume_id = volume_id;
  if (former.size_bytes != volume.size_bytes) {
    queue_unit_attention(unit, SenseCode::kCapacityChanged);
  }
  if (former.is_read_only != volume.is_read_only) {
    queue_unit_attention(unit, SenseCode::kModeParametersChanged);
  }
  if (former.standby_phase == volume.standby_phase) return false;
  if (unit.is_departing()) {
    unit.departure_time = port_.get_options().clock.get_time();
  } else if (port_.get_access_state() == AccessState::kOptimized) {
    queue_unit_attention(unit, SenseCode::kAccessStateChanged);
  }
  // An initiator assumes that its RESERVE(6) lasts until it is told of a reset.
  if (port_.is_reserved(volume_id) && port_.holders_.at(volume_id) == this) {
    queue_unit_attention(unit, SenseCode::kLogicalUnitWasReset);
  }
  return !volume.is_standby();
}

void Nexus::remove_usable_volumes(VolumeIds& volume_ids) const {
  const TimePoint now = port_.get_options().clock.get_time();
  for (const auto& [lun, unit] : units_) {
    if (unit.is_addressed && !unit.probe.is_running(now)) volume_ids.erase(unit.volume_id);
  }
}

void Nexus::start_probes() {
  const TimePoint now = port_.get_options().clock.get_time();
  probe_start_time_ = now;
  for (auto& [lun, unit] : units_) unit.probe.start(now, unit.volume.is_standby());
}

bool Nexus::has_running_probe(Duration timeout) const {
  const TimePoint now = port_.get_options().clock.get_time();
  return now < probe_start_time_ + timeout &&
         std::ranges::any_of(
             units_, [now](const auto& entry) { return entry.second.probe.is_running(now); });
}

void Nexus::update_probe(LogicalUnit& unit, const CommandType& type) {
  has_reported_luns_ |= type.execute == report_luns;
  if (unit.volume_id == 0 || type.execute == report_luns) return;
  const Clock& clock = port_.get_options().clock;
  if (!std::exchange(unit.is_addressed, true)) {
    ++addressed_unit_count_;
    if (unit.volume.is_standby()) unit.probe.start(clock.get_time(), /*is_for_move=*/true);
    if (type.execute == answer_inquiry) unit.probe.expect_scan();
  }
  if (type.execute == read_capacity) unit.probe.record_scan(clock.get_time());
  // A check fails during a transition, and Linux's kernel then polls with the same command.
  if (type.execute == test_unit_ready && port_.get_access_state() != AccessState::kTransitioning) {
    const bool was_checked = unit.probe.is_checked();
    unit.probe.record_check(clock.get_time());
    if (!was_checked && unit.probe.is_checked()) ++checked_unit_count_;
  }
}

void Nexus::execute_command(const Command& command, RequestPayload payload) {
  if (command.is_aborted) {
    transport_.send_response(command, {.status = StatusCode::kTaskAborted}, 0);
    return;
  }
  if (port_.get_access_state() != AccessState::kOptimized) port_.update_access_state();
  Task& task =
      tasks_.try_emplace(command.tag, *this, command, get_unit(command.lun_field).volume_id)
          .first->second;
  const ByteSpan data = payload.get_bytes();
  if (payload.get_prepared_write()) task.prepared_data_ = std::move(payload);
  const bool is_first = waiting_tasks_.empty();
  waiting_tasks_.push_back(&task);
  if (is_first && can_start(task)) {
    start_task(task, data);
  } else if (task.prepared_data_) {
    task.prepared_data_->retain();
    task.charge_memory();
  } else {
    // get_command_bytes() does not cover data that a host sends with a read.
    task.retain_data(data.size() <= get_command_bytes(command) ? copy_bytes(data) : Bytes());
  }
}

bool Nexus::is_ready() const {
  return port_.get_access_state() == AccessState::kOptimized ? transport_.can_submit()
                                                             : !port_.is_holding_commands();
}

bool Nexus::can_start(const Task& task) const {
  return is_ready() && !has_running_ordered_task_ &&
         (!task.command_.is_ordered || tasks_.size() == waiting_tasks_.size());
}

void Nexus::start_task(Task& task, ByteSpan data) {
  waiting_tasks_.pop_front();
  task.stage_ = Task::Stage::kExecuting;
  has_running_ordered_task_ = task.command_.is_ordered;
  LogicalUnit& unit = get_unit(task.command_.lun_field);
  task.volume_id_ = unit.volume_id;
  const CommandType* type = find_command_type(task.get_cdb());
  if (type != nullptr) update_probe(unit, *type);
  if (type != nullptr && needs_pool(*type) && is_holding_commands(unit)) {
    hold_task(task);
  } else if (const auto refusal = check_command(*this, unit, task.get_cdb(), type)) {
    task.complete(*refusal);
  } else {
    type->execute(task, unit, data);
  }
}

void Nexus::hold_task(Task& task) {
  if (task.is_aborted()) {
    task.complete();
    return;
  }
  task.stage_ = Task::Stage::kHeld;
  task.prepared_data_.reset();
  held_tasks_.push_back(&task);
  hold_timer_->start(Duration::zero());
}

bool Nexus::is_holding_commands(const LogicalUnit& unit) const {
  return unit.is_departing() && port_.get_access_state() == AccessState::kOptimized &&
         port_.get_options().clock.get_time() < unit.departure_time + TargetPort::kMaxHoldTime;
}

void Nexus::release_held_tasks() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(100);
  for (Task* task : std::exchange(held_tasks_, {})) {
    LogicalUnit& unit = get_unit(task->command_.lun_field);
    if (is_holding_commands(unit)) {
      held_tasks_.push_back(task);
    } else if (unit.volume_id == 0) {
      task->complete(SenseCode::kLunNotSupported);
    } else {
      task->complete(check_access_state(unit).value_or(Response{.status = StatusCode::kBusy}));
    }
  }
  transport_.get_account().update_output();
  if (!held_tasks_.empty()) hold_timer_->start(kPollInterval);
}

void Nexus::continue_task(Task& task, Callback<> continuation) {
  if (task.is_aborted()) {
    task.complete();
    return;
  }
  task.stage_ = Task::Stage::kContinuing;
  task.continuation_ = std::move(continuation);
  continuing_tasks_.push_back(&task);
  timer_->start(kYieldDelay);
}

void Nexus::finish_task(Task& task, const Response& response) {
  const auto entry = tasks_.extract(task.command_.tag);
  if (task.stage_ != Task::Stage::kWaiting && task.command_.is_ordered) {
    has_running_ordered_task_ = false;
  }
  if (response.sense_code == SenseCode::kStandbyState &&
      find_command_type(task.get_cdb())->execute != test_unit_ready) {
    get_unit(task.command_.lun_field).probe.discard_checks();
  }
  if (!task.is_aborted()) {
    transport_.send_response(task.command_, response, task.data_out_size_ + response.data.size());
  } else if (task.is_abort_reported_) {
    transport_.send_response(task.command_, {.status = StatusCode::kTaskAborted}, 0);
  } else {
    transport_.discard_command(task.command_);
  }
  if (task.is_aborted()) port_.handle_aborted_task_end();
  if (task.charged_bytes_ > 0) transport_.get_account().remove_transfer(task.charged_bytes_);
  if (!waiting_tasks_.empty()) schedule_tasks();
}

void Nexus::run_tasks() {
  for (auto entry = abort_callbacks_.begin(); entry != abort_callbacks_.end();) {
    const auto current = entry++;
    if (!current->first.expired()) continue;
    current->second();
    abort_callbacks_.erase(current);
  }
  for (size_t count = continuing_tasks_.size();
       count > 0 && !continuing_tasks_.empty() && is_ready(); --count) {
    Task& task = *continuing_tasks_.front();
    continuing_tasks_.pop_front();
    task.stage_ = Task::Stage::kExecuting;
    std::exchange(task.continuation_, nullptr)();
  }
  while (!waiting_tasks_.empty() && can_start(*waiting_tasks_.front())) {
    Task& task = *waiting_tasks_.front();
    const Bytes data = std::exchange(task.data_, {});
    start_task(task, task.prepared_data_ ? task.prepared_data_->get_bytes() : data);
    transport_.get_account().update_output();
  }
}

void Nexus::abort_tasks(absl::FunctionRef<bool(const Task&)> is_selected, const AbortToken& token,
                        bool is_reported) {
  std::vector<uint32_t> tags;
  for (const auto& [tag, task] : tasks_) {
    if (is_selected(task)) tags.push_back(tag);
  }
  std::ranges::sort(tags);
  bool has_request = false;
  for (const uint32_t tag : tags) {
    Task& task = tasks_.at(tag);
    // Once its own initiator has aborted it, that expects no response.
    task.is_abort_reported_ = is_reported && (!task.is_aborted() || task.is_abort_reported_);
    task.abort_tokens_.push_back(token);
    if (task.stage_ == Task::Stage::kExecuting) {
      has_request = true;
      continue;
    }
    for (auto* queue : {&waiting_tasks_, &continuing_tasks_, &held_tasks_})
      std::erase(*queue, &task);
    task.complete();
  }
  if (has_request) transport_.cancel_requests();
}

void Nexus::abort_task_sets(const VolumeIds& volume_ids, const AbortToken& token) {
  for (Command* command : transport_.list_incomplete_commands()) {
    command->is_aborted |= volume_ids.contains(get_unit(command->lun_field).volume_id);
  }
  abort_tasks([&](const Task& task) { return volume_ids.contains(task.get_volume_id()); }, token,
              /*is_reported=*/true);
}

void Nexus::abort_writes(VolumeId volume_id) {
  const auto is_selected = [this, volume_id](const Command& command) {
    const CommandType* type = find_command_type(command.cdb);
    return type != nullptr && type->access == CommandAccess::kWrite &&
           get_unit(command.lun_field).volume_id == volume_id;
  };
  for (Command* command : transport_.list_incomplete_commands()) {
    command->is_aborted |= is_selected(*command);
  }
  abort_tasks([&](const Task& task) { return is_selected(task.get_command()); },
              create_abort_token(), /*is_reported=*/true);
}

void Nexus::await_aborted_tasks(const AbortToken& token, Callback<> on_complete) {
  abort_callbacks_.emplace_back(token, std::move(on_complete));
  schedule_tasks();
}

void Nexus::add_unit_attention(SenseCode code, const VolumeIds* volume_ids) {
  for (auto& [lun, unit] : units_) {
    if (volume_ids == nullptr || volume_ids->contains(unit.volume_id)) {
      queue_unit_attention(unit, code);
    }
  }
}

void Nexus::clear_unit_attention(SenseCode code) {
  for (auto& [lun, unit] : units_) std::erase(unit.unit_attentions, code);
}

SenseCode Nexus::take_unit_attention(LogicalUnit& unit) {
  if (unit.unit_attentions.empty()) return SenseCode::kNone;
  const SenseCode code = unit.unit_attentions.front();
  unit.unit_attentions.erase(unit.unit_attentions.begin());
  if (code == SenseCode::kReportedLunsChanged) clear_unit_attention(code);  // It is of the target.
  return code;
}

AccessState Nexus::get_access_state(const LogicalUnit& unit) const {
  if (!unit.volume.is_standby()) return port_.get_access_state();
  return unit.is_departing() && port_.get_access_state() != AccessState::kStandby
             ? AccessState::kTransitioning
             : AccessState::kStandby;
}

std::optional<Response> Nexus::check_access_state(const LogicalUnit& unit) const {
  const AccessState state = get_access_state(unit);
  if (state == AccessState::kOptimized) return std::nullopt;
  return make_sense_response(state == AccessState::kStandby ? SenseCode::kStandbyState
                                                            : SenseCode::kStateTransition);
}

std::optional<Response> Nexus::check_capacity(LogicalUnit& unit) {
  unit.has_withheld_capacity =
      unit.volume.has_left_pool() || !port_.get_options().pool.is_view_current();
  return unit.has_withheld_capacity ? check_access_state(unit) : std::nullopt;
}

proto::Registrant Nexus::get_registrant() const {
  proto::Registrant registrant;
  registrant.set_initiator_id(initiator_.initiator_id);
  registrant.set_initiator_port_name(initiator_.name);
  registrant.set_target_port_id(port_.get_id());
  return registrant;
}

bool Nexus::may_write(VolumeId volume_id) const {
  return port_.get_options().pool.admits_writer(initiator_.credential_id, initiator_.initiator_id,
                                                volume_id);
}

bool Nexus::has_write_access(VolumeId volume_id) const {
  return port_.get_options().pool.has_write_access(initiator_.credential_id,
                                                   transport_.get_client_id(), volume_id);
}

LogicalUnit& Nexus::get_unit(uint64_t lun_field) {
  const std::optional<uint16_t> lun = decode_lun(lun_field);
  const auto unit = lun ? units_.find(*lun) : units_.end();
  return unit == units_.end() ? absent_unit_ : unit->second;
}

}  // namespace pairstore::scsi
