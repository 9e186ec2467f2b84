#include "pool/moves/move_queries.h"

#include <absl/algorithm/container.h>

#include "pool/moves/standby_attributes.h"
#include "pool/replicas/replica_placement.h"
#include "protocol/frame.h"
#include "protocol/host_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::MoveQuery;
using proto::MoveQueryResult;

constexpr size_t kMaxImagesPerPage = 400;
// A page ends once it has this size, so that it fits in a frame.
constexpr size_t kImagePageSize = kMaxFrameBodySize / 4;

// Replication and moves write a snapshot after the record that creates it.
bool is_checkpointed(const PoolState& state, VolumeId snapshot_id) {
  return std::ranges::all_of(state.get_generations(), [&](const JournalGeneration& generation) {
    return generation.index.get_source_volume(snapshot_id) == snapshot_id &&
           !generation.index.has_data_of_volume(snapshot_id);
  });
}

bool is_snapshot_incoming(const PoolState& state, const std::string& snapshot_name) {
  const std::string volume_name = split_snapshot_name(snapshot_name).first;
  return std::ranges::any_of(state.get_imports().get_imports(), [&](const auto& entry) {
    return absl::c_linear_search(entry.second.volume_names(), volume_name);
  });
}

void add_ranges(const std::vector<BlockRange>& ranges, uint64_t volume_size,
                google::protobuf::RepeatedField<uint64_t>& output) {
  for (const BlockRange& range : ranges) {
    const uint64_t offset = range.first_block * kBlockSize;
    output.Add(offset);
    output.Add(std::min(range.block_count * kBlockSize, volume_size - offset));
  }
}

// A move withholds a snapshot's name, but its source serves it until the move ends.
Result<const Volume*> find_snapshot(const PoolState& state, CredentialId credential_id,
                                    const std::string& name, const std::string& uuid) {
  const Volume* snapshot = state.get_catalog().find_by_name(name);
  if (snapshot == nullptr && !is_snapshot_incoming(state, name)) {
    snapshot = state.get_catalog().find_withheld_snapshot(name);
  }
  if (snapshot != nullptr && is_snapshot_name(name) && snapshot->uuid() == uuid &&
      state.get_access().check_mapping(credential_id, snapshot->id(), /*is_write=*/false)) {
    return snapshot;
  }
  return make_error(ErrorCode::kNotFound, "snapshot {:?} was deleted, replaced or unmapped", name);
}

bool have_same_origin(const Volume& snapshot, const Volume& base) {
  const std::string& origin_uuid = snapshot.protection().origin_uuid();
  const std::string& base_origin_uuid = base.protection().origin_uuid();
  // Snapshots from below feature level 5 have none.
  return origin_uuid.empty() || base_origin_uuid.empty()
             ? snapshot.lineage_id() == base.lineage_id()
             : origin_uuid == base_origin_uuid;
}

}  // namespace

void MoveQueryHandler::handle_query(const RequestContext& context, ByteSpan payload) {
  tasks_.add_task(send_result(context, answer_query(context, payload)));
}

Task<> MoveQueryHandler::send_result(RequestContext context, Task<QueryResult> task) {
  const uint64_t required_offset = dependencies_.state.get_ring().get_head().offset;
  const QueryResult result = co_await task;
  const std::string message = result ? result->SerializeAsString() : "";
  dependencies_.replies.send_read_reply(
      context, result ? Result<ByteSpan>(view_as_bytes(message)) : forward_error(result),
      required_offset);
}

