#include "base/task_set.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

Task<> add_after_callback(Callback<int>& callback, int& sum) {
  Completion<int> completion;
  callback = completion.make_callback();
  const int value = co_await completion;
  sum += value;
}

TEST(TaskSetTest, RunsTasksUntilTheyFinishOrAreCancelled) {
  TaskSet tasks;
  Callback<int> first_callback;
  Callback<int> second_callback;
  int sum = 0;
  tasks.add_task(add_after_callback(first_callback, sum));
  tasks.add_task(add_after_callback(second_callback, sum));
  EXPECT_EQ(tasks.get_running_count(), 2U);
  second_callback(2);
  EXPECT_EQ(tasks.get_running_count(), 1U);
  tasks.cancel_tasks();
  first_callback(1);
  EXPECT_EQ(sum, 2);
}

}  // namespace
}  // namespace pairstore
