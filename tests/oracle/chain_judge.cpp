#include "oracle/chain_judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "oracle/cause_judge.h"
#include "record/columns.h"

namespace lastin::oracle {
namespace {

// An op that arrives this far ahead waits for a trigger, as the manual says.
constexpr std::uint64_t kMostAhead = 4'096;

// Lengths are measured on clocks that may be off by 500 ppm, and tick in whole nanoseconds.
bool measured_as(Nanos true_ns, Nanos measured_ns, Nanos slack_ns = 0) {
  return std::abs(measured_ns - true_ns) <= true_ns / 2'000 + 2 + slack_ns;
}

bool same_run(const Link& a, const Link& b) { return a.node == b.node && a.op_id == b.op_id; }

// A link that repeats the run before it, and displaces nothing, is a part of that run's wait.
Link as_released(const Chain& chain, std::size_t index, bool displaced) {
  Link released = chain.links[index];
  if (!displaced && index > 0 && same_run(released, chain.links[index - 1]))
    released.wait_ns += released.duration_ns + chain.links[index - 1].wait_ns;
  return released;
}

}  // namespace

void ChainJudge::judge(std::uint32_t barrier, const Record& record, std::span<const Record> earlier,
                       Complaints& complaints) const {
  if (is_ordinary(record)) {
    const auto check = [&](NodeId node, const Label& op) {
      const Run* arrival = history_.arrival(barrier, raw(record.generation), raw(node));
      if (workload_.ops[arrival->op].name != op.name())
        complaints.push_back(fmt::format("node {} did not arrive from {}", raw(node), op.name()));
    };
    check(record.ready_last, record.chains[0].links[0].op);
    return check(record.waited_on.value().node, record.waited_on.value().op);
  }
  for (const Chain& chain : record.chains) {
    const std::string wrong = judge_chain(barrier, record, chain, earlier);
    if (!wrong.empty()) complaints.push_back(wrong);
  }
  for (const NodeId node : {record.ready_last, record.waited_on.value().node}) {
    if (std::ranges::none_of(record.chains, [&](const Chain& chain) {
          return !chain.links.empty() && chain.links[0].node == node;
        })) {
      complaints.push_back(fmt::format("no chain starts at node {}", raw(node)));
    }
  }
  if (!complaints.empty()) return;

  const std::vector<Link>& links = record.chains[0].links;
  if (!record.cause && links[0].node != record.ready_last)
    complaints.emplace_back("the wrong chain comes first");
  record.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::op) return;
    const std::size_t index = cause.link.value_or(links.size());
    if (index >= links.size() || links[index].node != cause.node || links[index].op != cause.op ||
        !links[index].unusual) {
      complaints.emplace_back("a cause is not the link that it points to");
    } else if (!sums_up(cause, record, earlier, history_)) {
      complaints.push_back(fmt::format("the cause on link {} is not the sum of its runs", index));
    }
  });
}

