#include "simulation/moves/multipath_host.h"

#include <gmock/gmock.h>

#include "frontend/iscsi/identifiers.h"
#include "frontend/nvme/identifiers.h"
#include "runtime/condition.h"

namespace pairstore::simulation {
namespace {

using Outcome = BlockResult::Outcome;

constexpr Duration kHostPollInterval = std::chrono::microseconds(500);
constexpr Duration kHostCommandTimeout = std::chrono::seconds(5);
constexpr Duration kHostCheckInterval = std::chrono::seconds(1);

Task<bool> poll_with_timeout(Clock& clock, std::function<bool()> predicate) {
  const TimePoint deadline = clock.get_time() + kHostCommandTimeout;
  while (!predicate() && clock.get_time() < deadline) co_await sleep_for(clock, kHostPollInterval);
  co_return predicate();
}

Bytes fill_block(uint8_t value) {
  return Bytes(kBlockSize, std::byte{value});  // NOLINT(*-braced-init-list)
}

BlockResult make_success(const Bytes& data) {
  if (data.empty()) return {Outcome::kSuccess};
  EXPECT_THAT(data, testing::Each(data.front()));
  return {Outcome::kSuccess, std::to_integer<uint8_t>(data.front())};
}

iscsi::CommandRequest make_scsi_request(const BlockCommand& command) {
  const uint64_t sector = command.block * kSectorsPerBlock;
  return command.value ? iscsi::make_write(sector, fill_block(*command.value))
                       : iscsi::make_read(sector, kBlockSize);
}

class NvmeMultipathPath final : public MultipathPath {
 public:
  NvmeMultipathPath(Process& process, Address portal, nvme::ConnectOptions options)
      : process_(process), portal_(std::move(portal)), options_(std::move(options)) {}

  Task<> maintain_path() override {
    while (!is_abandoned_) {
      const bool is_connected = co_await connect_queues();
      if (is_connected) co_await handle_events();
      is_usable = false;
      co_await sleep_for(process_, kHostCheckInterval);
    }
  }

  Task<BlockResult> execute_command(BlockCommand command) override {
    const nvme::Capsule capsule = make_capsule(command);
    const std::optional<nvme::Response> response = co_await exchange_command(io_, capsule);
    if (response && response->status == nvme::StatusCode::kSuccess) {
      co_return make_success(response->data);
    }
    if (response && response->status == nvme::StatusCode::kInternalPathError) {
      co_return BlockResult{Outcome::kRetry};
    }
    if (!response || response->status == nvme::StatusCode::kAnaInaccessible) {
      must_read_state_ = true;
      co_return BlockResult{Outcome::kPathError};
    }
    co_return BlockResult{response->status == nvme::StatusCode::kReservationConflict
                              ? Outcome::kConflict
                              : Outcome::kError};
  }

  Task<bool> compare_and_write(uint8_t expected_value, uint8_t new_value) override {
    nvme::Capsule capsule =
        nvme::make_write(namespace_id_, 0, Bytes(kSectorSize, std::byte{expected_value}));
    capsule.command.opcode = nvme::Opcode::kCompare;
    capsule.command.flags = 1;  // The first command of a fused operation.
    const uint16_t compare_id = io_->submit_command(capsule);
    capsule = nvme::make_write(namespace_id_, 0, Bytes(kSectorSize, std::byte{new_value}));
    capsule.command.flags = 2;
    co_await exchange_command(io_, capsule);
    const nvme::StatusCode status = io_->take_response(compare_id).status;
    if (may_lose_volume && status == nvme::StatusCode::kAnaInaccessible) co_return false;
    EXPECT_THAT(status,
                testing::AnyOf(nvme::StatusCode::kSuccess, nvme::StatusCode::kCompareFailure));
    co_return status == nvme::StatusCode::kSuccess;
  }

  void delay_write(BlockCommand command) override {
    is_abandoned_ = true;
    delayed_write_ = command;
  }
  void deliver_delayed_write() override { io_->submit_command(make_capsule(delayed_write_)); }

 private:
  using Queue = std::shared_ptr<nvme::InitiatorQueue>;

  [[nodiscard]] nvme::Capsule make_capsule(const BlockCommand& command) const {
    const uint64_t sector = command.block * kSectorsPerBlock;
    return command.value
               ? nvme::make_write(namespace_id_, sector, fill_block(*command.value))
               : nvme::make_block_command(nvme::Opcode::kRead, namespace_id_, sector, kBlockSize);
  }

  Task<std::optional<nvme::Response>> exchange_command(Queue queue, nvme::Capsule capsule) {
    const uint16_t id = queue->submit_command(std::move(capsule));
    const auto has_ended = [&] { return queue->has_response(id) || queue->is_closed(); };
    co_await poll_with_timeout(process_, has_ended);
    if (queue->has_response(id)) co_return queue->take_response(id);
    has_failed_ |= queue == admin_ || queue == io_;
    co_return std::nullopt;
  }

