#include "simulation/simulator/trace.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace pairstore::simulation {
namespace {

bool is_trace_enabled = false;
const Scheduler* trace_scheduler = nullptr;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:11.6f} {}\n", to_seconds(trace_scheduler->get_elapsed_time()), message.payload);
    flush_();  // The run may end with an abort.
  }
  void flush_() override { std::fflush(stdout); }
};

void set_trace_scheduler(const Scheduler* scheduler) {
  trace_scheduler = scheduler;
  spdlog::set_level(is_trace_enabled && scheduler != nullptr ? spdlog::level::info
                                                             : spdlog::level::off);
}

}  // namespace

void enable_trace() {
  is_trace_enabled = true;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<TraceSink>()));
}

TraceScope::TraceScope() { set_trace_scheduler(nullptr); }

TraceScope::~TraceScope() { set_trace_scheduler(nullptr); }

void TraceScope::start_trace(const Scheduler& scheduler) { set_trace_scheduler(&scheduler); }

}  // namespace pairstore::simulation
