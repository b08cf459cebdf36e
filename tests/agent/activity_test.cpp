// A cause's state, stack and file describe the time that it is charged.
#include "agent/stacks/activity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"
#include "one_rank.h"
#include "sim/random.h"
#include "support/seeds.h"

namespace lastin::agent {
namespace {

using mpi_sim::DelayKind;
using mpi_sim::Verb;
using timeline::MarkKind;
using timeline::Sample;

// Some time that is spent either asleep or on the CPU.
struct Spent {
  Nanos time_ns = 0;
  bool asleep = false;

  [[nodiscard]] ThreadState state() const {
    return asleep ? ThreadState::blocked : ThreadState::running;
  }
};

// One op in each step. All ranks have its usual parts, and one rank may always have more.
struct MixedModel {
  static constexpr std::uint32_t kFirstLate = 80;

  explicit MixedModel(sim::Random random) {
    const auto spent = [&](int percent) {
      return Spent{random.chance(percent) ? 10 * kMilli + Nanos(random.up_to(20 * kMilli)) : 0,
                   random.chance(50)};
    };
    scenario.ranks = 3 + random.up_to(5);
    scenario.ranks_per_host = 1 + random.up_to(scenario.ranks - 1);
    slow = random.up_to(scenario.ranks - 1);
    const Spent usual = spent(100);
    own = spent(100);
    standing = spent(40);
    if (standing.time_ns == 0) common = spent(50);
    late_steps = common.time_ns == 0 && random.chance(50) ? 20 : 1;
    for (std::uint32_t call = 0; call < scenario.steps; ++call) {
      scenario.marks.emplace(call, mpi_sim::Mark{call});
      const bool late = call - kFirstLate < late_steps;
      for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank) {
        Nanos asleep_ns = 0;
        for (const Spent& part : {usual, rank == slow ? standing : Spent{}, late ? common : Spent{},
                                  late && rank == slow ? own : Spent{}}) {
          (part.asleep ? asleep_ns : scenario.uneven_ns[{call, rank}]) += part.time_ns;
        }
        if (asleep_ns > 0)
          scenario.delays.push_back({call, rank, DelayKind::stopped_at_work, asleep_ns});
      }
    }
  }

  mpi_sim::Scenario scenario{.step = {{Verb::allreduce, kMilli}}, .steps = 110, .jitter = 0.01};
  std::uint32_t slow = 0;
  std::uint32_t late_steps = 0;
  Spent standing;
  Spent common;
  Spent own;
};

TEST(GeneratedStates, AreThoseOfTheTimeThatAStepIsCharged) {
  for (std::uint64_t seed = 0; seed < seed_count(60); ++seed) {
    const MixedModel model{sim::Random(seed)};
    std::uint32_t named = 0;
    for (const Record& step : steps_of(model.scenario).steps) {
      if (raw(step.generation) - MixedModel::kFirstLate >= model.late_steps) continue;
      step.each_cause([&](const Cause& cause) {
        if (cause.kind != CauseKind::op || cause.excess_ns() < 5 * kMilli) return;
        named += cause.charged_to_node() && cause.node == NodeId{model.slow} ? 1 : 0;
        EXPECT_EQ(cause.state, (cause.charged_to_node() ? model.own : model.common).state())
            << "seed " << seed << ", step " << raw(step.generation) << ", with a standing "
            << model.standing.time_ns << " and a common " << model.common.time_ns;
      });
    }
    EXPECT_EQ(named, model.late_steps) << seed;
  }
}

// What a thread does for a part of a run.
struct Doing {
  Nanos time_ns = 0;
  std::string function;
  bool asleep = false;
  std::string file{};
  bool on_futex = false;
  std::string worker{};  // If so, it waits for its OpenMP team, in which another thread is there.
  int line = 1;
};

// A rank whose runs of one op, and their samples, a test writes.
class SampledOp : public testing::Test {
 protected:
  SampledOp() { rank.memory[0].lanes_used = 2; }

