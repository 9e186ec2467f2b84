#include "host/gateway/client_registry.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "host/gateway/client_file_index.h"
#include "host/gateway/client_file_writer.h"
#include "host/gateway/export_connection.h"
#include "host/gateway/process_info.h"
#include "host/nbd/write_digest.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr std::string_view kClientFileHeader = "pairstore-clients 3";
// A line of version 2 has the first nine fields, and one of version 1 the first seven.
constexpr std::string_view kSecondClientFileHeader = "pairstore-clients 2";
constexpr std::string_view kFirstClientFileHeader = "pairstore-clients 1";

bool may_be_running(const ClientRecord& client) {
  if (client.process_id == 0) return true;
  if (kill(client.process_id, 0) != 0 && errno == ESRCH) return false;
  return read_process_start_time(client.process_id) == client.start_time;
}

bool have_same_process_and_export(const ClientRecord& earlier, const ClientRecord& client) {
  // An external process that could not be identified may be any.
  const bool has_same_start =
      earlier.start_time == client.start_time ||
      (client.process_id == 0 &&
       (client.pidfs_inode == 0 || client.pidfs_inode == earlier.start_time));
  return earlier.process_id == client.process_id && has_same_start &&
         earlier.is_default_export == client.is_default_export &&
         (earlier.is_default_export || earlier.volume_name == client.volume_name);
}

// True if the unconfirmed writes of writer may change what those of client have written.
bool may_overwrite(const ClientRecord& writer, const ClientRecord& client) {
  const std::set<uint64_t>& digests = writer.unconfirmed_digests;
  const bool is_same_write = digests == client.unconfirmed_digests && digests.size() == 1 &&
                             !digests.contains(nbd::kAnyWriteDigest);
  return !digests.empty() && !client.unconfirmed_digests.empty() && !is_same_write &&
         writer.volume_name == client.volume_name;
}

std::string format_client_record(const ClientRecord& client, size_t connection_count) {
  std::string line = fmt::format(
      "{} {} {} {} {} {} {} {:d} {} {:d} {} {:d} {:d} {:d} {}", client.boot_id, client.process_id,
      client.start_time, client.volume_name, client.volume_uuid, client.content_id,
      client.writers.change_count, client.is_default_export, connection_count,
      client.writers.has_other_writer, std::to_underlying(client.usage), client.is_drained,
      client.writers.has_other_local_writer, client.may_be_overwritten,
      client.unconfirmed_digests.size());
  for (const uint64_t digest : client.unconfirmed_digests) line += fmt::format(" {}", digest);
  return fmt::format("{} {} {}\n", line, client.writers.other_write_id,
                     client.writers.other_attach_id);
}

// Reads the fields that follow the first nine.
void read_write_state(std::istream& file, ClientRecord& client) {
  unsigned usage = 0;
  size_t digest_count = 0;
  if (file >> client.writers.has_other_writer >> usage >> client.is_drained >>
      client.writers.has_other_local_writer >> client.may_be_overwritten >> digest_count) {
    client.usage = static_cast<ClientUsage>(usage);
  }
  client.unconfirmed_digests.clear();
  for (uint64_t digest = 0; digest_count > 0 && file >> digest; --digest_count) {
    client.unconfirmed_digests.insert(digest);
  }
  file >> client.writers.other_write_id >> client.writers.other_attach_id;
}

// The files of earlier releases are not indexed, and are found only in the directory of own_path.
std::vector<std::filesystem::path> list_client_files(const std::filesystem::path& own_path) {
  std::vector<std::filesystem::path> paths = list_indexed_client_files();
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(own_path, error).parent_path();
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == own_path.extension()) paths.push_back(*entry);
  }
  std::erase_if(paths, [&](const auto& path) { return !is_regular_file(path, error); });
  return paths;
}

}  // namespace

