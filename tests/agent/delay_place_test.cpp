#include "agent/stacks/delay_place.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace lastin::agent {
namespace {

// Routines in their order, and their lengths in milliseconds.
using Routines = std::vector<std::pair<std::string, double>>;

constexpr double kOnTimePeriodMs = 30.13;

Nanos in_ns(double ms) { return static_cast<Nanos>(ms * kMilli); }

double total_ms(const Routines& routines) {
  double total = 0;
  for (const auto& [name, length_ms] : routines) total += length_ms;
  return total;
}

Trace trace_at(const Routines& routines, double at_ms, bool on_time) {
  auto routine = routines.begin();
  for (double left = at_ms; left >= routine->second; ++routine) left -= routine->second;
  return {.places = {{routine->first}, {"main"}}, .into_run_ns = in_ns(at_ms), .on_time = on_time};
}

struct Placed {
  std::string routine;  // Empty for none.
  bool sure = false;
};

// As a perf event samples them, the late run first at `phase_ms`. Without that, as a signal does.
Placed placed(const Routines& usual, const Routines& late, std::optional<double> phase_ms) {
  const double usual_ms = total_ms(usual);
  std::vector<Trace> earlier;
  std::vector<Trace> traces;
  for (int i = 0; phase_ms && i < 40; ++i) {
    const double at_ms = *phase_ms + i * kOnTimePeriodMs;
    earlier.push_back(trace_at(usual, std::fmod(at_ms + 7, usual_ms), true));
    if (at_ms < usual_ms + 2.5) traces.push_back(trace_at(late, at_ms, true));
  }
  for (int overdue_ms = 3; usual_ms + overdue_ms < total_ms(late);
       overdue_ms += std::max(3, overdue_ms / 3))
    traces.push_back(trace_at(late, usual_ms + overdue_ms, false));
  const auto [trace, sure] =
      place_delay({traces, in_ns(usual_ms), in_ns(total_ms(late) - usual_ms)}, earlier);
  return {trace != nullptr ? trace->function() : "", sure};
}

TEST(DelayPlace, ADelayThatOutlastsThePeriodIsFoundWhereverItBegins) {
  const Routines usual{{"physics", 25}, {"dynamics", 25}};
  for (std::size_t place = 0; place <= usual.size(); ++place) {
    Routines late = usual;
    late.insert(late.begin() + static_cast<int>(place), {"refine", 40});
    for (int phase_ms = 0; phase_ms < 30; ++phase_ms) {
      const Placed found = placed(usual, late, phase_ms);
      EXPECT_TRUE(found.routine == "refine" && found.sure) << place << " " << phase_ms;
    }
  }
}

TEST(DelayPlace, OneSampleOfABriefRoutineLeavesANewCallSure) {
  const Routines usual{{"physics", 25}, {"dynamics", 24.5}, {"timer", 0.5}};
  Routines late = usual;
  late.insert(late.begin(), {"refine", 40});
  std::vector<Trace> earlier;
  earlier.reserve(40);
  for (int i = 0; i < 40; ++i) earlier.push_back(trace_at(usual, 1 + 1.25 * i, true));
  std::vector traces{trace_at(late, 20, true)};
  for (int at_ms = 53; at_ms < 90; at_ms += 4) traces.push_back(trace_at(late, at_ms, false));
  const DelayPlace found = place_delay({traces, in_ns(50), in_ns(40)}, earlier);
  EXPECT_TRUE(found.sure && found.trace->function() == "refine");
}

TEST(DelayPlace, ASignalIsSureOnlyOfADelayThatOutweighsTheUsualRun) {
  const Routines usual{{"physics", 50}};
  EXPECT_FALSE(placed(usual, {{"refine", 40}, {"physics", 50}}, {}).sure);
  EXPECT_EQ(placed(usual, {{"refine", 60}, {"physics", 50}}, {}).routine, "refine");
  const Placed found = placed(usual, {{"refine", 150}, {"physics", 50}}, {});
  EXPECT_TRUE(found.routine == "refine" && found.sure);
}

TEST(DelayPlace, ARoutineBetweenTheHalvesOfADelayIsNotItsPlace) {
  const Routines usual{{"solve", 10}, {"tracers", 30}, {"solve", 10}};
  const Routines late{{"solve", 50}, {"tracers", 30}, {"solve", 50}};
  EXPECT_FALSE(placed(usual, late, {}).sure);
  for (int phase_ms = 0; phase_ms < 30; ++phase_ms)
    EXPECT_EQ(placed(usual, late, phase_ms).routine, "solve") << phase_ms;
}

TEST(DelayPlace, UsualWorkAfterAWaitForACoreIsNotItsPlace) {
  const Routines late{{"physics", 25 + 3}, {"refine", 30}};
  const std::vector traces{trace_at(late, 26, false), trace_at(late, 57, false)};
  const DelayPlace found = place_delay({traces, in_ns(3), in_ns(30), in_ns(25)}, {});
  EXPECT_FALSE(found.sure && found.trace->function() == "physics");
}

TEST(DelayPlace, UsualRunsOfOtherRoutinesAreNoEvidence) {
  for (int phase_ms = 0; phase_ms < 30; ++phase_ms) {
    const Placed found = placed({{"ice", 100}}, {{"ocean", 100}, {"refine", 20}}, phase_ms);
    EXPECT_EQ(found.routine, "refine") << phase_ms;
    const Placed early = placed({{"ice", 100}}, {{"refine", 20}, {"ocean", 100}}, phase_ms);
    EXPECT_FALSE(early.routine == "ocean" && early.sure) << phase_ms;
  }
}

enum class OpShape : std::uint8_t { in_a_row, rare_callees, tiles, two_delays, lost_core };

// Ops of up to eight routines, whose runs differ by a few percent, sampled as the probe does.
class RandomOps {
 public:
  struct Count {
    int named = 0;
    int sure = 0;
    int sure_and_wrong = 0;
  };

