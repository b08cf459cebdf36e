// An agent with one rank, whose timeline a test writes. A tick is a nanosecond.
#pragma once

#include "agent/timelines/ranks.h"
#include "mpi_sim/segments.h"
#include "support/fake_post.h"

namespace lastin::agent {

inline constexpr int kRanksCore = 2;

struct OneRank final : HostView {
  Reading read_clocks() override { return {now, {static_cast<Nanos>(now)}}; }
  Nanos own_cpu_ns() override { return cpu_ns; }
  std::vector<Turn> own_turns(std::uint64_t /*from_ticks*/, std::uint64_t /*to_ticks*/) override {
    return turns;
  }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress& code) override {
    return functions.at(code.offset);
  }
  std::vector<timeline::ReturnAddress> unwind(NodeId /*rank*/,
                                              const timeline::Sample& sample) override {
    return stacks.at(sample.registers[0]);
  }
  timeline::ReturnAddress code_of(const std::string& function, const char* module = "model") {
    functions.push_back({{function, "model.c", 1}});
    return {module, functions.size() - 1};
  }

  void lose(std::uint64_t from, std::uint64_t ticks,
            timeline::CoreTag core = timeline::tag_of_core(kRanksCore),
            timeline::MarkKind kind = timeline::MarkKind::preempted) {
    memory[0].lanes_used = 1;
    memory[0].lanes[0].marks.push({from + ticks, from, ticks, timeline::kOtherOps, kind, core, 1});
  }
  void run(std::uint64_t from, Nanos length_ns, int core) {
    turns.push_back({from, from + length_ns, length_ns, core, core});
  }
  // How much of the losses is put on lastin.
  Nanos ours_ns() {
    ranks.refresh();
    return ranks.all().front().lanes().front().lost({}, {kSecond}).ours_ns;
  }
  Nanos ours_ms() { return (ours_ns() + kMilli / 2) / kMilli; }

  std::uint64_t now = kSecond;
  Nanos cpu_ns = 0;
  std::vector<Turn> turns;
  std::vector<std::vector<timeline::SourcePlace>> functions;
  std::vector<std::vector<timeline::ReturnAddress>> stacks;  // By a sample's first register.
  mpi_sim::Segments memory{1};
  Tree world{{{NodeId{0}, NodeId{0}}}};
  Sorting sorting;
  FakePost post{NodeId{0}, sorting};
  Typicals typicals{world, post};
  OpKinds kinds{*this, typicals};
  Placement placement{std::make_shared<std::vector<NodeId>>(1), NodeId{0}, 0};
  RunClock clock{{0, {0}}, true};
  Ranks ranks{{{NodeId{0}, &memory[0]}}, *this, clock, kinds, placement};
};

}  // namespace lastin::agent
