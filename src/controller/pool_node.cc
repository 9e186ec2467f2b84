#include "controller/pool_node.h"

#include "base/audit.h"
#include "config/thread_plan.h"
#include "controller/admin_service.h"
#include "controller/copier_thread.h"
#include "controller/snapshot_read_audit.h"
#include "frontend/iscsi/target.h"
#include "frontend/native/host_service.h"
#include "frontend/nvme/target.h"
#include "frontend/request_router.h"
#include "protocol/endpoints.h"

namespace pairstore {
namespace {

// An unusable new key file must not keep a controller from starting. A rotation reports it.
MasterKeys load_initial_keys(const PoolNodeOptions& options) {
  MasterKeys keys{.newest = options.master_key};
  if (const auto loaded = options.load_master_keys()) keys.add_keys(*loaded);
  return keys;
}

// Routes the connections of both listeners to the parts of a running pool node.
class Services {
 public:
  Services(Runtime& runtime, Network& link_network, const PoolNodeOptions& options,
           JournalRegion& journal, std::unique_ptr<WorkerLoop> worker, SharedThreads& threads)
      : runtime_(runtime),
        acceptor_(threads.share_acceptor(runtime)),
        link_network_(link_network),
        partner_endpoint_(get_link_endpoint(options.pool, 1 - options.controller_index)),
        connection_limiter_(options.pool.get_settings().connections),
        events_(options.events),
        load_(runtime, options.get_busy_time),
        snapshot_audit_(runtime, options.pool.get_pool().name),
        activity_(runtime.get_time(),
                  [this](VolumeId volume_id, CredentialId credential_id) {
                    snapshot_audit_.record_read(coordinator_.get_catalog(),
                                                coordinator_.get_access().get_hosts(), volume_id,
                                                credential_id);
                  }),
        targets_(options.targets),
        memory_budget_(
            runtime, options.memory_budget_bytes,
            Logger(options.pool.get_pool().name, events_.get()).make_event_logger("memory"),
            PoolThreads::get_budget_part_count(threads.get_front_end_count())),
        copier_(runtime, options.pool, options.core_count, Logger(options.pool.get_pool().name)),
        router_(runtime, options.pool, options.controller_index, *targets_, memory_budget_,
                {.on_reply =
                     [this](const RequestContext& context, bool is_error) {
                       const TimePoint now = runtime_.get_time();
                       load_.record_reply(context.request, now - context.arrival_time, is_error);
                       if (!is_error) activity_.record_reply(context, now);
                       record_host_latency(context.request, now - context.arrival_time);
                     },
                 .find_partner_status = [this] { return find_partner_status(); },
                 .has_shelf_majority = [this] { return coordinator_.has_shelf_majority(); },
                 .get_record = std::bind_front(&Coordinator::get_record, &coordinator_),
                 .on_tick = std::bind_front(&CopierThread::update_senders, &copier_),
                 .execute_copy_job = std::bind_front(&CopierThread::execute_copy_job, &copier_)}),
        threads_(runtime, router_, threads.share_front_ends(runtime, options.pool),
                 options.pool.get_settings().threads.mode == ThreadMode::kAlways),
        hosts_(runtime, options.pool, router_, threads_),
        nvme_target_(runtime, options.pool, options.controller_index, router_, threads_,
                     options.core_count, events_.get()),
        iscsi_target_(runtime, link_network, options.pool, options.controller_index, router_,
                      threads_, events_.get()),
        store_worker_(std::move(worker), options.pool),
        coordinator_({.runtime = runtime,
                      .link_network = link_network,
                      .pool = options.pool,
                      .controller_index = options.controller_index,
                      .incarnation = options.incarnation,
                      .master_keys = load_initial_keys(options),
                      .journal = journal,
                      .store_worker = store_worker_,
                      .hosts = router_,
                      .events = *events_,
                      .speed = options.speed ? options.speed : std::make_shared<SharedSpeedState>(),
                      .running_probe_count = options.running_probe_count,
                      .journal_resize = options.journal_resize}),
        admin_({.clock = runtime,
                .network = runtime,
                .coordinator = coordinator_,
                .router = router_,
                .relays = hosts_.get_relays(),
                .load = load_,
                .activity = activity_,
                .events = *events_,
                .options = options}) {
    router_.add_front_end(hosts_);
    router_.add_front_end(nvme_target_);
    router_.add_front_end(iscsi_target_);
  }
  Services(const Services&) = delete;
  Services& operator=(const Services&) = delete;
  ~Services() { router_.detach_pool(); }

