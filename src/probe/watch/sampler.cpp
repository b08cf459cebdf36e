#include "probe/watch/sampler.h"

#include <sys/epoll.h>

#include <cerrno>
#include <span>
#include <utility>

#include "probe/watch/blocked_file.h"
#include "probe/watch/own_threads.h"
#include "probe/watch/perf_event.h"
#include "probe/watch/timer_signal.h"
#include "timeline/thread_peek.h"

namespace lastin::watch {
namespace {

using timeline::Sample;
using timeline::SampleRing;
using timeline::ThreadPeek;
using timeline::Watched;

// A sample takes about 40 us of a virtual machine's core. The period varies, so that samples do not
// fall on the same few places of an op whose length is a multiple of it.
constexpr std::uint64_t kOnTimePeriodNs = 32'000'000;
constexpr std::uint64_t kMostAddedToPeriodNs = 8'000'000;
// The agent is left no more of one run, so that the ring holds several.
constexpr std::uint64_t kMostOnTimeInARun = 16;
constexpr std::uint32_t kOnTimeRoom = 4;
constexpr std::uint32_t kSamplesOfOnePeriod = 6;
// An overdue thread is sampled once it has run for so long. Where samples in the kernel are left
// out, it is interrupted so often until one counts, and less often once it has stayed there.
constexpr std::uint64_t kOverduePeriodNs = 150'000;
constexpr std::uint64_t kStayInKernelNs = 2'000'000;
constexpr std::uint64_t kPeriodInKernelNs = 1'000'000;
// An interpreter that sleeps for less tells its own frames, which is cheaper.
constexpr std::uint64_t kInterpretersPatienceMs = 100;
constexpr std::size_t kMostSampledThreads = 512;
constexpr std::uint64_t kNoStretch = ~std::uint64_t{0};

// What the site lets a perf event sample.
enum class PerfAccess : std::uint8_t { none, user_code, all };

struct Source {
  PerfEvent event;
  Target target;
  bool on_time = false;
  // An overdue thread's CPU time when a sample was asked for, until that has come.
  std::optional<std::uint64_t> asked_at_ns;
  std::atomic<bool> wakes_watchdog = false;
  std::atomic<bool> in_use =
      false;                    // By a thread that reads its samples, or has closed it for good.
  std::uint32_t collected = 0;  // Since its period was set.
};

struct LongStretches {
  std::atomic<std::uint64_t> began_ticks = kNoStretch;  // Until it ends or is overdue.
  std::atomic<std::uint64_t> spacing_ticks = 0;
  std::uint64_t kept_ticks = 0;  // Of the latest sample.
  bool outlasts_buffer = false;  // Some stretch of the lane's has been long enough to.
};

struct Sampler {
  const Setup* setup = nullptr;
  pid_t process = 0;
  int events = 0;
  PerfAccess access = PerfAccess::none;
  bool rationed = false;  // In locked memory.
  // First each lane's for its long stretches, and then those of overdue threads.
  std::array<Source, Watched::kThreads + kMostSampledThreads> sources{};
};
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit Sampler sampler;
constinit std::array<LongStretches, Watched::kThreads> long_stretches{};
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

void set_waking(Source& source, bool wakes) {
  if (!source.event.is_open() || source.wakes_watchdog == wakes) return;
  source.wakes_watchdog = wakes;
  epoll_event wanted{EPOLLIN | EPOLLET,
                     {.u64 = static_cast<std::uint64_t>(&source - sampler.sources.data()) + 1}};
  epoll_ctl(sampler.events, wakes ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, source.event.descriptor(),
            &wanted);
}

bool open_source(Source& source, const Target& target, bool on_time, bool last_resort = false) {
  source.target = target;
  source.on_time = on_time;
  source.asked_at_ns.reset();
  source.wakes_watchdog = false;
  if (sampler.access == PerfAccess::none ||
      !source.event.open({target.thread, sampler.access == PerfAccess::all,
                          on_time ? kOnTimePeriodNs : kOverduePeriodNs, on_time ? kOnTimeRoom : 1,
                          last_resort})) {
    return false;
  }
  set_waking(source, true);
  return true;
}

void take_sample(Source& source, std::uint64_t ticks, SampleRing& ring) {
  ring.add([&](Sample& sample) {
    sample.header = {
        ticks, 0, source.target.lane, source.target.worker, Sample::Kind::running, source.on_time};
    sample.header.in_call = source.target.in_call;
    source.event.take(sample);
  });
}

// A new period counts from now, so samples would gather at one place if it were set after each.
void vary_period(Source& source) {
  if (source.collected < kSamplesOfOnePeriod) return;
  source.collected = 0;
  const std::uint64_t random = timeline::mixed(sampler.setup->ticks(), 0);
  source.event.set_period(kOnTimePeriodNs + random % kMostAddedToPeriodNs);
}

void collect(Source& source) {
  if (source.in_use.exchange(true)) return;
  Watched& shared = *sampler.setup->shared;
  LongStretches& lane = long_stretches[source.target.lane];
  while (const auto age_ns = source.event.oldest_age_ns()) {
    const std::uint64_t now = sampler.setup->ticks();
    const std::uint64_t ticks =
        now - std::min(now, *age_ns / 1'000 * sampler.setup->ticks_per_ms / 1'000);
    // Also if it was not asked, since a program can start all of its thread's events at once.
    if (!source.on_time) source.event.stop();
    if (source.on_time && ticks - lane.kept_ticks >= lane.spacing_ticks) {
      take_sample(source, lane.kept_ticks = ticks, shared.on_time);
    } else if (std::exchange(source.asked_at_ns, std::nullopt) &&
               (!source.target.worker || wants_worker_at(source.event.oldest_code()))) {
      take_sample(source, ticks, shared.samples);
    } else {
      source.event.skip();
    }
    ++source.collected;
  }
  if (source.on_time) vary_period(source);
  source.in_use = false;
}

// Returns whether a sample can be expected.
bool ask_perf_event(const Target& target, bool last_resort = false) {
  const auto overdue = std::span(sampler.sources).subspan(Watched::kThreads);
  auto source = std::ranges::find_if(overdue, [&](const Source& one) {
    return one.event.is_open() && one.target.thread == target.thread;
  });
  if (source == overdue.end()) {
    source = std::ranges::find_if(overdue, [](const Source& one) { return !one.event.is_open(); });
    if (source == overdue.end() || !open_source(*source, target, false, last_resort)) return false;
  }
  collect(*source);
  source->target = target;
  const std::uint64_t cpu_ns = timeline::cpu_ns_of(target.thread);
  if (!source->asked_at_ns) {
    source->asked_at_ns = cpu_ns;
    source->event.set_period(kOverduePeriodNs);
    source->event.start();
  }
  if (sampler.access == PerfAccess::all || cpu_ns - *source->asked_at_ns < kStayInKernelNs)
    return true;
  source->event.set_period(kPeriodInKernelNs);
  return target.worker;  // One that stays in the kernel is only yielding, as a rule.
}

Blocked take_if_blocked(const Target& target) {
  const ThreadPeek peek = peek_at(target.thread);
  const auto halt = peek.halt();
  if (!halt) return Blocked::no;
  cancel_signal(target.thread);
  if (target.worker && (is_idling(halt->call) || !wants_worker_at(halt->code)))
    return Blocked::elsewhere;
  const Sample::File file = file_awaited(target.thread, *halt);
  peek.sample(*halt,
              {.ticks = sampler.setup->ticks(),
               .lane = target.lane,
               .worker = target.worker,
               .kind = Sample::Kind::blocked,
               .on_futex = halt->call == SYS_futex,
               .in_call = target.in_call},
              sampler.setup->shared->samples, file);
  return file.path[0] != '\0' ? Blocked::on_file : Blocked::elsewhere;
}

bool is_interpreted(const Target& target) {
  return sampler.setup->on_look != nullptr && target.thread == sampler.process && !target.worker;
}

void sample_running(const Target& target) {
  if (is_interpreted(target)) return void(signal_when_running(target));
  if (sampler.access != PerfAccess::none && ask_perf_event(target)) return;
  if (!signal_when_running(target) && sampler.rationed) ask_perf_event(target, true);
}

}  // namespace

void prepare_sampler(const Setup& setup, int events) {
  sampler.setup = &setup;
  sampler.process = getpid();
  sampler.events = events;
  find_openmp_runtime();
  sampler.rationed = PerfEvent::prepare(
      static_cast<int>(std::clamp<long>(sysconf(_SC_NPROCESSORS_CONF), 1, setup.processes)));
  // A host's first perf event is slow to open, so that is not left until a thread is overdue.
  for (const PerfAccess access : {PerfAccess::all, PerfAccess::user_code, PerfAccess::none}) {
    sampler.access = access;
    if (open_source(sampler.sources[Watched::kThreads], {static_cast<pid_t>(syscall(SYS_gettid))},
                    false, true))
      break;
  }
  if (PerfEvent::over_share()) sampler.sources[Watched::kThreads].event.close();
  if (sampler.access != PerfAccess::all || sampler.rationed || setup.on_look != nullptr)
    prepare_signal(setup);
}

void begin_long_stretch(std::uint16_t lane, std::uint64_t ticks, std::uint64_t usual_ticks,
                        std::uint64_t due_in_ticks) {
  long_stretches[lane].began_ticks = ticks;
  long_stretches[lane].spacing_ticks = usual_ticks / kMostOnTimeInARun;
  Source& source = sampler.sources[lane];
  const int saved = errno;
  // Not by the watchdog, which could take a descriptor that this thread is about to fill.
  if (const Target own{sampler.setup->shared->threads[lane], lane};
      !source.event.is_open() && !is_interpreted(own)) {
    open_source(source, own, true);
  }
  constexpr std::uint64_t kFillsInMs = kOnTimeRoom * kOnTimePeriodNs / 1'000'000;
  // Once it is, it stays so: stretches of both lengths may take turns.
  long_stretches[lane].outlasts_buffer |= due_in_ticks >= kFillsInMs * sampler.setup->ticks_per_ms;
  set_waking(source, long_stretches[lane].outlasts_buffer);
  source.event.start();
  errno = saved;
}

void end_long_stretch(std::uint16_t lane) {
  long_stretches[lane].began_ticks = kNoStretch;
  Source& source = sampler.sources[lane];
  const int saved = errno;
  source.event.stop();
  if (!source.wakes_watchdog) collect(source);
  errno = saved;
}

// It closes the event once the thread has gone.
void leave_samples_to_watchdog(std::uint16_t lane) {
  if (getpid() != sampler.process) return;  // The child of a fork shares the event and the epoll.
  long_stretches[lane].began_ticks = kNoStretch;
  sampler.sources[lane].event.stop();
  set_waking(sampler.sources[lane], true);
}

void keep_early_samples(std::uint16_t lane) {
  const std::uint64_t began_ticks = long_stretches[lane].began_ticks.exchange(kNoStretch);
  if (began_ticks == kNoStretch) return;
  collect(sampler.sources[lane]);
  Watched& shared = *sampler.setup->shared;
  shared.on_time.each([&](std::uint64_t /*position*/, const Sample& early) {
    if (early.header.lane != lane || early.header.ticks < began_ticks) return;
    shared.samples.add([&](Sample& kept) {
      kept.header = early.header;
      kept.registers = early.registers;
      std::copy_n(early.bytes.begin(), std::min<std::size_t>(early.header.size, early.bytes.size()),
                  kept.bytes.begin());
    });
  });
}

Blocked sample_if_blocked(std::uint16_t lane) {
  return take_if_blocked({sampler.setup->shared->threads[lane], lane});
}

Blocked sample_overdue(std::uint16_t lane, const Progress& progress) {
  const Target own{sampler.setup->shared->threads[lane], lane};
  if (own.thread == 0) return Blocked::no;
  const Sample::Header python{sampler.setup->ticks(), 0, lane, false, Sample::Kind::python};
  if (is_interpreted(own)) sampler.setup->on_look(python, progress);
  const bool may_hang =
      is_interpreted(own) &&
      python.ticks > progress.due_ticks + kInterpretersPatienceMs * sampler.setup->ticks_per_ms;
  const std::uint64_t cpu_ns = may_hang ? timeline::cpu_ns_of(own.thread) : 0;
  const Blocked blocked = take_if_blocked(own);
  if (blocked != Blocked::no && may_hang) sampler.setup->on_blocked(python, cpu_ns);
  if (blocked == Blocked::no) sample_running(own);
  look_at_workers(own, [](const Target& worker) {
    if (take_if_blocked(worker) == Blocked::no) sample_running(worker);
  });
  return blocked;
}

bool sample_long_call(std::uint16_t lane, bool is_first) {
  const Target own{sampler.setup->shared->threads[lane], lane, false, true};
  if (own.thread == 0) return false;
  if (take_if_blocked(own) != Blocked::no) return true;
  // Most calls spin while they wait, and a handler blocks its signal.
  if (peek_at(own.thread).status().blocked_signals != 0) return ask_perf_event(own), true;
  if (is_first) return false;
  sampler.setup->shared->samples.add([&](Sample& empty) {
    empty.header = {sampler.setup->ticks(), 0, lane, false, Sample::Kind::running};
    empty.header.in_call = true;
  });
  return false;
}

// The number may be anything, if the program has closed the epoll and made one of its own.
std::optional<std::uint16_t> collect_samples(std::uint64_t number, bool ended) {
  if (number > sampler.sources.size()) return std::nullopt;
  Source& source = sampler.sources[number - 1];
  collect(source);
  if (ended) source.event.close();
  if (ended || source.on_time || source.target.worker) return std::nullopt;
  return source.target.lane;
}

void stop_sampler() {
  for (std::uint16_t lane = 0; lane < Watched::kThreads; ++lane) cancel_signals(lane);
  for (Source& source : sampler.sources)
    source.in_use.exchange(true) ? source.event.stop() : source.event.close();
}

}  // namespace lastin::watch
