#include "host/library/client_thread.h"

namespace pairstore {

ClientThread::ClientThread(std::unique_ptr<UringRuntime> runtime, ClusterConfig cluster,
                           ClusterClientOptions options)
    : runtime_(std::move(runtime)),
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

}  // namespace pairstore
