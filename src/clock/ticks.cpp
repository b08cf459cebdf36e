#include "clock/ticks.h"

#include <fstream>
#include <string>

namespace lastin {
namespace {

// The kernel keeps this source only if the counter is steady and agrees across cores.
bool kernel_trusts_counter() {
  std::string source;
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> source;
  return source == "tsc";
}

}  // namespace

TickClock::TickClock() : counter_(kernel_trusts_counter()), first_(read_both()) {
  while (raw_now() - first_.time < 200 * kMicro) {
  }
  calibrate();
  ticks_per_ms_ = static_cast<std::uint64_t>(kMilli / ns_per_tick_);
}

void TickClock::calibrate() {
  latest_ = read_both();
  ns_per_tick_ = static_cast<double>(latest_.time - first_.time) /
                 static_cast<double>(raw(latest_.ticks) - raw(first_.ticks));
}

// The tightest of a few tries, since an interrupt can come between the readings.
TickClock::Reading TickClock::read_both() const {
  Reading best;
  Nanos best_width = LocalTime::never().ns;
  for (int attempt = 0; attempt < 4; ++attempt) {
    const LocalTime before = raw_now();
    const Ticks ticks = now();
    const Interval around{before, raw_now()};
    if (around.error_ns() >= best_width) continue;
    best_width = around.error_ns();
    best = {ticks, around.middle()};
  }
  return best;
}

}  // namespace lastin
