#include "pool/requests/read_path.h"

#include <set>

#include "pool/access/host_guard.h"
#include "pool/moves/move_queries.h"
#include "pool/protection/protection_queries.h"
#include "pool/requests/allocation_map.h"
#include "pool/requests/query_page.h"
#include "pool/sector_reader.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/manager_record_rules.h"
#include "protocol/name_digest.h"
#include "protocol/volume_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

void add_socket_changes(const proto::Query& query, const PoolState& state,
                        proto::QueryResult& result) {
  if (!query.includes_socket_changes() || result.volumes_size() != 1) return;
  proto::VolumeInfo& info = *result.mutable_volumes(0);
  // A registered host's result lacks these fields otherwise.
  const VolumeClaim& claim = state.get_access().get_claims().get_claim(info.id());
  info.mutable_access()->set_socket_change_count(claim.socket_change_count);
  info.mutable_access()->set_last_socket_digest(claim.last_socket_digest);
}

void add_name_digest(const PoolState& state, proto::QueryResult& result) {
  proto::Query query;
  query.set_omits_snapshots(true);
  std::set<std::string> names;
  for (const Volume& volume : state.get_catalog().select_volumes(query, SIZE_MAX)) {
    names.insert(split_snapshot_name(volume.name()).first);
  }
  uint64_t digest = 0;
  for (const std::string& name : names) digest ^= compute_name_digest(name);
  result.set_name_digest(digest);
  add_moving_names(state, "", result);
}

void add_feature_flags(const proto::Query& query, const PoolState& state, FeatureLevel level,
                       proto::QueryResult& result) {
  result.set_stores_manager_records(supports_feature(level, Feature::kManagerRecords));
  result.set_stores_protection(supports_feature(level, Feature::kProtection));
  if (!supports_feature(level, Feature::kRequestDigests)) return;
  const uint64_t digest = query.request_digest();
  result.set_is_request_applied(digest != 0 &&
                                state.get_applied_requests().contains_digest(digest));
}

}  // namespace

ReadPath::ReadPath(Dependencies dependencies)
    : state_(dependencies.state),
      pool_clock_(dependencies.clock, state_.get_catalog().get_pool_time()),
      store_(dependencies.store),
      cipher_(dependencies.key),
      replies_(dependencies.replies),
      space_(dependencies.space),
      replication_(dependencies.replication),
      exports_(dependencies.exports) {
  StoreReaders* readers = store_.find_readers();
  if (readers == nullptr) return;
  distributor_.emplace(ReadDistributor::Dependencies{
      .clock = dependencies.clock,
      .epoch = dependencies.epoch,
      .key = dependencies.key,
      .state = state_,
      .readers = *readers,
      .replies = replies_,
      .on_unavailable = [this](const RequestContext& context) { repeat_read(context); },
      .on_journal_space = std::move(dependencies.on_journal_space)});
}

void ReadPath::handle_read(const RequestContext& context, bool may_use_threads) {
  const Result<const Volume*> volume = check_read(context);
  if (!volume) {
    refuse_read(context, volume.error());
  } else if (distributor_ && may_use_threads) {
    distributor_->start_read(context, (*volume)->lineage_id());
  } else {
    read_on_loop(context, (*volume)->lineage_id());
  }
}

