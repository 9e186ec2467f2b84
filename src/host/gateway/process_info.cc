#include "host/gateway/process_info.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <vector>

namespace pairstore {
namespace {

// In /proc/PID/stat, counted from the field that follows the command name.
constexpr size_t kParentFieldIndex = 1;
constexpr size_t kFlagsFieldIndex = 6;
constexpr size_t kStartTimeFieldIndex = 19;
constexpr uint64_t kForkedWithoutExecFlag = 0x40;  // PF_FORKNOEXEC of the kernel.
constexpr int64_t kPidfsMagic = 0x50494446;        // PID_FS_MAGIC, from Linux 6.9.

// A file in /proc/PID/net with one line per socket.
struct SocketTable {
  const char* name;
  size_t inode_field_index;
  std::string_view listening_value;  // Of the field kSocketStateFieldIndex. Empty for datagrams.
};

constexpr size_t kSocketStateFieldIndex = 3;
constexpr std::array kSocketTables{
    SocketTable{"unix", 6, "00010000"},  // __SO_ACCEPTCON.
    SocketTable{"tcp", 9, "0A"},         // TCP_LISTEN.
    SocketTable{"tcp6", 9, "0A"},       SocketTable{"udp", 9, ""},
    SocketTable{"udp6", 9, ""},         SocketTable{"netlink", 9, ""}};

std::string read_process_file(pid_t process_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", process_id, name)), text, '\0');
  return text;
}

// Returns 0 if the process does not exist or /proc hides it.
uint64_t read_process_field(pid_t process_id, size_t field_index) {
  std::string text = read_process_file(process_id, "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (size_t index = 0; index < field_index; ++index) fields >> text;
  uint64_t value = 0;
  fields >> value;
  return value;
}

struct SocketEntry {
  std::string link;  // The target of its links in /proc/PID/fd.
  bool is_listening = false;
  bool has_address = false;
};

// Calls visit for each socket in the network namespace of process_id.
void visit_sockets(pid_t process_id, absl::FunctionRef<void(const SocketEntry&)> visit) {
  for (const SocketTable& table : kSocketTables) {
    std::ifstream file(fmt::format("/proc/{}/net/{}", process_id, table.name));
    for (std::string line; std::getline(file, line);) {
      const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
      if (fields.size() <= table.inode_field_index) continue;
      // The line of an unnamed Unix socket ends with its inode.
      visit({.link = fmt::format("socket:[{}]", fields[table.inode_field_index]),
             .is_listening = fields[kSocketStateFieldIndex] == table.listening_value,
             .has_address = fields.size() > table.inode_field_index + 1});
    }
  }
}

// Also true if /proc hides the file descriptors, or kSocketTables lacks the type of a socket.
bool may_have_socket(pid_t process_id, absl::FunctionRef<bool(const SocketEntry&)> is_selected) {
  std::set<std::string> socket_links;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error),
       end;
       !error && entry != end; entry.increment(error)) {
    std::error_code link_error;
    std::string link = std::filesystem::read_symlink(entry->path(), link_error);
    if (link_error && link_error != std::errc::no_such_file_or_directory) return true;
    if (link.starts_with("socket:")) socket_links.insert(std::move(link));
  }
  if (error) return true;
  if (socket_links.empty()) return false;
  visit_sockets(process_id, [&](const SocketEntry& socket) {
    if (!is_selected(socket)) socket_links.erase(socket.link);
  });
  return !socket_links.empty();
}

bool may_have_listening_socket(pid_t process_id) {
  return may_have_socket(process_id, [](const SocketEntry& socket) { return socket.is_listening; });
}

// A socket pair, which some runtimes use instead of a pipe, has no address.
bool has_connection_as_input(pid_t process_id) {
  std::error_code error;
  const std::string link =
      std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", process_id), error);
  if (!link.starts_with("socket:")) return false;
  bool has_address = false;
  visit_sockets(process_id, [&](const SocketEntry& socket) {
    if (socket.link == link) has_address = socket.has_address;
  });
  return has_address;
}

}  // namespace

uint64_t read_process_start_time(pid_t process_id) {
  return read_process_field(process_id, kStartTimeFieldIndex);
}

bool may_have_accepted_connection(pid_t process_id) {
  return may_have_socket(process_id, [](const SocketEntry& socket) {
    return !socket.is_listening && socket.has_address;
  });
}

bool has_process_exited(const FileDescriptor& pidfd) {
  pollfd entry{.fd = pidfd.get(), .events = POLLIN, .revents = 0};
  return poll(&entry, 1, /*timeout=*/0) == 1;
}

uint64_t read_pidfs_inode(const FileDescriptor& pidfd) {
  struct statfs file_system{};
  struct stat attributes{};
  const bool is_unique = fstatfs(pidfd.get(), &file_system) == 0 &&
                         file_system.f_type == kPidfsMagic && fstat(pidfd.get(), &attributes) == 0;
  return is_unique ? attributes.st_ino : 0;
}

pid_t find_proxy_parent(pid_t process_id) {
  const auto parent_id = static_cast<pid_t>(read_process_field(process_id, kParentFieldIndex));
  // A daemon has the flag too, but its parent is the process that has adopted it.
  const bool is_forked =
      (read_process_field(process_id, kFlagsFieldIndex) & kForkedWithoutExecFlag) != 0 &&
      read_process_file(parent_id, "comm") == read_process_file(process_id, "comm");
  if (!is_forked && !has_connection_as_input(process_id)) return 0;
  // Without a listening socket, the children are clients themselves, and a new one is a new client.
  return may_have_listening_socket(parent_id) || may_have_listening_socket(process_id) ? parent_id
                                                                                       : 0;
}

}  // namespace pairstore
