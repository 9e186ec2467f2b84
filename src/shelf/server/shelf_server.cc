#include "shelf/server/shelf_server.h"

#include "base/logger.h"
#include "base/test_hooks.h"
#include "protocol/endpoints.h"
#include "runtime/periodic_timer.h"
#include "shelf/server/data_thread_group.h"
#include "shelf/server/device_queue.h"
#include "shelf/server/disk_set.h"
#include "shelf/server/forwarded_writes.h"
#include "shelf/server/log_forwarder.h"
#include "shelf/server/spare_space.h"
#include "shelf/server/write_throttle.h"

namespace pairstore {
namespace {

// Returns the reply to ShelfOpcode::kSearchLog.
ByteSpan truncate_after_last_header(ByteSpan blocks, const LsnRange& range) {
  for (size_t end_offset = blocks.size(); end_offset > 0; end_offset -= kSearchedHeaderSize) {
    ByteSpan field = blocks.subspan(end_offset - kSearchedHeaderSize + kSearchedLsnOffset);
    const Lsn lsn = consume_struct<Lsn>(field).value_or(0);
    if (lsn >= range.min_lsn && lsn <= range.max_lsn) {
      return blocks.first(align_up(end_offset, kBlockSize));
    }
  }
  return {};
}

InstallSource get_install_source(const ShelfRequest& request) {
  if (request.opcode == ShelfOpcode::kInstallSpare) return InstallSource::kSpare;
  // An operator replaces a bad disk. The owner reinstalls one that only has outdated contents.
  return request.epoch == 0 ? InstallSource::kSpareOrSameDisk : InstallSource::kSameDiskOrSpare;
}

class PoolShelfServer final : public ShelfServer,
                              private ShelfConnections::Handler,
                              private DeviceQueue::Handler {
 public:
  PoolShelfServer(Runtime& runtime, const Endpoint& endpoint, Duration notice_interval,
                  std::shared_ptr<CompletionHistory> history)
      : runtime_(runtime),
        endpoint_(endpoint),
        logger_(fmt::format("{}/{}", endpoint.node_name, endpoint.pool_name)),
        history_(std::move(history)),
        connections_(*this),
        data_threads_(runtime, connections_, *this),
        disks_(runtime, history_),
        device_queue_(runtime, *this, /*max_transfer_time=*/notice_interval),
        throttle_(runtime, std::bind_front(&PoolShelfServer::admit_io, this)),
        forwarded_writes_(std::bind_front(&PoolShelfServer::start_forwarded_write, this)),
        progress_timer_(runtime, notice_interval, [this] { report_progress(); }),
        control_condition_(runtime) {}

  Status start_serving(const PoolLocator& pool, size_t shelf_index,
                       const DataThreadOptions& thread_options,
                       std::optional<std::string> reader_name) {
    reader_name_ = std::move(reader_name);
    if (auto status = disks_.open_disks(pool, shelf_index, reader_name_.has_value()); !status)
      return status;
    if (!reader_name_) spare_space_.emplace(runtime_, pool, shelf_index).allocate_if_needed();
    is_in_memory_ =
        runtime_.is_in_memory(pool.get_pair().shelves[shelf_index].directory).value_or(false);
    forwarder_.emplace(runtime_, pool);
    if (auto status = start_data_threads(pool, thread_options); !status) return status;
    auto listener =
        listen_for_connections(runtime_, runtime_, endpoint_,
                               std::bind_front(&ShelfConnections::add_connection, &connections_));
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    disk_retry_timer_.emplace(runtime_, pool.get_settings().detection.shelf_timeout, [this] {
      disks_.start_verification();
      if (spare_space_) spare_space_->allocate_if_needed();
      is_disk_retry_due_ = true;
      control_condition_.notify_all();
    });
    control_task_ = serve_control_requests();
    return {};
  }

  void set_process(ProcessControl& process) override { disks_.set_process(process); }

  void set_data_write_limit(uint64_t bytes_per_second) override {
    throttle_.set_limit(bytes_per_second);
    data_threads_.get_limits().allows_writes = bytes_per_second == 0;
  }

  [[nodiscard]] ShelfStatistics get_statistics() const override {
    ShelfStatistics statistics = statistics_;
    data_threads_.add_statistics(statistics);
    statistics.reserved_epoch = disks_.get_reserved_epoch();
    statistics.failed_disk_count = std::ranges::count_if(
        disks_.get_state().disks(), [](const auto& disk) { return !disk.failure().empty(); });
    statistics.spare_count = disks_.count_spares();
    return statistics;
  }

 private:
  Status start_data_threads(const PoolLocator& pool, const DataThreadOptions& thread_options) {
    if (reader_name_) return {};
    const Status status = data_threads_.start_threads(pool, *history_, thread_options);
    if (!status || data_threads_.is_empty()) return status;
    disks_.set_data_threads(data_threads_.list_files());
    update_thread_limits();
    return {};
  }

  // A data thread does not queue, so on a slow device it keeps to the window that is measured here.
  void update_thread_limits() {
    const DeviceWindow* window = device_queue_.find_limiting_window();
    const uint64_t size_bytes = window != nullptr ? window->get_size() : DeviceWindow::kMaxSize;
    DataThread::Limits& limits = data_threads_.get_limits();
    if (limits.max_in_flight_bytes == size_bytes) return;
    limits.max_in_flight_bytes = size_bytes;
    limits.max_transfer_size =
        window != nullptr ? window->get_max_transfer_size() : kMaxDiskTransferSize;
  }

  void report_progress() {
    const Status disk_status = disks_.check_progress();
    connections_.report_progress(disk_status);
    data_threads_.report_progress(disk_status);
    if (forwarder_) forwarder_->close_silent_connections();
    update_thread_limits();
  }

  void handle_request(const ReceivedShelfRequest& request, ByteSpan payload) override {
    if (request.disk_index < kFirstDataDiskIndex || request.opcode == ShelfOpcode::kRead) {
      runtime_.request_polling();
    }
    if (is_data_transfer(request)) {
      data_threads_.balance_load(request.connection_id, request.opcode != ShelfOpcode::kRead);
    }
    dispatch_request(request, payload);
  }

  void handle_disconnect(uint64_t connection_id) override {
    erase_requests(control_queue_, connection_id);
    throttle_.drop_writes(connection_id);
    device_queue_.drop_requests(connection_id);
    forwarded_writes_.drop_requests(connection_id);
  }

  void dispatch_request(const ReceivedShelfRequest& request, ByteSpan payload) {
    switch (request.opcode) {
      case ShelfOpcode::kKeepalive:
        send_reply(request, Bytes(std::min(request.length, kMaxKeepaliveReplySize), std::byte{0}));
        return;
      case ShelfOpcode::kCheckSession:
        send_status(request, disks_.check_session(request));
        return;
      case ShelfOpcode::kReleaseSpareSpace:
        send_status(request, release_spare_space(request));
        return;
      case ShelfOpcode::kCheckReservation: {
        const Status status = disks_.check_session(request);
        send_status(request, status ? disks_.record_heartbeat() : status);
        return;
      }
      case ShelfOpcode::kRestart:
        send_status(request, begin_restart());
        return;
      case ShelfOpcode::kListDevices:
        send_reply(request, view_as_bytes(disks_.list_devices().SerializeAsString()));
        return;
      case ShelfOpcode::kInspect:
      case ShelfOpcode::kReserve:
      case ShelfOpcode::kWriteMailbox:
      case ShelfOpcode::kInstallDisk:
      case ShelfOpcode::kInstallSpare:
      case ShelfOpcode::kAssignMembership:
      case ShelfOpcode::kGrowDisks:
        control_queue_.push_back({request, copy_bytes(payload)});
        control_condition_.notify_all();
        return;
      case ShelfOpcode::kWrite:
      case ShelfOpcode::kWriteDurable:
        if (request.disk_index >= kFirstDataDiskIndex && disks_.check_session(request)) {
          throttle_.add_write(request, payload);
          return;
        }
        [[fallthrough]];
      case ShelfOpcode::kRead:
      case ShelfOpcode::kSync:
        admit_io(request, payload);
        return;
      case ShelfOpcode::kSearchLog:
        start_search(request, payload);
        return;
      case ShelfOpcode::kWriteAndForward:
      case ShelfOpcode::kWriteForwarded:
      case ShelfOpcode::kSupplyData:
        if (const Status status = start_forwarding(request, payload); !status) {
          send_status(request, status);
        }
        return;
    }
    send_status(request, make_error(ErrorCode::kInvalidArgument, "opcode {} is unknown",
                                    std::to_underlying(request.opcode)));
  }

  Status begin_restart() {
    if (disks_.get_process() == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition, "this server is not a shelf's process");
    }
    disks_.get_process()->begin_restart();
    return {};
  }

