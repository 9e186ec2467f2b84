#include "host/library/client_thread.h"

#include <dlfcn.h>
#include <link.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <mutex>

namespace pairstore {
namespace {

// A callback may wait for the thread that has called exit().
constexpr std::chrono::seconds kExitTimeout(5);

// The number of forks between the process that loaded the library and this one.
std::atomic<uint64_t>& get_fork_count() {
  static std::atomic<uint64_t> fork_count = 0;
  return fork_count;
}

struct ThreadRegistry {
  std::mutex mutex;
  std::vector<ClientThread*> threads;
};

// Never freed, because a global Cluster can be destroyed after this library's static objects.
ThreadRegistry& get_thread_registry() {
  static ThreadRegistry& registry = *new ThreadRegistry();
  return registry;
}

void stop_client_threads() {
  const std::scoped_lock lock(get_thread_registry().mutex);
  for (ClientThread* thread : get_thread_registry().threads) thread->stop_at_exit();
}

const link_map* find_link_map(const void* address) {
  Dl_info info{};
  void* map = nullptr;
  return dladdr1(address, &info, &map, RTLD_DL_LINKMAP) == 0 ? nullptr
                                                             : static_cast<const link_map*>(map);
}

bool is_openssl_loaded_earlier() {
  const link_map* openssl = find_link_map(OpenSSL_version(OPENSSL_VERSION));
  const link_map* map = find_link_map(&get_fork_count());
  while (map != nullptr && map != openssl) map = map->l_prev;
  return map != nullptr;
}

// OpenSSL's exit handler would free its locks while a ClientThread still uses them. The option
// works only if it precedes the program's own use of OpenSSL, so this runs when the library is
// loaded. If that may be too late, the threads stop in an exit handler that runs before OpenSSL's.
[[gnu::constructor]] void initialize_library() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  if (is_openssl_loaded_earlier()) std::ignore = std::atexit(stop_client_threads);
  pthread_atfork([] { get_thread_registry().mutex.lock(); },
                 [] { get_thread_registry().mutex.unlock(); },
                 [] {
                   ++get_fork_count();
                   get_thread_registry().threads.clear();
                   get_thread_registry().mutex.unlock();
                 });
}

}  // namespace

ClientThread::ClientThread(std::unique_ptr<UringRuntime> runtime, ClusterConfig cluster,
                           ClusterClientOptions options)
    : creation_fork_count_(get_fork_count()),
      runtime_(std::move(runtime)),
      cluster_(std::move(cluster)),
      client_(*runtime_, cluster_, std::move(options)),
      thread_([this] {
        runtime_->run();
        // A session that cannot be closed expires.
        std::ignore = runtime_->run_task(is_exiting_ ? client_.close_sessions(Duration::zero())
                                                     : client_.close_sessions());
        if (is_exiting_) tasks_.cancel_tasks();
        OPENSSL_thread_stop();
        loop_end_.set_value();
      }) {
  const std::scoped_lock lock(get_thread_registry().mutex);
  get_thread_registry().threads.push_back(this);
}

ClientThread::~ClientThread() {
  PAIRSTORE_CHECK(!is_current_thread());
  runtime_->stop();
  const std::scoped_lock lock(get_thread_registry().mutex);
  std::erase(get_thread_registry().threads, this);
}

void ClientThread::post(Callback<Status> callback) {
  // In a forked child, exit_mutex_ may belong to a thread that does not exist.
  if (check_process()) {
    const std::scoped_lock lock(exit_mutex_);
    if (!is_exiting_) {
      runtime_->post([callback = std::move(callback)]() mutable { callback(Status()); });
      return;
    }
  }
  callback(check_process());
}

void ClientThread::stop_at_exit() {
  {
    const std::scoped_lock lock(exit_mutex_);
    is_exiting_ = true;
  }
  runtime_->stop();
  if (!is_current_thread()) std::ignore = loop_end_.get_future().wait_for(kExitTimeout);
}

Status ClientThread::check_process() const {
  if (is_exiting_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the Cluster has stopped, because exit() is about to finalize OpenSSL");
  }
  if (get_fork_count() == creation_fork_count_) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the Cluster was opened before fork(); call open_cluster() in this process");
}

}  // namespace pairstore
