#include "host/gateway/reconnect_guard.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <mutex>

#include "base/logger.h"
#include "host/gateway/client_registry.h"
#include "host/gateway/process_info.h"
#include "host/nbd/write_digest.h"
#include "protocol/volume_identity.h"
#include "protocol/writer_change_count.h"
#include "runtime/condition.h"
#include "runtime/linux/detached_stream.h"

namespace pairstore {
namespace {

constexpr Duration kWriterQueryInterval = std::chrono::seconds(1);
constexpr pid_t kInitProcessId = 1;

// True if a resend of the client's unconfirmed writes could undo a write from this machine.
bool may_undo_local_write(const ClientRecord& earlier, const ClientRecord& current) {
  return current.usage == ClientUsage::kWriting &&
         (earlier.may_be_overwritten ||
          may_other_local_writer_have_written(earlier.writers, current.writers));
}

// Returns an empty string if the volume is as the client left it.
std::string_view describe_volume_change(const ClientRecord& earlier, const ClientRecord& current) {
  if (earlier.usage == ClientUsage::kClosed) return "";
  // A pool of release 0.1.0 reports no identity.
  if (earlier.volume_uuid == Uuid().to_text()) return "";
  if (earlier.volume_uuid != current.volume_uuid) return "replaced by another of its name";
  if (earlier.content_id != current.content_id) return "restored from a snapshot or rolled back";
  // It has no write to repeat, and the pool fences this gateway if its host has lost the volume.
  if (earlier.has_closed_drained) return "";
  if (earlier.unconfirmed_digests.contains(nbd::kAnyWriteDigest) &&
      may_undo_local_write(earlier, current)) {
    return "shared with another writer of this machine";
  }
  if (current.usage != ClientUsage::kWriting ||
      !may_other_writer_have_written(earlier.writers, current.writers)) {
    return "";
  }
  const uint64_t earlier_count = earlier.writers.change_count;
  const uint64_t current_count = current.writers.change_count;
  const bool is_only_shared = !may_write_access_have_changed(earlier_count, current_count);
  // No write that it may still send has been applied, so none can undo a later one.
  if (earlier.is_drained && is_only_shared) return "";
  if (!is_only_shared && earlier_count != current_count) return "claimed by another writer";
  return earlier.usage == ClientUsage::kReading ? "" : "shared with another writer";
}

class ReconnectGuard final : public nbd::ConnectionServer {
 public:
  ReconnectGuard(Clock& clock, std::unique_ptr<nbd::ConnectionServer> server,
                 std::span<const NbdExport> volumes, WriterIdentity gateway,
                 const std::string& socket_path, uint64_t boot_id)
      : clock_(clock),
        volumes_(volumes),
        gateway_(std::move(gateway)),
        boot_id_(boot_id),
        registry_(socket_path, boot_id),
        server_(std::move(server)) {}

  // The gateway listens by now, so its predecessor no longer changes the registry.
  void open_sessions() override {
    const std::scoped_lock lock(registry_mutex_);
    registry_.load_records();
    log_failure(registry_.save_records());
    server_->open_sessions();
    for (size_t index = 0; index < volumes_.size(); ++index) {
      tracking_tasks_.push_back(track_writers(index));
    }
  }

