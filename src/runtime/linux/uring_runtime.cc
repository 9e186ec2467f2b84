#include "runtime/linux/uring_runtime.h"

#include <absl/strings/numbers.h>
#include <sys/prctl.h>

#include <fstream>

#include "runtime/linux/block_devices.h"
#include "runtime/linux/core_count.h"
#include "runtime/linux/disk_space.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/files.h"
#include "runtime/linux/optional_tls_stream.h"
#include "runtime/linux/random_source.h"
#include "runtime/linux/socket_listener.h"
#include "runtime/linux/stream_adoption.h"
#include "runtime/linux/traffic_counter.h"
#include "runtime/linux/udp_socket.h"
#include "runtime/linux/uring_disk_file.h"
#include "runtime/linux/worker_monitor.h"
#include "runtime/linux/worker_thread.h"
#include "runtime/tls/tls_contexts.h"

namespace pairstore {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(25);
// Keeps the counters' cache lines from moving between cores in every iteration.
constexpr Duration kMinProgressInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxIdleWait = std::chrono::hours(1);

// Returns the first 64 bits of the kernel's random boot UUID.
Result<uint64_t> read_boot_id() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string uuid;
  std::ifstream(kPath) >> uuid;
  std::erase(uuid, '-');
  uint64_t boot_id = 0;
  if (!absl::SimpleHexAtoi(uuid.substr(0, 2 * sizeof(boot_id)), &boot_id)) {
    return make_error(ErrorCode::kIoError, "cannot read {}; check that /proc is mounted", kPath);
  }
  return boot_id;
}

struct PortableSocket final : PortableStream {
  explicit PortableSocket(DetachedStream stream) : detached(std::move(stream)) {}

  DetachedStream detached;
};

class LinuxRuntime final : public UringRuntime {
 public:
  LinuxRuntime(FileDescriptor epoll, FileDescriptor wake_event, uint64_t boot_id,
               RandomSource random_source)
      : callback_queue_(std::make_shared<CallbackQueue>(std::move(wake_event))),
        loop_(std::move(epoll), *callback_queue_),
        wakeup_source_(loop_),
        resolver_(callback_queue_),
        boot_id_(boot_id),
        random_source_(random_source) {}

  Status prepare_loop() {
    if (Status status = loop_.check_wait_support(); !status) return status;
    return wakeup_source_.watch_queue(*callback_queue_);
  }

  void run() override {
    prctl(PR_SET_TIMERSLACK, 1UL);  // By default the kernel delays this thread's timers by 50 us.
    run_until([this] { return is_stop_requested_.load(); });
    is_stop_requested_ = false;
    run_iteration(Duration::zero());  // For callbacks that were posted just before stop().
  }

  void run_until(const std::function<bool()>& is_done) override {
    while (!is_done()) run_iteration(prepare_wait());
  }

  void stop() override {
    is_stop_requested_ = true;
    callback_queue_->wake_loop();
  }

  void post(Callback<> callback) override { callback_queue_->post_callback(std::move(callback)); }
  void set_progress_counter(std::atomic<uint64_t>* counter) override {
    progress_counter_ = counter;
  }