void ClientRegistry::load_records() {
  std::ifstream file(path_);
  std::string header;
  std::getline(file, header);
  if (header != kClientFileHeader && header != kSecondClientFileHeader &&
      header != kFirstClientFileHeader)
    return;
  ClientRecord client;
  size_t connection_count = 1;
  while (file >> client.boot_id >> client.process_id >> client.start_time >> client.volume_name >>
         client.volume_uuid >> client.content_id >> client.writers.change_count) {
    if (header != kFirstClientFileHeader) file >> client.is_default_export >> connection_count;
    if (header == kClientFileHeader) read_write_state(file, client);
    if (client.boot_id != boot_id_ || !may_be_running(client)) continue;
    earlier_counts_[client] += connection_count;
    if (header == kFirstClientFileHeader) {
      // The process may have used either export name.
      ClientRecord default_client = client;
      default_client.is_default_export = true;
      earlier_counts_[default_client] = connection_count;
    }
  }
}

std::vector<ClientRecord> ClientRegistry::list_earlier_records(const ClientRecord& client) const {
  std::vector<ClientRecord> records;
  for (const auto& [record, count] : earlier_counts_) {
    if (have_same_process_and_export(record, client)) records.push_back(record);
  }
  return records;
}

std::vector<ClientRecord> ClientRegistry::list_neighbour_records(const ClientRecord& client) const {
  std::vector<ClientRecord> records;
  for (const std::filesystem::path& path : list_client_files(path_)) {
    const std::string socket_path = path.parent_path() / path.stem();
    ClientRegistry neighbour(socket_path, boot_id_);
    neighbour.load_records();
    std::vector<ClientRecord> earlier = neighbour.list_earlier_records(client);
    // A process that has closed its connection there is free to open another socket.
    std::erase_if(earlier, [](const auto& record) { return record.usage == ClientUsage::kClosed; });
    if (!earlier.empty() && is_socket_unused(socket_path)) {
      records.insert(records.end(), earlier.begin(), earlier.end());
    }
  }
  return records;
}

bool ClientRegistry::has_writing_connection(const std::string& volume_name) const {
  return std::ranges::any_of(connections_, [&volume_name](const auto& entry) {
    return entry.second.volume_name == volume_name && entry.second.usage == ClientUsage::kWriting;
  });
}

void ClientRegistry::add_expected_resends(uint64_t connection_id, const ClientRecord& record) {
  // After more writes than a record lists, a resend cannot be told from a new write.
  if (!record.unconfirmed_digests.empty() &&
      !record.unconfirmed_digests.contains(nbd::kAnyWriteDigest)) {
    expected_resends_.emplace(connection_id, ExpectedResends{.record = record});
  }
}

void ClientRegistry::add_other_export_resends(ClientRecord client) {
  client.is_default_export = !client.is_default_export;
  for (ClientRecord record : list_earlier_records(client)) {
    if (record.volume_name != client.volume_name || record.usage > client.usage ||
        record.unconfirmed_digests.empty() || record.is_drained || record.has_closed_drained ||
        record.has_other_export_resends) {
      continue;
    }
    add_expected_resends(last_connection_id_, record);
    const size_t connection_count = earlier_counts_.extract(record).mapped();
    record.has_other_export_resends = true;
    earlier_counts_[record] += connection_count;
  }
}

Result<uint64_t> ClientRegistry::add_connection(const std::vector<ClientRecord>& clients) {
  auto previous_counts = earlier_counts_;
  ++last_connection_id_;
  bool is_file_current = true;
  for (const ClientRecord& client : clients) {
    std::vector<ClientRecord> earlier = list_earlier_records(client);
    std::erase_if(earlier,
                  [&client](const ClientRecord& record) { return record.usage > client.usage; });
    const auto replaced = std::ranges::max_element(earlier, {}, &ClientRecord::usage);
    is_file_current = is_file_current && replaced != earlier.end() && *replaced == client;
    for (const ClientRecord& record : earlier) add_expected_resends(last_connection_id_, record);
    add_other_export_resends(client);
    mark_expected_resends(client.volume_name, client.writers);
    if (replaced != earlier.end() && --earlier_counts_[*replaced] == 0) {
      earlier_counts_.erase(*replaced);
    }
    connections_.emplace(last_connection_id_, client);
  }
  // A client whose record is unchanged resumes even if the file system is full.
  const Status status = is_file_current ? Status() : save_records();
  if (status) return last_connection_id_;
  connections_.erase(last_connection_id_);
  expected_resends_.erase(last_connection_id_);
  earlier_counts_ = std::move(previous_counts);
  return forward_error(status);
}

