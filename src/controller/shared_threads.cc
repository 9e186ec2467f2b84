#include "controller/shared_threads.h"

namespace pairstore {

Result<std::shared_ptr<SharedThreads>> SharedThreads::start(Runtime& runtime,
                                                            size_t front_end_count) {
  auto threads = std::make_shared<SharedThreads>();
  for (size_t index = 0; index < front_end_count; ++index) {
    auto loop = runtime.start_worker();
    if (!loop) return forward_error(loop);
    (*loop)->set_name("frontend");
    threads->front_ends_.emplace_back().loop = std::move(*loop);
  }
  auto acceptor = runtime.start_worker();
  if (!acceptor) return forward_error(acceptor);
  (*acceptor)->set_name("acceptor");
  threads->acceptor_ = std::move(*acceptor);
  return threads;
}

std::vector<FrontEndThread> SharedThreads::share_front_ends(Runtime& runtime,
                                                            const PoolLocator& pool) {
  std::vector<FrontEndThread> threads;
  threads.reserve(front_ends_.size());
  const size_t first_index = pool.pool_index * front_ends_.size() / pool.get_pair().pools.size();
  for (size_t offset = 0; offset < front_ends_.size(); ++offset) {
    FrontEnd& front_end = front_ends_[(first_index + offset) % front_ends_.size()];
    threads.push_back({runtime.share_worker(*front_end.loop), front_end.load});
  }
  return threads;
}

}  // namespace pairstore
