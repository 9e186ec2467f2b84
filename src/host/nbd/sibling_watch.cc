#include "host/nbd/sibling_watch.h"

#include <algorithm>
#include <utility>

namespace pairstore::nbd {

void ConnectionOrder::record_resumption() {
  const std::scoped_lock lock(mutex_);
  collect_hangups();
  for (auto& [id, connection] : connections_) connection.is_superseded = connection.has_hung_up;
}

void ConnectionOrder::collect_hangups() {
  for (const ConnectionId id : take_hangups()) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) continue;
    entry->second.has_hung_up = true;
    append_ended(id);
  }
}

void ConnectionOrder::append_ended(ConnectionId id) {
  if (std::ranges::find(ended_ids_, id) == ended_ids_.end()) ended_ids_.push_back(id);
}

SiblingWatch::SiblingWatch(std::shared_ptr<ConnectionOrder> order) : order_(std::move(order)) {
  const std::scoped_lock lock(order_->mutex_);
  id_ = ++order_->last_id_;
  order_->connections_.try_emplace(id_);
  order_->connection_count_ = order_->connections_.size();
}

bool SiblingWatch::has_ending_sibling() const {
  if (order_->connection_count_ <= 1) return false;
  const std::scoped_lock lock(order_->mutex_);
  order_->collect_hangups();
  return !order_->ended_ids_.empty() && order_->ended_ids_.front() != id_;
}

bool SiblingWatch::has_reported_hangup() const {
  if (order_->connection_count_ <= 1) return false;
  const std::scoped_lock lock(order_->mutex_);
  const auto entry = order_->connections_.find(id_);
  return entry != order_->connections_.end() && entry->second.has_hung_up;
}

void SiblingWatch::record_stop() {
  const std::scoped_lock lock(order_->mutex_);
  order_->collect_hangups();
  if (order_->connections_.contains(id_)) order_->append_ended(id_);
}

void SiblingWatch::remove_connection() {
  const std::scoped_lock lock(order_->mutex_);
  std::erase(order_->ended_ids_, id_);
  order_->connections_.erase(id_);
  order_->connection_count_ = order_->connections_.size();
}

ConnectionOrder::Connection SiblingWatch::get_connection() const {
  const std::scoped_lock lock(order_->mutex_);
  order_->collect_hangups();
  const auto entry = order_->connections_.find(id_);
  return entry == order_->connections_.end() ? ConnectionOrder::Connection() : entry->second;
}

}  // namespace pairstore::nbd
