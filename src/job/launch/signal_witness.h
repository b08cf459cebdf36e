// Tells a launcher who else got a signal, so that it passes on only what its job has not had. The
// kernel does not say, so an idle process reports each signal that it gets.
//
// One in the launcher's group shows a signal for that group, as from `kill %1`. One in a group of
// its own shows a signal for every process of the job, as from scancel. A witness is no child of
// the launcher's and has another name, so whoever picks lastin's processes, as pkill does, misses
// it as they miss the job.
#pragma once

#include <chrono>
#include <vector>

#include "job/launch/signals.h"

namespace lastin {

class SignalWitness {
 public:
  enum class Group : std::uint8_t { inherited, own };

  // In the launcher. Throws std::system_error.
  SignalWitness();
  // In a child of the launcher's that has blocked all signals and let go of the output. `lifeline`
  // is the reading end of a pipe that the launcher holds. The witness is gone once that is closed
  // and the child has ended.
  void start(Group group, int lifeline) const;
  // In the launcher again. If there is no room for the process, or it is held up, the job starts
  // without it.
  void await_start();

  // Whether it got this signal too, from the same sender. Ask once for each that is caught. A
  // sender goes from process to process, so this can block until 0.2 s after the signal came.
  bool also_got(const Signals::Caught& caught);

 private:
  Fd reports_;
  Fd far_end_;
  std::vector<Signals::Caught> unmatched_;
};

}  // namespace lastin
