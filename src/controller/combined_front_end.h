#pragma once

#include "controller/load_meter.h"
#include "frontend/nvme/target.h"

namespace pairstore {

// Presents the native and the NVMe front end to the coordinator as one, and meters their replies.
class CombinedFrontEnd final : public HostFrontEnd {
 public:
  CombinedFrontEnd(HostFrontEnd& native, nvme::Target& nvme, LoadMeter& load)
      : native_(native), nvme_(nvme), load_(load) {}

  void set_pool_state(const PoolState* state) override {
    native_.set_pool_state(state);
    nvme_.set_pool_state(state);
  }
  void start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) override {
    native_.start_serving(server, announcement);
    nvme_.start_serving(server, announcement);
  }
  void stop_serving(bool is_handover) override {
    native_.stop_serving(is_handover);
    nvme_.stop_serving(is_handover);
  }
  void set_offline_reason(const std::string& reason) override {
    native_.set_offline_reason(reason);
    nvme_.set_offline_reason(reason);
  }
  [[nodiscard]] size_t get_host_count() const override {
    return native_.get_host_count() + nvme_.get_host_count();
  }
  [[nodiscard]] size_t get_relay_count() const override {
    return native_.get_relay_count() + nvme_.get_relay_count();
  }
  void send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                  Lsn committed_lsn) override {
    load_.record_reply(context.request, context.arrival_time, /*is_error=*/!result);
    (context.connection_id < nvme::Target::kFirstConnectionId ? native_ : nvme_)
        .send_reply(context, result, committed_lsn);
  }

 private:
  HostFrontEnd& native_;
  HostFrontEnd& nvme_;
  LoadMeter& load_;
};

}  // namespace pairstore
