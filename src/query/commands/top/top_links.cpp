// `top --by link`: the slow messages between each pair of hosts, and the host that they share.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "query/commands/top/top.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/exact_stretches.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

using HostPair = std::array<std::string_view, 2>;  // Ascending.

// Gives a blame of one stretch's generations the steps' own numbers, which takes three searches.
using Numbering = std::shared_ptr<const std::function<Blame(const Blame&)>>;

struct LinkCost {
  const Source* source = nullptr;
  Blame blame;                        // Its `steps` counts generations.
  std::array<Nanos, 2> charged_ns{};  // To each of the hosts.
  Nanos total_ns = 0;
  std::vector<std::pair<Numbering, Blame>> parts;  // Of `blame`, by stretch.

  void add(const LinkCost& more) {
    blame.merge(more.blame);
    std::ranges::transform(charged_ns, more.charged_ns, charged_ns.begin(), add_times);
  }
};

struct LinkKey {
  HostPair hosts;
  std::optional<NodeId> charged;  // Where each rank's cost is kept apart.
  auto operator<=>(const LinkKey&) const = default;
};
using LinkCosts = std::map<LinkKey, LinkCost>;

void add_delay(const Source& source, const Delay& delay, bool by_rank, LinkCosts& costs,
               std::uint64_t times = 1) {
  const auto& [at, culprit, peer, op_id] = delay;
  if (culprit.kind != CauseKind::message || culprit.excess_ns <= 0) return;
  const std::string_view near = source.host_of(culprit.node);
  const std::string_view far = source.host_of(peer);
  if (near == far || (by_rank && culprit.scope != CauseScope::node)) return;
  LinkCost& cost = costs[{{std::min(near, far), std::max(near, far)},
                          by_rank ? std::optional(culprit.node) : std::nullopt}];
  const bool counted = cost.blame.steps > 0 && cost.blame.last == at;
  const Nanos excess_ns = multiple_ns(culprit.excess_ns, times);
  cost.blame.merge({times, excess_ns, culprit, at, at, at});
  cost.blame.steps -= counted ? times : 0;
  Nanos& charged_ns = cost.charged_ns.at(near < far ? 0 : 1);
  if (culprit.scope == CauseScope::node) charged_ns = add_times(charged_ns, excess_ns);
}

void add_record(const Source& source, const Record& record, std::uint64_t among, bool by_rank,
                LinkCosts& costs) {
  record.each_cause([&](const Cause& cause) {
    add_delay(source, {record.generation, Culprit::of(cause), cause.peer}, by_rank, costs,
              std::min<std::uint64_t>(record.stands_for, among));
  });
}

bool lists_all_messages(const Summary& summary) {
  const auto tally = std::ranges::find(summary.tallies.ops, CauseKind::message, &OpTally::kind);
  if (tally == summary.tallies.ops.end()) return true;
  if (!summary.delays) return false;
  Nanos listed_ns = 0;
  for (const Delay& delay : *summary.delays) {
    if (delay.culprit.kind == CauseKind::message)
      listed_ns = add_times(listed_ns, delay.culprit.excess_ns);
  }
  return listed_ns == tally->blame.excess_ns;
}

void sum_links(const Source& source, Span span, int level, bool by_rank, LinkCosts& costs) {
  const auto of_record = [&](const Record& record) {
    add_record(source, record, span.size(), by_rank, costs);
  };
  const auto of_summary = [&](const Summary& summary) {
    if (!lists_all_messages(summary))
      return sum_links(source, span_of(summary.block), summary.block.level - 1, by_rank, costs);
    if (!summary.delays) return;
    for (const Delay& delay : *summary.delays) add_delay(source, delay, by_rank, costs);
  };
  const Sweep sweep{.level = level,
                    .part = SummaryPart::delays,
                    .walked_only = true,
                    .saved = of_record,
                    .summary = of_summary};
  sweep.run(source, span);
}

LinkCosts links_in(const ExactStretch& stretch, bool by_rank) {
  const Source& source = stretch.source;
  const auto sum = [&](Span part) {
    LinkCosts costs;
    sum_links(source, part, kTopLevel, by_rank, costs);
    return costs;
  };
  LinkCosts all;
  for (const GenerationPart& part : stretch.parts) add_record(source, part.record, 1, by_rank, all);
  for (const LinkCosts& part : sums_of_parts(stretch.whole, sum)) {
    for (const auto& [key, cost] : part) all[key].add(cost);
  }
  return all;
}

