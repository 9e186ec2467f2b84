#include "replication/remote_survey.h"

#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

const proto::ReplicaPlacement& get_placement(const RemoteReplication& answer) {
  return answer.result.replication().placement();
}

// The answers of the pools of a credential, judged by the newest membership record among them.
class RemoteSurvey {
 public:
  // answers is parallel to pools, and each has arrived or failed.
  RemoteSurvey(const std::vector<PoolLocator>& pools, const RemoteAnswers& answers)
      : pools_(pools), answers_(answers) {
    for (size_t index = 0; index < pools.size(); ++index) {
      if (!*answers[index]) continue;
      const proto::ReplicaPlacement& placement = get_placement(**answers[index]);
      if (!placement.pair_name().empty())
        pair_names_[pools[index].pair_index] = placement.pair_name();
      if (placement.membership_version() > membership_.membership_version())
        membership_ = placement;
    }
  }

  // Returns the pool that has the replication, or else the one in which to create it.
  [[nodiscard]] Result<RemoteReplication> choose_pool(bool had_replica) const {
    std::vector<const RemoteReplication*> candidates;
    for (size_t index = 0; index < pools_.size(); ++index) {
      const Result<RemoteReplication>& answer = *answers_[index];
      if (!answer && !is_removed(pools_[index])) return answer;
      if (answer && !is_removed(pools_[index])) candidates.push_back(&*answer);
    }
    if (candidates.empty())
      return make_unlisted_pair_error("has removed all pairs of the credential");
    const auto get_preference = [this](const RemoteReplication* answer) {
      return std::tuple(answer->get_state().has_membership(), get_refusal(*answer).empty(),
                        !answer->result.replication().snapshot_holder_name().empty(),
                        answer->result.free_bytes());
    };
    const RemoteReplication& chosen = **std::ranges::max_element(candidates, {}, get_preference);
    Status status = check_names(candidates, chosen);
    if (status && !chosen.get_state().has_membership()) {
      status = check_creation(candidates, chosen, had_replica);
    }
    return status ? Result<RemoteReplication>(chosen) : forward_error(status);
  }

 private:
  static std::unexpected<Error> make_unlisted_pair_error(std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it {}; run 'pairstore remote export' there for all of its pairs, and "
                      "'pairstore remote add' here",
                      reason);
  }

  static Status check_names(std::span<const RemoteReplication* const> candidates,
                            const RemoteReplication& chosen) {
    for (const RemoteReplication* other : candidates) {
      const proto::ReplicationQueryResult& result = other->result.replication();
      if (!result.conflict().empty()) {
        return make_error(ErrorCode::kAlreadyExists, "its pool {} {}; delete that there",
                          other->pool->get_name(), result.conflict());
      }
      if (other == &chosen || result.snapshot_holder_name().empty()) continue;
      return make_error(ErrorCode::kAlreadyExists,
                        "its pool {} has snapshots of a volume named '{}'; delete them there",
                        other->pool->get_name(), result.snapshot_holder_name());
    }
    return {};
  }

  [[nodiscard]] Status check_creation(std::span<const RemoteReplication* const> candidates,
                                      const RemoteReplication& chosen, bool had_replica) const {
    const auto get_pool_name = [](const PoolLocator& pool) { return pool.get_pool().name; };
    for (const RemoteReplication* answer : candidates) {
      for (const std::string& name : get_placement(*answer).move_destination_names()) {
        if (std::ranges::count(pools_, name, get_pool_name) > 0 || has_all_pairs()) continue;
        return make_unlisted_pair_error(fmt::format(
            "has moved a volume of the replica to its pool {}, which the credential lacks", name));
      }
    }
    if (had_replica && may_lack_pair()) {
      return make_unlisted_pair_error(
          "may have moved the replica to a pair that the credential lacks");
    }
    if (const std::string refusal = get_refusal(chosen); !refusal.empty()) {
      return make_unlisted_pair_error(
          fmt::format("takes no new replica in the credential's pools: {} {}",
                      chosen.pool->get_name(), refusal));
    }
    return {};
  }

  // Returns an empty string if the pool takes a new replica.
  [[nodiscard]] std::string get_refusal(const RemoteReplication& answer) const {
    const proto::ReplicaPlacement& placement = get_placement(answer);
    if (placement.pair_name().empty() || is_pair_active(membership_, placement.pair_name())) {
      return placement.refusal();
    }
    return kInactivePairRefusal;
  }

  [[nodiscard]] int count_named_members() const {
    return static_cast<int>(std::ranges::count_if(pair_names_, [this](const auto& entry) {
      return std::ranges::count(membership_.member_pair_names(), entry.second) > 0;
    }));
  }

  // True if a pool of each member pair has answered.
  [[nodiscard]] bool has_all_pairs() const {
    return membership_.membership_version() != 0 &&
           count_named_members() == membership_.member_pair_names_size();
  }

  // A pair of release 0.2.0 does not state its name, and counts as a member.
  [[nodiscard]] bool may_lack_pair() const {
    const auto unnamed_count = static_cast<int>(pools_.back().pair_index + 1 - pair_names_.size());
    return count_named_members() + unnamed_count < membership_.member_pair_names_size();
  }

  [[nodiscard]] bool is_removed(const PoolLocator& pool) const {
    const auto entry = pair_names_.find(pool.pair_index);
    if (entry == pair_names_.end()) return has_all_pairs();
    return membership_.membership_version() != 0 &&
           std::ranges::count(membership_.member_pair_names(), entry->second) == 0;
  }

  const std::vector<PoolLocator>& pools_;
  const RemoteAnswers& answers_;
  std::map<size_t, std::string> pair_names_;  // By index in the credential.
  proto::ReplicaPlacement membership_;
};

}  // namespace

Result<RemoteReplication> choose_remote_pool(const std::vector<PoolLocator>& pools,
                                             const RemoteAnswers& answers, bool had_replica) {
  return RemoteSurvey(pools, answers).choose_pool(had_replica);
}

}  // namespace pairstore
