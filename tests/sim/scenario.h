// What the scenario tests share: a short way to run a workload under the oracle's eye.
#pragma once

#include <gmock/gmock.h>

#include "oracle/trial.h"
#include "support/seeds.h"

namespace lastin::oracle {

// Typical durations take a second and 20 runs to be known. Steps of 5 ms or more are past that
// here.
inline constexpr std::uint64_t kSettled = 220;

inline Json delay(std::string_view op, std::uint32_t node, const Json& step, double us) {
  return {{"op", op}, {"node", node}, {"step", step}, {"us", us}};
}

// Ends the trial, and expects a clean end, every generation walked and saved, and nothing wrong in
// any record.
inline void expect_sound(Trial& trial) {
  EXPECT_THAT(trial.finish().complaints, testing::IsEmpty());
  EXPECT_EQ(trial.outcome().failure, "");
}

inline testing::AssertionResult blames(const Record& record, CauseKind kind, std::uint32_t node,
                                       std::string_view op = {}) {
  const auto& cause = record.cause;
  if (cause && cause->kind == kind && raw(cause->node) == node &&
      (op.empty() || cause->op.name() == op)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << describe(record);
}

// Each test runs under several seeds, which vary the jitter, links, hosts and clocks.
class Scenario : public testing::TestWithParam<std::uint64_t> {
 protected:
  static Json calm(std::string_view text) {
    Json workload = Json::parse(text);
    workload["seed"] = GetParam();
    add_calm_conditions(workload);
    return workload;
  }
  // A node from `first` to `last` that differs from seed to seed.
  static std::uint32_t pick(std::uint32_t first, std::uint32_t last) {
    return first + static_cast<std::uint32_t>(sim::Random(GetParam()).up_to(last - first));
  }
};

inline auto seeds(std::uint64_t usual) {
  return testing::Range<std::uint64_t>(0, seed_count(usual));
}

}  // namespace lastin::oracle
