#include <pairstore/client.h>

#include "record_check/load/backend.h"

namespace pairstore::record_check {
namespace {

class NativeBackend : public Backend {
 public:
  NativeBackend(const LoadOptions& options, const RecordWriter& record)
      : record_(record), has_timeout_(options.request_timeout_ms > 0) {
    ClientOptions client_options{.open_timeout = std::nullopt};
    if (has_timeout_) {
      client_options.request_timeout = std::chrono::milliseconds(options.request_timeout_ms);
    }
    auto cluster = open_cluster(options.target_path, client_options);
    if (!cluster) throw std::runtime_error("open_cluster: " + cluster.error().message);
    cluster_ = std::move(*cluster);
    const AttachMode mode = options.is_read_only ? AttachMode::kReadOnly : AttachMode::kDefault;
    auto volume = cluster_->open_volume(options.volume, mode);
    while (!volume && is_timeout(volume.error()))
      volume = cluster_->open_volume(options.volume, mode);
    if (!volume) throw std::runtime_error("open_volume: " + volume.error().message);
    volume_ = std::move(*volume);
    if (options.predecessor_id != 0) {
      record.append_line("E {} {}", options.predecessor_id, get_time_us());
    }
  }

  [[nodiscard]] BackendLimits get_limits() const override { return {}; }

  Outcome execute_request(Request& request) override {
    const Status status = call_library(request);
    if (status) return Outcome::kOk;
    if (is_timeout(status.error())) return Outcome::kLost;
    if (status.error().code == ErrorCode::kNoSpace) return Outcome::kNoSpace;
    record_.append_failure(status.error().message);
    return Outcome::kError;
  }

 private:
  [[nodiscard]] bool is_timeout(const Error& error) const {
    return has_timeout_ && error.code == ErrorCode::kTimeout;
  }

  Status call_library(const Request& request) {
    const uint64_t offset = request.first_sector * kSectorSize;
    switch (request.kind) {
      case RequestKind::kFlush:
        return {};
      case RequestKind::kRead:
        return volume_->read(offset, std::as_writable_bytes(request.data));
      case RequestKind::kWrite:
        return volume_->write(offset, std::as_bytes(request.data));
      default:
        return volume_->zero(offset, request.sector_count * kSectorSize);
    }
  }

  const RecordWriter& record_;
  bool has_timeout_;
  std::unique_ptr<Cluster> cluster_;
  std::unique_ptr<Volume> volume_;
};

}  // namespace

std::unique_ptr<Backend> create_native_backend(const LoadOptions& options,
                                               const RecordWriter& record) {
  return std::make_unique<NativeBackend>(options, record);
}

}  // namespace pairstore::record_check
