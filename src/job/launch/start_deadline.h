// A launcher readies the store in its own process, where a call into a file system that hangs
// cannot be given up. But another thread can still replace the process by the user's command.
#pragma once

#include <chrono>
#include <functional>

namespace lastin {

// Unless the deadline is met within `limit`, another thread calls `become_the_job`, with the signal
// mask of this one. That must not return. The time in which the process is suspended does not
// count. There can be one at a time.
void set_start_deadline(std::chrono::seconds limit, std::function<void()> become_the_job);
// Before the job's first process starts. Returns whether there was a deadline still to be met.
bool meet_start_deadline();

}  // namespace lastin