std::string ChainJudge::judge_chain(std::uint32_t barrier, const Record& record, const Chain& chain,
                                    std::span<const Record> earlier) const {
  if (chain.links.empty()) return "a chain is empty";
  const Run* previous = nullptr;
  bool displaced = false;  // The link before stands for `previous` and the ops after it.
  for (std::size_t index = 0; index < chain.links.size(); ++index) {
    const Link& link = chain.links[index];
    const auto wrong = [&](std::string_view what) {
      return fmt::format("link {} ({} on node {}, op {}): {}", index, link.op.name(),
                         raw(link.node), raw(link.op_id), what);
    };
    // A fold lists a slow message or relay as a link with no op.
    if (index > 0 && link.delayed_by == DelayedBy::folded && link.op.name() == "(wait)" &&
        !link.stalls.empty()) {
      if (!truly_waited(barrier, record, earlier, link)) return wrong("nobody waited so");
      continue;
    }
    const Run* run = history_.find(link.node, link.op_id);
    // A hog's link has the number of the op that it kept waiting. In a fold that may be left out.
    if (run != nullptr && link.unusual && link.typical_ns == 0 && workload_.workers > 1 &&
        took_a_worker(link, *run)) {
      if (index == 0 || (chain.links[index - 1].delayed_by != DelayedBy::folded && run != previous))
        return wrong("is out of place");
      continue;
    }
    if (run != nullptr && run == previous && link.typical_ns == 0) {
      const Link& next = chain.links[std::min(index + 1, chain.links.size() - 1)];
      previous = first_displaced(link, *run, history_.find(next.node, next.op_id));
      if (previous == nullptr) return wrong("kept no worker for that long");
      displaced = true;
      continue;
    }
    if (run == nullptr || workload_.ops[run->op].name != link.op.name()) return wrong("never ran");
    if (!measured_as(run->length_ns(), link.duration_ns)) {
      return wrong(fmt::format("took {} ns, not {}", run->length_ns(), link.duration_ns));
    }
    if (index == 0 && run != history_.arrival(barrier, raw(record.generation), run->node)) {
      return wrong("is not an arrival of this generation");
    }
    if (index != 0) {
      const Link released = as_released(chain, index - 1, std::exchange(displaced, false));
      const std::string release = judge_release(released, *previous, *run);
      if (!release.empty()) return wrong(release);
    }
    previous = run;
  }
  if (chain.fold || !chain.continues_in) return judge_end(barrier, chain, *previous);
  const Link released = as_released(chain, chain.links.size() - 1, displaced);
  if (holds_the_release(earlier, *chain.continues_in, released, *previous)) return "";
  return "a chain goes on in a record that lacks its next link";
}

// That record may in turn leave the link to one before it.
bool ChainJudge::holds_the_release(std::span<const Record> records, Generation generation,
                                   const Link& link, const Run& run) const {
  const auto released_it = [&](const Link& held) {
    const Run* next = history_.find(held.node, held.op_id);
    return next != nullptr && judge_release(link, run, *next).empty();
  };
  std::set<Generation> named{generation};
  for (auto record = records.rbegin(); record != records.rend() && !named.empty(); ++record) {
    if (named.erase(record->generation) == 0) continue;
    for (const Chain& chain : record->chains) {
      if (std::ranges::any_of(chain.links, released_it)) return true;
      if (chain.continues_in) named.insert(*chain.continues_in);
    }
  }
  return false;
}

// Whether, since the last record with a chain, an op began that long after a sender on one of the
// stall's nodes ended, or after the last arrival at a generation whose trigger it waited for.
bool ChainJudge::truly_waited(std::uint32_t barrier, const Record& record,
                              std::span<const Record> earlier, const Link& link) const {
  const Stall& stall = link.stalls.front();
  if (link.node != stall.node || link.wait_ns != stall.duration_ns) return false;
  const auto was_kept = [&](const Run& run) {
    const auto since = [&](const Run* before) {
      const Nanos waited_ns = run.begin_ns - before->end_ns;
      return waited_ns >= stall.duration_ns ||
             measured_as(waited_ns, stall.duration_ns, transit_ns_.value_or(0));
    };
    const auto is_an_end = [&](std::uint32_t node) {
      return node == raw(stall.node) || node == raw(stall.peer);
    };
    for (const Run* input : history_.inputs(run)) {
      if ((is_an_end(run.node) || is_an_end(input->node)) && since(input)) return true;
    }
    for (const WorkloadWait& wait : workload_.ops[run.op].after) {
      const auto step = workload_.awaited_step(wait, run.step);
      if (step && wait.kind == WorkloadWait::Kind::barrier &&
          since(history_.arrivals(wait.target, *step / workload_.barriers[wait.target].every)[0]))
        return true;
    }
    return run.step > kMostAhead && is_an_end(run.node) &&
           waited_for_trigger(run, barrier, run.step - 1 - kMostAhead) &&
           since(history_.arrivals(barrier, run.step - 1 - kMostAhead)[0]);
  };
  const auto ready_ns = [&](const Record& one) {
    return history_.arrivals(barrier, raw(one.generation))[0]->end_ns;
  };
  const auto walked = std::find_if(earlier.rbegin(), earlier.rend(),
                                   [](const Record& one) { return !is_ordinary(one); });
  const Nanos from_ns = walked == earlier.rend() ? 0 : ready_ns(*walked);
  const Nanos until_ns = ready_ns(record);
  for (std::uint32_t node = 0; node < workload_.nodes; ++node) {
    for (std::uint64_t id = 1; const Run* run = history_.find(NodeId{node}, OpId{id}); ++id) {
      if (from_ns <= run->begin_ns && run->begin_ns <= until_ns && was_kept(*run)) return true;
    }
  }
  return false;
}

