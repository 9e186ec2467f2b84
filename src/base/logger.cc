#include "base/logger.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <nlohmann/json.hpp>

namespace pairstore {
namespace {

std::atomic<LogFormat>& get_log_format() {
  static std::atomic<LogFormat> format = LogFormat::kText;
  return format;
}

// The result is ASCII, and invalid UTF-8 in text is replaced.
std::string quote_json(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/true,
                                   nlohmann::json::error_handler_t::replace);
}

std::string format_json_members(std::string_view component, const LogRecord& record) {
  std::string line =
      fmt::format(R"("level":"{}","component":{})", record.level, quote_json(component));
  if (!record.event_type.empty()) line += fmt::format(R"(,"event":"{}")", record.event_type);
  line += R"(,"message":)" + quote_json(record.message);
  for (const Phase& phase : record.phases) {
    line += fmt::format(R"(,"{}_ms":{:.3f})", phase.name, to_milliseconds(phase.duration));
  }
  return line;
}

std::string format_text(std::string_view component, const LogRecord& record) {
  std::string line = fmt::format("{}: {}", component, record.message);
  for (const Phase& phase : record.phases) {
    line += fmt::format(" {}_ms={:.3f}", phase.name, to_milliseconds(phase.duration));
  }
  return line;
}

}  // namespace

Logger Logger::make_event_logger(std::string_view event_type) const {
  Logger logger = *this;
  logger.event_type_ = event_type;
  return logger;
}

void Logger::write_record(Level level, fmt::string_view format, fmt::format_args args,
                          std::span<const Phase> phases) const {
  constexpr std::array kLevels{std::pair(spdlog::level::info, "info"),
                               std::pair(spdlog::level::warn, "warning"),
                               std::pair(spdlog::level::err, "error")};
  const auto [spdlog_level, level_name] = kLevels[std::to_underlying(level)];
  const LogRecord record{level_name, event_type_, fmt::vformat(format, args), phases};
  if (event_sink_ != nullptr && !event_type_.empty()) event_sink_->append_event(record);
  if (!spdlog::should_log(spdlog_level)) return;
  const auto format_record =
      get_log_format() == LogFormat::kText ? format_text : format_json_members;
  spdlog::log(spdlog_level, "{}", format_record(component_, record));
}

void set_log_format(LogFormat format) { get_log_format() = format; }

}  // namespace pairstore
