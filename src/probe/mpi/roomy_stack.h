// MPICH's MPI_Allreduce takes over 128 KB of stack, which a program that makes none need not have.
#pragma once

namespace lastin::mpi {

// Calls `function` with `state` on this thread: on the caller's stack if much of that is left, and
// else on one of its own. It takes tens of microseconds.
void call_with_room(void (*function)(void*), void* state);

template <class Task>
void with_room(Task task) {
  call_with_room([](void* state) { (*static_cast<Task*>(state))(); }, &task);
}

}  // namespace lastin::mpi
