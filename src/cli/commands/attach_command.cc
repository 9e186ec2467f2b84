#include "cli/commands/attach_command.h"

#include "cli/token_host.h"
#include "config/units.h"
#include "host/gateway/export_connection.h"
#include "host/gateway/gateway.h"
#include "host/gateway/snapshot_comparison.h"
#include "host/gateway/volume_claims.h"
#include "protocol/api/volume_locator.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

struct AttachArguments {
  std::vector<std::string> volume_names;
  std::string socket_path;
  std::optional<Address> metrics_address;
  std::string device_path;
  std::string base_snapshot_name;
  bool is_read_only = false;
  bool is_forced = false;
  bool is_reset = false;
  bool allows_duplicate_writes = false;

  [[nodiscard]] AttachMode get_mode() const {
    if (is_read_only) return AttachMode::kReadOnly;
    return is_forced ? AttachMode::kForced : AttachMode::kDefault;
  }
};

Status load_socket_record(const std::string& socket_path, ClaimRequest& request) {
  auto record = read_socket_record(socket_path);
  if (!record) return forward_error(record);
  request.earlier_record = std::move(*record);
  return {};
}

// The locks of a gateway's socket path.
struct PathLocks {
  FileDescriptor start_lock;  // Until the gateway listens.
  FileDescriptor announcement;
};

// Must precede the claims, which can fence a writer, or raise the claim generation under the
// path's gateway.
Result<PathLocks> lock_socket_path(const std::string& socket_path, ClaimRequest& request,
                                   const AttachArguments& arguments) {
  auto start_lock = lock_gateway_start(request.gateway);
  if (!start_lock) return forward_error(start_lock);
  if (Status status = check_socket_path(socket_path); !status) return forward_error(status);
  request.has_live_predecessor = is_gateway_announced(request.gateway);
  std::span<const std::string> written_names = arguments.volume_names;
  // A device stays writable, and keeps its cache, even if this gateway is read-only.
  if (arguments.is_read_only && arguments.device_path.empty()) written_names = {};
  return PathLocks{std::move(*start_lock), announce_gateway(request.gateway, written_names)};
}

Status attach_to_socket(ClaimRequest request, const AttachArguments& arguments) {
  const std::string& socket_path = arguments.socket_path;
  auto locks = lock_socket_path(socket_path, request, arguments);
  if (!locks) return forward_error(locks);
  const std::set names(arguments.volume_names.begin(), arguments.volume_names.end());
  ClaimResult claim;
  if (!arguments.is_reset) claim.status = load_socket_record(socket_path, request);
  if (claim.status && names.size() == 1) {
    claim.status = request.earlier_record.check_default_export(*names.begin());
  }
  if (claim.status) claim = claim_volumes(request, names);
  if (!claim.status && claim.status.error().code == ErrorCode::kDataLoss && !arguments.is_reset) {
    claim.status = make_error(
        ErrorCode::kDataLoss,
        "cannot serve {}: {}; a client of its earlier gateway, which {} records, could reconnect "
        "with outdated data or resend writes; stop those clients, and attach again with --reset",
        socket_path, claim.status.error().message, make_socket_record_path(socket_path));
  }
  if (claim.status && !arguments.base_snapshot_name.empty()) {
    claim.status = prepare_comparisons(request, arguments.base_snapshot_name, claim.volumes);
  }
  if (claim.status) {
    claim.status = run_socket_gateway(
        claim.volumes, {socket_path, arguments.metrics_address, request.earlier_record},
        [&] { locks->start_lock = FileDescriptor(); });
  }
  if (!claim.status && !claim.volumes.empty()) release_volumes(request, claim.volumes);
  return claim.status;
}

// True if a retry cannot resume a device, because its volume has changed or has another writer.
bool is_resumption_refused(const Status& status) {
  const ErrorCode code = status ? ErrorCode::kOk : status.error().code;
  return code == ErrorCode::kNotFound || code == ErrorCode::kDataLoss ||
         code == ErrorCode::kReservationConflict;
}

ClaimResult claim_device_volume(ClaimRequest& request, const std::string& name,
                                const DeviceAttachment& attachment) {
  request.earlier_record = {};  // The device is the socket's only client.
  ClaimResult claim;
  if (request.resumed_identity) {
    claim.status = load_socket_record(attachment.get_socket_path(), request);
  }
  if (claim.status) claim = claim_volumes(request, {name});
  if (!claim.status && !request.resumed_identity) release_volumes(request, claim.volumes);
  return claim;
}

