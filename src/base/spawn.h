// Starts a helper program from inside the user's, which must never hear of it. The MPI probe uses
// it too, so it is all in this header.
#pragma once

#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

#include "base/start.h"

// The C library's clone(), past the sanitizers, which take any clone for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace lastin {

// As posix_spawnp, for a program whose first process forks and exits at once. It returns then, with
// 0 or an errno. The program starts with the outside signals blocked.
//
// Any child that calls exec sends SIGCHLD as it ends, and a wait() of the user's could take it. So
// it is the child of a go-between that does neither.
inline int spawn_unnoticed(char* const* words, const posix_spawn_file_actions_t& files,
                           char* const* variables) {
  struct Order {
    char* const* words;
    const posix_spawn_file_actions_t* files;
    char* const* variables;
  } order{words, &files, variables};
  const auto go_between = [](void* given) {
    const Order& own = *static_cast<const Order*>(given);
    // Soft limits that suit the user's program need not suit this one.
    for (const int resource : {RLIMIT_AS, RLIMIT_NOFILE}) {
      rlimit limit{};
      syscall(SYS_prlimit64, 0, resource, nullptr, &limit);
      limit.rlim_cur = limit.rlim_max;
      syscall(SYS_prlimit64, 0, resource, &limit, nullptr);
    }
    pid_t child = 0;
    const int error =
        posix_spawnp(&child, own.words[0], own.files, nullptr, own.words, own.variables);
    if (error == 0) syscall(SYS_wait4, child, nullptr, 0, nullptr);
    return error;
  };

  constexpr std::size_t kStackBytes = std::size_t{256} << 10;
  void* const stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return errno;
  const SignalsBlocked meanwhile;  // It shares this process's memory, so it must run no handler.
  const pid_t child =
      __clone(go_between, static_cast<char*>(stack) + kStackBytes, CLONE_VM | CLONE_VFORK, &order);
  int status = 0;
  const bool ended = child > 0 && syscall(SYS_wait4, child, &status, __WALL, nullptr) == child;
  const int error = !ended ? errno : WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
  munmap(stack, kStackBytes);
  return error;
}

}  // namespace lastin
