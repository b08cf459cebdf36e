#include "steps/loop_moves.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {
namespace {

// A barrier that makes the loop's call again within this time has only paused.
constexpr Nanos kLongestPauseNs = 60 * kSecond;
// One barrier's records are saved no later than this after another's of the same time.
constexpr Nanos kLatestRecordNs = 2 * kSecond;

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

}  // namespace

LoopMoves moves_of(const SavedRun& run, const StepRule& rule, const LoopCalls& calls) {
  LoopMoves moves{{{rule.barrier, rule.from, run.barriers.at(rule.barrier).end}}};
  // Other barriers, by when they next make the call.
  std::multimap<Nanos, LoopStretch> others;
  for (const auto& [name, barrier] : run.barriers) {
    const auto turns = [&](const CallCounts* counts) { return calls.turns_in(*counts) > 0U; };
    if (name == rule.barrier || !share_ranks(barrier.members, rule.members) ||
        std::ranges::none_of(barrier.counts, turns)) {
      continue;
    }
    if (const std::optional<LoopTurn> first = turn_after(run, calls, name, -1))
      others.emplace(first->end_ns, LoopStretch{name, {}, barrier.end});
  }
  if (others.empty()) return moves;
  const Nanos began_ns = turn_after(run, calls, rule.barrier, -1).value_or(LoopTurn{}).end_ns;
  while (!others.empty()) {
    const auto other = others.extract(others.begin());
    const Nanos at_ns = other.key();
    LoopStretch& own = moves.stretches.back();
    const std::optional<LoopTurn> again = turn_after(run, calls, own.barrier, at_ns);
    if (at_ns < began_ns || (again && again->end_ns - at_ns < kLongestPauseNs)) {
      if (!moves.doubt && take_turns(run, own.barrier, other.mapped().barrier)) {
        moves.doubt = {at_ns,
                       fmt::format("the loop also turns on {}, and those turns are not counted",
                                   other.mapped().barrier)};
      }
      continue;
    }
    if (!again && !run.over && run.latest_ns() - at_ns < kLongestPauseNs + kLatestRecordNs) break;
    if (again) others.emplace(again->end_ns, LoopStretch{own.barrier, again->generation, own.end});
    own.end = std::max(own.from, run.generation_after(own.barrier, at_ns));
    moves.stretches.push_back(other.mapped());
  }
  return moves;
}

Nanos last_turn_ns(const SavedRun& run, const StepRule& rule) {
  const LoopCalls calls(run, rule);
  const std::string name = moves_of(run, rule, calls).stretches.back().barrier;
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
