#pragma once

#include "host/client/move_history.h"
#include "host/client/pool_client_set.h"

namespace pairstore {

// An idle host follows a move within this time, after which the source pair can be removed.
inline constexpr Duration kLocationCheckInterval = std::chrono::seconds(5);

// What a client compares with the volume that it finds in a move's destination.
struct ExpectedVolume {
  std::string name;  // If it is empty, nothing is compared.
  proto::VolumeIdentity identity;
  std::shared_ptr<MoveHistory> move_history = nullptr;  // Optional.
};

// Unlike a pool's client, it stays valid after a data loss.
struct VolumeAddress {
  std::string pool_name;
  VolumeId volume_id = 0;

  bool operator==(const VolumeAddress&) const = default;
};

class MoveFollowingClient : public PoolClient {
 public:
  // Succeeds if this process has passed the fences of every move since the client last followed
  // one, so that another client may start at address. Works after kDataLoss. Returns true if the
  // client's volume exists elsewhere, so that address is that of another volume.
  virtual Task<Result<bool>> check_move_fences(VolumeAddress address,
                                               std::optional<Duration> timeout) = 0;
  // True if requests go to address, through a pool client that has not failed permanently.
  [[nodiscard]] virtual bool can_reach(const VolumeAddress& address) const = 0;
  // Waits up to timeout for the unfinished requests. Those that a pool has refused because of a
  // move, or refuses later, then fail with kCancelled. The others end with their pools' sessions.
  virtual Task<> drain_requests(Duration timeout) = 0;
};

// Returns a client of whichever pool holds one volume, which follows the volume's moves. Its caller
// identifies the volume by volume_id, its ID in `pool`, also after a move. A request that the old
// pool refuses with kMoved was not applied there, and is issued again in the new one. A fenced
// process follows too, but only reads.
//
// close_session() closes all of `pools`. Once the result is destroyed with unfinished requests,
// `pools` must be destroyed too before the event loop continues.
std::unique_ptr<MoveFollowingClient> create_volume_client(Clock& clock,
                                                          std::shared_ptr<PoolClientSet> pools,
                                                          const PoolLocator& pool,
                                                          VolumeId volume_id,
                                                          ExpectedVolume expected = {});

}  // namespace pairstore
