#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>
#include <fmt/format.h>
#include "base/types.h"
namespace pairstore {
inline int64_t get_switch(int index) {
  static const volatile int64_t* values = []() -> const volatile int64_t* {
    const char* path = getenv("PROBE_SWITCHES");
    if (!path) return new int64_t[512]();
    return (int64_t*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
  }();
  return values[index];
}
struct Samples {
  std::vector<int> values;
  void add(Duration d, size_t n = 1) { if (get_switch(0)) values.insert(values.end(), n, d.count() / 1000); }
  std::string take() {
    if (values.empty()) return "-";
    std::ranges::sort(values);
    auto text = fmt::format("n{} {}/{}/{}/{}", values.size(), values[values.size() / 2], values[values.size() * 9 / 10], values[values.size() * 99 / 100], values.back());
    values.clear();
    return text;
  }
};
}
