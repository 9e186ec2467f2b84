#include "runtime/linux/resolver.h"

#include <thread>

namespace pairstore {

void Resolver::resolve(const Address& address, ResultCallback on_result) {
  const auto literal = resolve_address(address, NameLookup::kDisabled);
  if (literal || address.port == 0) {
    on_result(literal);
    return;
  }
  CacheEntry& entry = cache_[address];
  if (!std::exchange(entry.is_lookup_running, true)) start_lookup(address);
  if (entry.addresses.empty()) {
    entry.waiters.push_back(std::move(on_result));
  } else {
    on_result(entry.addresses);
  }
}

bool Resolver::is_first_lookup_pending(const Address& address) {
  if (!cache_.contains(address)) resolve(address, [](const Result<SocketAddresses>& /*result*/) {});
  const auto entry = cache_.find(address);
  return entry != cache_.end() && !entry->second.has_finished_lookup;
}

void Resolver::start_lookup(const Address& address) try {
  // Detached, because getaddrinfo() cannot be cancelled and must not delay a shutdown.
  std::thread([this, address, loop_queue = loop_queue_] {
    loop_queue->post_callback(
        [this, address, result = resolve_address(address, NameLookup::kBlocking)] {
          finish_lookup(address, result);
        });
  }).detach();
} catch (const std::system_error& error) {
  const Result<SocketAddresses> result =
      make_error(ErrorCode::kUnavailable, "cannot start a thread to resolve host name '{}': {}",
                 address.host, error.what());
  loop_queue_->post_callback([this, address, result] { finish_lookup(address, result); });
}

void Resolver::finish_lookup(const Address& address, const Result<SocketAddresses>& result) {
  CacheEntry& entry = cache_[address];
  entry.is_lookup_running = false;
  entry.has_finished_lookup = true;
  if (result) entry.addresses = *result;
  for (auto& waiter : std::exchange(entry.waiters, {})) waiter(result);
}

}  // namespace pairstore
