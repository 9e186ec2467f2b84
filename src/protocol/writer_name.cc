#include "protocol/writer_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "config/principal.h"

namespace pairstore {
namespace {

constexpr size_t kMaxOriginSize = 1024;
constexpr size_t kMachineIdPrefixSize = 8;

std::string escape_text(std::string_view text) { return absl::CEscape(std::string(text)); }

// instance_name is nbd:NODE:MACHINE_ID:SOCKET:VOLUME for a gateway.
std::string parse_gateway_origin(const std::string& instance_name) {
  const std::vector<std::string> fields = absl::StrSplit(instance_name, absl::MaxSplits(':', 3));
  if (fields.size() != 4 || fields[0] != "nbd") return "";
  return make_gateway_origin(make_machine_origin(fields[1], fields[2]),
                             fields[3].substr(0, fields[3].rfind(':')));
}

}  // namespace

std::string make_machine_origin(std::string_view node_name, std::string_view machine_id) {
  std::string origin = escape_text(node_name);
  if (!machine_id.empty()) origin += "-" + escape_text(machine_id.substr(0, kMachineIdPrefixSize));
  std::ranges::replace(origin, ':', '-');
  return origin;
}

std::string make_gateway_origin(std::string_view machine_origin, std::string_view socket_path) {
  return fmt::format("{}:{}", machine_origin, escape_text(socket_path));
}

std::string make_writer_name(std::string_view origin) {
  if (origin.empty() || origin.size() > kMaxOriginSize ||
      !std::ranges::all_of(origin, absl::ascii_isprint)) {
    return std::string(kAdministratorHostName);
  }
  return fmt::format("{}@{}", kAdministratorHostName, origin);
}

std::string derive_writer_name(const proto::OpenSession& session) {
  return make_writer_name(session.origin().empty() ? parse_gateway_origin(session.instance_name())
                                                   : session.origin());
}

std::string_view get_writer_host(std::string_view writer_name) {
  return writer_name.substr(0, writer_name.find('@'));
}

std::string_view get_writer_machine(std::string_view writer_name) {
  return writer_name.substr(0, writer_name.find(':'));
}

std::string get_writer_socket_path(std::string_view writer_name) {
  const size_t separator_index = writer_name.find(':');
  std::string path;
  const bool is_gateway =
      separator_index != std::string_view::npos &&
      absl::CUnescape(std::string(writer_name.substr(separator_index + 1)), &path);
  return is_gateway ? path : "";
}

bool have_same_machine(std::string_view first_name, std::string_view second_name) {
  return get_writer_machine(first_name) == get_writer_machine(second_name);
}

std::string parse_gateway_volume_name(const std::string& instance_name) {
  if (parse_gateway_origin(instance_name).empty()) return "";
  return instance_name.substr(instance_name.rfind(':') + 1);
}

}  // namespace pairstore
