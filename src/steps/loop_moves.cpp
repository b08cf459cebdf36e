#include "steps/loop_moves.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "clock/beat.h"

namespace lastin {
namespace {

// A barrier that makes the loop's call again within this time has only paused.
constexpr Nanos kLongestPauseNs = 60 * kSecond;

struct LoopTurn {
  Nanos end_ns = 0;
  Generation generation{};
};

// The barrier's first after that time. Only generations that may have one are read.
std::optional<LoopTurn> turn_after(const SavedRun& run, const LoopCalls& calls,
                                   const std::string& name, Nanos time_ns) {
  const SavedBarrier& barrier = run.barriers.at(name);
  std::optional<LoopTurn> found;
  const auto search = [&](Generation from, Generation end) {
    run.read(name, from, std::min(end, barrier.end), Detail::without_chains,
             {[&](const SavedRows& rows) {
               calls.each_role(rows, [&](LoopCalls::Role role, Nanos end_ns, Generation at,
                                         const Record* /*walked*/) {
                 if (!found && role.once && end_ns > time_ns) found = {end_ns, at};
               });
               return !found;
             }});
  };
  Generation from{};
  for (const CallCounts* counts : barrier.counts) {
    if (counts->to_ns > time_ns && calls.turns_in(*counts) != 0U) continue;
    if (counts->to_ns > time_ns) search(from, counts->first);
    if (found) return found;
    from = counts->end;
  }
  search(from, barrier.end);
  return found;
}

// Communicators that replace each other, but overlap, are two barriers which take turns.
bool take_turns(const SavedRun& run, const std::string& one, const std::string& other) {
  const SavedBarrier& first = run.barriers.at(one);
  const SavedBarrier& second = run.barriers.at(other);
  if (first.made == nullptr || second.made == nullptr || first.made->call != second.made->call ||
      first.members != second.members) {
    return false;
  }
  return std::ranges::any_of(run.facts, [&](const Facts& piece) {
    return std::ranges::any_of(piece.made, [&](const CommunicatorMade& made) {
      return made.again && (made.barrier == one || made.barrier == other);
    });
  });
}

// Whether the barrier made a few turns at about the loop's pace, in a pause of the loop's own.
bool keeps_pace(const SavedRun& run, const LoopCalls& calls, const std::string& name,
                const MainLoop& loop, Nanos from_ns, Nanos until_ns) {
  constexpr Nanos kTurns = 3;
  if (loop.steps == 0 || loop.covers_ns == 0 || until_ns - from_ns < (kTurns - 1) * loop.turn_ns())
    return false;
  Nanos last_ns = from_ns;
  for (Nanos turn = 1; turn < kTurns; ++turn) {
    const std::optional<LoopTurn> next = turn_after(run, calls, name, last_ns);
    if (!next || next->end_ns > until_ns) return false;
    last_ns = next->end_ns;
  }
  return 4 * (last_ns - from_ns) > (kTurns - 1) * loop.turn_ns();
}

// Where a stretch first pauses for so long after that time that the loop may have been elsewhere.
std::optional<Generation> long_pause_after(const SavedRun& run, const LoopCalls& calls,
                                           const LoopStretch& stretch, Nanos time_ns) {
  std::optional<Generation> found;
  Nanos last_ns = time_ns;
  const auto take = [&](LoopCalls::Role role, Nanos end_ns, Generation at, auto /*walked*/) {
    if (found || !role.once) return;
    if (end_ns - std::exchange(last_ns, end_ns) >= kLongestPauseNs) found = at;
  };
  const Generation from = std::max(stretch.from, run.generation_after(stretch.barrier, time_ns));
  run.read(stretch.barrier, from, stretch.end, Detail::without_chains, {[&](const SavedRows& rows) {
             calls.each_role(rows, take);
             return !found;
           }});
  return found;
}

}  // namespace

LoopMoves moves_of(const SavedRun& run, const StepRule& rule, const LoopCalls& calls, Rest rest) {
  const bool is_all_there = run.closed || rest == Rest::nothing;
  LoopMoves moves{{{rule.barrier, rule.from, run.barriers.at(rule.barrier).end}}};
  // Other barriers, by when they next make the call.
  std::multimap<Nanos, LoopStretch> others;
  // Until then, no other makes it.
  Nanos known_ns = run.has_closed(kFactsLog) ? INT64_MAX : run.latest_ns();
  const auto turns = [&](const CallCounts* counts) { return calls.turns_in(*counts) > 0U; };
  const auto miss = [&](const SavedBarrier& barrier) {
    const auto first = std::find_if(barrier.first_unsaved(), barrier.counts.end(), turns);
    if (first != barrier.counts.end())
      known_ns = std::min(known_ns, (*first)->to_ns - kLongestPauseNs / 2);
  };
  for (const auto& [name, barrier] : run.unlisted) miss(barrier);
  for (const auto& [name, barrier] : run.barriers) {
    if (name == rule.barrier || !share_ranks(barrier.members, rule.members) ||
        std::ranges::none_of(barrier.counts, turns)) {
      continue;
    }
    if (const std::optional<LoopTurn> first = turn_after(run, calls, name, -1)) {
      others.emplace(first->end_ns, LoopStretch{name, {}, barrier.end});
    } else {
      miss(barrier);
    }
  }
  const Nanos began_ns =
      others.empty() ? 0 : turn_after(run, calls, rule.barrier, -1).value_or(LoopTurn{}).end_ns;
  while (!others.empty()) {
    const auto other = others.extract(others.begin());
    const Nanos at_ns = other.key();
    LoopStretch& own = moves.stretches.back();
    const std::optional<LoopTurn> again = turn_after(run, calls, own.barrier, at_ns);
    if (at_ns < began_ns || (again && again->end_ns - at_ns < kLongestPauseNs)) {
      const std::string& name = other.mapped().barrier;
      if (!moves.doubt &&
          (take_turns(run, own.barrier, name) ||
           (at_ns >= began_ns && keeps_pace(run, calls, name, rule.loop, at_ns, again->end_ns)))) {
        moves.doubt = {
            at_ns, fmt::format("the loop also turns on {}, and those turns are not counted", name)};
      }
      continue;
    }
    const bool may_only_pause =
        !again && run.saved_until_ns(own.barrier) - at_ns < kLongestPauseNs + kLogsApartNs;
    moves.undecided = !is_all_there && (may_only_pause || at_ns > known_ns);
    if (moves.undecided) {
      known_ns = std::min(known_ns, at_ns);
      break;
    }
    Generation left = run.generation_after(own.barrier, at_ns);
    if (again) {
      // The loop may have come back among dropped generations, which only their counts date.
      const std::vector<const CallCounts*>& counts = run.barriers.at(own.barrier).counts;
      const auto later = std::ranges::upper_bound(counts, at_ns, {}, &CallCounts::to_ns);
      const Generation from = later != counts.end() ? std::min((*later)->first, left) : left;
      const Generation back = run.first_dropped(own.barrier, from, again->generation);
      others.emplace(again->end_ns, LoopStretch{own.barrier, back, own.end});
      left = std::min(left, back);
    }
    own.end = std::max(own.from, left);
    moves.stretches.push_back(other.mapped());
  }
  if (is_all_there || known_ns == INT64_MAX) return moves;
  if (const auto pause = long_pause_after(run, calls, moves.stretches.back(), known_ns)) {
    moves.stretches.back().end = *pause;
    moves.undecided = true;
  }
  return moves;
}

Nanos last_turn_ns(const SavedRun& run, const StepRule& rule) {
  const LoopCalls calls(run, rule);
  const std::string name = moves_of(run, rule, calls, Rest::unknown).stretches.back().barrier;
  const SavedBarrier& barrier = run.barriers.at(name);
  Nanos last_ns = 0;
  const auto search = [&](Generation from, Generation end) {
    run.read(name, from, std::min(end, barrier.end), Detail::without_chains,
             {[&](const SavedRows& rows) {
               calls.each_role(rows, [&](LoopCalls::Role role, Nanos end_ns, auto... /*rest*/) {
                 if (role.once) last_ns = end_ns;
               });
               return true;
             }});
  };
  search(barrier.counts.empty() ? Generation{} : barrier.counts.back()->end, barrier.end);
  for (auto counts = barrier.counts.rbegin(); last_ns == 0 && counts != barrier.counts.rend();
       ++counts) {
    if (calls.turns_in(**counts) != 0U) search((*counts)->first, (*counts)->end);
  }
  return last_ns;
}

}  // namespace lastin
