// Keeps a process for a moment longer when a signal is about to end it. A handler stands in for the
// default action, and the program is never shown that handler.
#pragma once

namespace lastin::mpi {

// Once. Such a signal then halts the other threads, calls `wait`, which may take no lock, and ends
// the process as it would have. Forked children do not wait.
void wait_at_fatal_signals(void (*wait)(int signal));

// Around each call by which the program reads or sets a signal's action.
void uncover_default_action(int signal);
void cover_default_action(int signal);

}  // namespace lastin::mpi
