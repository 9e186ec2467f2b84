#pragma once

#include <map>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/socket.h"

namespace pairstore {

// Resolves addresses without blocking the event loop. A host name's last successful result is used
// at once and refreshed in the background, so a name server outage does not delay a reconnect.
class Resolver {
 public:
  using ResultCallback = Callback<const Result<SocketAddresses>&>;

  // The event loop must not run loop_queue's callbacks after this object is destroyed.
  explicit Resolver(std::shared_ptr<CallbackQueue> loop_queue)
      : loop_queue_(std::move(loop_queue)) {}

  // Calls on_result inside this call if the result is known, and otherwise from the event loop.
  void resolve(const Address& address, ResultCallback on_result);
  // Starts a lookup if address has never had one, and returns true until that has ended.
  bool is_first_lookup_pending(const Address& address);

 private:
  struct CacheEntry {
    SocketAddresses addresses;
    std::vector<ResultCallback> waiters;
    bool is_lookup_running = false;
    bool has_finished_lookup = false;
  };

  void start_lookup(const Address& address);
  void finish_lookup(const Address& address, const Result<SocketAddresses>& result);

  std::shared_ptr<CallbackQueue> loop_queue_;
  std::map<Address, CacheEntry> cache_;
};

}  // namespace pairstore
