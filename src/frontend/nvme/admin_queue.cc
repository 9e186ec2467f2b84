#include "frontend/nvme/admin_queue.h"

namespace pairstore::nvme {
namespace {

// The NVM command set, a ready timeout of 7.5 s, contiguous queues, and the largest queue.
constexpr uint64_t kCapabilities = 1ULL << 37U | 15U << 24U | 1U << 16U | (kMaxQueueSize - 1U);
constexpr uint32_t kShutdownCompleteStatus = 2U << 2U;
constexpr uint32_t kAnaGroupsOnlyFlag = 1U << 8U;
constexpr uint32_t kRetainEventFlag = 1U << 15U;
// From the last Identify of a namespace until a host is assumed to have added it.
constexpr Duration kNamespaceScanDuration = std::chrono::seconds(1);

// At each takeover, Linux reads an ANA log with room for this many NSIDs on every path, while its
// I/O waits. kMaxMappedVolumeCount would make that 64 KiB.
uint32_t choose_namespace_limit(size_t namespace_count) {
  constexpr size_t kMinLimit = 1024;
  return static_cast<uint32_t>(std::clamp(4 * namespace_count, kMinLimit, kMaxMappedVolumeCount));
}

// Linux's hwmon driver reads both thresholds of the composite temperature.
Response access_temperature_threshold(const Command& command) {
  constexpr uint32_t kUnderTemperatureSelector = 1U << 4U;
  const uint32_t selector = command.dword11 >> 16U;  // THSEL and TMPSEL.
  if ((selector & ~kUnderTemperatureSelector) != 0) return {.status = StatusCode::kInvalidField};
  if (command.opcode == Opcode::kSetFeatures) return {.status = StatusCode::kFeatureNotChangeable};
  return {.result = selector == kUnderTemperatureSelector ? 0U : kWarningTemperatureKelvin};
}

// A rescan would freeze the device's queue during the cutover of a move.
bool has_same_attributes(Namespace first, const Namespace& second) {
  first.volume_id = second.volume_id;
  first.standby_phase = second.standby_phase;
  return first == second;
}

bool is_identify_namespace(const Command& command) {
  return command.opcode == Opcode::kIdentify &&
         static_cast<IdentifyType>(command.dword10) == IdentifyType::kNamespace;
}

}  // namespace

void AdminQueue::handle_command(const Command& command) {
  if (command.opcode == Opcode::kAsyncEventRequest && is_enabled() && !event_command_id_) {
    event_command_id_ = command.id;
    unacknowledged_events_ = 0;
    if (has_acknowledged(kAnaEvent)) unproven_ids_.clear();
    send_pending_event();
    return;
  }
  if (is_identify_namespace(command) && subsystem_.port.has_stalled_recently()) {
    delayed_commands_.push_back(command);
    return;
  }
  Response response = execute_command(command);
  if (!response.data.empty() && response.data.size() != command.data_length) {
    connection_.send_response(command.id, StatusCode::kInvalidDataLength);
  } else if (!response.data.empty() && is_identify_namespace(command) &&
             subsystem_.port.is_serving()) {
    hold_page(command, std::move(response.data));
  } else {
    connection_.send_response(command.id, response.status, response.data, response.result);
  }
}

void AdminQueue::retry_delayed_commands() {
  for (const Command& command : std::exchange(delayed_commands_, {})) {
    handle_command(command);
    connection_.get_account().update_output();
  }
}

// Like a read, the page must neither come from a former owner nor show an uncommitted change.
void AdminQueue::hold_page(const Command& command, Bytes data) {
  if (!confirmation_channel_) {
    confirmation_channel_ = subsystem_.port.open_channel(
        Principal(), HostKind::kStock,
        [this](const HostRequest& request, const Result<ByteSpan>& result, Lsn /*committed_lsn*/) {
          release_page(request.sequence_number, result.has_value());
        });
  }
  const uint64_t sequence_number = confirmation_count_++;
  unconfirmed_pages_[sequence_number] = {.command = command, .data = std::move(data)};
  confirmation_channel_->submit_request(
      {.sequence_number = sequence_number, .opcode = HostOpcode::kConfirmState}, ByteSpan());
}

void AdminQueue::release_page(uint64_t sequence_number, bool is_confirmed) {
  const auto entry = unconfirmed_pages_.extract(sequence_number);
  if (entry.empty()) return;
  const auto& [command, data] = entry.mapped();
  if (is_confirmed) {
    connection_.send_response(command.id, StatusCode::kSuccess, data);
  } else {
    if (namespaces_.contains(command.namespace_id)) unidentified_ids_.insert(command.namespace_id);
    connection_.send_response(command.id, StatusCode::kInternalPathError);
  }
  connection_.get_account().update_output();
}

void AdminQueue::release_unconfirmed_pages(bool is_confirmed) {
  while (!unconfirmed_pages_.empty()) release_page(unconfirmed_pages_.begin()->first, is_confirmed);
}

void AdminQueue::report_unidentified_namespaces() {
  if (unidentified_ids_.empty() || !subsystem_.port.is_view_current()) return;
  std::set<uint32_t> changed_ids;
  std::erase_if(unidentified_ids_, [&](uint32_t namespace_id) {
    const auto entry = namespaces_.find(namespace_id);
    if (entry != namespaces_.end() && entry->second.has_left_pool()) return false;
    changed_ids.insert(namespace_id);
    return true;
  });
  report_changed_namespaces(std::move(changed_ids));
}

NamespaceMap AdminQueue::select_namespaces(const MappedVolumes& volumes) const {
  NamespaceMap namespaces;
  for (const auto& [volume_id, volume] : volumes) {
    if (volume.subsystem ? volume.subsystem != options_.subsystem : !is_own_subsystem_) continue;
    namespaces.emplace_hint(
        namespaces.end(),
        volume.subsystem ? volume.namespace_id : get_namespace_id(volume_id, subsystem_.id_offset),
        Namespace{volume, volume_id});
  }
  return namespaces;
}

void AdminQueue::record_phase_change(uint32_t namespace_id, const Namespace& volume,
                                     bool has_io_queues) {
  ++ana_change_count_;
  if (!volume.is_standby()) {
    activation_time_ = subsystem_.runtime.get_time();
    if (has_io_queues) unproven_ids_.insert(namespace_id);
  }
  if (has_io_queues || has_read_ana_log_) pending_events_ |= kAnaEvent.mask;
}

void AdminQueue::repeat_activation_event() {
  if (!activation_time_ ||
      subsystem_.runtime.get_time() - *activation_time_ < 2 * kNamespaceScanDuration) {
    return;
  }
  activation_time_.reset();
  if (has_read_ana_log_ && ana_state_ == AnaState::kOptimized) report_event(kAnaEvent);
}

void AdminQueue::remove_usable_volumes(std::set<VolumeId>& volume_ids) const {
  if (!has_read_ana_log_) return;  // The host has no native multipath.
  for (const auto& [namespace_id, time] : identification_times_) {
    if (subsystem_.runtime.get_time() - time >= kNamespaceScanDuration) {
      volume_ids.erase(namespaces_.at(namespace_id).volume_id);
    }
  }
}

std::expected<VolumeId, StatusCode> AdminQueue::find_volume(uint32_t namespace_id) const {
  if (const auto entry = namespaces_.find(namespace_id); entry != namespaces_.end()) {
    if (entry->second.is_standby()) return std::unexpected(StatusCode::kAnaInaccessible);
    if (unproven_ids_.contains(namespace_id))
      return std::unexpected(StatusCode::kInternalPathError);
    return entry->second.volume_id;
  }
  // The namespace may have moved on. A host that has not rescanned must try its other paths.
  if (!is_own_subsystem_) return std::unexpected(StatusCode::kAnaInaccessible);
  // The pool knows why the host has no such volume.
  const VolumeId volume_id = get_volume_id(namespace_id, subsystem_.id_offset);
  if (volumes_->contains(volume_id)) return std::unexpected(StatusCode::kInvalidNamespace);
  return volume_id;
}

bool AdminQueue::set_namespaces(const SharedMappedVolumes& volumes, bool has_io_queues) {
  if (volumes_ == volumes) return true;
  NamespaceMap namespaces = select_namespaces(*volumes);
  if (max_namespace_count_ != 0 && namespaces.size() > max_namespace_count_) return false;
  volumes_ = volumes;
  if (namespaces == namespaces_) return true;
  std::set<uint32_t> changed_ids;
  for (const auto& [namespace_id, volume] : namespaces) {
    const auto previous = namespaces_.extract(namespace_id);
    if (!previous) {
      changed_ids.insert(namespace_id);
      if (volume.subsystem) record_phase_change(namespace_id, volume, has_io_queues);
      continue;
    }
    if (previous.mapped().is_standby() != volume.is_standby()) {
      record_phase_change(namespace_id, volume, has_io_queues);
    }
    if (!has_same_attributes(previous.mapped(), volume)) changed_ids.insert(namespace_id);
  }
  for (const auto& [namespace_id, volume] : namespaces_) changed_ids.insert(namespace_id);
  namespaces_ = std::move(namespaces);
  std::erase_if(identification_times_,
                [this](const auto& entry) { return !namespaces_.contains(entry.first); });
  send_pending_event();
  report_changed_namespaces(std::move(changed_ids));
  return true;
}

void AdminQueue::report_changed_namespaces(std::set<uint32_t> changed_ids) {
  if (changed_ids.empty() || !is_enabled()) return;
  // The log page cannot list that many anyway.
  if (changed_ids_.size() < kMaxMappedVolumeCount) changed_ids_.merge(changed_ids);
  report_event(kNamespaceEvent);
}

void AdminQueue::set_ana_state(AnaState state, bool must_report) {
  ana_state_ = state;
  ++ana_change_count_;
  if (must_report || has_read_ana_log_) report_event(kAnaEvent);
}

void AdminQueue::update_discovery_log() {
  if (discovered_subsystems_ && refresh_discovery_log()) report_event(kDiscoveryEvent);
}

bool AdminQueue::refresh_discovery_log() {
  DiscoveredSubsystems subsystems = list_discovered_subsystems(subsystem_, options_.host_nqn);
  if (discovered_subsystems_ == subsystems) return false;
  discovery_generation_ = std::max<uint64_t>(discovery_generation_ + 1, subsystems.size());
  discovered_subsystems_ = std::move(subsystems);
  return true;
}

void AdminQueue::report_reservation_event(uint32_t namespace_id,
                                          PersistentReservationEvent::Kind kind) {
  if (is_enabled() && namespaces_.contains(namespace_id) &&
      reservation_log_.add_event(namespace_id, kind)) {
    report_event(kReservationEvent);
  }
}

// A successful Flush would confirm writes, or a whole volume, that a data loss has discarded.
StatusCode AdminQueue::check_namespace_access(uint32_t namespace_id) const {
  const auto is_refused = [](const auto& entry) { return entry.second.is_refused; };
  if (namespace_id == kAllNamespaces) {
    return std::ranges::any_of(namespaces_, is_refused) ? StatusCode::kAccessDenied
                                                        : StatusCode::kSuccess;
  }
  const auto entry = namespaces_.find(namespace_id);
  if (entry == namespaces_.end()) return StatusCode::kInvalidNamespace;
  return is_refused(*entry) ? StatusCode::kAccessDenied : StatusCode::kSuccess;
}

void AdminQueue::report_event(const Event& event) {
  pending_events_ |= event.mask;
  send_pending_event();
}

void AdminQueue::send_pending_event() {
  const uint32_t enabled_events = enabled_events_ | kReservationEvent.mask;
  for (const Event& event : {kAnaEvent, kNamespaceEvent, kDiscoveryEvent, kReservationEvent}) {
    if (!event_command_id_ || (pending_events_ & enabled_events & event.mask) == 0) continue;
    pending_events_ &= ~event.mask;
    unacknowledged_events_ = event.mask;
    connection_.send_response(*event_command_id_, StatusCode::kSuccess, {}, event.result);
    event_command_id_.reset();
  }
}

Response AdminQueue::execute_command(const Command& command) {
  if (command.is_fabrics(FabricsType::kPropertyGet)) return get_property(command);
  if (command.is_fabrics(FabricsType::kPropertySet)) return set_property(command);
  if (!is_enabled()) return {.status = StatusCode::kCommandSequenceError};
  switch (command.opcode) {
    case Opcode::kIdentify:
      return get_identify_page(command);
    case Opcode::kGetLogPage:
      return get_log_page(command);
    case Opcode::kGetFeatures:
    case Opcode::kSetFeatures:
      return access_feature(command);
    case Opcode::kKeepAlive:
      return {};
    case Opcode::kAbort:
      return {.result = 1};  // The command was not aborted.
    case Opcode::kAsyncEventRequest:
      return {.status = StatusCode::kEventLimitExceeded};
    default:
      return {.status = StatusCode::kInvalidOpcode};
  }
}

Response AdminQueue::get_property(const Command& command) const {
  switch (static_cast<Property>(command.dword11)) {
    case Property::kCapabilities:
      return {.result = kCapabilities};
    case Property::kVersionNumber:
      return {.result = kVersion};
    case Property::kConfiguration:
      return {.result = configuration_};
    case Property::kStatus:
      return {.result = (is_enabled() ? 1U : 0U) | (is_shut_down() ? kShutdownCompleteStatus : 0U)};
  }
  return {.status = StatusCode::kUnsupportedField};
}

Response AdminQueue::set_property(const Command& command) {
  if (static_cast<Property>(command.dword11) != Property::kConfiguration) {
    return {.status = StatusCode::kInvalidField};
  }
  const bool was_enabled = is_enabled();
  configuration_ = command.dword12;
  if (was_enabled && !is_enabled()) reset_controller();
  return {};
}

void AdminQueue::reset_controller() {
  if (std::exchange(event_command_id_, std::nullopt)) connection_.discard_command();
  for (size_t count = std::exchange(unconfirmed_pages_, {}).size() +
                      std::exchange(delayed_commands_, {}).size();
       count > 0; --count) {
    connection_.discard_command();
  }
  configuration_ &= ~kShutdownRequestMask;
  io_queue_count_ = 0;
  has_read_ana_log_ = false;
  discovered_subsystems_.reset();
  unproven_ids_.clear();
  changed_ids_.clear();
  reservation_log_ = {};
  enabled_events_ = pending_events_ = unacknowledged_events_ = 0;
}

Response AdminQueue::get_identify_page(const Command& command) {
  const auto type = static_cast<IdentifyType>(command.dword10);
  if (type == IdentifyType::kController) {
    if (max_namespace_count_ == 0)
      max_namespace_count_ = choose_namespace_limit(namespaces_.size());
    return {.data = encode_controller(options_.subsystem, options_.controller_id,
                                      options_.is_discovery, max_namespace_count_)};
  }
  if (options_.is_discovery) return {.status = StatusCode::kInvalidField};
  const uint32_t namespace_id = command.namespace_id;
  const auto entry = namespaces_.find(namespace_id);
  const Namespace* volume = entry == namespaces_.end() ? nullptr : &entry->second;
  switch (type) {
    case IdentifyType::kNamespace:
      if (namespace_id == 0 || namespace_id == kAllNamespaces) {
        return {.status = StatusCode::kInvalidNamespace};
      }
      // Linux applies the size that any path reports, so an old one would shrink the device.
      if (volume != nullptr && (volume->has_left_pool() || !subsystem_.port.is_view_current())) {
        unidentified_ids_.insert(namespace_id);
        return {.status = StatusCode::kInternalPathError};
      }
      if (volume == nullptr) return {.data = encode_inactive_namespace()};
      if (volume->is_standby()) identification_times_[namespace_id] = subsystem_.runtime.get_time();
      // The specification prescribes that an inaccessible path reports no utilization.
      return {.data = encode_namespace(*volume,
                                       ana_state_ == AnaState::kOptimized && !volume->is_standby()
                                           ? subsystem_.port.find_used_bytes(volume->volume_id)
                                           : std::nullopt,
                                       subsystem_.has_reservations())};
    case IdentifyType::kActiveNamespaces:
      return {.data = encode_active_namespaces(namespaces_, namespace_id)};
    case IdentifyType::kNamespaceIdentifiers:
      if (volume == nullptr) return {.status = StatusCode::kInvalidNamespace};
      return {.data = encode_namespace_identifiers(*volume)};
    case IdentifyType::kCommandSetLimits:
      return {.data = encode_command_set_limits()};
    default:
      return {.status = StatusCode::kInvalidField};
  }
}

Response AdminQueue::get_log_page(const Command& command) {
  const uint64_t dword_count = uint64_t{command.dword10 >> 16U | command.dword11 << 16U} + 1;
  if (dword_count * sizeof(uint32_t) != command.data_length) {
    return {.status = StatusCode::kInvalidDataLength};
  }
  // The health log counts all namespaces together.
  if (static_cast<LogPage>(command.dword10) == LogPage::kHealth && command.namespace_id != 0 &&
      command.namespace_id != kAllNamespaces) {
    return {.status = StatusCode::kInvalidField};
  }
  const std::optional<Bytes> log = read_log(command);
  if (!log) return {.status = StatusCode::kInvalidLogPage};
  const uint64_t offset = join_dwords(command.dword12, command.dword13);
  if (offset > log->size()) return {.status = StatusCode::kInvalidField};
  Bytes data = copy_bytes(ByteSpan(*log).subspan(offset));
  data.resize(command.data_length);
  return {.data = std::move(data)};
}

std::optional<Bytes> AdminQueue::read_log(const Command& command) {
  const auto page = static_cast<LogPage>(command.dword10);
  if (options_.is_discovery != (page == LogPage::kDiscovery)) return std::nullopt;
  switch (page) {
    case LogPage::kDiscovery:
      refresh_discovery_log();
      return encode_discovery_log(subsystem_.pool, *discovered_subsystems_, discovery_generation_,
                                  must_announce_tls());
    case LogPage::kAna:
      has_read_ana_log_ = true;
      return encode_ana_log(namespaces_, max_namespace_count_, ana_state_, ana_change_count_,
                            /*has_ids=*/(command.dword10 & kAnaGroupsOnlyFlag) == 0);
    case LogPage::kChangedNamespaces:
      return encode_changed_namespaces((command.dword10 & kRetainEventFlag) != 0
                                           ? changed_ids_
                                           : std::exchange(changed_ids_, {}));
    case LogPage::kReservationNotification:
      return reservation_log_.take_page();
    case LogPage::kErrors:
      return encode_error_log(statistics_);
    case LogPage::kHealth:
      return encode_health_log(statistics_, subsystem_.runtime.get_time() - subsystem_.start_time);
    case LogPage::kFirmwareSlots:
      return encode_firmware_log();
  }
  return std::nullopt;
}

// nvme-cli uses TLS for each entry that announces it, and fails on a host that has no key.
bool AdminQueue::must_announce_tls() const {
  const HostView* host =
      subsystem_.hosts ? subsystem_.hosts->find_host(options_.host_nqn) : nullptr;
  return connection_.get_tls_credential_id() || (host != nullptr && host->record.requires_tls());
}

Response AdminQueue::access_feature(const Command& command) {
  const auto access_value = [&command](uint32_t& value) {
    if (command.opcode == Opcode::kSetFeatures) value = command.dword11;
    return Response{.result = value};
  };
  switch (static_cast<Feature>(command.dword10)) {
    case Feature::kTemperatureThreshold:
      return access_temperature_threshold(command);
    case Feature::kQueueCount:
      return access_queue_count(command);
    case Feature::kKeepAliveTimeout:
      return access_value(options_.keep_alive_timeout_ms);
    case Feature::kHostIdentifier:
    case Feature::kReservationMask:
    case Feature::kReservationPersistence:
      return access_reservation_feature(command);
    case Feature::kEventMask:
      Response response = access_value(enabled_events_);
      send_pending_event();
      return response;
  }
  return {.status = StatusCode::kUnsupportedField};
}

Response AdminQueue::access_reservation_feature(const Command& command) {
  if (options_.is_discovery) return {.status = StatusCode::kInvalidField};
  const auto feature = static_cast<Feature>(command.dword10);
  const bool is_change = command.opcode == Opcode::kSetFeatures;
  const bool has_low_bit = (command.dword11 & 1U) != 0;  // EXHID or PTPL.
  if (feature == Feature::kHostIdentifier) {
    if (is_change) return {.status = StatusCode::kCommandSequenceError};  // Connect has set it.
    if (!has_low_bit) return {.status = StatusCode::kUnsupportedField};
    return {.data = copy_bytes(view_as_bytes(options_.host_identifier))};
  }
  const uint32_t namespace_id = command.namespace_id;
  if (!namespaces_.contains(namespace_id) && (!is_change || namespace_id != kAllNamespaces)) {
    return {.status = StatusCode::kInvalidNamespace};
  }
  if (feature == Feature::kReservationPersistence) {
    if (is_change && !has_low_bit) return {.status = StatusCode::kFeatureNotChangeable};
    return {.result = 1};
  }
  if (!is_change) return {.result = reservation_log_.get_mask(namespace_id)};
  for (const auto& [id, volume] : namespaces_) {
    if (namespace_id != id && namespace_id != kAllNamespaces) continue;
    reservation_log_.set_mask(id, command.dword11 & ReservationLog::kAllMaskBits);
  }
  return {};
}

// Both halves of dword 11 and of the result hold a count of queues, minus 1.
Response AdminQueue::access_queue_count(const Command& command) {
  if (options_.is_discovery) return {.status = StatusCode::kInvalidField};
  if (command.opcode == Opcode::kSetFeatures) {
    const uint32_t requested_count =
        std::max(command.dword11 & 0xffffU, command.dword11 >> 16U) + 1;
    if (requested_count > UINT16_MAX) return {.status = StatusCode::kInvalidField};
    io_queue_count_ = static_cast<uint16_t>(std::min<uint32_t>(requested_count, kMaxIoQueueCount));
  }
  const uint32_t value = (io_queue_count_ == 0 ? kMaxIoQueueCount : io_queue_count_) - 1U;
  return {.result = value << 16U | value};
}

}  // namespace pairstore::nvme
