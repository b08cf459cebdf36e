// A sender that is paused briefly between stamping a message and sending it, and slow links.
#include "scenario.h"

namespace lastin::oracle {
namespace {

class LateSends : public Scenario {
 protected:
  static constexpr double kSendsAtUs = 2e6;

  // At that time `node` sends mail, its arrival, or as the root the trigger.
  static Json model(std::uint32_t node, std::string_view op) {
    Json workload = calm(R"({"nodes": 6, "steps": 230, "barriers": {"step": "all"}, "ops": [
      {"name": "advect", "us": 5000, "jitter_us": 50, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "halo", "us": 2000, "jitter_us": 20, "arrive": "step",
       "after": [{"op": "advect"}, {"op": "advect", "offset": -1}]}]})");
    workload["simulation"]["nodes_per_host"] = 1;
    workload["delays"] = {{{"op", op}, {"node", node}, {"step", kSettled}, {"end_us", kSendsAtUs}}};
    return workload;
  }
  static std::vector<Cause> messages_of(Trial& trial) {
    expect_sound(trial);
    std::vector<Cause> causes;
    for (const Record& record : trial.records()) {
      record.each_cause([&](const Cause& cause) {
        if (cause.kind == CauseKind::message) causes.push_back(cause);
      });
    }
    return causes;
  }
};

TEST_P(LateSends, AreChargedToTheSenderAndASlowLinkIsNot) {
  for (const auto& [node, op] : {std::pair{pick(1, 4), "advect"}, {5U, "halo"}, {0U, "halo"}}) {
    for (const double us : {3e3, 1e5, 3e5}) {
      const Json paused = {
          {"kind", "pause_in_send"}, {"node", node}, {"at_us", kSendsAtUs}, {"us", us}};
      const Json slow = {
          {"kind", "slow"}, {"node", node}, {"at_us", kSendsAtUs}, {"us", us}, {"extra_us", us}};
      for (const Json& fault : {paused, slow}) {
        SCOPED_TRACE(fault.dump());
        Json workload = model(node, op);
        workload["simulation"]["faults"].push_back(fault);
        Trial trial(workload);
        const std::vector<Cause> causes = messages_of(trial);
        ASSERT_FALSE(causes.empty());
        EXPECT_EQ(raw(causes[0].node), node);
        EXPECT_EQ(causes[0].scope, fault == paused ? CauseScope::node : CauseScope::link);
      }
    }
  }
}

TEST_P(LateSends, AreNoSlowMessageIfTheWholeRunStoodStill) {
  Json workload = model(5, "halo");
  for (std::uint32_t node = 0; node < 6; ++node) {
    workload["simulation"]["faults"].push_back({{"kind", node == 5 ? "pause_in_send" : "pause"},
                                                {"node", node},
                                                {"at_us", kSendsAtUs},
                                                {"us", 1e6}});
  }
  Trial trial(workload);
  EXPECT_THAT(messages_of(trial), testing::IsEmpty());
  const Record& record = trial.records().at(kSettled);
  ASSERT_TRUE(record.cause);
  EXPECT_EQ(record.cause->scope, CauseScope::all) << describe(record);
  EXPECT_GT(record.cause->excess_ns(), 900 * kMilli) << describe(record);
}

TEST_P(LateSends, AreNoReasonForALinkThatIsSlowSoonAfter) {
  Json workload = model(5, "halo");
  workload["simulation"]["faults"] = {
      {{"kind", "pause_in_send"}, {"node", 5}, {"at_us", kSendsAtUs}, {"us", 5e3}},
      {{"kind", "slow"},
       {"node", 5},
       {"at_us", kSendsAtUs + 22e3},
       {"us", 8e3},
       {"extra_us", 5e3}}};
  Trial trial(workload);
  const std::vector<Cause> causes = messages_of(trial);
  ASSERT_GE(causes.size(), 2U);
  EXPECT_EQ(causes.front().scope, CauseScope::node);
  EXPECT_EQ(causes.back().scope, CauseScope::link);
}

TEST_P(LateSends, AreNotWaitedForSoLongThatRecordsBackUpOnALossyNetwork) {
  Json workload = model(5, "halo");
  workload.erase("delays");
  workload["steps"] = 100'000;
  workload["simulation"]["links"]["loss_percent"] = 10;
  Trial trial(workload);
  trial.run_until({20 * kSecond});
  EXPECT_GT(trial.records().back().triggered_ns, 17 * kSecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateSends, seeds(1));

}  // namespace
}  // namespace lastin::oracle
