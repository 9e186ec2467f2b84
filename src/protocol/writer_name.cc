#include "protocol/writer_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace pairstore {
namespace {

constexpr size_t kMaxOriginSize = 1024;
constexpr size_t kMachineIdPrefixSize = 8;

std::string escape_text(std::string_view text) { return absl::CEscape(std::string(text)); }

bool is_valid_origin(std::string_view origin) {
  return origin.size() <= kMaxOriginSize && std::ranges::all_of(origin, absl::ascii_isprint);
}

// instance_name is nbd:NODE:MACHINE_ID:SOCKET:VOLUME for a released gateway.
std::string parse_gateway_origin(const std::string& instance_name) {
  const std::vector<std::string> fields = absl::StrSplit(instance_name, absl::MaxSplits(':', 3));
  if (fields.size() != 4 || fields[0] != "nbd") return "";
  return make_gateway_origin(make_machine_origin(fields[1], fields[2]),
                             fields[3].substr(0, fields[3].rfind(':')));
}

WriterIdentity parse_origin(std::string_view host_name, std::string_view origin) {
  WriterIdentity identity{.host_name = std::string(host_name)};
  const std::string_view machine_name = origin.substr(0, origin.find(':'));
  if (machine_name.empty() || !is_valid_origin(origin)) return identity;
  identity.machine_name = machine_name;
  identity.origin_digest = derive_writer_id(machine_name);
  identity.socket_path = origin.substr(std::min(machine_name.size() + 1, origin.size()));
  return identity;
}

}  // namespace

std::string format_writer_name(const WriterIdentity& identity) {
  return format_scope_name(identity.get_gateway_scope());
}

std::string format_holder_name(const WriterIdentity& identity) {
  return identity.is_administrator() ? format_writer_name(identity) : identity.host_name;
}

std::string describe_writer_kind(const WriterIdentity& identity) {
  if (identity.is_gateway()) return "the gateway on " + identity.socket_path;
  return identity.is_stock() ? "an NVMe or iSCSI initiator" : "a library process";
}

std::string format_scope_name(const WriterIdentity& scope) {
  std::string name = scope.host_name;
  if (!scope.is_anonymous()) name += "@" + scope.machine_name;
  if (scope.boot_id != 0) name += fmt::format("/{:08x}", scope.boot_id >> 32U);
  if (scope.is_gateway()) name += ":" + scope.socket_path;
  return name;
}

WriterIdentity parse_writer_name(std::string_view name) {
  const std::string_view host_name = name.substr(0, name.find('@'));
  return parse_origin(host_name, name.substr(std::min(host_name.size() + 1, name.size())));
}

std::string make_machine_origin(std::string_view node_name, std::string_view machine_id) {
  std::string origin = escape_text(node_name);
  if (!machine_id.empty()) origin += "-" + escape_text(machine_id.substr(0, kMachineIdPrefixSize));
  std::ranges::replace(origin, ':', '-');
  return origin;
}

std::string make_gateway_origin(std::string_view machine_origin, std::string_view socket_path) {
  return fmt::format("{}:{}", machine_origin, escape_text(socket_path));
}

Status validate_session_identity(const proto::OpenSession& session) {
  const proto::WriterIdentity& identity = session.identity();
  if (!session.has_identity() ||
      (identity.machine_id() != 0 && identity.boot_id() != 0 && !identity.machine_name().empty() &&
       is_valid_origin(identity.machine_name() + identity.socket_path()))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the identity of machine {:?} is invalid; it needs a machine_id, a boot_id and "
                    "a machine_name, and at most {} printable characters",
                    identity.machine_name(), kMaxOriginSize);
}

WriterIdentity derive_session_identity(std::string_view host_name,
                                       const proto::OpenSession& session) {
  if (!session.has_identity()) {
    return parse_origin(host_name, session.origin().empty()
                                       ? parse_gateway_origin(session.instance_name())
                                       : session.origin());
  }
  WriterIdentity identity = decode_writer_identity(session.identity());
  identity.host_name = host_name;
  return identity;
}

std::string parse_gateway_volume_name(const std::string& instance_name) {
  if (parse_gateway_origin(instance_name).empty()) return "";
  return std::string(get_instance_suffix(instance_name));
}

std::string_view get_instance_suffix(std::string_view instance_name) {
  return instance_name.substr(instance_name.rfind(':') + 1);
}

}  // namespace pairstore
