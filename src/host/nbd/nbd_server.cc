#include "host/nbd/nbd_server.h"

#include "base/logger.h"
#include "base/task_set.h"
#include "host/nbd/transmission_server.h"

namespace pairstore {
namespace {

class ListeningServer final : public NbdServer {
 public:
  ListeningServer(Runtime& runtime, std::vector<NbdExport> exports, const NbdLimits& limits,
                  std::unique_ptr<nbd::ConnectionServer> connection_server)
      : runtime_(runtime),
        exports_(std::move(exports)),
        unfinished_connections_(exports_.size()),
        max_connection_count_(limits.max_connection_count),
        connection_server_(std::move(connection_server)) {}

  Status start_serving(const Address& address) {
    auto listener =
        runtime_.listen(address, std::bind_front(&ListeningServer::add_connection, this));
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    connection_server_->open_sessions();
    return {};
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    is_stopping_ = true;
    return connection_server_->shut_down(timeout, keeps_claims);
  }

  [[nodiscard]] std::vector<UnfinishedConnections> list_unfinished_connections() const override {
    return unfinished_connections_;
  }

 private:
  void add_connection(std::unique_ptr<Stream> stream) {
    if (is_stopping_) return;
    const bool is_full = connection_tasks_.get_running_count() >= max_connection_count_;
    if (is_full && !is_refusing_) {
      logger_.log_warning("refusing connections above the limit of {}; start another gateway",
                          max_connection_count_);
    }
    is_refusing_ = is_full;
    if (!is_full) connection_tasks_.add_task(run_connection(std::move(stream)));
  }

  Task<> run_connection(std::unique_ptr<Stream> stream) {
    const auto task = negotiate_and_transmit(std::move(stream));
    const Status status = co_await task;
    if (!status && status.error().code != ErrorCode::kCancelled &&
        status.error().code != ErrorCode::kUnavailable) {
      logger_.log_warning("closed a connection: {}", status.error().message);
    }
  }

  Task<Status> negotiate_and_transmit(std::unique_ptr<Stream> stream) {
    const auto handshake = nbd::negotiate_export(runtime_, *stream, exports_);
    const auto negotiated = co_await handshake;
    if (!negotiated) co_return forward_error(negotiated);
    UnfinishedConnections& connections = unfinished_connections_[negotiated->export_index];
    size_t& unfinished_count =
        negotiated->is_default_export ? connections.default_count : connections.named_count;
    ++unfinished_count;
    if (is_stopping_) co_return Status();
    const auto transmission = connection_server_->serve_connection(std::move(stream), *negotiated);
    const Status status = co_await transmission;
    if (status) --unfinished_count;
    co_return status;
  }

  Runtime& runtime_;
  Logger logger_{"nbd"};
  std::vector<NbdExport> exports_;
  std::vector<UnfinishedConnections> unfinished_connections_;
  size_t max_connection_count_;
  bool is_refusing_ = false;
  bool is_stopping_ = false;
  // Destroyed after the connections. Until then no successor can listen and fence this server,
  // which would turn its unanswered requests into errors that a client does not retry.
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<nbd::ConnectionServer> connection_server_;
  TaskSet connection_tasks_;
};

}  // namespace

Result<std::unique_ptr<NbdServer>> start_nbd_server(Runtime& runtime, const Address& address,
                                                    const std::vector<NbdExport>& exports,
                                                    const NbdLimits& limits) {
  return start_nbd_server(runtime, address, exports, limits,
                          std::make_unique<nbd::TransmissionServer>(runtime, exports, limits));
}

Result<std::unique_ptr<NbdServer>> start_nbd_server(
    Runtime& runtime, const Address& address, const std::vector<NbdExport>& exports,
    const NbdLimits& limits, std::unique_ptr<nbd::ConnectionServer> connection_server) {
  auto server =
      std::make_unique<ListeningServer>(runtime, exports, limits, std::move(connection_server));
  if (const Status status = server->start_serving(address); !status) return forward_error(status);
  return server;
}

}  // namespace pairstore
