// An agent speaks on the standard error of the rank that started it, and launchers wait until that
// is closed. So that no stopped or hung agent can keep a job from ending, a process that does
// nothing else holds it, and copies to it what the agent and the agent's children write.
#pragma once

#include "os/fd.h"

namespace lastin::agent {

inline constexpr const char* kRelayProcessName = "lastin-stderr";

// `starter` reads as closed once that rank has gone. All of the caller's process group is continued
// then, and the relay ends ten seconds later, or when nobody is left to write. Call it while there
// is only one thread.
void relay_standard_error(Fd starter);
// Ends the relay now, once it has copied what was written. Any descendant of that caller may.
void end_relay();

}  // namespace lastin::agent
