#include "query/totals/timed_charges.h"

#include <algorithm>
#include <cmath>

#include "record/same_op.h"
#include "steps/chain_loops.h"

namespace lastin::query {
namespace {

// Bounded, since a damaged record can hold any times.
Nanos earlier_by(Nanos at_ns, Nanos length_ns) {
  return at_ns - std::clamp<Nanos>(length_ns, 0, at_ns);
}

// An unusual run of an op, or a stall, that the chain lists.
struct ListedRun {
  CauseKind kind;
  NodeId node;
  const Link* link;
  Nanos left_ns;  // Of its excess, what no cause has been given yet.
  Period period;  // That lies at its end.
  bool folded;
  Period widest = period;

  [[nodiscard]] bool may_be_of(const Cause& cause) const {
    return kind == cause.kind && (node == cause.node || !cause.charged_to_node()) &&
           (kind != CauseKind::op || same_op(link->op, cause.op));
  }
};

class Placer {
 public:
  Placer(const Record& record, bool mpi) {
    const Nanos triggered_ns = std::max<Nanos>(record.triggered_ns, 0);
    whole_ = {earlier_by(triggered_ns, record.duration_ns), triggered_ns};
    arrived_ns_ = triggered_ns;
    if (record.chains.empty()) return;
    record.each_cause([&](const Cause& cause) {
      if (is_on_way_up(cause)) arrived_ns_ = earlier_by(arrived_ns_, cause.excess_ns());
    });
    links_ = record.chains.front().links;
    const std::span<const Link> walked = walked_links(record.chains.front());
    Nanos at_ns = arrived_ns_;
    for (const Link& link : walked) {
      const Period run{earlier_by(at_ns, link.duration_ns), at_ns};
      at_ns = earlier_by(run.from_ns, link.wait_ns);
      // Under MPI a stall lies inside its link.
      list(link, run, {at_ns, mpi ? run.to_ns : run.from_ns}, false);
    }
    unlisted_ = whole_;
    if (const auto& fold = record.chains.front().fold) {
      Nanos from_ns = earlier_by(at_ns, fold->total_ns);
      for (const Link& link : links_.subspan(walked.size()))
        from_ns = earlier_by(earlier_by(from_ns, link.duration_ns), link.wait_ns);
      if (from_ns < at_ns) unlisted_ = {from_ns, at_ns};
    }
    for (const Link& link : links_.subspan(walked.size())) list(link, *unlisted_, *unlisted_, true);
    std::ranges::stable_sort(runs_, std::greater(), &ListedRun::left_ns);
  }

  void place(const Cause& cause, std::uint8_t index, std::vector<TimedCharge>& charges) {
    Nanos left_ns = cause.excess_ns();
    OpId own_id = cause.op_id;
    const auto add = [&](Nanos part_ns, OpId run, Period period, Period widest, bool folded) {
      Culprit culprit = Culprit::of(cause);
      culprit.excess_ns = part_ns;
      charges.push_back({culprit, cause.peer, run, period, widest, folded, index});
      left_ns -= part_ns;
      if (run == own_id) own_id = {};
    };
    if (left_ns <= 0) return;
    if (!links_.empty() && is_on_way_up(cause)) {
      const Nanos to_ns = std::min(add_times(arrived_ns_, left_ns), whole_.to_ns);
      const Period way_up{std::exchange(arrived_ns_, to_ns), to_ns};
      return add(left_ns, own_id, way_up, way_up, false);
    }
    const Link* worst = cause.link && *cause.link < links_.size() ? &links_[*cause.link] : nullptr;
    for (const bool is_worst : {true, false}) {
      for (ListedRun& run : runs_) {
        const Nanos part_ns = std::min(run.left_ns, left_ns);
        if ((run.link == worst) != is_worst || part_ns <= 0 || !run.may_be_of(cause)) continue;
        run.left_ns -= part_ns;
        Period period = run.period;
        // A run is overdue at its end, but a stop may have come at any time.
        if (!run.folded && cause.state != ThreadState::stopped)
          period.from_ns = run.period.to_ns = earlier_by(period.to_ns, part_ns);
        const OpId stall_id = is_worst ? own_id : OpId{};
        add(part_ns, run.kind == CauseKind::op ? run.link->op_id : stall_id, period, run.widest,
            run.folded);
      }
    }
    if (left_ns > 0)
      add(left_ns, own_id, unlisted_.value_or(whole_), unlisted_.value_or(whole_), true);
  }

 private:
  static bool is_on_way_up(const Cause& cause) {
    return !cause.link && cause.kind != CauseKind::op && cause.runs == 1;
  }

  void list(const Link& link, Period run, Period wait, bool folded) {
    const auto excess_ns = [](Nanos duration_ns, Nanos typical_ns) {
      return earlier_by(std::max<Nanos>(duration_ns, 0), typical_ns);
    };
    if (link.unusual) {
      runs_.push_back({CauseKind::op, link.node, &link,
                       excess_ns(link.duration_ns, link.typical_ns.value_or(0)), run, folded});
    }
    for (const Stall& stall : link.stalls) {
      runs_.push_back({stall.kind, stall.node, &link,
                       excess_ns(stall.duration_ns, stall.typical_ns), wait, folded});
    }
  }

  Period whole_;
  std::optional<Period> unlisted_;
  Nanos arrived_ns_;  // The stalls on the way up that are yet to be placed begin here.
  std::span<const Link> links_;
  std::vector<ListedRun> runs_;  // Worst first.
};

}  // namespace

Nanos TimedCharge::part_in_ns(Period other) const {
  if (other.from_ns <= period.from_ns && period.from_ns < other.to_ns &&
      period.to_ns <= other.to_ns)
    return culprit.excess_ns;
  return std::llround(period.share_in(other) * static_cast<double>(culprit.excess_ns));
}

std::vector<TimedCharge> timed_charges(const Record& record, bool mpi) {
  std::vector<TimedCharge> charges;
  if (!record.cause) return charges;
  Placer placer(record, mpi);
  // Of a run that has a cause of each scope, the node's own part is the last.
  for (const bool own : {true, false}) {
    std::uint8_t index = 0;
    record.each_cause([&](const Cause& cause) {
      if (cause.charged_to_node() == own) placer.place(cause, index, charges);
      ++index;
    });
  }
  return charges;
}

}  // namespace lastin::query