  // Returns nullopt unless the command succeeds.
  Task<std::optional<nvme::Response>> execute_step(Queue queue, nvme::Capsule capsule) {
    const auto response = co_await exchange_command(queue, capsule);
    co_return response && response->status == nvme::StatusCode::kSuccess ? response : std::nullopt;
  }

  Task<bool> connect_queues() {
    has_failed_ = false;
    admin_ = std::make_shared<nvme::InitiatorQueue>(process_.connect(portal_));
    io_ = std::make_shared<nvme::InitiatorQueue>(process_.connect(portal_));
    nvme::Capsule capsule = nvme::make_connect(options_);
    const auto connection = co_await execute_step(admin_, capsule);
    if (!connection) co_return false;
    nvme::ConnectOptions options = options_;
    options.queue_id = 1;
    group_id = options.controller_id = static_cast<uint16_t>(connection->result);
    const std::array steps{std::pair(admin_, nvme::make_enable()),
                           std::pair(io_, nvme::make_connect(options)),
                           std::pair(admin_, nvme::make_enable_events())};
    for (const auto& step : steps) {
      const auto response = co_await execute_step(step.first, step.second);
      if (!response) co_return false;
    }
    co_return true;
  }

  Task<> handle_events() {
    while (!has_failed_ && !is_abandoned_) {
      const uint16_t id = admin_->submit_command({{.opcode = nvme::Opcode::kAsyncEventRequest}});
      must_read_state_ = true;
      while (!admin_->has_response(id) && !has_failed_ && !is_abandoned_) {
        has_failed_ = admin_->is_closed() || io_->is_closed();
        if (std::exchange(must_read_state_, false)) co_await read_state();
        co_await sleep_for(process_, 4 * kHostPollInterval);
      }
    }
  }

  Task<> read_state() {
    nvme::Capsule capsule = nvme::make_identify(nvme::IdentifyType::kActiveNamespaces);
    const auto list = co_await execute_step(admin_, capsule);
    if (!list) co_return;
    const auto listed_id = nvme::read_field<uint32_t>(list->data);
    if (listed_id != 0 && !has_volume) {
      capsule = nvme::make_identify(nvme::IdentifyType::kNamespace, listed_id);
      const auto page = co_await execute_step(admin_, capsule);
      if (!page) co_return;
      namespace_id_ = listed_id;
      volume_identity =
          fmt::format("{} {}", listed_id, nvme::read_field<Uuid>(page->data, 104).to_text());
    }
    has_volume = listed_id != 0;
    capsule = nvme::make_get_log(nvme::LogPage::kAna, 128);
    const auto log = co_await execute_step(admin_, capsule);
    // The first group has the volume unless that is in standby.
    is_usable = log && has_volume && nvme::read_field<uint32_t>(log->data, 20) == 1 &&
                nvme::read_field<nvme::AnaState>(log->data, 32) == nvme::AnaState::kOptimized;
  }

