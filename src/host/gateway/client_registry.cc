#include "host/gateway/client_registry.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr std::string_view kClientFileHeader = "pairstore-clients 1";
// In /proc/PID/stat, counted from the field that follows the command name.
constexpr int kStartTimeFieldIndex = 19;

bool may_be_running(const ClientRecord& client) {
  if (client.process_id == 0) return true;
  if (kill(client.process_id, 0) != 0 && errno == ESRCH) return false;
  return read_process_start_time(client.process_id) == client.start_time;
}

std::string format_client_record(const ClientRecord& client) {
  return fmt::format("{} {} {} {} {} {} {}\n", client.boot_id, client.process_id, client.start_time,
                     client.export_name, client.volume_uuid, client.content_id,
                     client.writer_change_count);
}

}  // namespace

uint64_t read_process_start_time(pid_t process_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int index = 0; index < kStartTimeFieldIndex; ++index) fields >> text;
  uint64_t start_time = 0;
  fields >> start_time;
  return start_time;
}

void ClientRegistry::load_records() {
  std::ifstream file(path_);
  std::string header;
  if (!std::getline(file, header) || header != kClientFileHeader) return;
  ClientRecord client;
  while (file >> client.boot_id >> client.process_id >> client.start_time >> client.export_name >>
         client.volume_uuid >> client.content_id >> client.writer_change_count) {
    if (client.boot_id == boot_id_ && may_be_running(client)) earlier_records_.insert(client);
  }
}

const ClientRecord* ClientRegistry::find_earlier_record(const ClientRecord& client) const {
  const auto record = std::ranges::find_if(earlier_records_, [&client](const ClientRecord& other) {
    return other.process_id == client.process_id && other.start_time == client.start_time &&
           other.export_name == client.export_name;
  });
  return record == earlier_records_.end() ? nullptr : &*record;
}

Status ClientRegistry::add_connection(const ClientRecord& client) {
  if (connection_counts_[client]++ > 0) return {};
  const ClientRecord* earlier = find_earlier_record(client);
  auto replaced = earlier_records_.extract(earlier == nullptr ? client : *earlier);
  Status status = save_records();
  if (!status) {
    connection_counts_.erase(client);
    earlier_records_.insert(std::move(replaced));
  }
  return status;
}

Status ClientRegistry::remove_connection(const ClientRecord& client) {
  if (--connection_counts_[client] > 0) return {};
  connection_counts_.erase(client);
  return save_records();
}

// The file needs no sync, because its processes do not outlive the page cache.
Status ClientRegistry::save_records() const {
  std::string records;
  for (const ClientRecord& client : earlier_records_) records += format_client_record(client);
  for (const auto& [client, count] : connection_counts_) records += format_client_record(client);
  if (records.empty()) {
    if (std::remove(path_.c_str()) == 0 || errno == ENOENT) return {};
    return make_errno_error("remove", path_);
  }
  const std::string temporary_path = path_ + ".new";
  std::remove(temporary_path.c_str());
  // The mode "x" refuses a symbolic link that another user has placed in a shared directory.
  std::FILE* file = std::fopen(temporary_path.c_str(), "wxe");
  if (file == nullptr) return make_errno_error("create", temporary_path);
  const std::string text = fmt::format("{}\n{}", kClientFileHeader, records);
  const bool is_written = std::fputs(text.c_str(), file) >= 0;
  if (std::fclose(file) != 0 || !is_written ||
      std::rename(temporary_path.c_str(), path_.c_str()) != 0) {
    return make_errno_error("write", path_);
  }
  return {};
}

}  // namespace pairstore
