#include "host/library/client_thread.h"

#include <openssl/crypto.h>
#include <pthread.h>

namespace pairstore {
namespace {

// The number of forks between the process that loaded the library and this one.
std::atomic<uint64_t>& get_fork_count() {
  static std::atomic<uint64_t> fork_count = 0;
  return fork_count;
}

// OpenSSL's exit handler would free its locks while a ClientThread still uses them. The option
// works only if it precedes the program's own use of OpenSSL, so this runs when the library is
// loaded.
[[gnu::constructor]] void initialize_library() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  pthread_atfork(nullptr, nullptr, [] { ++get_fork_count(); });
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
        std::ignore = runtime_->run_task(client_.close_sessions());
      }) {}

ClientThread::~ClientThread() {
  PAIRSTORE_CHECK(!is_current_thread());
  runtime_->stop();
}

Status ClientThread::check_process() const {
  if (get_fork_count() == creation_fork_count_) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the Cluster was opened before fork(); call open_cluster() in this process");
}

}  // namespace pairstore