Task<MoveQueryHandler::QueryResult> MoveQueryHandler::answer_query(RequestContext context,
                                                                   ByteSpan payload) {
  const auto query = parse_message<MoveQuery>(payload);
  if (!query || query->operation_case() == MoveQuery::OPERATION_NOT_SET) {
    co_return make_error(
        ErrorCode::kInvalidArgument, "the MoveQuery of {} bytes {}", payload.size(),
        query ? "has no operation that this release supports" : "is not a valid protobuf message");
  }
  if (query->has_locate_volume_id()) {
    co_return locate_volume(context.request.client_id, query->locate_volume_id(),
                            /*is_incoming=*/query->move_id() != 0, query->is_read_only());
  }
  if (query->has_compare_snapshots()) {
    QueryResult result =
        co_await compare_snapshots(context.credential_id, query->compare_snapshots());
    count_backup_comparison(result);
    co_return result;
  }
  if (query->has_replication()) co_return query_replication(context.credential_id, *query);
  if (context.credential_id != kAdministratorCredentialId) {
    co_return make_error(ErrorCode::kPermissionDenied, "this MoveQuery needs the cluster secret");
  }
  if (query->has_list_moves()) {
    start_checkpoint_if_needed(query->required_checkpoint_offset());
    co_return list_moves(query->move_id());
  }
  if (query->has_find_snapshot_changes()) {
    co_return co_await find_changes(query->find_snapshot_changes());
  }
  if (query->has_read_change_log()) co_return read_change_log(query->read_change_log());
  if (query->has_list_images()) co_return list_images(*query);
  if (query->has_list_paths()) co_return list_paths(*query);
  if (query->has_list_standby_attributes()) {
    co_return list_standby_attributes(dependencies_.state, query->move_id(),
                                      query->list_standby_attributes());
  }
  if (query->has_correct_standby_attributes()) {
    co_return correct_standby_attributes(dependencies_.state, query->correct_standby_attributes());
  }
  const Status status =
      dependencies_.state.get_exports().check_round(query->move_id(), query->round());
  if (!status) co_return forward_error(status);
  if (query->has_find_changes()) co_return co_await find_changes(query->find_changes());
  if (query->has_copy_job()) co_return co_await execute_copy_job(*query);
  if (query->has_register_copier()) {
    dependencies_.tracker.register_copier(query->move_id(), context.request.client_id);
    co_return MoveQueryResult();
  }
  co_return dependencies_.tracker.answer_query(*query);
}

MoveQueryHandler::QueryResult MoveQueryHandler::read_change_log(
    const MoveQuery::FindChanges& query) const {
  const PoolState& state = dependencies_.state;
  const auto item = state.get_catalog().check_read_range(query.item_id(), 0, kSectorSize);
  if (!item) return forward_error(item);
  // A rollback must not lose a point that the replica has.
  if (!is_checkpointed(state, query.item_id())) {
    dependencies_.checkpointer.request_checkpoint();
    return make_error(ErrorCode::kUnavailable, "the snapshot has not been checkpointed yet");
  }
  const Volume* volume =
      state.get_catalog().find_by_name(split_snapshot_name((*item)->name()).first);
  return state.get_change_log().read_changes(volume == nullptr ? 0 : volume->id(), query);
}

Task<MoveQueryHandler::QueryResult> MoveQueryHandler::execute_copy_job(MoveQuery query) {
  if (!dependencies_.tracker.has_started_round(query.move_id(), query.round())) {
    co_return make_error(ErrorCode::kNotFound, "another owner has started round {}", query.round());
  }
  copy_jobs_.remove_rounds([this](uint64_t move_id, uint64_t round) {
    return dependencies_.tracker.has_started_round(move_id, round);
  });
  Completion<Status> completion;
  copy_jobs_.submit_job(query, completion.make_callback());
  const Status status = co_await completion;
  if (status) co_return MoveQueryResult();
  // The mover's client would take the code of the copier's error for one of its own session.
  MoveQueryResult result;
  result.set_copy_error_code(std::to_underlying(status.error().code));
  result.set_copy_error_message(status.error().message);
  co_return result;
}

