#include "record/routines.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <set>
#include <unordered_set>

#include "base/link_kind.h"

namespace lastin {
namespace {

using TreeSite = CallTree::Site;

constexpr Nanos kEndOfUses = std::numeric_limits<Nanos>::max();

// The pieces as one tree, with each op once.
CallTree joined_pieces(std::span<const CallTree> pieces) {
  CallTreeBuilder all;
  std::unordered_set<std::uint64_t> keys;
  for (const CallTree& piece : pieces) {
    std::vector<std::uint32_t> names{0};
    std::vector<std::uint32_t> frames{0};
    for (const std::string& name : piece.names) names.push_back(all.name(name));
    for (const CallTree::Frame& frame : piece.frames)
      frames.push_back(all.frame({frames.at(frame.caller), names.at(frame.name), frame.place}));
    for (CallTree::Op op : piece.ops) {
      for (TreeSite* site : {&op.from, &op.to, &op.region})
        *site = {frames.at(site->frame), names.at(site->region)};
      if (keys.insert(op.key).second) all.tree.ops.push_back(op);
    }
  }
  return std::move(all.tree);
}

// Works out how many of the frames that lead to an op's end hold all of it.
class OpDepths {
 public:
  using Stack = std::vector<std::uint32_t>;  // Of frames, outermost first.

  explicit OpDepths(const CallTree& tree) : tree_(tree) {
    for (const CallTree::Op& op : tree.ops) {
      const Stack from = stack(op.from.frame);
      const Stack to = stack(op.to.frame);
      const std::size_t depth = parting(from, to);
      if (depth > 0 && !from.empty()) steps_.emplace(from[depth - 1], to[depth - 1]);
      for (std::size_t i = depth; i < from.size(); ++i)
        exits_[{frame(from[i]).name, frame(from[i]).place}].insert(from[i]);
      for (std::size_t i = depth; i < to.size(); ++i) entries_.emplace(frame(to[i]), to[i]);
    }
    // A turn that is found to be a caller's shows that this one has a loop.
    for (std::set<Step> turns = steps_; !turns.empty();) {
      std::set<Step> outer;
      for (const auto& [from, to] : turns) {
        const std::uint32_t caller = frame(from).caller;
        if (caller != 0 && was_called_again(from, to)) outer.emplace(caller, caller);
      }
      steps_.insert(outer.begin(), outer.end());
      turns = std::move(outer);
    }
  }

  [[nodiscard]] const CallTree::Frame& frame(std::uint32_t number) const {
    return tree_.frames[number - 1];
  }
  [[nodiscard]] Stack stack(std::uint32_t innermost) const {
    Stack frames;
    for (; innermost != 0; innermost = frame(innermost).caller) frames.push_back(innermost);
    std::ranges::reverse(frames);
    return frames;
  }
  // Down to the function in which the two part. It is 0 if they have none in common.
  [[nodiscard]] std::size_t parting(const Stack& one, const Stack& other) const {
    const auto [left, right] = std::ranges::mismatch(one, other);
    const bool same_function =
        left != one.end() && right != other.end() && frame(*left).name == frame(*right).name;
    return static_cast<std::size_t>(left - one.begin()) + (same_function ? 1 : 0);
  }

  [[nodiscard]] std::size_t of(const Stack& from, const Stack& to) const {
    std::size_t depth = parting(from, to);
    if (depth == 0) return without_callers(from, to);
    while (depth > 1 && was_called_again(from[depth - 1], to[depth - 1])) --depth;
    return depth;
  }

 private:
  using Step = std::pair<std::uint32_t, std::uint32_t>;  // From frame to frame of one function.

  // From a function's last call to its first, a loop has turned, in it or in any of its callers. It
  // has none of its own if it ran just once through for another caller, as a halo exchange does.
  [[nodiscard]] bool was_called_again(std::uint32_t from, std::uint32_t to) const {
    const auto exits = exits_.find({frame(from).name, frame(from).place});
    if (exits == exits_.end()) return false;
    return std::ranges::any_of(exits->second, [&](std::uint32_t exit) {
      const auto entry = entries_.find({frame(exit).caller, frame(to).name, frame(to).place});
      return entry != entries_.end() && !steps_.contains({exit, entry->second});
    });
  }

  // A thread has begun, or a stack lacks its outer frames.
  [[nodiscard]] std::size_t without_callers(const Stack& from, const Stack& to) const {
    for (std::size_t depth = 1; depth <= to.size(); ++depth) {
      const auto same = [&](std::uint32_t one) {
        return frame(one).name == frame(to[depth - 1]).name;
      };
      if (std::ranges::any_of(from, same)) return depth;
    }
    return std::min<std::size_t>(to.size(), 1);
  }

