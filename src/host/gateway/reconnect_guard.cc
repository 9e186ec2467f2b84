#include "host/gateway/reconnect_guard.h"

#include "base/logger.h"
#include "host/gateway/client_registry.h"
#include "protocol/volume_identity.h"
#include "runtime/linux/detached_stream.h"

namespace pairstore {
namespace {

// Returns an empty string if the volume is as the client left it.
std::string_view describe_volume_change(const ClientRecord& earlier, const ClientRecord& current,
                                        bool is_read_only) {
  // A pool of release 0.1.0 reports no identity.
  if (earlier.volume_uuid == Uuid().to_text()) return "";
  if (earlier.volume_uuid != current.volume_uuid) return "replaced by another of its name";
  if (earlier.content_id != current.content_id) return "restored from a snapshot or rolled back";
  if (!is_read_only && earlier.writer_change_count != current.writer_change_count)
    return "claimed by another writer";
  return "";
}

class ReconnectGuard final : public nbd::ConnectionServer {
 public:
  ReconnectGuard(std::unique_ptr<nbd::ConnectionServer> server,
                 std::span<const VolumeDescription> volumes, const std::string& socket_path,
                 uint64_t boot_id)
      : server_(std::move(server)),
        volumes_(volumes),
        boot_id_(boot_id),
        registry_(socket_path, boot_id) {}

  // The gateway listens by now, so its predecessor no longer changes the registry.
  void open_sessions() override {
    registry_.load_records();
    log_failure(registry_.save_records());
    server_->open_sessions();
  }

  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                nbd::NegotiatedExport negotiated) override {
    const ClientRecord client = describe_client(*stream, negotiated);
    const bool is_current = !restrict_outdated_client(client, negotiated);
    const Status registration = is_current ? registry_.add_connection(client) : Status();
    if (!registration) co_return registration;
    const auto transmission = server_->serve_connection(std::move(stream), negotiated);
    const Status status = co_await transmission;
    // A client that this gateway's exit has disconnected may reconnect to the next one.
    const bool is_interrupted = !status && status.error().code == ErrorCode::kCancelled;
    if (is_current && !is_interrupted) log_failure(registry_.remove_connection(client));
    co_return status;
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    return server_->shut_down(timeout, keeps_claims);
  }

 private:
  [[nodiscard]] ClientRecord describe_client(const Stream& stream,
                                             const nbd::NegotiatedExport& negotiated) const {
    const pid_t process_id = get_peer_process_id(stream);
    return {.boot_id = boot_id_,
            .process_id = process_id,
            .start_time = read_process_start_time(process_id),
            .export_name = volumes_[negotiated.export_index].name,
            .volume_uuid = format_volume_uuid(negotiated.identity),
            .content_id = negotiated.identity.content_id(),
            .writer_change_count = negotiated.writer_change_count};
  }

  // Returns false if the client is not outdated.
  bool restrict_outdated_client(const ClientRecord& client, nbd::NegotiatedExport& negotiated) {
    const ClientRecord* earlier = registry_.find_earlier_record(client);
    const std::string_view change =
        earlier ? describe_volume_change(*earlier, client, negotiated.is_read_only) : "";
    if (change.empty()) return false;
    const std::string message = fmt::format(
        "volume '{}' has been {} since process {} was last connected, so its cached data is "
        "outdated; restart that process{}",
        client.export_name, change, client.process_id,
        client.process_id == 0
            ? fmt::format(", delete {} and restart the gateway", registry_.get_path())
            : "");
    logger_.log_error("refusing requests: {}", message);
    negotiated.write_permission = make_error(ErrorCode::kReservationConflict, "{}", message);
    if (earlier->volume_uuid != client.volume_uuid || earlier->content_id != client.content_id) {
      negotiated.read_permission = make_error(ErrorCode::kDataLoss, "{}", message);
    }
    return true;
  }

  void log_failure(const Status& status) {
    if (!status) logger_.log_warning("{}", status.error().message);
  }

  std::unique_ptr<nbd::ConnectionServer> server_;
  std::span<const VolumeDescription> volumes_;
  uint64_t boot_id_;
  ClientRegistry registry_;
  Logger logger_{"nbd"};
};

}  // namespace

std::unique_ptr<nbd::ConnectionServer> create_reconnect_guard(
    std::unique_ptr<nbd::ConnectionServer> server, std::span<const VolumeDescription> volumes,
    const std::string& socket_path, uint64_t boot_id) {
  return std::make_unique<ReconnectGuard>(std::move(server), volumes, socket_path, boot_id);
}

}  // namespace pairstore
