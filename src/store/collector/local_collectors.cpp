#include "store/collector/local_collectors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "base/start.h"
#include "net/address.h"
#include "net/key.h"
#include "os/small_file.h"
#include "store/collector/sqlite_disk.h"
#include "store/log/channel.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

void replace_file(const fs::path& path, const std::string& text, mode_t mode) {
  const fs::path draft = fs::path(path) += ".new";
  const Fd file(
      checked(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), "open"));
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

// A group may share the folder, but the disks and the key are those of the user who made them.
void refuse_if_anothers(const StoreFolder& folder, const fs::path& file, int use) {
  struct stat status {};
  if (stat(file.c_str(), &status) == 0 && status.st_uid != geteuid() &&
      access(file.c_str(), use) != 0) {
    throw BadInput(fmt::format("the collectors of {} are another user's; give another --store",
                               folder.dir.string()));
  }
}

pid_t spawn(const fs::path& program, std::vector<std::string> words, const fs::path& log) {
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const Fd output(
      checked(open(log.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0666), "open"));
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
                     folder_.key_file(), "--standby"},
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
      if (child.quick_restarts <= kMostQuickRestarts) start(slot);
    } catch (const std::system_error&) {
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
  for (const Slot slot : all_slots(kReplicas)) {
    refuse_if_anothers(folder, folder.collector(slot) / kDataFile, W_OK);
  }
  for (const Slot slot : all_slots(kReplicas)) fs::create_directories(folder.collector(slot));
  const Fd one_at_a_time = lock_path(folder.dir, LOCK_EX);
  const fs::path launchers = folder.launcher_lock();
  membership_ = Fd(checked(open(launchers.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666), "open"));
  addresses_ = folder.addresses();
  const bool first = flock(membership_.get(), LOCK_EX | LOCK_NB) == 0;
  if (first) replace_file(folder.machine_file(), StoreFolder::this_machine(), 0666);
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
  refuse_if_anothers(folder, folder.key_file(), R_OK);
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