  void start_search(ReceivedShelfRequest request, ByteSpan payload) {
    if (payload.size() != sizeof(LsnRange)) {
      send_status(request, make_error(ErrorCode::kInvalidArgument,
                                      "payload of {} bytes is not an LSN range", payload.size()));
      return;
    }
    request.opcode = ShelfOpcode::kRead;
    request.searched_lsns = consume_struct<LsnRange>(payload);
    admit_io(request, {});
  }

  // Answers request unless it fails.
  Status start_forwarding(ReceivedShelfRequest request, ByteSpan payload) {
    if (Status status = disks_.check_session(request); !status) return status;
    const bool is_source = request.opcode == ShelfOpcode::kWriteAndForward;
    const size_t min_size = is_source ? sizeof(ForwardTarget) : sizeof(uint64_t);
    if (request.disk_index != kLogDiskIndex || payload.size() < min_size) {
      return make_error(ErrorCode::kInvalidArgument,
                        "forwarding has disk index {} and {} bytes, expected {} and at least {}",
                        request.disk_index, payload.size(), kLogDiskIndex, min_size);
    }
    if (is_source) {
      const ForwardTarget target = consume_struct<ForwardTarget>(payload).value_or(ForwardTarget());
      const Status status = forwarder_->forward_data(request.epoch, target, payload);
      request.opcode = ShelfOpcode::kWriteDurable;
      return status ? start_io(request, payload) : status;
    }
    const uint64_t transfer_id = consume_struct<uint64_t>(payload).value_or(0);
    if (request.opcode == ShelfOpcode::kWriteForwarded) {
      forwarded_writes_.add_request(request, transfer_id);
    } else {
      forwarded_writes_.add_data(request, transfer_id, payload);
      send_status(request, {});
    }
    return {};
  }

