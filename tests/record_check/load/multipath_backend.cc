#include "record_check/load/multipath_backend.h"

#include <fstream>
#include <random>

namespace pairstore::record_check {

using std::chrono::milliseconds;

MultipathBackend::MultipathBackend(const LoadOptions& options, const RecordWriter& record,
                                   std::unique_ptr<PathProtocol> protocol)
    : options_(options),
      record_(record),
      protocol_(std::move(protocol)),
      path_follower_([this](const std::stop_token& stop_token) { follow_paths(stop_token); }) {}

Outcome MultipathBackend::execute_request(Request& request) {
  const Route route = wait_for_route();
  const Outcome outcome = protocol_->execute_request(*route.connection, route.unit, request);
  if (outcome != Outcome::kLost) return outcome;
  const std::lock_guard lock(mutex_);
  if (!routes_.empty() && routes_.front().connection == route.connection) {
    routes_.splice(routes_.end(), routes_, routes_.begin());
  }
  return outcome;
}

MultipathBackend::Route MultipathBackend::wait_for_route() {
  for (;; std::this_thread::sleep_for(milliseconds(5))) {
    const std::lock_guard lock(mutex_);
    if (!routes_.empty() && routes_.front().connection->is_open()) return routes_.front();
  }
}

std::vector<PathAddress> MultipathBackend::list_paths() const {
  if (options_.protocol == "nbd") return {{.address = options_.target_path}};
  std::vector<PathAddress> paths;
  std::ifstream input(options_.target_path);
  for (PathAddress path; input >> path.address >> path.target >> path.unit;) paths.push_back(path);
  return paths;
}

void MultipathBackend::follow_paths(const std::stop_token& stop_token) {
  using PathThread = std::pair<PathAddress, std::jthread>;
  std::list<PathThread> threads;
  for (uint32_t path_count = 0; !stop_token.stop_requested();) {
    const std::vector<PathAddress> paths = list_paths();
    threads.remove_if(
        [&](const PathThread& entry) { return std::ranges::count(paths, entry.first) == 0; });
    for (const PathAddress& path : paths) {
      if (std::ranges::count(threads, path, &PathThread::first) > 0) continue;
      threads.emplace_back(path, [this, path, index = ++path_count](const std::stop_token& token) {
        run_path(token, path, index);
      });
    }
    std::this_thread::sleep_for(milliseconds(50));
  }
}

void MultipathBackend::run_path(const std::stop_token& stop_token, const PathAddress& path,
                                uint32_t path_index) {
  PathContext context{.path = path, .path_index = path_index, .stop_token = stop_token};
  context.serve_requests =
      std::bind_front(&MultipathBackend::serve_requests, this, std::cref(context));
  while (!stop_token.stop_requested()) {
    protocol_->run_connection(context);
    if (!stop_token.stop_requested()) std::this_thread::sleep_for(milliseconds(200));
  }
}

void MultipathBackend::serve_requests(const PathContext& context,
                                      const std::shared_ptr<Connection>& connection,
                                      const std::function<bool()>& is_healthy) {
  const int64_t drop_time =
      options_.drop_period_ms == 0
          ? INT64_MAX
          : get_time_us() + std::random_device()() % (2000 * options_.drop_period_ms);
  record_.append_note(fmt::format("path {} is up", context.path.address));
  std::unique_lock lock(mutex_);
  const auto route = routes_.insert(routes_.end(), {connection, context.path.unit});
  lock.unlock();
  while (connection->is_open() && !context.stop_token.stop_requested() &&
         get_time_us() < drop_time && is_healthy()) {
    std::this_thread::sleep_for(milliseconds(10));
  }
  record_.append_note(fmt::format("path {} is down", context.path.address));
  lock.lock();
  routes_.erase(route);
}

}  // namespace pairstore::record_check
