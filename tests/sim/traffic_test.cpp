// What a healthy run sends.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class Sending : public Scenario {
 protected:
  static constexpr std::uint32_t kHaloNodes = 100;

  // One host, whose nodes each have a clock of their own.
  static Json halo(std::uint32_t nodes, std::uint64_t steps) {
    Json workload =
        Json::parse(R"({"barriers": {"step": "all"}, "clocks": {"offset_us": 500}, "ops": [
        {"name": "a", "us": 8000, "after": [{"barrier": "step", "lag": 1}]},
        {"name": "b", "us": 8000, "after": [{"op": "a"}, {"op": "a", "offset": 3}, {"op": "a", "offset": -3}]},
        {"name": "c", "us": 9000, "after": [{"op": "b"}, {"op": "b", "offset": 3}, {"op": "b", "offset": -3}],
         "arrive": "step"}]})");
    workload["nodes"] = nodes;
    workload["steps"] = steps;
    workload["seed"] = GetParam();
    return workload;
  }

  static std::uint64_t census_bytes_in(std::uint64_t steps) {
    Trial trial(halo(8, steps));
    expect_sound(trial);
    return trial.wiretap().bytes(1).at(MessageType::census);
  }

  struct PerStep {
    double datagrams = 0;
    double bytes = 0;
  };
  // Of the mean node, once the baselines are known.
  static PerStep sent_with(bool profile) {
    const Json workload = halo(kHaloNodes, 400);
    Trial trial(workload, {.settings = {.profile = profile}});
    PerStep sent;
    constexpr double kSteps = 160;
    for (const auto& [until_s, sign] : {std::pair(4, -1.0), {8, 1.0}}) {
      trial.run_until({until_s * kSecond});
      for (std::uint32_t node = 0; node < kHaloNodes; ++node) {
        const sim::Traffic& traffic = trial.simulation().machine(NodeId{node})->traffic();
        sent.datagrams += sign * static_cast<double>(traffic.sent) / kHaloNodes / kSteps;
        sent.bytes += sign * static_cast<double>(traffic.sent_bytes) / kHaloNodes / kSteps;
      }
    }
    return sent;
  }
};

// A replay calls finish() with all its steps still to run.
TEST_P(Sending, TakesNoCensusWhileStepsGoOn) {
  EXPECT_LE(census_bytes_in(800), 2 * census_bytes_in(80));
}

// A node sends four halos, an arrival and on average a trigger in each step.
TEST_P(Sending, GrowsLittleWithProfiling) {
  const PerStep off = sent_with(false);
  const PerStep on = sent_with(true);
  EXPECT_LE(off.datagrams, 6.05);
  EXPECT_LE(off.bytes, 175);
  EXPECT_LE(on.datagrams - off.datagrams, 0.45);
  EXPECT_LE(on.bytes - off.bytes, 260);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Sending, seeds(2));

}  // namespace
}  // namespace lastin::oracle
