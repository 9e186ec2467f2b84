#include "pairstore/client.h"

#include "config/config_file.h"
#include "host/client/local_machine.h"
#include "host/library/client_thread.h"
#include "protocol/api/volume_locator.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

class OpenVolume final : public Volume {
 public:
  OpenVolume(std::shared_ptr<ClientThread> thread, PoolClient& client,
             const VolumeDescription& volume)
      : thread_(std::move(thread)),
        client_(&client),
        id_(volume.id),
        size_bytes_(volume.size_bytes),
        is_read_only_(volume.is_read_only) {}

  [[nodiscard]] uint64_t get_size() const override { return size_bytes_; }

  void read_async(uint64_t offset, MutableByteSpan destination,
                  CompletionCallback on_complete) override {
    post_request(&PoolClient::read, offset, destination, std::move(on_complete));
  }
  void write_async(uint64_t offset, ByteSpan data, CompletionCallback on_complete) override {
    post_request(&PoolClient::write, offset, data, std::move(on_complete));
  }
  void zero_async(uint64_t offset, uint64_t length, CompletionCallback on_complete) override {
    post_request(&PoolClient::zero, offset, length, std::move(on_complete));
  }

  Status read(uint64_t offset, MutableByteSpan destination) override {
    return thread_->wait_for_callback<void>(
        std::bind_front(&Volume::read_async, this, offset, destination));
  }
  Status write(uint64_t offset, ByteSpan data) override {
    return thread_->wait_for_callback<void>(
        std::bind_front(&Volume::write_async, this, offset, data));
  }
  Status zero(uint64_t offset, uint64_t length) override {
    return thread_->wait_for_callback<void>(
        std::bind_front(&Volume::zero_async, this, offset, length));
  }

 private:
  static uint64_t get_length(ByteSpan buffer) { return buffer.size(); }
  static uint64_t get_length(uint64_t length) { return length; }

  // extent is a buffer or a length. The range is checked here because the pool checks each part of
  // a split request alone, and would apply those inside the volume.
  template <typename Method, typename Extent>
  void post_request(Method method, uint64_t offset, Extent extent, CompletionCallback on_complete) {
    const bool is_refused = is_read_only_ && !std::is_same_v<Extent, MutableByteSpan>;
    thread_->post([client = client_, id = id_, is_refused, size_bytes = size_bytes_, method, offset,
                   extent, on_complete = std::move(on_complete)](Status loop_status) mutable {
      if (!loop_status) {
        on_complete(std::move(loop_status));
      } else if (is_refused) {
        on_complete(make_error(ErrorCode::kReadOnly, "the volume is open read-only"));
      } else if (Status status = validate_volume_range(offset, get_length(extent), size_bytes);
                 !status) {
        on_complete(std::move(status));
      } else {
        (client->*method)(id, offset, extent, std::move(on_complete));
      }
    });
  }

  std::shared_ptr<ClientThread> thread_;
  PoolClient* client_;
  VolumeId id_;
  uint64_t size_bytes_;
  bool is_read_only_;
};

class OpenCluster final : public Cluster {
 public:
  explicit OpenCluster(std::shared_ptr<ClientThread> thread) : thread_(std::move(thread)) {}

  Result<std::unique_ptr<Volume>> open_volume(const std::string& name, AttachMode mode) override {
    return thread_->wait_for_callback<std::unique_ptr<Volume>>([&](OpenCallback on_open) {
      thread_->post([this, &thread = *thread_, name, mode,
                     on_open = std::move(on_open)](const Status& loop_status) mutable {
        if (loop_status) {
          thread.retain_task(find_and_open_volume(name, mode, std::move(on_open)));
        } else {
          on_open(forward_error(loop_status));
        }
      });
    });
  }

 private:
  using OpenCallback = Callback<Result<std::unique_ptr<Volume>>>;

  // The caller may destroy this object as soon as on_open has been called.
  Task<> find_and_open_volume(std::string name, AttachMode mode, OpenCallback on_open) {
    const auto volume = co_await thread_->get_client().attach_volume(std::move(name), mode);
    if (!volume) co_return on_open(forward_error(volume));
    PoolClient& client = thread_->get_client().get_volume_client(*volume);
    on_open(std::make_unique<OpenVolume>(thread_, client, *volume));
  }

  std::shared_ptr<ClientThread> thread_;
};

}  // namespace

// The standard library throws if it cannot start a thread or get the working directory.
Result<std::unique_ptr<Cluster>> open_cluster(const std::string& config_path,
                                              const ClientOptions& options) try {
  auto cluster = load_cluster_config(config_path);
  if (!cluster) return forward_error(cluster);
  auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  const ClusterClientOptions client_options{
      .control_timeout = options.open_timeout,
      .pool_options = {.instance_name = options.instance_name,
                       .identity = read_local_machine().get_identity(),
                       .origin = read_local_machine().get_origin(),
                       .request_timeout = options.request_timeout,
                       .is_logging_enabled = false},
      .locate_volume = locate_volume_with_manager};
  // A forked child shares the event loop's kernel objects with its parent, and must leave them
  // alone.
  const auto destroy_thread = [](const ClientThread* thread) {
    if (thread->check_process()) delete thread;
  };
  return std::make_unique<OpenCluster>(std::shared_ptr<ClientThread>(
      new ClientThread(std::move(*runtime), std::move(*cluster), client_options), destroy_thread));
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kIoError,
                    "cannot start the client: {}; check `ulimit -u` and the seccomp profile",
                    error.what());
}

}  // namespace pairstore
