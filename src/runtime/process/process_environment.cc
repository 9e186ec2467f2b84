#include "runtime/process/process_environment.h"

#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "base/error.h"
#include "base/logger.h"
#include "runtime/process/memory_exhaustion.h"

namespace pairstore {
namespace {

constexpr size_t kMaxQueuedLogLines = 8192;
constexpr std::chrono::seconds kLogFlushTimeout{2};

sigset_t make_handled_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGUSR1}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // open() returns the lowest free descriptor.
    if (fcntl(descriptor, F_GETFD) < 0) PAIRSTORE_CHECK(open("/dev/null", O_RDWR) == descriptor);
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// If standard error blocks, the oldest queued lines are dropped, so no event loop waits for it.
class ProcessEnvironment::AsyncLogging {
 public:
  AsyncLogging() {
    auto logger = std::make_shared<spdlog::async_logger>(
        "daemon", std::make_shared<spdlog::sinks::stderr_sink_st>(), thread_pool_,
        spdlog::async_overflow_policy::overrun_oldest);
    logger->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ",%v})", spdlog::pattern_time_type::utc);
    set_log_format(LogFormat::kJsonMembers);
    spdlog::set_default_logger(std::move(logger));
  }
  ~AsyncLogging() {
    spdlog::set_default_logger(previous_logger_);
    set_log_format(LogFormat::kText);
    // A reader of standard error that has stalled must not prevent an exit or a restart.
    std::packaged_task<void()> flush([pool = std::move(thread_pool_)]() mutable { pool.reset(); });
    const std::future<void> flushed = flush.get_future();
    std::thread thread(std::move(flush));
    if (flushed.wait_for(kLogFlushTimeout) == std::future_status::ready) {
      thread.join();
    } else {
      thread.detach();
    }
  }

 private:
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  // Its destructor writes the queued lines.
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_ =
      std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLogLines, 1);
};

ProcessEnvironment::ProcessEnvironment() {
  sigset_t signals = make_handled_signal_set();
  sigaddset(&signals, SIGPIPE);  // The exit of a log reader must not end the daemon.
  PAIRSTORE_CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  raise_descriptor_limit();
  logging_ = std::make_unique<AsyncLogging>();
  memory_monitor_ = std::jthread(monitor_memory_use);
}

ProcessEnvironment::~ProcessEnvironment() = default;

SignalRequest wait_for_signal() {
  const sigset_t signals = make_handled_signal_set();
  int signal_number = 0;
  PAIRSTORE_CHECK(sigwait(&signals, &signal_number) == 0);
  return signal_number == SIGUSR1 ? SignalRequest::kReloadMarkers : SignalRequest::kStop;
}

void wait_for_stop_signal() {
  while (wait_for_signal() != SignalRequest::kStop) {
  }
}

}  // namespace pairstore