Status ClientRegistry::remove_connection(uint64_t connection_id, bool may_reconnect) {
  sole_writer_ids_.erase(connection_id);
  if (!may_reconnect) {
    connections_.erase(connection_id);
    return save_records();
  }
  // The file stays as it is, because it does not distinguish open and interrupted connections.
  remove_exited_processes();
  while (const auto node = connections_.extract(connection_id)) {
    const ClientRecord& record = node.mapped();
    ++earlier_counts_[record];
    const auto is_other_connection = [&](const auto& entry) {
      return entry.first != connection_id && entry.second.usage == ClientUsage::kWriting &&
             may_resend_on(entry.first, record);
    };
    if (!record.has_closed_drained && std::ranges::any_of(connections_, is_other_connection)) {
      add_expected_resends(connection_id, record);
    }
  }
  return {};
}

Status ClientRegistry::close_idle_connection(uint64_t connection_id) {
  sole_writer_ids_.erase(connection_id);
  remove_exited_processes();
  while (const auto node = connections_.extract(connection_id)) {
    ClientRecord& client = node.mapped();
    if (!client.is_default_export || client.process_id == 0) continue;
    client.usage = ClientUsage::kClosed;
    client.writers = {};
    earlier_counts_[client] = 1;
  }
  return save_records();
}

Status ClientRegistry::record_closed_reader(uint64_t connection_id, bool was_volume_shared) {
  bool has_changed = false;
  for (auto& [id, client] : connections_) {
    if (id != connection_id) continue;
    client.has_closed_drained = true;
    if (!was_volume_shared && !client.writers.has_other_writer) continue;
    has_changed |= std::exchange(client.usage, ClientUsage::kReading) != ClientUsage::kReading;
  }
  return has_changed ? save_records() : Status();
}

// The record of an only writer stays as it is, so that it resumes even if the file system is full.
Status ClientRegistry::record_drained_connection(uint64_t connection_id) {
  bool has_changed = false;
  for (auto& [id, client] : connections_) {
    if (id != connection_id || client.usage != ClientUsage::kWriting) continue;
    client.is_drained = client.writers.has_other_writer;
    has_changed |= client.is_drained;
  }
  return has_changed ? save_records() : Status();
}

Status ClientRegistry::narrow_external_record(uint64_t connection_id) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end() || entry->second.pidfs_inode == 0) return {};
  if (external_pidfds_.contains(entry->second.pidfs_inode)) {
    entry->second.start_time = entry->second.pidfs_inode;
  } else {
    connections_.erase(entry);  // Its process has exited.
  }
  return save_records();
}

uint64_t ClientRegistry::add_external_process(FileDescriptor pidfd) {
  remove_exited_processes();
  const uint64_t inode = read_pidfs_inode(pidfd);
  if (inode != 0) external_pidfds_[inode] = std::move(pidfd);
  return inode;
}

void ClientRegistry::remove_exited_processes() {
  std::erase_if(external_pidfds_,
                [](const auto& entry) { return has_process_exited(entry.second); });
  const auto has_exited = [this](const ClientRecord& client) {
    const bool is_narrowed = client.pidfs_inode != 0 && client.start_time != 0;
    return is_narrowed ? !external_pidfds_.contains(client.pidfs_inode) : !may_be_running(client);
  };
  std::erase_if(earlier_counts_, [&](const auto& entry) { return has_exited(entry.first); });
  std::erase_if(expected_resends_,
                [&](const auto& entry) { return has_exited(entry.second.record); });
}

