#pragma once

#include <memory>

#include "host/nbd/admission.h"
#include "host/nbd/input_time_tracker.h"
#include "host/nbd/nbd_protocol.h"
#include "host/nbd/negotiation.h"
#include "host/nbd/retry_filter.h"
#include "host/nbd/write_reply_tracker.h"

namespace pairstore::nbd {

// The kernel does not report when a peer reads its socket.
inline constexpr Duration kReplyPollInterval = std::chrono::milliseconds(20);

// The transmission phase of one connection: passes its requests to the pool client.
class Transmission final : private StreamHandler {
 public:
  // stream is paused, and has no request from before input_time. on_write_start runs before a write
  // that follows an interval without any.
  Transmission(Clock& clock, std::unique_ptr<Stream> stream, const NbdExport& volume,
               NegotiatedExport negotiated, Admission& admission, RetryFilter& retry_filter,
               TimePoint input_time, Callback<> on_write_start);

  // Ends once the connection has closed and the pool has answered all of its requests. Returns an
  // error if the client violated the protocol. Returns kCancelled if shut_down() has disconnected
  // it, or if it has closed the connection with unanswered requests, and kUnavailable if it has
  // closed an idle one without NBD_CMD_DISC.
  Task<Status> serve_requests();
  // Reads no more requests. The connection closes once those already submitted are answered.
  void shut_down();
  // Must be called when the export has another connection, before either submits a further request.
  void handle_other_connection();
  // Must be called when another gateway may have written the volume. If the client has
  // disconnected, it may have repeated its writes there, so the unfinished ones are cancelled.
  void handle_write_resumption();
  // See WriteReplyTracker.
  void set_write_barrier() { write_replies_.set_barrier(); }
  bool confirm_write_barrier();
  // See InputTimeTracker. The result of get_input_time() also covers the writes that are held
  // or incomplete.
  void advance_input_time(TimePoint time);
  [[nodiscard]] TimePoint get_input_time() const;
  // Ends the write activity if the client has read the replies to all writes.
  void confirm_idle_client();
  [[nodiscard]] uint64_t get_connection_id() const { return negotiated_.connection_id; }
  [[nodiscard]] size_t get_export_index() const { return negotiated_.export_index; }

 private:
  void stop_reading();
  void cancel_writes();
  Task<> wait_for_write_replies();
  struct Request;
  // See NegotiatedExport::record_write_activity and refused_write_digests.
  Status begin_write(const Request& request);
  void end_write_activity();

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
    uint64_t write_number = 0;            // From write_replies_, once a write has been submitted.
    TimePoint earliest_send_time{};       // See RetryFilter::Write.
    TimePoint receive_time{};

    [[nodiscard]] uint64_t get_memory_size() const;
    [[nodiscard]] uint64_t compute_digest() const;
  };

  size_t handle_data(ByteSpan data) override;
  void handle_drain() override;
  void handle_close(const Error& error) override;

  // Returns true if it has discarded the remaining input.
  bool close_if_abandoned();
  void handle_header(const RequestHeader& header);
  [[nodiscard]] bool can_admit_request() const;
  Task<> wait_for_admission();
  void admit_request();
  void consume_payload(ByteSpan& data);
  void submit_request(std::unique_ptr<Request> request);
  Task<> attach_before_writes();
  void submit_block_status(std::unique_ptr<Request> request);
  void finish_request(const Request& request, const Status& status, ByteSpan reply_data = {});
  void update_memory_use();

  Clock& clock_;
  std::unique_ptr<Stream> stream_;  // Null once the client has disconnected.
  const NbdExport& volume_;
  NegotiatedExport negotiated_;
  Admission& admission_;
  RetryFilter& retry_filter_;
  InputTimeTracker input_times_;
  Callback<> on_write_start_;
  TimePoint next_write_start_time_;  // The earliest time of the next call of on_write_start_.
  State state_ = State::kReadingHeader;
  Status status_;
  std::unique_ptr<Request> next_request_;
  size_t received_payload_size_ = 0;
  uint64_t consumed_bytes_ = 0;  // The sum of the results of handle_data().
  size_t buffered_bytes_ = 0;    // What its last call has left in the stream.
  uint64_t request_bytes_ = 0;   // Memory of admitted requests.
  uint64_t memory_bytes_ = 0;    // request_bytes_ plus queued replies, as reported to admission_.
  Condition stop_condition_;
  Task<> admission_task_;
  bool shares_export_ = false;  // It has been open together with another connection.
  bool has_disconnect_request_ = false;
  bool is_attached_ = false;
  size_t recorded_write_count_ = 0;  // Since the last end_write_activity().
  std::optional<TimePoint> first_write_time_;
  std::vector<std::unique_ptr<Request>> held_writes_;  // They wait for attachment_task_.
  Task<> attachment_task_;
  WriteReplyTracker write_replies_;
};

}  // namespace pairstore::nbd