  // The record precedes the reply, from which on the client takes the export for this volume.
  Status admit_client(const Stream& stream, nbd::NegotiatedExport& negotiated) override {
    std::vector clients{describe_client(get_peer_process_id(stream), negotiated)};
    // A proxy reconnects its clients from new children.
    if (const pid_t parent_id = find_proxy_parent(clients.front().process_id); parent_id != 0) {
      clients.push_back(describe_client(parent_id, negotiated));
      negotiated.is_proxied = may_have_accepted_connection(clients.front().process_id);
    }
    const std::scoped_lock lock(registry_mutex_);
    if (clients.front().process_id == 0) {
      clients.front().pidfs_inode = registry_.add_external_process(open_peer_pidfd(stream));
    }
    for (const ClientRecord& client : clients) {
      const std::vector<ClientRecord> earlier_records = registry_.list_earlier_records(client);
      // A symbolic link may have led the process to another socket before.
      const bool may_be_redirected =
          earlier_records.empty() && client.is_default_export && client.process_id != 0;
      for (const ClientRecord& earlier :
           may_be_redirected ? registry_.list_neighbour_records(client) : earlier_records) {
        if (earlier.volume_name != client.volume_name) return refuse_other_volume(earlier, client);
      }
      for (const ClientRecord& earlier : earlier_records) {
        if (restrict_outdated_client(earlier, client, negotiated)) return {};
        if (!may_undo_local_write(earlier, client)) continue;
        std::ranges::copy(earlier.unconfirmed_digests,
                          std::back_inserter(negotiated.refused_write_digests));
      }
    }
    const Result<uint64_t> connection_id = registry_.add_connection(clients);
    if (!connection_id) {
      logger_.log_error("refusing a connection: {}", connection_id.error().message);
      return forward_error(connection_id);
    }
    negotiated.connection_id = *connection_id;
    ++connection_change_count_;
    negotiated.admit_write = make_resend_check(*connection_id);
    negotiated.record_write_activity = [this, id = *connection_id](std::optional<uint64_t> digest) {
      const std::scoped_lock activity_lock(registry_mutex_);
      return registry_.record_write_activity(id, digest);
    };
    return {};
  }

  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                nbd::NegotiatedExport negotiated) override {
    negotiated.may_repeat_write = std::make_shared<std::atomic<bool>>(true);
    const auto transmission = server_->serve_connection(std::move(stream), negotiated);
    const Status status = co_await transmission;
    if (negotiated.connection_id != 0) {
      const std::scoped_lock lock(registry_mutex_);
      const bool is_drained = !status && !*negotiated.may_repeat_write;
      const bool was_idle = is_drained && status.error().code == ErrorCode::kUnavailable;
      if (is_drained && !was_idle) {
        log_failure(is_stopping_ ? registry_.record_drained_connection(negotiated.connection_id)
                                 : registry_.record_closed_reader(negotiated.connection_id,
                                                                  negotiated.access.is_shared()));
      }
      // Its writes were all answered. A proxy that is not recognized could as well have read the
      // replies and lost them, so refusing other processes would protect nothing.
      if (!is_drained && !status && status.error().code == ErrorCode::kUnavailable) {
        log_failure(registry_.narrow_external_record(negotiated.connection_id));
      }
      log_failure(was_idle ? registry_.close_idle_connection(negotiated.connection_id)
                           : registry_.remove_connection(negotiated.connection_id,
                                                         /*may_reconnect=*/!status));
      ++connection_change_count_;
    }
    co_return status;
  }

  Task<nbd::WriteConfirmations> confirm_write_replies(size_t export_index) override {
    return server_->confirm_write_replies(export_index);
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    is_stopping_ = true;
    return server_->shut_down(timeout, keeps_claims);
  }

 private:
  // Without expected resends, the result needs neither a digest nor the mutex until the next
  // handshake or disconnection.
  nbd::WriteCheck make_resend_check(uint64_t connection_id) {
    return [this, connection_id, checked_change_count = uint64_t{0}](
               absl::FunctionRef<uint64_t()> compute_digest) mutable -> Status {
      if (checked_change_count == connection_change_count_) return {};
      const uint64_t digest = compute_digest();
      const std::scoped_lock lock(registry_mutex_);
      Status status = registry_.admit_resend(connection_id, digest);
      if (!registry_.has_expected_resends(connection_id))
        checked_change_count = connection_change_count_;
      return status;
    };
  }

  // Writers that have come and gone while a client was connected must not count against it,
  // unless it may still resend a write that preceded theirs.
  Task<> track_writers(size_t export_index) {
    const NbdExport& volume = volumes_[export_index];
    while (true) {
      co_await sleep_for(clock_, kWriterQueryInterval);
      {
        const std::scoped_lock lock(registry_mutex_);
        registry_.expire_expected_resends(clock_.get_time());
        if (!registry_.has_writing_connection(volume.name)) continue;
      }
      const auto query = query_export(volume);
      const auto info = co_await query;
      if (!info || !is_attached_writer(gateway_, info->access())) continue;
      const WriterState writers = make_writer_state(
          gateway_, info->access(), info->writer_change_count(), info->last_writes());
      {
        const std::scoped_lock lock(registry_mutex_);
        registry_.mark_expected_resends(volume.name, writers);
        registry_.begin_confirmation(volume.name);
      }
      const auto confirmation = confirm_write_replies(export_index);
      const nbd::WriteConfirmations connections = co_await confirmation;
      const auto is_confirmed = [&connections](uint64_t connection_id) {
        return connections.contains(connection_id) && connections.at(connection_id);
      };
      const std::scoped_lock lock(registry_mutex_);
      log_failure(registry_.update_writer_state(is_confirmed, writers));
    }
  }

