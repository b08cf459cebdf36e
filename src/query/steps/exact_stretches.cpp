#include "query/steps/exact_stretches.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "blame/cause_sum.h"
#include "query/steps/step_source.h"
#include "query/totals/timed_charges.h"
#include "steps/chain_loops.h"
#include "steps/usual_step.h"

namespace lastin::query {
namespace {

// Steps and generations are each stored with rounded times.
constexpr Nanos kRoundingNs = kMicro;
constexpr Period kAllTime{0, std::numeric_limits<Nanos>::max()};

Period time_taken(const Record& record) {
  return {add_times(record.triggered_ns, -record.duration_ns), record.triggered_ns};
}

// A generation's time before some steps, in them, and after them.
using Sides = std::array<Period, 3>;
constexpr std::size_t kInside = 1;

// The excess of each cause on one side. A chain does not tell where in a run that lay, but the
// steps' own causes do. What they leave, such as a delay that each of them has, is divided by the
// chain.
std::vector<Nanos> excess_on_side_ns(const Record& record, const Sides& sides, std::size_t wanted,
                                     const Source& steps, Span span) {
  const Period whole = time_taken(record);
  std::vector<const Cause*> causes;
  record.each_cause([&](const Cause& cause) { causes.push_back(&cause); });
  std::vector<std::array<double, 3>> room_ns(causes.size());  // That its runs took on each side.
  std::vector<double> by_chain_ns(causes.size());
  for (const TimedCharge& charge : timed_charges(record, true)) {
    for (std::size_t side = 0; side < sides.size(); ++side) {
      Period part = sides.at(side);
      if (part.length_ns() == 0) continue;
      // Another component's delay from before the generation holds up its first part.
      if (part.from_ns == whole.from_ns) part.from_ns = 0;
      room_ns.at(charge.cause).at(side) +=
          static_cast<double>(charge.widest.within(part).length_ns());
      if (side == wanted)
        by_chain_ns.at(charge.cause) += static_cast<double>(charge.part_in_ns(part));
    }
  }
  std::vector<std::array<double, 3>> listed_ns(causes.size());
  const auto add_listed = [&](const Record& step) {
    const std::size_t side = step.generation < span.from ? 0 : step.generation < span.end ? 1 : 2;
    step.each_cause([&](const Cause& own) {
      for (std::size_t i = 0; i < causes.size(); ++i) {
        if (!same_culprit(own, *causes[i])) continue;
        double& sum_ns = listed_ns[i].at(side);
        sum_ns =
            std::clamp(sum_ns + static_cast<double>(own.excess_ns()), 0.0, room_ns[i].at(side));
      }
    });
  };
  Span touched = resolve(steps, {}).settled;
  const bool follows_set_up = span.from == touched.from;
  if (const auto last = first_saved_after(steps, touched, whole.to_ns - 1))
    touched.end = last->generation + 1;
  const auto first = first_saved_after(steps, touched, whole.from_ns);
  Sweep{.level = kEntriesOnly, .walked_only = true, .saved = add_listed}.run(
      steps, {first ? first->generation : touched.end, touched.end});

  std::vector<Nanos> parts_ns;
  for (std::size_t i = 0; i < causes.size(); ++i) {
    const double excess_ns = std::max(static_cast<double>(causes[i]->excess_ns()), 1.0);
    if (follows_set_up)
      listed_ns[i][0] =
          std::clamp(excess_ns - listed_ns[i][1] - listed_ns[i][2], 0.0, room_ns[i][0]);
    const double in_steps_ns = std::reduce(listed_ns[i].begin(), listed_ns[i].end());
    const double share = listed_ns[i].at(wanted) / std::max(in_steps_ns, excess_ns) +
                         std::max(1 - in_steps_ns / excess_ns, 0.0) * by_chain_ns[i] / excess_ns;
    parts_ns.push_back(
        std::min<Nanos>(std::llround(share * excess_ns), sides.at(wanted).length_ns()));
  }
  return parts_ns;
}

void cut_causes(Record& record, std::span<const Nanos> parts_ns) {
  std::vector<CauseSum> kept;
  auto next = parts_ns.begin();
  record.each_cause([&](Cause cause) {
    const Nanos part_ns = *next++;
    // A sliver of a long delay is the error of its placing, and no cause of these steps.
    if (part_ns <= std::min(kLeastStepExcessNs, cause.excess_ns() / 2)) return;
    cause.duration_ns = add_times(cause.typical_ns, part_ns);
    kept.push_back({cause});
  });
  record.cause.reset();
  record.other_causes.clear();
  std::ranges::stable_sort(kept, std::greater(), &CauseSum::worst_ns);
  set_causes(record, kept);
}

// Leaves a link with those times. All of them may be a cause's.
void shorten(Link& link, Nanos duration_ns, Nanos wait_ns, const Record& record) {
  if (duration_ns == link.duration_ns && wait_ns == link.wait_ns) return;
  link.duration_ns = duration_ns;
  link.wait_ns = wait_ns;
  link.typical_ns = 0;
  for (Stall& stall : link.stalls) {
    stall.duration_ns = stall.typical_ns = 0;
    record.each_cause([&](const Cause& cause) {
      if (cause.kind == stall.kind)
        stall.duration_ns = add_times(stall.duration_ns, cause.excess_ns());
    });
  }
}

void cut_chain(GenerationPart& cut, Period part) {
  Record& record = cut.record;
  if (record.chains.empty()) return;
  record.chains.resize(1);
  std::vector<Link>& links = record.chains.front().links;
  const std::size_t walked = walked_links(record.chains.front()).size();
  Period rest = time_taken(record);
  const auto go_back = [&](Nanos length_ns) {
    const Nanos to_ns = rest.to_ns;
    rest.to_ns -= std::clamp<Nanos>(length_ns, 0, rest.length_ns());
    return Period{rest.to_ns, to_ns}.within(part).length_ns();
  };
  for (Link& link : std::span(links).first(walked)) {
    const bool ends_later = rest.to_ns > part.to_ns;
    const Nanos duration_ns = go_back(link.duration_ns);
    shorten(link, duration_ns, go_back(link.wait_ns), record);
    if (ends_later && link.duration_ns + link.wait_ns > 0) cut.unended = link;
  }
  const auto folded_part = [share = rest.share_in(part)](Nanos time_ns) {
    return static_cast<Nanos>(std::llround(share * static_cast<double>(time_ns)));
  };
  for (Link& link : std::span(links).subspan(walked))
    shorten(link, folded_part(link.duration_ns), folded_part(link.wait_ns), record);
  std::erase_if(links, [](const Link& link) { return link.duration_ns == 0 && link.wait_ns == 0; });
}

// Cuts the stretch's ends to those of the bounds that are not kAllTime's.
void cut_ends(ExactStretch& stretch, Period bounds, const Source& steps, Span span) {
  const Span own = stretch.span;
  if (own.empty()) return;
  std::set<Generation> ends;
  if (bounds.from_ns != kAllTime.from_ns) {
    ends.insert({Generation{std::max<std::uint64_t>(raw(own.from), 1) - 1}, own.from});
    stretch.period.from_ns = bounds.from_ns;
  }
  if (bounds.to_ns != kAllTime.to_ns) {
    ends.insert({own.last(), own.end});
    stretch.period.to_ns = bounds.to_ns;
  }
  const auto cut = [&](const Record& record) {
    const Generation at = record.generation;
    const Period whole = time_taken(record);
    const Sides sides = {whole.within({0, bounds.from_ns}), whole.within(bounds),
                         whole.within({bounds.to_ns, kAllTime.to_ns})};
    const bool counts = own.holds(at);
    const Nanos inside_ns = sides[kInside].length_ns();
    if ((counts ? whole.length_ns() - inside_ns : inside_ns) < kRoundingNs) return;
    if (at == own.from) {
      stretch.whole.from = at + 1;
    } else if (counts) {
      stretch.whole.end = at;
    }
    stretch.touched = stretch.touched.with({at, at + 1});
    for (std::size_t side = 0; side < sides.size(); ++side) {
      const Period part = sides.at(side);
      if (part.length_ns() == 0) continue;
      GenerationPart made{record, at, counts};
      if (record.cause)
        cut_causes(made.record, excess_on_side_ns(record, sides, side, steps, span));
      cut_chain(made, part);
      made.record.generation = std::clamp(at, own.from, own.last());
      made.record.triggered_ns = part.to_ns;
      made.record.duration_ns = part.length_ns();
      (side == kInside ? stretch.parts : stretch.outside).push_back(std::move(made));
    }
  };
  const Span settled = resolve(stretch.source, {}).settled;
  for (const Generation at : ends) {
    Sweep{.level = kEntriesOnly, .detail = Detail::with_chains, .saved = cut}.run(
        stretch.source, settled.within({at, at + 1}));
  }
}

}  // namespace

std::vector<ExactStretch> exact_stretches(const Source& source, Span settled) {
  if (!source.log.holds_steps() || settled.empty())
    return {{source, settled, period_of(source, settled)}};
  std::vector<ExactStretch> all;
  for (const auto& [barrier, range] : stretches_of(source, {settled.from, settled.last()})) {
    const Span span = resolve(barrier, range).settled;
    all.push_back({barrier, span, period_of(barrier, span)});
  }
  // Released step logs give the answers that they gave.
  if (!source.derived || all.front().source.log.holds_steps()) return all;
  const Period own = period_of(source, settled);
  if (all.size() == 1) {
    cut_ends(all.front(), own, source, settled);
  } else {
    cut_ends(all.front(), {own.from_ns, kAllTime.to_ns}, source, settled);
    cut_ends(all.back(), {kAllTime.from_ns, own.to_ns}, source, settled);
  }
  return all;
}

}  // namespace lastin::query
