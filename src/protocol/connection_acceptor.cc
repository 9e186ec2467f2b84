// Implements listen_on_worker().
#include <list>

#include "base/lifetime_guard.h"
#include "protocol/connection.h"

namespace pairstore {
namespace {

class WorkerListener final : public Listener {
 public:
  WorkerListener(WorkerLoop& worker, Callback<Service, PortableConnection> on_accept)
      : worker_(worker), on_accept_(std::move(on_accept)) {}
  ~WorkerListener() override {
    worker_.run_on_worker([this] {
      listener_.reset();
      release_timer_.reset();
      accepted_.clear();
    });
  }

  Status start_listening(const Endpoint& endpoint) {
    Status status;
    worker_.run_on_worker([&] {
      Runtime& runtime = worker_.get_runtime();
      release_timer_ = runtime.create_timer([this] { release_connections(); });
      auto listener = listen_for_connections(
          runtime, runtime, endpoint, std::bind_front(&WorkerListener::add_connection, this));
      if (listener) {
        listener_ = std::move(*listener);
      } else {
        status = forward_error(listener);
      }
    });
    return status;
  }

 private:
  // The connection is handling its input, and so cannot be released yet.
  void add_connection(Service service, std::unique_ptr<Connection> connection) {
    const auto entry = accepted_.emplace(accepted_.end(), service, std::move(connection));
    entry->second->set_reading_paused(true);
    entry->second->set_callbacks(
        {.on_close = [this, entry](const Error& /*error*/) { accepted_.erase(entry); }});
    release_timer_->start(Duration::zero());
  }

  void release_connections() {
    for (auto& [service, connection] : std::exchange(accepted_, {})) {
      std::optional<PortableConnection> released = connection->release();
      if (!released) continue;
      worker_.post_to_parent([this, lifetime = lifetime_.make_observer(), service,
                              released = std::move(*released)]() mutable {
        if (!lifetime.expired()) on_accept_(service, std::move(released));
      });
    }
  }

  WorkerLoop& worker_;
  Callback<Service, PortableConnection> on_accept_;
  LifetimeGuard lifetime_;
  // For the worker.
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> release_timer_;
  std::list<std::pair<Service, std::unique_ptr<Connection>>> accepted_;
};

}  // namespace

Result<std::unique_ptr<Listener>> listen_on_worker(
    WorkerLoop& worker, const Endpoint& endpoint, Callback<Service, PortableConnection> on_accept) {
  auto listener = std::make_unique<WorkerListener>(worker, std::move(on_accept));
  if (Status status = listener->start_listening(endpoint); !status) return forward_error(status);
  return listener;
}

}  // namespace pairstore
