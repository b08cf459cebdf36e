#include "sim/node_clock.h"

#include <cmath>

namespace lastin::sim {
namespace {

constexpr double kPpm = 1e-6;
// As on a real machine, readings are large and positive, whatever the offset.
constexpr Nanos kUptimeNs = 2'000'000 * kSecond;
constexpr Nanos kUnixNs = 1'700'000'000 * kSecond;

Nanos whole(double ns) { return static_cast<Nanos>(std::floor(ns)); }

}  // namespace

NodeClock::NodeClock(const ClockConditions& conditions, Random random)
    : offset_ns_(kUptimeNs + random.up_to(2 * conditions.offset_ns) - conditions.offset_ns),
      mean_rate_(random.within(conditions.drift_ppm) * kPpm),
      wall_slew_(random.within(conditions.wall_slew_ppm) * kPpm),
      wall_step_ns_(conditions.wall_step_ns),
      wall_step_every_ns_(conditions.wall_step_every_ns),
      wall_phase_ns_(kUptimeNs + random.up_to(conditions.wall_step_every_ns)),
      wall_random_(random.fork("wall")) {
  if (conditions.wander_ppm_s == 0) return;
  // Cubed, so that some clocks turn round many times in a short run and others never do.
  const double share = random.unit();
  swing_ = (conditions.drift_ppm * kPpm - std::abs(mean_rate_)) * share * share * share;
  cycle_ns_ = 4 * swing_ / (conditions.wander_ppm_s * kPpm) * kSecond;
  phase_ = random.unit();
}

// The integral of a triangle wave: a parabola for each half of the cycle.
double NodeClock::wandered_ns(SimTime time) const {
  if (cycle_ns_ <= 0) return 0;
  const double cycles = static_cast<double>(time.ns) / cycle_ns_ + phase_;
  const double part = cycles - std::floor(cycles) - 0.5;
  return swing_ * cycle_ns_ * part * (1 - 2 * std::abs(part));
}

LocalTime NodeClock::local(SimTime time) const {
  const double gained_ns = mean_rate_ * static_cast<double>(time.ns) + wandered_ns(time);
  return {offset_ns_ + time.ns + whole(gained_ns)};
}

ClockReading NodeClock::read(SimTime time) const {
  const LocalTime now = local(time);
  Nanos stepped_ns = 0;
  if (wall_step_ns_ != 0) {
    const Nanos period = (time.ns + wall_phase_ns_) / wall_step_every_ns_;
    stepped_ns = wall_random_.fork(static_cast<std::uint64_t>(period)).up_to(wall_step_ns_);
  }
  const Nanos slewed_ns = whole(wall_slew_ * static_cast<double>(time.ns));
  return {{now, now}, {kUnixNs + now.ns + slewed_ns + stepped_ns}, stepped_ns};
}

SimTime NodeClock::when(LocalTime target) const {
  if (target == LocalTime::never()) return SimTime::never();
  SimTime time{whole(static_cast<double>(target.ns - offset_ns_) / (1 + mean_rate_))};
  // The rate is close to one, so each round gains three digits or more.
  for (Nanos miss = target - local(time); std::abs(miss) > 1; miss = target - local(time)) {
    time = time + miss;
  }
  while (local(time) >= target) time = time - 1;
  while (local(time) < target) time = time + 1;
  return time;
}

}  // namespace lastin::sim
