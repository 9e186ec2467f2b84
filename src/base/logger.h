#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <utility>

namespace pairstore {

// Writes lines prefixed with a component name to spdlog's default logger. Thread-safe.
class Logger {
 public:
  explicit Logger(std::string component) : component_(std::move(component)) {}

  template <typename... Args>
  void log_info(fmt::format_string<Args...> format, Args&&... args) const {
    write_line(Level::kInfo, format, fmt::make_format_args(args...));
  }
  template <typename... Args>
  void log_warning(fmt::format_string<Args...> format, Args&&... args) const {
    write_line(Level::kWarning, format, fmt::make_format_args(args...));
  }
  template <typename... Args>
  void log_error(fmt::format_string<Args...> format, Args&&... args) const {
    write_line(Level::kError, format, fmt::make_format_args(args...));
  }

 private:
  enum class Level : uint8_t { kInfo, kWarning, kError };

  void write_line(Level level, fmt::string_view format, fmt::format_args args) const;

  std::string component_;
};

}  // namespace pairstore