  // It is sampled every 3 ms from `overdue_ns` on.
  Stretch run(const std::vector<Doing>& parts, Nanos overdue_ns = kSecond) {
    const std::uint64_t from = now;
    Nanos asleep_ns = 0;
    for (const Doing& part : parts) {
      for (std::uint64_t at = now + kMilli; at < now + part.time_ns; at += 3 * kMilli) {
        if (at >= from + overdue_ns) sample(at, part);
      }
      now += part.time_ns;
      asleep_ns += part.asleep ? part.time_ns : 0;
    }
    auto& marks = rank.memory[0].lanes[0].marks;
    if (asleep_ns > 0) marks.push({now, from, std::uint64_t(asleep_ns), kOp, MarkKind::blocked});
    marks.push({now, from, 0, kOp, MarkKind::work});
    timeline::OpTotals& totals = rank.memory[0].ops[kOp];
    ++totals.runs;
    totals.work_ticks += now - from;
    return {RunTime{Nanos(from)}, RunTime{Nanos(std::exchange(now, now + kMilli))}, 0, kOp};
  }
  void run_often(const std::vector<Doing>& parts) {
    for (int i = 0; i < 10; ++i) run(parts);
  }
  // The rank's second thread was in a call of MPI.
  void call_beside(RunTime from, RunTime to) {
    rank.memory[0].lanes[1].marks.push(
        {std::uint64_t(to.ns), std::uint64_t(from.ns), 0, kOtherThreadsOp, MarkKind::call});
  }

  Rank& read() {
    rank.now = now;
    rank.ranks.refresh();
    return rank.ranks.all().front();
  }
  Cause cause_in(const Stretch& work, Nanos typical_ns) {
    Cause cause{
        .op = Label("the op"), .duration_ns = work.to - work.from, .typical_ns = typical_ns};
    describe_work(cause, read(), 0, work, rank, rank.clock);
    return cause;
  }
  bool follows_other_thread(const Stretch& work) {
    return awaited_team_call(read(), 0, work, rank, rank.clock).has_value();
  }
  static std::string_view innermost(const Cause& cause) {
    return cause.stack.empty() ? "" : cause.stack.front().name();
  }

 private:
  static constexpr timeline::OpIndex kOp = 2;
  static constexpr timeline::OpIndex kOtherThreadsOp = 3;

  void sample(std::uint64_t ticks, const Doing& part) {
    const auto add = [&](bool worker, std::vector<timeline::ReturnAddress> frames) {
      rank.memory[0].watched.samples.add([&](Sample& one) {
        const bool asleep = part.asleep && !worker;
        one.header = {.ticks = ticks,
                      .worker = worker,
                      .kind = asleep ? Sample::Kind::blocked : Sample::Kind::running,
                      .on_futex = part.on_futex};
        one.file = {std::hash<std::string>{}(part.function) + part.line};
        part.file.copy(one.file.path.data(), one.file.path.size());
        one.registers[0] = rank.stacks.size();
      });
      rank.stacks.push_back(std::move(frames));
    };
    const timeline::ReturnAddress own = rank.code_of(part.function);
    rank.functions.back().front().line = part.line;
    if (part.worker.empty()) return add(false, {own});
    const timeline::ReturnAddress runtime = rank.code_of("GOMP_parallel", "libgomp.so");
    add(false, {runtime, own});
    add(true, {rank.code_of(part.worker), runtime});
  }

