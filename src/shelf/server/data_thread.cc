#include "shelf/server/data_thread.h"

#include "base/test_hooks.h"
#include "shelf/server/device_window.h"
#include "shelf/server/shelf_disk.h"
#include "shelf/server/thread_load_policy.h"

namespace pairstore {
namespace {

// After a slow transfer, the pool's thread gets all requests for this long. Its DeviceQueue
// measures the device, and keeps it from delaying the log and the mailbox.
constexpr Duration kSlowDeviceBackoff = std::chrono::milliseconds(200);

void add_to_counter(std::atomic<uint64_t>& counter, uint64_t value) {
  // Only one thread writes it, so it needs no locked instruction.
  counter.store(counter.load(std::memory_order_relaxed) + value, std::memory_order_relaxed);
}

}  // namespace

class DataThread::Worker final : private ShelfConnections::Handler {
 public:
  Worker(DataThread& parent, uint64_t first_connection_id)
      : parent_(parent),
        runtime_(parent.loop_->get_runtime()),
        connections_(*this, first_connection_id),
        passed_requests_(
            runtime_, std::bind_front(&WorkerLoop::post_to_parent, parent.loop_.get()),
            [&parent,
             lifetime = parent.lifetime_.make_observer()](std::span<QueuedShelfRequest> entries) {
              if (lifetime.expired()) return;
              for (const QueuedShelfRequest& entry : entries) {
                parent.dependencies_.handler.handle_request(entry.request, entry.payload);
              }
            }) {
    connections_.start_reading();
  }

  ShelfConnections& get_connections() { return connections_; }

 private:
  void handle_request(const ReceivedShelfRequest& request, ByteSpan payload) override {
    if (request.opcode == ShelfOpcode::kRead) runtime_.request_polling();
    if (is_data_transfer(request)) {
      const TimePoint now = runtime_.get_time();
      if (load_policy_.is_due(now)) balance_load(request.connection_id, now);
      if (try_start_transfer(request, payload, now)) return;
    }
    passed_requests_.push_message({request, copy_bytes(payload)});
  }

  void handle_disconnect(uint64_t connection_id) override {
    passed_requests_.post_callback(
        [&parent = parent_, lifetime = parent_.lifetime_.make_observer(), connection_id] {
          if (!lifetime.expired()) parent.dependencies_.handler.handle_disconnect(connection_id);
        });
  }

  // The busiest connections are the most likely ones to be chosen.
  void balance_load(uint64_t connection_id, TimePoint now) {
    using enum ThreadLoadPolicy::Action;
    const Dependencies& dependencies = parent_.dependencies_;
    const auto action = load_policy_.choose_action(now, dependencies.get_busy_time(runtime_));
    const auto& pass_connection =
        action == kPassToNext ? dependencies.pass_to_next : dependencies.pass_to_previous;
    if (action == kKeep || !pass_connection ||
        (action == kPassToNext && connections_.get_connection_count() == 1)) {
      return;
    }
    record_probe(action == kPassToNext ? "shelf.connection_passed_to_next"
                                       : "shelf.connection_passed_to_previous");
    connections_.release_connection(
        connection_id, runtime_, [this, &pass_connection](PortableConnection connection) {
          passed_requests_.post_callback([&pass_connection,
                                          lifetime = parent_.lifetime_.make_observer(),
                                          connection = std::move(connection)]() mutable {
            if (!lifetime.expired()) pass_connection(std::move(connection));
          });
        });
  }

  [[nodiscard]] bool is_within_limits(bool is_read, size_t length) const {
    const Limits& limits = parent_.dependencies_.limits;
    return in_flight_bytes_ < limits.max_in_flight_bytes.load(std::memory_order_relaxed) &&
           length <= limits.max_transfer_size.load(std::memory_order_relaxed) &&
           (is_read || limits.allows_writes.load(std::memory_order_relaxed));
  }

