#pragma once

#include "frontend/host_front_end.h"
#include "frontend/nvme/association.h"

namespace pairstore::nvme {

// One pool's NVMe subsystem on one controller, and the pair's discovery subsystem. It takes each
// connection through Connect and authentication to its association.
class Target final : public HostFrontEnd {
 public:
  // The lowest RequestContext::connection_id that the target uses.
  static constexpr uint64_t kFirstConnectionId = 1ULL << 63U;

  Target(Runtime& runtime, const PoolLocator& pool, size_t controller_index);

  // Does nothing if the controller has no nvme_address.
  Status listen();

  void set_pool_state(const PoolState* state) override;
  void start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) override;
  void stop_serving(bool is_handover) override;
  void set_offline_reason(const std::string& /*reason*/) override {}
  [[nodiscard]] size_t get_host_count() const override;
  [[nodiscard]] size_t get_relay_count() const override;
  void send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                  Lsn committed_lsn) override;

 private:
  void add_connection(std::unique_ptr<Stream> stream);
  void handle_command(Queue& queue, const Command& command, ByteSpan data);
  Response execute_setup_command(Queue& queue, const Command& command, ByteSpan data);
  void update_attachment(Queue& queue) const;
  Response authenticate_queue(Queue& queue, const Command& command, ByteSpan data) const;
  void audit_refused_host(const std::string& host_nqn, std::string_view reason) const;
  Response connect_queue(Queue& queue, const Command& command, ByteSpan data);
  std::expected<Association*, StatusCode> create_association(Queue& queue, const Command& command,
                                                             const ConnectData& request);
  std::expected<Association*, StatusCode> find_association(const ConnectData& request);
  Association* find_controller(uint16_t controller_id);
  uint16_t allocate_controller_id();
  void close_other_associations(const Association& newest);

  void update_flow_control(Queue& queue) const;
  void close_queue(Queue& queue, std::string_view reason) const;
  void destroy_closed_connections();
  void publish_state();
  void handle_tick();

  Subsystem subsystem_;
  size_t controller_index_;
  std::string nqn_;
  std::map<uint64_t, Queue> queues_;              // Oldest first.
  std::map<uint64_t, Association> associations_;  // By RequestContext::connection_id.
  uint64_t next_id_ = kFirstConnectionId;
  uint16_t controller_counter_ = 0;
  std::optional<uint64_t> published_state_version_;
  PeriodicTimer tick_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace pairstore::nvme
