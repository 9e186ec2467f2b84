#include "controller/pool_node.h"

#include "base/audit.h"
#include "config/thread_plan.h"
#include "controller/admin_service.h"
#include "frontend/iscsi/target.h"
#include "frontend/native/host_service.h"
#include "frontend/nvme/target.h"
#include "frontend/request_router.h"
#include "protocol/endpoints.h"

namespace pairstore {
namespace {

// Routes the connections of both listeners to the parts of a running pool node.
class Services {
 public:
  Services(Runtime& runtime, Network& link_network, const PoolNodeOptions& options,
           JournalRegion& journal, std::unique_ptr<WorkerLoop> worker)
      : runtime_(runtime),
        link_network_(link_network),
        partner_endpoint_(get_link_endpoint(options.pool, 1 - options.controller_index)),
        connection_limiter_(options.pool.get_settings().connections),
        events_(options.events),
        load_(runtime, options.get_busy_time),
        activity_(runtime.get_time()),
        targets_(options.targets),
        memory_budget_(
            runtime, options.memory_budget_bytes,
            Logger(options.pool.get_pool().name, events_.get()).make_event_logger("memory")),
        router_(runtime, options.pool, options.controller_index, *targets_, memory_budget_,
                {.on_reply =
                     [this](const RequestContext& context, bool is_error) {
                       const TimePoint now = runtime_.get_time();
                       load_.record_reply(context.request, now - context.arrival_time, is_error);
                       if (!is_error) activity_.record_reply(context, now);
                     },
                 .find_partner_status = [this] { return find_partner_status(); },
                 .has_shelf_majority = [this] { return coordinator_.has_shelf_majority(); },
                 .get_record = std::bind_front(&Coordinator::get_record, &coordinator_)}),
        hosts_(runtime, options.pool, router_),
        nvme_target_(runtime, options.pool, options.controller_index, router_, events_.get()),
        iscsi_target_(runtime, link_network, options.pool, options.controller_index, router_,
                      events_.get()),
        store_worker_(std::move(worker), options.pool),
        coordinator_({.runtime = runtime,
                      .link_network = link_network,
                      .pool = options.pool,
                      .controller_index = options.controller_index,
                      .incarnation = options.incarnation,
                      .master_key = options.master_key,
                      .journal = journal,
                      .store_worker = store_worker_,
                      .hosts = router_,
                      .events = *events_,
                      .running_probe_count = options.running_probe_count}),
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

  Status listen(Runtime& runtime, Network& network, const Endpoint& endpoint, bool is_link) {
    auto listener = listen_for_connections(
        runtime, network, endpoint,
        [this, is_link](Service service, std::unique_ptr<Connection> connection) {
          accept_connection(service, is_link, std::move(connection));
        });
    if (!listener) return forward_error(listener);
    listeners_.push_back(std::move(*listener));
    return {};
  }

  StoreWorker& get_store_worker() { return store_worker_; }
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

  void accept_connection(Service service, bool is_link, std::unique_ptr<Connection> connection) {
    PartnerMonitor& partner = coordinator_.get_partner();
    if (service == Service::kHost || (service == Service::kRelay && !is_link)) {
      accept_host(service, is_link, std::move(connection));
    } else if (service == Service::kAdmin && !is_link) {
      admin_.add_connection(std::move(connection));
    } else if (service == Service::kWatchdog && !is_link) {
      partner.accept_watchdog_connection(std::move(connection));
    } else if (service == Service::kHeartbeat && is_link) {
      partner.accept_heartbeat_connection(std::move(connection));
    } else if (service == Service::kMirror && is_link) {
      coordinator_.add_mirror_connection(std::move(connection));
    } else if (service == Service::kJournalRead && is_link) {
      coordinator_.get_journal_reads().add_connection(std::move(connection));
    } else {
      connection->close_with_error({.code = ErrorCode::kProtocolError,
                                    .message = fmt::format("this address does not offer service {}",
                                                           std::to_underlying(service))});
    }
  }

  void accept_host(Service service, bool is_link, std::unique_ptr<Connection> connection) {
    const Principal principal = connection->get_principal();
    const Result<ConnectionSlot> slot = connection_limiter_.acquire_slot(
        principal, router_.find_hosts(),
        coordinator_.get_access().count_host_mappings(principal.host_name));
    if (!slot) {
      record_audit_event({.pool_name = partner_endpoint_.pool_name,
                          .user_name = principal.host_name,
                          .action = "connect",
                          .result = forward_error(slot)});
      connection->close_with_error(slot.error());
    } else if (service == Service::kHost) {
      hosts_.add_connection(std::move(connection), /*is_relayed=*/is_link, *slot);
    } else {
      // The partner must see the host's principal, not this controller's.
      Endpoint endpoint = partner_endpoint_;
      endpoint.principal = principal;
      endpoint.secret = derive_handshake_key(endpoint.secret, principal);
      hosts_.get_relays().add_relay(
          std::move(connection), open_connection(runtime_, link_network_, endpoint, Service::kHost),
          *slot);
    }
  }

  Runtime& runtime_;
  Network& link_network_;
  Endpoint partner_endpoint_;
  ConnectionLimiter connection_limiter_;
  std::shared_ptr<EventLog> events_;
  LoadMeter load_;
  ActivityMeter activity_;
  std::shared_ptr<TargetDirectory> targets_;
  MemoryBudget memory_budget_;
  RequestRouter router_;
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
    runtime.enable_io_threads(plan.pool_loop_io);
    auto worker = runtime.start_worker();
    if (!worker) return forward_error(worker);
    (*worker)->post_to_worker(
        [&loop = **worker, plan] { loop.get_runtime().enable_io_threads(plan.worker_io); });
    services_ =
        std::make_unique<Services>(runtime, link_network, options, journal_, std::move(*worker));
    for (size_t index = 0; index < plan.reader_count; ++index) {
      auto reader = runtime.start_worker();
      if (!reader) return forward_error(reader);
      services_->get_store_worker().add_reader(std::move(*reader), options.pool);
    }
    for (size_t index = 0; index < plan.encoder_count; ++index) {
      auto encoder = runtime.start_worker();
      if (!encoder) return forward_error(encoder);
      services_->get_store_worker().add_encoder(std::move(*encoder));
    }
    const size_t index = options.controller_index;
    Status status = services_->listen(
        runtime, runtime, get_controller_endpoint(options.pool, index), /*is_link=*/false);
    if (status) status = services_->listen_for_nvme();
    if (status) status = services_->listen_for_iscsi();
    if (!status) return status;
    services_->get_partner().start_echo_thread(options.pool, index);
    return services_->listen(runtime, link_network, get_link_endpoint(options.pool, index),
                             /*is_link=*/true);
  }

  [[nodiscard]] proto::PoolStatus get_status() const override { return services_->get_status(); }

  Status shut_down() override {
    if (services_) services_->record_final_commit();
    services_.reset();
    return journal_.close();
  }

 private:
  JournalRegion journal_;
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
