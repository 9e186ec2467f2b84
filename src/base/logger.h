#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <span>
#include <string>
#include <utility>

#include "base/types.h"

namespace pairstore {

// One step of a timed procedure.
struct Phase {
  std::string_view name;
  Duration duration;
};

struct LogRecord {
  std::string_view level;
  std::string_view event_type;  // Empty unless the record is an event.
  std::string message;
  std::span<const Phase> phases;
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void append_event(const LogRecord& record) = 0;
};

// Writes records of one component to spdlog's default logger. As thread-safe as event_sink.
class Logger {
 public:
  explicit Logger(std::string component, EventSink* event_sink = nullptr)
      : component_(std::move(component)), event_sink_(event_sink) {}

  // Returns a copy whose records are events, which also go to event_sink. event_type is a string
  // literal that docs/monitoring.md lists.
  [[nodiscard]] Logger make_event_logger(std::string_view event_type) const;

  template <typename... Args>
  void log_info(fmt::format_string<Args...> format, Args&&... args) const {
    write_record(Level::kInfo, format, fmt::make_format_args(args...));
  }
  template <typename... Args>
  void log_warning(fmt::format_string<Args...> format, Args&&... args) const {
    write_record(Level::kWarning, format, fmt::make_format_args(args...));
  }
  template <typename... Args>
  void log_error(fmt::format_string<Args...> format, Args&&... args) const {
    write_record(Level::kError, format, fmt::make_format_args(args...));
  }
  template <typename... Args>
  void log_phases(std::span<const Phase> phases, fmt::format_string<Args...> format,
                  Args&&... args) const {
    write_record(Level::kInfo, format, fmt::make_format_args(args...), phases);
  }

 private:
  enum class Level : uint8_t { kInfo, kWarning, kError };

  void write_record(Level level, fmt::string_view format, fmt::format_args args,
                    std::span<const Phase> phases = {}) const;

  std::string component_;
  EventSink* event_sink_;
  std::string_view event_type_;
};

enum class LogFormat : uint8_t {
  kText,
  kJsonMembers,  // The members of an object. spdlog's pattern adds the time and the braces.
};

// Applies to every Logger of the process. The default is kText.
void set_log_format(LogFormat format);

}  // namespace pairstore
