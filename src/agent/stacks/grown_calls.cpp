#include "agent/stacks/grown_calls.h"

#include <algorithm>

#include "agent/stacks/activity.h"
#include "agent/stacks/delay_place.h"
#include "agent/stacks/like_runs.h"

namespace lastin::agent {
namespace {

// A lesser delay can fall between any two samples.
constexpr Nanos kLeastPlacedNs = 8 * kMilli;
// Each takes the agent some tens of microseconds to unwind.
constexpr std::size_t kMostUsualTraces = 40;
constexpr std::size_t kMostUsualRuns = 128;

std::vector<Trace> traces_of(const OpRun& run, HostView& host, const RunClock& clock) {
  return Samples(*run.rank, run.lane, *run.work, 0, host, clock).running_traces();
}

// Of the rank's own runs, since its peers may run other routines in the same op. Their times are
// scaled to the usual length. Later runs count too, whose samples may have taken others' place.
std::vector<Trace> usual_traces(const OpRun& run, const LateRun& late, HostView& host,
                                const RunClock& clock) {
  std::vector<Trace> usual;
  for (const OpRun& like :
       own_runs_like(run, clock.horizon(), {late.usual_ns, late.delay_ns / 4}, kMostUsualRuns)) {
    if (usual.size() >= kMostUsualTraces) break;
    if (4 * like.waited_ns() > late.usual_ns) continue;
    const double scale = static_cast<double>(late.usual_ns) /
                         static_cast<double>(std::max<Nanos>(like.length_ns(), 1));
    for (Trace& trace : traces_of(like, host, clock)) {
      trace.into_run_ns = static_cast<Nanos>(scale * static_cast<double>(trace.into_run_ns));
      usual.push_back(std::move(trace));
    }
  }
  return usual;
}

}  // namespace

void find_grown_calls(Cause& cause, Ranks& ranks, std::uint16_t lane, const Stretch& work,
                      const RunClock& clock) {
  OpRun run{&ranks.find(cause.node), lane, &work};
  if (cause.state != ThreadState::running || cause.excess_ns() < kLeastDescribedNs) return;
  // It has become another thread's, and those are sampled only while the op is overdue.
  if (cause.sampled_ns || cause.op != run.rank->op(work.op).kind->work) {
    if (!cause.stack.empty() && !outweighs_usual_work(cause.excess_ns(), cause.typical_ns))
      cause.sampled_ns = cause.excess_ns();
    return;
  }

  // What all did is best seen on a rank that did no more.
  const auto did_more = [&](const OpRun& one) {
    return cause.scope == CauseScope::all &&
           one.own_ns() - cause.duration_ns >= cause.excess_ns() / 2;
  };
  if (did_more(run)) {
    const auto like = peers_runs_like(run, ranks, {cause.duration_ns, cause.excess_ns() / 4});
    if (!like.empty()) run = like.front();
  }
  const Nanos own_ns = std::max(run.own_ns(), cause.excess_ns());
  const std::vector<Trace> traces = traces_of(run, ranks.host(), clock);
  const LateRun late{traces, own_ns - cause.excess_ns(), cause.excess_ns(),
                     std::max<Nanos>(run.length_ns() - own_ns, 0)};
  DelayPlace place = place_delay(late, {});
  if (!place.sure && !traces.empty() && late.delay_ns >= kLeastPlacedNs)
    place = place_delay(late, usual_traces(run, late, ranks.host(), clock));
  cause.stack = stack_of(place.trace);
  if (place.trace == nullptr || (place.sure && !did_more(run))) return;
  const auto overdue = std::ranges::find(traces, false, &Trace::on_time);
  cause.sampled_ns = overdue != traces.end()
                         ? std::max<Nanos>(run.length_ns() - overdue->into_run_ns, 1)
                         : cause.excess_ns();
}

}  // namespace lastin::agent
