#include "replication/sender_set.h"

#include "replication/remote_site.h"

namespace pairstore {
namespace {

constexpr size_t kCoresPerLane = 4;
constexpr size_t kMaxLaneCount = 4;

}  // namespace

SenderSet::SenderSet(Runtime& runtime, const PoolLocator& pool, size_t core_count)
    : runtime_(runtime),
      pool_(pool),
      cleanup_timer_(runtime, std::chrono::seconds(10), [this] { close_unused_connections(); }) {
  // One lane would only move the work to another thread.
  const size_t lane_count = std::min(core_count / kCoresPerLane, kMaxLaneCount);
  while (lane_count > 1 && lane_threads_.size() < lane_count) {
    auto thread = runtime.start_worker();
    if (!thread) break;  // Copies are then slower.
    (*thread)->set_name("copier");
    lane_threads_.push_back(std::move(*thread));
  }
}

void SenderSet::assign_replications(const SenderAssignments& assignments) {
  std::erase_if(senders_, [&](const auto& entry) { return !assignments.contains(entry.first); });
  for (const auto& [name, assignment] : assignments) {
    RunningSender& running = senders_[name];
    if (running.sender && running.assignment == assignment) continue;
    running.assignment = assignment;
    running.sender.reset();
    running.sender = std::make_unique<ReplicationSender>(ReplicationSender::Dependencies{
        .runtime = runtime_,
        .name = name,
        .get_local_client = std::bind_front(&SenderSet::get_local_client, this),
        .remote_cluster = open_remote_cluster(assignment),
        .sent_bytes = running.sent_bytes});
  }
  close_unused_connections();
}

std::shared_ptr<PoolClient> SenderSet::get_local_client() {
  if (!local_client_ || local_client_->get_statistics().has_failed) {
    // A comparison waits for a checkpoint, however long that takes.
    local_client_ = create_pool_client(runtime_, pool_, {.is_logging_enabled = false});
  }
  return local_client_;
}

Result<std::shared_ptr<RemoteCluster>> SenderSet::open_remote_cluster(
    const SenderAssignment& assignment) {
  if (const auto entry = remote_clusters_.find(assignment.remote_record);
      entry != remote_clusters_.end()) {
    return entry->second;
  }
  proto::RemoteSite site;
  site.ParseFromString(assignment.remote_record);
  Result<ClusterConfig> config = make_remote_config(pool_.cluster->secret, site);
  if (!config) {
    return make_error(ErrorCode::kNotFound,
                      "this cluster has no credential for remote '{0}'; run 'pairstore remote "
                      "export' there, and 'pairstore remote add {0} --file FILE' here",
                      assignment.remote_name);
  }
  return remote_clusters_[assignment.remote_record] = std::make_shared<RemoteCluster>(
             runtime_, SendingPool{pool_, lane_threads_}, std::move(*config));
}

void SenderSet::close_unused_connections() {
  std::erase_if(remote_clusters_, [](const auto& entry) { return entry.second.use_count() == 1; });
  for (const auto& [record, cluster] : remote_clusters_) cluster->close_unused_pools();
}

}  // namespace pairstore
