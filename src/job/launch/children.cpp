#include "job/launch/children.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <sstream>

#include "base/error.h"
#include "job/launch/start_deadline.h"
#include "job/launch/users_variables.h"
#include "os/small_file.h"

namespace lastin {
namespace {

// The launcher's death closes the lifeline. A parent-death signal alone would miss the children's
// own children, such as a program under a wrapper script.
[[noreturn]] void guard(int lifeline, const Family& family,
                        const std::function<void()>& on_killed) {
  setpgid(0, 0);
  prctl(PR_SET_NAME, "lastin-guard");
  dup2(lifeline, STDIN_FILENO);
  close_all_but({});
  char unused = 0;
  [[maybe_unused]] const ssize_t count = read(STDIN_FILENO, &unused, 1);
  on_killed();
  const auto signal_all = [&](int signal) {
    for (const pid_t member : family.members(getpid())) {
      if (getpgid(member) != getpid()) kill(member, signal);
    }
    kill(0, signal);
  };
  signal_all(SIGTERM);
  signal_all(SIGCONT);
  sleep(1);
  signal_all(SIGKILL);
  _exit(0);
}

std::vector<int> signals_for_the_job() {
  std::vector<int> signals{SIGQUIT, SIGALRM, SIGURG, SIGXCPU};
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) signals.push_back(signal);
  return signals;
}

// `timeout` signals its command and then its group. In that group children would get both, and many
// give up at the second.
bool may_share_terminal() {
  const Fd terminal(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return tcgetpgrp(terminal.get()) == getpgrp() &&
         get_file(fmt::format("/proc/{}/comm", getpgrp())) != "timeout\n";
}

Termination ending_of(int status) {
  if (WIFEXITED(status)) {
    return {WEXITSTATUS(status), fmt::format("exited with status {}", WEXITSTATUS(status))};
  }
  const int signal = WTERMSIG(status);
  return {kSignalledStatus + signal,
          fmt::format("was killed by signal {} ({})", signal, strsignal(signal))};
}

}  // namespace

Children::Children(Kind kind, const std::function<void()>& on_killed)
    : kind_(kind), at_terminal_(may_share_terminal()), signals_(signals_for_the_job()) {
  meet_start_deadline();
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd watched(ends[0]);
  lifeline_ = Fd(ends[1]);
  guardian_ = signals_.fork();
  if (guardian_ == 0) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, nullptr);
    // Whoever reads the job's output waits for all that have it open.
    for (const int output : {STDOUT_FILENO, STDERR_FILENO}) close(output);
    group_witness_.start(SignalWitness::Group::inherited, watched.get());
    job_witness_.start(SignalWitness::Group::own, watched.get());
    guard(watched.get(), family_, on_killed);
  }
  group_witness_.await_start();
  job_witness_.await_start();
  setpgid(guardian_, guardian_);
}

Children::~Children() {
  // What a job script leaves running is its own business, as is what a node that ended well has put
  // in a process group of its own.
  if (are_nodes() || alive_ > 0) send({SIGKILL}, cut_short_ || alive_ > 0);
  kill(guardian_, SIGKILL);
  for (const Child& child : children_) {
    if (child.pid != 0 && kill(child.pid, SIGKILL) == 0) waitpid(child.pid, nullptr, 0);
  }
  waitpid(guardian_, nullptr, 0);
}

void Children::start(const std::function<void()>& body) {
  const pid_t launcher = getpid();
  const pid_t pid = signals_.fork();
  if (pid == 0) run_child(body, launcher);
  // Both sides do this, since either may run first.
  if (!at_terminal_) setpgid(pid, guardian_);
  children_.push_back({pid});
  ++alive_;
}

void Children::run_child(const std::function<void()>& body, pid_t launcher) {
  if (!at_terminal_) setpgid(0, guardian_);
  family_.join();
  if (at_terminal_ || are_nodes()) family_.brand();
  // SIGTERM lets another launcher end its ranks, which may be on other machines.
  prctl(PR_SET_PDEATHSIG, are_nodes() ? SIGKILL : SIGTERM);
  if (getppid() != launcher) _exit(1);
  // Reading the terminal from another group, or in the background, would stop the process.
  const bool may_read = are_nodes() ? children_.empty() && isatty(STDIN_FILENO) == 0
                                    : at_terminal_ || tcgetpgrp(STDIN_FILENO) < 0;
  if (!may_read) {
    dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  }
  try {
    body();
    _exit(0);
  } catch (const std::exception& error) {
    const int status = dynamic_cast<const BadInput*>(&error) != nullptr ? 2 : 1;
    if (!thrown_->claimed.exchange(true)) {
      std::string_view(describe(error)).copy(thrown_->text.data(), thrown_->text.size() - 1);
      thrown_->status = status;
    }
    _exit(status);
  }
}

