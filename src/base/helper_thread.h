// A thread that lastin starts in a program: a std::thread with a stated stack, and no signals.
#pragma once

#include <memory>
#include <optional>
#include <system_error>
#include <tuple>
#include <utility>

#include "base/start.h"

namespace lastin {

class HelperThread {
 public:
  HelperThread() = default;
  // Throws std::system_error if the system refuses.
  template <class Body>
  explicit HelperThread(Body body, std::size_t stack_bytes = kHelperStackBytes) {
    auto owned = std::make_unique<Body>(std::move(body));
    const auto run = [](void* given) noexcept -> void* {
      (*std::unique_ptr<Body>(static_cast<Body*>(given)))();
      return nullptr;
    };
    pthread_t thread{};
    if (const int error = start_pthread(thread, stack_bytes, run, owned.get()))
      throw std::system_error(error, std::generic_category());
    std::ignore = owned.release();
    thread_ = thread;
  }
  HelperThread(HelperThread&& other) noexcept : thread_(std::exchange(other.thread_, {})) {}
  HelperThread& operator=(HelperThread other) noexcept {
    std::swap(thread_, other.thread_);
    return *this;
  }
  ~HelperThread() { join(); }

  [[nodiscard]] bool joinable() const { return thread_.has_value(); }
  void join() {
    if (const auto thread = std::exchange(thread_, {})) pthread_join(*thread, nullptr);
  }
  void detach() {
    if (const auto thread = std::exchange(thread_, {})) pthread_detach(*thread);
  }

 private:
  std::optional<pthread_t> thread_;
};

template <class Body>
HelperThread start_thread(Body body) {
  return HelperThread(std::move(body));
}

// For one that runs the program's code: what the program's own threads get.
inline std::size_t programs_stack_bytes() {
  pthread_attr_t defaults;
  pthread_attr_init(&defaults);
  std::size_t bytes = 0;
  pthread_attr_getstacksize(&defaults, &bytes);
  pthread_attr_destroy(&defaults);
  return bytes;
}

}  // namespace lastin