MoveQueryResult MoveQueryHandler::list_moves(uint64_t move_id) const {
  MoveQueryResult result;
  const ExportTable& exports = dependencies_.state.get_exports();
  for (const proto::MoveExport& move : exports.get_exports()) {
    if (move_id == 0 ? has_ended(move) : move.move_id() != move_id) continue;
    result.set_withheld_count(result.withheld_count() + exports.list_withheld_ids(move).size());
    proto::MoveExport& entry = *result.add_exports() = move;
    entry.clear_retained_items();
    entry.clear_source_access();
    entry.clear_added_source_ids();
    entry.clear_added_destination_ids();
    dependencies_.tracker.add_progress(entry);
  }
  const ImportTable& imports = dependencies_.state.get_imports();
  for (const auto* moves : {&imports.get_imports(), &imports.get_activations()}) {
    for (const auto& [import_id, move] : *moves) {
      if (move_id != 0 && move_id != import_id) continue;
      result.set_withheld_count(result.withheld_count() + move.withheld_volume_ids_size());
      proto::Import& entry = *result.add_imports() = move;
      entry.clear_images();
      entry.clear_withheld_item_ids();
      entry.clear_withheld_volume_ids();
    }
  }
  result.set_last_client_id(dependencies_.state.get_sessions().get_last_client_id());
  result.set_protocol_version(kMoveProtocolVersion);
  result.set_accepts_copy_jobs(true);
  result.set_feature_level(dependencies_.replication.get_pool_feature_level());
  add_space_and_offsets(result);
  return result;
}

MoveQueryHandler::QueryResult MoveQueryHandler::query_replication(CredentialId credential_id,
                                                                  const MoveQuery& query) const {
  auto answer = dependencies_.replications.answer_query(query.replication(), credential_id);
  if (!answer) return forward_error(answer);
  start_checkpoint_if_needed(query.required_checkpoint_offset());
  MoveQueryResult result;
  *result.mutable_replication() = std::move(*answer);
  result.set_feature_level(dependencies_.replication.get_pool_feature_level());
  if (!query.replication().has_describe()) return result;
  add_space_and_offsets(result);
  if (credential_id == kAdministratorCredentialId) return result;
  add_replica_placement(dependencies_.state, dependencies_.pool, credential_id,
                        query.replication().describe(), result);
  return result;
}

void MoveQueryHandler::add_space_and_offsets(MoveQueryResult& result) const {
  result.set_free_bytes(dependencies_.space.get_free_bytes() +
                        dependencies_.space.count_purgeable_bytes());
  result.set_journal_offset(dependencies_.state.get_ring().get_head().offset);
  result.set_checkpoint_offset(dependencies_.state.get_ring().get_tail().offset);
}

void MoveQueryHandler::start_checkpoint_if_needed(uint64_t required_offset) const {
  // Sealed generations are checkpointed without a request.
  if (required_offset > dependencies_.state.get_generations().back().begin_offset) {
    dependencies_.checkpointer.request_checkpoint();
  }
}

MoveQueryHandler::QueryResult MoveQueryHandler::locate_volume(ClientId client_id,
                                                              VolumeId volume_id, bool is_incoming,
                                                              bool is_read_only) const {
  const PoolState& state = dependencies_.state;
  // A fenced client must not follow the volume to a pool where it is not fenced.
  const Status session = state.get_sessions().check_session(client_id);
  if (!session) return forward_error(session);
  const auto volume = state.get_catalog().check_read_range(volume_id, 0, kSectorSize);
  if (volume && is_incoming) {
    if ((*volume)->name().empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "the move of volume ID {} was aborted, and waits for a manager", volume_id);
    }
    const AccessControl& access = state.get_access();
    const Status status =
        access.check_incoming_follower(client_id, access.describe_volume(volume_id));
    if (!status && !is_read_only) return forward_error(status);
  }
  if (volume) return {};
  if (volume.error().code != ErrorCode::kMoved) return forward_error(volume);
  auto redirect = state.get_exports().get_redirect(volume_id, client_id, is_incoming, is_read_only);
  if (!redirect) return forward_error(redirect);
  MoveQueryResult result;
  *result.mutable_redirect() = std::move(*redirect);
  return result;
}