std::set<pid_t> ClientRegistry::list_process_ids(uint64_t connection_id) const {
  std::set<pid_t> process_ids;
  const auto [begin, end] = connections_.equal_range(connection_id);
  for (auto entry = begin; entry != end; ++entry) process_ids.insert(entry->second.process_id);
  return process_ids;
}

bool ClientRegistry::is_other_process_writing(const ClientRecord& client) const {
  return std::ranges::any_of(connections_, [&](const auto& entry) {
    return entry.second.process_id != client.process_id && may_overwrite(entry.second, client) &&
           !list_process_ids(entry.first).contains(client.process_id);
  });
}

bool ClientRegistry::mark_overwritten_records(uint64_t writing_connection_id) {
  const ClientRecord& writer = connections_.find(writing_connection_id)->second;
  const std::set<pid_t> process_ids = list_process_ids(writing_connection_id);
  const auto is_affected = [&](const ClientRecord& client) {
    return !process_ids.contains(client.process_id) && may_overwrite(writer, client);
  };
  bool has_changed = false;
  for (auto& [connection_id, client] : connections_) {
    if (connection_id == writing_connection_id ? is_other_process_writing(client)
                                               : is_affected(client)) {
      sole_writer_ids_.erase(connection_id);
      has_changed |= !std::exchange(client.may_be_overwritten, true);
    }
  }
  for (const auto& [record, count] : std::exchange(earlier_counts_, {})) {
    ClientRecord client = record;
    if (is_affected(client)) has_changed |= !std::exchange(client.may_be_overwritten, true);
    earlier_counts_[client] += count;
  }
  for (auto& [connection_id, resends] : expected_resends_) {
    resends.record.may_be_overwritten |= is_affected(resends.record);
  }
  return has_changed;
}

bool ClientRegistry::may_resend_on(uint64_t connection_id, const ClientRecord& record) const {
  const auto [begin, end] = connections_.equal_range(connection_id);
  return std::any_of(begin, end, [&record](const auto& entry) {
    ClientRecord client = entry.second;
    client.is_default_export = record.is_default_export;  // Both export names reach the volume.
    return client.volume_name == record.volume_name && have_same_process_and_export(record, client);
  });
}

bool ClientRegistry::has_expected_resends(uint64_t connection_id) const {
  return std::ranges::any_of(expected_resends_, [&](const auto& entry) {
    return may_resend_on(connection_id, entry.second.record);
  });
}

Status ClientRegistry::admit_resend(uint64_t connection_id, uint64_t digest) {
  // The records of a proxy, and those with the process ID 0, stand for several clients.
  const std::set<pid_t> process_ids = list_process_ids(connection_id);
  const bool is_single_client = process_ids.size() == 1 && !process_ids.contains(0);
  Status status;
  for (auto& [first_connection_id, resends] : expected_resends_) {
    ClientRecord& record = resends.record;
    if (!may_resend_on(connection_id, record)) continue;
    const bool is_own_record = is_single_client || first_connection_id == connection_id ||
                               !connections_.contains(first_connection_id);
    resends.has_written |= is_own_record;
    if (record.may_be_overwritten && record.unconfirmed_digests.contains(digest)) {
      status = nbd::make_resend_error();
    } else if (is_own_record) {
      record.unconfirmed_digests.erase(digest);
    }
  }
  std::erase_if(expected_resends_,
                [](const auto& entry) { return entry.second.record.unconfirmed_digests.empty(); });
  return status;
}

void ClientRegistry::mark_expected_resends(const std::string& volume_name,
                                           const WriterState& writers) {
  for (auto& [connection_id, resends] : expected_resends_) {
    ClientRecord& record = resends.record;
    if (record.volume_name != volume_name) continue;
    record.may_be_overwritten |= may_other_local_writer_have_written(record.writers, writers);
    if (record.is_drained || record.has_closed_drained) continue;
    record.may_be_overwritten |= may_other_writer_have_written(record.writers, writers) &&
                                 may_other_write_id_have_changed(record.writers, writers);
  }
}

