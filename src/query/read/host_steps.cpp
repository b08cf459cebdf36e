#include "query/read/host_steps.h"

#include <set>
#include <utility>

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

class HostSteps {
 public:
  explicit HostSteps(const Source& source) : source_(source) {}

  void count(Span span, int level) {
    const Sweep sweep{.level = level,
                      .part = SummaryPart::delays,
                      .walked_only = true,
                      .saved =
                          [&](const Record& record) {
                            record.each_cause([&](const Cause& cause) {
                              if (cause.charged_to_node())
                                add(cause.node, record.generation,
                                    std::min<std::uint64_t>(record.stands_for, span.size()));
                            });
                          },
                      .summary =
                          [&](const Summary& summary) {
                            if (!add_nodes(summary) && !add_delays(summary))
                              count(span_of(summary.block), summary.block.level - 1);
                          }};
    sweep.run(source_, span);
  }

  std::map<std::string_view, std::uint64_t> steps;

 private:
  // Generations come in order.
  void add(NodeId node, Generation generation, std::uint64_t times = 1) {
    const std::string_view host = source_.host_of(node);
    const auto [latest, first] = latest_.try_emplace(host, generation);
    if (first || std::exchange(latest->second, generation) != generation) steps[host] += times;
  }

  // False if two of its nodes share a host.
  bool add_nodes(const Summary& summary) {
    std::set<std::string_view> hosts;
    for (const NodeTally& tally : summary.tallies.nodes) {
      if (!hosts.insert(source_.host_of(tally.node)).second) return false;
    }
    for (const NodeTally& tally : summary.tallies.nodes)
      steps[source_.host_of(tally.node)] += tally.blame.steps;
    return true;
  }

  // False unless it lists each of its nodes' causes.
  bool add_delays(const Summary& summary) {
    if (!summary.delays) return false;
    std::set<std::pair<Generation, NodeId>> listed;
    for (const Delay& delay : *summary.delays) {
      if (is_charged_to_node(delay.culprit.kind, delay.culprit.scope))
        listed.emplace(delay.generation, delay.culprit.node);
    }
    std::uint64_t all = 0;
    for (const NodeTally& tally : summary.tallies.nodes) all += tally.blame.steps;
    if (listed.size() != all) return false;
    for (const auto& [generation, node] : listed) add(node, generation);
    return true;
  }

  const Source& source_;
  std::map<std::string_view, Generation> latest_;
};

}  // namespace

std::map<std::string_view, std::uint64_t> steps_by_host(const Source& source, Span settled) {
  const auto count = [&](Span part) {
    HostSteps hosts(source);
    hosts.count(part, kTopLevel);
    return std::move(hosts.steps);
  };
  std::map<std::string_view, std::uint64_t> all;
  for (const auto& part : sums_of_parts(settled, count)) {
    for (const auto& [host, steps] : part) all[host] += steps;
  }
  return all;
}

}  // namespace lastin::query
