#include "host/initiator/iscsi_initiator.h"

#include <absl/strings/numbers.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

#include "config/private_file.h"
#include "frontend/iscsi/identifiers.h"
#include "frontend/scsi/inquiry.h"
#include "host/initiator/trimmed_text.h"
#include "runtime/process/process_handle.h"

namespace pairstore {
namespace {

constexpr const char* kInitiatorNamePath = "/etc/iscsi/initiatorname.iscsi";
constexpr const char* kMultipathSettingsPath = "/etc/multipath/conf.d/pairstore.conf";
constexpr const char* kSessionDirectory = "/sys/class/iscsi_session";
// The distribution chooses one when it builds open-iscsi.
constexpr std::array kNodeDirectories{"/etc/iscsi/nodes", "/var/lib/iscsi/nodes"};

std::optional<std::filesystem::path> find_session_directory(const IscsiPath& path) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kSessionDirectory, error), end; entry != end;
       entry.increment(error)) {
    if (read_trimmed_text(entry->path() / "targetname") == path.target_name &&
        read_trimmed_text(entry->path() / "tpgt") == std::to_string(path.portal_group_tag)) {
      return entry->path();
    }
  }
  return std::nullopt;
}

Status run_node_operation(const IscsiPath& path, const std::string& operation) {
  const FileDescriptor output(memfd_create("iscsiadm", MFD_CLOEXEC));
  if (!output.is_open()) return make_errno_error("create", "a file for the output of iscsiadm");
  const auto process = ProcessHandle::spawn_detached(
      {.executable = "iscsiadm",
       .arguments = {"iscsiadm", "--mode=node", "--targetname=" + path.target_name,
                     fmt::format("--portal={},{}", path.portal.to_string(), path.portal_group_tag),
                     operation},
       .environment = get_environment(),
       .working_directory = "/",
       .log_file = FileDescriptor(dup(output.get()))});
  if (!process) return forward_error(process);
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(process->get_process_id(), &wait_status, 0)) < 0) {
    return make_errno_error("wait for", "iscsiadm");
  }
  if (wait_status == 0) return {};
  std::string message = read_trimmed_text(fmt::format("/proc/self/fd/{}", output.get()));
  std::ranges::replace(message, '\n', ' ');
  return make_error(ErrorCode::kUnavailable, "'iscsiadm {}' failed for {}: {}", operation,
                    path.portal.to_string(), message);
}

// Appends to the record, because other users could read the secrets in the arguments of iscsiadm.
// The last line with a key applies. The caller repeats a failed login, so iscsid must not.
Status create_node_record(const ClusterConfig& host_file, const IscsiPath& path) {
  if (Status status = run_node_operation(path, "--op=new"); !status) return status;
  const std::string settings =
      fmt::format(R"(
node.startup = manual
node.session.initial_login_retry_max = 0
node.session.auth.authmethod = CHAP
node.session.auth.username = {}
node.session.auth.password = {}
node.session.auth.username_in = {}
node.session.auth.password_in = {}
)",
                  host_file.principal.host_name, host_file.iscsi_secrets.host,
                  iscsi::kTargetUserName, host_file.iscsi_secrets.target);
  bool has_record = false;
  for (const char* directory : kNodeDirectories) {
    const std::string record_path =
        fmt::format("{}/{}/{},{},{}/default", directory, path.target_name, path.portal.host,
                    path.portal.port, path.portal_group_tag);
    const std::string record = read_trimmed_text(record_path);
    if (record.empty()) continue;
    if (Status status = write_private_file(record_path, record + settings); !status) return status;
    has_record = true;
  }
  if (has_record) return {};
  return make_error(ErrorCode::kNotFound, "iscsiadm has created no record of {} in {} or {}",
                    path.target_name, kNodeDirectories[0], kNodeDirectories[1]);
}

// For a host that lacks 90-pairstore.rules, or whose multipath.conf overrides fast_io_fail_tmo.
Status clear_recovery_timeout(const std::filesystem::path& session_directory) {
  const std::filesystem::path path = session_directory / "recovery_tmo";
  if (read_trimmed_text(path) == "0" || (std::ofstream(path) << "0" << std::flush)) return {};
  return make_errno_error("write", path.string());
}

}  // namespace

std::string format_iscsi_device_path(const Uuid& volume_uuid) {
  return "/dev/disk/by-id/dm-uuid-mpath-3" + scsi::format_volume_designator(volume_uuid);
}

Status check_iscsi_initiator() {
  if (access(kInitiatorNamePath, R_OK | W_OK) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot use {}: {}; {}", kInitiatorNamePath,
                      describe_errno(), errno == ENOENT ? "install open-iscsi" : "run as root");
  }
  if (access(kMultipathSettingsPath, F_OK) == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is missing; install multipath-tools, copy that file from "
                    "/usr/share/pairstore/multipath, and run 'multipathd reconfigure'",
                    kMultipathSettingsPath);
}

Status connect_iscsi_path(const ClusterConfig& host_file, const IscsiPath& path) {
  std::optional<std::filesystem::path> session_directory = find_session_directory(path);
  if (!session_directory) {
    if (Status status = create_node_record(host_file, path); !status) return status;
    if (Status status = run_node_operation(path, "--login"); !status) return status;
    session_directory = find_session_directory(path);
  }
  if (!session_directory || read_trimmed_text(*session_directory / "state") != "LOGGED_IN") {
    return make_error(ErrorCode::kUnavailable, "the session with {} is not logged in",
                      path.portal.to_string());
  }
  return clear_recovery_timeout(*session_directory);
}

std::vector<ScsiDevice> list_scsi_devices(const IscsiPath& path) {
  constexpr std::string_view kDesignatorPrefix = "naa.";
  std::vector<ScsiDevice> devices;
  const std::optional<std::filesystem::path> session_directory = find_session_directory(path);
  if (!session_directory) return devices;
  std::error_code error;
  // A device is at targetH:C:T/H:C:T:LUN.
  for (std::filesystem::recursive_directory_iterator entry(*session_directory / "device", error),
       end;
       entry != end; entry.increment(error)) {
    if (entry.depth() == 0) continue;
    entry.disable_recursion_pending();
    const std::string name = entry->path().filename();
    const std::string wwid = read_trimmed_text(entry->path() / "wwid");
    uint32_t lun = 0;
    if (wwid.starts_with(kDesignatorPrefix) &&
        absl::SimpleAtoi(name.substr(name.rfind(':') + 1), &lun)) {
      // Linux shows a LUN above 255 with the bits of flat space addressing.
      devices.push_back({entry->path(), lun & 0x3fffU, wwid.substr(kDesignatorPrefix.size())});
    }
  }
  return devices;
}

Status delete_scsi_device(const ScsiDevice& device) {
  const std::filesystem::path path = device.directory / "delete";
  if (std::ofstream(path) << "1" << std::flush) return {};
  return make_errno_error("write", path.string());
}

Status disconnect_iscsi_path(const IscsiPath& path) {
  if (!find_session_directory(path)) return {};
  const Status status = run_node_operation(path, "--logout");
  return status ? run_node_operation(path, "--op=delete") : status;
}

}  // namespace pairstore
