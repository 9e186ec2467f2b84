#include "cli/commands/attach_command.h"

#include "config/units.h"
#include "host/gateway/gateway.h"
#include "host/gateway/volume_claims.h"
#include "protocol/api/volume_locator.h"

namespace pairstore {
namespace {

struct AttachArguments {
  std::vector<std::string> volume_names;
  std::string socket_path;
  std::optional<Address> metrics_address;
  std::string device_path;
  bool is_read_only = false;
  bool is_forced = false;

  [[nodiscard]] AttachMode get_mode() const {
    if (is_read_only) return AttachMode::kReadOnly;
    return is_forced ? AttachMode::kForced : AttachMode::kDefault;
  }
};

Status attach_to_socket(const ClaimRequest& request, const AttachArguments& arguments) {
  auto [volumes, status] =
      claim_volumes(request, {arguments.volume_names.begin(), arguments.volume_names.end()});
  if (status)
    status = run_socket_gateway(volumes, arguments.socket_path, arguments.metrics_address);
  if (!status) release_volumes(request, volumes);
  return status;
}

// True if a retry cannot resume a device, because its volume has changed or has another writer.
bool is_resumption_refused(const Status& status) {
  const ErrorCode code = status ? ErrorCode::kOk : status.error().code;
  return code == ErrorCode::kNotFound || code == ErrorCode::kDataLoss ||
         code == ErrorCode::kReservationConflict;
}

ClaimResult claim_device_volume(const ClaimRequest& request, const std::string& name,
                                DeviceAttachment& attachment) {
  ClaimResult claim = claim_volumes(request, {name});
  if (!claim.status) return claim;
  const Result<WriterState> writers = query_writer_state(request, name);
  claim.status = writers ? attachment.admit_device(*writers, claim.volumes.front().is_read_only)
                         : forward_error(writers);
  if (!claim.status && !request.resumed_identity) release_volumes(request, claim.volumes);
  return claim;
}

Status attach_to_device(ClaimRequest request, const AttachArguments& arguments,
                        DeviceAttachment& attachment) {
  if (Status status = attachment.check_availability(); !status) return status;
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
  Status status = run_device_gateway(claim.volumes.front(), attachment, arguments.metrics_address);
  if (!status && !attachment.read_attached_identity()) release_volumes(request, claim.volumes);
  return status;
}

// The claims precede the gateway's signal handling, so that a signal interrupts a wait for a pool.
Status attach_volumes(const ClusterConfig& cluster, const AttachArguments& arguments) {
  if (arguments.is_read_only && arguments.is_forced) {
    return make_error(ErrorCode::kInvalidArgument, "--read-only fences no host; omit --force");
  }
  ClaimRequest request{.cluster = cluster,
                       .mode = arguments.get_mode(),
                       .locate_volume = locate_volume_with_manager};
  if (arguments.device_path.empty()) {
    const auto identity = make_gateway_identity(arguments.socket_path);
    if (!identity) return forward_error(identity);
    request.gateway = *identity;
    return attach_to_socket(request, arguments);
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
  command.add_flag("--read-only", arguments->is_read_only,
                   "Only read, also while another host writes");
  command.add_flag("--force", arguments->is_forced, "Fence the host that writes the volumes now");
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
