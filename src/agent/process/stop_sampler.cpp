#include "agent/process/stop_sampler.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "timeline/thread_peek.h"

namespace lastin::agent {
namespace {

// Of Linux 5.6, whose headers the build may lack. An older kernel refuses them, and is not sampled.
constexpr long kPidfdOpen = 434;
constexpr long kPidfdGetfd = 438;

// In a noisy job some alarm is always ringing. Then the pauses grow, so that this thread wakes
// seldom, and a stop that is shorter than they are may get its stack only from just after it.
constexpr Nanos kShortestPauseNs = kMilli;
constexpr Nanos kLongestPauseNs = 160 * kMilli;
constexpr Nanos kPausesSavedUpNs = 30 * kSecond;

class Pauses {
 public:
  itimerspec next(Nanos now_ns) {
    const bool overdrawn = paid_until_ns_ > now_ns + kPausesSavedUpNs;
    if (!overdrawn) paid_until_ns_ = std::max(paid_until_ns_, now_ns) + 2 * kLongestPauseNs;
    return {{}, {0, overdrawn ? kLongestPauseNs : kShortestPauseNs}};
  }
  // They have been of use.
  void refund() { paid_until_ns_ = 0; }

 private:
  Nanos paid_until_ns_ = 0;
};

}  // namespace

StopSampler::StopSampler(const TickClock& ticks, const std::vector<AttachedRank>& ranks)
    : ticks_(ticks),
      events_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      rung_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      pause_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd")),
      end_(checked(eventfd(0, EFD_CLOEXEC), "eventfd")) {
  for (const AttachedRank& rank : ranks) {
    processes_.push_back({timeline::peer_of_socket(rank.socket.get()).pid, &rank.segment->watched});
  }
  for (const int descriptor : {pause_.get(), end_.get()}) {
    epoll_event wanted{EPOLLIN | EPOLLET, {.fd = descriptor}};
    checked(epoll_ctl(events_.get(), EPOLL_CTL_ADD, descriptor, &wanted), "epoll");
  }
  listen(EPOLL_CTL_ADD);
  thread_ = std::jthread([this](const std::stop_token& token) { serve(token); });
}

void StopSampler::listen(int operation) {
  epoll_event wanted{EPOLLIN | EPOLLONESHOT, {.fd = rung_.get()}};
  checked(epoll_ctl(events_.get(), operation, rung_.get(), &wanted), "epoll");
}

void StopSampler::find_alarms() {
  for (Process& process : processes_) {
    if (process.found || process.watched->alarms == 0) continue;
    process.found = true;
    const Fd handle(static_cast<int>(syscall(kPidfdOpen, process.id, 0)));
    process.alarms =
        Fd(static_cast<int>(syscall(kPidfdGetfd, handle.get(), process.watched->alarms - 1, 0)));
    epoll_event wanted{EPOLLIN | EPOLLET, {.ptr = &process}};
    epoll_ctl(rung_.get(), EPOLL_CTL_ADD, process.alarms.get(), &wanted);
  }
}

void StopSampler::serve(const std::stop_token& token) {
  const std::stop_callback on_end(token, [&] { eventfd_write(end_.get(), 1); });
  Pauses pauses;
  while (!token.stop_requested()) {
    epoll_event event{};
    if (epoll_wait(events_.get(), &event, 1, -1) <= 0) continue;
    if (event.data.fd == rung_.get()) {
      const itimerspec pause = pauses.next(raw_now().ns);
      timerfd_settime(pause_.get(), 0, &pause, nullptr);
    }
    if (event.data.fd != pause_.get()) continue;
    for (std::size_t left = processes_.size(); left > 0; --left) {
      if (epoll_wait(rung_.get(), &event, 1, 0) <= 0) break;
      if (sample(*static_cast<const Process*>(event.data.ptr))) pauses.refund();
    }
    listen(EPOLL_CTL_MOD);
  }
}

bool StopSampler::sample(const Process& process) const {
  bool any = false;
  for (std::uint16_t lane = 0; lane < timeline::Watched::kThreads; ++lane) {
    const pid_t thread = process.watched->threads[lane];
    const timeline::ThreadPeek peek(process.id, thread);
    if (thread == 0 || std::tolower(peek.status().state) != 't') continue;
    any = true;
    if (const auto halt = peek.halt()) {
      peek.sample(*halt, {raw(ticks_.now()), 0, lane, false, timeline::Sample::Kind::stopped},
                  process.watched->samples);
    }
  }
  return any;
}

}  // namespace lastin::agent