  RandomOps(OpShape shape, bool by_event) : shape_(shape), by_event_(by_event) {}

  void try_one(Count& count) {
    Routines usual;
    for (int left = whole(1, 8); left > 0; --left)
      usual.emplace_back(std::to_string(left), between(2, 30));
    Routines late = usual;
    std::set<std::string> guilty;
    const int delays = shape_ == OpShape::two_delays ? 2 : 1;
    for (int left = delays; left > 0; --left) {
      const auto place = late.begin() + whole(0, static_cast<int>(late.size()) - 1);
      const std::string name = whole(0, 1) == 0 ? "refine" : place->first;
      guilty.insert(name);
      late.insert(place, {name, between(10, 80)});
    }

    const double usual_ms = total_ms(usual);
    std::vector<Trace> earlier;
    while (by_event_ && earlier.size() < 40) sample_on_time(run_of(usual), usual_ms, earlier);
    Routines run = run_of(late);
    const double delay_ms = total_ms(run) - usual_ms;
    const double waited_ms = shape_ == OpShape::lost_core ? between(0, 25) : 0;
    run[whole(0, static_cast<int>(run.size()) - 1)].second += waited_ms;
    std::vector<Trace> traces;
    if (by_event_) sample_on_time(run, total_ms(run), traces);
    for (int overdue_ms = 3; usual_ms + overdue_ms < total_ms(run);
         overdue_ms += std::max(3, overdue_ms / 3))
      traces.push_back(sample(run, usual_ms + overdue_ms, false));
    std::ranges::sort(traces, {}, &Trace::into_run_ns);

    const auto [trace, sure] =
        place_delay({traces, in_ns(usual_ms), in_ns(delay_ms), in_ns(waited_ms)}, earlier);
    const bool right = trace != nullptr && guilty.contains(trace->places.end()[-2].function);
    count.named += right ? 1 : 0;
    if (sure) ++(right ? count.sure : count.sure_and_wrong);
  }

 private:
  int whole(int least, int most) {
    return least + static_cast<int>(random_() % (most - least + 1));
  }
  double between(double least, double most) {
    return least + (most - least) * whole(0, 9'999) / 1e4;
  }

  Routines run_of(const Routines& routines) {
    const int tiles = shape_ == OpShape::tiles ? 7 : 1;
    Routines run;
    for (int tile = 0; tile < tiles; ++tile) {
      for (const auto& [name, length_ms] : routines)
        run.emplace_back(name, length_ms / tiles * between(0.97, 1.03));
    }
    return run;
  }

  Trace sample(const Routines& run, double at_ms, bool on_time) {
    Trace trace = trace_at(run, at_ms, on_time);
    if (shape_ == OpShape::rare_callees && whole(1, 40) == 1)
      trace.places.insert(trace.places.begin(), {"timer"});
    return trace;
  }

  void sample_on_time(const Routines& run, double scaled_to_ms, std::vector<Trace>& traces) {
    const double length_ms = total_ms(run);
    while (next_ms_ < length_ms) {
      traces.push_back(sample(run, next_ms_, true));
      traces.back().into_run_ns = in_ns(next_ms_ * scaled_to_ms / length_ms);
      next_ms_ += between(32, 40);
    }
    next_ms_ -= length_ms;
  }

  OpShape shape_;
  bool by_event_;
  double next_ms_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST(DelayPlace, AHealthyRoutineIsHardlyEverGivenAsSure) {
  int wrong = 0;
  for (const OpShape shape : {OpShape::in_a_row, OpShape::rare_callees, OpShape::tiles,
                              OpShape::two_delays, OpShape::lost_core}) {
    for (const bool by_event : {true, false}) {
      RandomOps ops(shape, by_event);
      RandomOps::Count count;
      for (int trial = 0; trial < 1'000; ++trial) ops.try_one(count);
      wrong += count.sure_and_wrong;
      if (shape != OpShape::in_a_row || !by_event) continue;
      EXPECT_GE(count.named, 800);
      EXPECT_GE(count.sure, 600);
    }
  }
  RecordProperty("wrong", wrong);
  EXPECT_LE(wrong, 5) << "of 10,000";
}

}  // namespace
}  // namespace lastin::agent
