#pragma once

#include <memory>
#include <set>

#include "frontend/access_view.h"
#include "frontend/buffer_lease.h"
#include "frontend/scsi/path_probe.h"
#include "frontend/scsi/scsi_protocol.h"
#include "pool/requests/request_payload.h"

namespace pairstore::scsi {

class Nexus;

using VolumeIds = std::set<VolumeId>;
// Each task that one abort has selected holds a reference until it ends.
using AbortToken = std::shared_ptr<const void>;

struct Command {
  uint32_t tag = 0;
  uint64_t lun_field = 0;
  Cdb cdb;
  uint32_t expected_size = 0;  // Of the data, in either direction.
  bool is_ordered = false;
  bool is_aborted = false;      // By another nexus, before its data was complete.
  uint8_t transport_flags = 0;  // Not interpreted.
};

// A volume as one nexus sees it.
struct LogicalUnit {
  [[nodiscard]] uint64_t get_sector_count() const { return volume.size_bytes / kSectorSize; }
  [[nodiscard]] bool is_departing() const {
    return volume.standby_phase == proto::StandbyMapping::DEPARTING;
  }

  VolumeId volume_id = 0;  // 0 stands for a LUN without a volume.
  MappedVolume volume;
  std::vector<SenseCode> unit_attentions;  // In the order in which they are reported.
  PathProbe probe;
  bool has_withheld_capacity = false;  // See Nexus::check_capacity().
  bool is_addressed = false;           // The host has sent it a command other than REPORT LUNS.
  TimePoint departure_time;            // When its standby_phase became DEPARTING.
};

// A command from its arrival to its response. Each function that completes the task or submits a
// request can destroy it, and so must be the last use. A task has one request at a time.
class Task {
 public:
  Task(Nexus& nexus, const Command& command, VolumeId volume_id)
      : nexus_(nexus), command_(command), volume_id_(volume_id) {}

  [[nodiscard]] Nexus& get_nexus() const { return nexus_; }
  [[nodiscard]] const Command& get_command() const { return command_; }
  [[nodiscard]] const Cdb& get_cdb() const { return command_.cdb; }
  [[nodiscard]] VolumeId get_volume_id() const { return volume_id_; }

  // States how much data the CDB calls for from the initiator, which may have sent more or less.
  void set_data_out_size(uint64_t size) { data_out_size_ = size; }
  // Returns the same bytes, valid for the lifetime of the task or until the next call.
  MutableByteSpan retain_data(Bytes data);

  // Calls on_buffer with a buffer of size bytes, as from retain_data(), once the memory budget has
  // space for it. on_buffer must continue the task.
  void allocate_buffer(uint64_t size, Callback<MutableByteSpan> on_buffer);

  void complete(const Response& response = {});
  void complete(SenseCode code) { complete(make_sense_response(code)); }
  void complete(const DataBuilder& data, uint64_t allocation_length);
  // For data that identifies a volume or states its size. On the owner, the response waits until no
  // takeover can have changed that, or can still undo it.
  void complete_after_confirmation(const DataBuilder& data, uint64_t allocation_length);

  // Sends request for the task's volume to the pool. Its reply becomes the task's data.
  void submit_request(HostRequest request, RequestPayload payload = {});
  // The same for a kWrite of the handler's data. That is ciphertext if a thread has prepared it.
  void submit_write(HostRequest request, ByteSpan data);
  // The same, but on success the event loop calls on_success, which must continue the task.
  void submit_step(HostRequest request, ByteSpan payload, Callback<ByteSpan> on_success);
  // The same, but on_result also gets every error other than kNotOwner and kMoved.
  void submit_fallible_step(HostRequest request, ByteSpan payload,
                            Callback<const Result<ByteSpan>&> on_result);

 private:
  friend class Nexus;

  enum class Stage : uint8_t {
    kWaiting,     // For the port, the pool session or an ordered task.
    kAllocating,  // Waits in allocate_buffer().
    kExecuting,   // A request is in the pool, or the handler is running.
    kContinuing,  // Has a continuation for the event loop.
    kHeld,        // See Nexus::hold_task().
  };

  [[nodiscard]] bool is_aborted() const { return !abort_tokens_.empty(); }
  [[nodiscard]] HostRequest address_request(HostRequest request) const;
  void charge_memory();
  void handle_error(const Error& error);

  Nexus& nexus_;
  Command command_;
  VolumeId volume_id_;
  Stage stage_ = Stage::kWaiting;
  std::vector<AbortToken> abort_tokens_;  // Empty unless it has been aborted.
  bool is_abort_reported_ = false;
  uint64_t data_out_size_ = 0;
  uint64_t charged_bytes_ = 0;
  std::optional<BufferLease> lease_;
  Bytes data_;
  std::optional<RequestPayload> prepared_data_;
  Callback<> continuation_;
};

}  // namespace pairstore::scsi
