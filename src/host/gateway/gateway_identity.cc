#include "host/gateway/gateway_identity.h"

#include <absl/strings/escaping.h>

#include <filesystem>

#include "host/client/local_machine.h"
#include "host/gateway/export_connection.h"
#include "protocol/writer_name.h"

namespace pairstore {

Result<GatewayIdentity> make_gateway_identity(const std::string& socket_path) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(socket_path, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve the socket path '{}': {}",
                      socket_path, error.message());
  }
  const LocalMachine& machine = read_local_machine();
  WriterIdentity writer = machine.get_identity();
  writer.socket_path = absl::CEscape(path.string());
  return GatewayIdentity{
      .writer = writer,
      .instance_name = fmt::format("gateway:{:016x}:{:016x}:{}", writer.machine_id, writer.boot_id,
                                   path.string()),
      .released_instance_name =
          fmt::format("nbd:{}:{}:{}", machine.node_name, machine.machine_id, path.string()),
      .origin = make_gateway_origin(machine.get_origin(), path.string())};
}

PoolClientOptions make_fencing_options(const GatewayIdentity& identity,
                                       std::string_view volume_name) {
  return {
      .instance_name = fmt::format("{}:{}", identity.instance_name, volume_name),
      .identity = identity.writer,
      .released_instance_name = fmt::format("{}:{}", identity.released_instance_name, volume_name),
      .origin = identity.origin};
}

std::string make_device_socket_path(std::string_view device_name) {
  return fmt::format("/run/pairstore-{}.sock", device_name);
}

GatewayPresence probe_gateway(const GatewayIdentity& identity, const WriterIdentity& writer) {
  WriterIdentity own = identity.writer;
  own.host_name = writer.host_name;  // The pool compares the credentials.
  std::string socket_path;
  if (!writer.is_gateway() || writer.socket_path == own.socket_path ||
      compare_writers(writer, "", own, "") != WriterMatch::kSameBoot ||
      !absl::CUnescape(writer.socket_path, &socket_path)) {
    return GatewayPresence::kPresent;
  }
  const std::string file_name = std::filesystem::path(socket_path).stem();
  const std::string device_name = file_name.substr(file_name.find('-') + 1);
  std::error_code error;
  if (socket_path == make_device_socket_path(device_name) &&
      std::filesystem::exists(fmt::format("/sys/block/{}/pid", device_name), error)) {
    return GatewayPresence::kPresent;
  }
  if (!is_socket_unused(socket_path)) return GatewayPresence::kPresent;
  return std::filesystem::exists(socket_path, error) ? GatewayPresence::kExited
                                                     : GatewayPresence::kUnknown;
}

}  // namespace pairstore
