#include "query/components.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "query/step_source.h"
#include "record/facts.h"

namespace lastin::query {
namespace {

// Later totals are not read, so that a long run costs no more than a short one.
constexpr Nanos kComponentsShownByNs = 600 * kSecond;

// Calls take(head, bytes) for each piece of the totals of that time.
void each_early_piece(Reader& reader, const RunInfo& run, auto take) {
  constexpr std::uint64_t kPiecesAtOnce = 256;
  for (const Progress& log : reader.totals(run.id).items) {
    bool early = true;
    for (Generation next{}; early && next < log.end; next = next + kPiecesAtOnce) {
      reader.read(log.log, next, std::min(next + kPiecesAtOnce, log.end), [&](const Entry& entry) {
        if (entry.kind != EntryKind::totals) return;
        const TotalsWindow head = decode_totals_head(entry.bytes);
        early = early && head.from_ns < kComponentsShownByNs;
        if (early) take(head, entry.bytes);
      });
    }
  }
}

std::vector<std::string> programs_of(Reader& reader, const RunInfo& run) {
  std::vector<std::string> paths(std::min(run.nodes, kMaxNodes));
  each_early_piece(reader, run, [&](const TotalsWindow& head, std::string_view /*bytes*/) {
    for (const auto& [path, ranks] : head.programs) {
      for (const NodeId rank : ranks.nodes()) {
        if (raw(rank) < paths.size()) paths[raw(rank)] = path;
      }
    }
  });
  // A host that has not told must not pass for another program.
  if (std::ranges::count(paths, "") > 0) std::ranges::fill(paths, "");
  return paths;
}

std::vector<WorkByOp> early_work_of(Reader& reader, const RunInfo& run) {
  std::vector<WorkByOp> work(std::min(run.nodes, kMaxNodes));
  each_early_piece(reader, run, [&](const TotalsWindow& head, std::string_view bytes) {
    if (head.path) return;
    const TotalsWindow window = decode_totals(bytes);
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) >= work.size()) continue;
      const auto [sum, first] = work[raw(row.node)].try_emplace(window.ops[row.op].hash());
      // A set-up's ops run once, and often in all components.
      if (!first || row.runs > 1) sum->second += static_cast<double>(row.work_ns);
    }
  });
  return work;
}

}  // namespace

std::vector<Component> components_of(Reader& reader, const RunInfo& run) {
  if (!run.mpi)
    return find_components({.programs = std::vector<std::string>(std::min(run.nodes, kMaxNodes))});
  ComponentFacts facts{.programs = programs_of(reader, run),
                       .read_work = [&] { return early_work_of(reader, run); }};
  for (const Progress& one : reader.barriers(run.id).items) {
    // Ranks do not meet at their marks.
    const bool marks = one.log.info.name.starts_with(kMarkCall);
    facts.barriers.push_back(
        {one.log.info.name, one.log.info.members, marks ? 0 : one.saved + one.dropped});
  }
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
  throw NotFound(fmt::format(
      "no steps of component {} were found; `lastin profile --by component` shows which have some",
      name));
}

}  // namespace lastin::query
