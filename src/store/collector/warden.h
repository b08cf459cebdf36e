// Starts a job's collector again when it dies.
//
// The warden is the collector's parent, and only sleeps. It holds the descriptors that must outlive
// a collector, so a successor has the same port, and callers that come meanwhile are only delayed.
// It forks a successor only after waitpid(), so a slot's file never has two writers.
#pragma once

namespace lastin {

// All that `ps` shows of a warden, so that nobody takes it for a collector.
inline constexpr const char* kWardenProcessName = "lastin-warden";

// Returns in each collector, which is in a new session. The calling process exits once the first is
// there. The warden ends when a collector has exited with 0, or has died after standard input
// ended. Call it before any thread is started.
void fork_under_warden();

}  // namespace lastin
