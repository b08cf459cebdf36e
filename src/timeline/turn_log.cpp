#include "timeline/turn_log.h"

#include <sched.h>
#include <sys/syscall.h>

#include <filesystem>

#include "clock/ticks.h"

namespace lastin {
namespace {

constexpr const char* kTurnLogName = "lastin-turns";

struct Published {
  Fd file = create_shared_file(kTurnLogName, sizeof(TurnLog));
  // Never unmapped, since threads may outlive main().
  TurnLog* log = map_shared_file<TurnLog>(file).release();
  TickClock ticks;
};

std::atomic<const Published*>& published() {
  static std::atomic<const Published*> one;
  return one;
}

pid_t& own_thread() {
  thread_local pid_t thread = static_cast<pid_t>(syscall(SYS_gettid));
  return thread;
}

}  // namespace

void TurnLog::publish() {
  static const Published one;
  if (one.log != nullptr) published() = &one;
  cut_turn();
}

void TurnLog::take_over() {
  if (published() == nullptr) return;
  own_thread() = getpid();
  TurnLog& log = *published().load()->log;
  log.threads_used_ = 1;
  const std::uint64_t now = raw(published().load()->ticks.now());
  for (Notes& notes : log.threads_) {
    // New threads are awake, and their CPU clocks begin at zero.
    if (notes.head() % 2 == 0) notes.push({now, 0, 0, 0});
    notes.push({now, 0, sched_getcpu(), &notes == own_notes() ? own_thread() : 0});
  }
}

Mapped<TurnLog> TurnLog::of(pid_t process) {
  std::error_code gone;
  using Files = std::filesystem::directory_iterator;
  for (Files at("/proc/" + std::to_string(process) + "/fd", gone); at != Files();
       at.increment(gone)) {
    if (const Fd file = open_shared_file(at->path(), kTurnLogName)) {
      return map_shared_file<TurnLog>(file);
    }
  }
  return nullptr;
}

TurnLog::Notes* TurnLog::own_notes() {
  if (published() == nullptr) return nullptr;
  TurnLog& log = *published().load()->log;
  thread_local const std::uint32_t index = log.threads_used_++;
  return index < log.threads_.size() ? &log.threads_[index] : nullptr;
}

std::atomic<bool>& TurnLog::between_turns() {
  thread_local std::atomic<bool> between;
  return between;
}

void TurnLog::note_sleep(Notes& notes) {
  const pid_t thread = own_thread();
  // The thread may lose its core in the system call, so that comes last.
  const Ticks now = published().load()->ticks.now();
  const int core = sched_getcpu();
  notes.push({raw(now), MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID), core, thread});
}

void TurnLog::note_waking(Notes& notes) {
  const Note slept = notes.at(notes.head() - 1);
  notes.push({raw(published().load()->ticks.now()), slept.cpu_ns, sched_getcpu(), slept.thread});
}

Nanos TurnLog::cpu_ns() const {
  std::uint64_t total_ns = 0;
  for (const Notes& notes : threads_) total_ns += notes.at(notes.head() - 1).cpu_ns;
  return static_cast<Nanos>(total_ns);
}

void TurnLog::find(std::uint64_t from_ticks, std::uint64_t to_ticks, const AskKernel& ask,
                   std::vector<Turn>& turns) const {
  for (const Notes& notes : threads_) {
    const std::uint64_t head = notes.head();
    for (std::uint64_t end = head - head % 2; end > 0 && head - end < Notes::kSize; end -= 2) {
      const Note woke = notes.at(end - 1);
      const Note slept = end < head ? notes.at(end) : Note{Turn::kUnfinished, 0, 0, 0};
      if (slept.ticks <= from_ticks || notes.lapped(end - 1)) break;
      // Most agents never start the second thread, which then has no id.
      if (woke.ticks >= to_ticks || (end == head && woke.thread == 0)) continue;
      const ThreadNow last = end < head ? ThreadNow{slept.cpu_ns, slept.core} : ask(woke.thread);
      if (woke.cpu_ns < 0 || last.cpu_ns < woke.cpu_ns) continue;
      turns.push_back({woke.ticks, slept.ticks, last.cpu_ns - woke.cpu_ns, woke.core, last.core});
    }
  }
}

}  // namespace lastin
