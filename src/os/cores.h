// A set of cores. Linux refuses to fill a cpu_set_t if it was built or booted for over 1,024.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <sched.h>

#include <array>
#include <cstddef>

namespace lastin {

class Cores {
 public:
  // Those that a process may run on, or with 0 this thread. Empty if it has gone.
  static Cores of(pid_t process) {
    Cores cores;
    sched_getaffinity(process, sizeof cores.sets_, cores.sets_.data());
    return cores;
  }
  // For this thread, and those that it starts. False if none of them is allowed.
  bool take() const {  // NOLINT(modernize-use-nodiscard): most callers can do without.
    return sched_setaffinity(0, sizeof sets_, sets_.data()) == 0;
  }

  [[nodiscard]] std::size_t size() const { return CPU_COUNT_S(sizeof sets_, sets_.data()); }
  [[nodiscard]] Cores with(Cores others) const {
    CPU_OR_S(sizeof sets_, others.sets_.data(), others.sets_.data(), sets_.data());
    return others;
  }
  [[nodiscard]] Cores without(int core) const {
    Cores rest = *this;
    CPU_CLR_S(core, sizeof sets_, rest.sets_.data());
    return rest;
  }

 private:
  static constexpr std::size_t kMostCores = 8'192;  // That Linux can be built for.

  std::array<cpu_set_t, kMostCores / CPU_SETSIZE> sets_{};
};

}  // namespace lastin
