#include "agent/process/keeper.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "os/pipe.h"
#include "store/writer/sealed_logs.h"
#include "timeline/segment_writer.h"

namespace lastin::agent {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{100};
// That leaves a successor time to be heard before the other hosts give up on it.
constexpr int kLooksAtStoppedAgent = 8;

// It has no room for more that is unread, and went on changing its communicators meanwhile.
bool may_overwrite_changes(const AttachedRank& rank) {
  const timeline::Segment& segment = *rank.segment;
  const std::uint64_t read = segment.arrivals_read;
  return segment.arrivals.head() - read > timeline::kMostKeptUnread &&
         segment.changes.at(segment.changes.head() - 1).position >
             read + decltype(segment.arrivals)::kSize;
}

// Only an agent can keep changes of communicators from being overwritten, so their need ends the
// pause. Agents that die before they have read come once in each lap of a rank's ring, and only
// for as long as its spill keeps what they would read.
void pause_until(LocalTime end, const std::vector<AttachedRank>& ranks) {
  std::map<const timeline::Segment*, std::uint64_t> written;
  for (const AttachedRank& rank : ranks) written[rank.segment] = rank.segment->arrivals.head();
  const auto needs_agent = [&](const AttachedRank& rank) {
    const timeline::Segment& segment = *rank.segment;
    const std::uint64_t head = segment.arrivals.head();
    return head - written[&segment] >= decltype(segment.arrivals)::kSize &&
           head - segment.arrivals_read < decltype(segment.spill)::Items::kSize &&
           may_overwrite_changes(rank);
  };
  while (raw_now() < end && std::ranges::none_of(ranks, has_ended) &&
         std::ranges::none_of(ranks, needs_agent)) {
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

// What an agent's signal handler needs.
struct KeeperWatch {
  pid_t keeper = 0;
  std::atomic<bool> lost = false;
};

KeeperWatch& keeper_watch() {
  static KeeperWatch watch;
  return watch;
}

void check_on_keeper(int /*signal*/) {
  KeeperWatch& watch = keeper_watch();
  watch.lost = getppid() != watch.keeper;
}

void say_of(NodeId agent, const std::string& what) {
  std::fprintf(stderr, "lastin: %s %s\n", agent_name(agent).c_str(), what.c_str());
}

// Returns its wait status. One that is stopped while its ranks end, and not along with them, would
// never save their last generations. And after a change of communicators that is overwritten,
// nothing could be understood.
int await_end(pid_t agent, const std::vector<AttachedRank>& ranks, HostView& view,
              Standby& standby) {
  const auto is_stopped = [&](const AttachedRank& rank) {
    return view.is_stopped(NodeId{rank.hello.rank});
  };
  int status = 0;
  for (int looks = 0;;) {
    const int options = WUNTRACED | WCONTINUED | (WIFSTOPPED(status) ? WNOHANG : 0);
    int news = 0;
    const pid_t child = checked(waitpid(-1, &news, options), "waitpid");
    standby.on_child(child, news);
    if (child == agent) status = news;
    if (child == agent && (WIFEXITED(status) || WIFSIGNALED(status))) return status;
    const bool loses_track =
        WIFSTOPPED(status) && std::ranges::any_of(ranks, may_overwrite_changes);
    const bool holds_up = WIFSTOPPED(status) && std::ranges::any_of(ranks, has_ended) &&
                          std::ranges::none_of(ranks, is_stopped);
    looks = holds_up ? looks + 1 : 0;
    if (looks == kLooksAtStoppedAgent || loses_track) {
      say_of(NodeId{ranks.front().hello.rank}, "hung, and is killed");
      kill(agent, SIGKILL);
      status = 0;
    }
    if (WIFSTOPPED(status)) std::this_thread::sleep_for(kBetweenLooks);
  }
}

// By the kernel, on this whole machine. It counts one before the victim dies.
std::uint64_t count_kills_for_memory() {
  std::ifstream counters("/proc/vmstat");
  std::uint64_t count = 0;
  for (std::string name; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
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

Keeper::Keeper(const std::vector<AttachedRank>& ranks, HostView& view, RedoFile& redo,
               AgentMain main)
    : ranks_(ranks),
      view_(view),
      redo_(redo),
      main_(std::move(main)),
      self_{ranks.front().hello.rank},
      policy_(self_) {
  std::signal(SIGCHLD, SIG_DFL);
  for (const AttachedRank& rank : ranks)
    madvise(rank.segment, timeline::Segment::bytes_with(rank.lanes), MADV_DOFORK);
  std::tie(from_agent_, to_keeper_) = make_pipe(O_NONBLOCK);
}

void Keeper::run() {
  keeper_watch().keeper = getpid();
  Standby& standby = standby_.emplace([this] { take_over(); });
  while (true) {
    policy_.save(restarts_);
    const std::uint64_t kills_for_memory = count_kills_for_memory();
    const pid_t agent = fork_when_possible(ranks_);
    if (agent == 0) be_agent();
    standby.post();
    const int status = await_end(agent, ranks_, view_, standby);
    if (status == 0) leave(0);
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    const End end = signal != SIGKILL                             ? End::own
                    : count_kills_for_memory() > kills_for_memory ? End::out_of_memory
                                                                  : End::killed;
    on_end(signal != 0 ? "died of signal " + std::to_string(signal) : "failed", end);
  }
}

void Keeper::take_over() {
  prctl(PR_SET_NAME, kKeeperProcessName);
  policy_.restore(restarts_);
  on_end("died with its keeper", End::killed);
  run();
}

void Keeper::on_end(const std::string& how, End end) {
  if (Epoch wanted; read(from_agent_.get(), &wanted, sizeof wanted) > 0) {
    policy_.on_rejoin(wanted);
  } else if (end != End::own && policy_.next().duty == Duty::record &&
             !std::ranges::all_of(ranks_, has_ended)) {
    const LocalTime start_at =
        end == End::killed ? policy_.on_kill(raw_now()) : policy_.on_lack_of_memory(raw_now());
    say_of(self_, how + ", and is started again");
    pause_until(start_at, ranks_);
    policy_.on_pause_ended(raw_now());
  } else if (!policy_.on_death(raw_now())) {
    leave(1);
  } else if (policy_.next().duty == Duty::record) {
    say_of(self_, how + ", and is started again");
  }
}

void Keeper::leave(int status) const {
  if (status != 0) tell_ranks(ranks_, timeline::kGivenUp);
  if (standby_) standby_->end();
  _exit(status);
}

void Keeper::be_agent() {
  Inheritance own = policy_.next();
  // Whatever keeps killing agents may go by their name.
  if (own.duty == Duty::record) prctl(PR_SET_NAME, timeline::kAgentProgram);
  TurnLog::take_over();
  std::signal(SIGRTMIN, check_on_keeper);
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  check_on_keeper(0);
  own.communicators = &communicators_;
  own.barriers = &barriers_;
  own.names = &names_;
  own.marks = &marks_;
  own.clock = &clock_;
  own.totals = &totals_;
  own.naming_order = &naming_order_;
  own.timed_calls = &timed_calls_;
  own.ends = &ends_;
  own.log_ends = log_ends_in(sealed_);
  main_(*this, own, sealed_);
  standby_.value().dismiss();  // The keeper may be lost.
  std::exit(0);
}

bool Keeper::must_be_replaced() const {
  return keeper_watch().lost && std::ranges::none_of(ranks_, has_ended);
}

void Keeper::rejoin(Epoch epoch, const std::function<void()>& end_threads) {
  if (!keeper_watch().lost) {
    std::ignore = write(to_keeper_.get(), &epoch, sizeof epoch);
    _exit(1);
  }
  end_threads();
  // A child has all that the keeper had.
  auto [ended, alive] = make_pipe(0);
  if (fork_when_possible(ranks_) != 0) _exit(1);
  prctl(PR_SET_NAME, kKeeperProcessName);
  std::signal(SIGRTMIN, SIG_IGN);
  alive = {};
  char nothing = 0;
  checked(read(ended.get(), &nothing, 1), "read");
  say_of(self_, "lost its keeper, and both are started again");
  policy_.on_rejoin(epoch);
  standby_.value().dismiss();  // Before there is another.
  run();
}

}  // namespace lastin::agent
