#include "os/process_mark.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cinttypes>
#include <csignal>
#include <cstdio>

#include "os/host.h"
#include "os/small_file.h"

namespace lastin {
namespace {

struct ProcessState {
  bool has_exited = false;  // It only waits to be reaped.
  std::uint64_t started_ticks = 0;
};

std::optional<ProcessState> state_of_process(pid_t process) {
  const std::string line = get_file(fmt::format("/proc/{}/stat", process));
  const std::size_t name_end = line.rfind(')');
  char state = 0;
  int threads = 0;
  std::uint64_t started_ticks = 0;
  if (name_end == std::string::npos ||
      std::sscanf(&line[name_end],
                  ") %c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %d %*s "
                  "%" SCNu64,
                  &state, &threads, &started_ticks) != 3) {
    return std::nullopt;
  }
  return ProcessState{(state == 'Z' || state == 'X') && threads <= 1, started_ticks};
}

std::string link_of_self(const std::string& name) {
  std::error_code unknown;
  return std::filesystem::read_symlink("/proc/self" + name, unknown);
}

}  // namespace

ProcessMark ProcessMark::of(pid_t process) {
  // The /proc of another namespace has other processes under these numbers.
  const bool own_proc = link_of_self("") == std::to_string(getpid());
  return {host_name(),
          boot_id(),
          own_proc ? link_of_self("/ns/pid") : "",
          link_of_self("/ns/time"),
          static_cast<std::uint32_t>(std::max(process, 0)),
          state_of_process(process).value_or(ProcessState{}).started_ticks};
}

Fate ProcessMark::fate() const {
  const ProcessMark here = of(getpid());
  if (boot.empty() || here.boot.empty()) return Fate::unknown;
  if (boot != here.boot) return host == here.host ? Fate::gone : Fate::unknown;
  if (pid_space.empty() || pid_space != here.pid_space) return Fate::unknown;
  const auto process = static_cast<pid_t>(pid);
  if (process <= 0 || (kill(process, 0) != 0 && errno == ESRCH)) return Fate::gone;
  // Another user's may be hidden.
  const std::optional<ProcessState> state = state_of_process(process);
  if (!state) return Fate::unknown;
  // Each time namespace counts from a boot of its own.
  const bool is_another = time_space == here.time_space && state->started_ticks != started_ticks;
  return state->has_exited || is_another ? Fate::gone : Fate::alive;
}

}  // namespace lastin
