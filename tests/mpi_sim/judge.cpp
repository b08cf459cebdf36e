#include "mpi_sim/judge.h"

#include <fmt/format.h>

#include <utility>

#include "record/reason.h"

namespace lastin::mpi_sim {
namespace {

// Times are stored in units of 32 ns, and clocks are read in whole ones.
constexpr Nanos kResolutionNs = 36;
// Stops of this length are promised a name.
constexpr Nanos kLeastDelayNs = kMilli;
constexpr std::size_t kMostComplaints = 4;

struct TrueBarrier {
  std::string name;
  const Part* members = nullptr;
  std::vector<std::uint32_t> calls;  // Of the generations that all members entered.
  SimTime created;
};

// Each communicator variable's parts, named as the first that it held.
std::vector<TrueBarrier> true_barriers(const Execution& execution) {
  const Scenario& scenario = execution.scenario();
  std::vector<std::vector<TrueBarrier>> held(scenario.splits.size() + 1);
  held[0].push_back({"world", execution.parts(0).data()});
  std::uint32_t ordinal = 0;
  for (std::uint32_t call = 0; call < scenario.calls(); ++call) {
    const Statement& statement = scenario.statement(call);
    std::vector<TrueBarrier>& barriers = held[statement.communicator];
    const std::vector<Part>& parts = execution.parts(statement.communicator);
    for (std::size_t i = barriers.size(); statement.verb == Verb::split && i < parts.size(); ++i) {
      barriers.push_back({parts.size() == 1
                              ? fmt::format("world.dup{}", ordinal)
                              : fmt::format("world.split{}.rank{}", ordinal, parts[i].front()),
                          &parts[i],
                          {},
                          execution.visit(call, parts[i].front()).left});
    }
    ordinal += statement.verb == Verb::split ? 1 : 0;
    if (statement.verb != Verb::allreduce && statement.verb != Verb::iallreduce) continue;
    for (TrueBarrier& barrier : barriers) {
      const auto entered = [&](std::uint32_t rank) {
        return execution.visit(call, rank).entered <= scenario.sigterm.value_or(SimTime::never());
      };
      if (std::ranges::all_of(*barrier.members, entered)) barrier.calls.push_back(call);
    }
  }
  std::vector<TrueBarrier> all;
  for (const auto& barriers : held) all.insert(all.end(), barriers.begin(), barriers.end());
  return all;
}

std::string describe(const Record& record) {
  std::string text =
      fmt::format("{} us (usually {}), last {} +-{} ns", record.duration_ns / kMicro,
                  record.usual_ns.value_or(0) / kMicro, raw(record.ready_last), record.error_ns);
  record.each_cause([&](const Cause& cause) {
    text += fmt::format(", cause of kind {} on {} in {} by {} us", raw(cause.kind), raw(cause.node),
                        cause.op.name(), cause.excess_ns() / kMicro);
  });
  for (std::size_t i = 0; !record.chains.empty() && i < record.chains[0].links.size(); ++i) {
    const Link& link = record.chains[0].links[i];
    if (i == 12) break;
    text += fmt::format("\n    {} {} {} us, waited {}", raw(link.node), link.op.name(),
                        link.duration_ns / kMicro, link.wait_ns / kMicro);
  }
  return text;
}

std::string check_link(const Cause& cause, const std::vector<Link>& links) {
  if (cause.link.value_or(~0U) >= links.size()) return "its cause is not on its chain";
  const Link& link = links[*cause.link];
  const bool many_ops = cause.op_id == OpId{} && cause.typical_ns == 0;
  const bool its_op = link.node == cause.node && link.unusual && (many_ops || link.op == cause.op);
  // An op that was late by no more than an interrupt takes is `unknown`.
  const bool brief = cause.kind == CauseKind::unknown && cause.runs == 1 && !many_ops &&
                     cause.excess_ns() < 100 * kMicro;
  const bool there =
      cause.kind == CauseKind::op
          ? its_op
          : std::ranges::count(link.stalls, cause.node, &Stall::node) > 0 || (brief && its_op);
  return there ? "" : "its chain leads elsewhere than to its cause";
}

class Judge {
 public:
  Judge(const Execution& execution, const Job& job) : execution_(execution), job_(job) {}

  void check_run(const Ledger& ledger);
  Findings take() { return std::move(findings_); }

