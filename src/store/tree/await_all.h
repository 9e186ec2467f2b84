#pragma once

#include <vector>

#include "base/error.h"
#include "base/task.h"

namespace pairstore {

// Waits for every task, even after one has failed. Returns their values, or the first error.
template <typename T>
Task<Result<std::vector<T>>> await_all(std::vector<Task<Result<T>>> tasks) {
  Result<std::vector<T>> values;
  values->reserve(tasks.size());
  for (Task<Result<T>>& task : tasks) {
    Result<T> value = co_await task;
    if (!values) continue;
    if (value) {
      values->push_back(std::move(*value));
    } else {
      values = forward_error(value);
    }
  }
  co_return values;
}

}  // namespace pairstore
