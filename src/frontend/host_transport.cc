#include "frontend/host_transport.h"

namespace pairstore {

HostTransport::HostTransport(std::unique_ptr<Stream> stream, MemoryBudget& budget)
    : stream_(std::move(stream)) {
  open_account(budget);
  stream_->set_handler(*this);
}

void HostTransport::open_account(MemoryBudget& budget) {
  budget_ = &budget;
  const auto publish_output_bytes = [this] {
    const uint64_t bytes = stream_->get_queued_bytes();
    state_.output_bytes.store(bytes, std::memory_order_relaxed);
    return bytes;
  };
  account_.emplace(budget, MemoryAccount::Options{
                               .peer_host = stream_->get_peer_host(),
                               .get_output_bytes = publish_output_bytes,
                               .on_grant = [this] { update_reading(); },
                               .on_eviction = [this](const Error& error) { handle_close(error); }});
}

bool HostTransport::release(Runtime& runtime) {
  if (is_closed_) return false;
  const uint64_t output_bytes = stream_->get_queued_bytes();
  stream_->set_reading_paused(true);
  released_stream_ = runtime.release_stream(stream_);
  if (!released_stream_) {
    report_close("the connection has ended");
    return false;
  }
  released_request_bytes_ = account_->get_request_bytes();
  released_transfer_bytes_ = account_->get_transfer_bytes();
  released_charge_.emplace(*budget_, output_bytes + released_transfer_bytes_);
  account_.reset();
  return true;
}

void HostTransport::resume(Runtime& runtime, MemoryBudget& budget) {
  released_charge_.reset();
  auto stream = runtime.resume_stream(std::move(released_stream_));
  if (!stream) {
    handle_close(stream.error());
    return;
  }
  stream_ = std::move(*stream);
  stream_->set_handler(*this);
  open_account(budget);
  account_->add_transfer(released_transfer_bytes_);
  update_account(static_cast<int64_t>(released_request_bytes_));
  is_paused_ = true;
  update_reading();
}

void HostTransport::update_account(int64_t request_bytes_change, bool is_limited) {
  if (!account_) return;
  account_->add_request(static_cast<uint64_t>(request_bytes_change));
  account_->update_output(is_limited);
}

bool HostTransport::try_reserve(uint64_t bytes) {
  if (account_->try_reserve(bytes)) return true;
  update_reading();
  return false;
}

void HostTransport::update_reading() {
  if (!account_) return;
  state_.is_waiting.store(account_->is_waiting(), std::memory_order_relaxed);
  const bool is_paused = account_->is_waiting() || must_pause_reading();
  if (std::exchange(is_paused_, is_paused) != is_paused) stream_->set_reading_paused(is_paused);
}

void HostTransport::report_close(std::string_view reason) {
  if (!std::exchange(is_closed_, true)) on_close_(reason);
}

size_t HostTransport::handle_data(ByteSpan data) {
  increase_counter(state_.activity_count, 1);
  ByteSpan rest = data;
  while (!is_closed_ && !is_paused_ && receive_pdu(rest)) {
    account_->update_output();
    account_->release_reservation();
    update_reading();
  }
  return data.size() - rest.size();
}

void HostTransport::handle_drain() {
  if (is_paused_) increase_counter(state_.activity_count, 1);
  account_->update_output();
  update_reading();
}

}  // namespace pairstore
