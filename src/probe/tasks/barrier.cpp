#include "probe/tasks/barrier.h"

#include <fmt/format.h>

#include "clock/ticks.h"

namespace lastin {

struct BarrierState::Arrival final : Effect {
  BarrierState* barrier = nullptr;
  Generation generation{};
  Values values;
  Nanos call_ns = 0;  // From the program's call until the time that its origin has, at most.

  EventPtr perform(const Origin& end) override { return barrier->perform(*this, end); }
  EventPtr brake() override { return barrier->brake(generation); }
};

void BarrierState::arrive(Generation generation, std::span<const double> values,
                          const EventPtr& after, std::optional<LocalTime> called) {
  check_arrival(generation, values.size());
  auto arrival = make_hot<Arrival>();
  arrival->barrier = this;
  arrival->generation = generation;
  arrival->values.count = values.size();
  std::ranges::copy(values, arrival->values.numbers.begin());
  scheduler_.issue(arrival, raw(id()), after);
  if (called && arrival->awaited == 0 && scheduler_.return_ns() > 0) {
    arrival->call_ns = raw_now() - *called;
  }
}

EventPtr BarrierState::perform(const Arrival& arrival, const Origin& end) {
  if (arrival.generation >= open() && arrival.generation - open() >= kMaxOpen) {
    core().fail(core().config().self,
                fmt::format("arrived at generation {} of \"{}\" while {} was open: wait for a "
                            "trigger, so as to stay fewer than {} ahead",
                            raw(arrival.generation), name(), raw(open()), kMaxOpen));
    return nullptr;
  }
  if (!count(arrival.generation, arrival.values, end, arrival.precondition,
             scheduler_.return_ns() + arrival.call_ns)) {
    core().fail(core().config().self, fmt::format("arrived too often at generation {} of \"{}\"",
                                                  raw(arrival.generation), name()));
  }
  const std::uint64_t ahead = scheduler_.first_stage().allowed(kMaxAhead);
  if (arrival.generation < open() + ahead) return nullptr;
  return triggered(Generation{raw(arrival.generation) - ahead});
}

EventPtr BarrierState::brake(Generation generation) {
  // An arrival near the open generation is what lets the barrier catch up with the others.
  const Generation furthest = std::min(generation, furthest_arrival().value_or(open()));
  // A doubling must not fail the run, so the last generations are let through one at a time.
  constexpr std::uint64_t kLastFew = 64;
  const std::uint64_t far_ahead =
      std::min(scheduler_.second_stage().allowed(kFarAhead), kMaxOpen - kLastFew);
  if (furthest < open() || furthest - open() < far_ahead) return nullptr;
  return triggered(Generation{raw(furthest) - far_ahead});
}

EventPtr BarrierState::triggered(Generation generation) {
  if (generation < open()) return nullptr;
  subscribe(shape().tree->members());
  EventPtr& event = awaited_[generation];
  if (!event) event = scheduler_.make_event();
  return event;
}

void BarrierState::add_missed_to(Departures& departures, NodeId self) const {
  if (combiner() == nullptr) return;
  Generation missed = open();
  while (std::ranges::count(combiner()->missing(missed), self) == 0) missed = missed + 1;
  departures.add(id(), {missed, self});
}

void BarrierState::each_missed(const Departures& departures, const VisitMissed& visit) const {
  if (awaited_.empty()) return;
  const auto missed = departures.missed(id(), shape().tree->members(), shape().first);
  if (!missed) return;
  const Departures::Lack lack{
      missed->node, fmt::format("left its program without arriving at generation {} of \"{}\", "
                                "which others wait for",
                                raw(missed->generation), name())};
  for (auto one = awaited_.lower_bound(missed->generation); one != awaited_.end(); ++one)
    visit(*one->second, lack);
}

void BarrierState::on_trigger(const Trigger& trigger) {
  Profiler* const profiler = core().profiler();
  while (!awaited_.empty() && awaited_.begin()->first <= trigger.generation) {
    Origin origin{.at = trigger.at};
    if (profiler != nullptr)
      core().attempt([&] { origin = profiler->tracer().origin_of(id(), trigger); });
    scheduler_.release(awaited_.begin()->second, origin);
    awaited_.erase(awaited_.begin());
  }
}

}  // namespace lastin
