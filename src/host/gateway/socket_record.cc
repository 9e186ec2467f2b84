#include "host/gateway/socket_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "config/private_file.h"
#include "host/client/local_machine.h"
#include "protocol/writer_change_count.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr std::string_view kRecordHeader = "pairstore-exports 1";
constexpr std::string_view kRecordTrailer = "end";
constexpr std::string_view kAbsentField = "-";
// Release 6cec25df kept a line for each client process in SOCKET.clients.
constexpr std::string_view kClientFileSuffix = ".clients";
constexpr std::string_view kClientFileHeader = "pairstore-clients 3";

using RecordFields = std::vector<std::string>;

template <typename Number>
bool parse_field(const std::string& field, Number& number) {
  return absl::SimpleAtoi(field, &number);
}

template <typename Number>
bool parse_field(const std::string& field, std::optional<Number>& number) {
  return field == kAbsentField || parse_field(field, number.emplace());
}

template <typename Number>
std::string format_field(const std::optional<Number>& number) {
  return number ? std::to_string(*number) : std::string(kAbsentField);
}

bool parse_record_line(const RecordFields& fields, SocketRecord& record) {
  if (fields.size() == 2 && fields[0] == "default") {
    record.default_name = fields[1];
    return true;
  }
  if (fields.size() != 7 || fields[0] != "export") return false;
  ExportState& state = record.exports[fields[1]];
  state = {.name = fields[1], .uuid = fields[2]};
  return parse_field(fields[3], state.content_id) &&
         parse_field(fields[4], state.claim_generation) && parse_field(fields[5], state.boot_id) &&
         parse_field(fields[6], state.socket_change_count);
}

std::string format_record(const SocketRecord& record) {
  std::string text = fmt::format("{}\n", kRecordHeader);
  if (!record.default_name.empty()) text += fmt::format("default {}\n", record.default_name);
  for (const auto& [name, state] : record.exports) {
    text += fmt::format("export {} {} {} {} {} {}\n", name, state.uuid, state.content_id,
                        format_field(state.claim_generation), state.boot_id,
                        format_field(state.socket_change_count));
  }
  return fmt::format("{}{}\n", text, kRecordTrailer);
}

// The fields of a line are the first 64 bits of the boot ID, process ID, start time, name, UUID,
// content ID, writer_change_count, whether it used the default export, two others, and the usage: 0
// for closed, 1 for reading and 2 for writing.
SocketRecord import_client_file(const std::string& socket_path) {
  const LocalMachine& machine = read_local_machine();
  std::string boot_digits = machine.boot_id;
  std::erase(boot_digits, '-');
  SocketRecord record;
  std::ifstream file(socket_path + std::string(kClientFileSuffix));
  std::string line;
  if (!std::getline(file, line) || line != kClientFileHeader) return record;
  while (std::getline(file, line)) {
    const RecordFields fields = absl::StrSplit(line, ' ');
    if (fields.size() < 11 || fields[10] == "0") continue;
    ExportState state{
        .name = fields[3], .uuid = fields[4], .boot_id = machine.get_identity().boot_id};
    uint64_t boot_prefix = 0;
    uint64_t change_count = 0;
    if (!parse_field(fields[0], boot_prefix) ||
        !boot_digits.starts_with(fmt::format("{:016x}", boot_prefix)) ||
        !parse_field(fields[5], state.content_id) || !parse_field(fields[6], change_count)) {
      continue;
    }
    if (fields[10] == "2") state.claim_generation = get_claim_generation(change_count);
    if (fields[7] == "1") record.default_name = state.name;
    // Of several writers, the most outdated one decides.
    const auto [entry, is_new] = record.exports.try_emplace(state.name, state);
    if (!is_new && state.claim_generation &&
        *state.claim_generation < entry->second.claim_generation.value_or(UINT32_MAX)) {
      entry->second = state;
    }
  }
  return record;
}

bool has_other_writer_claimed(const ExportState& earlier, const ExportState& current,
                              bool may_hold_claim) {
  if (!earlier.claim_generation || !current.claim_generation) return false;
  // The first claim after a reboot raises the generation by itself.
  const uint32_t own_claim_count = may_hold_claim && earlier.boot_id != current.boot_id ? 1 : 0;
  return *current.claim_generation - *earlier.claim_generation > own_claim_count ||
         (earlier.socket_change_count && current.socket_change_count &&
          earlier.socket_change_count != current.socket_change_count);
}

}  // namespace

bool SocketRecord::has_writable_export(const std::string& name) const {
  const auto entry = exports.find(name);
  return entry != exports.end() && entry->second.claim_generation.has_value();
}

Status SocketRecord::check_default_export(const std::string& name) const {
  if (default_name.empty() || default_name == name) return {};
  return make_error(ErrorCode::kDataLoss, "the default export was volume '{}', and would be '{}'",
                    default_name, name);
}

Status SocketRecord::check_export(const ExportState& current, bool may_hold_claim) const {
  const auto entry = exports.find(current.name);
  if (entry == exports.end()) return {};
  const ExportState& earlier = entry->second;
  std::string_view change;
  if (earlier.uuid != current.uuid) {
    change = "replaced by another of its name";
  } else if (earlier.content_id != current.content_id) {
    change = "restored from a snapshot or rolled back";
  } else if (has_other_writer_claimed(earlier, current, may_hold_claim)) {
    change = "claimed by another writer, or unmapped from this host";
  } else {
    return {};
  }
  return make_error(ErrorCode::kDataLoss, "volume '{}' has been {}", current.name, change);
}

void SocketRecord::add_export(const ExportState& current) {
  if (current.claim_generation || !exports.contains(current.name)) exports[current.name] = current;
}

std::string make_socket_record_path(const std::string& socket_path) {
  return socket_path + ".exports";
}

Result<SocketRecord> read_socket_record(const std::string& socket_path) {
  const std::string path = make_socket_record_path(socket_path);
  std::ifstream file(path);
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return import_client_file(socket_path);
  if (!file) return make_errno_error("read", path);
  SocketRecord record;
  std::string line;
  if (std::getline(file, line) && line == kRecordHeader) {
    while (std::getline(file, line) && parse_record_line(absl::StrSplit(line, ' '), record)) {
    }
    if (line == kRecordTrailer) return record;
  }
  return make_error(ErrorCode::kDataLoss, "the record of its exports is damaged");
}

Status write_socket_record(const std::string& socket_path, const SocketRecord& record) {
  const std::string path = make_socket_record_path(socket_path);
  if (!record.exports.empty()) {
    // A restart must not need free space.
    const std::string text = format_record(record);
    std::ostringstream stored_text;
    stored_text << std::ifstream(path).rdbuf();
    Status status = stored_text.view() == text ? Status() : write_private_file(path, text);
    if (!status) return status;
  } else if (unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("delete", path);
  }
  unlink((socket_path + std::string(kClientFileSuffix)).c_str());
  return {};
}

}  // namespace pairstore
