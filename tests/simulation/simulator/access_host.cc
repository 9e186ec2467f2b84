#include "simulation/simulator/access_host.h"

#include "base/test_hooks.h"
#include "protocol/principal.h"

namespace pairstore::simulation {
namespace {

template <typename T>
Status expect_refusal(const Result<T>& result, ErrorCode expected_code, std::string_view request) {
  if (result) return make_error(ErrorCode::kCorruption, "{} succeeded", request);
  return result.error().code == expected_code ? Status() : forward_error(result);
}

}  // namespace

Task<> AccessHost::send_request() {
  const Status status = co_await run_round();
  if (status) co_return;
  // A registered host cannot evict the sessions of others.
  if (status.error().code == ErrorCode::kLimitExceeded &&
      get_context().profile.may_expire_sessions) {
    co_return;
  }
  // A client that is newer than an accepted data loss sees the rollback without kDataLoss.
  const auto query = co_await get_client().query_volumes(kVolumeName);
  check_error_is_expected(query ? status.error() : query.error());
}

Task<Status> AccessHost::run_round() {
  if (range_.volume_id == 0 && std::exchange(has_requested_volume_, true)) {
    // The earlier request failed with an unknown outcome.
    const auto query = co_await get_client().query_volumes(kVolumeName);
    if (!query) co_return forward_error(query);
    if (!query->volumes().empty()) {
      record_probe("simulator.creation_of_unknown_outcome_succeeded");
      range_.volume_id = query->volumes(0).id();
    }
  }
  if (range_.volume_id == 0) {
    const std::string name = kVolumeName;
    const Result<VolumeId> volume_id = co_await create_volume(get_client(), name, kBlockSize);
    if (!volume_id) co_return forward_error(volume_id);
    range_.volume_id = *volume_id;
  }
  RegisteredHost first;
  RegisteredHost second;
  Status status = co_await register_host(first, "first");
  if (status) status = co_await register_host(second, "second");
  if (status) status = co_await first.client->attach_volume(range_.volume_id, /*is_forced=*/true);
  if (status) status = co_await second.client->open_session();
  if (status) status = co_await fail_over(*first.client, *second.client);
  if (status) status = co_await revoke_host(second);
  co_await sleep_for(get_process(), Duration::zero());  // A callback must not destroy its client.
  co_return status;
}

Task<Status> AccessHost::register_host(RegisteredHost& host, std::string name) {
  host.record.set_name(name);
  host.record.set_version(++last_number_);
  host.record.set_credential_id(last_number_);
  host.config = *get_context().cluster.get_pool().cluster;
  host.config.principal = {std::move(name), last_number_};
  host.config.secret = derive_handshake_key(host.config.secret, host.config.principal);
  host.client = create_pool_client(get_process(), {.cluster = &host.config});
  proto::Command command;
  command.mutable_access()->set_volume_name(kVolumeName);
  *command.mutable_access()->mutable_map_volume()->mutable_host() = host.record;
  return get_client().execute_command(command);
}

Task<Status> AccessHost::fail_over(PoolClient& old_writer, PoolClient& new_writer) {
  const Task<Status> racing_write = write_sectors(old_writer, range_, ++last_number_);
  Status status = co_await new_writer.attach_volume(range_.volume_id, /*is_forced=*/true);
  const uint64_t value = ++last_number_;
  if (status) status = co_await write_sectors(new_writer, range_, value);
  std::ignore = co_await racing_write;
  if (!status) co_return status;

  status = co_await write_sectors(old_writer, range_, ++last_number_);
  status = expect_refusal(status, ErrorCode::kReservationConflict, "a fenced host's write");
  if (!status) co_return status;
  const Result<SectorValues> values = co_await read_sectors(new_writer, range_);
  if (!values) co_return forward_error(values);
  if (values->front() == value) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "read {} after a forced attach, expected {}",
                       values->front(), value);
}

Task<Status> AccessHost::revoke_host(RegisteredHost& host) {
  proto::Command command;
  proto::AccessCommand& revocation = *command.mutable_access();
  if (get_context().random.draw_bool()) {
    revocation.set_volume_name(kVolumeName);
    revocation.set_unmap_host_name(host.record.name());
  } else {
    revocation.mutable_put_host()->set_name(host.record.name());
    revocation.mutable_put_host()->set_version(++last_number_);
  }
  const Status status = co_await get_client().execute_command(command);
  if (!status) co_return status;
  const Result<SectorValues> values = co_await read_sectors(*host.client, range_);
  co_return expect_refusal(values, ErrorCode::kPermissionDenied, "a revoked host's read");
}

}  // namespace pairstore::simulation
