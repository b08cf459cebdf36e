#include "arrival/combiner.h"

#include "arrival/missing_arrivals.h"
#include "arrival/relay.h"
#include "support/fake_post.h"
#include "support/property.h"

namespace lastin {
namespace {

constexpr BarrierId kBarrier{9};
constexpr Generation kFirst{std::uint64_t{1} << 40};

class Lenient final : public Judge {
  void held(Nanos /*duration_ns*/, Stalls& /*stalls*/) override {}
  void carried(const Envelope& /*envelope*/, Nanos /*duration_ns*/, Stalls& /*stalls*/) override {}
};

// A whole barrier's way up. Each arrival and each delivery takes a microsecond.
class Members final : Combiner::Listener {
 public:
  struct Completion {
    double value;
    NodeId waited_on;
    NodeId ready_last;
  };

  Members(std::uint32_t nodes, std::uint32_t fan_in, std::uint32_t arrivals)
      : tree(tree_of(nodes, fan_in)) {
    // The reduction depends on its order, so that a change of order shows.
    const BarrierShape shape{kBarrier, &tree, kFirst,
                             arrivals, 1,     [](double a, double b) { return 1.5 * a + b; }};
    for (std::uint32_t node = 0; node < nodes; ++node) {
      Post& post = posts_.emplace_back(NodeId{node}, sorting);
      combiners.emplace_back(shape, 0, post, &judge_, listener());
      missing.emplace_back(
          kBarrier, tree.parent(NodeId{node}), [this](NodeId below) { return tree.subtree(below); },
          post);
    }
  }

  bool arrive(NodeId node, Generation generation) {
    sorting.now = sorting.now + kMicro;
    return combiners[raw(node)].arrive(
        generation, {.values = {{raw(node) + 0.25}, 1}, .op = OpId{1}, .ready = sorting.now});
  }
  Sorting::Letter deliver(std::size_t index) {
    sorting.now = sorting.now + kMicro;
    Sorting::Letter letter = sorting.take(index);
    ByteReader in = letter.body();
    RC_ASSERT(in.fixed<BarrierId>() == kBarrier);
    if (letter.type() == MessageType::waiting) {
      missing[raw(letter.to)].on_report(letter.from, in);
    } else {
      combiners[raw(letter.to)].on_arrive(sorting.envelope(letter), in);
    }
    return letter;
  }

  Tree tree;
  Sorting sorting;
  std::deque<Combiner> combiners;
  std::deque<MissingArrivals> missing;
  std::vector<Completion> completions;

 private:
  Listener& listener() { return *this; }
  void on_complete(Generation generation, const Values& values, Attribution* attribution,
                   LocalTime /*now*/) override {
    RC_ASSERT(generation == kFirst + completions.size());
    completions.push_back({values.numbers[0], attribution->waited_on.arrival.node,
                           attribution->standings.listed.front().arrival.node});
  }
  void on_tie_overflow(Generation /*generation*/, const NodeSet& /*nodes*/) override {
    RC_FAIL("a tie");
  }

