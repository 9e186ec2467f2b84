#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <string>

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/host.pb.h"
#include "protocol/writer_identity.h"
#include "runtime/runtime.h"

namespace pairstore {

struct DispatcherGroup;

// Identifies the writes and zeroes that cancel_writes() cancels together. Null for none.
using RequesterId = const void*;
using RequesterIdSet = absl::flat_hash_set<RequesterId>;

struct PoolClientOptions {
  // Stable across restarts of this client. If it is not empty, the client fences every earlier
  // incarnation with the same name before it sends its first read, write or command.
  std::string instance_name;
  // The machine, boot and gateway that write. The pool adds the host.
  std::optional<WriterIdentity> identity;
  // A pool below feature level 3 gets these instead of identity, and instead of instance_name
  // unless the first is empty. See protocol/writer_name.h.
  std::string released_instance_name;
  std::string origin;
  // Without a timeout a request waits until the pool answers it. A write that fails with kTimeout
  // has an unknown outcome, but is never applied after a write that is submitted after the failure.
  std::optional<Duration> request_timeout;
  // Whether close_session() leaves the writer claims with the host. Not with an instance_name.
  bool keeps_claims = false;
  // Whether requests that exceed their volume's limit wait in this client. Otherwise they wait in
  // the controller, as those of release 0.1.0 do, and can delay this client's other volumes.
  bool accepts_deferral = true;
  // Whether to log stalls, relaying and permanent failures.
  bool is_logging_enabled = true;
  // Set by a client that follows a moved volume here. A session with instance_name and a higher ID
  // is of a newer incarnation, which has attached the volume since the move, and fences this one.
  ClientId last_older_client_id = 0;
  // Optional, and shared by the clients of one process in different pools. The order after kTimeout
  // then holds across them, and kFenced from one pool fails them all.
  std::shared_ptr<DispatcherGroup> group;
};

struct PoolClientStatistics {
  ClientId client_id = 0;     // Of the current session.
  Epoch epoch = 0;            // The highest that an owner has announced.
  uint64_t resend_count = 0;  // Transmissions of a request ID after its first.
  bool is_relayed = false;    // The owner is reached through its partner.
  bool is_pool_offline = false;
  bool has_failed = false;  // Permanently.
};

// The failover client of one pool. It stays connected to both controllers and resends unanswered
// requests to each new owner, so a takeover is a delay and each write is applied once.
//
// Not thread-safe. Concurrent requests are applied in any order. kFenced, kDataLoss and a refused
// handshake are permanent: every later request fails with the same error. Destroying the client
// drops the callbacks of unfinished requests. It must outlive the tasks that it returns.
class PoolClient {
 public:
  virtual ~PoolClient() = default;

