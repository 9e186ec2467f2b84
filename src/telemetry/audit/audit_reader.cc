#include "telemetry/audit/audit_reader.h"

#include <absl/functional/function_ref.h>
#include <sys/stat.h>

#include <atomic>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "runtime/condition.h"
#include "telemetry/audit/audit_log.h"

namespace pairstore {
namespace {

constexpr size_t kMaxAuditResultSize = 4 * kMiB;
constexpr int64_t kAuditChunkSize = 256 * kKiB;
constexpr size_t kMaxAuditReaderCount = 4;
constexpr Duration kAuditPollInterval = std::chrono::milliseconds(2);
// Every line starts with it.
constexpr std::string_view kTimePrefix = R"({"time":")";

// Calls visit_line for the complete lines of file, the last first, until it returns false.
Status visit_lines_backwards(std::ifstream& file,
                             absl::FunctionRef<bool(std::string_view)> visit_line) {
  std::string buffer;  // The text from offset to the last visited line.
  bool is_line_complete = false;
  for (int64_t offset = file.seekg(0, std::ios::end).tellg(); offset > 0;) {
    const int64_t size = std::min(offset, kAuditChunkSize);
    offset -= size;
    buffer.resize(std::min(buffer.size(), kMaxAuditLineSize));
    buffer.insert(0, size, '\0');
    if (!file.seekg(offset).read(buffer.data(), size)) {
      return make_error(ErrorCode::kIoError, "cannot read {} bytes at offset {}", size, offset);
    }
    if (offset == 0) buffer.insert(0, 1, '\n');
    for (size_t index = 0; (index = buffer.rfind('\n')) != std::string::npos;
         buffer.resize(index)) {
      if (std::exchange(is_line_complete, true) &&
          !visit_line(std::string_view(buffer).substr(index + 1))) {
        return {};
      }
    }
  }
  return {};
}

class AuditSelection {
 public:
  explicit AuditSelection(const proto::AuditQuery& query)
      : query_(query),
        since_(format_audit_time(absl::FromUnixMicros(query.since_unix_microseconds()))),
        until_(format_audit_time(absl::FromUnixMicros(query.until_unix_microseconds()))),
        principal_member_(R"("principal":)" + format_json(query.principal())) {}

  // Returns false once the result is full. It reads on past a record before since, because a step
  // of the clock can have put newer ones in front of it.
  bool add_line(std::string_view line) {
    if (!is_match(line)) return true;
    const bool is_full = std::cmp_greater_equal(records_.lines_size(),
                                                std::min(query_.limit(), kMaxAuditRecordCount)) ||
                         size_bytes_ > kMaxAuditResultSize;
    if (is_full && !continues_last_time(line)) {
      records_.set_is_truncated(true);
      return false;
    }
    size_bytes_ += line.size();
    records_.add_lines(std::string(line));
    return true;
  }

  [[nodiscard]] const proto::AuditRecords& get_records() const { return records_; }

 private:
  [[nodiscard]] std::string_view get_line_time(std::string_view line) const {
    return line.substr(kTimePrefix.size(), since_.size());
  }

  // The next page ends before the time of this one's last line, so it would lack such a line.
  [[nodiscard]] bool continues_last_time(std::string_view line) const {
    return !records_.lines().empty() && size_bytes_ <= 2 * kMaxAuditResultSize &&
           get_line_time(line) == get_line_time(*records_.lines().rbegin());
  }

  [[nodiscard]] bool is_match(std::string_view line) const {
    if (!line.starts_with(kTimePrefix)) return false;
    const std::string_view time = get_line_time(line);
    if (time < since_ || (query_.until_unix_microseconds() != 0 && time >= until_) ||
        !line.contains(query_.text())) {
      return false;
    }
    if (query_.principal().empty()) return true;
    // A request's body can have such a member too.
    return line.contains(principal_member_) &&
           parse_json_object(std::string(line))
                   .value_or(Json::object())
                   .value("principal", Json()) == Json(query_.principal());
  }

  const proto::AuditQuery& query_;
  const std::string since_;
  const std::string until_;
  const std::string principal_member_;
  proto::AuditRecords records_;
  size_t size_bytes_ = 0;
};

}  // namespace

Result<proto::AuditRecords> read_audit_log(const std::string& directory,
                                           const proto::AuditQuery& query) {
  AuditSelection selection(query);
  std::set<ino_t> read_files;  // A rotation during the read gives a file the next name.
  for (size_t index = 0; index <= kRotatedAuditFileCount && !selection.get_records().is_truncated();
       ++index) {
    const std::string path =
        index == 0 ? directory + "/audit.log" : fmt::format("{}/audit.{}.log", directory, index);
    std::ifstream file(path, std::ios::binary);
    struct stat attributes = {};
    if (!file || stat(path.c_str(), &attributes) != 0) {
      if (errno == ENOENT) continue;
      return make_error(ErrorCode::kIoError, "cannot open {}: {}", path,
                        std::generic_category().message(errno));
    }
    // The file system's time is up to one timer tick behind that of the last record.
    const bool is_too_old =
        attributes.st_mtime + 2 < query.since_unix_microseconds() / std::micro::den;
    if (!read_files.insert(attributes.st_ino).second || (index > 0 && is_too_old)) continue;
    const Status status =
        visit_lines_backwards(file, std::bind_front(&AuditSelection::add_line, &selection));
    if (!status) return make_error(status.error().code, "{}: {}", path, status.error().message);
  }
  return selection.get_records();
}

Task<Result<proto::AuditRecords>> read_audit_log_on_thread(Clock& clock, std::string directory,
                                                           proto::AuditQuery query) try {
  static std::atomic<size_t> reader_count = 0;
  const std::shared_ptr<void> slot(nullptr, [](void*) { --reader_count; });
  if (++reader_count > kMaxAuditReaderCount) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} other requests are reading the audit log; retry later",
                         kMaxAuditReaderCount);
  }
  std::packaged_task<Result<proto::AuditRecords>()> read_log(
      [slot, directory, query] { return read_audit_log(directory, query); });
  auto result = read_log.get_future();
  std::thread(std::move(read_log)).detach();
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await sleep_for(clock, kAuditPollInterval);
  }
  co_return result.get();
} catch (const std::system_error& error) {
  co_return make_error(ErrorCode::kUnavailable, "cannot start a thread: {}", error.what());
}

}  // namespace pairstore
