// Sees a launcher's children to their end.
#pragma once

#include <functional>

#include "job/launch/children.h"

namespace lastin {

struct Supervision {
  // Gives the status, and says why in a sentence, from the first child to fail. Called once all are
  // gone.
  std::function<Termination(const Children::Exit&)> blame;
  std::function<void(const Children::Exit&)> exited = [](const Children::Exit&) {};
  // One on another host, after which the children are ended as after one of their own.
  std::function<std::optional<Termination>()> failure = [] { return std::nullopt; };
  // If set, called every `tick_ms()` at least, and whenever `wake_fd` is readable.
  std::function<void()> tick;
  std::function<int()> tick_ms = [] { return 50; };
  int wake_fd = -1;
  // After a failure or a signal, nodes and their descendants have this long to end by themselves.
  // Another launcher is never killed, and this only limits the wait for what it leaves behind.
  Nanos grace_ns = 10 * kSecond;
};

// Returns once all children are gone, with the first failure as a whole sentence, or status 0.
// Signals that the launcher gets are passed on.
Termination supervise(Children& children, const Supervision& supervision);

}  // namespace lastin
