#include "arrival/latest_arrival.h"

#include "arrival/tie_overflow.h"
#include "support/fake_post.h"
#include "support/property.h"

namespace lastin {
namespace {

std::vector<Candidate> draw_candidates() {
  const Nanos spread_ns = up_to(100'000);
  const Nanos doubt_ns = up_to(100'000);
  std::vector<Candidate> all;
  for (std::uint32_t node = between<std::uint32_t>(1, 80); node > 0; --node) {
    const LocalTime ready{between(0, spread_ns)};
    all.push_back({{NodeId{static_cast<std::uint32_t>(all.size())}, OpId{node}},
                   {ready, {ready - up_to(doubt_ns), ready + up_to(doubt_ns)}}});
  }
  return all;
}

// Those that no other is surely later than, by more than a tie.
NodeSet brute_force(const std::vector<Candidate>& all, Nanos tie_ns) {
  NodeSet nodes;
  for (const Candidate& one : all) {
    if (std::ranges::none_of(all, [&](const Candidate& other) {
          return other.ready.bounds.earliest - one.ready.bounds.latest > tie_ns;
        })) {
      nodes.add(one.arrival.node);
    }
  }
  return nodes;
}

// Each node compares its own arrival with its children's standings, as they come off the
// wire.
struct Result {
  Standings standings;
  NodeSet tie_overflow;
};
Result latest_arrival_at(NodeId node, const Tree& tree, const std::vector<Candidate>& all,
                         Nanos tie_ns) {
  LatestArrival latest_arrival;
  latest_arrival.add(all[raw(node)]);
  std::map<NodeId, NodeSet> announced;
  for (const NodeId child : tree.children(node)) {
    Result below = latest_arrival_at(child, tree, all, tie_ns);
    ByteWriter out;
    below.standings.encode({77}, out);
    ByteReader in(out.view());
    below.standings.decode({77}, Bracket::of_one_clock(), in);
    latest_arrival.add(child, below.standings);
    if (below.standings.tie_overflow) announced[child] = below.tie_overflow;
  }
  Result result;
  TieOverflowParts parts;
  latest_arrival.finish(tie_ns, result.standings, parts);

  // Children's names may come before the search for the latest has finished, or after.
  TieOverflows tie_overflows;
  std::vector<std::optional<NodeSet>> answers;
  const auto early = between<std::size_t>(0, announced.size());
  for (const auto& [child, nodes] : announced) {
    if (answers.size() == early) answers.push_back(tie_overflows.expect({}, parts));
    answers.push_back(tie_overflows.add({}, child, nodes));
  }
  if (answers.size() == early) answers.push_back(tie_overflows.expect({}, parts));
  RC_ASSERT(answers.back().has_value() == result.standings.tie_overflow.has_value());
  result.tie_overflow = answers.back().value_or(NodeSet());
  answers.pop_back();
  for (const auto& answer : answers) RC_ASSERT(!answer);
  return result;
}

// Checks the leader and the runner-up, and returns everybody who was kept.
NodeSet kept_of(const Result& result, const std::vector<Candidate>& all) {
  const Standings& standings = result.standings;
  RC_ASSERT(standings.listed.size() <= Standings::kMaxListed);
  NodeSet kept = result.tie_overflow;
  for (const Candidate& one : standings.listed) kept.add(one.arrival.node);
  RC_ASSERT(kept.size() == result.tie_overflow.size() + standings.listed.size());
  const auto estimate = [](const Candidate& one) { return one.ready.estimate; };
  RC_ASSERT(standings.listed[0].arrival == std::ranges::max_element(all, {}, estimate)->arrival);
  std::optional<LocalTime> runner_up;
  for (const Candidate& one : all) {
    if (!kept.contains(one.arrival.node)) runner_up = std::max(runner_up, {estimate(one)});
  }
  RC_ASSERT(standings.runner_up == runner_up);
  return kept;
}

RC_GTEST_PROP(LatestArrival, OnOneNodeKeepsExactlyThoseWhoMayBeLast, ()) {
  const std::vector<Candidate> all = draw_candidates();
  const Nanos tie_ns = up_to(100'000);
  const Result result = latest_arrival_at({}, tree_of(all.size(), all.size()), all, tie_ns);
  RC_ASSERT(kept_of(result, all).to_string() == brute_force(all, tie_ns).to_string());
}

// A tie overflow stays or goes as a whole, so a tree may keep more, but only where there was a tie
// overflow.
RC_GTEST_PROP(LatestArrival, UpATreeLosesNobodyWhoMayBeLast, ()) {
  const std::vector<Candidate> all = draw_candidates();
  const Nanos tie_ns = up_to(100'000);
  const Result result =
      latest_arrival_at({}, tree_of(all.size(), between<std::uint32_t>(1, 8)), all, tie_ns);
  const NodeSet kept = kept_of(result, all);
  NodeSet expected = brute_force(all, tie_ns);
  expected.add(result.tie_overflow);
  RC_ASSERT(kept.to_string() == expected.to_string());
}

}  // namespace
}  // namespace lastin
