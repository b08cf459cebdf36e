#include "store/collector/local_collectors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "base/start.h"
#include "net/address.h"
#include "net/key.h"
#include "os/small_file.h"
#include "store/log/channel.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

void replace_file(const fs::path& path, const std::string& text, mode_t mode) {
  const fs::path draft = fs::path(path) += ".new";
  fs::remove(draft);
  const Fd file(
      checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), "open"));
  write_all(file, text, "write");
  fs::rename(draft, path);
}

// A collector can listen on the port all the same, since this socket does not.
Fd reserve_port() {
  Fd socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  const sockaddr_in any_port = loopback();
  checked(bind(socket.get(), reinterpret_cast<const sockaddr*>(&any_port), sizeof any_port),
          "bind");
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return socket;
}

pid_t spawn(const fs::path& program, std::vector<std::string> words, const fs::path& log) {
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const Fd output = open_in_shared_folder(log, O_RDWR | O_APPEND);
  checked(output.get(), "open");
  const pid_t parent = getpid();
  const pid_t child = checked(fork(), "fork");
  if (child != 0) {
    setpgid(child, child);
    return child;
  }
  // Whatever a collector has acknowledged is synced, so it may be killed at any moment.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(output.get(), standard);
  close_all_but({});
  ignore_job_signals();
  execv(program.c_str(), argv.data());
  _exit(1);
}

}  // namespace

LocalCollectors::LocalCollectors(const StoreFolder& folder, const fs::path& program) try
    : folder_(folder), executable_(fs::canonical(program)) {
  join(folder);
  for (const Slot slot : all_slots(kReplicas)) start(slot);
} catch (const std::system_error& failure) {
  throw BadInput(fmt::format("cannot keep a store in {}: {}; choose another folder with --store",
                             folder.dir.string(), failure.code().message()));
}

void LocalCollectors::start(Slot slot) {
  const fs::path dir = folder_.collector(slot);
  Child& child = children_[raw(slot)];
  child.started_at = std::chrono::steady_clock::now();
  child.pid = spawn(executable_,
                    {executable_, "collector", "--data", dir, "--listen", addresses_[raw(slot)],
                     "--collectors", fmt::format("{}", fmt::join(addresses_, ",")), "--key-file",
                     folder_.key_file(), "--standby", "--of-launcher"},
                    dir / "log");
}

void LocalCollectors::restart_dead() {
  constexpr int kMostQuickRestarts = 8;
  for (const Slot slot : all_slots(kReplicas)) {
    Child& child = children_[raw(slot)];
    if (child.pid && waitpid(*child.pid, nullptr, WNOHANG) == 0) continue;
    child.pid.reset();
    const bool quick =
        std::chrono::steady_clock::now() - child.started_at < std::chrono::seconds(1);
    child.quick_restarts = quick ? child.quick_restarts + 1 : 0;
    try {
      // Otherwise the store has been removed, and whatever has its name now is another run's.
      if (child.quick_restarts > kMostQuickRestarts ||
          !still_locks(membership_, folder_.launcher_lock())) {
        continue;
      }
      folder_.prepare_to_write(slot);
      start(slot);
    } catch (const std::runtime_error&) {
      continue;  // The next call tries again.
    }
  }
}

bool LocalCollectors::any_dead() const {
  return std::ranges::any_of(children_, [](const Child& child) { return !child.pid; });
}

bool LocalCollectors::is_alive(Slot slot) const {
  const std::optional<pid_t>& pid = children_[raw(slot)].pid;
  siginfo_t end{};
  return pid && waitid(P_PID, *pid, &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_pid == 0;
}

void LocalCollectors::join(const StoreFolder& folder) {
  for (const Slot slot : all_slots(kReplicas)) folder.prepare_to_write(slot);
  const Fd one_at_a_time = lock_path(folder.dir, LOCK_EX);
  membership_ = open_in_shared_folder(folder.launcher_lock(), O_RDWR);
  checked(membership_.get(), "open");
  addresses_ = folder.addresses();
  const bool first = flock(membership_.get(), LOCK_EX | LOCK_NB) == 0;
  if (first) replace_file(folder.machine_file(), folder.whereabouts(), 0666);
  if (folder.has_other_loopback()) {
    throw BadInput(fmt::format("{} is being recorded into from another machine or container",
                               folder.dir.string()));
  }
  if (first || addresses_.size() != kReplicas) {
    addresses_.clear();
    while (addresses_.size() < kReplicas) {
      addresses_.push_back(to_string(address_of(reserved_.emplace_back(reserve_port()))));
    }
    replace_file(folder.address_file(), fmt::format("{}\n", fmt::join(addresses_, "\n")), 0666);
    // The key guards only the collectors' ports, so it need not outlast them.
    replace_file(folder.key_file(), random_key() + "\n", 0600);
  }
  if (access(folder.key_file().c_str(), R_OK) != 0 && errno == EACCES) {
    throw BadInput(fmt::format("the collectors of {} are another user's; give another --store",
                               folder.dir.string()));
  }
  checked(flock(membership_.get(), LOCK_SH), "flock");
  struct flock shown = {.l_type = F_RDLCK};
  checked(fcntl(membership_.get(), F_OFD_SETLK, &shown), "fcntl");
  folder.refuse_if_used_elsewhere();
}

LocalCollectors::~LocalCollectors() {
  using namespace std::chrono_literals;
  std::vector<pid_t> running;
  for (const Child& child : children_) {
    if (child.pid) running.push_back(*child.pid);
  }
  for (const pid_t child : running) kill(child, kLaunchersStop);
  const auto deadline = std::chrono::steady_clock::now() + 500ms;
  for (const pid_t child : running) {
    while (waitpid(child, nullptr, WNOHANG) == 0) {
      const auto late = std::chrono::steady_clock::now() - deadline;
      if (late >= 0ms) kill(child, SIGKILL);
      if (late >= 500ms) break;  // On a frozen disk not even that ends it.
      std::this_thread::sleep_for(1ms);
    }
  }
}

}  // namespace lastin