Status attach_to_device(ClaimRequest request, const AttachArguments& arguments,
                        DeviceAttachment& attachment) {
  if (Status status = attachment.check_availability(); !status) return status;
  auto locks = lock_socket_path(attachment.get_socket_path(), request, arguments);
  if (!locks) return forward_error(locks);
  const std::string& name = arguments.volume_names.front();
  request.resumed_identity = attachment.read_attached_identity();
  ClaimResult claim = claim_device_volume(request, name, attachment);
  if (request.resumed_identity && is_resumption_refused(claim.status)) {
    if (!attachment.detach_unused_device()) {
      return make_error(claim.status.error().code,
                        "cannot resume {0}, which is in use: {1}; to discard its data, run "
                        "'nbd-client -d {0}' and unmount it",
                        arguments.device_path, claim.status.error().message);
    }
    request.resumed_identity.reset();
    claim = claim_device_volume(request, name, attachment);
  }
  if (!claim.status) return claim.status;
  Status status = run_device_gateway(
      claim.volumes.front(),
      {attachment.get_socket_path(), arguments.metrics_address, request.earlier_record}, attachment,
      [&] { locks->start_lock = FileDescriptor(); });
  if (!status && !attachment.read_attached_identity()) release_volumes(request, claim.volumes);
  return status;
}

Status check_since_option(const AttachArguments& arguments) {
  if (arguments.base_snapshot_name.empty()) return {};
  if (!arguments.device_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a block device has no dirty bitmap; use --since with --socket");
  }
  const auto volume_name = std::ranges::find_if_not(arguments.volume_names, is_snapshot_name);
  if (volume_name == arguments.volume_names.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "'{0}' is not a snapshot; take one, and attach {0}@SNAPSHOT with --since",
                    *volume_name);
}

Json describe_attachment(const AttachArguments& arguments) {
  Json names = arguments.volume_names;
  for (const std::string& name : arguments.volume_names) {
    if (arguments.base_snapshot_name.empty()) break;
    const std::string& base = arguments.base_snapshot_name;
    names.push_back(is_snapshot_name(base) ? base : name.substr(0, name.find('@') + 1) + base);
  }
  return {{"volumes", names},
          {"read_only", arguments.is_read_only},
          {"allow_duplicate_writes", arguments.allows_duplicate_writes}};
}

// The claims precede the gateway's signal handling, so that a signal interrupts a wait for a pool.
Status attach_volumes(const ClusterConfig& config, const AttachArguments& arguments) {
  if (Status status = check_since_option(arguments); !status) return status;
  if (arguments.is_read_only && arguments.is_forced) {
    return make_error(ErrorCode::kInvalidArgument, "--read-only fences no host; omit --force");
  }
  const Result<ClusterConfig> cluster =
      exchange_token_for_host(config, describe_attachment(arguments));
  if (!cluster) return forward_error(cluster);
  // The host of a token has the option in its mapping.
  ClaimRequest request{
      .cluster = *cluster,
      .mode = arguments.get_mode(),
      .allows_duplicate_writes = arguments.allows_duplicate_writes && config.token.empty(),
      .locate_volume = locate_volume_with_manager};
  if (arguments.device_path.empty()) {
    const auto identity = make_gateway_identity(arguments.socket_path);
    if (!identity) return forward_error(identity);
    request.gateway = *identity;
    return attach_to_socket(request, arguments);
  }
  if (arguments.is_reset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--reset is only for --socket; 'nbd-client -d {}' discards a device's data",
                      arguments.device_path);
  }
  if (arguments.volume_names.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--device takes one volume, not {}; run one attach for each volume",
                      arguments.volume_names.size());
  }
  const auto device = KernelDevice::open_driver(arguments.device_path);
  if (!device) return forward_error(device);
  DeviceAttachment attachment(*device, arguments.volume_names.front());
  const auto identity = make_gateway_identity(attachment.get_socket_path());
  if (!identity) return forward_error(identity);
  request.gateway = *identity;
  return attach_to_device(request, arguments, attachment);
}

}  // namespace

void add_attach_command(Command& root) {
  Command command = root.add_subcommand(
      "attach", "Serve volumes in the foreground, on an NBD socket or as a block device");
  auto arguments = std::make_shared<AttachArguments>();
  command.add_option("VOLUME", arguments->volume_names, "Volumes to serve").set_required();
  command.require_exactly_one(
      "Destination",
      {command.add_option("--socket", arguments->socket_path,
                          "Unix socket to create, for nbd+unix:///VOLUME?socket=PATH"),
       command.add_option("--device", arguments->device_path,
                          "Block device for one volume, such as /dev/nbd0")});
  command.add_option("--since", arguments->base_snapshot_name,
                     "An earlier snapshot: serve the changes as qemu:dirty-bitmap:NAME");
  command.add_flag("--read-only", arguments->is_read_only,
                   "Only read, also while another host writes");
  command.add_flag("--force", arguments->is_forced, "Fence the writer that has the volumes now");
  command.add_flag("--reset", arguments->is_reset,
                   "Serve the socket although its volumes have changed; stop its clients first");
  command.add_flag("--allow-duplicate-writes", arguments->allows_duplicate_writes,
                   "With the cluster file, write shared volumes, which can apply a resend twice");
  const auto set_metrics_address = [arguments](const std::string& text) -> Status {
    const Result<Address> address = parse_address(text);
    if (!address) return forward_error(address);
    arguments->metrics_address = *address;
    return {};
  };
  command.add_repeated_option("--metrics-address", "ADDRESS", set_metrics_address,
                              "Serve /metrics and /health here; :PORT means loopback");
  command.set_cluster_action(
      [arguments](const ClusterConfig& cluster) { return attach_volumes(cluster, *arguments); });
}

}  // namespace pairstore
