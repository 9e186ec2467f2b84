#include "protocol/api/messages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace pairstore {
namespace {

struct ErrorKind {
  ErrorCode code;
  std::string_view name;
  int status;
};

// The last entry stands for every other code.
constexpr auto kErrorKinds = std::to_array<ErrorKind>({
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kAlreadyExists, "already_exists", 409},
    {ErrorCode::kFailedPrecondition, "failed_precondition", 409},
    {ErrorCode::kReadOnly, "read_only", 409},
    {ErrorCode::kLimitExceeded, "limit_exceeded", 409},
    {ErrorCode::kNoSpace, "no_space", 409},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kTimeout, "timeout", 504},
    {ErrorCode::kIoError, "internal", 500},
});

template <typename T>
const ErrorKind& find_error_kind(T ErrorKind::* member, const T& value) {
  return *std::ranges::find(kErrorKinds.begin(), kErrorKinds.end() - 1, value, member);
}

}  // namespace

ApiResponse make_json_response(const Json& body) { return {.body = format_json(body) + "\n"}; }

ApiResponse make_error_response(const Error& error) {
  const ErrorKind& kind = find_error_kind(&ErrorKind::code, error.code);
  ApiResponse response = make_json_response({{"code", kind.name}, {"message", error.message}});
  response.status = kind.status;
  return response;
}

Result<Json> parse_response(const ApiResponse& response) {
  Result<Json> body = parse_json_object(response.body);
  if (!body) {
    return make_error(ErrorCode::kProtocolError, "unexpected response with HTTP status {}: {}",
                      response.status, body.error().message);
  }
  if (response.status == 200) return body;
  ObjectReader reader(*body);
  const std::string name = reader.read_string("code");
  return make_error(find_error_kind<std::string_view>(&ErrorKind::name, name).code, "{}",
                    reader.read_string("message"));
}

std::string encode_path_segment(std::string_view text) {
  std::string path;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-._@").contains(character)) {
      path += character;
    } else {
      path += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return path;
}

std::string decode_url_component(const std::string& component) {
  std::string text;
  for (size_t index = 0; index < component.size(); ++index) {
    const std::string digits = component.substr(index + 1, 2);
    if (component[index] == '%' && std::ranges::count_if(digits, absl::ascii_isxdigit) == 2) {
      text += absl::HexStringToBytes(digits);
      index += digits.size();
    } else {
      text += component[index];
    }
  }
  return text;
}

std::string make_resource_path(std::string_view collection, std::string_view name,
                               std::string_view suffix) {
  return fmt::format("/v1/{}/{}{}", collection, encode_path_segment(name), suffix);
}

}  // namespace pairstore
