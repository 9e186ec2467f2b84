#include "frontend/native/connection_group.h"

#include "base/test_hooks.h"

namespace pairstore {

ConnectionGroup::ConnectionGroup(Runtime& runtime, ThreadContext& context,
                                 const Settings::Detection& settings, Handler& handler)
    : context_(context),
      handler_(handler),
      link_(
          runtime, context.thread,
          [this](std::span<IncomingRequest> requests) {
            for (IncomingRequest& incoming : requests) handler_.handle_request(std::move(incoming));
            if (link_.has_thread()) handler_.handle_batch_end();
          },
          [this](std::span<OutgoingFrame> frames) {
            for (const OutgoingFrame& frame : frames) connections_->send_frame(frame);
          }) {
  link_.run_on_thread([this, &settings] {
    const auto report_close = [this](uint64_t connection_id) {
      link_.run_on_loop([this, connection_id] { handler_.handle_close(connection_id); });
    };
    connections_.emplace(context_.runtime, settings, *context_.budget,
                         HostConnections::Callbacks{
                             .on_request = std::bind_front(&ConnectionGroup::push_request, this),
                             .on_close = report_close});
  });
}

ConnectionGroup::~ConnectionGroup() {
  if (link_.has_thread()) context_.thread->run_on_worker([this] { connections_.reset(); });
}

void ConnectionGroup::push_request(IncomingRequest&& incoming) {
  if (link_.has_thread()) {
    if (incoming.request.opcode != HostOpcode::kKeepalive) context_.runtime.request_polling();
    incoming.payload =
        context_.preparer.prepare_payload(incoming.request, incoming.payload.get_bytes());
  }
  link_.push_input(std::move(incoming));
}

void ConnectionGroup::resume_host(uint64_t connection_id, PortableHost portable) {
  link_.run_on_thread([this, connection_id, portable = std::move(portable)]() mutable {
    connections_->resume_host(connection_id, std::move(portable));
  });
}

void ConnectionGroup::release_host(uint64_t connection_id) {
  link_.run_on_thread([this, connection_id] {
    std::optional<PortableHost> portable = connections_->release_host(connection_id);
    if (!portable) return;
    link_.run_on_loop([this, connection_id, portable = std::move(*portable)]() mutable {
      handler_.handle_release(connection_id, std::move(portable));
    });
  });
}

void ConnectionGroup::send_frame(OutgoingFrame&& frame) {
  if (link_.has_thread()) frame.retain_body();
  link_.push_output(std::move(frame));
}

void ConnectionGroup::close_connection(uint64_t connection_id, Error error) {
  link_.run_on_thread([this, connection_id, error = std::move(error)] {
    connections_->close_connection(connection_id, error);
  });
}

void ConnectionGroup::send_read_reply(Epoch epoch, uint64_t connection_id,
                                      const HostRequest& request, ByteSpan data,
                                      Lsn committed_lsn) {
  if (epoch != context_.epoch) return;
  OutgoingFrame frame = OutgoingFrame::make_reply(request, data, committed_lsn);
  frame.connection_id = connection_id;
  if (connections_->try_send_own_reply(frame)) return;
  record_probe("front_end.stray_reply");
  frame.retain_body();
  link_.run_on_loop([this, epoch, frame = std::move(frame)]() mutable {
    handler_.handle_stray_reply(epoch, std::move(frame));
  });
}

}  // namespace pairstore