void ReadPath::read_on_loop(const RequestContext& context, VolumeId lineage_id) {
  const HostRequest& request = context.request;
  const uint64_t buffer_size = get_block_range(request).block_count * kBlockSize;
  const auto reply = std::make_shared<ReadReply>(context, buffer_size);
  const auto on_complete = [this, reply, lineage_id](const Status& status) {
    if (status) {
      cipher_.decrypt_blocks(lineage_id, reply->context.request.offset / kBlockSize,
                             reply->buffer.get_bytes());
      replies_.set_read_result(reply, reply->get_requested_bytes());
    } else if (status.error().code == ErrorCode::kUnavailable) {
      repeat_read(reply->context);
    } else {
      replies_.set_read_result(reply, forward_error(status));
    }
  };
  const SectorRead read{.volume_id = request.volume_id,
                        .offset = request.offset,
                        .length = request.length,
                        .generation_count = state_.get_generations().size(),
                        .blocks = reply->buffer.get_bytes()};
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
  if (is_administrator) {
    add_feature_flags(*query, state_, replication_.get_pool_feature_level(), result);
  }
  const auto add_volume = [&](const Volume& volume) {
    return (*result.add_volumes() = describe_volume(volume, context.credential_id)).ByteSizeLong();
  };
  Status status;
  if (is_administrator && query->volume_name() == kHostRecordSelector) {
    auto hosts = access.get_hosts().select_records(*query, result);
    const auto add_host = [&](const proto::HostRecord& host) {
      return (*result.add_hosts() = host).ByteSizeLong();
    };
    status = fill_query_page(*query, std::move(hosts), add_host, result);
  } else if (is_administrator && query->volume_name() == kNameDigestSelector) {
    add_name_digest(state_, result);
  } else if (is_administrator && query->volume_name() == kManagerRecordSelector) {
    std::vector<std::reference_wrapper<const proto::ManagerRecord>> records;
    for (const auto& [name, record] : state_.get_manager_records().get_records()) {
      records.emplace_back(record);
    }
    const auto add_record = [&](const proto::ManagerRecord& record) {
      return (*result.add_manager_records() = record).ByteSizeLong();
    };
    status = fill_query_page(*query, std::move(records), add_record, result);
  } else if (!is_administrator ||
             !fill_protection_page(state_.get_catalog(), *query, add_volume, result)) {
    const auto volumes =
        is_administrator
            ? state_.get_catalog().select_volumes(*query, get_max_selection_size(*query))
            : access.select_mapped_volumes(context.credential_id, query->volume_name());
    status = fill_query_page(*query, volumes, add_volume, result);
    add_socket_changes(*query, state_, result);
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
    add_move_paths(state_, context.credential_id, query->first_name().empty(), result);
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
  auto volume =
      state_.get_catalog().check_read_range(request.volume_id, request.offset, request.length);
  if (volume && (*volume)->protection().has_replication()) {
    const bool is_from_mover = request.client_id != 0 && exports_.is_from_mover(request);
    status =
        state_.get_replications().check_readable(**volume, context.credential_id, is_from_mover);
  }
  return status ? volume : forward_error(status);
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
  info.set_writer_change_count(access.get_writer_change_count(volume.id(), credential_id));
  info.set_has_single_writers(
      supports_feature(replication_.get_pool_feature_level(), Feature::kSingleWriters));
  info.set_snapshot_unix_time(volume.snapshot_unix_time());
  info.set_snapshot_group_size(volume.snapshot_group_size());
  info.set_snapshot_group_id(volume.snapshot_group_id());
  *info.mutable_limits() = volume.limits();
  info.set_size_bytes(volume.size_bytes());
  info.set_used_bytes(store_.get_volume_used_bytes(volume.id()));
  if (const auto bytes = space_.find_exclusive_bytes(volume.id())) info.set_exclusive_bytes(*bytes);
  const CompressedSize family_size = store_.get_family_size(volume.id());
  info.set_is_compressed(volume.is_compressed());
  info.set_saved_bytes(info.used_bytes() - family_size.estimate_stored_bytes(info.used_bytes()));
  info.set_saved_exclusive_bytes(info.exclusive_bytes() -
                                 family_size.estimate_stored_bytes(info.exclusive_bytes()));
  info.set_is_read_only(is_snapshot_name(volume.name()) ||
                        !access.check_mapping(credential_id, volume.id(), /*is_write=*/true));
  if (access.get_target_identities().contains(volume.id())) {
    *info.mutable_target_identity() = access.get_target_identity(volume.id());
  }
  if (credential_id == kAdministratorCredentialId) {
    *info.mutable_access() = access.describe_volume(volume.id());
    add_protection_info(state_.get_catalog(), pool_clock_, volume, info);
  } else if (auto own = access.describe_own_writers(volume.id(), credential_id);
             own.writers_size() > 0 || own.is_shared()) {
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
