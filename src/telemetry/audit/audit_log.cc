#include "telemetry/audit/audit_log.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include <filesystem>
#include <fstream>
#include <mutex>

#include "base/types.h"

namespace pairstore {
namespace {

constexpr size_t kMaxFileSize = 100 * kMiB;
// Of the random part of a token. No valid name is this long.
constexpr size_t kTokenDigitCount = 64;

std::string format_line(const Json& record) {
  Json line{{"time", format_audit_time(absl::Now())}};
  line.update(record);
  return mask_tokens(format_json(line));
}

// Removes what follows the last newline. Returns true if there was anything.
bool truncate_partial_line(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return false;
  std::string tail(std::min<uint64_t>(size, kMaxAuditLineSize), '\0');
  std::ifstream file(path, std::ios::binary);
  file.seekg(-std::ssize(tail), std::ios::end).read(tail.data(), std::ssize(tail));
  const size_t newline_index = tail.rfind('\n');
  const size_t partial_size =
      tail.size() - (newline_index == std::string::npos ? 0 : newline_index + 1);
  if (!file || partial_size == 0 || partial_size == kMaxAuditLineSize) return false;
  std::filesystem::resize_file(path, size - partial_size, error);
  return !error;
}

}  // namespace

class AuditLog::File {
 public:
  explicit File(const std::string& directory)
      : path_(directory + "/audit.log"), count_path_(directory + "/audit.omitted") {
    std::error_code error;
    if (const uint64_t size = std::filesystem::file_size(count_path_, error); !error) {
      omitted_count_ = size;
    }
    if (truncate_partial_line(path_)) ++omitted_count_;
    open_sink();
  }

  void append_record(const Json& record) {
    const std::scoped_lock lock(mutex_);
    std::error_code error;
    if (omitted_count_ != 0 && write_line(format_line({{"omitted_count", omitted_count_}}))) {
      omitted_count_ = 0;
      std::filesystem::remove(count_path_, error);
    }
    if (omitted_count_ == 0 && write_line(format_line(record))) return;
    ++omitted_count_;
    std::ofstream(count_path_, std::ios::app).close();
    std::filesystem::resize_file(count_path_, omitted_count_, error);
  }

 private:
  void open_sink() {
    sink_ = std::make_unique<spdlog::sinks::rotating_file_sink_st>(path_, kMaxFileSize,
                                                                   kRotatedAuditFileCount);
    sink_->set_pattern("%v");
  }

  bool write_line(const std::string& line) try {
    if (!sink_) open_sink();
    sink_->log(spdlog::details::log_msg("audit", spdlog::level::info, line));
    sink_->flush();
    return true;
  } catch (const spdlog::spdlog_ex&) {
    sink_.reset();
    truncate_partial_line(path_);
    return false;
  }

  const std::string path_;
  // Its size is omitted_count_, for the next process. A hole needs no space in a full file system.
  const std::string count_path_;
  std::mutex mutex_;
  std::unique_ptr<spdlog::sinks::sink> sink_;  // Null after a failure.
  uint64_t omitted_count_ = 0;
};

std::string format_audit_time(absl::Time time) {
  return absl::FormatTime("%FT%H:%M:%E6SZ", time, absl::UTCTimeZone());
}

std::string mask_tokens(std::string text) {
  for (auto first = text.begin(); first != text.end();) {
    const auto last = std::find_if_not(first, text.end(), absl::ascii_isxdigit);
    if (std::cmp_greater_equal(last - first, kTokenDigitCount)) {
      std::fill(last - kTokenDigitCount, last, '0');  // A digit keeps any JSON escape valid.
    }
    first = std::find_if(last, text.end(), absl::ascii_isxdigit);
  }
  return text;
}

Result<AuditLog> AuditLog::open(const std::string& directory) try {
  AuditLog log;
  log.file_ = std::make_shared<File>(directory);
  return log;
} catch (const spdlog::spdlog_ex& error) {
  return make_error(ErrorCode::kIoError, "cannot open the audit log: {}", error.what());
}

void AuditLog::append_record(const Json& record) const { file_->append_record(record); }

}  // namespace pairstore
