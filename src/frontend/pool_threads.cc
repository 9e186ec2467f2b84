#include "frontend/pool_threads.h"

namespace pairstore {

PoolThreads::PoolThreads(Runtime& runtime, PoolPort& port, std::vector<FrontEndThread> threads,
                         bool is_forced)
    : port_(port), threads_(std::move(threads)), placer_(runtime, threads_, is_forced) {
  MemoryBudget& first_part = port.get_memory_budget();
  for (const FrontEndThread& thread : threads_) {
    WorkerLoop& loop = *thread.loop;
    ThreadContext& context = contexts_.emplace_back(loop.get_runtime(), &loop);
    const auto log_warning = [&loop, &first_part,
                              lifetime = lifetime_.make_observer()](std::string message) {
      loop.post_to_parent([&first_part, lifetime, message = std::move(message)] {
        if (!lifetime.expired()) first_part.log_warning(message);
      });
    };
    loop.run_on_worker([&] {
      context.budget.emplace(context.runtime, first_part, contexts_.size(), log_warning);
    });
  }
  ThreadContext& context = contexts_.emplace_back(runtime, nullptr);
  context.budget.emplace(runtime, first_part, contexts_.size(),
                         std::bind_front(&MemoryBudget::log_warning, &first_part));
}

PoolThreads::~PoolThreads() {
  for (ThreadContext& context : contexts_) {
    if (context.thread != nullptr) context.thread->run_on_worker([&] { context.budget.reset(); });
  }
}

void PoolThreads::publish_write_parameters() {
  const std::shared_ptr<const WriteParameters>& parameters = port_.get_write_parameters();
  if (parameters == parameters_) return;
  parameters_ = parameters;
  for (ThreadContext& context : contexts_) {
    if (context.thread == nullptr) continue;
    context.thread->post_to_worker([&context, parameters] {
      context.epoch = parameters ? std::optional(parameters->epoch) : std::nullopt;
      context.preparer.set_parameters(parameters);
    });
  }
}

}  // namespace pairstore
