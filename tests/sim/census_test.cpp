// What it costs to find out that a run has ended.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class Census : public Scenario {
 protected:
  static std::uint64_t bytes_to_a_child_in(std::uint64_t steps) {
    Json workload = calm(R"({"nodes": 8, "barriers": {"step": "all"}, "ops": [
        {"name": "work", "us": 25000, "arrive": "step", "after": [{"barrier": "step", "lag": 1}]}]})");
    workload["steps"] = steps;
    Trial trial(workload);
    expect_sound(trial);
    return trial.wiretap().bytes(1).at(MessageType::census);
  }
};

// A replay calls finish() with all its steps still to run.
TEST_P(Census, IsNotTakenWhileStepsGoOn) {
  EXPECT_LE(bytes_to_a_child_in(800), 2 * bytes_to_a_child_in(80));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Census, seeds(2));

}  // namespace
}  // namespace lastin::oracle
