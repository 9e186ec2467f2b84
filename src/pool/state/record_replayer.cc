#include "pool/state/record_replayer.h"

#include "base/test_hooks.h"
#include "protocol/frame.h"
#include "protocol/unknown_fields.h"

namespace pairstore {

Status RecordReplayer::replay_record(const JournalRecord& record) {
  const Status status = apply_record(record);
  // No checksum has verified the header of a lost write, so it may name no valid range.
  if (status || record.header.is_lost_write()) return {};
  record_probe("replay.record_refused");
  return make_error(ErrorCode::kFailedPrecondition,
                    "journal record {} of epoch {} cannot be applied: {}; run the release that "
                    "wrote it on this controller",
                    record.header.lsn, record.header.epoch, status.error().message);
}

Status RecordReplayer::apply_record(const JournalRecord& record) {
  const RecordHeader& header = record.header;
  const std::optional<ErrorCode> command_result = std::exchange(command_result_, std::nullopt);
  switch (header.type) {
    case RecordType::kPadding:
    case RecordType::kBoundary:
    case RecordType::kWrite:
    case RecordType::kZero:
      return state_.apply_record(record);
    case RecordType::kCommand:
      return apply_command(record);
    case RecordType::kRefusal:
      if (header.status == ErrorCode::kOk) {
        return make_error(ErrorCode::kCorruption, "it is a refusal without an error code");
      }
      std::ignore = state_.apply_record(record);  // The duplicate table keeps the error.
      return {};
    case RecordType::kCommandResult:
      if (!command_result) return make_error(ErrorCode::kCorruption, "it follows no command");
      if (command_result == header.status) return {};
      return make_error(ErrorCode::kCorruption,
                        "the owner's result of the command was '{}', but here it is '{}'",
                        describe_error_code(header.status), describe_error_code(*command_result));
  }
  return make_error(ErrorCode::kCorruption, "this release does not know record type {}",
                    std::to_underlying(header.type));
}

Status RecordReplayer::apply_command(const JournalRecord& record) {
  Status status = check_fields_known(proto::JournalCommand().GetTypeName(), record.payload);
  if (!status) return status;
  status = state_.apply_record(record);
  command_result_ = status ? ErrorCode::kOk : status.error().code;
  // Any other error is the command's result, which the duplicate table keeps.
  return command_result_ == ErrorCode::kCorruption ? status : Status();
}

}  // namespace pairstore