MoveQueryHandler::QueryResult MoveQueryHandler::list_paths(const MoveQuery& query) const {
  const PoolState& state = dependencies_.state;
  const proto::MoveExport* move = state.get_exports().find_export(query.move_id());
  const Status status = move == nullptr
                            ? state.get_imports().check_round(query.move_id(), query.round())
                            : state.get_exports().check_round(query.move_id(), query.round());
  if (!status) return forward_error(status);
  MoveQueryResult result;
  proto::MovePaths& paths = *result.mutable_paths();
  if (move != nullptr) paths = state.get_exports().list_users(*move);
  proto::SourceTarget& target = *paths.mutable_source_target();
  target.mutable_subsystem()->set_pool_name(dependencies_.pool.get_pool().name);
  target.set_id_offset(state.get_catalog().get_id_offset());
  target.set_last_volume_id_without_nguid(state.get_access().get_last_volume_id_without_nguid());
  if (path_query_) path_query_(query.move_id(), paths);
  return result;
}

MoveQueryHandler::QueryResult MoveQueryHandler::list_images(const MoveQuery& query) const {
  const ImportTable& imports = dependencies_.state.get_imports();
  const Status status = imports.check_round(query.move_id(), query.round());
  if (!status && query.round() != 0) return forward_error(status);
  MoveQueryResult result;
  if (!imports.get_imports().contains(query.move_id())) return result;
  const proto::Import& move = imports.get_imports().at(query.move_id());
  if (query.list_images() != 0) {
    for (proto::MoveImage& image : imports.list_images(move, query.list_images(), 1)) {
      if (image.item().id() == query.list_images()) *result.add_images() = std::move(image);
    }
    return result;
  }
  const size_t max_count = query.has_first_item_id() ? kMaxImagesPerPage : SIZE_MAX - 1;
  size_t page_size = 0;
  for (proto::MoveImage& image : imports.list_images(move, query.first_item_id(), max_count + 1)) {
    if (std::cmp_less(result.images_size(), max_count) && page_size < kImagePageSize) {
      if (query.has_first_item_id()) page_size += image.ByteSizeLong();
      *result.add_images() = std::move(image);
    } else {
      result.set_next_position(image.item().id());
      result.set_has_more(true);
      break;
    }
  }
  return result;
}

Task<MoveQueryHandler::QueryResult> MoveQueryHandler::compare_snapshots(
    CredentialId credential_id, proto::SnapshotComparison query) const {
  const auto snapshot =
      find_snapshot(dependencies_.state, credential_id, query.name(), query.uuid());
  if (!snapshot) co_return forward_error(snapshot);
  const auto base =
      find_snapshot(dependencies_.state, credential_id, query.base_name(), query.base_uuid());
  if (!base) co_return forward_error(base);
  if (!have_same_origin(**snapshot, **base)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "'{}' is a snapshot of another volume than '{}'; take a full backup",
                         query.base_name(), query.name());
  }
  MoveQuery::FindChanges changes;
  changes.set_item_id((*snapshot)->id());
  changes.set_base_id((*base)->id());
  changes.set_offset(query.offset());
  co_return co_await find_changes(std::move(changes));
}

void MoveQueryHandler::count_backup_comparison(const QueryResult& result) {
  if (!result && (result.error().is_retryable() || has_moved(result))) return;
  ++backup_counters_.comparison_count;
  if (!result) {
    ++backup_counters_.failed_comparison_count;
    return;
  }
  for (const proto::VolumeChanges& changes : result->changes()) {
    for (const auto* ranges : {&changes.written_ranges(), &changes.zeroed_ranges()}) {
      // Offsets and lengths alternate.
      for (int index = 1; index < ranges->size(); index += 2) {
        backup_counters_.changed_bytes += ranges->Get(index);
      }
    }
  }
}

