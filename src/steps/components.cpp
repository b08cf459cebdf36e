#include "steps/components.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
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
  const BarrierFacts* loop = nullptr;  // The first that it was found in.

  void add(const RankGroup& other) {
    ranks.add(other.ranks);
    work_ns.resize(std::max(work_ns.size(), other.work_ns.size()));
    std::ranges::transform(other.work_ns, work_ns, work_ns.begin(), std::plus());
  }
};

bool mostly_in_ops_of(const WorkByOp& work_ns, const WorkByOp& other_ns) {
  double balance_ns = 0;
  for (std::size_t op = 0; op < work_ns.size(); ++op)
    balance_ns += op < other_ns.size() && other_ns[op] > 0 ? work_ns[op] : -work_ns[op];
  return balance_ns > 0;
}

// One way is enough, since a rank that also writes the output has work of its own.
bool is_same_code(const WorkByOp& first, const WorkByOp& second) {
  return mostly_in_ops_of(first, second) || mostly_in_ops_of(second, first);
}

NodeSet common_ranks(const NodeSet& one, const NodeSet& other) {
  return one.without(one.without(other));
}

// From MPI_Comm_set_name, and not made up by the agent.
bool is_given_name(const std::string& barrier) {
  static const std::regex made(
      R"(world(\..*)?|inter\d+\.rank.*|.*\.(?!rank)[a-z]+\d+(\.rank\d+)?)");
  return !std::regex_match(barrier, made);
}

// The program has given them different names, and they take different numbers of turns.
bool are_twins(const RankGroup& one, const RankGroup& other) {
  if (one.loop == nullptr || other.loop == nullptr) return false;
  const auto stem = [](const std::string& name) { return name.substr(0, name.rfind(".rank")); };
  const auto [fewer, more] = std::minmax(one.loop->generations, other.loop->generations);
  return 4 * more >= 5 * fewer && stem(one.loop->name) != stem(other.loop->name) &&
         one.loop->members == one.ranks && other.loop->members == other.ranks &&
         is_given_name(one.loop->name) && is_given_name(other.loop->name);
}

// Divides the ranks of one program.
class RankGrouping {
 public:
  // `activity` is read when a program first needs it.
  RankGrouping(const ComponentFacts& facts, const NodeSet& ranks, RankActivity& activity)
      : facts_(facts), activity_(activity), left_(ranks) {
    std::vector<Loop> loops;
    NodeSet alone;  // In a loop on a communicator of their own.
    for (const BarrierFacts& barrier : facts.barriers) {
      const NodeSet members = common_ranks(barrier.members, ranks);
      if (barrier.generations < kFewestLoopGenerations) continue;
      if (barrier.members.size() == 1) alone.add(members);
      if (members.size() > 1) loops.push_back({&barrier, members});
    }
    if (std::ranges::all_of(loops, [&](const Loop& loop) { return loop.members == ranks; })) {
      groups_.push_back({ranks});
      return;
    }
    if (activity.work.empty()) activity = facts.read_activity();
    // These may be a coupler's, however busy they are.
    std::stable_partition(loops.begin(), loops.end(),
                          [&](const Loop& loop) { return has_one_code(loop.members); });
    std::stable_partition(loops.begin(), loops.end(),
                          [&](const Loop& loop) { return loop.members != ranks; });
    for (const Loop& loop : loops) {
      if (!served_set_up(loop)) add_loop(loop);
    }
    // A model's rows, or its hosts, may be held together by nothing but halos.
    for (const Loop& loop : loops) {
      NodeSet linked = common_ranks(neighbours_of(loop), ranks);
      if (linked.empty()) continue;
      linked.add(loop.members);
      add_loop({loop.barrier, linked, true});
    }
    for (const NodeId rank : left_.nodes())
      join_by_code(take(rank), alone.contains(rank) ? NodeSet() : ranks);
  }

  [[nodiscard]] const std::vector<RankGroup>& groups() const { return groups_; }

 private:
  struct Loop {
    const BarrierFacts* barrier;
    NodeSet members;  // Those that run the program.
    bool by_halos = false;
  };

  [[nodiscard]] bool has_one_code(const NodeSet& members) const {
    const WorkByOp& first = activity_.work[members.ranges().front().first];
    return std::ranges::all_of(members.ranges(), [&](NodeSet::Range range) {
      return is_same_code(first, activity_.work[range.last]);
    });
  }

  // The other ranks that it keeps waiting for, or exchanges messages with in the midst of its
  // turns.
  [[nodiscard]] NodeSet neighbours_of(const Loop& loop) const {
    const auto awaited = activity_.awaited.find(loop.barrier->name);
    NodeSet found = awaited != activity_.awaited.end() ? awaited->second : NodeSet();
    std::optional<std::pair<Nanos, Nanos>> midst;
    for (const auto& [rank, peers, at_ns] : activity_.exchanges) {
      if (!loop.members.contains(rank) || peers.without(loop.members).empty()) continue;
      if (!midst) {
        midst = {facts_.triggered_ns(*loop.barrier, loop.barrier->generations / 4),
                 facts_.triggered_ns(*loop.barrier, 3 * loop.barrier->generations / 4)};
      }
      if (midst->first < at_ns && at_ns < midst->second) found.add(peers);
    }
    return found;
  }

  // An ensemble's members read their input together, and then go their own ways.
  [[nodiscard]] bool served_set_up(const Loop& loop) const {
    const auto part = std::ranges::find_if(groups_, [&](const RankGroup& group) {
      return group.loop != nullptr && !common_ranks(group.ranks, loop.members).empty();
    });
    return part != groups_.end() && !loop.members.without(part->ranks).empty() &&
           activity_.awaited.contains(part->loop->name) &&
           facts_.triggered_ns(*loop.barrier, loop.barrier->generations - kFewestLoopGenerations) <
               facts_.triggered_ns(*part->loop, part->loop->generations / kFewestLoopGenerations);
  }

  RankGroup take(NodeId rank) {
    RankGroup single{NodeSet::of_range(rank, rank), std::move(activity_.work[raw(rank)])};
    left_ = left_.without(single.ranks);
    return single;
  }

  void join_by_code(RankGroup group, const NodeSet& among, bool by_halos = false) {
    const auto like = std::ranges::find_if(groups_, [&](const RankGroup& other) {
      return !common_ranks(other.ranks, among).empty() &&
             is_same_code(group.work_ns, other.work_ns) && (by_halos || !are_twins(group, other));
    });
    like != groups_.end() ? like->add(group) : groups_.push_back(std::move(group));
  }

  void add_loop(const Loop& loop) {
    const NodeSet& members = loop.members;
    const auto met = std::stable_partition(groups_.begin(), groups_.end(), [&](const auto& group) {
      return common_ranks(group.ranks, members).empty();
    });
    std::vector<RankGroup> parts(std::make_move_iterator(met),
                                 std::make_move_iterator(groups_.end()));
    groups_.erase(met, groups_.end());
    if (parts.empty()) {
      RankGroup& group = groups_.emplace_back(RankGroup{.loop = loop.barrier});
      for (const NodeId rank : members.nodes()) group.add(take(rank));
      return;
    }
    for (const NodeId rank : common_ranks(members, left_).nodes()) parts.push_back(take(rank));
    for (RankGroup& part : parts) join_by_code(std::move(part), members, loop.by_halos);
  }

  const ComponentFacts& facts_;
  RankActivity& activity_;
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
  RankActivity activity;
  for (const auto& [path, ranks] : programs) {
    const RankGrouping grouping(sorted, ranks, activity);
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
