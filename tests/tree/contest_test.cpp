#include "tree/contest.h"

#include "support/fake_post.h"
#include "support/property.h"
#include "tree/crowds.h"

namespace lastin {
namespace {

std::vector<Contender> draw_contenders() {
  const Nanos spread_ns = up_to(100'000);
  const Nanos doubt_ns = up_to(100'000);
  std::vector<Contender> all;
  for (std::uint32_t node = between<std::uint32_t>(1, 80); node > 0; --node) {
    const LocalTime ready{between(0, spread_ns)};
    all.push_back({{NodeId{static_cast<std::uint32_t>(all.size())}, OpId{node}},
                   {ready, {ready - up_to(doubt_ns), ready + up_to(doubt_ns)}}});
  }
  return all;
}

// Those that no other is surely later than, by more than a tie.
NodeSet brute_force(const std::vector<Contender>& all, Nanos tie_ns) {
  NodeSet nodes;
  for (const Contender& one : all) {
    if (std::ranges::none_of(all, [&](const Contender& other) {
          return other.ready.bounds.earliest - one.ready.bounds.latest > tie_ns;
        })) {
      nodes.add(one.arrival.node);
    }
  }
  return nodes;
}

// Each node contests its own arrival with its children's standings, as they come off the wire.
struct Result {
  Standings standings;
  NodeSet crowd;
};
Result contest_at(NodeId node, const Tree& tree, const std::vector<Contender>& all, Nanos tie_ns) {
  Contest contest;
  contest.add(all[raw(node)]);
  std::map<NodeId, NodeSet> announced;
  for (const NodeId child : tree.children(node)) {
    Result below = contest_at(child, tree, all, tie_ns);
    ByteWriter out;
    below.standings.encode({77}, out);
    ByteReader in(out.view());
    below.standings.decode({77}, Bracket::of_one_clock(), in);
    contest.add(child, below.standings);
    if (below.standings.crowd) announced[child] = below.crowd;
  }
  Result result;
  CrowdParts parts;
  contest.finish(tie_ns, result.standings, parts);

  // Children's names may come before the contest has finished, or after.
  Crowds crowds;
  std::vector<std::optional<NodeSet>> answers;
  const auto early = between<std::size_t>(0, announced.size());
  for (const auto& [child, nodes] : announced) {
    if (answers.size() == early) answers.push_back(crowds.expect({}, parts));
    answers.push_back(crowds.add({}, child, nodes));
  }
  if (answers.size() == early) answers.push_back(crowds.expect({}, parts));
  RC_ASSERT(answers.back().has_value() == result.standings.crowd.has_value());
  result.crowd = answers.back().value_or(NodeSet());
  answers.pop_back();
  for (const auto& answer : answers) RC_ASSERT(!answer);
  return result;
}

// Checks the leader and the runner-up, and returns everybody who was kept.
NodeSet kept_of(const Result& result, const std::vector<Contender>& all) {
  const Standings& standings = result.standings;
  RC_ASSERT(standings.listed.size() <= Standings::kMaxListed);
  NodeSet kept = result.crowd;
  for (const Contender& one : standings.listed) kept.add(one.arrival.node);
  RC_ASSERT(kept.size() == result.crowd.size() + standings.listed.size());
  const auto estimate = [](const Contender& one) { return one.ready.estimate; };
  RC_ASSERT(standings.listed[0].arrival == std::ranges::max_element(all, {}, estimate)->arrival);
  std::optional<LocalTime> runner_up;
  for (const Contender& one : all) {
    if (!kept.contains(one.arrival.node)) runner_up = std::max(runner_up, {estimate(one)});
  }
  RC_ASSERT(standings.runner_up == runner_up);
  return kept;
}

RC_GTEST_PROP(Contest, OnOneNodeKeepsExactlyThoseWhoMayBeLast, ()) {
  const std::vector<Contender> all = draw_contenders();
  const Nanos tie_ns = up_to(100'000);
  const Result result = contest_at({}, tree_of(all.size(), all.size()), all, tie_ns);
  RC_ASSERT(kept_of(result, all).to_string() == brute_force(all, tie_ns).to_string());
}

// A crowd stays or goes as a whole, so a tree may keep more, but only where there was a crowd.
RC_GTEST_PROP(Contest, UpATreeLosesNobodyWhoMayBeLast, ()) {
  const std::vector<Contender> all = draw_contenders();
  const Nanos tie_ns = up_to(100'000);
  const Result result =
      contest_at({}, tree_of(all.size(), between<std::uint32_t>(1, 8)), all, tie_ns);
  const NodeSet kept = kept_of(result, all);
  NodeSet expected = brute_force(all, tie_ns);
  expected.add(result.crowd);
  RC_ASSERT(kept.to_string() == expected.to_string());
}

}  // namespace
}  // namespace lastin
