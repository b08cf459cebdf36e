#include "job/launch/aside.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <array>

#include "base/start.h"
#include "net/stream.h"
#include "os/small_file.h"

namespace lastin {
namespace {

constexpr unsigned kLongestWorkS = 600;

[[noreturn]] void work_and_tell(const std::filesystem::path& folder, const Fd& parent,
                                const std::function<std::string()>& work) {
  ignore_job_signals();
  std::signal(SIGALRM, SIG_DFL);
  alarm(kLongestWorkS);
  const int nowhere = open("/dev/null", O_RDWR);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (standard != parent.get()) dup2(nowhere, standard);
  }
  close_all_but({parent.get()});
  // No cache answers this.
  struct statfs unused {};
  statfs(folder.c_str(), &unused);
  std::ignore = write(parent.get(), "", 1);
  try {
    // The mark tells a whole result from that of a child that died.
    write_all(parent, work() + '\n', "write");
  } catch (const std::exception&) {
    _exit(1);
  }
  _exit(0);
}

// All that the child says, once it has ended.
std::optional<std::string> hear_out(const Fd& child, Patience patience) {
  std::string heard;
  std::array<char, 4'096> part{};
  for (Deadline deadline = std::chrono::steady_clock::now() + patience.for_answer;;) {
    pollfd watched{child.get(), POLLIN, 0};
    const int ready = poll(&watched, 1, milliseconds_until(deadline));
    if (ready == 0) return std::nullopt;
    if (ready < 0) continue;
    const ssize_t size = read(child.get(), part.data(), part.size());
    if (size <= 0) return heard;
    if (heard.empty()) deadline = std::chrono::steady_clock::now() + patience.for_work;
    heard.append(part.data(), size);
  }
}

}  // namespace

std::optional<std::string> work_aside(const std::filesystem::path& folder, Patience patience,
                                      const std::function<std::string()>& work) try {
  if (folder.empty()) return work();
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd from_child(ends[0]);
  Fd to_parent(ends[1]);
  pid_t child = 0;
  {
    const SignalsBlocked until_it_ignores_them;
    child = fork();
    if (child == 0) work_and_tell(folder, to_parent, work);
  }
  if (child < 0) return work();
  to_parent = Fd();
  const std::optional<std::string> heard = hear_out(from_child, patience);
  if (!heard)
    return kill(child, SIGCONT), std::nullopt;  // It may be stopped, with the job's output.
  waitpid(child, nullptr, 0);
  if (!heard->ends_with('\n')) return std::nullopt;
  return heard->substr(1, heard->size() - 2);
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace lastin
