#include "query/steps/components.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <unordered_map>

#include "query/read/sweep.h"
#include "query/steps/step_source.h"
#include "query/steps/stored_run.h"
#include "record/facts.h"

namespace lastin::query {
namespace {

// Later totals are not read, so that a long run costs no more than a short one.
constexpr Nanos kComponentsShownByNs = 600 * kSecond;

using BarrierSources = std::map<std::string, Source>;

// Calls take(head, bytes) for each piece of the totals of that time, until it returns false.
void each_early_piece(Reader& reader, const RunInfo& run, auto take) {
  constexpr std::uint64_t kPiecesAtOnce = 64;
  for (const Progress& log : reader.totals(run.id).whole()) {
    bool more = true;
    for (Generation next{}; more && next < log.end; next = next + kPiecesAtOnce) {
      reader.read(log.log, next, std::min(next + kPiecesAtOnce, log.end), [&](const Entry& entry) {
        if (entry.kind != EntryKind::totals || !more) return;
        const TotalsWindow head = decode_totals_head(entry.bytes);
        more = head.from_ns < kComponentsShownByNs && take(head, entry.bytes);
      });
    }
  }
}

std::vector<std::string> programs_of(Reader& reader, const RunInfo& run) {
  std::vector<std::string> paths(std::min(run.nodes, kMaxNodes));
  NodeSet told;
  each_early_piece(reader, run, [&](const TotalsWindow& head, std::string_view /*bytes*/) {
    for (const auto& [path, ranks] : head.programs) {
      told.add(ranks);
      for (const NodeId rank : ranks.nodes()) {
        if (raw(rank) < paths.size()) paths[raw(rank)] = path;
      }
    }
    // A host tells its programs before its ops, unless it is of lastin 0.2.
    return told.size() < paths.size() && (head.path || !told.empty());
  });
  // A host that has not told must not pass for another program.
  if (std::ranges::count(paths, "") > 0) std::ranges::fill(paths, "");
  return paths;
}

class EarlyActivity {
 public:
  EarlyActivity(const RunInfo& run, const BarrierSources& barriers)
      : barriers_(barriers), work_(std::min(run.nodes, kMaxNodes)) {}

  void add(const TotalsWindow& window) { window.path ? add_path(*window.path) : add_work(window); }

  RankActivity take() {
    RankActivity activity{std::move(work_)};
    for (const auto& [barrier, path] : paths_)
      activity.awaited[barrier] = 2 * path.leaving >= path.windows ? path.outsiders : NodeSet();
    return activity;
  }

 private:
  struct PathReach {
    std::size_t windows = 0;
    std::size_t leaving = 0;  // Those of them with outsiders.
    NodeSet outsiders;
  };

  void add_work(const TotalsWindow& window) {
    std::vector<std::size_t> places;
    places.reserve(window.ops.size());
    for (const Label& op : window.ops)
      places.push_back(places_.try_emplace(op.hash(), places_.size()).first->second);
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) >= work_.size()) continue;
      WorkByOp& work_ns = work_[raw(row.node)];
      if (places[row.op] >= work_ns.size()) work_ns.resize(places_.size());
      float& sum_ns = work_ns[places[row.op]];
      // A set-up's ops run once, and often in all components.
      sum_ns += sum_ns > 0 || row.runs > 1 ? static_cast<float>(row.work_ns + 1) : 1;
    }
  }

  void add_path(const TotalsWindow::Path& path) {
    const auto barrier = barriers_.find(path.barrier);
    // The first one's leads back into the set-up.
    if (barrier == barriers_.end() || path.first == Generation{}) return;
    NodeSet passed;
    for (const PathTotals& row : path.rows) {
      if (path.kinds[row.op] == PathKind::op) passed.add(row.node);
    }
    const NodeSet outsiders = passed.without(barrier->second.log.info.members);
    PathReach& reach = paths_[path.barrier];
    ++reach.windows;
    reach.leaving += outsiders.empty() ? 0 : 1;
    reach.outsiders.add(outsiders);
  }

  const BarrierSources& barriers_;
  std::vector<WorkByOp> work_;
  std::unordered_map<std::uint64_t, std::size_t> places_;  // In those, by the op's hash.
  std::map<std::string, PathReach> paths_;
};

}  // namespace

std::vector<Component> components_of(Reader& reader, const RunInfo& run) {
  if (!run.mpi)
    return find_components({.programs = std::vector<std::string>(std::min(run.nodes, kMaxNodes))});
  ComponentFacts facts{.programs = programs_of(reader, run)};
  const auto info = std::make_shared<const RunInfo>(run);
  BarrierSources barriers;
  for (const Progress& one : reader.barriers(run.id).whole()) {
    // Ranks do not meet at their marks.
    const bool marks = one.log.info.name.starts_with(kMarkCall);
    facts.barriers.push_back(
        {one.log.info.name, one.log.info.members, marks ? 0 : one.saved + one.dropped});
    barriers[one.log.info.name] = {&reader, info, one.log};
  }
  facts.read_activity = [&] {
    EarlyActivity early(run, barriers);
    each_early_piece(reader, run, [&](const TotalsWindow& /*head*/, std::string_view bytes) {
      early.add(decode_totals(bytes));
      return true;
    });
    RankActivity activity = early.take();
    const StoredRun saved(reader, run.id);
    saved.check_whole();
    for (const Facts& piece : saved.facts)
      std::ranges::copy(piece.exchanges, std::back_inserter(activity.exchanges));
    return activity;
  };
  facts.triggered_ns = [&](const ComponentFacts::Barrier& barrier, std::uint64_t generation) {
    const Source& source = barriers.at(barrier.name);
    const Generation first = source.log.info.first;
    const std::optional<Record> record = nearest_saved(
        source, {first + generation, first + barrier.generations}, Direction::forward);
    return record ? record->triggered_ns : std::numeric_limits<Nanos>::max();
  };
  return find_components(facts);
}

const Component& find_component(std::span<const Component> components, std::string_view name) {
  const auto found = std::ranges::find(components, name, &Component::name);
  if (found != components.end()) return *found;
  std::vector<std::string_view> names;
  std::ranges::transform(components, std::back_inserter(names), &Component::name);
  throw NotFound(
      fmt::format("the run has no component '{}'; choose from {}", name, fmt::join(names, ", ")));
}

NodeSet ranks_of_component(Reader& reader, const RunInfo& run, std::string_view name) {
  return find_component(components_of(reader, run), name).ranks;
}

std::size_t component_with(std::span<const Component> components, NodeId rank) {
  const auto has_it = [&](const Component& one) { return one.ranks.contains(rank); };
  return static_cast<std::size_t>(std::ranges::find_if(components, has_it) - components.begin());
}

std::string_view component_name(std::span<const Component> components, NodeId rank) {
  const std::size_t index = component_with(components, rank);
  if (components.size() < 2 || index == components.size()) return {};
  return components[index].name;
}

std::string_view owner_name(std::span<const Component> components, const Source& source) {
  for (const Component& one : components) {
    if (components.size() > 1 && source.log.info.members.without(one.ranks).empty())
      return one.name;
  }
  return {};
}

Source open_component(Reader& reader, std::string_view run, std::string_view name) {
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (auto steps = find_steps_of(reader, info, ranks_of_component(reader, *info, name)))
    return *steps;
  const std::string message = fmt::format(
      "no steps of component {} were found; `lastin profile --by component` shows which have some",
      name);
  if (const StoredRun saved(reader, info->id); !saved.progress().over)
    throw NoStepsYet(message, saved.has_stayed_silent());
  throw NotFound(message);
}

}  // namespace lastin::query