void ClientRegistry::expire_expected_resends(TimePoint now) {
  for (auto& [connection_id, resends] : expected_resends_) {
    if (resends.has_written) {
      resends.expiry_time = std::min(resends.expiry_time, now + nbd::kResendPeriod);
    }
  }
  std::erase_if(expected_resends_,
                [now](const auto& entry) { return entry.second.expiry_time < now; });
}

Status ClientRegistry::record_write_activity(uint64_t connection_id,
                                             std::optional<uint64_t> digest) {
  const auto [begin, end] = connections_.equal_range(connection_id);
  if (begin == end) return {};
  // The file need not change while it shows any write for another connection of the process.
  bool is_file_sufficient = false;
  for (const auto& [other_id, other] : connections_) {
    if (other_id == connection_id || other.unconfirmed_digests.empty() ||
        !have_same_process_and_export(other, begin->second)) {
      continue;
    }
    if (digest) digest = nbd::kAnyWriteDigest;
    is_file_sufficient |= other.unconfirmed_digests.contains(nbd::kAnyWriteDigest);
  }
  for (auto entry = begin; entry != end; ++entry) {
    ClientRecord& client = entry->second;
    if (digest) {
      client.unconfirmed_digests.insert(*digest);
    } else {
      client.unconfirmed_digests.clear();
      client.may_be_overwritten = false;
    }
  }
  if (digest) {
    has_unsaved_overwrite_ |=
        mark_overwritten_records(connection_id) || begin->second.writers.has_other_local_writer;
  }
  if (is_file_sufficient && !has_unsaved_overwrite_) return {};
  Status status = save_records();
  if (status) has_unsaved_overwrite_ = false;
  // An only writer continues even if the file system is full.
  return has_unsaved_overwrite_ ? status : Status();
}

void ClientRegistry::begin_confirmation(const std::string& volume_name) {
  for (const auto& [connection_id, client] : connections_) {
    if (client.volume_name == volume_name) sole_writer_ids_.insert(connection_id);
  }
  for (const auto& [connection_id, client] : connections_) {
    if (client.volume_name != volume_name) continue;
    if (!client.may_be_overwritten || is_other_process_writing(client)) {
      sole_writer_ids_.erase(connection_id);
    }
  }
}

Status ClientRegistry::update_writer_state(absl::FunctionRef<bool(uint64_t)> is_selected,
                                           const WriterState& writers) {
  bool has_changed = false;
  for (auto& [connection_id, client] : connections_) {
    if (!is_selected(connection_id) || client.writers.change_count > writers.change_count) continue;
    has_changed |= std::exchange(client.writers, writers) != writers;
    if (sole_writer_ids_.contains(connection_id)) {
      has_changed |= std::exchange(client.may_be_overwritten, false);
    }
  }
  return has_changed ? save_records() : Status();
}

// The file needs no sync, because its processes do not outlive the page cache.
Status ClientRegistry::save_records() const {
  std::map<ClientRecord, size_t> connection_counts = earlier_counts_;
  for (const auto& [connection_id, client] : connections_) ++connection_counts[client];
  std::string records;
  for (const auto& [client, count] : connection_counts)
    records += format_client_record(client, count);
  set_client_file_indexed(path_, std::ranges::any_of(connection_counts, [](const auto& entry) {
                            return entry.first.is_default_export &&
                                   entry.first.usage != ClientUsage::kClosed;
                          }));
  if (records.empty()) {
    if (std::remove(path_.c_str()) == 0 || errno == ENOENT) return {};
    return make_errno_error("remove", path_);
  }
  return write_client_file(path_, fmt::format("{}\n{}", kClientFileHeader, records));
}

}  // namespace pairstore
