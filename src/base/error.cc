#include "base/error.h"

namespace pairstore {

std::string_view describe_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOk:
      return "success";
    case ErrorCode::kInvalidArgument:
      return "invalid argument";
    case ErrorCode::kOutOfRange:
      return "request is outside the volume";
    case ErrorCode::kNotFound:
      return "not found";
    case ErrorCode::kAlreadyExists:
      return "already exists";
    case ErrorCode::kNoSpace:
      return "no space left in the pool";
    case ErrorCode::kIoError:
      return "I/O error";
    case ErrorCode::kCorruption:
      return "stored data is corrupt";
    case ErrorCode::kProtocolError:
      return "protocol error";
    case ErrorCode::kPermissionDenied:
      return "permission denied";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kNotOwner:
      return "controller does not own the pool";
    case ErrorCode::kReservationConflict:
      return "reservation conflict";
    case ErrorCode::kSessionExpired:
      return "session expired";
    case ErrorCode::kFenced:
      return "fenced by a newer incarnation of this client";
    case ErrorCode::kStaleRequest:
      return "request ID is too old";
    case ErrorCode::kFailedPrecondition:
      return "refused in the current state";
    case ErrorCode::kDataLoss:
      return "pool lacks acknowledged writes";
    case ErrorCode::kCancelled:
      return "cancelled";
    case ErrorCode::kLimitExceeded:
      return "limit exceeded";
    case ErrorCode::kReadOnly:
      return "volume is read-only";
    case ErrorCode::kMoved:
      return "volume has moved to another pool";
    case ErrorCode::kClaimPending:
      return "an earlier boot of this machine may still write the volume";
    case ErrorCode::kWritesSuspended:
      return "another client has attached the volume";
    case ErrorCode::kDeferred:
      return "volume is over its limit";
  }
  return "unknown error code";
}

}  // namespace pairstore
