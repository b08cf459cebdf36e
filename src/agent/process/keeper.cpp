#include "agent/process/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "os/inherited_redo_log.h"
#include "store/writer/sealed_logs.h"

namespace lastin::agent {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{100};
// Two seconds, which leaves a successor time to finish before the other hosts give up on it.
constexpr int kLooksAtStoppedAgent = 20;

bool has_ended(const AttachedRank& rank) {
  pollfd socket{rank.socket.get(), POLLRDHUP, 0};
  const timeline::Ending ending = rank.segment->ending;
  return (ending != timeline::Ending::running && ending != timeline::Ending::in_callbacks) ||
         poll(&socket, 1, 0) > 0;
}

// A rank that has waited too long for its agent kills the keeper, which is all that it knows. At
// any other time, an agent can do without one.
void follow_keeper_at_the_end(const std::vector<AttachedRank>& ranks) {
  static const std::vector<AttachedRank>* const watched = &ranks;
  static const pid_t keeper = getppid();
  std::signal(SIGRTMIN, [](int) {
    if (getppid() != keeper && std::ranges::any_of(*watched, has_ended)) _exit(1);
  });
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
}

void say_of(NodeId agent, const std::string& what) {
  std::fprintf(stderr, "lastin: %s %s\n", agent_name(agent).c_str(), what.c_str());
}

// Returns its wait status. One that is stopped while its ranks end, and not along with them, would
// never save their last generations.
int await_end(pid_t agent, const std::vector<AttachedRank>& ranks, HostView& view) {
  const auto is_stopped = [&](const AttachedRank& rank) {
    return view.is_stopped(NodeId{rank.hello.rank});
  };
  int status = 0;
  for (int looks = 0;;) {
    const int options = WUNTRACED | WCONTINUED | (WIFSTOPPED(status) ? WNOHANG : 0);
    checked(waitpid(agent, &status, options), "waitpid");
    if (WIFEXITED(status) || WIFSIGNALED(status)) return status;
    const bool holds_up = WIFSTOPPED(status) && std::ranges::any_of(ranks, has_ended) &&
                          std::ranges::none_of(ranks, is_stopped);
    looks = holds_up ? looks + 1 : 0;
    if (looks == kLooksAtStoppedAgent) {
      say_of(NodeId{ranks.front().hello.rank}, "hung, and is killed");
      kill(agent, SIGKILL);
    }
    if (WIFSTOPPED(status)) std::this_thread::sleep_for(kBetweenLooks);
  }
}

// A host that is short of memory or of processes may well have killed the last agent too.
pid_t fork_when_possible(const std::vector<AttachedRank>& ranks) {
  while (true) {
    const pid_t child = fork();
    if (child >= 0 || std::ranges::any_of(ranks, has_ended)) return checked(child, "fork");
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

}  // namespace

bool keep_agents(const std::vector<AttachedRank>& ranks, HostView& view, const AgentMain& main) {
  const NodeId self{ranks.front().hello.rank};
  std::signal(SIGCHLD, SIG_DFL);
  for (const AttachedRank& rank : ranks) madvise(rank.segment, sizeof *rank.segment, MADV_DOFORK);
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe");
  const Fd from_agent(ends[0]);
  const Fd to_keeper(ends[1]);
  const Rejoin rejoin = [&](Epoch epoch) {
    std::ignore = write(to_keeper.get(), &epoch, sizeof epoch);
    _exit(1);
  };
  InheritedRedoLog communicators;
  InheritedRedoLog barriers;
  InheritedRedoLog names;
  InheritedRedoLog marks;
  InheritedRedoLog sealed;

  for (RestartPolicy policy(self);;) {
    const pid_t agent = fork_when_possible(ranks);
    if (agent == 0) {
      Inheritance own = policy.next();
      // Whatever keeps killing agents may go by their name.
      if (own.duty == Duty::record) prctl(PR_SET_NAME, timeline::kAgentProgram);
      TurnLog::take_over();
      follow_keeper_at_the_end(ranks);
      own.communicators = &communicators;
      own.barriers = &barriers;
      own.names = &names;
      own.marks = &marks;
      own.log_ends = log_ends_in(sealed);
      main(own, sealed, rejoin);
      return true;
    }
    const int status = await_end(agent, ranks, view);
    if (status == 0) return true;
    if (Epoch wanted; read(from_agent.get(), &wanted, sizeof wanted) > 0) {
      policy.on_rejoin(wanted);
    } else if (!policy.on_death(raw_now())) {
      return false;
    } else if (policy.next().duty == Duty::record) {
      say_of(self, (WIFSIGNALED(status) ? "died of signal " + std::to_string(WTERMSIG(status))
                                        : "failed") +
                       ", and is started again");
    }
  }
}

}  // namespace lastin::agent
