#include "replay/graph_check.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {
namespace {

std::vector<std::vector<std::uint32_t>> arriving_ops(const Workload& workload) {
  std::vector<std::vector<std::uint32_t>> arriving(workload.barriers.size());
  for (std::uint32_t op = 0; op < workload.ops.size(); ++op) {
    if (const auto barrier = workload.ops[op].arrive) arriving[*barrier].push_back(op);
  }
  return arriving;
}

// A depth-first search over ops and barriers. Every node of an op has all of the op's waits, and
// every op runs in step 0, so a cycle here is a cycle among real runs, and the other way round.
class CycleSearch {
 public:
  CycleSearch(const Workload& workload, const JsonField& root)
      : workload_(workload),
        root_(root),
        arriving_(arriving_ops(workload)),
        marks_(workload.ops.size() + workload.barriers.size(), Mark::unseen) {}

  void from(std::size_t op) {
    if (marks_[op] == Mark::unseen) enter(op);
    while (!path_.empty()) {
      const auto next = follow(path_.back());
      if (!next) {
        marks_[path_.back().vertex] = Mark::done;
        path_.pop_back();
      } else if (marks_[*next] == Mark::on_path) {
        report(*next);
      } else if (marks_[*next] == Mark::unseen) {
        enter(*next);
      }
    }
  }

 private:
  enum class Mark : std::uint8_t { unseen, on_path, done };
  struct Visit {
    std::size_t vertex;  // An op, or a barrier numbered after the ops.
    std::size_t followed = 0;
  };

  void enter(std::size_t vertex) {
    marks_[vertex] = Mark::on_path;
    path_.push_back({vertex});
  }

  std::optional<std::size_t> follow(Visit& visit) const {
    const std::size_t ops = workload_.ops.size();
    if (visit.vertex >= ops) {
      const auto& arriving = arriving_[visit.vertex - ops];
      if (visit.followed == arriving.size()) return std::nullopt;
      return arriving[visit.followed++];
    }
    const auto& after = workload_.ops[visit.vertex].after;
    while (visit.followed < after.size()) {
      const WorkloadWait& wait = after[visit.followed++];
      if (wait.lag == 0) return wait.target + (wait.kind == WorkloadWait::Kind::barrier ? ops : 0);
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string name(std::size_t vertex) const {
    const std::size_t ops = workload_.ops.size();
    return vertex < ops ? workload_.ops[vertex].name
                        : "barrier " + workload_.barriers[vertex - ops].name;
  }

  [[noreturn]] void report(std::size_t first) const {
    constexpr std::ptrdiff_t kMostNamed = 8;
    const auto cycle = std::ranges::find(path_, first, &Visit::vertex);
    std::string names;
    for (auto at = cycle; at != path_.end() && at - cycle <= kMostNamed; ++at) {
      names += (at - cycle == kMostNamed ? "..." : name(at->vertex)) + " -> ";
    }
    // A barrier waits only for ops, so one of any two neighbours is an op.
    const Visit& op = first < workload_.ops.size() ? *cycle : *std::next(cycle);
    root_.get("ops")
        .at(op.vertex)
        .get("after")
        .at(op.followed - 1)
        .fail(
            fmt::format("a cycle of waits, {}{}; give one of them a \"lag\"", names, name(first)));
  }

  const Workload& workload_;
  const JsonField& root_;
  std::vector<std::vector<std::uint32_t>> arriving_;
  std::vector<Mark> marks_;
  std::vector<Visit> path_;
};

}  // namespace

void check_arrivals(const Workload& workload, const JsonField& root) {
  auto arriving = arriving_ops(workload);
  for (std::size_t index = 0; index < arriving.size(); ++index) {
    const WorkloadBarrier& barrier = workload.barriers[index];
    std::ranges::stable_sort(arriving[index], {},
                             [&](std::uint32_t op) { return workload.ops[op].on.first; });
    std::uint32_t uncovered = barrier.members.first;
    for (const std::uint32_t op : arriving[index]) {
      const NodeRange on = workload.ops[op].on;
      if (on.first > uncovered) break;
      if (on.first < uncovered) {
        root.get("ops").at(op).get("arrive").fail(fmt::format(
            "node {} has another op that arrives at \"{}\"; keep one", on.first, barrier.name));
      }
      uncovered = on.last + 1;
    }
    if (uncovered <= barrier.members.last) {
      root.get("barriers")
          .get(barrier.name)
          .fail(fmt::format("no op of node {} arrives here; add \"arrive\" to one", uncovered));
    }
  }
}

void check_no_cycle(const Workload& workload, const JsonField& root) {
  CycleSearch search(workload, root);
  for (std::size_t op = 0; op < workload.ops.size(); ++op) search.from(op);
}

}  // namespace lastin
