#include "timeline/home_core.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <sstream>
#include <utility>

#include "timeline/turn_log.h"

namespace lastin {
namespace {

// The kernel counts idle time in steps of 10 ms.
constexpr Nanos kClosestCoreLooksNs = 100 * kMilli;
constexpr Nanos kFurthestCoreLooksNs = kSecond;

cpu_set_t cores_of_thread() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

// For how long those cores have been idle in all, if the text has each of them.
std::optional<Nanos> idle_ns_of(const cpu_set_t& cores, const std::string& statistics) {
  std::istringstream in(statistics);
  Nanos idle_steps = 0;
  int found = 0;
  // The first line is the sum of all cores.
  while (in.ignore(std::numeric_limits<std::streamsize>::max(), '\n').peek() == 'c') {
    int core = 0;
    Nanos busy = 0;
    Nanos idle = 0;
    Nanos awaiting_io = 0;
    if (!(in.ignore(3) >> core >> busy >> busy >> busy >> idle >> awaiting_io)) break;
    if (!CPU_ISSET(core, &cores)) continue;
    idle_steps += idle + awaiting_io;
    ++found;
  }
  if (found == 0 || found != CPU_COUNT(&cores)) return {};
  return idle_steps * (kSecond / sysconf(_SC_CLK_TCK));
}

}  // namespace

const cpu_set_t& cores_of_process() {
  static const cpu_set_t cores = cores_of_thread();
  return cores;
}

HomeCore::HomeCore(int seat)
    : seat_(seat), allowed_(cores_of_process()), present_(cores_of_thread()) {
  move_to(allowed_);
}

void HomeCore::review(LocalTime now) {
  if (now - looked_at_ < pause_ns_) return;
  pause_ns_ = std::clamp(pause_ns_ + pause_ns_ / 4, kClosestCoreLooksNs, kFurthestCoreLooksNs);
  std::string statistics;
  std::getline(std::ifstream("/proc/stat"), statistics, 'i');  // Up to the interrupts.
  look(now, statistics);
}

void HomeCore::look(LocalTime now, const std::string& statistics) {
  if (const cpu_set_t given = cores_of_thread(); !CPU_EQUAL(&given, &present_)) {
    allowed_ = present_ = given;
    idle_ns_.reset();
  }
  const Nanos elapsed_ns = now - std::exchange(looked_at_, now);
  const std::optional<Nanos> before_ns = std::exchange(idle_ns_, idle_ns_of(allowed_, statistics));
  const bool full = before_ns && idle_ns_ && *idle_ns_ - *before_ns < elapsed_ns / 2;
  move_to(full ? home() : allowed_);
}

cpu_set_t HomeCore::home() const {
  const int count = CPU_COUNT(&allowed_);
  int left = (seat_ % count + count) % count;
  cpu_set_t one{};
  for (int core = 0; left >= 0; ++core) {
    if (CPU_ISSET(core, &allowed_) && left-- == 0) CPU_SET(core, &one);
  }
  return one;
}

void HomeCore::move_to(const cpu_set_t& cores) {
  if (CPU_EQUAL(&cores, &present_)) return;
  // A logged turn is on one core.
  if (TurnLog::sleep_in([&] { return sched_setaffinity(0, sizeof cores, &cores); }) == 0)
    present_ = cores;
}

}  // namespace lastin
