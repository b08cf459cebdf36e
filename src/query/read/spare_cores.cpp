#include "query/read/spare_cores.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace lastin::query {

std::size_t reading_threads() {
  constexpr int kMostThreads = 16;
  static const std::size_t threads = [&] {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof cores, &cores);
    return std::clamp(CPU_COUNT(&cores), 1, kMostThreads);
  }();
  return threads;
}

void on_spare_cores(std::size_t count, const std::function<void(std::size_t)>& work) {
  // Each needs files or connections of its own, so a server's requests share one bound.
  static std::atomic<std::size_t> all_helpers;
  std::atomic<std::size_t> next;
  std::vector<std::exception_ptr> errors(count);
  const auto take_part = [&] {
    const std::size_t part = next++;
    try {
      if (part < count) work(part);
    } catch (...) {
      errors[part] = std::current_exception();
      next = count;
    }
  };
  std::vector<std::future<void>> helpers;
  while (next < count) {
    std::size_t busy = all_helpers;
    if (busy + 1 >= reading_threads() || std::max(helpers.size(), next.load()) + 1 >= count) {
      take_part();
    } else if (all_helpers.compare_exchange_weak(busy, busy + 1)) {
      // The default policy does without a thread if it can have none.
      helpers.push_back(std::async([&] {
        while (next < count) take_part();
        --all_helpers;
      }));
    }
  }
  for (std::future<void>& helper : helpers) helper.get();
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace lastin::query
