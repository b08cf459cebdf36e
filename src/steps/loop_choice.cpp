#include "steps/loop_choice.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

constexpr std::uint64_t kLeastOuterTurns = 8;

bool has_long_turns(const LoopOption& option) { return option.loop.turn_ns() >= kShortTurnNs; }

// A solver's turns may be long too, and lie inside those of another barrier.
const LoopOption& outermost(std::span<const LoopOption> alike, std::string& doubt) {
  const LoopOption* best = &alike.front();
  for (const LoopOption& other : alike) {
    const MainLoop& own = best->loop;
    const CallHistory& own_calls = best->on->calls;
    if (5 * other.loop.steps <= 4 * own.steps && other.loop.steps >= kLeastOuterTurns) {
      CallHistory::Nesting nesting = own_calls.nesting(own, other.on->calls, other.loop);
      if (nesting.inside) best = &other;
      if (nesting.inside || doubt.empty()) doubt = std::move(nesting.doubt);
    } else if (5 * own.steps > 4 * other.loop.steps && 5 * other.loop.steps > 4 * own.steps) {
      // A call that each step makes once tells more than the pauses between solves.
      if (own.least_calls > 0 && other.loop.least_calls == 0) best = &other;
    } else if (5 * own.steps <= 4 * other.loop.steps && doubt.empty() &&
               !other.on->calls.nesting(other.loop, own_calls, own).inside) {
      doubt = doubt_about(other.loop.once);
    }
  }
  return *best;
}

}  // namespace

LoopOption best_loop(std::vector<LoopOption> options, const NodeSet& ranks,
                     const std::function<Making(const LoopCandidate&)>& making_of) {
  const auto standing = [&](const LoopOption& option) {
    const NodeSet& members = option.on->members;
    return std::pair(members == ranks || (members.without(ranks).empty() && has_long_turns(option)),
                     members.size());
  };
  // Of loops on barriers of one size, a solver's own has the short turns. The ranks decide last.
  std::ranges::stable_sort(options, {},
                           [](const LoopOption& option) { return option.on->members; });
  std::ranges::stable_sort(options, [](const LoopOption& one, const LoopOption& other) {
    return one.loop.once.name() < other.loop.once.name();
  });
  std::ranges::stable_sort(options, std::greater(), [&](const LoopOption& option) {
    return std::tuple(standing(option), has_long_turns(option), option.loop.steps);
  });
  std::erase_if(options, [first = options.front().on](const LoopOption& option) {
    return !share_ranks(first->members, option.on->members);
  });
  const auto smaller = std::ranges::partition_point(options, [&](const LoopOption& option) {
    return standing(option) == standing(options.front());
  });
  const std::span alike(options.begin(), smaller);
  std::string doubt;
  LoopOption chosen = outermost(alike, doubt);
  // Or components take their own steps, and all ranks meet only to couple them.
  for (auto other = smaller; other != options.end() && doubt.empty(); ++other) {
    if (5 * chosen.loop.steps > 4 * other->loop.steps) continue;
    CallHistory::Nesting nesting =
        other->on->calls.nesting(other->loop, chosen.on->calls, chosen.loop);
    if (nesting.inside && !has_long_turns(*other)) continue;
    doubt = doubt_about(other->loop.once);
    // Most ranks' steps are the run's, unless they are a solver's iterations.
    if (2 * other->on->members.size() <= chosen.on->members.size()) continue;
    if (nesting.inside || !has_long_turns(*other)) continue;
    doubt = std::move(nesting.doubt);
    chosen = *other;
    break;
  }
  const CallHistory& calls = chosen.on->calls;
  chosen.loop = calls.main_loop(making_of(*chosen.on)).value();
  if (!doubt.empty()) chosen.loop.doubt = std::move(doubt);
  for (const LoopOption& other : alike) {
    if (other.on == chosen.on || !calls.is_followed_by(chosen.loop, other.on->calls)) continue;
    chosen.tail = other.on;
    chosen.loop.at_top = false;
    break;
  }
  return chosen;
}

}  // namespace lastin