  Process& process_;
  Address portal_;
  nvme::ConnectOptions options_;
  Queue admin_;
  Queue io_;
  uint32_t namespace_id_ = 0;
  BlockCommand delayed_write_;
  bool must_read_state_ = false;
  bool has_failed_ = false;
  bool is_abandoned_ = false;
};

}  // namespace

IscsiMultipathPath::IscsiMultipathPath(Process& process, const PoolLocator& pool,
                                       size_t controller_index, const proto::HostRecord& host)
    : process_(process),
      portal_(iscsi::find_portal(pool, controller_index).value()),
      login_options_(iscsi::make_login_options(pool, host)) {}

Task<> IscsiMultipathPath::maintain_path() {
  const iscsi::CommandRequest test_unit_ready{.cdb = "00"};
  while (!is_abandoned_) {
    if (!session_ || session_->is_closed()) {
      const auto session = std::make_shared<iscsi::Initiator>(
          process_.connect(portal_), [](const auto& predicate) { return predicate(); });
      session->start_login(login_options_);
      const auto has_ended = [&session] { return session->login_status || session->is_closed(); };
      co_await poll_with_timeout(process_, has_ended);
      session_ = session->login_status == iscsi::LoginStatus::kSuccess ? session : nullptr;
    }
    co_await scan_volume();
    if (has_volume) {
      const auto result = co_await execute_request(test_unit_ready);
      // multipathd also reinstates a path in standby.
      is_usable = result && result->sense_code != scsi::SenseCode::kLunNotSupported;
    }
    co_await sleep_for(process_, kHostCheckInterval);
  }
}

Task<> IscsiMultipathPath::scan_volume() {
  const iscsi::CommandRequest report_luns{.cdb = "a0000000000000010000", .read_size = 65536};
  const auto list = co_await execute_request(report_luns);
  if (!list || list->status != scsi::StatusCode::kGood) co_return;
  has_volume = list->data.size() > 8;
  if (!has_volume) co_return;
  lun_ = scsi::decode_lun(scsi::read_big_endian(list->data, 8, 8)).value();
  const iscsi::CommandRequest inquiry{.cdb = "120183100000", .read_size = 4096};
  const auto page = co_await execute_request(inquiry);
  if (!page || page->status != scsi::StatusCode::kGood) co_return;
  // The first designator is the NAA one, and the fourth that of the group.
  volume_identity = view_as_text(ByteSpan(page->data).subspan(8, 16));
  group_id = scsi::read_big_endian(page->data, 84, 4);
}

Task<std::optional<iscsi::CommandResult>> IscsiMultipathPath::execute_request(
    iscsi::CommandRequest request) {
  constexpr uint32_t kUnitAttention = 6;
  request.lun = lun_;
  while (session_ && !is_abandoned_) {
    const auto session = session_;
    const uint32_t tag = session->submit_command(request);
    const auto has_ended = [&] { return session->has_pdu(tag) || session->is_closed(); };
    co_await poll_with_timeout(process_, has_ended);
    if (!session->has_pdu(tag)) {
      if (session == session_ && !is_abandoned_) session_.reset();
      break;
    }
    const auto result = session->wait_for_result(tag);
    if (std::to_underlying(result->sense_code) >> 16U != kUnitAttention) co_return result;
  }
  co_return std::nullopt;
}

Task<BlockResult> IscsiMultipathPath::execute_command(BlockCommand command) {
  using scsi::SenseCode;
  const iscsi::CommandRequest request = make_scsi_request(command);
  const auto result = co_await execute_request(request);
  if (!result || result->sense_code == SenseCode::kStandbyState ||
      result->sense_code == SenseCode::kLunNotSupported) {
    co_return BlockResult{Outcome::kPathError};
  }
  if (result->status == scsi::StatusCode::kGood) co_return make_success(result->data);
  if (result->status == scsi::StatusCode::kBusy ||
      result->sense_code == SenseCode::kStateTransition) {
    co_return BlockResult{Outcome::kRetry};
  }
  co_return BlockResult{result->status == scsi::StatusCode::kReservationConflict
                            ? Outcome::kConflict
                            : Outcome::kError};
}

Task<bool> IscsiMultipathPath::compare_and_write(uint8_t expected_value, uint8_t new_value) {
  Bytes data(2 * kSectorSize, std::byte{new_value});
  std::fill_n(data.begin(), kSectorSize, std::byte{expected_value});
  const iscsi::CommandRequest request{.cdb = "89000000000000000000000000010000", .data = data};
  const std::optional<iscsi::CommandResult> result = co_await execute_request(request);
  co_return result.value().status == scsi::StatusCode::kGood;
}

void IscsiMultipathPath::delay_write(BlockCommand command) {
  is_abandoned_ = true;
  session_->delay_output();
  iscsi::CommandRequest request = make_scsi_request(command);
  request.lun = lun_;
  // A unit attention can refuse the first ones.
  for (int count = 0; count < 4; ++count) session_->submit_command(request);
}

MultipathHost::MultipathHost(World& world, HostProtocol protocol, proto::HostRecord record,
                             const PoolLocator& first_pool, uint8_t host_identifier,
                             bool has_own_address)
    : process_(world.add_process(record.name() + (host_identifier == 0 ? "" : "-clone") +
                                 (has_own_address ? "-own-address" : ""))),
      protocol_(protocol),
      record_(std::move(record)),
      subsystem_nqn_(nvme::get_subsystem_nqn(first_pool)),
      host_identifier_(host_identifier) {
  connect_pool(first_pool);
}

void MultipathHost::connect_pool(const PoolLocator& pool) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    if (protocol_ == HostProtocol::kIscsi) {
      paths.push_back(std::make_unique<IscsiMultipathPath>(process_, pool, index, record_));
    } else {
      nvme::ConnectOptions options{.host_nqn = record_.nqn(), .subsystem_nqn = subsystem_nqn_};
      options.host_identifier = host_identifier_;
      paths.push_back(std::make_unique<NvmeMultipathPath>(
          process_, nvme::list_target_addresses(pool).at(index), options));
    }
    path_tasks_.push_back(paths.back()->maintain_path());
  }
}

Task<BlockResult> MultipathHost::execute_command(BlockCommand command) {
  const TimePoint start_time = process_.get_time();
  for (;; co_await sleep_for(process_, kHostPollInterval)) {
    const size_t index = current_index_;
    MultipathPath& path = *paths[index];
    BlockResult result;
    if (path.is_usable) result = co_await path.execute_command(command);
    if (result.outcome == Outcome::kPathError) {
      path.is_usable = false;
      if (current_index_ == index) current_index_ = (index + 1) % paths.size();
    } else if (result.outcome != Outcome::kRetry) {
      longest_latency = std::max(longest_latency, process_.get_time() - start_time);
      co_return result;
    }
  }
}

}  // namespace pairstore::simulation
