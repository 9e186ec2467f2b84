#include "cli/bench/load_runner.h"

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <latch>
#include <thread>

#include "cli/bench/history_recorder.h"
#include "cli/bench/request_generator.h"
#include "cli/bench/target_volumes.h"
#include "cli/bench/traffic_shape.h"
#include "cli/bench/version_verifier.h"
#include "host/client/local_machine.h"
#include "runtime/linux/core_count.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

// The hosts of a run, spread over one event loop per thread.
class HostGroup {
 public:
  HostGroup(LoadReport& report, std::atomic<bool>& should_stop)
      : report_(report), workload_(report.workload), should_stop_(should_stop) {}

  Status create_hosts(HistoryFile& history) {
    for (uint32_t index = 0; index < workload_.thread_count; ++index) {
      Result<std::unique_ptr<UringRuntime>> runtime = UringRuntime::create();
      if (!runtime) return forward_error(runtime);
      workers_.emplace_back().runtime = std::move(*runtime);
    }
    for (const VolumeDescription& description : report_.volumes) add_volume(description, history);

    std::vector<size_t> pool_of_host;
    for (uint32_t index = 0; index < workload_.host_count; ++index) {
      const PoolLocator& pool = volumes_[index % volumes_.size()].description.pool;
      pool_of_host.push_back(pool.pool_index * pool.cluster->pairs.size() + pool.pair_index);
    }
    std::vector<double> host_shares =
        compute_host_shares(pool_of_host, workload_.is_skewed && workload_.is_open_loop());
    apply_volume_weights(workload_.volume_weights, host_shares);
    for (uint32_t index = 0; index < workload_.host_count; ++index) {
      if (index < volumes_.size()) first_host_indexes_.push_back(rate_shares_.size());
      const uint32_t session_count = workload_.count_sessions(host_shares[index]);
      for (uint32_t session = 0; session < session_count; ++session) {
        // One session per volume is enough to report that its pool stalls.
        add_session(volumes_[index % volumes_.size()], host_shares[index] / session_count,
                    /*is_logging_enabled=*/index < volumes_.size() && session == 0);
      }
    }
    return {};
  }

  // Calls on_claimed once the hosts hold the writer claims of the named volumes.
  void run_phases(const std::function<void(LoadPhase)>& on_phase,
                  const std::function<void()>& on_claimed) {
    // The threads last for all phases, because a new one starts with an empty heap and on any CPU.
    std::vector<std::jthread> threads;
    threads.reserve(workers_.size());
    for (Worker& worker : workers_) threads.emplace_back([&worker] { worker.runtime->run(); });
    // This comes first, because an attach suspends the writes of the machine's other sessions.
    run_on_every_host([this](LoadHost& host) { return claim_named_volume(host); });
    on_claimed();
    run_on_every_host(&LoadHost::open_session);
    if (workload_.keeps_data) {
      on_phase(LoadPhase::kScan);
      run_on_every_host(&LoadHost::scan_volume);
    }
    // After an interrupted scan, no read can be verified.
    const bool can_verify = !workload_.keeps_data || !should_stop_;
    if (workload_.needs_prefill()) {
      on_phase(LoadPhase::kPrefill);
      run_on_every_host(&LoadHost::prefill_volume);
      run_on_every_host([this](const LoadHost& host) { return wait_after_prefill(host); });
    }
    if (!should_stop_) {
      run_on_every_host(
          [this](LoadHost& host) { return host.allocate_buffers(rate_shares_[host.get_index()]); });
      on_phase(LoadPhase::kLoad);
      run_timed_phase();
    }
    if (can_verify) {
      on_phase(LoadPhase::kReadBack);
      run_on_every_host(&LoadHost::read_back_volume);
    }
    run_on_every_host(&LoadHost::close_session);
    for (const Worker& worker : workers_) worker.runtime->stop();
    threads.clear();
    report_.statistics.volumes.resize(volumes_.size());
    for (const Worker& worker : workers_) report_.statistics.merge(worker.statistics);
  }

 private:
  using HostFunction = std::function<Task<>(LoadHost&)>;

  struct Worker {
    std::unique_ptr<UringRuntime> runtime;
    LoadStatistics statistics;
    RequestBuffers buffers;
    std::deque<LoadHost> hosts;
    Task<> phase_task;
    double rate_share = 0;
  };

  void add_volume(const VolumeDescription& description, HistoryFile& history) {
    const uint64_t volume_key = workers_.front().runtime->generate_random();
    LoadVolume& volume = volumes_.emplace_back();
    volume.description = description;
    volume.index = volumes_.size() - 1;
    volume.block_count = description.size_bytes / workload_.block_size;
    if (workload_.is_shared()) {
      volume.verifier = std::make_unique<HistoryRecorder>(volume_key, volume.index, history);
    } else {
      volume.verifier = std::make_unique<VersionVerifier>(volume_key, workload_.block_size,
                                                          volume.block_count, workload_.keeps_data);
    }
    volume.verifier->set_redundancy(workload_.redundancy);
  }

