#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include "config/topology.h"
#include "manager/catalog/request_records.h"
#include "manager/moves/snapshot_groups.h"
#include "manager/routes/lost_destination.h"
#include "manager/routes/move_contents.h"
#include "manager/routes/protection_queries.h"
#include "protocol/move_rules.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::MoveExport;

constexpr size_t kMaxMoveAttemptCount = 8;

struct LocatedMove {
  PoolLocator source;
  MoveExport state;
};

std::string format_move_id(const PoolLocator& source, uint64_t move_id) {
  return fmt::format("{:016x}-{}", move_id, source.get_pool().name);
}

Json describe_move(const PoolLocator& source, const MoveExport& move) {
  const proto::MoveProgress& progress = move.progress();
  return {{"id", format_move_id(source, move.move_id())},
          {"volumes", std::vector(move.volume_names().begin(), move.volume_names().end())},
          {"source", source.get_pool().name},
          {"destination", move.destination().pool_name()},
          {"state", absl::AsciiStrToLower(MoveExport::State_Name(move.state()))},
          {"prepared", move.is_prepared()},
          {"round", move.round()},
          {"copied_bytes", progress.copied_bytes()},
          {"total_bytes", progress.total_bytes()},
          {"write_limit_bytes_per_second", progress.write_bytes_per_second()},
          {"awaited_hosts",
           std::vector(progress.awaited_host_names().begin(), progress.awaited_host_names().end())},
          {"cutover_ms", static_cast<double>(progress.cutover_microseconds()) / 1000},
          {"cancel_reason", move.cancel_reason()}};
}

Result<LocatedMove> fetch_move(Manager& manager, const PoolLocator& source, uint64_t move_id,
                               Duration timeout) {
  const auto listing =
      manager.pools.query_moves({source}, make_list_moves_query(move_id), timeout).front();
  if (!listing) return forward_error(listing);
  if (!listing->exports().empty()) return LocatedMove{source, listing->exports(0)};
  return make_error(ErrorCode::kNotFound, "pool {} has no move {:016x}", source.get_pool().name,
                    move_id);
}

// id is from format_move_id(). The result has no destination.
Result<Move> parse_move_id(Manager& manager, const std::string& id) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(id, absl::MaxSplits('-', 1));
  const Result<PoolLocator> source = find_pool(manager.cluster_file.load_config(), parts.second);
  uint64_t move_id = 0;
  if (!source || !absl::SimpleHexAtoi(parts.first, &move_id) || move_id == 0) {
    return make_error(ErrorCode::kNotFound, "there is no move '{}'; see GET /v1/moves", id);
  }
  return Move{.source = *source, .id = move_id};
}

Result<LocatedMove> fetch_requested_move(Manager& manager, const ApiRequest& request) {
  const Result<Move> move = parse_move_id(manager, request.parameters.at("id"));
  return move ? fetch_move(manager, move->source, move->id, request.timeout) : forward_error(move);
}

// Returns the ID that every attempt of the request gives its move, so that source begins it once.
Result<uint64_t> reserve_move_id(Manager& manager, const ApiRequest& request,
                                 const PoolLocator& source) {
  Transaction reservation;
  add_request_effect(reservation, request.id,
                     format_move_id(source, std::stoull(generate_random_hex(8), nullptr, 16) | 1U));
  const Result<bool> is_committed = manager.store->commit_transaction(reservation);
  const auto id =
      is_committed ? read_request_effect(*manager.store, request.id) : forward_error(is_committed);
  if (!id) return forward_error(id);
  if (id->empty()) return make_error(ErrorCode::kUnavailable, "etcd was restored; retry");
  const Result<Move> move = parse_move_id(manager, *id);
  if (!move) return forward_error(move);
  if (move->source.get_pool().name == source.get_pool().name) return move->id;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the volumes have left pool {} since the first attempt of this request",
                    move->source.get_pool().name);
}

