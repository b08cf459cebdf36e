#include "steps/components.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <regex>
#include <set>

namespace lastin {
namespace {

// A communicator with fewer generations is taken to serve the set-up.
constexpr std::uint64_t kFewestLoopGenerations = 8;

using BarrierFacts = ComponentFacts::Barrier;

struct RankGroup {
  NodeSet ranks;
  WorkByOp work_ns;

  void add(const RankGroup& other) {
    ranks.add(other.ranks);
    for (const auto& [op, time_ns] : other.work_ns) work_ns[op] += time_ns;
  }
  [[nodiscard]] bool mostly_runs_ops_of(const RankGroup& other) const {
    double balance_ns = 0;
    for (const auto& [op, time_ns] : work_ns)
      balance_ns += other.work_ns.contains(op) ? time_ns : -time_ns;
    return balance_ns > 0;
  }
  // One way is enough, since a rank that also writes the output has work of its own.
  [[nodiscard]] bool has_code_of(const RankGroup& other) const {
    return mostly_runs_ops_of(other) || other.mostly_runs_ops_of(*this);
  }
};

NodeSet common_ranks(const NodeSet& one, const NodeSet& other) {
  return one.without(one.without(other));
}

// Divides the ranks of one program.
class RankGrouping {
 public:
  RankGrouping(const ComponentFacts& facts, const NodeSet& ranks) : left_(ranks) {
    std::vector<NodeSet> loops;
    std::set<NodeSet> seen;
    NodeSet alone;  // In a loop on a communicator of their own.
    for (const BarrierFacts& barrier : facts.barriers) {
      const NodeSet members = common_ranks(barrier.members, ranks);
      if (barrier.generations < kFewestLoopGenerations) continue;
      if (barrier.members.size() == 1) alone.add(members);
      if (members.size() > 1 && seen.insert(members).second) loops.push_back(members);
    }
    // The one of all ranks may be a coupler's, however busy it is.
    std::stable_partition(loops.begin(), loops.end(),
                          [&](const NodeSet& members) { return members != ranks; });
    if (loops.empty()) loops.push_back(ranks);
    if (loops.front() != ranks) work_ = facts.read_work();
    work_.resize(facts.programs.size());
    for (const NodeSet& members : loops) add_loop(members);
    for (const NodeId rank : left_.nodes())
      join_by_code(take(rank), alone.contains(rank) ? NodeSet() : ranks);
  }

  [[nodiscard]] const std::vector<RankGroup>& groups() const { return groups_; }

 private:
  RankGroup take(NodeId rank) {
    RankGroup single{NodeSet::of_range(rank, rank), std::move(work_[raw(rank)])};
    left_ = left_.without(single.ranks);
    return single;
  }

  void join_by_code(RankGroup group, const NodeSet& among) {
    const auto like = std::ranges::find_if(groups_, [&](const RankGroup& other) {
      return !common_ranks(other.ranks, among).empty() && group.has_code_of(other);
    });
    like != groups_.end() ? like->add(group) : groups_.push_back(std::move(group));
  }

  void add_loop(const NodeSet& members) {
    const auto met = std::stable_partition(groups_.begin(), groups_.end(), [&](const auto& group) {
      return common_ranks(group.ranks, members).empty();
    });
    std::vector<RankGroup> parts(std::make_move_iterator(met),
                                 std::make_move_iterator(groups_.end()));
    groups_.erase(met, groups_.end());
    if (parts.empty()) {
      RankGroup& group = groups_.emplace_back();
      for (const NodeId rank : members.nodes()) group.add(take(rank));
      return;
    }
    for (const NodeId rank : common_ranks(members, left_).nodes()) parts.push_back(take(rank));
    for (RankGroup& part : parts) join_by_code(std::move(part), members);
  }

  std::vector<WorkByOp> work_;
  NodeSet left_;  // In no group yet.
  std::vector<RankGroup> groups_;
};

// The file's name, or where programs share that the innermost folder that tells them apart, as in
// ocean/build/model.
std::string program_name(const std::string& path, const std::map<std::string, NodeSet>& programs) {
  std::vector<std::filesystem::path> others;
  for (const auto& [other, ranks] : programs) {
    if (other != path) others.emplace_back(other);
  }
  for (std::filesystem::path own = path; own.has_filename(); own = own.parent_path()) {
    std::erase_if(others, [&](const auto& other) { return other.filename() != own.filename(); });
    if (others.empty()) return own.filename();
    for (std::filesystem::path& other : others) other = other.parent_path();
  }
  return path;
}

// From MPI_Comm_set_name, and not made up by the agent.
bool is_given_name(const std::string& barrier) {
  static const std::regex made(
      R"(world(\..*)?|inter\d+\.rank.*|.*\.(?!rank)[a-z]+\d+(\.rank\d+)?)");
  return !std::regex_match(barrier, made);
}

}  // namespace

std::vector<Component> find_components(const ComponentFacts& facts) {
  ComponentFacts sorted = facts;
  std::ranges::stable_sort(sorted.barriers, std::greater(), [](const BarrierFacts& barrier) {
    return std::pair(barrier.generations, barrier.members.size());
  });
  std::map<std::string, NodeSet> programs;
  for (std::uint32_t rank = 0; rank < facts.programs.size(); ++rank)
    programs[facts.programs[rank]].add(NodeId{rank});

  std::vector<BarrierFacts> widest_first = sorted.barriers;
  std::ranges::stable_sort(widest_first, std::greater(), [](const BarrierFacts& barrier) {
    return barrier.generations < kFewestLoopGenerations ? 0 : barrier.members.size();
  });

  std::vector<std::pair<std::uint64_t, Component>> found;  // With its most generations.
  std::multiset<std::string> names;
  for (const auto& [path, ranks] : programs) {
    const RankGrouping grouping(sorted, ranks);
    for (const RankGroup& group : grouping.groups()) {
      auto& [generations, component] = found.emplace_back();
      component = {group.ranks == ranks ? program_name(path, programs) : "", group.ranks};
      for (const BarrierFacts& barrier : widest_first) {
        if (!barrier.members.without(group.ranks).empty()) continue;
        generations = std::max(generations, barrier.generations);
        component.barriers.push_back(barrier.name);
        if (component.name.empty() && barrier.members == group.ranks && is_given_name(barrier.name))
          component.name = barrier.name;
      }
      names.insert(component.name);
    }
  }
  std::ranges::stable_sort(found, std::greater(), [](const auto& one) {
    return std::tuple(one.first, one.second.ranks.size(), one.second.name);
  });
  std::vector<Component> components;
  for (auto& [generations, component] : found) {
    component.named_by_ranks = component.name.empty() || names.count(component.name) > 1;
    if (component.named_by_ranks) {
      const NodeSet::Range first = component.ranks.ranges().front();
      component.name = (component.ranks.size() == 1 ? "rank" : "ranks") +
                       NodeSet::of_range(NodeId{first.first}, NodeId{first.last}).to_string() +
                       (component.ranks.ranges().size() > 1 ? "+" : "");
    }
    components.push_back(std::move(component));
  }
  return components;
}

}  // namespace lastin
