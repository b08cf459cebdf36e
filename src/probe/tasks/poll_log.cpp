#include "probe/tasks/poll_log.h"

#include <algorithm>
#include <utility>

#include "clock/ticks.h"

namespace lastin {
namespace {

// Less than this between two polls is only the loop itself, or its backing off.
constexpr Nanos kLongestSpinNs = 20 * kMicro;
// Reading a thread's CPU time is a system call.
constexpr Nanos kCpuCheckPeriodNs = 500 * kMicro;
// A loop that asks this often for an event that it has had did not wait for that.
constexpr int kPollsOfNoWait = 8;
constexpr std::size_t kMostKeptWaits = 64;

}  // namespace

PollLog* PollLog::of_this_thread() {
  thread_local bool gone = false;
  struct OfThread : PollLog {
    using PollLog::PollLog;
    ~OfThread() { gone = true; }
  };
  if (gone) return nullptr;
  thread_local OfThread log(
      {raw_now, [] { return MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID); }});
  return &log;
}

bool PollLog::has_worked(LocalTime now, Nanos cpu_ns) const {
  return 2 * (cpu_ns - first_cpu_ns_ - spun_ns_) > now - first_;
}

void PollLog::begin(const EventPtr& event, LocalTime now, Nanos cpu_ns) {
  awaited_ = event;
  first_ = last_ = checked_ = now;
  first_cpu_ns_ = cpu_ns;
  spun_ns_ = 0;
  gaps_ = 0;
}

void PollLog::end(const EventPtr& event) {
  const LocalTime until = std::max(last_, event->origin.at);
  // Otherwise it had stopped polling, and done something else.
  const bool still_polled = until - last_ < 2 * (last_ - first_);
  if (still_polled && until - first_ > kLongestSpinNs &&
      !has_worked(clocks_.now(), clocks_.thread_cpu_ns())) {
    if (waits_.size() == kMostKeptWaits) {
      Interval& second = waits_[1].time;
      second.earliest = second.earliest - (waits_[0].time.latest - waits_[0].time.earliest);
      waits_.erase(waits_.begin());
    }
    waits_.push_back({{first_, until}, event});
    polls_after_end_ = 0;
  }
  awaited_ = nullptr;
}

void PollLog::add(const EventPtr& event, bool happened) {
  // The thread may be waiting for any one of several.
  const bool is_news = happened && event && event->polled.load(std::memory_order_relaxed) &&
                       event->polled.exchange(false, std::memory_order_relaxed);
  if (awaited_ && is_news) return end(event);
  if (awaited_ && awaited_->triggered.load(std::memory_order_acquire)) end(awaited_);
  if (happened) {
    if (!awaited_ && !waits_.empty() && event == waits_.back().event &&
        ++polls_after_end_ == kPollsOfNoWait)
      waits_.pop_back();
    return;
  }
  const LocalTime now = clocks_.now();
  const Nanos gap_ns = now - last_;
  // The pause before a new event's first poll was no wait. Nor was one after a single early look.
  const bool is_new = gap_ns >= kLongestSpinNs && !event->polled.load(std::memory_order_relaxed);
  const bool looked_early = ++gaps_ == 2 && last_ - first_ > std::max(kMilli, 4 * gap_ns);
  if (!awaited_ || is_new || looked_early) return begin(event, now, clocks_.thread_cpu_ns());
  last_ = now;
  if (gap_ns < kLongestSpinNs) spun_ns_ += gap_ns;
  if (now - checked_ < kCpuCheckPeriodNs) return;
  checked_ = now;
  if (const Nanos cpu_ns = clocks_.thread_cpu_ns(); has_worked(now, cpu_ns))
    begin(event, now, cpu_ns);
}

std::optional<PolledWaits> PollLog::take(LocalTime since) {
  PolledWaits all;
  for (const Wait& wait : waits_) {
    if (wait.time.latest <= since) continue;
    all = {wait.event->origin, wait.time.latest,
           all.total_ns + (wait.time.latest - std::max(wait.time.earliest, since))};
  }
  waits_.clear();
  return all.total_ns > 0 ? std::optional(all) : std::nullopt;
}

}  // namespace lastin