  Status listen_for_clients(const Endpoint& endpoint) {
    return add_listener(
        listen_on_worker(*acceptor_, endpoint, std::bind_front(&Services::accept_client, this)));
  }
  // The link has few handshakes, and its network belongs to the loop.
  Status listen_for_partner(const Endpoint& endpoint) {
    return add_listener(listen_for_connections(runtime_, link_network_, endpoint,
                                               std::bind_front(&Services::accept_partner, this)));
  }

  StoreWorker& get_store_worker() { return store_worker_; }
  Status start_log_threads(size_t count) { return coordinator_.start_log_threads(count); }
  void record_final_commit() { coordinator_.record_final_commit(); }
  PartnerMonitor& get_partner() { return coordinator_.get_partner(); }

  Status listen_for_nvme() { return nvme_target_.listen(); }
  Status listen_for_iscsi() { return iscsi_target_.listen(); }

  [[nodiscard]] proto::PoolStatus get_status() const { return admin_.get_status(); }

 private:
  const proto::PeerStatus* find_partner_status() {
    const PartnerMonitor& partner = coordinator_.get_partner();
    const auto& status = partner.get_status();
    return status && !partner.get_alert() ? &*status : nullptr;
  }

  Status add_listener(Result<std::unique_ptr<Listener>> listener) {
    if (!listener) return forward_error(listener);
    listeners_.push_back(std::move(*listener));
    return {};
  }

  void accept_client(Service service, PortableConnection portable) {
    runtime_.monitor_stream(*portable.stream);
    const Result<ConnectionSlot> slot = acquire_slot(service, portable.principal);
    if (service == Service::kHost && slot) {
      hosts_.add_connection(std::move(portable), *slot);
      return;
    }
    auto connection = resume_connection(runtime_, std::move(portable));
    if (!connection) return;
    if (!slot) {
      (*connection)->close_with_error(slot.error());
    } else if (service == Service::kRelay) {
      relay_host(std::move(*connection), *slot);
    } else if (service == Service::kAdmin) {
      admin_.add_connection(std::move(*connection));
    } else if (service == Service::kWatchdog) {
      coordinator_.get_partner().accept_watchdog_connection(std::move(*connection));
    } else {
      refuse_service(**connection, service);
    }
  }

  void accept_partner(Service service, std::unique_ptr<Connection> connection) {
    if (service == Service::kHost) {
      if (const Result<ConnectionSlot> slot = acquire_slot(service, connection->get_principal())) {
        hosts_.add_relayed_connection(std::move(connection), *slot);
      } else {
        connection->close_with_error(slot.error());
      }
    } else if (service == Service::kHeartbeat) {
      coordinator_.get_partner().accept_heartbeat_connection(std::move(connection));
    } else if (service == Service::kMirror) {
      coordinator_.add_mirror_connection(std::move(connection));
    } else if (service == Service::kSecondaryMirror) {
      coordinator_.add_secondary_mirror_connection(std::move(connection));
    } else if (service == Service::kJournalRead) {
      coordinator_.get_journal_reads().add_connection(std::move(connection));
    } else {
      refuse_service(*connection, service);
    }
  }

  static void refuse_service(Connection& connection, Service service) {
    connection.close_with_error({.code = ErrorCode::kProtocolError,
                                 .message = fmt::format("this address does not offer service {}",
                                                        std::to_underlying(service))});
  }

  // Only hosts' connections are limited.
  Result<ConnectionSlot> acquire_slot(Service service, const Principal& principal) {
    if (service != Service::kHost && service != Service::kRelay) return ConnectionSlot();
    Result<ConnectionSlot> slot = connection_limiter_.acquire_slot(
        principal, router_.find_hosts(),
        coordinator_.get_access().count_host_mappings(principal.host_name));
    if (!slot) {
      record_audit_event({.pool_name = partner_endpoint_.pool_name,
                          .user_name = principal.host_name,
                          .action = "connect",
                          .result = forward_error(slot)});
    }
    return slot;
  }

