#pragma once

#include "host/client/pool_client_set.h"
#include "manager/moves/copy_dispatcher.h"
#include "manager/moves/move_endpoint.h"
#include "manager/moves/snapshot_groups.h"
#include "manager/moves/volume_move.h"
#include "protocol/feature_level.h"

namespace pairstore {

// Compares the bytes of two consecutive passes or rounds.
constexpr bool is_converging(uint64_t previous_bytes, uint64_t bytes) {
  return bytes <= previous_bytes / 4 * 3;
}

// What the steps of one run_move() share.
struct MoveContext {
  static constexpr uint64_t kMinWriteRate = 64 * kKiB;  // In bytes per second.

  MoveContext(Runtime& runtime, Move running_move)
      : clock(runtime),
        move(std::move(running_move)),
        source(runtime, move.source, move.id),
        destination(runtime, move.destination, move.id),
        copier(runtime, source, make_pool_location(move.destination), progress) {}

  // Also renews the limit on the hosts' writes, and shows that this mover is alive.
  Task<Result<proto::MoveQueryResult>> report_progress() {
    proto::MoveQuery query;
    *query.mutable_report_progress() = progress;
    return source.send_query(query);
  }

  // Limits the hosts to half of the rate at which the mover has just copied, from the next report.
  void slow_hosts(uint64_t copied_bytes, Duration duration) {
    const double rate = static_cast<double>(copied_bytes) / to_seconds(duration + Duration(1));
    progress.set_write_bytes_per_second(std::max(static_cast<uint64_t>(rate / 2), kMinWriteRate));
  }
  // Halves that limit, which is then at most max_bytes_per_second.
  void lower_write_limit(uint64_t max_bytes_per_second) {
    const uint64_t rate = progress.write_bytes_per_second();
    progress.set_write_bytes_per_second(std::clamp(rate == 0 ? max_bytes_per_second : rate / 2,
                                                   kMinWriteRate, max_bytes_per_second));
  }

  Task<> close_sessions() {
    const Task<> source_closure = source.close_session();
    co_await destination.close_session();
    co_await source_closure;
  }

  Clock& clock;
  Move move;
  NameSet volume_names;
  bool ignores_host_paths = false;  // See MoveExport.
  FeatureLevel source_level = kFirstFeatureLevel;
  FeatureLevel destination_level = kFirstFeatureLevel;
  MoveEndpoint source;
  MoveEndpoint destination;
  proto::MoveProgress progress;
  CopyDispatcher copier;
};

}  // namespace pairstore