  OneRank rank;
  std::uint64_t now = kMilli;
};

TEST_F(SampledOp, AFileThatTakesItsUsualTimeIsNotThatOfTheDelay) {
  const Doing log{40 * kMilli, "sync_log", true, "/no/log"};
  run_often({log});
  run({log}, 0);
  const Cause cause =
      cause_in(run({log, {25 * kMilli, "read_forcing", true, "/no/forcing"}}, 0), 40 * kMilli);
  EXPECT_EQ(innermost(cause), "read_forcing");
  EXPECT_EQ(cause.file.path, Label("/no/forcing"));
}

TEST_F(SampledOp, OfTwoSleepsTheUsualOneIsNotGivenAsSure) {
  const Doing log{40 * kMilli, "sync_log", true};
  run_often({log});
  const Cause cause = cause_in(run({{12 * kMilli, "read_forcing", true}, log}, 0), 40 * kMilli);
  EXPECT_TRUE(innermost(cause) == "read_forcing" || cause.sampled_ns) << innermost(cause);
}

TEST_F(SampledOp, OfTwoSleepsInOneFunctionAFarLongerLaterOneIsThePlace) {
  const auto place = [&](Nanos first_ms, Nanos second_ms, Nanos usual_ms) {
    const Stretch work = run({{first_ms * kMilli, "read_forcing", true, "", false, "", 8},
                              {second_ms * kMilli, "read_forcing", true, "", false, "", 9}},
                             usual_ms * kMilli);
    return std::string(cause_in(work, usual_ms * kMilli).stack.at(0).source());
  };
  EXPECT_EQ(place(10, 100, 1), "model.c:9");
  // The second is the usual one, which the first has put off.
  EXPECT_EQ(place(60, 50, 50), "model.c:8");
}

TEST_F(SampledOp, OneSampleOfABriefSleepIsNotThePlaceOfALongDelay) {
  run_often({{22 * kMilli, "read_forcing", true}});
  run({{22 * kMilli, "read_forcing", true}}, 0);
  const Stretch work = run({{34 * kMilli, "read_forcing", true}, {2 * kMilli, "log", true}}, 0);
  EXPECT_EQ(innermost(cause_in(work, 22 * kMilli)), "read_forcing");
}

TEST_F(SampledOp, AFileBehindALinkHasOneName) {
  const std::filesystem::path folder =
      std::filesystem::canonical(testing::TempDir()) / fmt::format("linked-{}", getpid());
  std::filesystem::create_directory(folder);
  std::ofstream(folder / "real.nc").put('x');
  std::filesystem::create_symlink("real.nc", folder / "link.nc");
  // As if it had been made some time before it was followed, so that its access time needs no
  // update.
  const std::array<timespec, 2> times{{{std::time(nullptr) + 60, 0}, {0, UTIME_OMIT}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (folder / "link.nc").c_str(), times.data(), AT_SYMLINK_NOFOLLOW),
            0);
  const Cause cause = cause_in(run({{30 * kMilli, "open", true, folder / "link.nc"},
                                    {30 * kMilli, "read", true, folder / "real.nc"}},
                                   0),
                               kMicro);
  std::filesystem::remove_all(folder);
  EXPECT_EQ(cause.file, (SlowFile{Label((folder / "real.nc").string()), 100}));
}

TEST_F(SampledOp, AWorkerThatNobodyWaitedForIsNotNamed) {
  const Cause cause = cause_in(run({{40 * kMilli, "step", true, "", true, "biology"},
                                    {2 * kMilli, "step", false, "", false, "physics"}},
                                   0),
                               10 * kMilli);
  EXPECT_EQ(cause.op.name(), "biology (OpenMP thread)");
}

// The delay was early, and the first thread always waits for the others in the last region.
TEST_F(SampledOp, ASampleThatMayBeOfUsualWorkDoesNotRenameIt) {
  const Cause cause = cause_in(run({{21 * kMilli, "step", false, "", false, "biology"},
                                    {30 * kMilli, "step", false, "", false, "physics"}},
                                   33 * kMilli),
                               31 * kMilli);
  EXPECT_EQ(cause.op.name(), "the op");
  EXPECT_TRUE(cause.stack.empty() || cause.sampled_ns);
}

TEST_F(SampledOp, AJoinLeadsToTheCallThatTheOtherThreadWasIn) {
  const Doing rest{20 * kMilli, "rest"};
  run_often({rest});
  for (const Nanos overdue_ns : {23 * kMilli, kSecond}) {
    const Stretch work = run({{100 * kMilli, "join", true, "", true}, rest}, overdue_ns);
    call_beside(work.from, work.from + 100 * kMilli);
    EXPECT_TRUE(follows_other_thread(work)) << overdue_ns;
  }
}

TEST_F(SampledOp, ASleepWithNoSampleWasNotForACallThatWasLessLate) {
  const Doing rest{400 * kMicro, "rest"};
  run_often({rest});
  const Stretch work = run({{5 * kMilli, "read_forcing", true}, rest}, kSecond);
  call_beside(work.from + 200 * kMicro, work.from + 4'350 * kMicro);
  EXPECT_FALSE(follows_other_thread(work));
}

TEST_F(SampledOp, AListenerThatGetsMailMeanwhileWasNotWaitedFor) {
  const Doing rest{20 * kMilli, "rest"};
  run_often({rest});
  for (const auto& [on_futex, call_ns] : {std::pair(true, 80 * kMilli), {false, 100 * kMilli}}) {
    const Stretch work = run({{100 * kMilli, "wait", true, "", on_futex}, rest}, 23 * kMilli);
    call_beside(work.from, work.from + call_ns);
    EXPECT_FALSE(follows_other_thread(work)) << on_futex;
  }
}

}  // namespace
}  // namespace lastin::agent
