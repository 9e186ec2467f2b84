#include "linearizability/history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <istream>
#include <optional>

namespace pairstore::linearizability {
namespace {

constexpr std::string_view kHeaderLine = "pairstore-history 1";
constexpr size_t kFieldCount = 8;

std::optional<Operation> parse_operation(const std::string& line) {
  const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
  if (fields.size() != kFieldCount || (fields[0] != "read" && fields[0] != "write")) {
    return std::nullopt;
  }
  Operation operation{.kind = fields[0] == "read" ? OperationKind::kRead : OperationKind::kWrite};
  const bool is_valid =
      absl::SimpleAtoi(fields[1], &operation.host) &&
      absl::SimpleAtoi(fields[2], &operation.volume) &&
      absl::SimpleAtoi(fields[3], &operation.first_sector) &&
      absl::SimpleAtoi(fields[4], &operation.sector_count) &&
      absl::SimpleAtoi(fields[5], &operation.value) &&
      absl::SimpleAtoi(fields[6], &operation.start_time) &&
      (fields[7] == "unknown" || absl::SimpleAtoi(fields[7], &operation.end_time)) &&
      operation.start_time >= 0 && operation.start_time <= operation.end_time;
  return is_valid ? std::optional(operation) : std::nullopt;
}

}  // namespace

std::string describe_operation(const Operation& operation) {
  return fmt::format(
      "[{}, {}] host {} {} {}", operation.start_time,
      operation.end_time == kUnknownOutcome ? "unknown" : std::to_string(operation.end_time),
      operation.host, operation.kind == OperationKind::kRead ? "read" : "wrote",
      operation.value == kZeroValue ? "zeroes" : std::to_string(operation.value));
}

Result<History> parse_history(std::istream& input) {
  std::string line;
  if (!std::getline(input, line) || line != kHeaderLine) {
    return make_error(ErrorCode::kInvalidArgument, "line 1 is '{}', expected '{}'", line,
                      kHeaderLine);
  }
  History history;
  while (std::getline(input, line)) {
    const std::optional<Operation> operation = parse_operation(line);
    if (!operation) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is '{}', expected 'read|write HOST VOLUME FIRST_SECTOR "
                        "SECTOR_COUNT VALUE START END|unknown' with 0 <= START <= END",
                        history.size() + 2, line);
    }
    history.push_back(*operation);
  }
  return history;
}

}  // namespace pairstore::linearizability
