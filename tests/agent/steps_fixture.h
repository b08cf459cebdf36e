// For tests: a made-up program, through the recorder of facts and the codecs, to its steps.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "agent/facts/fact_recorder.h"
#include "mpi_sim/kept_run.h"
#include "store/log/summary.h"

namespace lastin::agent {

class StepsTest : public testing::Test {
 protected:
  StepsTest() {
    recorder.open(barrier, {"world", NodeSet::of_range(NodeId{0}, NodeId{3})});
    call("main:2 > MPI_Barrier", kMilli);
  }

  // Work of about that length, and then a collective.
  void call(std::string_view path, Nanos work_ns) {
    work_ns += static_cast<Nanos>(random_() % 100) * work_ns / 2'000;
    RecordColumns columns{next(), since_ns()};
    columns.resize(1);
    columns.triggered_ns[0] = now_ns += work_ns;
    columns.places.push_back({.op = Label("work"), .call = Label(path)});
    add(std::move(columns));
  }
  void solve(std::uint64_t iterations, Nanos each_ns) {
    for (std::uint64_t i = 0; i < iterations; ++i) {
      call("main:9 > solve:4 > MPI_Allreduce", each_ns);
      call("main:9 > solve:7 > MPI_Allreduce", each_ns);
    }
  }
  // A generation that was walked, and is one op of one rank.
  void walk(std::string_view path, const Link& link, std::vector<Cause> causes = {}) {
    Record record{.generation = next(),
                  .triggered_ns = now_ns += link.duration_ns,
                  .duration_ns = link.duration_ns,
                  .ready_last = link.node,
                  .chains = {{{link}}},
                  .call = Label(path)};
    if (!causes.empty()) {
      record.cause = causes.front();
      record.other_causes.assign(causes.begin() + 1, causes.end());
    }
    add(std::move(record));
  }
  void walk(std::string_view path, Chain chain, Nanos length_ns) {
    add(Record{.generation = next(),
               .triggered_ns = now_ns += length_ns,
               .duration_ns = length_ns,
               .ready_last = chain.links.front().node,
               .chains = {std::move(chain)},
               .call = Label(path)});
  }
  // A generation that was not, in which the others waited for `last` by `margin_ns`.
  void row(std::string_view path, Nanos length_ns, NodeId last, Nanos op_ns, Nanos margin_ns) {
    RecordColumns columns{next(), now_ns, {now_ns + length_ns}, {last}, {0}, {margin_ns},
                          {0},    {op_ns}};
    columns.places.push_back({.op = Label("round"), .call = Label(path)});
    now_ns += length_ns;
    add(std::move(columns));
  }
  // A walked generation of 100 sweeps, the first five on rank 0 and the others on rank 3.
  void sweep(Nanos first_ns, Nanos others_ns) {
    Record record{.generation = next(), .chains = {{}}, .call = Label(kCfl)};
    for (int i = 0; i < 100; ++i) {
      record.chains[0].links.push_back(
          {NodeId{i < 5 ? 0U : 3U}, Label("sweep"), OpId{}, i < 5 ? first_ns : others_ns});
      record.duration_ns += record.chains[0].links.back().duration_ns;
    }
    record.triggered_ns = now_ns += record.duration_ns;
    add(std::move(record));
  }
  void lose_one() { recorder.drop(barrier, next(), "it was lost"); }
  // Counted from 1.
  const Record& step(std::size_t number) { return kept.steps.at(number - 1); }
  std::size_t end(Nanos last_work_ns = 50 * kMilli) {
    call("main:20 > MPI_Barrier", last_work_ns);
    return close();
  }
  std::size_t close() {
    save_facts(true);
    recorder.close(barrier, "");
    kept = store.steps();
    EXPECT_FALSE(kept.changed_by_codec);
    return kept.steps.size();
  }
  // Turns of a loop that begins with three reductions. The last one's work is still to come.
  void turn_from_the_top(int turns) {
    for (int n = 0; n < turns; ++n) {
      call(kCfl, n == 0 ? 10 * kMicro : 8 * kMilli);
      for (int i = 0; i < 2; ++i) call("main:9 > MPI_Allreduce", 3 * kMicro);
    }
  }
  std::ptrdiff_t slow_steps() { return std::ranges::count_if(kept.steps, is_slow); }

  static constexpr std::string_view kCfl = "main:8 > cfl:3 > MPI_Allreduce";
  BarrierId barrier{1};  // That the calls go to.
  mpi_sim::KeptRun store;
  mpi_sim::KeptSteps kept;  // Once it is closed.
  FactRecorder recorder{[this]() -> RecordSink& { return store; }};
  Nanos now_ns = 0;

 private:
  Generation next() { return Generation{generations_[barrier]++}; }
  // A barrier's first generation counts from the making of its communicator.
  Nanos since_ns() { return triggered_ns_.try_emplace(barrier, now_ns).first->second; }
  void add(auto generation) {
    recorder.append(barrier, std::move(generation));
    triggered_ns_[barrier] = now_ns;
    save_facts(false);
  }
  void save_facts(bool at_once) {
    if (const std::optional<Facts> facts = recorder.take(now_ns, at_once))
      store.add_facts(std::string(kFactsLog), encode_facts(*facts));
  }

  std::map<BarrierId, std::uint64_t> generations_;
  std::map<BarrierId, Nanos> triggered_ns_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

}  // namespace lastin::agent
