// Work that some steps or some ranks have beyond the others, and whose the step's cause says it is.
#include <gtest/gtest.h>

#include "mpi_sim/kept_run.h"

namespace lastin::mpi_sim {
namespace {

// On one host, on a few, and with a host for each rank.
class UnevenWork : public testing::TestWithParam<std::uint32_t> {
 protected:
  using Work = std::function<Nanos(std::uint32_t rank)>;
  struct Charged {
    Nanos to_ranks_ns = 0;
    Nanos to_all_ns = 0;
    NodeSet ranks;  // That have a millisecond or more.
  };

  static Work of_ranks(const std::vector<std::uint32_t>& ranks, Nanos work_ns) {
    return [=](std::uint32_t rank) { return std::ranges::count(ranks, rank) * work_ns; };
  }
  void mark(std::uint32_t step) {
    scenario.marks.emplace(scenario.prologue.size() + scenario.order.size(), Mark{step});
  }
  // The next statement, with more work before its call.
  void run(std::uint32_t statement, const Work& more_ns = {}) {
    for (std::uint32_t rank = 0; more_ns && rank < scenario.ranks; ++rank)
      scenario.uneven_ns[{scenario.prologue.size() + scenario.order.size(), rank}] = more_ns(rank);
    scenario.order.push_back(statement);
  }
  Charged charged_in(std::size_t step) {
    if (steps_.empty()) steps_ = steps_of(scenario).steps;
    Charged charged;

    steps_.at(step - 1).each_cause([&](const Cause& cause) {
      EXPECT_NE(cause.kind, CauseKind::unknown) << step;
      (cause.charged_to_node() ? charged.to_ranks_ns : charged.to_all_ns) += cause.excess_ns();
      if (cause.charged_to_node() && cause.excess_ns() >= kMilli) charged.ranks.add(cause.node);
    });
    return charged;
  }
  void expect_on_all(std::size_t step, Nanos lost_ns) {
    const Charged charged = charged_in(step);
    EXPECT_NEAR(charged.to_all_ns, lost_ns, 0.2 * static_cast<double>(lost_ns)) << step;
    EXPECT_EQ(charged.ranks, NodeSet()) << step;
  }
  void expect_on_one_of(std::size_t step, const std::vector<std::uint32_t>& ranks, Nanos lost_ns) {
    Charged charged = charged_in(step);
    EXPECT_NEAR(charged.to_ranks_ns, lost_ns, 0.2 * static_cast<double>(lost_ns)) << step;
    EXPECT_LT(charged.to_all_ns, lost_ns / 5) << step;
    for (const std::uint32_t rank : ranks)
      charged.ranks = charged.ranks.without(NodeSet::of_range(NodeId{rank}, NodeId{rank}));
    EXPECT_EQ(charged.ranks, NodeSet()) << step;
  }

  // In each fifth of 150 steps the `writers` take that long, just before the sum or an exchange.
  void write_output(const std::vector<std::uint32_t>& writers, Nanos output_ns,
                    bool then_exchange) {
    scenario.step = {{Verb::sendrecv, 30 * kMilli},
                     {Verb::sendrecv, 10 * kMicro},
                     {Verb::allreduce, 10 * kMicro}};
    for (std::uint32_t n = 1; n <= 150; ++n) {
      mark(n);
      run(0);
      if (n % 5 == 0) run(1, then_exchange ? of_ranks(writers, output_ns) : Work());
      for (int hop = 1; n % 5 == 0 && then_exchange && hop < 8; ++hop) run(1);
      run(2, n % 5 == 0 && !then_exchange ? of_ranks(writers, output_ns) : Work());
    }
  }

  Scenario scenario{.ranks = 8, .ranks_per_host = GetParam(), .jitter = 0.02};

