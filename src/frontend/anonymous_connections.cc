#include "frontend/anonymous_connections.h"

#include <queue>
#include <ranges>

namespace pairstore {

bool AnonymousConnections::add_connection(uint64_t id, std::string peer_address) {
  connections_[id].peer_address = std::move(peer_address);
  if (free_count_ == 0) return true;
  --free_count_;
  return false;
}

std::vector<uint64_t> AnonymousConnections::select_evictions(const CountsByAddress& exempt_counts) {
  std::map<std::string, std::queue<uint64_t>> ids_by_address;  // Oldest first.
  for (const auto& [id, connection] : connections_)
    ids_by_address[connection.peer_address].push(id);

  std::priority_queue<std::pair<size_t, std::string>> counted_addresses;
  size_t total_count = 0;
  for (const auto& [address, ids] : ids_by_address) {
    const auto exemption = exempt_counts.find(address);
    const size_t exempt_count = exemption == exempt_counts.end() ? 0 : exemption->second;
    if (ids.size() <= exempt_count) continue;
    counted_addresses.emplace(ids.size() - exempt_count, address);
    total_count += ids.size() - exempt_count;
  }

  std::vector<uint64_t> evicted_ids;
  for (; total_count > kRetainedCount; --total_count) {
    auto [count, address] = counted_addresses.top();
    counted_addresses.pop();
    std::queue<uint64_t>& ids = ids_by_address.at(address);
    evicted_ids.push_back(ids.front());
    ids.pop();
    counted_addresses.emplace(count - 1, std::move(address));
  }
  free_count_ = kMaxCount - total_count;
  return evicted_ids;
}

bool AnonymousConnections::add_tick(Duration interval) {
  bool has_expired = false;
  for (auto& [id, connection] : connections_) {
    connection.age.add_tick(interval);
    has_expired |= connection.has_expired();
  }
  return has_expired;
}

std::vector<uint64_t> AnonymousConnections::select_expired(CountsByAddress exempt_counts) const {
  std::vector<uint64_t> expired_ids;
  for (const auto& [id, connection] : std::views::reverse(connections_)) {
    if (!connection.has_expired()) continue;
    if (size_t& exempt_count = exempt_counts[connection.peer_address]; exempt_count > 0) {
      --exempt_count;
    } else {
      expired_ids.push_back(id);
    }
  }
  return expired_ids;
}

std::vector<uint64_t> AnonymousConnections::select_unread(
    absl::FunctionRef<uint64_t(uint64_t)> get_output_bytes) {
  std::priority_queue<std::pair<uint64_t /*bytes*/, uint64_t /*id*/>> outputs;
  output_bytes_ = 0;
  for (const auto& [id, connection] : connections_) {
    const uint64_t bytes = get_output_bytes(id);
    outputs.emplace(bytes, id);
    output_bytes_ += bytes;
  }
  std::vector<uint64_t> unread_ids;
  for (; output_bytes_ > kMaxOutputBytes / 2; outputs.pop()) {
    output_bytes_ -= outputs.top().first;
    unread_ids.push_back(outputs.top().second);
  }
  return unread_ids;
}

}  // namespace pairstore
