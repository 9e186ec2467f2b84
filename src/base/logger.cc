#include "base/logger.h"

#include <spdlog/spdlog.h>

#include <array>

namespace pairstore {

void Logger::write_line(Level level, fmt::string_view format, fmt::format_args args) const {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const auto spdlog_level = kLevels[std::to_underlying(level)];
  if (spdlog::should_log(spdlog_level)) {
    spdlog::log(spdlog_level, "{}: {}", component_, fmt::vformat(format, args));
  }
}

}  // namespace pairstore