  void relay_host(std::unique_ptr<Connection> connection, ConnectionSlot slot) {
    // The partner must see the host's principal, not this controller's.
    Endpoint endpoint = partner_endpoint_;
    endpoint.principal = connection->get_principal();
    endpoint.secret = derive_handshake_key(endpoint.secret, endpoint.principal);
    hosts_.get_relays().add_relay(
        std::move(connection), open_connection(runtime_, link_network_, endpoint, Service::kHost),
        std::move(slot));
  }

  void record_host_latency(const HostRequest& request, Duration latency) {
    const bool is_read = request.opcode == HostOpcode::kRead;
    if (!is_read && !has_write_data(request.opcode)) return;
    store_worker_.get_host_latencies().record_request(is_read, request.length, latency);
  }

  Runtime& runtime_;
  std::unique_ptr<WorkerLoop> acceptor_;
  Network& link_network_;
  Endpoint partner_endpoint_;
  ConnectionLimiter connection_limiter_;
  std::shared_ptr<EventLog> events_;
  LoadMeter load_;
  SnapshotReadAudit snapshot_audit_;
  ActivityMeter activity_;
  std::shared_ptr<TargetDirectory> targets_;
  MemoryBudget memory_budget_;
  CopierThread copier_;
  RequestRouter router_;
  PoolThreads threads_;
  HostService hosts_;
  nvme::Target nvme_target_;
  iscsi::Target iscsi_target_;
  StoreWorker store_worker_;
  Coordinator coordinator_;
  AdminService admin_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

class ControllerPoolNode final : public PoolNode {
 public:
  explicit ControllerPoolNode(JournalRegion journal) : journal_(std::move(journal)) {}

  Status start(Runtime& runtime, Network& link_network, const PoolNodeOptions& options) {
    const ThreadPlan plan = plan_threads(options.pool, options.core_count);
    auto worker = runtime.start_worker();
    if (!worker) return forward_error(worker);
    auto threads =
        options.threads ? options.threads : SharedThreads::start(runtime, plan.reader_count);
    if (!threads) return forward_error(threads);
    threads_ = std::move(*threads);
    services_ = std::make_unique<Services>(runtime, link_network, options, journal_,
                                           std::move(*worker), *threads_);
    for (FrontEndThread& reader : threads_->share_front_ends(runtime, options.pool)) {
      services_->get_store_worker().add_reader(std::move(reader.loop), options.pool);
    }
    for (size_t index = 0; index < plan.encoder_count; ++index) {
      auto encoder = runtime.start_worker();
      if (!encoder) return forward_error(encoder);
      (*encoder)->set_name("encoder");
      services_->get_store_worker().add_encoder(std::move(*encoder), options.pool);
    }
    if (Status status = services_->start_log_threads(plan.log_count); !status) return status;
    const size_t index = options.controller_index;
    Status status = services_->listen_for_clients(get_controller_endpoint(options.pool, index));
    if (status) status = services_->listen_for_nvme();
    if (status) status = services_->listen_for_iscsi();
    if (!status) return status;
    services_->get_partner().start_echo_thread(options.pool, index);
    return services_->listen_for_partner(get_link_endpoint(options.pool, index));
  }

  [[nodiscard]] proto::PoolStatus get_status() const override { return services_->get_status(); }

  Status shut_down() override {
    if (services_) services_->record_final_commit();
    services_.reset();
    return journal_.close();
  }

 private:
  JournalRegion journal_;
  std::shared_ptr<SharedThreads> threads_;
  std::unique_ptr<Services> services_;
};

}  // namespace

Result<std::unique_ptr<PoolNode>> start_pool_node(Runtime& runtime, Network& link_network,
                                                  const PoolNodeOptions& options) {
  auto journal = JournalRegion::open(runtime, options.pool, options.controller_index);
  if (!journal) return forward_error(journal);
  auto node = std::make_unique<ControllerPoolNode>(std::move(*journal));
  if (const Status status = node->start(runtime, link_network, options); !status) {
    std::ignore = node->shut_down();  // Otherwise the next reboot would invalidate the journal.
    return forward_error(status);
  }
  return node;
}

}  // namespace pairstore
