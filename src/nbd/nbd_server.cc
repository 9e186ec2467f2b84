#include "nbd/nbd_server.h"

#include <absl/cleanup/cleanup.h>

#include <list>

#include "base/logger.h"
#include "nbd/transmission.h"

namespace pairstore {
namespace {

class ListeningServer final : public NbdServer {
 public:
  ListeningServer(Runtime& runtime, std::vector<NbdExport> exports, const NbdLimits& limits)
      : runtime_(runtime),
        exports_(std::move(exports)),
        max_connection_count_(limits.max_connection_count),
        admission_(runtime, limits, exports_.size()),
        disconnect_condition_(runtime) {}

  Status start_serving(const Address& address) {
    auto listener =
        runtime_.listen(address, std::bind_front(&ListeningServer::add_connection, this));
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    for (const NbdExport& volume : exports_)
      session_tasks_.push_back(volume.client->open_session());
    return {};
  }

  Task<> shut_down(Duration timeout) override {
    listener_.reset();
    for (nbd::Transmission* transmission : transmissions_) transmission->stop_reading();
    const auto wait =
        disconnect_condition_.wait_until([this] { return transmissions_.empty(); }, timeout);
    const bool is_drained = co_await wait;
    if (!is_drained) {
      logger_.log_warning("closing {} connections that have unanswered requests",
                          transmissions_.size());
    }
  }

 private:
  void add_connection(std::unique_ptr<Stream> stream) {
    std::erase_if(connection_tasks_, std::not_fn(&Task<>::is_running));
    const bool is_full = connection_tasks_.size() >= max_connection_count_;
    if (is_full && !is_refusing_) {
      logger_.log_warning("refusing connections above the limit of {}; start another gateway",
                          max_connection_count_);
    }
    is_refusing_ = is_full;
    if (!is_full) connection_tasks_.push_back(run_connection(std::move(stream)));
  }

  Task<> run_connection(std::unique_ptr<Stream> stream) {
    const auto task = negotiate_and_transmit(std::move(stream));
    const Status status = co_await task;
    if (!status && status.error().code != ErrorCode::kCancelled) {
      logger_.log_warning("closed a connection: {}", status.error().message);
    }
  }

  Task<Status> negotiate_and_transmit(std::unique_ptr<Stream> stream) {
    const auto negotiated = co_await nbd::negotiate_export(runtime_, *stream, exports_);
    if (!negotiated) co_return forward_error(negotiated);
    if (!listener_) co_return Status();
    nbd::Transmission transmission(runtime_, std::move(stream), exports_[negotiated->export_index],
                                   *negotiated, admission_);
    const auto entry = transmissions_.insert(transmissions_.end(), &transmission);
    const absl::Cleanup remove_entry = [this, entry] {
      transmissions_.erase(entry);
      disconnect_condition_.notify_all();
    };
    co_return co_await transmission.serve_requests();
  }

  Runtime& runtime_;
  Logger logger_{"nbd"};
  std::vector<NbdExport> exports_;
  size_t max_connection_count_;
  bool is_refusing_ = false;
  nbd::Admission admission_;
  Condition disconnect_condition_;
  std::list<nbd::Transmission*> transmissions_;
  std::vector<Task<Status>> session_tasks_;  // A failure is logged, and fails every request.
  std::vector<Task<>> connection_tasks_;
  std::unique_ptr<Listener> listener_;  // Null after shut_down().
};

}  // namespace

Result<std::unique_ptr<NbdServer>> start_nbd_server(Runtime& runtime, const Address& address,
                                                    const std::vector<NbdExport>& exports,
                                                    const NbdLimits& limits) {
  auto server = std::make_unique<ListeningServer>(runtime, exports, limits);
  if (const Status status = server->start_serving(address); !status) return forward_error(status);
  return server;
}

}  // namespace pairstore
