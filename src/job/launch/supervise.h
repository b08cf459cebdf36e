// Sees a launcher's children to their end.
#pragma once

#include <functional>

#include "job/launch/children.h"

namespace lastin {

struct Supervision {
  // Says in a sentence why the first child to fail did. Called once all are gone.
  std::function<std::string(const Children::Exit&)> blame;
  std::function<void(const Children::Exit&)> exited = [](const Children::Exit&) {};
  // If set, called every `tick_ms` at least, and whenever `wake_fd` is readable.
  std::function<void()> tick;
  int tick_ms = 50;
  int wake_fd = -1;
  // After a child has failed, the others have this long to end by themselves.
  Nanos grace_ns = 10 * kSecond;
};

// Returns once all children are gone, with the first failure as a whole sentence, or status 0.
// Signals that the launcher gets are passed on.
Termination supervise(Children& children, const Supervision& supervision);

}  // namespace lastin
