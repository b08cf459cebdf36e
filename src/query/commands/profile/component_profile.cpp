// `profile --by component`.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "query/commands/profile/profile.h"
#include "query/costs/coupling.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

Json steps_json(const Source& source, const Component& component, std::optional<Period> only) {
  const std::optional<Source> steps =
      source.run->mpi ? find_steps_of(*source.reader, source.run, component.ranks) : source;
  if (!steps) return {};
  const Span numbers = only ? generations_in(*steps, *only) : resolve(*steps, {}).settled;
  std::uint64_t count = 0;
  for (const Span span : without_skipped(*steps, numbers)) count += span.size();
  return count;
}

Json waits_json(const ComponentLoad& load, std::span<const Component> components) {
  std::vector<Json> waits;
  for (std::size_t i = 0; i < components.size(); ++i) {
    if (const Nanos wait_ns = std::llround(load.waits_ns[i]); wait_ns > 0)
      waits.push_back({{"component", components[i].name}, {"wait_ns", wait_ns}});
  }
  std::ranges::stable_sort(waits, std::greater(),
                           [](const Json& wait) { return wait["wait_ns"].get<Nanos>(); });
  return waits;
}

std::string waits_cell(const Json& row) {
  constexpr std::size_t kShownWaits = 2;
  std::vector<std::string> parts;
  for (const Json& wait : row["waits_for"]) {
    if (parts.size() == kShownWaits || 100 * wait["wait_ns"].get<Nanos>() < row["elapsed_ns"])
      break;
    parts.push_back(fmt::format("{} {}", text_of(wait["component"]), time_text(wait["wait_ns"])));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

Listing<Json> profile_by_component(const Source& source, Range range) {
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  const std::vector<Component> components = components_of(*source.reader, *source.run);
  const Period period = coupled_period(source, range, components);
  const std::vector<ComponentTimes> all = component_times(source, totals, components, period);
  for (const ComponentTimes& one : all) {
    const auto known = [&](double time_ns) {
      return one.mean.covered_ns == 0 ? Json() : Json(std::llround(time_ns));
    };
    result.items.push_back(
        {{"run", source.run->name},
         {"barrier", source.barrier()},
         {"component", one.component.name},
         {"ranks", one.component.ranks.to_string()},
         {"steps", steps_json(source, one.component,
                              range.from || range.to ? std::optional(period) : std::nullopt)},
         {"work_ns", known(one.mean.work_ns)},
         {"wait_ns", known(one.mean.wait_ns)},
         {"waits_for", waits_json(one.load, components)},
         {"gain_ns", all_work_is_known(all) ? known(one.gain_ns) : Json()},
         {"elapsed_ns", period.length_ns()}});
  }
  std::ranges::stable_sort(result.items, std::greater(),
                           [](const Json& row) { return row["gain_ns"]; });
  return result;
}

Listing<Json> component_list(const Source& source) {
  const std::vector<Component> components = components_of(*source.reader, *source.run);
  Listing<Json> result;
  for (const Component& one : components) {
    result.items.push_back({{"component", one.name},
                            {"ranks", one.ranks.to_string()},
                            {"steps", steps_json(source, one, std::nullopt)},
                            {"shown", one.name == owner_name(components, source)}});
  }
  return result;
}

std::string profile_by_component_text(const std::vector<Json>& rows, std::string_view node_word) {
  Table table({"component", fmt::format("{}s", node_word), ">steps", ">work", ">waiting",
               ">gain up to", "waits for"});
  for (const Json& row : rows) {
    table.row({text_of(row["component"]), nodes_cell(text_of(row["ranks"])),
               row["steps"].is_null() ? "-" : text_of(row["steps"]), time_cell(row["work_ns"]),
               time_cell(row["wait_ns"]), time_cell(row["gain_ns"]), waits_cell(row)});
  }
  return fmt::format(
      "Elapsed: {0}\n{1}Times are the mean {2}'s. The gain is the most that more {2}s there could "
      "give.\n",
      time_text(rows.at(0)["elapsed_ns"]), table.str(), node_word);
}

}  // namespace lastin::query
