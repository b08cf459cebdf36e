#include "query/live/wait_graph.h"

#include <algorithm>
#include <utility>

namespace lastin::query {
namespace {

// The first vertices are the ranks. Each further one stands between many ranks and all that they
// wait for, so that a collective has as many edges as members.
class WaitGraph {
 public:
  using Vertices = std::vector<std::uint32_t>;

  explicit WaitGraph(std::uint32_t ranks) : awaits_(ranks), awaited_by_(ranks) {}

  // A wait that a rank which goes on may end, or has yet to join, is for no other.
  void add(const JobStall::Wait& wait, const NodeSet& waiters, const NodeSet& going_on) {
    if (wait.among.empty()) {
      for (const NodeId rank : waiters.nodes())
        join(raw(rank), static_cast<std::uint32_t>(raw(rank) + wait.key));
      return;
    }
    NodeSet awaited =
        wait.kind == JobStall::Wait::Kind::any ? wait.among : wait.among.without(waiters);
    if (awaited.empty()) return;
    if (const NodeSet still = awaited.without(going_on); still != awaited)
      awaited = awaited.without(still);
    const auto between = static_cast<std::uint32_t>(awaits_.size());
    awaits_.emplace_back();
    awaited_by_.emplace_back();
    for (const NodeId rank : waiters.nodes()) join(raw(rank), between);
    for (const NodeId rank : awaited.nodes()) join(between, raw(rank));
  }

  [[nodiscard]] bool waits(NodeId rank) const { return !awaits_[raw(rank)].empty(); }
  [[nodiscard]] bool is_awaited(NodeId rank) const { return !awaited_by_[raw(rank)].empty(); }

  // The strongly connected components that no edge leaves. Of searches against the edges, the last
  // begins in one. So does the last of those whose start does not lead to one that is known.
  [[nodiscard]] std::vector<Vertices> sinks() const {
    std::vector<bool> seen(awaits_.size());
    Vertices starts;
    for (std::uint32_t vertex = 0; vertex < awaits_.size(); ++vertex) {
      if (!search(awaited_by_, vertex, seen).empty()) starts.push_back(vertex);
    }
    std::ranges::reverse(starts);
    std::vector<bool> leads_to_sink(awaits_.size());
    std::vector<bool> in_sink(awaits_.size());
    std::vector<Vertices> sinks;
    for (const std::uint32_t start : starts) {
      if (!search(awaited_by_, start, leads_to_sink).empty())
        sinks.push_back(search(awaits_, start, in_sink));
    }
    return sinks;
  }

 private:
  // Returns those that it is the first to see.
  static Vertices search(const std::vector<Vertices>& edges, std::uint32_t start,
                         std::vector<bool>& seen) {
    if (seen[start]) return {};
    seen[start] = true;
    Vertices found{start};
    for (std::size_t next = 0; next < found.size(); ++next) {
      for (const std::uint32_t vertex : edges[found[next]]) {
        if (!seen[vertex]) found.push_back(vertex);
        seen[vertex] = true;
      }
    }
    return found;
  }
  void join(std::uint32_t waiter, std::uint32_t awaited) {
    awaits_[waiter].push_back(awaited);
    awaited_by_[awaited].push_back(waiter);
  }