Blame in_steps(Blame blame, const Source& generations, const Source& steps, Span span) {
  for (Generation* one : {&blame.worst_at, &blame.first, &blame.last}) {
    const Nanos end_ns = period_of(generations, {*one, *one + 1}).to_ns;
    const std::optional<Record> step = first_saved_after(steps, span, end_ns - 1);
    *one = step ? step->generation : span.last();
  }
  return blame;
}

LinkCost numbered(LinkCost cost) {
  cost.blame = {};
  for (const auto& [numbering, part] : cost.parts) cost.blame.merge((*numbering)(part));
  return cost;
}

// A step's causes leave out what is in every step, so its generations' are summed.
LinkCosts links_of(const Source& source, Span span, bool by_rank) {
  LinkCosts all;
  if (span.empty()) return all;
  for (const ExactStretch& stretch : exact_stretches(source, span)) {
    const auto numbering = std::make_shared<Numbering::element_type>(
        [&source, span, of = stretch.source](const Blame& blame) {
          return source.log.holds_steps() ? in_steps(blame, of, source, span) : blame;
        });
    for (const auto& [key, cost] : links_in(stretch, by_rank)) {
      LinkCost& sum = all[key];
      sum.parts.emplace_back(numbering, cost.blame);
      sum.add(cost);
    }
  }
  const Nanos total_ns = all.empty() ? 0 : period_of(source, span).length_ns();
  for (auto& [key, cost] : all) {
    cost.source = &source;
    cost.total_ns = total_ns;
  }
  return all;
}

// Those that have nine tenths of `whole_ns`.
std::vector<std::string_view> with_nearly_all(const std::map<std::string_view, Nanos>& hosts_ns,
                                              Nanos whole_ns) {
  std::vector<std::string_view> hosts;
  for (const auto& [host, time_ns] : hosts_ns) {
    if (time_ns > 0 && time_ns >= whole_ns - whole_ns / 10) hosts.push_back(host);
  }
  return hosts;
}

// The one host that is an end of nearly all their delay, unless the causes are charged to others.
// Of a single pair, it is the one that they are charged to. Empty if there is none.
std::string_view shared_host(const LinkCosts& costs) {
  std::map<std::string_view, Nanos> ends_ns;
  std::map<std::string_view, Nanos> charged_ns;
  Nanos all_ns = 0;
  Nanos all_charged_ns = 0;
  for (const auto& [key, cost] : costs) {
    all_ns = add_times(all_ns, cost.blame.excess_ns);
    for (std::size_t end = 0; end < key.hosts.size(); ++end) {
      const std::string_view host = key.hosts.at(end);
      ends_ns[host] = add_times(ends_ns[host], cost.blame.excess_ns);
      charged_ns[host] = add_times(charged_ns[host], cost.charged_ns.at(end));
      all_charged_ns = add_times(all_charged_ns, cost.charged_ns.at(end));
    }
  }
  std::vector<std::string_view> hosts = with_nearly_all(ends_ns, all_ns);
  if (hosts.size() > 1 && all_charged_ns >= all_ns / 4)
    hosts = with_nearly_all(charged_ns, all_charged_ns);
  if (hosts.size() != 1) return "";
  const Nanos own_ns = charged_ns[hosts.front()];
  return all_charged_ns - own_ns > std::max(own_ns, all_ns / 10) ? "" : hosts.front();
}

Json link_json(const LinkKey& key, const LinkCost& cost, std::string_view shared) {
  const HostPair& hosts = key.hosts;
  const Blame& blame = cost.blame;
  Json worst = {{"generation", blame.worst_at}};
  worst.update(culprit_json(blame.worst));
  const double share =
      static_cast<double>(blame.excess_ns) / static_cast<double>(std::max<Nanos>(cost.total_ns, 1));
  if (const std::string_view own = shared_host({{key, cost}});
      !own.empty() || std::ranges::count(hosts, shared) == 0) {
    shared = own;
  }
  return {{"run", cost.source->run->name},
          {"hosts", hosts},
          {"host", text_or_null(shared)},
          {"lost_ns", blame.excess_ns},
          {"uncharged_ns",
           add_times(add_times(blame.excess_ns, -cost.charged_ns[0]), -cost.charged_ns[1])},
          {"generations", blame.steps},
          {"barrier", cost.source->barrier()},
          {"share", std::min(share, 1.0)},
          {"first", blame.first},
          {"last", blame.last},
          {"worst", std::move(worst)}};
}