Task<MoveQueryHandler::QueryResult> MoveQueryHandler::find_changes(
    MoveQuery::FindChanges query) const {
  const PoolState& state = dependencies_.state;
  const auto item =
      state.get_catalog().check_read_range(query.item_id(), query.offset(), kSectorSize);
  if (!item) co_return forward_error(item);
  const auto base = state.get_catalog().check_read_range(query.base_id(), 0, kSectorSize);
  if (!base && query.base_id() != 0) co_return forward_error(base);
  if (!is_checkpointed(state, query.item_id()) || !is_checkpointed(state, query.base_id())) {
    dependencies_.checkpointer.request_checkpoint();
    co_return make_error(ErrorCode::kUnavailable, "the snapshots have not been checkpointed yet");
  }

  const uint64_t volume_size = (*item)->size_bytes();
  const uint64_t first_block = query.offset() / kBlockSize;
  const BlockRange range{.volume_id = query.item_id(),
                         .first_block = first_block,
                         .block_count = divide_rounding_up(volume_size, kBlockSize) - first_block};
  const auto difference = co_await dependencies_.store.compare_volumes(range, query.base_id());
  if (!difference) co_return forward_error(difference);
  // The store takes a snapshot that was deleted during the comparison for an empty one.
  for (const VolumeId volume_id : {query.item_id(), query.base_id()}) {
    const auto volume = state.get_catalog().check_read_range(volume_id, 0, kSectorSize);
    if (!volume && volume_id != 0) co_return forward_error(volume);
  }
  MoveQueryResult result;
  proto::VolumeChanges& changes = *result.add_changes();
  changes.set_volume_id(query.item_id());
  add_ranges(difference->zeroed_ranges, volume_size, *changes.mutable_zeroed_ranges());
  add_ranges(difference->written_ranges, volume_size, *changes.mutable_written_ranges());
  result.set_next_position(std::min(difference->end_block * kBlockSize, volume_size));
  co_return result;
}

void add_moving_names(const PoolState& state, const std::string& selector,
                      proto::QueryResult& result) {
  const std::string selected_name = split_snapshot_name(selector).first;
  const auto add_names = [&](const auto& move) {
    for (const std::string& name : move.volume_names()) {
      if (selector.empty() || name == selected_name) result.add_moving_names(name);
    }
  };
  for (const proto::MoveExport& move : state.get_exports().get_exports()) {
    if (is_in_cutover(move)) add_names(move);
  }
  for (const auto& [move_id, move] : state.get_imports().get_imports()) add_names(move);
  for (const auto& [move_id, move] : state.get_imports().get_activations()) {
    if (move.is_suspended()) add_names(move);
  }
}

void add_mapped_moving_names(const PoolState& state, std::string_view host_name,
                             proto::QueryResult& result) {
  const auto add_name = [&](const proto::MoveItem& item) {
    const auto& mappings = item.access().mappings();
    if (std::ranges::find(mappings, host_name, &proto::VolumeAccess::Mapping::host_name) !=
        mappings.end()) {
      result.add_moving_names(split_snapshot_name(item.name()).first);
    }
  };
  for (const proto::MoveExport& move : state.get_exports().get_exports()) {
    std::ranges::for_each(move.retained_items(), add_name);
  }
  for (const auto& [move_id, move] : state.get_imports().get_imports()) {
    std::ranges::for_each(move.images(), add_name, &proto::MoveImage::item);
  }
}

void add_move_paths(const PoolState& state, CredentialId credential_id, bool is_first_page,
                    proto::QueryResult& result) {
  const AccessControl& access = state.get_access();
  const proto::HostRecord* host = access.get_hosts().find_by_credential(credential_id);
  if (host == nullptr || !can_be_stock_host(*host)) return;
  std::map<std::string_view, const proto::MoveExport*> moves_by_name;
  for (const proto::MoveExport& move : state.get_exports().get_exports()) {
    if (move.state() != proto::MoveExport::COPYING) continue;
    for (const std::string& name : move.volume_names()) moves_by_name[name] = &move;
  }
  for (proto::VolumeInfo& volume : *result.mutable_volumes()) {
    if (const auto lun = access.find_lun(credential_id, volume.id())) volume.set_lun(*lun);
    const auto move = moves_by_name.find(split_snapshot_name(volume.name()).first);
    if (move == moves_by_name.end()) continue;
    volume.set_destination_pool_name(move->second->destination().pool_name());
  }
  // A volume that is activated between two pages is then in at least one of them.
  if (!is_first_page) return;
  for (const auto& [volume_id, standby] : access.get_standby_mappings(host->name())) {
    // The ID would let the host activate the import before the commit.
    (*result.add_standby_mappings() = standby).clear_move_id();
  }
}

}  // namespace pairstore
