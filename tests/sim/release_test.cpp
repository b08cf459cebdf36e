// A chain follows what really released an op, and a delay is charged once.
#include "program.h"

namespace lastin::oracle {
namespace {

class Releases : public Program {};

TEST_P(Releases, ATriggerThatWaitedForTheGenerationBeforeLeadsToThatOne) {
  const std::vector<Barrier> steps = start_all();
  const std::uint32_t culprit = pick(0, kNodes - 2);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    const Barrier io = runtimes_[node].barrier("io");
    Event go;
    for (std::uint64_t step = 0; step <= 40; ++step) {
      const Nanos write_ns = (node == culprit && step == 40 ? 200 : 5) * kMilli;
      io.arrive(3 * step, spend(node, "write", go, write_ns));
      io.arrive(3 * step + 1, go);
      io.arrive(3 * step + 2, go);
      steps[node].arrive(step, spend(node, "work", io.triggered(3 * step + 2), kMilli));
      go = steps[node].triggered(step);
    }
  }
  run_to_the_end();
  const Record& record = ledger_.log("step").records.at(40);
  EXPECT_TRUE(blames(record, CauseKind::op, culprit, "write"));
  EXPECT_EQ(raw(record.chains.at(0).links.at(0).crossed.value().generation), 120U);
}

TEST_P(Releases, ATriggerFromBeforeANodeSubscribedReleasesNothing) {
  const BarrierOptions pair{.members = {{0, 1}}};
  for (std::uint32_t node = 0; node < 2; ++node) {
    step_through(node, runtimes_[node].barrier("early", pair), {}, 0, 30, kMilli);
  }
  start_all();
  // One asks for an old generation, and one for the latest.
  for (const std::uint32_t node : {18U, 19U}) {
    const Barrier early = runtimes_[node].barrier("early", pair);
    const Barrier output = runtimes_[node].barrier(std::to_string(node), {{{node, node}}});
    spend(node, "ask", spend(node, "prepare", {}, kSecond), 0, [=, this] {
      output.arrive(0, spend(node, "write", early.triggered(node == 18 ? 20 : 29), kMilli));
    });
    pass(2 * kSecond);
  }
  run_to_the_end();
  for (const char* name : {"18", "19"}) {
    const Record& record = ledger_.log(name).records.at(0);
    EXPECT_EQ(record.chains.at(0).links.at(1).op.name(), "ask") << describe(record);
  }
}

TEST_P(Releases, ADelaySurvivesSeveralRunsOfOneOpOnABusyWorker) {
  const BarrierOptions pair{.members = {{0, 1}}};
  const std::array barriers{runtimes_[0].barrier("pair", pair), runtimes_[1].barrier("pair", pair)};
  start_all();
  const Event end = barriers[1].triggered(40);
  const std::function<void()> fill = [&] {
    if (!end.triggered()) spend(1, "background", {}, kMilli, fill);
  };
  fill();
  fill();
  Event go;
  for (std::uint64_t step = 0; step <= 40; ++step) {
    const Event forced = spend(0, "forcing", go, (step == 40 ? 300 : 5) * kMilli);
    runtimes_[0].send(1, step, {}, forced);
    barriers[0].arrive(step, forced);
    go = barriers[0].triggered(step);
    Event latest = runtimes_[1].receive(0, step);
    for (int run = 0; run < 3; ++run) latest = spend(1, "iterate", latest, 2 * kMilli);
    barriers[1].arrive(step, latest);
  }
  run_to_the_end();
  EXPECT_TRUE(blames(ledger_.log("pair").records.at(40), CauseKind::op, 0, "forcing"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Releases, seeds(2));

class Workers : public Scenario {};

TEST_P(Workers, AnOpThatKeptOneIsNotChargedAgainWhenAStepWaitsForItsEnd) {
  for (const int lag : {8, 40}) {
    Json workload = calm(R"({"nodes": 4, "steps": 90, "workers": 2, "barriers": {"step": "all"},
      "ops": [{"name": "io", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "a", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "b", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "c", "us": 10000, "after": [{"barrier": "step", "lag": 1}]},
      {"name": "end", "us": 100, "arrive": "step", "after": [{"op": "a"}, {"op": "b"}, {"op": "c"}]}]})");
    workload["ops"][4]["after"].push_back({{"op", "io"}, {"lag", lag}});
    workload["delays"] = {delay("io", 2, 40, lag * 50'000)};
    Trial trial(workload);
    expect_sound(trial);
    Nanos charged_ns = 0;
    for (const Record& record : trial.records()) {
      record.each_cause([&](const Cause& cause) { charged_ns += cause.excess_ns(); });
    }
    EXPECT_NEAR(charged_ns, lag * 50e6, 1e6);
  }
}

TEST_P(Workers, AnOpThatOneNodeRunsNowAndThenIsTheCauseOfTheStepsThatItHoldsUp) {
  for (const std::uint32_t last : {0, 3}) {
    Json workload = calm(R"({"nodes": 4, "steps": 420, "barriers": {"step": "all"}, "ops": [
      {"name": "checkpoint", "on": "writers", "us": 10000, "every": 14,
       "after": [{"barrier": "step", "lag": 1}]},
      {"name": "advect", "us": 4000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["groups"]["writers"] = {0, last};
    Trial trial(workload);
    expect_sound(trial);
    for (const Record& record : std::span(trial.records()).subspan(1)) {
      if (last == 0 && raw(record.generation) % 14 == 0) {
        EXPECT_TRUE(blames(record, CauseKind::op, 0, "checkpoint"));
      } else {
        EXPECT_FALSE(record.cause) << describe(record);
      }
    }
  }
}

// It is shorter than the tiles together, as long, or still running when the walks come.
TEST_P(Workers, AnOpThatKeepsOneOfThemNowAndThenIsTheCauseOfWhatStepsLose) {
  for (const auto& [workers, tiles, checkpoint_us, last_writer] : {std::array{2, 4, 8'000, 0},
                                                                   {2, 2, 5'000, 0},
                                                                   {2, 12, 7'000, 0},
                                                                   {3, 9, 70'000, 0},
                                                                   {16, 20, 8'000, 0},
                                                                   {2, 4, 8'000, 3}}) {
    Json workload = calm(R"({"nodes": 4, "steps": 200, "barriers": {"step": "all"}, "ops": [
      {"name": "checkpoint", "on": "writers", "every": 40, "after": [{"barrier": "step", "lag": 1}]}]})");
    workload["workers"] = workers;
    workload["groups"]["writers"] = {0, last_writer};
    workload["ops"][0]["us"] = checkpoint_us;
    Json sum = {{"name", "sum"}, {"us", 10}, {"arrive", "step"}};
    for (int tile = 0; tile < tiles; ++tile) {
      const std::string name = "tile" + std::to_string(tile);
      workload["ops"].push_back({{"name", name},
                                 {"us", 2'000},
                                 {"jitter_us", 20},
                                 {"after", workload["ops"][0]["after"]}});
      sum["after"].push_back({{"op", name}});
    }
    workload["ops"].push_back(sum);
    SCOPED_TRACE(testing::Message() << workers << " workers, " << tiles << " tiles");
    Trial trial(workload);
    expect_sound(trial);
    const auto length_ns = [&](std::uint64_t step) {
      return trial.last_ready_ns("step", step) - trial.last_ready_ns("step", step - 1);
    };
    for (const Record& record : std::span(trial.records()).subspan(40)) {
      const Nanos lost_ns = length_ns(raw(record.generation)) - length_ns(39);
      if (last_writer == 0 && lost_ns > kMilli) {
        ASSERT_TRUE(blames(record, CauseKind::op, 0, "checkpoint"));
        EXPECT_TRUE(record.cause.value().charged_to_node());
        EXPECT_NEAR(record.cause.value().excess_ns(), lost_ns, 0.2e6) << describe(record);
      } else {
        EXPECT_FALSE(record.cause) << describe(record);
      }
    }
  }
}

TEST_P(Workers, AnOpThatAComponentRunsNowAndThenIsChargedToANodeOnlyForItsDelay) {
  for (const std::uint32_t nodes : {2, 4}) {
    Json workload = calm(R"({"nodes": 12, "steps": 400, "barriers": {"step": "all"}, "ops": [
      {"name": "radiation", "on": "air", "us": 30000, "jitter_us": 300, "every": 10,
       "after": [{"barrier": "step", "lag": 1}]},
      {"name": "dynamics", "us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
    workload["groups"]["air"] = {12 - nodes, 11};
    workload["delays"] = {delay("radiation", 10, 20, 15'000), delay("radiation", 10, 300, 15'000)};
    Trial trial(workload);
    expect_sound(trial);
    for (const Record& record : trial.records()) {
      if (raw(record.generation) == 20 || raw(record.generation) == 300) {
        ASSERT_TRUE(blames(record, CauseKind::op, 10, "radiation"));
        EXPECT_TRUE(record.cause.value().charged_to_node());
        EXPECT_NEAR(record.cause.value().excess_ns(), 15e6, 1e6);
      } else {
        EXPECT_FALSE(record.cause && record.cause->charged_to_node()) << describe(record);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Workers, seeds(1));

}  // namespace
}  // namespace lastin::oracle