 private:
  void complain(const std::string& text) {
    if (++findings_.wrong <= kMostComplaints) findings_.complaints.push_back(text);
  }
  [[nodiscard]] std::uint32_t last_rank(const Part& members, std::uint32_t call) const {
    return std::ranges::max(
        members, {}, [&](std::uint32_t rank) { return execution_.visit(call, rank).entered; });
  }
  [[nodiscard]] const Delay* worst_on_path(std::uint32_t call, std::uint32_t rank, Span) const;
  [[nodiscard]] std::string check_chain(const Record& record) const;
  [[nodiscard]] std::vector<const Delay*> earlier_on_path(std::uint32_t call, std::uint32_t rank,
                                                          const Part& members, Span window) const;
  std::string check_cause(const Record& record, const Delay* worst, Span window,
                          std::span<const Delay* const> earlier);
  bool is_charged_once(const Cause& cause, Span window, std::span<const Delay* const> delays);
  std::string check_record(const TrueBarrier& barrier, const Record& record);

  const Execution& execution_;
  const Job& job_;
  Findings findings_;
  std::map<const Delay*, Nanos> charged_ns_;  // By the records of the current barrier.
};

// The delay that takes most of the window, on the path to that rank's entry into that call.
const Delay* Judge::worst_on_path(std::uint32_t call, std::uint32_t rank, Span window) const {
  const Delay* worst = nullptr;
  Nanos worst_ns = kLeastDelayNs;
  const auto pass = [&](DelayKind first, DelayKind last) {
    const Delay* const delay = execution_.delay(call, rank);
    if (delay == nullptr || delay->kind < first || delay->kind > last) return;
    const Nanos within_ns = execution_.span(*delay).overlap_ns(window);
    if (within_ns >= worst_ns) worst = delay, worst_ns = within_ns;
  };
  while (execution_.visit(call, rank).entered > window.from) {
    pass(DelayKind::extra_work, DelayKind::preempted_at_work);
    if (call-- == 0) break;
    pass(DelayKind::stopped_leaving, DelayKind::stopped_leaving);
    const Visit& visit = execution_.visit(call, rank);
    std::tie(call, rank) = std::pair(visit.released_in, visit.released_by);
    pass(DelayKind::stopped_entering, DelayKind::stopped_entering);
  }
  return worst;
}

// The previous trigger held up only members, so on other ranks the path goes on before it.
std::vector<const Delay*> Judge::earlier_on_path(std::uint32_t call, std::uint32_t rank,
                                                 const Part& members, Span window) const {
  std::vector<const Delay*> earlier;
  const auto is_member = [&] { return std::ranges::count(members, rank) > 0; };
  const auto pass = [&] {
    const Delay* const delay = execution_.delay(call, rank);
    if (delay != nullptr && !is_member()) earlier.push_back(delay);
  };
  while (execution_.visit(call, rank).entered > window.from || !is_member()) {
    pass();
    if (call-- == 0) break;
    pass();
    const Visit& visit = execution_.visit(call, rank);
    std::tie(call, rank) = std::pair(visit.released_in, visit.released_by);
  }
  return earlier;
}

std::string Judge::check_chain(const Record& record) const {
  if (record.chains.empty()) return "it has no chain";
  for (const Chain& chain : record.chains) {
    if (chain.links.empty()) return "a chain is empty";
    const NodeId first = chain.links.front().node;
    if (first != record.ready_last && !record.ties.contains(first)) {
      return "a chain begins at no last arriver";
    }
    for (std::size_t i = 1; i < chain.links.size(); ++i) {
      const Link& later = chain.links[i - 1];
      if (later.node != chain.links[i].node && later.delayed_by == DelayedBy::event) {
        return "a chain changes rank without a message";
      }
    }
  }
  std::string fault;
  record.each_cause([&](const Cause& cause) {
    if (fault.empty()) fault = check_link(cause, record.chains.front().links);
  });
  return fault;
}

// A cause from before the window gets no more than the generation took, nor than the earlier
// records have left of its delays.
bool Judge::is_charged_once(const Cause& cause, Span window, std::span<const Delay* const> delays) {
  const Scenario& scenario = execution_.scenario();
  Nanos left_ns = cause.excess_ns();
  bool earlier = false;
  for (const Delay* delay : delays) {
    const auto work_ns = static_cast<double>(scenario.statement(delay->call).work_ns);
    // Clocks may be off by a part in a thousand.
    const Nanos whole_ns =
        delay->length_ns + delay->length_ns / 1'000 + static_cast<Nanos>(scenario.jitter * work_ns);
    const Nanos part_ns = std::min(left_ns, whole_ns - charged_ns_[delay]);
    charged_ns_[delay] += part_ns;
    left_ns -= part_ns;
    earlier = earlier || execution_.span(*delay).overlap_ns(window) <= 0;
  }
  return !earlier ||
         std::max(left_ns, cause.excess_ns() - (window.to - window.from)) < kLeastDelayNs / 4;
}

std::string Judge::check_cause(const Record& record, const Delay* worst, Span window,
                               std::span<const Delay* const> earlier) {
  const Scenario& scenario = execution_.scenario();
  bool innocent = false;
  bool twice = false;
  record.each_cause([&](const Cause& cause) {
    const bool matters = cause.excess_ns() >= kLeastDelayNs || (worst && &cause == &*record.cause);
    if (!matters || !cause.charged_to_node()) return;
    std::vector<const Delay*> its_own;
    for (const Delay& delay : scenario.delays) {
      if (NodeId{delay.rank} == cause.node &&
          (execution_.span(delay).overlap_ns(window) > 0 ||
           std::ranges::count(earlier, &delay) > 0) &&
          cause.op.name().find(function_of(scenario.site_of(delay.call))) != std::string::npos) {
        its_own.push_back(&delay);
      }
    }
    innocent = innocent || its_own.empty();
    twice = !is_charged_once(cause, window, its_own) || twice;
  });
  const auto truth = [&] {
    return worst == nullptr ? ""
                            : fmt::format(", not {} for {} us of kind {} in call {} at site {}",
                                          worst->rank, worst->length_ns / kMicro, raw(worst->kind),
                                          worst->call, scenario.site_of(worst->call));
  };
  if (innocent) return "it blames a healthy rank" + truth();
  if (twice) return "it charges an earlier delay again, or for more than it cost";
  if (worst == nullptr) return "";
  ++findings_.held_up;
  if (record.unexamined && scenario.some_go_unexamined) return ++findings_.unexamined, "";
  if (!record.cause) return "it has no cause" + truth();
  if (record.cause->kind == CauseKind::profiler) return "it blames the profiler" + truth();
  ++(record.cause->charged_to_node() ? findings_.named : findings_.unknown);
  return "";
}

std::string Judge::check_record(const TrueBarrier& barrier, const Record& record) {
  const std::uint64_t generation = raw(record.generation);
  if (generation >= barrier.calls.size()) return "it never happened";
  const std::uint32_t call = barrier.calls[generation];
  const std::uint32_t last = last_rank(*barrier.members, call);
  ++findings_.generations;
  findings_.alone += record.ties.empty() ? 1 : 0;
  if (NodeId{last} != record.ready_last && !record.ties.contains(NodeId{last})) {
    return fmt::format("rank {} was last", last);
  }
  const Nanos true_ns = job_.run_time_ns(execution_.visit(call, raw(record.ready_last)).entered);
  if (std::abs(record.triggered_ns - true_ns) > record.error_ns + kResolutionNs) {
    return fmt::format("its time is off by {} ns", record.triggered_ns - true_ns);
  }
  if (execution_.scenario().host_of(raw(record.ready_last)) != 0) {
    findings_.errors_ns.push_back(record.error_ns);
  }

  Span window{barrier.created, execution_.visit(call, last).entered};
  if (generation > 0) {
    const std::uint32_t before = barrier.calls[generation - 1];
    window.from = execution_.visit(before, last_rank(*barrier.members, before)).entered;
  }
  // No delay counts that was over before the last generation at this place in the program began.
  const auto site_of = [&](std::uint64_t at) {
    return execution_.scenario().site_of(barrier.calls[at]);
  };
  std::uint64_t like = generation;
  while (like > 1 && (like == generation || site_of(like) != site_of(generation) ||
                      site_of(like - 1) != site_of(generation - 1))) {
    --like;
  }
  std::vector<const Delay*> earlier = earlier_on_path(call, last, *barrier.members, window);
  if (like > 1) {
    const std::uint32_t before = barrier.calls[like - 1];
    const SimTime began = execution_.visit(before, last_rank(*barrier.members, before)).entered;
    std::erase_if(earlier, [&](const Delay* delay) { return execution_.span(*delay).to < began; });
  }
  const std::string fault = check_cause(record, worst_on_path(call, last, window), window, earlier);
  return fault.empty() ? check_chain(record) : fault;
}

void Judge::check_run(const Ledger& ledger) {
  const Scenario& scenario = execution_.scenario();
  const std::vector<sim::Fault>& faults = scenario.conditions.faults;
  const bool healthy = faults.empty() && job_.deaths() == 0;
  const bool doomed = std::ranges::count(faults, SimTime::never(), &sim::Fault::until) > 0;
  if (ledger.breaches() > 0) complain("a generation was out of turn");
  const auto world = ledger.logs().find(BarrierId{hash_name("world")});
  const bool reads_complete = world != ledger.logs().end() && world->second.closed == "";

  std::size_t found = 0;
  for (const TrueBarrier& barrier : true_barriers(execution_)) {
    const auto entry = ledger.logs().find(BarrierId{hash_name(barrier.name)});
    if (entry == ledger.logs().end()) {
      if (!barrier.calls.empty() && (!doomed || reads_complete)) {
        complain(barrier.name + " is missing");
      }
      continue;
    }
    ++found;
    charged_ns_.clear();
    const Ledger::Log& log = entry->second;
    if (log.next < barrier.calls.size() && (!doomed || reads_complete || log.closed == "")) {
      complain(fmt::format("{} has {} of {} generations, and ends with '{}'", barrier.name,
                           log.next, barrier.calls.size(), log.closed.value_or("nothing")));
    } else if (!doomed && (!log.closed || log.closed->empty() == scenario.sigterm.has_value())) {
      complain(fmt::format("{} ends with '{}'", barrier.name, log.closed.value_or("nothing")));
    }
    for (const auto& [reason, count] : log.dropped) {
      findings_.dropped += count;
      if (healthy) complain(fmt::format("{} dropped {}: {}", barrier.name, count, reason));
    }
    for (const Record& record : log.records) {
      const std::string fault = check_record(barrier, record);
      if (fault.empty()) continue;
      complain(fmt::format("{} {}: {}: {}", barrier.name, raw(record.generation), fault,
                           describe(record)));
    }
  }
  if (found != ledger.barriers()) complain("a barrier was saved that never was");
}

}  // namespace

void Ledger::open(BarrierId barrier, const BarrierInfo& info) {
  const Log log{.info = info, .next = info.name == kStepsLog ? raw(info.first) : 0};
  breaches_ += logs_.try_emplace(barrier, log).second ? 0 : 1;
}

Ledger::Log& Ledger::take(BarrierId barrier, Generation generation) {
  Log& log = logs_.at(barrier);
  breaches_ += log.closed || raw(generation) != log.next++ ? 1 : 0;
  return log;
}

void Ledger::append(BarrierId barrier, Record record) {
  const Generation generation = record.generation;
  take(barrier, generation).records.push_back(std::move(record));
}

void Ledger::drop(BarrierId barrier, Generation generation, const std::string& reason) {
  const bool is_new = take(barrier, generation).dropped[reason]++ == 0;
  if (is_new && Reason::of_drop(reason).code == kOtherReason) ++breaches_;
}

void Ledger::close(BarrierId barrier, const std::string& failure) {
  breaches_ += std::exchange(logs_.at(barrier).closed, failure) ? 1 : 0;
}

void Ledger::waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) {
  logs_.at(barrier).waiting = {open, missing};
}

void Findings::add(const Findings& more) {
  for (const auto count :
       {&Findings::generations, &Findings::alone, &Findings::dropped, &Findings::held_up,
        &Findings::named, &Findings::unknown, &Findings::unexamined, &Findings::wrong}) {
    this->*count += more.*count;
  }
  errors_ns.insert(errors_ns.end(), more.errors_ns.begin(), more.errors_ns.end());
}

Findings judge(const Execution& execution, const Job& job, const Ledger& ledger) {
  Judge judge(execution, job);
  judge.check_run(ledger);
  return judge.take();
}

Findings judge(const Scenario& scenario) {
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger);
  const bool ended = job.finish();
  Findings findings = judge(execution, job, ledger);
  if (!ended) ++findings.wrong, findings.complaints.emplace_back("an agent never stopped");
  return findings;
}

}  // namespace lastin::mpi_sim
