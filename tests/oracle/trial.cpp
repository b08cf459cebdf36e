#include "oracle/trial.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "record/columns.h"

namespace lastin::oracle {
namespace {

constexpr std::size_t kShownComplaints = 5;
constexpr sim::SimTime kHung{3'600 * kSecond};

sim::SimulationConfig observed(const Workload& workload, const TrialOptions& options,
                               sim::Observer* observer) {
  sim::SimulationConfig config = sim::configure(workload, options.settings, options.link_ns);
  config.threads = options.threads;
  config.observer = observer;
  return config;
}

std::optional<Nanos> longest_transit_ns(const sim::Conditions& conditions) {
  const sim::LinkConditions& links = conditions.links;
  if (links.loss_percent > 0 || links.reorder_percent > 0 || conditions.pauses.most_ns > 0 ||
      conditions.clocks.wall_step_ns > 0 || !conditions.faults.empty()) {
    return std::nullopt;
  }
  return links.latency_ns + links.uneven_ns + links.jitter_ns + links.send_ns;
}

}  // namespace

std::string describe(const Record& record) {
  std::string text = fmt::format(
      "generation {} at {} ns took {} ns: waited on {}, ready last {} +-{} ns, ties [{:.60}]",
      raw(record.generation), record.triggered_ns, record.duration_ns,
      raw(record.waited_on.value().node), raw(record.ready_last), record.error_ns,
      record.ties.to_string());
  if (const auto& cause = record.cause) {
    constexpr std::array kKinds{"op", "message", "relay"};
    text += fmt::format("; cause: {} {} of node {} (peer {}), {} ns, typically {}",
                        kKinds.at(raw(cause->kind)), cause->op.name(), raw(cause->node),
                        raw(cause->peer), cause->duration_ns, cause->typical_ns);
  }
  for (const Chain& chain : record.chains) {
    text += "; chain:";
    for (const Link& link :
         std::span(chain.links).first(std::min<std::size_t>(chain.links.size(), 8))) {
      constexpr std::array kReleases{"event",   "message", "worker", "spawn",
                                     "barrier", "start",   "folded"};
      text += fmt::format(" {}@{} {}/{} <{} {}>", link.op.name(), raw(link.node), link.duration_ns,
                          link.typical_ns.value_or(-1), kReleases.at(raw(link.delayed_by)),
                          link.wait_ns);
    }
    if (chain.continues_in) text += fmt::format(" in {}", raw(*chain.continues_in));
  }
  return text;
}

Trial::Trial(const Json& workload, const TrialOptions& options)
    : is_burst_(options.is_burst),
      workload_(parse_workload(workload.dump())),
      config_(observed(workload_, options, this)),
      history_(workload_),
      wiretap_(workload_.nodes, options.settings.profile),
      replay_(workload_, config_, &ledger_) {}

Findings Trial::finish() {
  Findings findings;
  if (!replay_.run_until(kHung)) findings.complaints.emplace_back("the run hangs");
  history_.seal();
  std::ranges::copy(ledger_.complaints, std::back_inserter(findings.complaints));
  if (!config_.node.profile) return findings;
  for (std::uint32_t barrier = 0; barrier < workload_.barriers.size(); ++barrier) {
    judge_log(barrier, findings);
  }
  return findings;
}

void Trial::judge_log(std::uint32_t barrier, Findings& findings) const {
  const WorkloadBarrier& described = workload_.barriers[barrier];
  const Ledger::Log& log = ledger_.log(described.name);
  const std::uint64_t expected = (workload_.steps + described.every - 1) / described.every;
  if (outcome().failure.empty() && (log.records.size() != expected || log.closed != "")) {
    findings.complaints.push_back(
        fmt::format("{} saved {} generations of {}: {}", described.name, log.records.size(),
                    expected, log.dropped.empty() ? "" : log.dropped.begin()->second));
  }
  const ChainJudge chains(workload_, history_, longest_transit_ns(config_.conditions));
  for (const Record& record : log.records) {
    Complaints complaints;
    chains.judge(barrier, record, {log.records.data(), &record}, complaints);
    if (is_ordinary(record) && !is_burst_) complaints.emplace_back("its path was not followed");
    judge_ready_last(barrier, record, complaints);
    judge_intervals(barrier, record, complaints, findings);
    judge_waited_on(barrier, record, complaints);
    ++findings.generations;
    findings.unwalked += is_ordinary(record) ? 1 : 0;
    findings.arrivals += size_of(described.members);
    findings.alone += record.ties.empty() ? 1 : 0;
    for (const Chain& chain : record.chains) findings.links += chain.links.size();
    if (complaints.empty()) continue;
    if (++findings.wrong > kShownComplaints) continue;
    findings.complaints.push_back(fmt::format("{}: {}, in {}", described.name,
                                              fmt::join(complaints, "; "), describe(record)));
  }
}

void Trial::judge_ready_last(std::uint32_t barrier, const Record& record,
                             Complaints& complaints) const {
  const std::vector<const Run*> arrivals = history_.arrivals(barrier, raw(record.generation));
  if (arrivals.size() != size_of(workload_.barriers[barrier].members)) {
    complaints.emplace_back("it triggered without all its arrivals");
    return;
  }
  for (const Run* run : arrivals) {
    // The tolerance is applied on clocks that tick in whole nanoseconds.
    const Nanos behind_ns = arrivals[0]->end_ns - run->end_ns;
    if (behind_ns > std::max<Nanos>(config_.node.tie_ns - 2, 0)) break;
    if (NodeId{run->node} != record.ready_last && !record.ties.contains(NodeId{run->node})) {
      complaints.push_back(
          fmt::format("node {} is left out, {} ns behind the last", run->node, behind_ns));
    }
  }
}

// Every combiner states bounds to its parent. The root's show only through the margin, where the
// runner-up is the root itself.
void Trial::judge_intervals(std::uint32_t barrier, const Record& record, Complaints& complaints,
                            Findings& findings) const {
  const WorkloadBarrier& described = workload_.barriers[barrier];
  const std::uint64_t generation = raw(record.generation);
  const auto check = [&](std::uint32_t combiner, const Claim& claim) {
    const Nanos true_ns =
        clock_ns(combiner, history_.arrival(barrier, generation, claim.node)->end_ns);
    ++findings.intervals;
    if (claim.earliest_ns <= true_ns && true_ns <= claim.latest_ns) return;
    complaints.push_back(fmt::format("node {} puts node {} {} to {} ns from its true time",
                                     combiner, claim.node, claim.earliest_ns - true_ns,
                                     claim.latest_ns - true_ns));
  };
  for (std::uint32_t node = described.members.first; node <= described.members.last; ++node) {
    for (const Report& report : wiretap_.reports(node, described.name, generation)) {
      for (const Claim& claim : report.claims) check(report.child, claim);
    }
  }
  const std::uint32_t root = described.members.first;
  if (size_of(described.members) == 2 && raw(record.ready_last) != root && record.margin_ns) {
    const Nanos estimate_ns =
        clock_ns(root, history_.arrival(barrier, generation, root)->end_ns) + *record.margin_ns;
    check(root, {root + 1, estimate_ns - record.error_ns, estimate_ns + record.error_ns});
  }
}

// From the root down, each combiner's count was completed by its latest part. Parts that came
// closer together than a stamp can tell are equally right.
void Trial::judge_waited_on(std::uint32_t barrier, const Record& record,
                            Complaints& complaints) const {
  constexpr Nanos kTickNs = 2;
  const WorkloadBarrier& described = workload_.barriers[barrier];
  const std::uint64_t generation = raw(record.generation);
  const WaitedOn& waited = record.waited_on.value();
  std::vector<std::uint32_t> completers;
  for (std::vector<std::uint32_t> open{described.members.first}; !open.empty();) {
    const std::uint32_t node = open.back();
    open.pop_back();
    const auto& reports = wiretap_.reports(node, described.name, generation);
    const Nanos own_ns = history_.arrival(barrier, generation, node)->end_ns;
    Nanos complete_ns = own_ns;
    for (const Report& report : reports) complete_ns = std::max(complete_ns, report.delivered_ns);
    if (own_ns + kTickNs >= complete_ns) completers.push_back(node);
    for (const Report& report : reports) {
      if (report.delivered_ns + kTickNs >= complete_ns) open.push_back(report.child);
    }
  }
  if (std::ranges::count(completers, raw(waited.node)) == 0) {
    complaints.push_back(fmt::format("the tree waited on {}", fmt::join(completers, " or ")));
  } else if (history_.find(waited.node, waited.op_id) !=
             history_.arrival(barrier, generation, raw(waited.node))) {
    complaints.emplace_back("waited_on names another op");
  }
}

Nanos Trial::clock_ns(std::uint32_t node, Nanos true_ns) const {
  return simulation().machine(NodeId{node})->clock().local({true_ns}).ns;
}

Nanos Trial::last_ready_ns(std::string_view barrier, std::uint64_t generation) const {
  const auto found = std::ranges::find(workload_.barriers, barrier, &WorkloadBarrier::name);
  const auto index = static_cast<std::uint32_t>(found - workload_.barriers.begin());
  return history_.arrivals(index, generation).at(0)->end_ns;
}

}  // namespace lastin::oracle
