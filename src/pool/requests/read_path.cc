#include "pool/requests/read_path.h"

#include "pool/access/host_guard.h"
#include "pool/moves/move_queries.h"
#include "pool/requests/allocation_map.h"
#include "pool/requests/query_page.h"
#include "pool/sector_reader.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/manager_record_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

void add_last_writes(const proto::Query& query, const std::string& pool_name,
                     const PoolState& state, proto::QueryResult& result) {
  if (!query.includes_last_writes() || result.volumes_size() != 1) return;
  proto::VolumeInfo& info = *result.mutable_volumes(0);
  *info.mutable_last_writes() = state.get_last_writes().describe_volume(pool_name, info.id());
  // A registered host's result lacks these fields otherwise.
  const VolumeClaim& claim = state.get_access().get_claims().get_claim(info.id());
  info.mutable_access()->set_socket_change_count(claim.socket_change_count);
  info.mutable_access()->set_last_socket_digest(claim.last_socket_digest);
}

}  // namespace

void ReadPath::handle_read(const RequestContext& context) {
  const HostRequest& request = context.request;
  const Result<const Volume*> volume = check_read(context);
  if (!volume) {
    refuse_read(context, volume.error());
    return;
  }

  const uint64_t buffer_size = get_block_range(request).block_count * kBlockSize;
  const auto reply = std::make_shared<ReadReply>(context, buffer_size);
  const auto on_complete = [this, reply](const Status& status) {
    if (!status && status.error().code == ErrorCode::kUnavailable &&
        retries_.try_record_read(reply->context.request)) {
      handle_read(reply->context);  // With a new reply, because it can see later records.
      return;
    }
    if (!status) {
      replies_.set_read_result(reply, forward_error(status));
      return;
    }
    const HostRequest& read = reply->context.request;
    const MutableByteSpan blocks = reply->buffer.get_bytes();
    replies_.set_read_result(reply, blocks.subspan(read.offset % kBlockSize, read.length));
  };
  const SectorRead read{.volume_id = request.volume_id,
                        .offset = request.offset,
                        .length = request.length,
                        .generation_count = state_.get_generations().size(),
                        .blocks = reply->buffer.get_bytes(),
                        .ciphers = ciphers_,
                        .lineage_id = (*volume)->lineage_id()};
  const uint64_t required_offset = read_sectors(state_, store_, read, on_complete);
  replies_.hold_read_reply(reply, required_offset);
}

void ReadPath::handle_map_allocation(const RequestContext& context) {
  if (const Result<const Volume*> volume = check_read(context)) {
    map_tasks_.add_task(send_allocation_map(context));
  } else {
    refuse_read(context, volume.error());
  }
}

void ReadPath::handle_query(const RequestContext& context, ByteSpan payload) {
  const auto query = parse_message<proto::Query>(payload);
  if (!query) {
    replies_.send_read_reply(
        context,
        make_error(ErrorCode::kInvalidArgument, "the payload of {} bytes is not a Query message",
                   payload.size()),
        0);
    return;
  }
  const AccessControl& access = state_.get_access();
  // The credential can have been revoked while the query waited, and would then select no volume.
  if (const Status status = access.check_credential(context.credential_id); !status) {
    refuse_read(context, status.error());
    return;
  }
  const bool is_administrator = context.credential_id == kAdministratorCredentialId;
  proto::QueryResult result;
  result.set_catalog_generation(state_.get_catalog().get_generation());
  result.set_stores_manager_records(is_administrator &&
                                    replication_.get_pool_feature_level() >= kThirdFeatureLevel);
  if (is_administrator && replication_.get_pool_feature_level() >= kFourthFeatureLevel) {
    const uint64_t digest = query->request_digest();
    result.set_is_request_applied(digest != 0 &&
                                  state_.get_applied_requests().contains_digest(digest));
  }
  Status status;
  if (is_administrator && query->volume_name() == kHostRecordSelector) {
    std::vector<std::reference_wrapper<const proto::HostRecord>> hosts;
    for (const auto& [name, host] : access.get_hosts().get_records()) hosts.emplace_back(host);
    const auto add_host = [&](const proto::HostRecord& host) {
      return (*result.add_hosts() = host).ByteSizeLong();
    };
    status = fill_query_page(*query, std::move(hosts), add_host, result);
  } else if (is_administrator && query->volume_name() == kManagerRecordSelector) {
    std::vector<std::reference_wrapper<const proto::ManagerRecord>> records;
    for (const auto& [name, record] : state_.get_manager_records().get_records()) {
      records.emplace_back(record);
    }
    const auto add_record = [&](const proto::ManagerRecord& record) {
      return (*result.add_manager_records() = record).ByteSizeLong();
    };
    status = fill_query_page(*query, std::move(records), add_record, result);
  } else {
    const auto volumes =
        is_administrator
            ? state_.get_catalog().select_volumes(*query, get_max_selection_size(*query))
            : access.select_mapped_volumes(context.credential_id, query->volume_name());
    const auto add_volume = [&](const Volume& volume) {
      return (*result.add_volumes() = describe_volume(volume, context.credential_id))
          .ByteSizeLong();
    };
    status = fill_query_page(*query, volumes, add_volume, result);
    add_last_writes(*query, pool_name_, state_, result);
    if (query->writer_activity_milliseconds() > 0 && result.volumes_size() == 1) {
      add_active_writers(std::chrono::milliseconds(query->writer_activity_milliseconds()), result);
    }
  }
  if (!status) {
    replies_.send_read_reply(context, forward_error(status), state_.get_read_barrier_offset());
    return;
  }
  if (is_administrator || !query->volume_name().empty()) {
    add_moving_names(state_, query->volume_name(), result);
  } else {
    add_mapped_moving_names(state_, access.get_host_name(context.credential_id), result);
  }
  replies_.send_read_reply(context, view_as_bytes(result.SerializeAsString()),
                           state_.get_read_barrier_offset());
}