  [[nodiscard]] ClientRecord describe_client(pid_t process_id,
                                             const nbd::NegotiatedExport& negotiated) const {
    return {.boot_id = boot_id_,
            .process_id = process_id,
            .start_time = read_process_start_time(process_id),
            .is_default_export = negotiated.is_default_export,
            .volume_name = volumes_[negotiated.export_index].name,
            .volume_uuid = format_volume_uuid(negotiated.identity),
            .content_id = negotiated.identity.content_id(),
            .writers = make_writer_state(gateway_, negotiated.access,
                                         negotiated.writer_change_count, negotiated.last_writes),
            .usage = negotiated.is_read_only ? ClientUsage::kReading : ClientUsage::kWriting};
  }

  [[nodiscard]] std::string describe_restart_step(const ClientRecord& client) const {
    if (client.process_id > kInitProcessId) return "restart that process";
    return fmt::format("restart {}, delete {} and restart the gateway",
                       client.process_id == 0 ? "that process" : "the clients of its socket unit",
                       registry_.get_path());
  }

  // As for a named export that is absent, the client keeps its requests and tries again.
  Status refuse_other_volume(const ClientRecord& earlier, const ClientRecord& client) {
    const Status status = make_error(
        ErrorCode::kNotFound,
        "the default export was volume '{0}' when process {1} was last connected, and is now "
        "volume '{2}'; attach '{0}' on this socket again, or {3}",
        earlier.volume_name, client.process_id, client.volume_name, describe_restart_step(client));
    logger_.log_error("refusing a connection: {}", status.error().message);
    return status;
  }

  // Returns false if the client is not outdated.
  bool restrict_outdated_client(const ClientRecord& earlier, const ClientRecord& client,
                                nbd::NegotiatedExport& negotiated) {
    const std::string_view change = describe_volume_change(earlier, client);
    if (change.empty()) return false;
    const std::string message = fmt::format(
        "volume '{}' has been {} since process {} was last connected, so its cached data is "
        "outdated; {}",
        client.volume_name, change, client.process_id, describe_restart_step(client));
    logger_.log_error("refusing requests: {}", message);
    negotiated.write_permission = make_error(ErrorCode::kReservationConflict, "{}", message);
    if (earlier.volume_uuid != client.volume_uuid || earlier.content_id != client.content_id) {
      negotiated.read_permission = make_error(ErrorCode::kDataLoss, "{}", message);
    }
    return true;
  }

  void log_failure(const Status& status) {
    if (!status) logger_.log_warning("{}", status.error().message);
  }

  Clock& clock_;
  std::span<const NbdExport> volumes_;
  WriterIdentity gateway_;
  uint64_t boot_id_;
  std::mutex registry_mutex_;  // The threads of server_ record their writes.
  ClientRegistry registry_;
  std::atomic<uint64_t> connection_change_count_ = 0;  // Changes only under registry_mutex_.
  std::unique_ptr<nbd::ConnectionServer> server_;
  bool is_stopping_ = false;
  Logger logger_{"nbd"};
  std::vector<Task<>> tracking_tasks_;
};

}  // namespace

std::unique_ptr<nbd::ConnectionServer> create_reconnect_guard(
    Clock& clock, std::unique_ptr<nbd::ConnectionServer> server, std::span<const NbdExport> volumes,
    const WriterIdentity& gateway, const std::string& socket_path, uint64_t boot_id) {
  return std::make_unique<ReconnectGuard>(clock, std::move(server), volumes, gateway, socket_path,
                                          boot_id);
}

}  // namespace pairstore