// Reads the source's generation before it checks that the request has no response. An attempt that
// fences the source therefore knows that no earlier one can still begin the move.
Result<Move> begin_requested_move(Manager& manager, const ApiRequest& request,
                                  MoveRequest parameters) {
  for (size_t count = 0; count < kMaxMoveAttemptCount; ++count) {
    const auto family = manager.pools.query_family(
        parameters.source, parameters.volume_names.front(), request.timeout);
    const auto move_id =
        family ? reserve_move_id(manager, request, parameters.source) : forward_error(family);
    if (!move_id) return forward_error(move_id);
    parameters.id = *move_id;
    parameters.catalog_generation = family->catalog_generation();
    Result<Move> move = manager.pools.run_task<Move>(
        [&](Runtime& runtime) { return begin_move(runtime, parameters); });
    if (move || move.error().code != ErrorCode::kStaleRequest) return move;
  }
  return make_error(ErrorCode::kUnavailable, "other requests keep fencing pool {}; retry later",
                    parameters.source.get_pool().name);
}

// Fences the attempts that have reserved id, and returns the move if one of them has begun it.
Result<LocatedMove> resolve_reserved_move(Manager& manager, const std::string& id,
                                          Duration timeout) {
  const Result<Move> move = parse_move_id(manager, id);
  const Status fenced =
      move ? manager.catalog.fence_pool(move->source, timeout) : forward_error(move);
  return fenced ? fetch_move(manager, move->source, move->id, timeout) : forward_error(fenced);
}

// A move counts as finished only once its destination no longer depends on its source.
Json describe_requested_move(Manager& manager, LocatedMove move) {
  if (move.state.state() == MoveExport::FINISHED &&
      manager.moves.is_running(move.state.move_id())) {
    move.state.set_state(MoveExport::COMMITTED);
  }
  return describe_move(move.source, move.state);
}

Result<ApiResponse> make_move_response(Manager& manager, const Result<LocatedMove>& move) {
  if (!move) return forward_error(move);
  return make_json_response(describe_requested_move(manager, *move));
}

// The pool itself refuses the name of a deleted volume that it lacks.
Result<PoolLocator> locate_source(Manager& manager, std::vector<std::string> names,
                                  const std::string& pair_name, Duration timeout) {
  const std::optional<Uuid> uuid = names.empty() ? std::nullopt : parse_transit_name(names.front());
  std::erase_if(names,
                [](const std::string& name) { return parse_transit_name(name).has_value(); });
  if (!names.empty() || !uuid) return locate_common_pool(manager, names, timeout);
  const Result<LocatedVolume> deleted = fetch_deleted_volume(manager, *uuid, timeout, pair_name);
  return deleted ? Result<PoolLocator>(deleted->pool) : forward_error(deleted);
}

uint64_t estimate_required_bytes(const proto::QueryResult& contents, const NameSet& volume_names) {
  uint64_t required_bytes = 0;
  for (const proto::VolumeInfo& volume : contents.volumes()) {
    if (!volume_names.contains(split_snapshot_name(volume.name()).first)) continue;
    required_bytes += estimate_moved_bytes(volume);
  }
  return required_bytes;
}

// Prefers the destination of a move of the first volume, so that a repeated request finds that
// move.
Result<PoolLocator> choose_destination(Manager& manager, const MoveRequest& move,
                                       const std::string& target_name, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  auto pools =
      membership ? list_candidate_pools(*membership, target_name) : forward_error(membership);
  if (!pools) return forward_error(pools);
  if (target_name.empty()) {
    std::erase_if(*pools, [&move](const PoolLocator& pool) {
      return pool.get_pair().name == move.source.get_pair().name;
    });
  }
  if (pools->empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no other pair is active; use `pairstore pair add`");
  }
  const auto listing =
      manager.pools.query_moves({move.source}, make_list_moves_query(), timeout).front();
  if (!listing) return forward_error(listing);
  std::string expected_pool_name = move.source.get_pool().name;
  for (const MoveExport& other : listing->exports()) {
    if (other.state() == MoveExport::COPYING &&
        absl::c_linear_search(other.volume_names(), move.volume_names.front())) {
      expected_pool_name = other.destination().pool_name();
    }
  }
  for (const PoolLocator& pool : *pools) {
    if (pool.get_pool().name == expected_pool_name) return pool;
  }
  const NameSet names(move.volume_names.begin(), move.volume_names.end());
  const auto contents =
      names.size() == 1 && !parse_transit_name(*names.begin())
          ? manager.pools.query_pool(move.source, make_family_selector(*names.begin()), timeout)
          : query_movable_contents(manager, move.source, timeout);
  if (!contents) return forward_error(contents);
  const proto::VolumeInfo* volume = find_volume_info(*contents, move.volume_names.front());
  return manager.placer.choose_pool(
      manager.placer.select_pools_with_space(*pools, estimate_required_bytes(*contents, names)),
      volume == nullptr ? 0 : volume->size_bytes());
}