Result<const Volume*> ReadPath::check_read(const RequestContext& context) const {
  const HostRequest& request = context.request;
  Status status = is_sessionless_read(context)
                      ? state_.get_access().check_credential(context.credential_id)
                      : state_.get_sessions().check_session(request.client_id);
  if (status) {
    status = state_.get_access().check_mapping(context.credential_id, request.volume_id,
                                               /*is_write=*/false);
  }
  if (status) {
    status = state_.get_access().check_persistent_reservation(
        context.credential_id, get_initiator_id(context), request.volume_id, /*is_write=*/false);
  }
  if (!status) return forward_error(status);
  return state_.get_catalog().check_read_range(request.volume_id, request.offset, request.length);
}

void ReadPath::refuse_read(const RequestContext& context, const Error& error) {
  replies_.send_read_reply(context, std::unexpected(error), state_.get_read_barrier_offset());
}

proto::VolumeInfo ReadPath::describe_volume(const Volume& volume,
                                            CredentialId credential_id) const {
  const AccessControl& access = state_.get_access();
  proto::VolumeInfo info;
  info.set_id(volume.id());
  info.set_name(volume.name());
  *info.mutable_identity() = get_identity(volume);
  info.set_writer_change_count(access.describe_volume(volume.id()).writer_change_count());
  info.set_snapshot_unix_time(volume.snapshot_unix_time());
  info.set_snapshot_group_size(volume.snapshot_group_size());
  info.set_snapshot_group_id(volume.snapshot_group_id());
  *info.mutable_limits() = volume.limits();
  info.set_size_bytes(volume.size_bytes());
  info.set_used_bytes(store_.get_volume_used_bytes(volume.id()));
  if (const auto bytes = space_.find_exclusive_bytes(volume.id())) info.set_exclusive_bytes(*bytes);
  info.set_is_read_only(is_snapshot_name(volume.name()) ||
                        !access.check_mapping(credential_id, volume.id(), /*is_write=*/true));
  if (credential_id == kAdministratorCredentialId) {
    *info.mutable_access() = access.describe_volume(volume.id());
  } else if (auto own = access.describe_own_writers(volume.id(), credential_id);
             own.writers_size() > 0) {
    *info.mutable_access() = std::move(own);
  }
  return info;
}

void ReadPath::add_active_writers(Duration period, proto::QueryResult& result) const {
  const proto::VolumeInfo& volume = result.volumes(0);
  const auto& writers = state_.get_access().get_claims().get_claim(volume.id()).writers;
  const auto is_active = [&](ClientId client_id) {
    return state_.get_sessions().is_recently_active(client_id, period);
  };
  for (const auto& listed : volume.access().writers()) {
    const auto writer = writers.find(get_stored_identity(listed, listed.name()));
    if (writer != writers.end() && std::ranges::any_of(writer->second.client_ids, is_active)) {
      result.add_active_writer_names(listed.name());
    }
  }
}

Task<> ReadPath::send_allocation_map(RequestContext context) {
  const uint64_t required_offset = state_.get_ring().get_head().offset;
  const Result<proto::AllocationMap> map =
      co_await find_allocated_extents(state_, store_, get_block_range(context.request));
  const std::string message = map ? map->SerializeAsString() : "";
  replies_.send_read_reply(context,
                           map ? Result<ByteSpan>(view_as_bytes(message)) : forward_error(map),
                           required_offset);
}

}  // namespace pairstore
