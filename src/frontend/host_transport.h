#pragma once

#include <atomic>

#include "frontend/memory_budget.h"
#include "runtime/runtime.h"

namespace pairstore {

// The socket of an NVMe or iSCSI connection with its MemoryAccount, on whichever thread its
// TransportHandle places it. A derived class parses and sends the protocol's PDUs.
class HostTransport : private StreamHandler {
 public:
  // Only the transport's thread writes it, and any may read it.
  struct alignas(64) PublishedState {
    std::atomic<uint64_t> output_bytes = 0;
    std::atomic<uint64_t> received_output_bytes = 0;  // All data that the loop has passed on.
    std::atomic<uint64_t> activity_count = 0;         // Grows whenever the host proves to be alive.
    std::atomic<bool> is_waiting = false;             // For memory.
  };

  // The connection has ended, or the host has violated the protocol. It is not called by close(),
  // and must not destroy the transport. Must be set before control returns to the event loop.
  void set_close_callback(Callback<std::string_view /*reason*/> on_close) {
    on_close_ = std::move(on_close);
  }
  // Leaves the thread of runtime, unless the connection has ended. Not from a callback. After a
  // success, only resume() or destruction may follow.
  [[nodiscard]] bool release(Runtime& runtime);
  // Continues on the thread of runtime and budget.
  void resume(Runtime& runtime, MemoryBudget& budget);
  // Stops all input and output. The socket closes when the transport is destroyed.
  void close() { is_closed_ = true; }

  // Adds to the bytes of the requests that have been delivered and not answered. is_limited as in
  // MemoryAccount::update_output().
  void update_account(int64_t request_bytes_change, bool is_limited = false);
  void record_received_output(uint64_t bytes) {
    increase_counter(state_.received_output_bytes, bytes);
  }
  [[nodiscard]] uint64_t get_output_bytes() const { return stream_->get_queued_bytes(); }
  [[nodiscard]] const PublishedState& get_published_state() const { return state_; }

 protected:
  HostTransport(std::unique_ptr<Stream> stream, MemoryBudget& budget);

  // Handles the PDU at the front of input and removes it. Returns false if it is incomplete, or
  // must wait.
  virtual bool receive_pdu(ByteSpan& input) = 0;
  // Reading also pauses while the account waits for memory.
  [[nodiscard]] virtual bool must_pause_reading() const = 0;

  // Returns false, and pauses reading, if the next PDU must wait for bytes of memory.
  [[nodiscard]] bool try_reserve(uint64_t bytes);
  void update_reading();
  void report_close(std::string_view reason);

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // False between release() and resume(), and after resume() has failed.
  [[nodiscard]] bool has_stream() const { return stream_ != nullptr; }
  [[nodiscard]] Stream& get_stream() const { return *stream_; }
  MemoryAccount& get_account() { return *account_; }

 private:
  static void increase_counter(std::atomic<uint64_t>& counter, uint64_t value) {
    counter.store(counter.load(std::memory_order_relaxed) + value, std::memory_order_relaxed);
  }

  size_t handle_data(ByteSpan data) final;
  void handle_drain() final;
  void handle_close(const Error& error) final { report_close(error.message); }

  void open_account(MemoryBudget& budget);

  std::unique_ptr<Stream> stream_;
  Callback<std::string_view> on_close_;
  MemoryBudget* budget_ = nullptr;
  std::optional<MemoryAccount> account_;  // Absent between release() and resume().
  std::unique_ptr<PortableStream> released_stream_;
  std::optional<MemoryBudget::PortableCharge> released_charge_;
  uint64_t released_request_bytes_ = 0;
  uint64_t released_transfer_bytes_ = 0;
  bool is_paused_ = false;
  bool is_closed_ = false;
  PublishedState state_;
};

}  // namespace pairstore
