#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "frontend/iscsi/connection.h"
#include "frontend/scsi/task.h"

namespace pairstore::iscsi {

// The commands of one session whose data is incomplete. It requests the rest with R2T PDUs.
class WriteTransfers {
 public:
  // data is valid until the call returns.
  using CompletionCallback = Callback<const scsi::Command&, ByteSpan /*data*/>;

  WriteTransfers(Connection& connection, CompletionCallback on_complete)
      : connection_(connection), on_complete_(std::move(on_complete)) {}

  // False if the memory budget has no space for a further command's immediate data.
  [[nodiscard]] bool can_hold_immediate_data() const {
    return connection_.get_account().can_hold_partial_transfer(/*is_first=*/is_empty());
  }
  [[nodiscard]] bool is_empty() const { return active_.empty(); }
  // Requires less immediate_data than the command expects.
  void add_command(const scsi::Command& command, ByteSpan immediate_data);
  // Ignores the data of a command that has been removed. Removes and returns a command whose burst
  // has ended after a PDU that was out of sequence. See RFC 7143, section 7.9.
  std::optional<scsi::Command> handle_data_out(const Pdu& pdu);
  // Returns the removed commands.
  std::vector<scsi::Command> remove_commands(
      absl::FunctionRef<bool(const scsi::Command&)> is_removed);

  std::vector<scsi::Command*> list_commands();
  [[nodiscard]] bool has_command(uint32_t tag) const;

 private:
  struct Transfer {
    scsi::Command command;
    Bytes data;
    uint64_t charged_bytes = 0;          // For its immediate data.
    std::unique_ptr<BufferLease> lease;  // For the rest. The first R2T follows its grant.
    bool has_failed = false;
    uint32_t transfer_tag = kReservedTag;  // This and the following are of its last R2T.
    uint32_t request_count = 0;
    uint32_t burst_end = 0;
    uint32_t next_data_number = 0;
  };

  void start_transfers();
  void request_burst(Transfer& transfer);

  Connection& connection_;
  CompletionCallback on_complete_;
  std::list<Transfer> active_;
  std::list<Transfer> waiting_;  // They have had no R2T yet.
  uint32_t last_transfer_tag_ = 0;
};

}  // namespace pairstore::iscsi
