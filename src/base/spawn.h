// Starts a helper program from inside the user's, which must never hear of it. The MPI probe uses
// it too, so it is all in this header.
#pragma once

#include <sys/resource.h>

#include <array>

#include "base/side_process.h"

namespace lastin {

struct Spawn {
  char* const* words;
  char* const* variables;
  // What become its descriptors from 0 on, with /dev/null for -1. It gets no others.
  std::array<int, 5> files;
  // For the program to be loaded.
  int limit_ms;
  // For one whose first process ends once it is at work. One that is slower is left to go on.
  int first_process_ms = 0;
};

struct Spawned {
  int error = 0;
  pid_t process = 0;
};

// As posix_spawnp, for a side process. It may be killed while it waits here, so it cannot use that
// function, which sanitizers wrap.
inline void spawn_from_side(const Spawn& order, Spawned& spawned) {
  struct Child {
    const Spawn& order;
    int& error;
    __attribute__((no_sanitize("address", "thread"))) static int become(void* given) {
      const Child& own = *static_cast<Child*>(given);
      execvpe(own.order.words[0], own.order.words, own.order.variables);
      own.error = errno;
      return 1;
    }
  } child{order, spawned.error};
  alignas(16) std::array<char, 32 << 10> stack{};
  spawned.process =
      __clone(Child::become, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &child);
  if (spawned.process < 0) spawned.error = errno;
}

// As posix_spawnp. The program starts with the outside signals blocked.
//
// Any child that calls exec sends SIGCHLD as it ends, and a wait() of the user's could take it. So
// it is the child of a side process, which does neither.
inline Spawned spawn_unnoticed(const Spawn& order) {
  const auto start = [&](Spawned& spawned) {
    // Soft limits that suit the user's program need not suit this one.
    for (const int resource : {RLIMIT_AS, RLIMIT_NOFILE}) {
      rlimit limit{};
      syscall(SYS_prlimit64, 0, resource, nullptr, &limit);
      limit.rlim_cur = limit.rlim_max;
      syscall(SYS_prlimit64, 0, resource, &limit, nullptr);
    }
    // Through copies, since one of them may be in another's place.
    auto copies = order.files;
    const auto count = static_cast<int>(copies.size());
    const long nowhere = syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR);
    for (int& file : copies) {
      file = static_cast<int>(syscall(SYS_fcntl, file >= 0 ? file : nowhere, F_DUPFD, count));
    }
    for (int place = 0; place < count; ++place) syscall(SYS_dup3, copies[place], place, 0);
    close_files_from(count);
    spawn_from_side(order, spawned);
    constexpr timespec kLook{0, 1'000'000};
    if (spawned.process > 0 && spawned.error != 0)
      syscall(SYS_wait4, spawned.process, nullptr, 0, nullptr);
    for (int ms = 0; spawned.error == 0 && ms < order.first_process_ms &&
                     syscall(SYS_wait4, spawned.process, nullptr, WNOHANG, nullptr) == 0;
         ++ms) {
      syscall(SYS_nanosleep, &kLook, nullptr);
    }
  };
  Spawned result;
  int is_subreaper = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  const int error =
      SideProcess::run(result, start, order.limit_ms + order.first_process_ms,
                       is_subreaper != 0 || getpid() == 1 ? SideProcess::Orphans::adopt
                                                          : SideProcess::Orphans::leave);
  return error != 0 ? Spawned{error} : result;
}

}  // namespace lastin
