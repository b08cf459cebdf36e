// Runs programs on the public API in the simulator.
#pragma once

#include <deque>

#include "scenario.h"

namespace lastin::oracle {

inline constexpr std::uint32_t kNodes = 20;
inline constexpr std::uint32_t kMembers = 14;

class Program : public Scenario {
 protected:
  explicit Program(const sim::SimulationConfig& chosen = config()) : simulation_(chosen, &ledger_) {
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      runtimes_.emplace_back(simulation_.machine(NodeId{node}));
    }
  }

  static sim::SimulationConfig config() {
    const Json workload = calm(R"({"nodes": 20, "steps": 1, "ops": [{"name": "x", "us": 1}]})");
    return sim::configure(parse_workload(workload.dump()), {}, 2 * kMicro);
  }

  // An op that takes `length_ns` and up to 1% more, and whose body is `body`.
  Event spend(std::uint32_t node, std::string_view name, const Event& after, Nanos length_ns,
              const std::function<void()>& body = {}) {
    length_ns += random_.up_to(length_ns / 100);
    return runtimes_[node].spawn(runtimes_[node].op(name), after, [=, this] {
      if (body) body();
      simulation_.machine(NodeId{node})->spend(length_ns);
    });
  }

  // A member's whole program: `count` steps of one op.
  void step_through(std::uint32_t node, const Barrier& barrier, const Event& after,
                    std::uint64_t generation, std::uint64_t count, Nanos length_ns) {
    if (count == 0) return;
    spend(node, "work", after, length_ns, [=, this] {
      barrier.arrive(generation);
      step_through(node, barrier, barrier.triggered(generation), generation + 1, count - 1,
                   length_ns);
    });
  }

  // Reads the winner of each generation as it triggers.
  void watch(std::uint32_t node, const Barrier& barrier, std::uint64_t generation,
             std::uint64_t count) {
    if (count == 0) return;
    spend(node, "watch", barrier.triggered(generation), 0, [=, this] {
      winners_[node].push_back(barrier.winner(generation));
      watch(node, barrier, generation + 1, count - 1);
    });
  }

  void run_to_the_end() {
    for (Runtime& runtime : runtimes_) runtime.finish();
    ASSERT_TRUE(simulation_.run_until({600 * kSecond}));
    EXPECT_THAT(ledger_.complaints, testing::IsEmpty());
  }

  // Each node from `first_node` on saw exactly the winners that the records hold.
  void expect_winners(std::uint32_t first_node, std::uint64_t count) {
    const std::vector<Record>& records = ledger_.log("step").records;
    ASSERT_EQ(records.size(), count);
    for (std::uint32_t node = first_node; node < kNodes; ++node) {
      ASSERT_EQ(winners_[node].size(), count) << "node " << node;
      ASSERT_TRUE(winners_[node] == winners_.back()) << "node " << node;
    }
    for (std::uint64_t index = 0; index < count; ++index) {
      const Winner& winner = winners_.back()[index];
      const WaitedOn& saved = records[index].waited_on.value();
      ASSERT_TRUE(winner.known);
      ASSERT_EQ(
          std::tuple(winner.node, winner.op_id, winner.precondition, winner.ready_ns),
          std::tuple(raw(saved.node), raw(saved.op_id), raw(saved.precondition), saved.ready_ns));
      ASSERT_EQ(winner.ready_last.at(0), raw(records[index].ready_last));
      ASSERT_TRUE(winner.more_ties || winner.ready_last.size() == records[index].ties.size() + 1);
    }
  }

  // What the program's own threads do, as they cannot block here.
  void pass(Nanos length_ns) { simulation_.run_until(simulation_.now() + length_ns); }
  void poll(const std::vector<Event>& events) {
    while (std::ranges::count_if(events, &Event::triggered) < std::ssize(events)) pass(5 * kMicro);
  }
  std::vector<Barrier> start_all() {
    std::vector<Barrier> barriers;
    std::vector<Event> started;
    for (Runtime& runtime : runtimes_) barriers.push_back(runtime.barrier("step"));
    for (Runtime& runtime : runtimes_) started.push_back(runtime.start());
    poll(started);
    return barriers;
  }

  Ledger ledger_;
  sim::Simulation simulation_;
  std::deque<Runtime> runtimes_;
  std::array<std::vector<Winner>, kNodes> winners_;
  sim::Random random_{GetParam()};
  BarrierOptions options_{.members = {{0, kMembers - 1}}};
};

}  // namespace lastin::oracle
