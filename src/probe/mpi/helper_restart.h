// Brings back a host's helpers after all have been killed. The watchdog notices, and starts a
// thread for it, so a healthy rank has none.
#pragma once

namespace lastin::mpi {

// Once, when the rank records and its watchdog runs.
void restart_helpers_if_killed();
// Before the rank's last word to its agent. If they are gone, it waits a few seconds at most for
// their successors.
void await_restarted_helpers();

}  // namespace lastin::mpi