  Lenient judge_;
  std::deque<FakePost> posts_;
};

RC_GTEST_PROP(Combiner, NamesTheLastInAnyOrderOfArrivalsAndMessages, ()) {
  const auto nodes = between<std::uint32_t>(1, 20);
  const auto arrivals = between<std::uint32_t>(1, 3);
  constexpr std::size_t kGenerations = 4;
  Members members(nodes, between<std::uint32_t>(1, 5), arrivals);
  std::vector<std::pair<NodeId, std::size_t>> due;
  for (std::uint32_t i = 0; i < nodes * arrivals * kGenerations; ++i) {
    due.emplace_back(NodeId{i % nodes}, i / nodes % kGenerations);
  }

  std::array<NodeId, kGenerations> ready_last{};
  std::array<std::map<NodeId, NodeId>, kGenerations> latest_part;  // What each node had last.
  const auto& letters = members.sorting.letters;
  while (!due.empty() || !letters.empty()) {
    const auto pick = between<std::size_t>(0, due.size() + letters.size() - 1);
    if (pick < due.size()) {
      const auto [node, index] = due[pick];
      due.erase(due.begin() + static_cast<std::ptrdiff_t>(pick));
      RC_ASSERT(members.arrive(node, kFirst + index));
      ready_last[index] = latest_part[index][node] = node;
    } else {
      const Sorting::Letter letter = members.deliver(pick - due.size());
      ByteReader in = letter.body();
      in.fixed<BarrierId>();
      auto& parts = latest_part[in.id<Generation>() - kFirst];
      parts[letter.to] = parts[letter.from];
    }
  }
  RC_ASSERT(members.completions.size() == kGenerations);
  for (std::size_t i = 0; i < kGenerations; ++i) {
    RC_ASSERT(members.completions[i].ready_last == ready_last[i]);
    RC_ASSERT(members.completions[i].waited_on == latest_part[i][NodeId{0}]);
    RC_ASSERT(members.completions[i].value == members.completions[0].value);
  }
  RC_ASSERT(!members.arrive(NodeId{nodes - 1}, kFirst));
}

TEST(Combiner, RefusesAChildsArrivalTwice) {
  Members members(2, 2, 1);
  members.arrive(NodeId{1}, kFirst);
  members.sorting.letters.push_back(members.sorting.letters.front());
  members.deliver(0);
  EXPECT_THROW(members.deliver(0), Malformed);
}

RC_GTEST_PROP(MissingArrivals, FindExactlyWhoHasNotArrived, ()) {
  const auto nodes = between<std::uint32_t>(1, 30);
  Members members(nodes, between<std::uint32_t>(1, 5), 1);
  std::vector<NodeId> missing = members.tree.members().nodes();
  NodeSet reported;
  while (!missing.empty()) {
    for (std::uint32_t node = nodes; node-- > 0;) {
      while (!members.sorting.letters.empty()) members.deliver(0);
      std::vector<NodeId> awaited = members.combiners[node].missing(kFirst);
      NodeSet own;
      if (std::erase(awaited, NodeId{node}) > 0) own.add(NodeId{node});
      reported = members.missing[node].review(kFirst, own, awaited, {}).value_or(reported);
    }
    RC_ASSERT(reported.nodes() == missing);
    const NodeId next = *rc::gen::elementOf(missing);
    members.arrive(next, kFirst);
    std::erase(missing, next);
  }
}

RC_GTEST_PROP(Relay, KeepsRecentOutcomesAndTellsALateListener, ()) {
  const auto kept = between<std::size_t>(1, 200);
  const auto triggers = between<std::uint64_t>(1, 500);
  Sorting sorting;
  FakePost post(NodeId{0}, sorting);
  Relay relay(kBarrier, kept, post, nullptr);
  for (std::uint64_t i = 0; i < triggers; ++i) {
    ByteWriter outcome;
    BarrierOutcome::encode({{static_cast<double>(i)}, 1}, nullptr, outcome);
    relay.pass_on({kFirst + i, outcome.view()});
  }
  relay.add_listener(NodeId{1});
  relay.add_listener(NodeId{1});
  RC_ASSERT(sorting.letters.size() <= kept + 128);
  Relay listener(kBarrier, kept, post, nullptr);
  for (const Sorting::Letter& letter : sorting.letters) {
    ByteReader in = letter.body();
    in.fixed<BarrierId>();
    listener.pass_on(listener.decode(sorting.envelope(letter), in));
  }
  for (const Relay* one : {&relay, &listener}) {
    RC_ASSERT(!one->outcome(kFirst + triggers));
    for (std::uint64_t i = 0; i < triggers; ++i) {
      const std::optional<BarrierOutcome> outcome = one->outcome(kFirst + i);
      RC_ASSERT(
          (outcome ? outcome->values.numbers[0] == static_cast<double>(i) : i + kept < triggers));
    }
  }
}

}  // namespace
}  // namespace lastin
