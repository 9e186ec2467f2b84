#include "host/initiator/nvme_driver.h"

#include <fcntl.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/logger.h"
#include "host/initiator/nvme_keyring.h"
#include "host/initiator/trimmed_text.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr const char* kFabricsDevicePath = "/dev/nvme-fabrics";
constexpr const char* kControllerDirectory = "/sys/class/nvme";
// By default, the driver reconnects every 10 s, and deletes the path after 10 minutes.
constexpr std::string_view kReconnectOptions = "reconnect_delay=1,ctrl_loss_tmo=-1";

Result<std::string> read_identifier(const char* path, std::string_view generating_command) {
  std::string identifier = read_trimmed_text(path);
  if (!identifier.empty() && !identifier.contains(',')) return identifier;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{0} is missing or invalid; create it with '{1} >{0}'", path,
                    generating_command);
}

std::string format_portal_options(const Address& portal) {
  return fmt::format("traddr={},trsvcid={}", portal.host, portal.port);
}

// Returns the sysfs directories of the driver's controllers for portal, by subsystem NQN.
std::multimap<std::string, std::filesystem::path> list_controllers(const Address& portal) {
  const std::string address_prefix = format_portal_options(portal) + ",";
  std::multimap<std::string, std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kControllerDirectory, error), end; entry != end;
       entry.increment(error)) {
    if ((read_trimmed_text(entry->path() / "address") + ",").starts_with(address_prefix)) {
      directories.emplace(read_trimmed_text(entry->path() / "subsysnqn"), entry->path());
    }
  }
  return directories;
}

// Returns the state of the driver's controller for the path, and prefers "live" if it has several.
std::optional<std::string> find_path_state(const std::string& subsystem_nqn,
                                           const Address& portal) {
  std::optional<std::string> state;
  for (const auto& [nqn, directory] : list_controllers(portal)) {
    if (nqn == subsystem_nqn && state != "live") state = read_trimmed_text(directory / "state");
  }
  return state;
}

// Linux skips a path that is reconnecting, but selects it by its last ANA state during its
// deletion, which waits for the attempt to end. The namespace's I/O would stall until then.
bool would_deletion_stall_io(const std::filesystem::path& controller_directory) {
  if (read_trimmed_text(controller_directory / "state") == "live") return false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(controller_directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with("nvme") &&
        read_trimmed_text(entry->path() / "ana_state").ends_with("optimized")) {
      return true;
    }
  }
  return false;
}

std::string describe_tls(const Status& tls_status) {
  return tls_status ? "with TLS" : fmt::format("without TLS ({})", tls_status.error().message);
}

// tls_status tells whether the driver has a key.
// Unlike the arguments of nvme-cli, the options are not visible to other users.
Status create_path(const NvmeIdentity& identity, const NvmeSecrets& secrets, Status tls_status,
                   const std::string& subsystem_nqn, const Address& portal) {
  const std::string options = fmt::format("transport=tcp,nqn={},{},hostnqn={},hostid={},{}",
                                          subsystem_nqn, format_portal_options(portal),
                                          identity.host_nqn, identity.host_id, kReconnectOptions);
  const std::string tls_options = options + ",tls";
  std::string plaintext_options = options;
  if (identity.has_chap && !secrets.host.empty() && !secrets.controller.empty()) {
    plaintext_options +=
        fmt::format(",dhchap_secret={},dhchap_ctrl_secret={}", secrets.host, secrets.controller);
  }
  const FileDescriptor device(open(kFabricsDevicePath, O_RDWR | O_CLOEXEC));
  if (!device.is_open()) return make_errno_error("open", kFabricsDevicePath);
  // EALREADY: another process has just created the path.
  const auto try_connect = [&device](const std::string& text) {
    return write(device.get(), text.data(), text.size()) >= 0 || errno == EALREADY;
  };
  if (tls_status) {
    if (try_connect(tls_options)) return {};
    // No failure that the network can cause leads to plaintext.
    if (errno == ESRCH) tls_status = make_error(ErrorCode::kUnavailable, "tlshd does not run");
  }
  if (!tls_status && try_connect(plaintext_options)) {
    if (identity.has_tls) {
      Logger("connect").log_info("connected to {} {}", portal.to_string(),
                                 describe_tls(tls_status));
    }
    return {};
  }
  const std::string cause(describe_errno());
  return make_error(ErrorCode::kUnavailable,
                    "cannot connect to {} {}: {}; see 'dmesg', and check that 'pairstore host "
                    "list' shows the NQN {}",
                    portal.to_string(), describe_tls(tls_status), cause, identity.host_nqn);
}

}  // namespace

Result<NvmeIdentity> load_nvme_identity() {
  if (access(kFabricsDevicePath, R_OK | W_OK) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot use {}: {}; {}", kFabricsDevicePath,
                      describe_errno(),
                      errno == ENOENT ? "run 'modprobe nvme-tcp'" : "run as root");
  }
  const auto host_nqn = read_identifier("/etc/nvme/hostnqn", "nvme gen-hostnqn");
  if (!host_nqn) return forward_error(host_nqn);
  const auto host_id = read_identifier("/etc/nvme/hostid", "cat /proc/sys/kernel/random/uuid");
  if (!host_id) return forward_error(host_id);
  // Reading the device lists the options that the driver knows.
  const std::string options = read_trimmed_text(kFabricsDevicePath);
  return NvmeIdentity{.host_nqn = *host_nqn,
                      .host_id = *host_id,
                      .has_chap = options.contains("dhchap_ctrl_secret"),
                      .has_tls = options.contains("tls_key")};
}

Status connect_nvme_path(const NvmeIdentity& identity, const ClusterConfig& host_config,
                         const std::string& subsystem_nqn, const Address& portal) {
  // Also for an existing path, whose next reconnect needs the key of a rotated credential.
  const Status tls_status =
      identity.has_tls ? install_nvme_tls_key(host_config.secret, identity.host_nqn, subsystem_nqn)
                       : make_error(ErrorCode::kFailedPrecondition, "the kernel lacks it");
  const std::optional<std::string> state = find_path_state(subsystem_nqn, portal);
  if (!state)
    return create_path(identity, host_config.nvme_secrets, tls_status, subsystem_nqn, portal);
  if (state == "live") return {};
  return make_error(ErrorCode::kUnavailable, "the path to {} is in the state '{}'{}",
                    portal.to_string(), *state,
                    identity.has_tls && !tls_status ? "; " + tls_status.error().message : "");
}

std::set<std::string> list_connected_subsystems(const Address& portal) {
  std::set<std::string> nqns;
  for (const auto& [nqn, directory] : list_controllers(portal)) nqns.insert(nqn);
  return nqns;
}

Status disconnect_nvme_path(const std::string& subsystem_nqn, const Address& portal) {
  for (const auto& [nqn, directory] : list_controllers(portal)) {
    if (nqn != subsystem_nqn || would_deletion_stall_io(directory)) continue;
    const std::filesystem::path path = directory / "delete_controller";
    if (!(std::ofstream(path) << "1" << std::flush)) {
      return make_errno_error("write", path.string());
    }
  }
  return {};
}

}  // namespace pairstore
