// Cuts a thread's long turns into short ones, so that its log says which of a core's slices it had.
// The kernel looks at a timer of CPU time only at its ticks, so this never wakes a thread.
#pragma once

namespace lastin {

// For the thread that makes it, and while it lasts. It takes SIGVTALRM, so it is only for a process
// of lastin's own.
class TurnCutter {
 public:
  TurnCutter();
  ~TurnCutter();
  TurnCutter(const TurnCutter&) = delete;
  TurnCutter& operator=(const TurnCutter&) = delete;

 private:
  int timer_ = -1;  // Turns stay long if the kernel gave none.
};

}  // namespace lastin