 private:
  std::vector<Record> steps_;
};

INSTANTIATE_TEST_SUITE_P(RanksPerHost, UnevenWork, testing::Values(8, 4, 1));

TEST_P(UnevenWork, LongOutputOfTwoRanksJustBeforeTheSumIsNotPutOnAll) {
  write_output({0, 4}, 45 * kMilli, false);
  for (const std::size_t step : {30, 140}) expect_on_one_of(step, {0, 4}, 45 * kMilli);
}

TEST_P(UnevenWork, BriefOutputOfTwoRanksJustBeforeTheSumIsACause) {
  write_output({0, 4}, 12 * kMilli, false);
  for (const std::size_t step : {30, 140}) expect_on_one_of(step, {0, 4}, 12 * kMilli);
}

TEST_P(UnevenWork, BriefOutputOfAllRanksJustBeforeTheSumIsPutOnAll) {
  write_output({0, 1, 2, 3, 4, 5, 6, 7}, 12 * kMilli, false);
  for (const std::size_t step : {30, 140}) expect_on_all(step, 12 * kMilli);
}

// The others wait in exchanges of the output's own, for which that is routine.
TEST_P(UnevenWork, OutputOfTwoRanksIsNotPutOnAllThoughExchangesFollow) {
  write_output({0, 4}, 12 * kMilli, true);
  for (const std::size_t step : {30, 140})
    EXPECT_LT(charged_in(step).to_all_ns, 3 * kMilli) << step;
}

TEST_P(UnevenWork, PeriodicWorkOfAllWithAnExchangeOfItsOwnIsACause) {
  scenario.step = {
      {Verb::sendrecv, 32 * kMilli}, {Verb::sendrecv, 24 * kMilli}, {Verb::allreduce, 4 * kMilli}};
  for (std::uint32_t n = 1; n <= 150; ++n) {
    mark(n);
    run(0, of_ranks({2}, n == 145 ? 30 * kMilli : 0));
    if (n % 5 == 0) run(1);
    run(2);
  }
  EXPECT_NEAR(charged_in(145).to_ranks_ns, 30 * kMilli, 3 * kMilli);
  // No other rank's host is asked, so a rank that has its host to itself may have been alone.
  if (GetParam() == 1) return;
  for (const std::size_t step : {30, 140}) expect_on_all(step, 24 * kMilli);
}

TEST_P(UnevenWork, ADelayAmongVeryUnequalTilesIsItsRanksAndThatOfAllIsNobodys) {
  scenario.step = {{Verb::sendrecv, 10 * kMicro}, {Verb::allreduce, 10 * kMilli}};
  for (std::uint32_t n = 1; n <= 150; ++n) {
    mark(n);
    run(0, [=](std::uint32_t rank) {
      const bool doubled = n == 130 || (n == 100 && rank == 3);
      return std::array<Nanos, 4>{0, 4, 7, 10}.at(rank % 4) * (doubled ? 2 : 1) * kMilli;
    });
    run(1);
  }
  expect_on_one_of(100, {3}, 10 * kMilli);
  EXPECT_EQ(charged_in(130).ranks, NodeSet());
}

// The simulator's ranks all make the same calls, so the others' further turns take no time.
class UnevenTurns : public UnevenWork {
 protected:
  void turn_more_often(const std::vector<std::uint32_t>& ranks, const Statement& turn,
                       int exchanges) {
    scenario.step = {turn, {Verb::sendrecv, 10 * kMicro}, {Verb::allreduce, 2 * kMilli}};
    for (std::uint32_t n = 1; n <= 150; ++n) {
      mark(n);
      for (int i = 0; i < 10; ++i) run(0, [](std::uint32_t) { return 500 * kMicro; });
      for (int i = 0; n % 20 == 0 && i < 30; ++i) run(0, of_ranks(ranks, 500 * kMicro));
      for (int i = 0; i < exchanges; ++i) run(1);
      run(2);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(RanksPerHost, UnevenTurns, testing::Values(8, 4, 1));

TEST_P(UnevenTurns, OfOneRankAreItsOwnThoughExchangesFollow) {
  turn_more_often({1}, {Verb::sendrecv, kMicro, 0, 0}, 8);
  for (const std::size_t step : {100, 140}) expect_on_one_of(step, {1}, 15 * kMilli);
}

TEST_P(UnevenTurns, OfOneRowAreChargedToARankOfIt) {
  scenario.splits = {{4}};
  scenario.prologue = {{Verb::split, kMilli, 1}};
  turn_more_often({2, 3}, {Verb::allreduce, kMicro, 1}, 0);
  for (const std::size_t step : {100, 140}) expect_on_one_of(step, {2, 3}, 15 * kMilli);
}

TEST_P(UnevenTurns, OfAllRanksArePutOnAll) {
  turn_more_often({0, 1, 2, 3, 4, 5, 6, 7}, {Verb::sendrecv, kMicro, 0, 0}, 8);
  for (const std::size_t step : {100, 140}) expect_on_all(step, 15 * kMilli);
}

// Without marks, the usual work before the further sum counts for this step, not the next.
TEST_P(UnevenWork, DiagnosticsAtAStepsEndAreNotChargedItsUsualWork) {
  scenario.step = {
      {Verb::allreduce, 20 * kMilli}, {Verb::sendrecv, 6 * kMilli}, {Verb::allreduce, 4 * kMilli}};
  for (std::uint32_t n = 1; n <= 85; ++n) {
    for (const std::uint32_t statement : {0, 1, 1, 1}) run(statement);
    if (n % 10 == 0) run(2);
  }
  for (const std::size_t step : {30, 80}) expect_on_all(step, 4 * kMilli);
}

}  // namespace
}  // namespace lastin::mpi_sim