// The rank or the host that is at fault, or else the pair.
const Json& at_fault(const Json& link, By by) {
  return by == By::node ? link["worst"]["node"] : link[link["host"].is_null() ? "hosts" : "host"];
}

// One row for each that is at fault. The rows come worst first.
std::vector<Json> merged_by_fault(const std::vector<Json>& links, By by) {
  std::vector<Json> merged;
  std::map<Json, std::size_t> places;
  for (const Json& link : links) {
    const auto [place, added] = places.try_emplace(at_fault(link, by), merged.size());
    if (added) {
      merged.push_back(link);
      continue;
    }
    Json& sum = merged[place->second];
    for (const char* field : {"lost_ns", "uncharged_ns", "generations"})
      sum[field] = add_times(sum[field], link[field]);
    sum["last"] = std::max(sum["last"], link["last"]);
    sum["first"] = std::min(sum["first"], link["first"]);
    sum["share"] = sum["share"].get<double>() + link["share"].get<double>();
  }
  return merged;
}

// For a row of a rank or host whose cost is mostly that link's.
void describe_as_link(Json& row, const Json& link, std::uint64_t of_steps) {
  const std::uint64_t steps =
      std::min(link["generations"].get<std::uint64_t>(),
               link["last"].get<std::uint64_t>() - link["first"].get<std::uint64_t>() + 1);
  const char* const pattern = steps == 1                  ? "one-off"
                              : 4 * steps >= 3 * of_steps ? "always"
                                                          : "recurring";
  row.update({{"steps", steps}, {"of_steps", of_steps}, {"pattern", pattern}, {"usual", false}});
  for (const char* field : {"barrier", "first", "last", "worst"}) row[field] = link[field];
}

// A row of `top --by host` that has lost no time yet.
Json host_json(const Json& link, const RunInfo& run) {
  const auto host = std::ranges::find(run.hosts, text_of(link["host"]), &HostInfo::name);
  Json row = {{"run", link["run"]},
              {"host", link["host"]},
              {"nodes", host == run.hosts.end() ? "" : host->nodes.to_string()}};
  for (const char* field : {"lost_ns", "share", "standing_ns", "drift_ns", "drift_in_causes_ns"})
    row[field] = 0;
  if (link["host"].is_null()) row["hosts"] = link["hosts"];
  return row;
}

struct WorstLinks {
  std::vector<std::pair<LinkKey, LinkCost>> rows;
  std::string shared_host;
  std::string doubt;
};

WorstLinks worst_links(std::span<const Source> sources, const TopOptions& options) {
  WorstLinks result;
  LinkCosts costs;
  const std::vector<Window> windows = resolve_all(sources, options.range);
  for (const Source& source : sources) {
    const Window& window = windows[&source - sources.data()];
    if (result.doubt.empty()) result.doubt = window.doubt;
    // One message may have held up several barriers.
    for (const auto& [key, cost] : links_of(source, window.settled, options.by == By::node)) {
      LinkCost& most = costs.try_emplace(key, cost).first->second;
      if (cost.blame.excess_ns > most.blame.excess_ns) most = cost;
    }
  }
  result.shared_host = shared_host(costs);
  result.rows.assign(costs.begin(), costs.end());
  std::ranges::stable_sort(result.rows, std::greater(),
                           [](const auto& row) { return row.second.blame.excess_ns; });
  result.rows.resize(std::min(result.rows.size(), options.limit));
  return result;
}

