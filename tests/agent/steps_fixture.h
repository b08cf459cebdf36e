// For tests: a made-up program, through the recorder of steps and the codec.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "agent/step_recorder.h"
#include "record/batch.h"
#include "store/log/summary.h"

namespace lastin::agent {

class StepsKept final : public RecordSink {
 public:
  void open(BarrierId barrier, const BarrierInfo& info) override {
    if (info.name == name) log_ = barrier;
  }
  void append(BarrierId /*barrier*/, Record /*record*/) override {}
  void append(BarrierId barrier, RecordColumns columns) override {
    if (barrier != log_) return;
    const std::vector<Record> sent = columns.records(0, columns.size());
    EXPECT_EQ(decode_batch(encode_columns(columns), Detail::with_chains), sent);
    steps.insert(steps.end(), sent.begin(), sent.end());
  }
  void drop(BarrierId barrier, Generation generation, const std::string& /*reason*/) override {
    if (barrier == log_) dropped.push_back(raw(generation));
  }
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/,
                   const NodeSet& /*missing*/) override {}
  void silent(const Silence& /*silence*/) override {}

  std::string name{kStepsLog};  // Of the log that is kept.
  std::vector<Record> steps;
  std::vector<std::uint64_t> dropped;

 private:
  std::optional<BarrierId> log_;
};

class StepsTest : public testing::Test {
 protected:
  StepsTest() {
    recorder.open(barrier, {"world", NodeSet::of_range(NodeId{0}, NodeId{3})});
    call("main:2 > MPI_Barrier", kMilli);
  }

  // Work of about that length, and then a collective.
  void call(std::string_view path, Nanos work_ns) {
    work_ns += static_cast<Nanos>(random_() % 100) * work_ns / 2'000;
    RecordColumns columns{next_, now_ns};
    columns.resize(1);
    columns.triggered_ns[0] = now_ns += work_ns;
    columns.places.push_back({.op = Label("work"), .call = Label(path)});
    recorder.append(barrier, std::move(columns));
    ++next_;
  }
  void solve(std::uint64_t iterations, Nanos each_ns) {
    for (std::uint64_t i = 0; i < iterations; ++i) {
      call("main:9 > solve:4 > MPI_Allreduce", each_ns);
      call("main:9 > solve:7 > MPI_Allreduce", each_ns);
    }
  }
  // A generation that was walked, and is one op of one rank.
  void walk(std::string_view path, const Link& link, std::vector<Cause> causes = {}) {
    Record record{.generation = std::exchange(next_, next_ + 1),
                  .triggered_ns = now_ns += link.duration_ns,
                  .duration_ns = link.duration_ns,
                  .ready_last = link.node,
                  .chains = {{{link}}},
                  .call = Label(path)};
    if (!causes.empty()) {
      record.cause = causes.front();
      record.other_causes.assign(causes.begin() + 1, causes.end());
    }
    recorder.append(barrier, std::move(record));
  }
  void walk(std::string_view path, Chain chain, Nanos length_ns) {
    recorder.append(barrier, Record{.generation = std::exchange(next_, next_ + 1),
                                    .triggered_ns = now_ns += length_ns,
                                    .duration_ns = length_ns,
                                    .ready_last = chain.links.front().node,
                                    .chains = {std::move(chain)},
                                    .call = Label(path)});
  }
  // A generation that was not, in which the others waited for `last` by `margin_ns`.
  void row(std::string_view path, Nanos length_ns, NodeId last, Nanos op_ns, Nanos margin_ns) {
    RecordColumns columns{std::exchange(next_, next_ + 1),
                          now_ns,
                          {now_ns + length_ns},
                          {last},
                          {0},
                          {margin_ns},
                          {0},
                          {op_ns}};
    columns.places.push_back({.op = Label("round"), .call = Label(path)});
    now_ns += length_ns;
    recorder.append(barrier, std::move(columns));
  }
  // A walked generation of 100 sweeps, the first five on rank 0 and the others on rank 3.
  void sweep(Nanos first_ns, Nanos others_ns) {
    Record record{
        .generation = std::exchange(next_, next_ + 1), .chains = {{}}, .call = Label(kCfl)};
    for (int i = 0; i < 100; ++i) {
      record.chains[0].links.push_back(
          {NodeId{i < 5 ? 0U : 3U}, Label("sweep"), OpId{}, i < 5 ? first_ns : others_ns});
      record.duration_ns += record.chains[0].links.back().duration_ns;
    }
    record.triggered_ns = now_ns += record.duration_ns;
    recorder.append(barrier, std::move(record));
  }
  void lose_one() { recorder.drop(barrier, std::exchange(next_, next_ + 1), "it was lost"); }
  // Counted from 1.
  const Record& step(std::size_t number) { return kept.steps.at(number - 1); }
  std::size_t end(Nanos last_work_ns = 50 * kMilli) {
    call("main:20 > MPI_Barrier", last_work_ns);
    recorder.close(barrier, "");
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
  StepsKept kept;
  StepRecorder recorder{[this]() -> RecordSink& { return kept; }};
  Nanos now_ns = 0;

 private:
  Generation next_{};
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

}  // namespace lastin::agent
