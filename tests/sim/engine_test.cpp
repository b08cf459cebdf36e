// The simulator itself: its clocks, its conditions, its input, and that it repeats exactly.
#include "base/error.h"
#include "scenario.h"

namespace lastin::oracle {
namespace {

using sim::SimTime;

TEST(NodeClock, KeepsToItsLimitsAndCanBeInverted) {
  double widest_ppm = 0;
  double fastest_ppm_s = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const sim::NodeClock clock({.offset_ns = kSecond, .drift_ppm = 500, .wander_ppm_s = 1},
                               sim::Random(seed));
    const auto rate_ppm = [&](SimTime time) {
      return static_cast<double>(clock.local(time + kSecond) - clock.local(time) - kSecond) / 1e3;
    };
    for (SimTime time = sim::kBoot; time.ns < 20'000 * kSecond; time = time + 37 * kSecond + 1) {
      widest_ppm = std::max(widest_ppm, std::abs(rate_ppm(time)));
      fastest_ppm_s = std::max(fastest_ppm_s, std::abs(rate_ppm(time + kSecond) - rate_ppm(time)));
      const LocalTime target = clock.local(time);
      ASSERT_GE(clock.local(clock.when(target)), target);
      ASSERT_LT(clock.local(clock.when(target) - 1), target);
    }
  }
  EXPECT_NEAR(widest_ppm, 499, 1.002);
  EXPECT_NEAR(fastest_ppm_s, 1, 0.003);
}

TEST(Faults, DatagramsFareAsAsked) {
  const sim::Conditions conditions{
      .links = {
          .latency_ns = 1'000, .uneven_ns = 9'000, .loss_percent = 10, .duplicate_percent = 20}};
  sim::Faults here(conditions, NodeId{1});
  sim::Faults there(conditions, NodeId{2});
  std::array<int, 3> copies{};
  for (int sent = 0; sent < 100'000; ++sent) ++copies.at(here.copies(NodeId{2}, {}));
  EXPECT_NEAR(copies[0], 10'000, 400);
  EXPECT_NEAR(copies[2], 18'000, 500);
  EXPECT_EQ(here.arrival(NodeId{2}, {}), here.arrival(NodeId{2}, {}));
  EXPECT_NE(here.arrival(NodeId{2}, {}), there.arrival(NodeId{1}, {}));
}

TEST(Simulation, IsTheSameOnAnyNumberOfThreads) {
  Json workload = random_graph(5, 320, sanitized() ? 12 : 40);
  add_rough_conditions(workload);
  Trial one(workload);
  expect_sound(one);
  for (const unsigned threads : {2U, 5U}) {
    Trial many(workload, {.threads = threads});
    expect_sound(many);
    EXPECT_TRUE(many.ledger().logs == one.ledger().logs);
    for (std::uint32_t node = 0; node < 320; ++node) {
      ASSERT_TRUE(many.simulation().machine(NodeId{node})->traffic() ==
                  one.simulation().machine(NodeId{node})->traffic());
    }
  }
  workload["seed"] = 6;
  Trial other(workload);
  expect_sound(other);
  EXPECT_FALSE(other.ledger().logs == one.ledger().logs);
}

TEST(Configure, NamesTheFaultInTheFile) {
  const auto refusal = [](std::string_view simulation) {
    Json workload = random_graph(0, 4, 1);
    workload["simulation"] = Json::parse(simulation);
    try {
      sim::configure(parse_workload(workload.dump()), {}, 0);
    } catch (const BadInput& error) {
      return std::string(error.what());
    }
    return std::string();
  };
  using testing::HasSubstr;
  EXPECT_THAT(refusal(R"({"link": {}})"), HasSubstr("link"));
  EXPECT_THAT(refusal(R"({"links": {"loss_percent": 90}})"),
              HasSubstr("simulation.links.loss_percent"));
  EXPECT_THAT(refusal(R"({"ring_ops": 100})"), HasSubstr("power of two"));
  EXPECT_THAT(refusal(R"({"pauses": {"up_to_us": 9, "every_us": 10}})"), HasSubstr("half"));
  EXPECT_THAT(refusal(R"({"faults": [{"kind": "kill", "node": 4, "at_us": 0}]})"),
              HasSubstr("simulation.faults[0].node"));
  EXPECT_THAT(refusal(R"({"faults": [{"kind": "cut", "node": 1, "at_us": 0}]})"), HasSubstr("us"));
  EXPECT_EQ(refusal(R"({"faults": [{"kind": "cut", "node": 1, "at_us": 0, "us": 5}]})"), "");
}

}  // namespace
}  // namespace lastin::oracle