// Adds the deleted volumes that would otherwise lose their group, schedules or snapshots, and the
// snapshots of those.
Status extend_to_deleted_volumes(Manager& manager, Duration timeout, MoveRequest& move) {
  const auto deleted =
      manager.pools.query_pool(move.source, std::string(kDeletedVolumeSelector), timeout);
  if (!deleted) return forward_error(deleted);
  if (deleted->volumes().empty()) return {};
  const auto contents = query_movable_contents(manager, move.source, timeout);
  if (!contents) return forward_error(contents);
  const NameSet requested_names(move.volume_names.begin(), move.volume_names.end());
  const NameSet related_names =
      add_group_members(*contents, requested_names, GroupScope::kRecorded);
  NameSet added_names;
  NameSet snapshot_only_names;
  for (const proto::VolumeInfo& info : contents->volumes()) {
    if (is_snapshot_name(info.name()))
      snapshot_only_names.insert(split_snapshot_name(info.name()).first);
  }
  for (const proto::VolumeInfo& info : contents->volumes()) snapshot_only_names.erase(info.name());
  for (const proto::VolumeInfo& info : contents->volumes()) {
    if (!info.protection().has_deletion() || !related_names.contains(info.name())) continue;
    added_names.insert(info.name());
    const std::string& former_name = info.protection().deletion().item().name();
    if (snapshot_only_names.contains(former_name)) added_names.insert(former_name);
  }
  std::ranges::set_difference(added_names, requested_names, std::back_inserter(move.volume_names));
  return {};
}

// Adds the volumes that the request's member "with_group" selects.
Status extend_to_groups(Manager& manager, const std::string& scope_name, Duration timeout,
                        MoveRequest& move) {
  if (scope_name.empty()) return extend_to_deleted_volumes(manager, timeout, move);
  if (scope_name != "recorded" && scope_name != "possible") {
    return make_error(ErrorCode::kInvalidArgument,
                      "with_group is '{}'; use 'recorded' or 'possible'", scope_name);
  }
  const auto contents = query_movable_contents(manager, move.source, timeout);
  if (!contents) return forward_error(contents);
  const NameSet names = add_group_members(
      *contents, {move.volume_names.begin(), move.volume_names.end()},
      scope_name == "recorded" ? GroupScope::kRecorded : GroupScope::kRecordedOrPossible);
  move.volume_names.assign(names.begin(), names.end());
  return {};
}

Result<ApiResponse> create_move(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  MoveRequest parameters{
      .volume_names = body.read_strings("volumes"),
      .max_bytes_per_second = body.read_count("max_bytes_per_second").value_or(0),
      .ignores_host_paths = body.read_boolean("ignore_host_paths").value_or(false)};
  const std::string target_name = body.read_string("to");
  const std::string source_pair_name = body.read_string("from");
  const std::string scope_name = body.read_string("with_group");
  if (const Status status = body.check_keys({"volumes"}); !status) return forward_error(status);
  const Result<std::string> earlier_id = read_request_effect(*manager.store, request.id);
  if (!earlier_id) return forward_error(earlier_id);
  if (!earlier_id->empty()) {
    const Result<LocatedMove> earlier =
        resolve_reserved_move(manager, *earlier_id, request.timeout);
    if (earlier || earlier.error().code != ErrorCode::kNotFound)
      return make_move_response(manager, earlier);
  }
  const auto source =
      locate_source(manager, parameters.volume_names, source_pair_name, request.timeout);
  if (!source) return forward_error(source);
  if (!source_pair_name.empty() && source->get_pair().name != source_pair_name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name '{}' refers to a volume of pool {}, which is not in {}; it has "
                      "moved, or two pools have the name; see `pairstore volume list`",
                      parameters.volume_names.front(), source->get_pool().name, source_pair_name);
  }
  parameters.source = *source;
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  // A drain names the deleted volumes itself.
  const bool is_drain = !source_pair_name.empty() && scope_name.empty() &&
                        membership->get_state(source_pair_name) == PairState::kDraining;
  const Status extension =
      is_drain ? Status() : extend_to_groups(manager, scope_name, request.timeout, parameters);
  if (!extension) return forward_error(extension);
  const auto destination = choose_destination(manager, parameters, target_name, request.timeout);
  if (!destination) return forward_error(destination);
  parameters.destination = *destination;
  // Reports an offline destination now, instead of leaving the move to wait for it.
  const auto family =
      manager.pools.query_pool(*destination, parameters.volume_names.front(), request.timeout);
  const Result<Move> move =
      family ? begin_requested_move(manager, request, parameters) : forward_error(family);
  if (!move) return forward_error(move);
  manager.moves.start_move(*move);
  const Result<LocatedMove> started = fetch_move(manager, *source, move->id, request.timeout);
  if (!started) return forward_error(started);
  Json description = describe_requested_move(manager, *started);
  if (!move->warning.empty()) description["warning"] = move->warning;
  return make_json_response(description);
}

