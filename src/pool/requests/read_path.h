#pragma once

#include "base/task_set.h"
#include "pool/encryption/block_cipher.h"
#include "pool/moves/export_tracker.h"
#include "pool/protection/pool_clock.h"
#include "pool/replication.h"
#include "pool/requests/admission_result.h"
#include "pool/requests/read_distributor.h"
#include "pool/requests/reply_queue.h"
#include "pool/space/space_reporter.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Answers the requests that change nothing. Each sees the pool as it is when the request starts.
class ReadPath {
 public:
  struct Dependencies {
    Clock& clock;
    Epoch epoch;
    std::optional<PoolKey> key;
    PoolState& state;
    Store& store;
    ReplyQueue& replies;
    const SpaceReporter& space;
    const Replication& replication;
    const ExportTracker& exports;
    Callback<> on_journal_space;  // See ReadDistributor::Dependencies.
  };

  // Destroy it after the store has been closed.
  explicit ReadPath(Dependencies dependencies);

  // For kRead, kMapAllocation and kQuery.
  AdmissionResult execute_request(const RequestContext& context, ByteSpan payload) {
    if (context.request.opcode == HostOpcode::kQuery) {
      handle_query(context, payload);
    } else if (context.request.opcode == HostOpcode::kRead) {
      handle_read(context, /*may_use_threads=*/true);
    } else {
      handle_map_allocation(context);
    }
    return AdmissionResult::kAdmitted;
  }
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const {
    return store_.get_volume_used_bytes(volume_id);
  }
  void handle_replication_progress() {
    if (distributor_) distributor_->handle_replication_progress();
  }

 private:
  void handle_read(const RequestContext& context, bool may_use_threads);
  // Unlike a thread, the loop can wait for a repair of the journal.
  void read_on_loop(const RequestContext& context, VolumeId lineage_id);
  // Starts a read again that has failed with kUnavailable. It can then see later records.
  void repeat_read(const RequestContext& context) {
    handle_read(context, /*may_use_threads=*/false);
  }
  void handle_map_allocation(const RequestContext& context);
  void handle_query(const RequestContext& context, ByteSpan payload);
  // Returns the request's volume if its session, mapping and range are valid.
  [[nodiscard]] Result<const Volume*> check_read(const RequestContext& context) const;
  void refuse_read(const RequestContext& context, const Error& error);
  [[nodiscard]] proto::VolumeInfo describe_volume(const Volume& volume,
                                                  CredentialId credential_id) const;
  void add_active_writers(Duration period, proto::QueryResult& result) const;
  Task<> send_allocation_map(RequestContext context);

  PoolState& state_;
  PoolClock pool_clock_;
  Store& store_;
  BlockCipher cipher_;
  ReplyQueue& replies_;
  const SpaceReporter& space_;
  const Replication& replication_;
  const ExportTracker& exports_;
  std::optional<ReadDistributor> distributor_;  // If the store has readers.
  TaskSet map_tasks_;
};

}  // namespace pairstore
