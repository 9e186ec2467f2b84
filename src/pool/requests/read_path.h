#pragma once

#include "base/task_set.h"
#include "pool/encryption/block_cipher.h"
#include "pool/replication.h"
#include "pool/requests/admission_result.h"
#include "pool/requests/reply_queue.h"
#include "pool/requests/retry_guard.h"
#include "pool/space/space_reporter.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Answers the requests that change nothing. Each sees the pool as it is when the request starts.
class ReadPath {
 public:
  ReadPath(std::string pool_name, PoolState& state, Store& store, const BlockCipher& cipher,
           ReplyQueue& replies, const SpaceReporter& space, const Replication& replication,
           RetryGuard& retries)
      : pool_name_(std::move(pool_name)),
        state_(state),
        store_(store),
        ciphers_(cipher.create_copies(1 + store.get_reader_count())),
        replies_(replies),
        space_(space),
        replication_(replication),
        retries_(retries) {}

  // For kRead, kMapAllocation and kQuery.
  AdmissionResult execute_request(const RequestContext& context, ByteSpan payload) {
    if (context.request.opcode == HostOpcode::kQuery) {
      handle_query(context, payload);
    } else if (!retries_.try_record_read(context.request)) {
      return AdmissionResult::kFlowMustWait;
    } else if (context.request.opcode == HostOpcode::kRead) {
      handle_read(context);
    } else {
      handle_map_allocation(context);
    }
    return AdmissionResult::kAdmitted;
  }
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const {
    return store_.get_volume_used_bytes(volume_id);
  }

 private:
  void handle_read(const RequestContext& context);
  void handle_map_allocation(const RequestContext& context);
  void handle_query(const RequestContext& context, ByteSpan payload);
  // Returns the request's volume if its session, mapping and range are valid.
  [[nodiscard]] Result<const Volume*> check_read(const RequestContext& context) const;
  void refuse_read(const RequestContext& context, const Error& error);
  [[nodiscard]] proto::VolumeInfo describe_volume(const Volume& volume,
                                                  CredentialId credential_id) const;
  void add_active_writers(Duration period, proto::QueryResult& result) const;
  Task<> send_allocation_map(RequestContext context);

  std::string pool_name_;
  PoolState& state_;
  Store& store_;
  std::vector<BlockCipher> ciphers_;  // See SectorRead::ciphers.
  ReplyQueue& replies_;
  const SpaceReporter& space_;
  const Replication& replication_;
  RetryGuard& retries_;
  TaskSet map_tasks_;
};

}  // namespace pairstore
