#pragma once

#include "host/client/pool_client.h"
#include "protocol/feature_level.h"
#include "protocol/move_rules.h"

namespace pairstore {

// A mover's client of one pool, which stamps each message with the move ID and the round.
class MoveEndpoint {
 public:
  // Outlasts a takeover and a full journal.
  static constexpr Duration kRequestTimeout = std::chrono::seconds(15);

  MoveEndpoint(Runtime& runtime, const PoolLocator& pool, uint64_t move_id,
               Duration request_timeout = kRequestTimeout)
      : clock_(runtime),
        client_(create_pool_client(
            runtime, pool, {.request_timeout = request_timeout, .is_logging_enabled = false})),
        move_id_(move_id) {}

  [[nodiscard]] PoolClient& get_client() const { return *client_; }
  void set_round(uint64_t round) { round_ = round; }
  // Selects the highest protocol version that a pool at that level stores.
  void set_feature_level(FeatureLevel level) {
    protocol_version_ = supports_feature(level, Feature::kSafeReverts) ? kMoveProtocolVersion
                                                                       : kLiveCopyProtocolVersion;
    serves_stock_hosts_ = supports_feature(level, Feature::kStandbyMappings);
  }
  [[nodiscard]] bool serves_stock_hosts() const { return serves_stock_hosts_; }

  Task<Status> execute_command(proto::MoveCommand move_command,
                               std::optional<uint64_t> catalog_generation = std::nullopt) {
    move_command.set_move_id(move_id_);
    move_command.set_round(round_);
    move_command.set_protocol_version(protocol_version_);
    move_command.set_serves_stock_hosts(serves_stock_hosts_ && (move_command.has_begin_export() ||
                                                                move_command.has_start_round() ||
                                                                move_command.has_commit_export()));
    proto::Command command;
    *command.mutable_move() = std::move(move_command);
    if (catalog_generation) command.set_expected_catalog_generation(*catalog_generation);
    return client_->execute_command(std::move(command));
  }

  Task<Result<proto::MoveQueryResult>> send_query(proto::MoveQuery query) {
    query.set_move_id(move_id_);
    query.set_round(round_);
    return client_->query_move(std::move(query));
  }

  // Returns the pool's records of the move, once no rollback can undo them or anything that this
  // endpoint has seen before.
  Task<Result<proto::MoveQueryResult>> read_checkpointed_state();

  // A session that cannot be closed expires.
  Task<> close_session() { std::ignore = co_await client_->close_session(std::chrono::seconds(1)); }

 private:
  Clock& clock_;
  std::unique_ptr<PoolClient> client_;
  uint64_t move_id_;
  uint64_t round_ = 0;
  uint32_t protocol_version_ = kLiveCopyProtocolVersion;
  bool serves_stock_hosts_ = false;
};

}  // namespace pairstore
