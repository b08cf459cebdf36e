#include "agent/process/end_watch.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include "agent/process/scheduler_times.h"

namespace lastin::agent {
namespace {

// From an event to the thread's place in a run queue, on a core that was in a deep sleep.
constexpr Nanos kWakingNs = 300 * kMicro;

// The thread's time on a core, and in the queue for one.
std::optional<Nanos> read_awake_ns(const Fd& scheduler_figures) {
  const auto times = read_scheduler_times(scheduler_figures);
  return times ? std::optional(times->running_ns + times->queued_ns) : std::nullopt;
}

}  // namespace

EndWatch::EndWatch(const std::vector<AttachedRank>& ranks)
    : hangups_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      scheduler_figures_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      woke_at_(raw_now()),
      unseen_since_(woke_at_) {
  // Nothing else puts a socket on this set's list of ready ones, so that is in the order of ends.
  for (const AttachedRank& rank : ranks) {
    epoll_event wanted{EPOLLRDHUP | EPOLLONESHOT, {.u32 = rank.hello.rank}};
    checked(epoll_ctl(hangups_.get(), EPOLL_CTL_ADD, rank.socket.get(), &wanted), "epoll");
  }
}

// An event ends the thread's sleep. So it came after the last wake, by at least the time slept.
void EndWatch::on_wake(bool timer_due) {
  const LocalTime now = raw_now();
  const std::optional<Nanos> before_ns =
      std::exchange(awake_ns_, read_awake_ns(scheduler_figures_));
  unseen_since_ = std::exchange(woke_at_, now);
  if (!timer_due && before_ns && awake_ns_) {
    unseen_since_ = std::max(unseen_since_, now - (*awake_ns_ - *before_ns));
  }
  unseen_since_ = unseen_since_ - kWakingNs;
}

std::vector<NodeId> EndWatch::take_gone() {
  std::vector<NodeId> gone;
  for (epoll_event event{}; epoll_wait(hangups_.get(), &event, 1, 0) > 0;) {
    gone.push_back(NodeId{event.data.u32});
  }
  return gone;
}

}  // namespace lastin::agent