// The link of an occasional op beside the path takes the place of the last ops before `queued`.
// This is the first of those, if the link's op held a worker for half as long or more by then.
const Run* ChainJudge::first_displaced(const Link& link, const Run& queued, const Run* next) const {
  const auto op = std::ranges::find(workload_.ops, link.op.name(), &WorkloadOp::name);
  if (op == workload_.ops.end() || workload_.workers == 1) return nullptr;
  const Run* first = nullptr;
  Nanos busy_from_ns = queued.begin_ns;
  for (std::uint64_t id = raw(link.op_id) - 1; const Run* run = history_.find(link.node, OpId{id});
       --id) {
    if (run->end_ns < busy_from_ns) break;
    busy_from_ns = std::min(busy_from_ns, run->begin_ns);
    if (!measured_as(queued.begin_ns - run->begin_ns, link.duration_ns)) continue;
    // Another worker may have begun one at nearly the same time.
    const bool follows_next = link.delayed_by == DelayedBy::worker
                                  ? next != nullptr && next->end_ns == run->begin_ns
                                  : std::ranges::count(history_.inputs(*run), next) > 0;
    if (first == nullptr || follows_next) first = run;
  }
  const auto index = static_cast<std::uint32_t>(op - workload_.ops.begin());
  for (std::uint64_t step = 0; const Run* hog = history_.find(queued.node, index, step);
       step += op->every) {
    const Nanos held_ns =
        std::min(hog->end_ns, queued.begin_ns) - std::max(hog->begin_ns, busy_from_ns);
    if (2 * held_ns >= link.duration_ns) return first;
  }
  return nullptr;
}

// Whether an overdue run of the link's op held a worker for at least the link's time while `queued`
// was waiting for one.
bool ChainJudge::took_a_worker(const Link& link, const Run& queued) const {
  const auto op = std::ranges::find(workload_.ops, link.op.name(), &WorkloadOp::name);
  if (op == workload_.ops.end()) return false;
  const auto index = static_cast<std::uint32_t>(op - workload_.ops.begin());
  Nanos ready_ns = 0;
  for (const Run* input : history_.inputs(queued)) ready_ns = std::max(ready_ns, input->end_ns);
  for (std::uint64_t step = 0; const Run* run = history_.find(queued.node, index, step);
       step += op->every) {
    const Nanos held_ns =
        std::min(run->end_ns, queued.begin_ns) - std::max(run->begin_ns, ready_ns);
    if (held_ns <= 0 || link.duration_ns <= 0 ||
        run->length_ns() <= op->duration_ns + op->jitter_ns)
      continue;
    if (held_ns >= link.duration_ns || measured_as(held_ns, link.duration_ns)) return true;
  }
  return false;
}

// Whether `receiver` takes mail from the sender's op on another node, and lags so far behind that
// the sender must wait for it to ask for more.
bool ChainJudge::held_back(const Run& sender, const Run& receiver) const {
  // The manual's 8 MiB, at 400 bytes for a short message.
  constexpr std::uint64_t kUnclaimedMessages = (8 << 20) / 400;
  const auto each_step = workload_.ops[sender.op].waiters.size();
  return std::ranges::any_of(history_.inputs(receiver), [&](const Run* input) {
    return input->node == sender.node && input->node != receiver.node && input->op == sender.op &&
           input->step + kUnclaimedMessages / each_step <= sender.step + 1;
  });
}

