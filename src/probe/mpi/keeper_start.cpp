#include "probe/mpi/keeper_start.h"

#include <dlfcn.h>

#include <climits>
#include <cstdio>

#include "probe/mpi/held_file.h"
#include "probe/mpi/hydra_job.h"
#include "probe/mpi/process.h"

namespace lastin::mpi {
namespace {

struct KeeperStart {
  std::array<char, PATH_MAX> path{};
  char** variables = nullptr;
  pid_t proxy = 0;
  HeldFile standard_error;  // The program may put a file of its own there.
  HeldFile lifeline;
};
constinit KeeperStart keeper_start;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// They are never freed. Null if there is no memory.
char** copy_of_variables() {
  std::size_t count = 0;
  while (environ != nullptr && environ[count] != nullptr) ++count;
  Buffer<char*> copies(count);
  char** next = copies.data();
  for (const std::string_view entry : std::span(environ, copies.span().size())) {
    if (!entry.starts_with("LD_PRELOAD=") && !timeline::is_setting(entry))
      *next++ = strndup(entry.data(), entry.size());
  }
  return copies.release();
}

}  // namespace

void prepare_keeper_start() {
  if (keeper_start.variables != nullptr) return;
  Dl_info own{};
  dladdr(&keeper_start, &own);
  const std::string_view probe = own.dli_fname;
  std::snprintf(keeper_start.path.data(), keeper_start.path.size(), "%.*s%s",
                static_cast<int>(probe.rfind('/') + 1), probe.data(), timeline::kAgentProgram);
  keeper_start.variables = copy_of_variables();
  keeper_start.proxy = mpichs_proxy();
  keeper_start.standard_error.watch(STDERR_FILENO);
  SideProcess::prepare();
}

Spawned start_keeper(int listener, int limit_ms) {
  std::array<int, 2> lifeline{};
  if (pipe2(lifeline.data(), O_CLOEXEC) != 0) return {errno};
  for (int& end : lifeline) end = above_standard(end);
  keeper_start.lifeline.hold(lifeline[1]);
  const int proxys = open_proxys_standard_error(keeper_start.proxy);
  // For other agents on this machine, which share out lastin's CPU time among their ranks.
  std::array<char, 16> own_id{};
  std::snprintf(own_id.data(), own_id.size(), "%d", getpid());
  std::array<char*, 3> arguments{keeper_start.path.data(), own_id.data()};
  static_assert(timeline::kListenerDescriptor == 3 && timeline::kStarterDescriptor == 4);
  const int errors = proxys >= 0 ? proxys : keeper_start.standard_error.get();
  const Spawned keeper = spawn_unnoticed({arguments.data(),
                                          keeper_start.variables,
                                          {-1, -1, errors, listener, lifeline[0]},
                                          limit_ms});
  for (const int file : {lifeline[0], proxys}) close(file);
  return keeper;
}

}  // namespace lastin::mpi