  bool try_start_transfer(const ReceivedShelfRequest& request, ByteSpan payload, TimePoint now) {
    const bool is_read = request.opcode == ShelfOpcode::kRead;
    const size_t length = is_read ? request.length : payload.size();
    const auto& files = parent_.files_.files;
    FencedDiskFile* fenced =
        request.disk_index < files.size() ? files[request.disk_index] : nullptr;
    if (fenced == nullptr || !is_within_limits(is_read, length)) return false;
    DiskFile& file = fenced->get_file();
    if (now < backoff_end_time_ ||
        !check_transfer_range(request.offset, length, file.get_size() - kDiskLabelSize, "") ||
        !fenced->try_start_operation({request.epoch, request.session_token}, now,
                                     DeviceWindow::kMaxQueueingDelay)) {
      return false;
    }
    record_probe("shelf.data_thread_transfer");
    in_flight_bytes_ += length;
    add_to_counter(is_read ? parent_.counters_.read_bytes : parent_.counters_.written_bytes,
                   length);
    const Transfer transfer{request, fenced, length, now};
    const uint64_t offset = kDiskLabelSize + request.offset;
    if (is_read) {
      file.read(offset, length, std::bind_front(&Worker::finish_transfer, this, transfer));
      return true;
    }
    report_shelf_write(request.epoch);
    const bool is_durable = request.opcode == ShelfOpcode::kWriteDurable;
    file.write(offset, payload, is_durable ? Durability::kDurable : Durability::kVolatile,
               [this, transfer](const Status& status) {
                 finish_transfer(transfer, status ? Result<ByteSpan>() : forward_error(status));
               });
    return true;
  }

  struct Transfer {
    ReceivedShelfRequest request;
    FencedDiskFile* file;
    size_t length;
    TimePoint start_time;
  };

  void finish_transfer(const Transfer& transfer, const Result<ByteSpan>& result) {
    const TimePoint now = runtime_.get_time();
    const bool is_failed_write = !result && transfer.request.opcode != ShelfOpcode::kRead;
    parent_.dependencies_.history.record_completion(
        transfer.start_time, now, kStallTimeoutsPerOperation * parent_.dependencies_.stall_timeout);
    transfer.file->finish_operation(transfer.start_time, now,
                                    is_failed_write ? forward_error(result) : Status());
    in_flight_bytes_ -= transfer.length;
    if (now - transfer.start_time > DeviceWindow::kMaxQueueingDelay) {
      record_probe("shelf.data_thread_backoff");
      backoff_end_time_ = now + kSlowDeviceBackoff;
    }
    add_to_counter(parent_.counters_.reply_count, 1);
    if (!result) add_to_counter(parent_.counters_.error_count, 1);
    connections_.send_reply(transfer.request, transfer.request.epoch, result);
  }

  DataThread& parent_;
  Runtime& runtime_;
  ShelfConnections connections_;
  BatchQueue<QueuedShelfRequest> passed_requests_;  // Bounded by the connections' limits.
  ThreadLoadPolicy load_policy_;
  uint64_t in_flight_bytes_ = 0;
  TimePoint backoff_end_time_ = TimePoint::min();
};

DataThread::DataThread(std::unique_ptr<WorkerLoop> loop, uint64_t first_connection_id,
                       Dependencies dependencies)
    : loop_(std::move(loop)),
      dependencies_(std::move(dependencies)),
      files_{.loop = *loop_},
      replies_(dependencies_.clock, std::bind_front(&WorkerLoop::post_to_worker, loop_.get()),
               [this](std::span<Reply> replies) {
                 for (const auto& [request, reserved_epoch, result] : replies) {
                   worker_->get_connections().send_reply(
                       request, reserved_epoch,
                       result ? Result<ByteSpan>(*result) : forward_error(result));
                 }
               }) {
  loop_->set_name("shelf-data");
  loop_->run_on_worker([&] { worker_ = std::make_unique<Worker>(*this, first_connection_id); });
}

DataThread::~DataThread() {
  loop_->run_on_worker([this] { worker_.reset(); });
}

void DataThread::add_connection(PortableConnection connection) {
  loop_->post_to_worker([this, connection = std::move(connection)]() mutable {
    worker_->get_connections().resume_released_connection(loop_->get_runtime(),
                                                          std::move(connection));
  });
}

void DataThread::send_reply(const ReceivedShelfRequest& request, Epoch reserved_epoch,
                            const Result<ByteSpan>& result) {
  replies_.push_message({request, reserved_epoch,
                         result ? Result<Bytes>(copy_bytes(*result)) : forward_error(result)});
}

void DataThread::report_progress(const Status& disk_status) {
  replies_.post_callback(
      [this, disk_status] { worker_->get_connections().report_progress(disk_status); });
}

}  // namespace pairstore