  std::vector<Vertices> awaits_;
  std::vector<Vertices> awaited_by_;
};

NodeSet ranks_among(WaitGraph::Vertices vertices, std::uint32_t ranks) {
  std::ranges::sort(vertices);
  NodeSet set;
  for (const std::uint32_t vertex : vertices) {
    if (vertex < ranks) set.add(NodeId{vertex});
  }
  return set;
}

// What they last polled for may have been sent since. If all others are still, those wait for them.
NodeSet ranks_due_to_poll(const JobStall& stall) {
  NodeSet due;
  for (const auto& [wait, waiters] : stall.waits) {
    if (wait.kind == JobStall::Wait::Kind::any && wait.key != 0 && wait.key <= stall.since_ns)
      due.add(waiters);
  }
  return due;
}

// Empty for a call that may stand for any collective. Ranks may mix a call's variants.
std::string collective_at(const JobStall::Place& place) {
  if (place.stack.empty()) return "";
  std::string call = place.stack.front().function;
  if (!call.starts_with("MPI_") || call.starts_with("MPI_Wait")) return "";
  if (call.ends_with("_c")) call.resize(call.size() - 2);
  if (const std::size_t at = call.find("_at_all"); at != call.npos) call.erase(at, 3);
  return call;
}

// Ranks that are equally far on a communicator have met only if they are in the same call. For each
// call, this gives its ranks, and those that are in another.
std::vector<std::pair<NodeSet, NodeSet>> unlike_calls(const JobStall& stall, const NodeSet& ranks) {
  std::map<std::string, NodeSet> by_call;
  NodeSet known;
  for (const auto& [place, there] : stall.places) {
    const NodeSet inside = there.without(there.without(ranks));
    const std::string call = collective_at(place);
    if (place.doing != JobStall::Doing::in_call || inside.empty() || call.empty()) continue;
    by_call[call].add(inside);
    known.add(inside);
  }
  std::vector<std::pair<NodeSet, NodeSet>> parts;
  for (const auto& [call, inside] : by_call) {
    if (inside != known) parts.emplace_back(inside, known.without(inside));
  }
  return parts;
}

}  // namespace

WaitEnds follow_waits(const JobStall& stall, std::uint32_t ranks) {
  WaitEnds ends{.holders = stall.ranks(JobStall::Doing::stopped), .still = stall.ranks()};
  ends.unheard = NodeSet::of_range(NodeId{0}, NodeId{ranks - 1}).without(ends.still);
  if (stall.partial) ends.going_on = ends.unheard.without(stall.silent);
  const bool any_stopped = !ends.holders.empty();
  WaitGraph graph(ranks);
  NodeSet unsure;
  const NodeSet due_to_poll = ends.unheard.empty() ? ranks_due_to_poll(stall) : NodeSet();
  const NodeSet dead = stall.ranks(JobStall::Doing::dead);
  // A dead rank waits only if it was ended for another's death.
  NodeSet first_dead = dead;
  for (const auto& [wait, all] : stall.waits) first_dead = first_dead.without(all);
  const NodeSet victims = dead.without(first_dead);
  if (!victims.empty() && !first_dead.empty())
    graph.add({JobStall::Wait::Kind::any, 0, first_dead}, victims, {});
  for (const auto& [wait, with_dead] : stall.waits) {
    const NodeSet all = with_dead.without(dead);
    const NodeSet waiters =
        wait.kind == JobStall::Wait::Kind::collective ? all : all.without(due_to_poll);
    if (waiters.empty()) continue;
    graph.add(wait, waiters, ends.going_on);
    if (wait.kind == JobStall::Wait::Kind::collective) {
      for (const auto& [inside, others] : unlike_calls(stall, waiters))
        graph.add({wait.kind, wait.key, others}, inside, {});
    }
    if (wait.kind >= JobStall::Wait::Kind::maybe_peer) unsure.add(waiters);
  }
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    if (graph.waits(NodeId{rank})) ends.waiting.add(NodeId{rank});
  }
  const bool all_wait = ends.waiting.size() == ranks;
  bool any_cycle = false;
  bool ends_in_silence = false;
  for (const WaitGraph::Vertices& sink : graph.sinks()) {
    const NodeSet members = ranks_among(sink, ranks);
    const NodeId first{members.ranges().front().first};
    any_cycle |= graph.waits(first);
    if (!graph.waits(first)) {
      if (graph.is_awaited(first) && !ends.unheard.contains(first) && !victims.contains(first))
        ends.holders.add(first);
      ends_in_silence |=
          graph.is_awaited(first) && ends.unheard.contains(first) && stall.silent.contains(first);
    } else if (all_wait || members.without(unsure) == members) {
      // Otherwise a request that is too old to be known may lead to a rank that does not wait.
      ends.cycle.add(members);
    }
  }
  // The waits of ranks that are silent themselves are those of an earlier look.
  ends_in_silence &= !ends.waiting.without(stall.silent).empty();
  ends.stuck = any_cycle || !ends.holders.empty() || ends_in_silence;
  const bool all_live = ends.holders.without(dead) == ends.holders;
  ends.may_be_idle = !ends.going_on.empty() && !any_cycle && !any_stopped && all_live;
  return ends;
}

}  // namespace lastin::query