  const CallTree& tree_;
  std::set<Step> steps_;
  // The frames after which a function returned, by its name and the place,
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::set<std::uint32_t>> exits_;
  std::map<CallTree::Frame, std::uint32_t> entries_;  // and those that were the first in it.
};

struct RegionHome {
  std::size_t depth = std::numeric_limits<std::size_t>::max();  // The frames that hold all of it.
  TreeSite around;
};

// A timer's begin and end are mostly called by a routine of their own, which does not hold it.
std::map<TreeSite, RegionHome> region_homes(const CallTree& tree, const OpDepths& depths) {
  std::map<TreeSite, RegionHome> homes;
  for (const CallTree::Op& op : tree.ops) {
    if (op.to.region != 0) homes[op.to].around = op.region;
    if (op.region.region == 0) continue;
    const OpDepths::Stack to = depths.stack(op.to.frame);
    std::size_t& depth = homes[op.region].depth;
    depth = std::min({depth, depths.parting(depths.stack(op.region.frame), to),
                      depths.of(depths.stack(op.from.frame), to)});
  }
  return homes;
}

}  // namespace

std::string_view routine_in_name(std::string_view op) {
  const auto after = [](std::string_view text, std::string_view mark) {
    const std::size_t at = text.rfind(mark);
    return at == std::string_view::npos ? text : text.substr(at + mark.size());
  };
  // A cause that stands for several ops is named after a routine, or after the longest of them.
  for (const std::string_view note : {" and others (seldom run)", " (seldom run)"}) {
    if (op.ends_with(note)) op.remove_suffix(note.size());
  }
  std::string_view path = op.substr(0, op.find(", from any caller"));
  if (path.starts_with("loop around ")) {
    path = after(path, "loop around ");
  } else if (kind_of_name(path) != LinkKind::work && path.find(" in ") != std::string_view::npos) {
    path = after(path, " in ");
  } else if (path.ends_with(')') && path.find("to ", path.find(" (")) != std::string_view::npos) {
    path = path.substr(0, path.find(" ("));
  } else {
    return op;
  }
  const std::string_view last = after(path, " > ");
  const std::size_t lines = last.find_last_not_of("0123456789-");
  return lines > 0 && lines < last.size() - 1 && last[lines] == ':' ? last.substr(0, lines) : last;
}

Routines::Routines(std::span<const CallTree> pieces, bool mpi) : mpi_(mpi) {
  constexpr std::size_t kDeepestRegion = 64;
  const CallTree tree = joined_pieces(pieces);
  const OpDepths depths(tree);
  const std::map<TreeSite, RegionHome> homes = region_homes(tree, depths);
  const auto routine_at = [&](const OpDepths::Stack& stack, std::size_t depth, TreeSite region) {
    std::vector<TreeSite> regions;  // Innermost first.
    for (; region.region != 0 && regions.size() < kDeepestRegion &&
           std::ranges::count(regions, region) == 0 && homes.contains(region);
         region = homes.at(region).around)
      regions.push_back(region);
    Id routine = kTop;
    for (std::size_t done = 0;; ++done) {
      for (; !regions.empty() && std::min(homes.at(regions.back()).depth, depth) <= done;
           regions.pop_back())
        routine = callee(routine, tree.names[regions.back().region - 1], true);
      if (done == depth) break;
      routine = callee(routine, tree.names[depths.frame(stack[done]).name - 1]);
    }
    return routine != kTop ? routine : callee(kTop, "unknown code");
  };
  for (const CallTree::Op& op : tree.ops) {
    const OpDepths::Stack to = depths.stack(op.to.frame);
    const std::size_t depth = depths.of(depths.stack(op.from.frame), to);
    ops_by_label_[op.work_label].push_back({op.key, routine_at(to, depth, op.region)});
    ops_by_label_[op.call_label].push_back({op.key, routine_at(to, to.size(), op.region), true});
  }
  for (const CallTree& piece : pieces) {
    for (const CallTree::Op& op : piece.ops) {
      if (Uses& uses = uses_[op.key]; uses.empty()) uses[piece.from_ns] = {};
    }
    for (const CallTree::Use& use : piece.uses) uses_[use.key][piece.to_ns] = use;
    until_ns_ = std::max(until_ns_, piece.to_ns);
  }
}

// A recursion is one routine, and so is a region with the function that it is named after.
Routines::Id Routines::callee(Id caller, std::string_view name, bool is_region) {
  if (caller != kTop && routines_[caller].name == name) return caller;
  const auto [known, added] =
      callees_.try_emplace({caller, std::string(name), is_region}, routines_.size());
  if (added) routines_.push_back({caller, std::string(name), is_region});
  return known->second;
}

// A call's time on the path leaves out the waiting, so it goes with its runs.
double Routines::weight_until(const Op& op, Nanos time_ns) const {
  const Uses& uses = uses_.at(op.key);
  const auto weight = [&](Uses::const_iterator use) {
    return op.is_call ? static_cast<double>(use->second.runs)
                      : static_cast<double>(use->second.work_ns);
  };
  const auto next = uses.upper_bound(time_ns);
  if (next == uses.begin()) return 0;
  const auto last = std::prev(next);
  if (next == uses.end()) return weight(last);
  return weight(last) + (weight(next) - weight(last)) * static_cast<double>(time_ns - last->first) /
                            static_cast<double>(next->first - last->first);
}

void Routines::note_runs(const PathShares& runs, Nanos length_ns) {
  constexpr Nanos kLeastParts = 4;
  activities_.clear();
  if (length_ns > until_ns_ / kLeastParts) return;
  std::unordered_map<std::uint64_t, double> seen;
  for (const PathShare& one : runs.all()) seen[stored_hash(one.op)] += one.runs;
  activities_.resize(routines_.size());
  for (const auto& [label, ops] : ops_by_label_) {
    if (ops.front().is_call) continue;
    Id holder = ops.front().routine;
    double all_runs = 0;
    double work_ns = 0;
    for (const Op& op : ops) {
      holder = holder_of(holder, op.routine);
      const CallTree::Use& use = uses_.at(op.key).rbegin()->second;
      all_runs += static_cast<double>(use.runs);
      work_ns += static_cast<double>(use.work_ns);
    }
    const double seen_ns = work_ns * seen[label] / std::max(all_runs, 1.0);
    for (bool more = true; more; holder = routines_[holder].caller) {
      activities_[holder].seen_ns += seen_ns;
      activities_[holder].work_ns += work_ns;
      more = holder != kTop;
    }
  }
}

// That of the nearest routine with enough work that is surely its own.
double Routines::activity_around(const Op& op) const {
  constexpr double kEnough = 0.1;
  const auto work_ns = static_cast<double>(uses_.at(op.key).rbegin()->second.work_ns);
  Id routine = op.routine;
  while (routine != kTop && activities_[routine].work_ns <= kEnough * work_ns)
    routine = routines_[routine].caller;
  return activities_[routine].seen_ns / std::max(activities_[routine].work_ns, 1.0);
}

double Routines::share_of_work(Id routine) const {
  double own_ns = 0;
  double all_ns = 1;
  for (const auto& [label, ops] : ops_by_label_) {
    for (const Op& op : ops) {
      const double work_ns = op.is_call ? 0 : weight_until(op, kEndOfUses);
      all_ns += work_ns;
      own_ns += holder_of(op.routine, routine) == routine ? work_ns : 0;
    }
  }
  return own_ns / all_ns;
}

Routines::Id Routines::named(std::string_view name) {
  // In a live run, an op is in the records before it is in a piece.
  std::optional<std::pair<double, Id>> busiest;
  for (Id id = 1; knows_callers() && id < routines_.size(); ++id) {
    if (routines_[id].name == name)
      busiest = std::max(busiest, std::optional(std::pair(share_of_work(id), id)));
  }
  if (busiest) return busiest->second;
  return callee(kTop, name);
}

std::vector<Routines::Part> Routines::parts_of(const Label& label, Nanos from_ns, Nanos to_ns) {
  const auto found = ops_by_label_.find(stored_hash(label));
  if (found == ops_by_label_.end()) {
    const std::string_view name = mpi_ ? routine_in_name(label.name()) : label.name();
    const auto [known, is_new] = by_name_.try_emplace(std::string(name));
    if (is_new) known->second = named(name);
    return {{known->second, 1}};
  }
  const auto parts_by = [&](auto weight_of) {
    std::map<Id, double> weights;
    double sum = 0;
    for (const Op& op : found->second) {
      if (const double weight = weight_of(op); weight > 0)
        weights[op.routine] += weight, sum += weight;
    }
    std::vector<Part> parts;
    parts.reserve(weights.size());
    for (const auto& [routine, weight] : weights) parts.push_back({routine, weight / sum});
    return parts;
  };
  std::vector<Part> parts = parts_by([&](const Op& op) {
    return activities_.empty() ? weight_until(op, to_ns) - weight_until(op, from_ns)
                               : weight_until(op, kEndOfUses) * activity_around(op);
  });
  if (parts.empty()) parts = parts_by([&](const Op& op) { return weight_until(op, to_ns); });
  return parts.empty() ? parts_by([](const Op&) { return 1.0; }) : parts;
}

Routines::Id Routines::holder_of(Id one, Id other) const {
  while (one != other) {
    Id& deeper = one > other ? one : other;
    deeper = routines_[deeper].caller;
  }
  return one;
}

std::vector<std::string> Routines::names_down_to(Id routine) const {
  std::vector<std::string> names;
  for (; routine != kTop; routine = routines_[routine].caller)
    names.push_back(routines_[routine].name);
  std::ranges::reverse(names);
  return names;
}

}  // namespace lastin