// That row of merged_by_fault(`items`) again, with the steps' own numbers. A host may be an end of
// thousands of pairs, so they are merged before they are numbered.
Json numbered_link(Json merged, const WorstLinks& links, const std::vector<Json>& items, By by) {
  std::map<Numbering, Blame> parts;
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (at_fault(items[i], by) != at_fault(merged, by)) continue;
    const LinkCost& cost = links.rows[i].second;
    if (parts.empty()) merged["worst"]["generation"] = numbered(cost).blame.worst_at;
    for (const auto& [numbering, part] : cost.parts) parts[numbering].merge(part);
  }
  const Blame all = numbered({.parts = {parts.begin(), parts.end()}}).blame;
  merged.update({{"first", all.first}, {"last", all.last}});
  return merged;
}

}  // namespace

Ranking top_links(std::span<const Source> sources, const TopOptions& options) {
  const WorstLinks links = worst_links(sources, options);
  Ranking result;
  result.doubt = links.doubt;
  result.shared_host = links.shared_host;
  for (const auto& [key, cost] : links.rows)
    result.items.push_back(link_json(key, numbered(cost), links.shared_host));
  return result;
}

Ranking top_costs_with_links(std::span<const Source> sources, const TopOptions& options) {
  Ranking ranking;
  WorstLinks links;
  read_together(resolve(sources[0], {}).settled,
                {[&] { ranking = top_costs(sources, options); },
                 [&] {
                   links = worst_links(sources, {options.by, options.range, {}, kMaxTopRows});
                 }});
  std::vector<Json>& rows = ranking.items;
  const bool by_host = options.by == By::host;
  std::vector<Json> items;
  items.reserve(links.rows.size());
  for (const auto& [key, cost] : links.rows)
    items.push_back(link_json(key, cost, links.shared_host));
  for (const Json& link : merged_by_fault(items, options.by)) {
    auto row = std::ranges::find_if(rows, [&](const Json& one) {
      return one[by_host ? "host" : "node"] == at_fault(link, options.by);
    });
    if (row == rows.end() && !by_host) continue;
    if (row == rows.end()) row = rows.insert(row, host_json(link, *sources[0].run));
    const Nanos lost_ns = link["lost_ns"];
    const Nanos uncharged_ns = link["uncharged_ns"];
    if (uncharged_ns > 0) {
      const double share = link["share"].get<double>() * static_cast<double>(uncharged_ns) /
                           static_cast<double>(lost_ns);
      (*row)["lost_ns"] = add_times((*row)["lost_ns"], uncharged_ns);
      (*row)["share"] = std::min((*row)["share"].get<double>() + share, 1.0);
      ranking.uncharged_ns = std::max<Nanos>(ranking.uncharged_ns - uncharged_ns, 0);
    }
    if (lost_ns >= (*row)["lost_ns"].get<Nanos>() / 2)
      (*row)["link"] = link;  // Until it is known which rows are shown.
  }
  if (by_host) {
    std::ranges::stable_sort(rows, std::greater(),
                             [](const Json& row) { return row["lost_ns"].get<Nanos>(); });
    rows.resize(std::min(rows.size(), options.limit));
  }
  for (Json& row : rows) {
    if (!row.contains("link")) continue;
    const Json link = numbered_link(row["link"], links, items, options.by);
    row.erase("link");
    const Source& source = *std::ranges::find(sources, text_of(link["barrier"]), &Source::barrier);
    describe_as_link(row, link, resolve(source, options.range).settled.size());
  }
  return ranking;
}

std::string top_links_text(const Ranking& ranking) {
  if (ranking.items.empty()) return "No saved step was held up by a slow link.\n";
  Table table({"between", "and", "at fault", ">cost up to", ">share", "when", "worst"});
  for (const Json& row : ranking.items) {
    const Json& worst = row["worst"];
    table.row(
        {text_of(row["hosts"][0]), text_of(row["hosts"][1]),
         row["host"].is_null() ? "either" : text_of(row["host"]), time_text(row["lost_ns"]),
         fmt::format("{:.2f}%", 100 * row["share"].get<double>()),
         fmt::format("{} {} to {}", text_of(row["barrier"]), text_of(row["first"]),
                     text_of(row["last"])),
         fmt::format("{}: {}", text_of(worst["generation"]), change_text(worst["excess_ns"]))});
  }
  if (ranking.shared_host.empty()) return table.str() + "No one host is known to be at fault.\n";
  return table.str() +
         fmt::format("The slow messages share host {}: check its network interface.\n",
                     printable(ranking.shared_host));
}

}  // namespace lastin::query