  void add_session(LoadVolume& volume, double rate_share, bool is_logging_enabled) {
    Worker& worker = *std::ranges::min_element(workers_, {}, &Worker::rate_share);
    worker.rate_share += rate_share;
    const PoolLocator& pool = volume.description.pool;
    const LocalMachine& machine = read_local_machine();
    const PoolClientOptions options{.identity = machine.get_identity(),
                                    .origin = machine.get_origin(),
                                    .request_timeout = workload_.timeout,
                                    .is_logging_enabled = is_logging_enabled};
    const LoadContext context{*worker.runtime, workload_, worker.statistics, worker.buffers,
                              should_stop_};
    const auto pools = std::make_shared<PoolClientSet>(*worker.runtime, *pool.cluster, options);
    worker.hosts.emplace_back(
        context, rate_shares_.size(), volume,
        create_volume_client(*worker.runtime, pools, pool, volume.description.id,
                             {volume.description.name, volume.description.identity}));
    rate_shares_.push_back(rate_share);
  }

  Task<> claim_named_volume(LoadHost& host) {
    const LoadVolume& volume = host.get_volume();
    if (host.get_index() == first_host_indexes_[volume.index] && !workload_.volume_names.empty() &&
        !workload_.is_read_only() && !volume.description.is_read_only) {
      co_await host.claim_volume();
    }
  }

  Task<> wait_after_prefill(const LoadHost& host) {
    if (host.get_index() > 0) co_return;
    co_await wait_for_journal_drain(*workers_.front().runtime, report_.volumes);
  }

  void run_timed_phase() {
    const Clock& clock = *workers_.front().runtime;  // Every UringRuntime has the same clock.
    const TimePoint start_time = clock.get_time();
    run_on_every_host([&](LoadHost& host) {
      return generate_requests(host, start_time, rate_shares_[host.get_index()]);
    });
    report_.elapsed = clock.get_time() - start_time;
  }

  void run_on_every_host(const HostFunction& function) {
    const auto completion = std::make_shared<std::latch>(std::ssize(workers_));
    for (Worker& worker : workers_) {
      worker.runtime->post([&worker, &function, completion] {
        worker.phase_task = run_on_worker(worker, function, completion);
      });
    }
    completion->wait();
  }

  static Task<> run_on_worker(Worker& worker, const HostFunction& function,
                              std::shared_ptr<std::latch> completion) {
    std::vector<Task<>> tasks;
    tasks.reserve(worker.hosts.size());
    for (LoadHost& host : worker.hosts) tasks.push_back(function(host));
    for (const Task<>& task : tasks) co_await task;
    completion->count_down();
  }

  LoadReport& report_;
  const Workload& workload_;
  std::atomic<bool>& should_stop_;
  std::deque<LoadVolume> volumes_;
  std::deque<Worker> workers_;
  std::vector<double> rate_shares_;
  std::vector<uint32_t> first_host_indexes_;  // By volume index.
};

Result<LoadReport> plan_run(UringRuntime& runtime, ClusterClient& client,
                            const ClusterConfig& cluster, const Workload& workload) {
  const auto volumes = runtime.run_task(select_volumes(runtime, client, cluster, workload));
  if (!volumes) return forward_error(volumes);
  std::vector<uint64_t> range_sizes(volumes->size());
  std::ranges::transform(*volumes, range_sizes.begin(), &VolumeDescription::size_bytes);
  const Result<Workload> resolved =
      resolve_workload(workload, range_sizes, count_available_cores());
  if (!resolved) return forward_error(resolved);
  return LoadReport{.workload = *resolved, .volumes = *volumes};
}

void count_failure(const Status& status, LoadStatistics& statistics) {
  if (status) return;
  ++statistics.error_count;
  statistics.failure_messages.push_back(status.error().message);
}

}  // namespace

Result<LoadReport> run_load(const ClusterConfig& cluster, const Workload& workload,
                            std::atomic<bool>& should_stop,
                            const std::function<void(LoadPhase)>& on_phase) {
  const Result<std::unique_ptr<UringRuntime>> created_runtime = UringRuntime::create();
  if (!created_runtime) return forward_error(created_runtime);
  UringRuntime& runtime = **created_runtime;
  // Its claims last until the hosts have their own, so that no other writer comes in between.
  auto client = std::make_unique<ClusterClient>(runtime, cluster, make_client_options(workload));
  const auto close_client = [&] {
    if (client) std::ignore = runtime.run_task(client->close_sessions());
    client.reset();
  };
  const absl::Cleanup client_cleanup = close_client;
  Result<LoadReport> report = plan_run(runtime, *client, cluster, workload);
  if (!report) return report;
  HistoryFile history;
  Status status = workload.is_shared() ? history.open(workload.history_path) : Status();
  if (!status) return forward_error(status);

  on_phase(LoadPhase::kPrepare);
  status = runtime.run_task(prepare_volumes(*client, workload, report->volumes));
  if (status) {
    HostGroup hosts(*report, should_stop);
    status = hosts.create_hosts(history);
    if (status) hosts.run_phases(on_phase, close_client);
  }
  const Status deleted =
      runtime.run_task(delete_scratch_volumes(runtime, cluster, workload, report->volumes));
  if (!status) return forward_error(status);
  count_failure(deleted, report->statistics);
  if (workload.is_shared()) count_failure(history.flush(), report->statistics);
  return report;
}

}  // namespace pairstore
