#include "agent/stacks/delay_place.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(DelayPlace, ASignalIsSureOnlyOfADelayThatOutlastsTheUsualRun) {
  const Routines usual{{"physics", 50}};
  EXPECT_FALSE(placed(usual, {{"refine", 40}, {"physics", 50}}, {}).sure);
  const Placed found = placed(usual, {{"refine", 60}, {"physics", 50}}, {});
  EXPECT_TRUE(found.routine == "refine" && found.sure);
}

TEST(DelayPlace, UsualRunsOfOtherRoutinesAreNoEvidence) {
  for (int phase_ms = 0; phase_ms < 30; ++phase_ms) {
    const Placed found = placed({{"ice", 100}}, {{"ocean", 100}, {"refine", 20}}, phase_ms);
    EXPECT_EQ(found.routine, "refine") << phase_ms;
    const Placed early = placed({{"ice", 100}}, {{"refine", 20}, {"ocean", 100}}, phase_ms);
    EXPECT_FALSE(early.routine == "ocean" && early.sure) << phase_ms;
  }
}

TEST(DelayPlace, AHealthyRoutineIsHardlyEverGivenAsSure) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto between = [&](int least, int most) {
    return least + static_cast<int>(random() % (most - least + 1));
  };
  int right = 0;
  int wrong = 0;
  for (int trial = 0; trial < 1'000; ++trial) {
    Routines usual;
    for (int left = between(1, 8); left > 0; --left)
      usual.emplace_back(std::to_string(left), between(2, 30));
    Routines late = usual;
    const auto place = late.begin() + between(0, static_cast<int>(usual.size()) - 1);
    const std::string guilty = trial % 2 == 0 ? "refine" : place->first;
    late.insert(place, {guilty, between(10, 80)});
    const Placed found = placed(usual, late, between(0, 29));
    if (found.sure) ++(found.routine == guilty ? right : wrong);
  }
  RecordProperty("right", right);
  RecordProperty("wrong", wrong);
  EXPECT_GE(right, 600);
  EXPECT_LE(wrong, 5);
}

}  // namespace
}  // namespace lastin::agent