  void start_forwarded_write(ReceivedShelfRequest request, ByteSpan data) {
    Status status = disks_.check_session(request);
    if (status && data.size() != request.length) {
      status = make_error(ErrorCode::kInvalidArgument, "{} bytes were supplied for a write of {}",
                          data.size(), request.length);
    }
    request.opcode = ShelfOpcode::kWriteDurable;
    if (status) status = start_io(request, data);
    if (!status) send_status(request, status);
  }

  Status release_spare_space(const ShelfRequest& request) {
    Status status = disks_.check_session(request);
    if (status && spare_space_ && spare_space_->release_if_full()) {
      logger_.log_warning("the file system is full; removed the spare file to complete a deletion");
    }
    return status;
  }

  void admit_io(const ReceivedShelfRequest& request, ByteSpan payload) {
    if (const Status status = start_io(request, payload); !status) send_status(request, status);
  }

  Status start_io(const ReceivedShelfRequest& request, ByteSpan payload) {
    if (auto status = disks_.check_session(request); !status) return status;
    const auto found_disk = disks_.find_disk(request.disk_index);
    if (!found_disk) return forward_error(found_disk);
    ShelfDisk& disk = **found_disk;
    if (request.opcode == ShelfOpcode::kSync) {
      disk.sync([this, request](const Result<uint64_t>& generation) {
        send_reply(request, generation ? Result<ByteSpan>(view_struct_bytes(*generation))
                                       : forward_error(generation));
      });
      return {};
    }
    const bool is_read = request.opcode == ShelfOpcode::kRead;
    const size_t length = is_read ? request.length : payload.size();
    if (auto status =
            check_transfer_range(request.offset, length, disk.get_size(), disk.get_config().path);
        !status)
      return status;
    (is_read ? statistics_.read_bytes : statistics_.written_bytes) += length;
    if (request.disk_index == kLogDiskIndex) {
      (is_read ? statistics_.log_read_bytes : statistics_.log_written_bytes) += length;
    }
    device_queue_.add_request(request, payload);
    return {};
  }