Result<ApiResponse> list_moves(Manager& manager, const ApiRequest& request) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto listings = manager.pools.query_moves(pools, make_list_moves_query(), request.timeout);
  Json response{{"moves", Json::array()}, {"errors", Json::array()}};
  if (const Status status = membership->check_pairs_are_configured(); !status) {
    response["errors"].push_back(status.error().message);
  }
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!listings[index]) {
      response["errors"].push_back(listings[index].error().message);
      continue;
    }
    for (const MoveExport& move : listings[index]->exports()) {
      response["moves"].push_back(describe_move(pools[index], move));
    }
  }
  return make_json_response(response);
}

Result<ApiResponse> show_move(Manager& manager, const ApiRequest& request) {
  return make_move_response(manager, fetch_requested_move(manager, request));
}

Result<ApiResponse> delete_move(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const bool accepts_data_loss = body.read_boolean("accept_data_loss").value_or(false);
  const bool is_destination_stopped = body.read_boolean("destination_stopped").value_or(false);
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  const Result<LocatedMove> found = fetch_requested_move(manager, request);
  if (!found) return forward_error(found);
  if (accepts_data_loss && is_in_cutover(found->state)) {
    const Status status = abandon_destination(manager, found->source, found->state,
                                              is_destination_stopped, request.timeout);
    if (!status) return forward_error(status);
  }
  // After a revert, the cancellation fails only if the move had finished first.
  const Move move{.source = found->source, .id = found->state.move_id()};
  return make_status_response(manager.pools.run_task<void>(
      [&](Runtime& runtime) { return cancel_move(runtime, move, kOperatorCancelReason); }));
}

Result<ApiResponse> drain_pair(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const auto pools = find_pair_pools(manager.cluster_file.load_config(), name);
  Status status = pools ? manager.catalog.index_pairs(request.timeout) : forward_error(pools);
  if (!status) return forward_error(status);
  status = manager.catalog.update_membership(
      [&name](Membership& membership) -> Status {
        if (std::exchange(membership.states[name], PairState::kDraining) == PairState::kUnused) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "{} is unused; see `pairstore pair list`", name);
        }
        if (!membership.list_member_pools(PairState::kActive).empty()) return {};
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} is the last active pair; add another with `pairstore pair add`",
                          name);
      },
      request.id);
  if (status) status = confirm_membership(manager, request);
  Json groups = Json::array();
  Json recorded_groups = Json::array();
  for (const PoolLocator& pool : *pools) {
    if (status) status = manager.catalog.fence_pool(pool, request.timeout);
    const auto contents =
        status ? query_movable_contents(manager, pool, request.timeout) : forward_error(status);
    if (!contents) return forward_error(contents);
    absl::c_move(group_volumes(*contents, GroupScope::kRecordedOrPossible),
                 std::back_inserter(groups));
    absl::c_move(group_volumes(*contents, GroupScope::kRecorded),
                 std::back_inserter(recorded_groups));
  }
  return make_json_response(
      {{"pair", name}, {"volume_groups", groups}, {"recorded_groups", recorded_groups}});
}

}  // namespace

std::vector<Route> list_move_routes() {
  return {
      {"GET", "/v1/moves", Role::kReadOnly, list_moves},
      {"POST", "/v1/moves", Role::kOperator, create_move},
      {"GET", "/v1/moves/{id}", Role::kReadOnly, show_move},
      {.method = "DELETE",
       .path = "/v1/moves/{id}",
       .required_role = Role::kOperator,
       .handle = delete_move,
       .endangers_locked_data =
           [](const ApiRequest& request) { return is_option_set(request, "accept_data_loss"); }},
      {"POST", "/v1/pairs/{name}/drain", Role::kAdministrator, refuse_options<drain_pair>}};
}

}  // namespace pairstore
