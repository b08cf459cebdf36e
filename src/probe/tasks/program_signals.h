// A worker is lastin's thread while it is idle, and takes no signal. While it runs ops it has the
// program's mask, so that the threads and processes that they start inherit that.
#pragma once

#include <cstdint>
#include <cstring>
#include <thread>

#include "base/start.h"

namespace lastin {

// The caller keeps calls apart.
class ProgramSignals {
 public:
  // Which mask a worker has. Zero for none of the program's.
  using Version = std::uint64_t;

  ProgramSignals() { note(); }

  // The mask is that of the thread which made this, and which may have changed it since its last
  // call. Others are mostly helpers that block everything.
  void note() {
    if (std::this_thread::get_id() != maker_) return;
    sigset_t now{};
    pthread_sigmask(SIG_BLOCK, nullptr, &now);
    if (std::memcmp(&now, &mask_, sizeof now) == 0) return;
    mask_ = now;
    ++version_;
  }

  void lend(Version& workers) const {
    if (std::exchange(workers, version_) != version_) pthread_sigmask(SIG_SETMASK, &mask_, nullptr);
  }

  static void take_back(Version& workers) {
    if (std::exchange(workers, 0) == 0) return;
    const sigset_t all = outside_signals();
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
  }

 private:
  std::thread::id maker_ = std::this_thread::get_id();
  sigset_t mask_{};
  Version version_ = 1;
};

}  // namespace lastin
