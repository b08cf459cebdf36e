#include "blame/cause_parts.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>

namespace lastin {
namespace {

Nanos excess_of(const Link& run) { return run.duration_ns - run.typical_ns.value_or(0); }

}  // namespace

std::vector<Cause> divide_cause(const Cause& cause, std::span<const JudgedRun> judged,
                                const Record& record, CommonExcess& common) {
  const std::vector<Link>& links = record.chains.front().links;
  const auto nearest_to = [&](const TimedDelay& delay) {
    return std::ranges::min(judged, {}, [&](const JudgedRun& one) {
      return std::tuple(one.link != delay.link,
                        std::abs(excess_of(links[one.link]) - delay.excess_ns),
                        std::max(one.link, delay.link) - std::min(one.link, delay.link));
    });
  };
  const auto common_like_ns = [&](const JudgedRun& like, Nanos excess_ns) {
    const Nanos like_ns = excess_of(links[like.link]);
    if (like.common_ns >= like_ns) return excess_ns;
    return static_cast<Nanos>(static_cast<double>(excess_ns) / static_cast<double>(like_ns) *
                              static_cast<double>(like.common_ns));
  };
  std::vector<CauseSum> sums;
  // Each cause points to its listed run with most excess.
  const auto add = [&](const Cause& runs, Nanos common_ns, bool listed) {
    Cause all = runs;
    all.scope = CauseScope::all;
    Cause own = runs;
    own.typical_ns = all.duration_ns = runs.typical_ns + common_ns;
    for (const Cause& part : {all, own}) {
      if (part.excess_ns() > 0) add_cause(sums, {part, listed ? part.excess_ns() : 0});
    }
  };

  CommonExcess found;
  Cause unlisted = cause;  // A fold's link can stand for more runs than its own.
  JudgedRun like_unlisted = judged.back();
  Nanos least_folded_ns = cause.excess_ns();
  for (const TimedDelay& delay : delays_of(cause, record)) {
    const Link& link = links[delay.link];
    Cause run = cause;
    run.op = link.op;
    run.duration_ns = link.duration_ns;
    run.typical_ns = link.typical_ns.value_or(0);
    run.link = delay.link;
    run.op_id = link.op_id;
    run.runs = 1;
    // A damaged message can hold any times.
    if (run.typical_ns < 0 || run.typical_ns > unlisted.typical_ns || delay.excess_ns < 0 ||
        run.duration_ns > unlisted.duration_ns) {
      return {cause};
    }
    const JudgedRun like = nearest_to(delay);
    if (link.delayed_by == DelayedBy::folded && delay.excess_ns <= least_folded_ns) {
      least_folded_ns = delay.excess_ns;
      like_unlisted = like;
    }
    found[delay.link] = common_like_ns(like, delay.excess_ns);
    add(run, found[delay.link], true);
    unlisted.duration_ns -= run.duration_ns;
    unlisted.typical_ns -= run.typical_ns;
    --unlisted.runs;
  }
  add(unlisted, common_like_ns(like_unlisted, unlisted.excess_ns()), false);

  if (sums.empty()) return {cause};
  if (sums.size() == 1) return {sums[0].cause};
  common.merge(found);
  return {sums[0].cause, sums[1].cause};
}

void unmark_uncharged_runs(const CommonExcess& common, Record& record) {
  if (!record.cause) return;
  for (const auto& run : common) {
    Link& link = record.chains.front().links[run.first];
    bool has_cause = false;
    bool charged = false;
    record.each_cause([&](const Cause& cause) {
      if (cause.kind != CauseKind::op || cause.node != link.node || !same_op(cause.op, link.op))
        return;
      has_cause = true;
      charged = charged || run.second != (cause.scope == CauseScope::all ? 0 : excess_of(link));
    });
    link.unusual = charged || !has_cause;
  }
}

}  // namespace lastin