  Result<ShelfDisk*> prepare_transfer(const ShelfRequest& request) override {
    if (auto status = disks_.check_session(request); !status) return forward_error(status);
    Result<ShelfDisk*> disk = disks_.find_disk(request.disk_index);
    if (disk && request.opcode != ShelfOpcode::kRead) {
      if (request.disk_index == kLogDiskIndex) {
        disks_.record_log_write();
        data_threads_.record_log_write();
      }
      report_shelf_write(request.epoch);
    }
    return disk;
  }

  Task<> serve_control_requests() {
    const Status load_status = co_await disks_.recover_state();
    if (!load_status) logger_.log_error("mailbox is unavailable: {}", load_status.error().message);
    connections_.start_reading();
    while (true) {
      while (control_queue_.empty() && !is_disk_retry_due_) co_await control_condition_.wait();
      if (std::exchange(is_disk_retry_due_, false)) co_await disks_.retry_failed_disks();
      if (control_queue_.empty()) continue;
      const QueuedShelfRequest entry = std::move(control_queue_.front());
      control_queue_.pop_front();
      const auto state = co_await execute_control_request(entry.request, entry.payload);
      if (state) {
        send_reply(entry.request, view_as_bytes(state->SerializeAsString()));
      } else {
        send_reply(entry.request, forward_error(state));
      }
    }
  }

  // Returns an empty state, which encodes to no bytes, for kWriteMailbox and kAssignMembership.
  Task<Result<proto::ShelfState>> execute_control_request(ShelfRequest request, ByteSpan payload) {
    Status status = co_await disks_.recover_state();
    if (!status) co_return forward_error(status);
    if (request.opcode == ShelfOpcode::kInspect) co_return disks_.get_state();
    if (request.opcode == ShelfOpcode::kReserve) co_return co_await reserve_disks(payload);
    if (reader_name_) co_return make_read_only_error();
    if (request.opcode == ShelfOpcode::kGrowDisks) {
      co_return co_await disks_.grow_disks(request.offset);
    }
    const bool is_installation = request.opcode == ShelfOpcode::kInstallDisk;
    if (!is_installation || request.epoch != 0) status = disks_.check_session(request);
    if (!status) co_return forward_error(status);
    if (is_installation || request.opcode == ShelfOpcode::kInstallSpare) {
      co_return co_await disks_.install_disk(request.disk_index, request.offset,
                                             get_install_source(request));
    }
    if (request.opcode == ShelfOpcode::kAssignMembership) {
      status = co_await assign_membership(payload);
    } else {
      report_shelf_write(request.epoch);
      status = co_await disks_.write_mailbox(std::string(view_as_text(payload)));
    }
    if (!status) co_return forward_error(status);
    co_return proto::ShelfState();
  }

  Task<Status> assign_membership(ByteSpan payload) {
    constexpr size_t kMaxMembershipSize = 64;
    const auto membership = parse_message<proto::Membership>(payload);
    if (!membership || membership->pool_uuid().empty() || payload.size() > kMaxMembershipSize) {
      co_return make_error(ErrorCode::kInvalidArgument, "payload of {} bytes is not a membership",
                           payload.size());
    }
    co_return co_await disks_.assign_membership(*membership);
  }