std::optional<Signals::Caught> Children::next_signal() {
  std::optional<Signals::Caught> caught = signals_.next();
  if (caught && caught->signal != SIGCHLD) {
    caught->group_has_it |= group_witness_.also_got(*caught);
    caught->job_has_it = !caught->typed && job_witness_.also_got(*caught);
  }
  return caught;
}

std::optional<Termination> Children::thrown() const {
  if (thrown_->status == 0) return std::nullopt;
  return Termination{thrown_->status, thrown_->text.data()};
}

// One by one, since the launcher has other children, and these may have left the group.
std::vector<Children::Exit> Children::reap(pid_t first) {
  std::vector<Exit> exits;
  if (const auto found = std::ranges::find(children_, first, &Child::pid);
      found != children_.end()) {
    check_on(*found, exits);
  }
  for (Child& child : children_) check_on(child, exits);
  return exits;
}

void Children::check_on(Child& child, std::vector<Exit>& exits) {
  int status = 0;
  if (child.pid == 0 || waitpid(child.pid, &status, WNOHANG | WUNTRACED | WCONTINUED) <= 0) return;
  child.stopped = WIFSTOPPED(status);
  if (child.stopped || WIFCONTINUED(status)) return;
  exits.push_back({static_cast<std::size_t>(&child - children_.data()), ending_of(status)});
  cut_short_ |= exits.back().ending.status != 0;
  child.pid = 0;
  --alive_;
}

void Children::pass_on(const Signals::Caught& caught) const {
  // A wrapper script would die of a signal that ends a run, and leave its program running.
  if (are_nodes() || caught.group_has_it || caught.job_has_it || ends_a_run(caught.signal) ||
      caught.signal == SIGCONT) {
    return send(caught, false);
  }
  for (const Child& child : children_) {
    if (child.pid != 0) kill(child.pid, caught.signal);
  }
}

void Children::signal_all(const Signals::Caught& caught) {
  cut_short_ = true;
  send(caught, true);
}

// Each process gets it once, since many take a second signal for an order to give up.
void Children::send(const Signals::Caught& caught, bool to_other_groups) const {
  if (caught.job_has_it) return;
  std::set<pid_t> groups{guardian_};
  std::set<pid_t> processes;
  for (const Child& child : children_) {
    if (child.pid != 0) (getpgid(child.pid) == child.pid ? groups : processes).insert(child.pid);
  }
  for (const pid_t group : groups) kill(-group, caught.signal);
  if (!at_terminal_ && !to_other_groups) return;
  for (const pid_t member : family_.members(guardian_)) processes.insert(member);
  for (const pid_t process : processes) {
    const pid_t group = getpgid(process);
    if (group == getpgrp() ? !caught.group_has_it : to_other_groups && !groups.contains(group)) {
      kill(process, caught.signal);
    }
  }
}

std::vector<pid_t> Children::further_descendants() const {
  std::vector<pid_t> found = family_.members(guardian_);
  for (const Child& child : children_) std::erase(found, child.pid);
  return found;
}

bool Children::any_running() const {
  return std::ranges::any_of(children_,
                             [](const Child& child) { return child.pid != 0 && !child.stopped; });
}

bool is_program(const std::string& name) {
  // An empty item is the working folder, also at the end.
  const std::string searched = std::getenv("PATH") != nullptr ? variable("PATH") : "/bin:/usr/bin";
  std::istringstream folders((name.find('/') == std::string::npos ? searched : "") + ':');
  for (std::string folder; std::getline(folders, folder, ':');) {
    const auto path = std::filesystem::path(folder) / name;
    if (access(path.c_str(), X_OK) == 0 && !is_directory(path)) return true;
  }
  return false;
}

void check_program(const std::string& name) {
  if (is_program(name)) return;
  const bool searched = name.find('/') == std::string::npos;
  throw BadInput(fmt::format("{} is not a program{}; give the path of one, such as ./model", name,
                             searched ? " in $PATH" : ""));
}

void exec(const std::vector<std::string>& command, const Variables& variables) {
  replace_variables(variables);
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  execvp(words.front(), words.data());
  throw BadInput(fmt::format("cannot run {}: {}; give the path of a program", command.front(),
                             std::strerror(errno)));
}

}  // namespace lastin
