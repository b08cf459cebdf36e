#include "probe/watch/team.h"

#include <link.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <span>
#include <tuple>

#include "probe/watch/kept_file.h"
#include "probe/watch/own_threads.h"
#include "timeline/libraries.h"

namespace lastin::watch {
namespace {

// While more are at work, the overdue thread is waiting for no one in particular.
constexpr int kMostWorkersInALook = 4;

struct Team {
  std::uintptr_t openmp_begin = 0;  // The runtime's code, if there is one.
  std::uintptr_t openmp_size = 0;
  std::atomic<int> workers_left = 0;
  std::atomic<bool> wants_one_in_runtime = false;
  KeptFile threads;
};
constinit Team team;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

int find_openmp(dl_phdr_info* object, std::size_t /*size*/, void* /*unused*/) {
  if (!timeline::is_openmp_runtime(object->dlpi_name)) return 0;
  for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (part.p_type != PT_LOAD || (part.p_flags & PF_X) == 0) continue;
    team.openmp_begin = object->dlpi_addr + part.p_vaddr;
    team.openmp_size = part.p_memsz;
  }
  return 1;
}

}  // namespace

void find_openmp_runtime() {
  dl_iterate_phdr(find_openmp, nullptr);
  // So that the watchdog opens files only for further threads.
  if (team.openmp_size != 0)
    each_own_thread(team.threads, [](pid_t thread) { std::ignore = peek_at(thread).halt(); });
}

// A worker that is in the runtime itself mostly has nothing to do, so those must not crowd out the
// others. But it may be in a function such as omp_get_wtime, which the agent can tell.
bool wants_worker_at(std::uintptr_t code) {
  constexpr std::uintptr_t kYieldBytes = 32;
  if (code - reinterpret_cast<std::uintptr_t>(&sched_yield) < kYieldBytes) return false;
  if (code - team.openmp_begin < team.openmp_size) {
    return team.wants_one_in_runtime.exchange(false);
  }
  return team.workers_left.fetch_sub(1) > 0;
}

bool is_idling(long call) {
#ifdef __aarch64__
  if (call == SYS_ppoll) return true;
#else
  if (call == SYS_poll || call == SYS_epoll_wait) return true;
#endif
  return call == SYS_futex || call == SYS_epoll_pwait;
}

void look_at_workers(const Target& overdue, void (*visit)(const Target& worker)) {
  if (team.openmp_size == 0) return;
  team.workers_left = kMostWorkersInALook;
  team.wants_one_in_runtime = true;
  const long watchdog = syscall(SYS_gettid);
  each_own_thread(team.threads, [&](pid_t thread) {
    if (thread != overdue.thread && thread != watchdog) visit({thread, overdue.lane, true});
  });
}

}  // namespace lastin::watch
