#include "telemetry/audit/audit_log.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include "base/types.h"

namespace pairstore {
namespace {

constexpr size_t kMaxFileSize = 100 * kMiB;
constexpr size_t kRotatedFileCount = 20;
// Of the random part of a token. No valid name is this long.
constexpr size_t kTokenDigitCount = 64;

// A user can give a token where its name belongs.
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

}  // namespace

Result<AuditLog> AuditLog::open(const std::string& directory) try {
  AuditLog log;
  log.logger_ = std::make_shared<spdlog::logger>(
      "audit", std::make_shared<spdlog::sinks::rotating_file_sink_mt>(
                   directory + "/audit.log", kMaxFileSize, kRotatedFileCount));
  log.logger_->set_pattern("%v");
  log.logger_->flush_on(spdlog::level::info);
  return log;
} catch (const spdlog::spdlog_ex& error) {
  return make_error(ErrorCode::kIoError, "cannot open the audit log: {}", error.what());
}

void AuditLog::append_record(const Json& record) const {
  Json line{{"time", absl::FormatTime("%FT%H:%M:%E6SZ", absl::Now(), absl::UTCTimeZone())}};
  line.update(record);
  logger_->info(mask_tokens(format_json(line)));
}

}  // namespace pairstore
