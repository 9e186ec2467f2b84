#include "frontend/scsi/task.h"

#include "frontend/scsi/command_table.h"
#include "frontend/scsi/nexus.h"

namespace pairstore::scsi {

MutableByteSpan Task::retain_data(Bytes data) {
  charge_memory();
  data_ = std::move(data);
  return data_;
}

void Task::allocate_buffer(uint64_t size, Callback<MutableByteSpan> on_buffer) {
  MemoryAccount& account = nexus_.transport_.get_account();
  account.remove_transfer(std::exchange(charged_bytes_, 0));
  continuation_ = [this, size, on_buffer = std::move(on_buffer)]() mutable {
    on_buffer(retain_data(Bytes(size)));
  };
  const auto resume_task = [this] {
    nexus_.continue_task(*this, std::exchange(continuation_, nullptr));
  };
  stage_ = Stage::kAllocating;
  if (lease_.emplace(account, volume_id_, size, resume_task).is_granted()) resume_task();
}

void Task::complete(const Response& response) { nexus_.finish_task(*this, response); }

void Task::complete(const DataBuilder& data, uint64_t allocation_length) {
  const ByteSpan bytes = data.get_bytes();
  complete({.data = bytes.first(std::min<uint64_t>(bytes.size(), allocation_length))});
}

void Task::complete_after_confirmation(const DataBuilder& data, uint64_t allocation_length) {
  if (nexus_.port_.get_access_state() != AccessState::kOptimized) {
    complete(data, allocation_length);
    return;
  }
  const ByteSpan bytes = data.get_bytes();
  retain_data(copy_bytes(bytes.first(std::min<uint64_t>(bytes.size(), allocation_length))));
  nexus_.transport_.submit_request(
      command_.tag, {.opcode = HostOpcode::kConfirmState}, {},
      [this](const Result<ByteSpan>& result) {
        // A nexus outlasts only an epoch that ends in a handover, which commits the whole journal.
        const bool is_confirmed = result || result.error().code == ErrorCode::kNotOwner;
        complete(is_confirmed ? Response{.data = data_} : translate_error(result.error()));
      });
}

void Task::submit_request(HostRequest request, RequestPayload payload) {
  nexus_.transport_.submit_request(command_.tag, address_request(request), std::move(payload),
                                   [this](const Result<ByteSpan>& result) {
                                     result ? complete({.data = *result})
                                            : handle_error(result.error());
                                   });
}

void Task::submit_write(HostRequest request, ByteSpan data) {
  submit_request(request, prepared_data_ ? std::move(*prepared_data_) : data);
}

void Task::submit_step(HostRequest request, ByteSpan payload, Callback<ByteSpan> on_success) {
  submit_fallible_step(
      request, payload,
      [this, on_success = std::move(on_success)](const Result<ByteSpan>& result) mutable {
        result ? on_success(*result) : handle_error(result.error());
      });
}

void Task::submit_fallible_step(HostRequest request, ByteSpan payload,
                                Callback<const Result<ByteSpan>&> on_result) {
  charge_memory();  // The later steps have no reservation.
  nexus_.transport_.get_account().record_progress(request.length);
  auto on_reply = [this, on_result = std::move(on_result)](const Result<ByteSpan>& result) mutable {
    if (!result &&
        (result.error().code == ErrorCode::kNotOwner || result.error().code == ErrorCode::kMoved)) {
      handle_error(result.error());
      return;
    }
    Result<Bytes> reply = result ? Result<Bytes>(copy_bytes(*result)) : forward_error(result);
    nexus_.continue_task(*this,
                         [on_result = std::move(on_result), reply = std::move(reply)]() mutable {
                           on_result(reply ? Result<ByteSpan>(*reply) : forward_error(reply));
                         });
  };
  nexus_.transport_.submit_request(command_.tag, address_request(request), payload,
                                   std::move(on_reply));
}

HostRequest Task::address_request(HostRequest request) const {
  if (!is_persistent_reservation_request(request.opcode)) request.volume_id = volume_id_;
  request.flags = nexus_.initiator_.initiator_id;
  return request;
}

void Task::charge_memory() {
  if (charged_bytes_ > 0) return;
  charged_bytes_ = get_command_bytes(command_);
  nexus_.transport_.get_account().add_transfer(charged_bytes_);
}

void Task::handle_error(const Error& error) {
  if (error.code == ErrorCode::kMoved) {
    nexus_.hold_task(*this);
    return;
  }
  if (error.code != ErrorCode::kNotOwner) {
    complete(translate_error(error));
    return;
  }
  // A continuation runs only once the port has stopped holding commands.
  nexus_.continue_task(*this, [this] {
    complete(nexus_.check_access_state(nexus_.get_unit(command_.lun_field))
                 .value_or(Response{.status = StatusCode::kBusy}));
  });
}

}  // namespace pairstore::scsi
