#pragma once

#include <deque>
#include <memory>

#include "base/task_set.h"
#include "host/nbd/admission.h"
#include "host/nbd/dirty_bitmap.h"
#include "host/nbd/disconnect_scanner.h"
#include "host/nbd/export_claim.h"
#include "host/nbd/nbd_protocol.h"
#include "host/nbd/negotiation.h"

namespace pairstore::nbd {

// The transmission phase of one connection: passes its requests to the pool client.
class Transmission final : private StreamHandler {
 public:
  // stream is paused, and negotiated has siblings.
  Transmission(Clock& clock, std::unique_ptr<Stream> stream, const NbdExport& volume,
               NegotiatedExport negotiated, Admission& admission, ExportClaim& claim);

  // Ends once the connection has closed and the pool has answered all of its requests. Succeeds
  // only after NBD_CMD_DISC. Fails with kCancelled if shut_down() has disconnected the client, with
  // kUnavailable if that has closed the connection, and otherwise for a violation of the protocol.
  Task<Status> serve_requests();
  // Reads no more requests. The connection closes once those already submitted are answered.
  void shut_down();
  // Closes the connection without any further reply.
  void disconnect_client();
  // Must be called when another gateway may have written the volume. If the client has
  // disconnected, it may have repeated its writes there, so the unfinished ones are cancelled.
  void handle_write_resumption();
  [[nodiscard]] bool has_unfinished_writes() const { return write_count_ > 0; }

 private:
  void stop_reading();
  // Also looks at the input that the stream has yet to receive.
  [[nodiscard]] bool has_disconnect_request() const;
  void cancel_writes();

  enum class State : uint8_t {
    kReadingHeader,
    kAwaitingAdmission,  // next_request_ has a header. The stream is paused.
    kReadingPayload,     // next_request_ is an admitted write.
    kStopped,
  };

  struct Request {
    RequestHeader header;
    Status validation;
    size_t buffer_size = 0;               // 0 if the request is invalid: its payload is discarded.
    std::unique_ptr<std::byte[]> buffer;  // NOLINT(modernize-avoid-c-arrays): not initialized.

    [[nodiscard]] uint64_t get_memory_size() const;
  };

  size_t handle_data(ByteSpan data) override;
  void handle_drain() override;
  void handle_close(const Error& error) override;

  void handle_header(const RequestHeader& header);
  void check_siblings();
  [[nodiscard]] bool can_admit_request() const;
  [[nodiscard]] bool can_defer_request() const;
  [[nodiscard]] bool can_admit_deferred_read() const;
  [[nodiscard]] std::unique_ptr<Request> create_request(const RequestHeader& header) const;
  void poll_sockets();
  Task<> wait_for_admission();
  void start_request();
  void allocate_buffer(Request& request);
  Task<> serve_deferred_reads();
  void consume_payload(ByteSpan& data);
  void submit_request(std::unique_ptr<Request> request);
  Task<> attach_before_writes();
  Task<> describe_dirty_blocks(std::unique_ptr<Request> request);
  void submit_block_status(std::unique_ptr<Request> request);
  void finish_request(const Request& request, const Status& status, ByteSpan reply_data = {});
  void update_memory_use();

  std::unique_ptr<Stream> stream_;  // Null once the client has disconnected.
  const NbdExport& volume_;
  NegotiatedExport negotiated_;
  Admission& admission_;
  ExportClaim& claim_;
  State state_ = State::kReadingHeader;
  Status status_;
  std::unique_ptr<Request> next_request_;
  size_t received_payload_size_ = 0;
  uint64_t request_bytes_ = 0;  // Memory of admitted requests.
  uint64_t memory_bytes_ = 0;   // request_bytes_ plus queued replies, as reported to admission_.
  Condition stop_condition_;
  Task<> admission_task_;
  // Runs during kAwaitingAdmission, because neither another loop nor a paused stream reports an
  // end.
  std::unique_ptr<Timer> poll_timer_;
  Duration poll_interval_{};
  size_t write_count_ = 0;  // The submitted writes, trims and zeroes that are unfinished.
  // Other connections wait for the writes of a client that has hung up, which may never read its
  // replies. So the requests that precede those writes and lack memory are executed after them.
  // The socket's buffer bounds their number.
  std::deque<RequestHeader> deferred_reads_;
  bool has_hung_up_ = false;
  bool is_abandoned_ = false;          // The client has closed without NBD_CMD_DISC.
  bool are_writes_cancelled_ = false;  // Also those that have yet to be read.
  bool has_ending_sibling_ = false;    // As of a time after the input that is being handled.
  DisconnectScanner scanner_;          // It has seen all input that stream_ has presented.
  size_t unconsumed_size_ = 0;         // The part of that which stream_ will present again.
  bool is_attached_ = false;
  std::vector<std::unique_ptr<Request>> held_writes_;  // They wait for attachment_task_.
  Task<> attachment_task_;
  DirtyBitmap dirty_bitmap_{volume_};
  TaskSet dirty_bitmap_tasks_;
};

}  // namespace pairstore::nbd