  [[nodiscard]] Duration get_busy_time() const override { return loop_.get_busy_time(); }
  [[nodiscard]] Duration get_longest_iteration() const override {
    const TimePoint now = get_time();
    return std::max(loop_.get_iteration_meter()->get_longest_iteration(now),
                    workers_.get_longest_iteration(now));
  }
  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time(); }
  [[nodiscard]] TimePoint get_wake_time() const override { return loop_.get_wake_time(); }
  void request_polling() override { loop_.request_polling(PollPolicy::kPollWindow); }
  void request_extended_polling() override {
    loop_.request_polling(PollPolicy::kExtendedPollWindow);
  }

  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return loop_.get_clock().create_timer(std::move(on_expiry));
  }

  void request_real_time_priority() override {
    const sched_param parameters{.sched_priority = 1};
    sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);
  }

  [[nodiscard]] Duration get_tick_delay(Duration interval) const override {
    return loop_.get_tick_delay(interval);
  }

  std::vector<ConnectionSample> sample_connections() override { return sampler_.sample_sockets(); }
  std::vector<TrafficSample> sample_process_traffic() override { return sample_traffic_counters(); }

  bool is_first_lookup_pending(const Address& address) override {
    return resolver_.is_first_lookup_pending(address);
  }

  std::unique_ptr<Stream> connect(const Address& address) override {
    OpenSslHandle<SSL> session = address.tls ? create_client_session(*address.tls) : nullptr;
    if (address.tls && !session) {
      return create_failed_stream(loop_, address, "cannot start TLS: " + take_openssl_error());
    }
    auto socket = connect_socket_stream(loop_, resolver_, sampler_, address);
    if (!session) return socket;
    return create_tls_stream(loop_, std::move(socket), std::move(session), address);
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           Callback<std::unique_ptr<Stream>> on_accept) override {
    Result<OpenSslHandle<SSL_CTX>> context;
    if (address.tls) context = create_server_context(*address.tls);
    if (!context) return forward_error(context);
    // Each listener has its own queue of handshakes, so that hosts cannot delay the partner.
    auto accept_stream = [this, address, context = std::shared_ptr(std::move(*context)),
                          queue = handshaker_.create_queue(), on_accept = std::move(on_accept)](
                             std::unique_ptr<TransportStream> socket) mutable {
      on_accept(context ? accept_tls_stream(loop_, std::move(socket), context, address, queue)
                        : std::move(socket));
    };
    return listen_on_socket(loop_, sampler_, address, std::move(accept_stream));
  }

  Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(
      const Address& local_address, const Address& peer_address) override {
    return open_udp_socket(local_address, peer_address);
  }

  std::unique_ptr<Listener> watch_datagram_socket(DatagramSocket& socket,
                                                  Callback<> on_readable) override {
    return watch_udp_socket(loop_, socket, std::move(on_readable));
  }

  Result<std::unique_ptr<Stream>> adopt_stream(DetachedStream detached) override {
    return adopt_detached_stream(loop_, std::move(detached));
  }

  std::unique_ptr<PortableStream> release_stream(std::unique_ptr<Stream>& stream) override {
    if (auto* decorator = dynamic_cast<StreamDecorator*>(stream.get())) {
      std::unique_ptr<Stream>* inner = decorator->find_inner_stream();
      return inner != nullptr ? release_stream(*inner) : nullptr;
    }
    return std::make_unique<PortableSocket>(detach_stream(std::move(stream)));
  }

  Result<std::unique_ptr<Stream>> resume_stream(std::unique_ptr<PortableStream> stream) override {
    return adopt_stream(std::move(dynamic_cast<PortableSocket&>(*stream).detached));
  }

  void monitor_stream(PortableStream& stream) override {
    DetachedStream& detached = dynamic_cast<PortableSocket&>(stream).detached;
    sampler_.add_accepted_socket(detached.socket, detached.server_address);
    detached.read_ahead_meter = loop_.get_read_ahead_meter();
  }

  [[nodiscard]] uint64_t get_read_ahead_bytes() const override {
    return loop_.get_read_ahead_meter()->get_bytes();
  }

  Result<std::unique_ptr<DiskFile>> open_disk_file(const std::string& path,
                                                   uint64_t size_if_created) override {
    return open_uring_disk_file(loop_, path, size_if_created);
  }

  Result<std::unique_ptr<DiskFile>> duplicate_disk_file(const DiskFile& file) override {
    return duplicate_uring_disk_file(loop_, file);
  }

  [[nodiscard]] std::vector<std::string> list_devices(
      const std::vector<std::string>& patterns) const override {
    return expand_device_patterns(patterns);
  }

  Result<std::unique_ptr<DiskFile>> open_device(const std::string& path,
                                                DeviceAccess access) override {
    return open_uring_device(loop_, path, access);
  }

  Result<std::unique_ptr<MappedRegion>> map_file(const std::string& path, uint64_t offset,
                                                 size_t length) override {
    return map_file_range(path, offset, length);
  }

  [[nodiscard]] std::optional<bool> is_in_memory(const std::string& path) const override {
    return is_path_in_memory(path);
  }

  [[nodiscard]] uint64_t get_free_bytes(const std::string& directory) const override {
    return measure_free_bytes(directory);
  }

  bool allocate_file(const std::string& path, uint64_t size_bytes) override {
    return try_allocate_file(path, size_bytes);
  }

  bool remove_file(const std::string& path) override { return unlink(path.c_str()) == 0; }

  uint64_t generate_random() override { return random_source_.generate_value(); }

  [[nodiscard]] uint64_t get_boot_id() const override { return boot_id_; }

  Result<std::unique_ptr<WorkerLoop>> start_worker() override {
    auto worker = create();
    if (!worker) return forward_error(worker);
    // NOLINTNEXTLINE(*-static-cast-downcast): create() returns no other type.
    auto& runtime = static_cast<LinuxRuntime&>(**worker);
    runtime.progress_for_parent_ =
        std::make_shared<WorkerMonitor::Progress>(runtime.callback_queue_);
    runtime.set_progress_counter(&runtime.progress_for_parent_->counter);
    workers_.add_worker(runtime.progress_for_parent_, runtime.loop_.get_iteration_meter(),
                        get_time());
    return start_worker_thread(*this, std::move(*worker));
  }

  std::unique_ptr<WorkerLoop> share_worker(WorkerLoop& worker) override {
    auto& runtime = dynamic_cast<LinuxRuntime&>(worker.get_runtime());
    workers_.add_worker(runtime.progress_for_parent_, runtime.loop_.get_iteration_meter(),
                        get_time());
    return share_worker_thread(*this, runtime);
  }

 private:
  class WakeupSource final : private EventSource {
   public:
    using EventSource::EventSource;
    // Edge-triggered: each write to an eventfd is an event, so its counter is never read.
    Status watch_queue(const CallbackQueue& queue) {
      return start_watching(queue.get_descriptor(), EPOLLIN | EPOLLET);
    }

   private:
    void handle_events(uint32_t /*epoll_events*/) override {}
  };

  // Returns how long the loop may block without being taken for hung.
  Duration prepare_wait() {
    if (!progress_for_parent_)
      return progress_counter_ != nullptr ? kProgressInterval : kMaxIdleWait;
    const bool has_workers = workers_.has_workers();
    if (progress_for_parent_->has_workers != has_workers)
      progress_for_parent_->has_workers = has_workers;
    return has_workers ? kProgressInterval : kMaxIdleWait;
  }

  void run_iteration(Duration max_wait) {
    loop_.run_iteration(max_wait);
    if (progress_counter_ != nullptr && get_wake_time() >= next_progress_time_) report_progress();
  }

  void report_progress() {
    next_progress_time_ = get_wake_time() + kMinProgressInterval;
    if (workers_.poll_progress(get_wake_time()))
      progress_counter_->fetch_add(1, std::memory_order_relaxed);
  }

  std::shared_ptr<CallbackQueue> callback_queue_;  // Shared with the resolver's threads.
  EventLoop loop_;
  WakeupSource wakeup_source_;
  Resolver resolver_;
  SocketSampler sampler_;
  uint64_t boot_id_;
  RandomSource random_source_;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<uint64_t>* progress_counter_ = nullptr;
  TimePoint next_progress_time_;
  WorkerMonitor workers_;
  std::shared_ptr<WorkerMonitor::Progress> progress_for_parent_;  // Null unless it is a worker.
  JobPool handshaker_{*this, "handshake", count_available_cores()};
};

}  // namespace

Result<std::unique_ptr<UringRuntime>> UringRuntime::create() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return make_system_call_error("epoll_create1");
  FileDescriptor wake_event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wake_event.is_open()) return make_system_call_error("eventfd2");
  if (eventfd_write(wake_event.get(), 0) != 0) return make_system_call_error("write");
  const auto random_source = RandomSource::create();
  if (!random_source) return forward_error(random_source);
  const auto boot_id = read_boot_id();
  if (!boot_id) return forward_error(boot_id);
  auto runtime = std::make_unique<LinuxRuntime>(std::move(epoll), std::move(wake_event), *boot_id,
                                                *random_source);
  if (auto status = runtime->prepare_loop(); !status) return forward_error(status);
  return runtime;
}

}  // namespace pairstore