  Task<Result<proto::ShelfState>> reserve_disks(ByteSpan payload) {
    const auto reservation = parse_message<proto::Reservation>(payload);
    if (!reservation) {
      co_return make_error(ErrorCode::kInvalidArgument, "payload of {} bytes is not a reservation",
                           payload.size());
    }
    if (reader_name_ && reader_name_ != reservation->holder()) co_return make_read_only_error();
    auto state = co_await disks_.reserve_disks(*reservation);
    for (const size_t disk_index : disks_.list_isolated_disks()) {
      device_queue_.abandon_transfers(disk_index);
    }
    if (state) {
      report_granted_reservation(reservation->epoch());
      logger_.log_info("reserved by {} under epoch {}", reservation->holder(),
                       reservation->epoch());
      throttle_.release_all_writes();  // They have an old token, and must not delay the new holder.
      forwarded_writes_.end_session();
      state->set_can_forward_log(true);
      state->set_is_in_memory(is_in_memory_);
    }
    co_return state;
  }

  [[nodiscard]] std::unexpected<Error> make_read_only_error() const {
    return make_error(ErrorCode::kUnavailable, "{} is stopped, and `{}` is reading its files",
                      endpoint_.node_name, reader_name_.value_or(""));
  }

  void send_reply(const ReceivedShelfRequest& request, const Result<ByteSpan>& result) override {
    ++statistics_.reply_count;
    if (!result) ++statistics_.error_count;
    const Result<ByteSpan> reply =
        result && request.searched_lsns
            ? Result<ByteSpan>(truncate_after_last_header(*result, *request.searched_lsns))
            : result;
    if (DataThread* thread = data_threads_.find_thread(request.connection_id)) {
      thread->send_reply(request, disks_.get_reserved_epoch(), reply);
      update_thread_limits();
    } else {
      connections_.send_reply(request, disks_.get_reserved_epoch(), reply);
    }
  }

  void send_status(const ReceivedShelfRequest& request, const Status& status) {
    send_reply(request, status ? Result<ByteSpan>() : forward_error(status));
  }

  Runtime& runtime_;
  bool is_in_memory_ = false;
  Endpoint endpoint_;
  Logger logger_;
  ShelfStatistics statistics_;
  std::shared_ptr<CompletionHistory> history_;
  ShelfConnections connections_;
  DataThreadGroup data_threads_;
  DiskSet disks_;
  std::optional<std::string> reader_name_;  // Set if the server is read-only.
  std::optional<SpareSpace> spare_space_;
  DeviceQueue device_queue_;
  WriteThrottle throttle_;
  ForwardedWrites forwarded_writes_;
  std::optional<LogForwarder> forwarder_;
  PeriodicTimer progress_timer_;
  std::deque<QueuedShelfRequest> control_queue_;  // Bounded by the connections' limits.
  Condition control_condition_;
  std::optional<PeriodicTimer> disk_retry_timer_;
  bool is_disk_retry_due_ = false;
  Task<> control_task_;
  std::unique_ptr<Listener> listener_;
};

Result<std::unique_ptr<ShelfServer>> start_server(Runtime& runtime, const PoolLocator& pool,
                                                  size_t shelf_index,
                                                  std::shared_ptr<CompletionHistory> history,
                                                  const DataThreadOptions& thread_options,
                                                  std::optional<std::string> reader_name) {
  auto server = std::make_unique<PoolShelfServer>(runtime, get_shelf_endpoint(pool, shelf_index),
                                                  pool.get_settings().detection.shelf_timeout / 4,
                                                  std::move(history));
  if (auto status =
          server->start_serving(pool, shelf_index, thread_options, std::move(reader_name));
      !status)
    return forward_error(status);
  return server;
}

}  // namespace

Result<std::unique_ptr<ShelfServer>> start_shelf_server(Runtime& runtime, const PoolLocator& pool,
                                                        size_t shelf_index,
                                                        std::shared_ptr<CompletionHistory> history,
                                                        const DataThreadOptions& thread_options) {
  return start_server(runtime, pool, shelf_index, std::move(history), thread_options, std::nullopt);
}

Result<std::unique_ptr<ShelfServer>> start_read_only_shelf_server(Runtime& runtime,
                                                                  const PoolLocator& pool,
                                                                  size_t shelf_index,
                                                                  std::string reader_name) {
  return start_server(runtime, pool, shelf_index, std::make_shared<CompletionHistory>(), {},
                      std::move(reader_name));
}

}  // namespace pairstore
