// Tells a signal that was sent to this process's whole group, as by `kill %1`, from one for this
// process alone. The kernel does not say, so two idle children keep the signals that they get: one
// in the group, and one outside it. Whoever picks processes by name, as pkill does, hits both.
#pragma once

#include "job/launch/signals.h"

namespace lastin {

class GroupSignals {
 public:
  // Throws std::system_error.
  explicit GroupSignals(const Signals& signals)
      : outside_(signals, true), inside_(signals, false) {}

  // Ask once for each signal that this process catches.
  [[nodiscard]] bool reached_group(int signal) const;

 private:
  class Witness {
   public:
    Witness(const Signals& signals, bool own_group);
    ~Witness();
    Witness(const Witness&) = delete;
    Witness& operator=(const Witness&) = delete;

    // Whether it has had the signal since it was last asked. False if it does not answer.
    [[nodiscard]] bool take(int signal) const;

   private:
    Fd link_;
    pid_t pid_;
  };

  // In this order, since pkill goes by the processes' numbers.
  Witness outside_;
  Witness inside_;
};

}  // namespace lastin