std::string ChainJudge::judge_release(const Link& link, const Run& run, const Run& next) const {
  if (link.delayed_by == DelayedBy::folded) return "";
  if (next.end_ns > run.begin_ns) return "ended after the link before it began";
  const std::vector<const Run*> inputs = history_.inputs(run);
  const bool is_input = std::ranges::count(inputs, &next) != 0;
  // How much later than `next` another input can have ended without being the last.
  std::optional<Nanos> lead_ns = transit_ns_;
  switch (link.delayed_by) {
    case DelayedBy::event:
    case DelayedBy::spawn:
    case DelayedBy::worker:
      if (next.node != run.node) return "is on another node, with no message";
      if (link.delayed_by == DelayedBy::event && !is_input) return "is not waited for";
      if (link.delayed_by == DelayedBy::worker && next.end_ns != run.begin_ns) {
        return "did not hand over the worker";
      }
      lead_ns = 0;
      break;
    case DelayedBy::message:
      if (!is_input && held_back(run, next)) break;
      if (!is_input || next.node == run.node) return "sent no such message";
      break;
    case DelayedBy::barrier: {
      const auto other = crossed(link, run);
      if (!other) return "is behind a trigger that was not waited for";
      const std::uint64_t generation = raw(link.crossed.value().generation);
      if (&next != history_.arrival(*other, generation, next.node)) return "did not arrive there";
      if (!transit_ns_) return "";
      const Nanos latest_ns = history_.arrivals(*other, generation)[0]->end_ns;
      // No tree that is tested has more than 16 levels.
      return latest_ns - next.end_ns <= 16 * *transit_ns_ ? "" : "was not last at that barrier";
    }
    default:
      return "follows the start";
  }
  if (!lead_ns) return "";
  for (const Run* input : inputs) {
    if (input->end_ns > next.end_ns + *lead_ns) return "was not the last precondition";
  }
  const Nanos waited_ns = run.begin_ns - next.end_ns;
  if (measured_as(waited_ns, link.wait_ns, *lead_ns)) return "";
  return fmt::format("was followed by a wait of {} ns, not {}", waited_ns, link.wait_ns);
}

std::string ChainJudge::judge_end(std::uint32_t barrier, const Chain& chain, const Run& run) const {
  const Link& last = chain.links.back();
  if (chain.fold) return last.delayed_by == DelayedBy::folded ? "" : "a fold is not marked";
  if (last.delayed_by == DelayedBy::start && run.step == 0) return "";
  if (last.delayed_by == DelayedBy::barrier && crossed(last, run) == barrier) return "";
  if (last.crossed && last.crossed->barrier.name() == workload_.barriers[barrier].name &&
      raw(last.crossed->generation) + kMostAhead <= run.step) {
    const bool waited = waited_for_trigger(run, barrier, raw(last.crossed->generation));
    return waited ? "" : "a chain ends at a trigger that its op did not wait for";
  }
  return fmt::format("a chain breaks off after {} links", chain.links.size());
}

// Whether the run began only after that generation's last arrival, and later than its inputs let
// it.
bool ChainJudge::waited_for_trigger(const Run& run, std::uint32_t barrier,
                                    std::uint64_t generation) const {
  const std::vector<const Run*> arrivals = history_.arrivals(barrier, generation);
  return !arrivals.empty() && arrivals[0]->end_ns <= run.begin_ns &&
         std::ranges::all_of(history_.inputs(run),
                             [&](const Run* input) { return input->end_ns < run.begin_ns; });
}

std::optional<std::uint32_t> ChainJudge::crossed(const Link& link, const Run& run) const {
  if (!link.crossed) return std::nullopt;
  for (const WorkloadWait& wait : workload_.ops[run.op].after) {
    if (wait.kind != WorkloadWait::Kind::barrier) continue;
    const WorkloadBarrier& barrier = workload_.barriers[wait.target];
    if (barrier.name == link.crossed->barrier.name() &&
        workload_.awaited_step(wait, run.step) == raw(link.crossed->generation) * barrier.every) {
      return wait.target;
    }
  }
  return std::nullopt;
}

}  // namespace lastin::oracle
