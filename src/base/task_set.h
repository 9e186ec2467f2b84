#pragma once

#include <list>

#include "base/task.h"

namespace pairstore {

// Owns tasks that nobody awaits. Adding one takes constant time, however many are running.
// Destroying the set cancels them.
class TaskSet {
 public:
  TaskSet() = default;
  TaskSet(const TaskSet&) = delete;
  TaskSet& operator=(const TaskSet&) = delete;

  // May be called from one of the set's tasks.
  void add_task(Task<> task) {
    finished_tasks_.clear();
    if (!task.is_running()) return;
    const auto entry = running_tasks_.emplace(running_tasks_.end());
    *entry = track_task(entry, std::move(task));
  }

  void cancel_tasks() { running_tasks_.clear(); }
  [[nodiscard]] size_t get_running_count() const { return running_tasks_.size(); }

 private:
  using TaskList = std::list<Task<>>;

  Task<> track_task(TaskList::iterator entry, Task<> task) {
    co_await task;
    finished_tasks_.splice(finished_tasks_.end(), running_tasks_, entry);
  }

  TaskList running_tasks_;
  TaskList finished_tasks_;  // A task cannot destroy itself, so the next add_task() does.
};

}  // namespace pairstore
