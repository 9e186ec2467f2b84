#include "simulation/simulator/catalog_host.h"

#include <algorithm>

#include "protocol/host_protocol.h"
#include "protocol/volume_rules.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kUnknownValue = UINT64_MAX;

ErrorCode get_error_code(const Status& status) {
  return status ? ErrorCode::kOk : status.error().code;
}

}  // namespace

Task<> CatalogHost::verify_volumes(PoolClient& client) {
  if (has_unknown_command_outcome_) co_return;
  co_await verify_catalog(client);
  for (const auto& [name, volume] : model_) {
    const SectorValues& values = volume.values;
    const SectorRange range{volume_ids_[name], 0, static_cast<uint32_t>(values.size())};
    co_await verify_range(client, range, values);
  }
}

Task<> CatalogHost::send_request() {
  Random& random = get_context().random;
  if (model_.empty() || random.draw_bool(0.35)) return send_command();
  auto& [name, volume] = random.choose_element(model_);
  SectorValues& values = volume.values;
  const uint64_t max_length = random.draw_bool(0.7) ? 4 * kBlockSize : kMaxTransferSize;
  const SectorRange range =
      draw_sector_range(random, volume_ids_[name], values.size(), max_length / kSectorSize);
  return !is_snapshot_name(name) && random.draw_bool(0.7)
             ? send_write(range, values)
             : verify_range(get_client(), range, values);
}

Task<> CatalogHost::send_command() {
  proto::Command command = draw_volume_command(get_context().random, model_);
  if (command.has_create_volume() && get_context().profile.compresses_volumes) {
    command.mutable_create_volume()->set_is_compressed(get_context().random.draw_bool(0.8));
  }
  const ErrorCode expected_code = apply_volume_command(command, model_);
  has_unknown_command_outcome_ = true;
  const auto execute = [&] {
    // That refusal is of a snapshot of another volume, not of a writer.
    return expected_code == ErrorCode::kFailedPrecondition ? get_client().execute_command(command)
                                                           : execute_when_detached(command);
  };
  Status status = co_await execute();
  // After kSessionExpired the command is sent as a new request, which may be its second execution.
  ErrorCode repeated_code = expected_code;
  while (get_error_code(status) == ErrorCode::kSessionExpired) {
    check_error_is_expected(status.error());
    repeated_code = apply_volume_command(command, model_);
    status = co_await execute();
  }

  const ErrorCode code = get_error_code(status);
  if (code == ErrorCode::kDataLoss) {
    check_error_is_expected(status.error());
  } else if (code == expected_code || code == repeated_code) {
    has_unknown_command_outcome_ = false;
    co_await verify_catalog(get_client());
  } else {
    get_context().report_violation("catalog: command type {} returned '{}', expected '{}'",
                                   std::to_underlying(command.operation_case()),
                                   describe_error_code(code), describe_error_code(expected_code));
  }
}

Task<Status> CatalogHost::execute_when_detached(proto::Command command) {
  const std::string name = command.has_restore_snapshot()
                               ? command.restore_snapshot().volume_names(0)
                               : command.delete_volume().name();
  proto::Command release;
  release.mutable_access()->mutable_release_claims();
  while (true) {
    Status status = co_await get_client().execute_command(command);
    if (get_error_code(status) != ErrorCode::kFailedPrecondition || !volume_ids_.contains(name)) {
      co_return status;
    }
    // An expired session leaves its claim, which the next one must join in order to release it.
    status = co_await get_client().attach_volume(volume_ids_[name], /*is_forced=*/false);
    if (status) status = co_await get_client().execute_command(release);
    if (!status && status.error().code != ErrorCode::kSessionExpired) co_return status;
  }
}

Task<> CatalogHost::send_write(SectorRange range, SectorValues& expected_values) {
  const uint64_t value = get_context().random.draw_bool(0.2) ? 0 : ++last_value_;
  const auto sectors = std::span(expected_values).subspan(range.first_sector, range.sector_count);
  while (true) {
    const Status status = co_await write_sectors(get_client(), range, value);
    if (status) break;
    check_error_is_expected(status.error());
    if (status.error().code != ErrorCode::kNoSpace) std::ranges::fill(sectors, kUnknownValue);
    if (status.error().code != ErrorCode::kSessionExpired) co_return;
  }
  std::ranges::fill(sectors, value);
}

Task<> CatalogHost::verify_catalog(PoolClient& client) {
  const Result<proto::QueryResult> result = co_await client.query_volumes("");
  if (!result) {
    check_error_is_expected(result.error());
    co_return;
  }
  volume_ids_.clear();
  for (const proto::VolumeInfo& volume : result->volumes()) {
    if (!volume.name().starts_with(kModelVolumePrefix)) continue;
    volume_ids_[volume.name()] = volume.id();
    const auto expected = model_.find(volume.name());
    if (expected == model_.end() ||
        expected->second.values.size() * kSectorSize != volume.size_bytes()) {
      get_context().report_violation("catalog: unexpected volume {} of {} bytes", volume.name(),
                                     volume.size_bytes());
    }
  }
  if (volume_ids_.size() != model_.size()) {
    get_context().report_violation("catalog: the pool lists {} volumes, expected {}",
                                   volume_ids_.size(), model_.size());
  }
}

Task<> CatalogHost::verify_range(PoolClient& client, SectorRange range,
                                 const SectorValues& expected_values) {
  const Result<SectorValues> values = co_await read_sectors(client, range);
  if (!values) {
    check_read_error_is_expected(values.error());
    co_return;
  }
  for (size_t index = 0; index < values->size(); ++index) {
    const uint64_t sector = range.first_sector + index;
    if (expected_values[sector] != kUnknownValue && expected_values[sector] != (*values)[index]) {
      get_context().report_violation("wrong read: sector {} of volume {} has value {}, expected {}",
                                     sector, range.volume_id, (*values)[index],
                                     expected_values[sector]);
    }
  }
}

}  // namespace pairstore::simulation