  // offset and the length are multiples of kSectorSize, and the length is positive. The buffer must
  // stay valid, and data unchanged, until on_complete runs. on_complete runs from the event loop,
  // never inside the call. It may submit requests, but must not destroy the client. A request above
  // kMaxTransferSize (kMaxZeroSize for zero) is split at block boundaries and is not atomic. The
  // caller bounds the number of unfinished requests. A read that is not split fills destination
  // just before its on_complete, so such reads of one thread may share a destination.
  virtual void read(VolumeId volume_id, uint64_t offset, MutableByteSpan destination,
                    Callback<Status> on_complete) = 0;
  virtual void write(VolumeId volume_id, uint64_t offset, ByteSpan data,
                     Callback<Status> on_complete) = 0;
  virtual void zero(VolumeId volume_id, uint64_t offset, uint64_t length,
                    Callback<Status> on_complete) = 0;
  // Sends nothing more for the volume's unfinished reads, writes and zeroes. Each then fails with
  // kCancelled, may have been applied in part, and is not applied after its on_complete.
  virtual void cancel_requests(VolumeId /*volume_id*/) {}
  // write(), or zero() if data is empty, on behalf of requester_id.
  virtual void write_for_requester(RequesterId /*requester_id*/, VolumeId volume_id,
                                   uint64_t offset, uint64_t length, ByteSpan data,
                                   Callback<Status> on_complete) {
    if (data.empty()) {
      zero(volume_id, offset, length, std::move(on_complete));
    } else {
      write(volume_id, offset, data, std::move(on_complete));
    }
  }
  // write_for_requester() for a part of a larger write, whose request_timeout ends at deadline.
  virtual void write_until(TimePoint /*deadline*/, RequesterId requester_id, VolumeId volume_id,
                           uint64_t offset, uint64_t length, ByteSpan data,
                           Callback<Status> on_complete) {
    write_for_requester(requester_id, volume_id, offset, length, data, std::move(on_complete));
  }
  // Like cancel_requests(), for the writes and zeroes of requester_ids.
  virtual void cancel_writes(const RequesterIdSet& /*requester_ids*/) {}
  // on_resumption runs when the writes of this client continue after a suspension, an expiry or a
  // move, before any is issued. Another client may have written until then, so it must cancel the
  // writes that their requesters no longer await. A later attach suspends the remaining ones again.
  virtual void add_resumption_handler(Callback<> /*on_resumption*/) {}

  // Reports which blocks of a range hold data. length is at most kMaxMapSize.
  virtual void map_allocation(VolumeId volume_id, uint64_t offset, uint64_t length,
                              Callback<Result<proto::AllocationMap>> on_complete) = 0;

  // A coroutine that has awaited one of these tasks may destroy the client.
  virtual Task<Status> execute_command(proto::Command command) = 0;
  // A command that fails with kTimeout is not sent again, but may have been applied.
  virtual Task<Status> execute_timed_command(proto::Command command,
                                             std::optional<Duration> /*timeout*/) {
    return execute_command(std::move(command));
  }
  // Takes the volume's writer claim, which the first write would otherwise do. is_forced fences the
  // claim's holder. Once this has succeeded, no unanswered write of a dead client that had attached
  // the volume is applied, nor one that a running client has cancelled.
  Task<Status> attach_volume(VolumeId volume_id, bool is_forced);
  // An empty volume_name selects every volume. Opens no session, and so fences nothing.
  Task<Result<proto::QueryResult>> query_volumes(std::string volume_name) {
    proto::Query query;
    query.set_volume_name(std::move(volume_name));
    return execute_query(std::move(query));
  }
  // Merges the pages from query.first_name on. Once it has query.max_count volumes, it stops and
  // sets next_name.
  virtual Task<Result<proto::QueryResult>> execute_query(proto::Query query) = 0;
  virtual Task<Result<proto::MoveQueryResult>> query_move(proto::MoveQuery query) = 0;
  // Optional: the first request that needs a session opens it.
  virtual Task<Status> open_session() = 0;
  // Optional, before close_session(). Joins the claim of a volume that has moved, so that the
  // closure releases it.
  virtual Task<> follow_claim(Duration /*timeout*/) { co_return; }
  // Waits for unfinished requests and then frees the session and its writer claims, within timeout
  // in total. Requests that are still unfinished, and later ones, fail with kCancelled.
  virtual Task<Status> close_session(Duration timeout) = 0;

  // Returns null unless this client has failed permanently, other than by a fence or a close. The
  // result is the same process to the pool, so it is subject to the same fences. It uses
  // last_older_client_id only if the pool has been replaced. This client must outlive it.
  virtual std::unique_ptr<PoolClient> create_successor(ClientId /*last_older_client_id*/) {
    return nullptr;
  }

  [[nodiscard]] virtual PoolClientStatistics get_statistics() const = 0;
};

// Starts connecting and returns at once.
std::unique_ptr<PoolClient> create_pool_client(Runtime& runtime, const PoolLocator& pool,
                                               PoolClientOptions options = {});

}  // namespace pairstore
