#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>

namespace pairstore {

// The values are part of the wire protocols and of the journal format.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kInvalidArgument = 1,
  kOutOfRange = 2,
  kNotFound = 3,
  kAlreadyExists = 4,
  kNoSpace = 5,
  kIoError = 6,
  kCorruption = 7,
  kProtocolError = 8,
  kPermissionDenied = 9,
  kUnavailable = 10,
  kTimeout = 11,
  kNotOwner = 12,             // This controller does not serve the pool now.
  kReservationConflict = 13,  // Another host writes the volume, or another epoch the disk.
  kSessionExpired = 14,       // The client ID or the shelf session token is unknown.
  kFenced = 15,               // A newer incarnation of this client has replaced it.
  kStaleRequest = 16,         // The client has already reported a reply to this request ID.
  kFailedPrecondition = 17,
  kDataLoss = 18,  // The pool lacks acknowledged writes.
  kCancelled = 19,
  kLimitExceeded = 20,
  kReadOnly = 21,
  kMoved = 22,            // The volume is now in another pool. The request was not applied.
  kWritesSuspended = 23,  // The session must resume its writes. The request was not applied.
  kDeferred = 24,         // The volume is over its limit. The client library resends the request.
  kClaimPending = 25,     // An earlier boot of this machine may still write. Attach again soon.
};

struct Error {
  ErrorCode code;
  std::string message;

  // True if the same operation can succeed later without an operator's action.
  [[nodiscard]] bool is_retryable() const {
    return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
           code == ErrorCode::kNotOwner;
  }
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

// Returns a short description, such as "no space left in the pool".
std::string_view describe_error_code(ErrorCode code);

}  // namespace pairstore
