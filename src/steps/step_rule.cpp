#include "steps/step_rule.h"

#include <algorithm>
#include <cmath>

#include "steps/loop_guess.h"
#include "steps/loop_moves.h"
#include "steps/timed_calls.h"
#include "steps/usual_step.h"

namespace lastin {
namespace {

// Marks that begin so much later than a run's first are only ever their own component's steps.
constexpr Nanos kLatestMarkersNs = 60 * kSecond;
constexpr std::size_t kMostLaterLoops = 8;

struct ToldMarkers {
  const Markers* markers = nullptr;  // Null while wider ones may yet begin.
  std::size_t piece = 0;             // In which the first were told.
  bool provisional = false;          // As in StepRule.
};

std::optional<ToldMarkers> widest_markers(const SavedRun& run, const NodeSet& ranks) {
  const auto width = [&](const Markers& markers) {
    return markers.among.size() - (ranks.empty() ? 0 : markers.among.without(ranks).size());
  };
  const auto world = run.barriers.find("world");
  const std::size_t all =
      ranks.empty() && world != run.barriers.end() ? world->second.members.size() : ranks.size();
  std::optional<ToldMarkers> told;
  for (std::size_t piece = 0; piece < run.facts.size(); ++piece) {
    if (told && !run.facts[piece].in_outage &&
        run.facts[piece].at_ns - run.facts[told->piece].at_ns > kLatestMarkersNs)
      return told;
    for (const Markers& markers : run.facts[piece].markers) {
      if (width(markers) == 0) continue;
      if (!told) told = {&markers, piece};
      if (std::pair(width(markers), told->markers->among) >
          std::pair(width(*told->markers), markers.among)) {
        told->markers = &markers;
      }
      const bool own = ranks.empty() || share_ranks(markers.ranks, ranks);
      if (own && 2 * width(markers) > all) return ToldMarkers{&markers, told->piece};
    }
  }
  if (!told || run.has_closed(kFactsLog)) return told;
  told->provisional = true;
  if (!run.broke_off || run.awaits_recover) told->markers = nullptr;
  return told;
}

StepRule rule_of(const ToldMarkers& told) {
  return {.members = told.markers->among,
          .marks = told.markers->log(),
          .provisional = told.provisional};
}

// The outermost frame of its call that no earlier loop's has.
std::string name_among(const StepRule& rule, std::span<const StepRule> earlier) {
  constexpr std::string_view kBetween = " > ";
  const std::string_view whole = rule.loop.begins.name();
  for (std::string_view path = whole; !path.empty();) {
    const std::string_view frame = path.substr(0, path.find(kBetween));
    const auto has_it = [&](const StepRule& other) {
      return other.loop.begins.name().find(frame) != std::string_view::npos;
    };
    if (std::ranges::none_of(earlier, has_it)) return std::string(frame);
    path.remove_prefix(std::min(path.size(), frame.size() + kBetween.size()));
  }
  return std::string(whole);
}

Guess guess_before(const std::optional<ToldMarkers>& told, const SavedRun& run,
                   const NodeSet& ranks) {
  Guess guess = guess_loop(run, {.ranks = ranks, .end_piece = told ? told->piece : SIZE_MAX});
  if (guess.rule && guess.may_mark) guess.rule->name = name_among(*guess.rule, {});
  return guess;
}

// Of the rank's calls that hold the text and go on for long, the one that is made least often: a
// halo exchange posts many messages, and waits once.
std::optional<StepRule> rule_of_call(const SavedRun& run, const StepChoice& choice, NodeId rank) {
  std::map<std::string, TimedCall> calls = timed_calls(run, TimedCalls::log_of(rank), choice.at);
  const auto covers_ns = [](const TimedCall& call) {
    return call.left_ns.empty() ? 0 : call.left_ns.back() - call.left_ns.front();
  };
  Nanos longest_ns = 1;
  for (const auto& [path, call] : calls) longest_ns = std::max(longest_ns, covers_ns(call));
  const auto best = std::ranges::min_element(calls, {}, [&](const auto& one) {
    return std::tuple(one.first != choice.at, 2 * covers_ns(one.second) < longest_ns,
                      one.second.left_ns.size(), -one.second.began_ns);
  });
  if (best == calls.end() || best->second.left_ns.empty()) return std::nullopt;
  // Its generations should reach furthest into the loop, and then be the shortest.
  const auto around = std::ranges::max_element(run.barriers, {}, [&](const auto& one) {
    const SavedBarrier& barrier = one.second;
    const Nanos until_ns = barrier.counts.empty() ? 0 : barrier.counts.back()->to_ns;
    const Nanos left_ns = std::max<Nanos>(best->second.left_ns.back() - until_ns, 0);
    return std::tuple(barrier.members.contains(rank), -(8 * left_ns / longest_ns), barrier.end);
  });
  if (around == run.barriers.end()) return std::nullopt;
  return StepRule{.members = around->second.members,
                  .barrier = around->first,
                  .loop = {.once = Label(best->first)},
                  .named = true,
                  .timed_rank = rank,
                  .first = choice.first};
}

// That of the lowest rank whose calls were timed and hold the text.
std::optional<StepRule> rule_of_call(const SavedRun& run, const StepChoice& choice) {
  const auto world = run.barriers.find("world");
  if (world == run.barriers.end()) return std::nullopt;
  for (const NodeId rank : (choice.ranks.empty() ? world->second.members : choice.ranks).nodes()) {
    if (!run.pieces.contains(TimedCalls::log_of(rank))) continue;
    if (std::optional<StepRule> rule = rule_of_call(run, choice, rank)) return rule;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t effort_of(const SavedRows& rows) {
  constexpr std::uint64_t kRowsForRecord = 16;
  constexpr std::uint64_t kRowsForLink = 3;
  std::uint64_t effort = rows.end - rows.begin;
  rows.columns.visit(
      rows.begin, rows.end, [](std::size_t /*begin*/, std::size_t /*end*/) {},
      [&](const Record& record) {
        effort += kRowsForRecord;
        for (const Chain& chain : record.chains) effort += kRowsForLink * chain.links.size();
      });
  return effort;
}

std::optional<StepRule> first_rule(const SavedRun& run, const NodeSet& ranks) {
  const std::optional<ToldMarkers> told = widest_markers(run, ranks);
  Guess guess = guess_before(told, run, ranks);
  if (told && (guess.may_mark || (!guess.rule && !guess.pending)))
    return told->markers != nullptr ? std::optional(rule_of(*told)) : std::nullopt;
  if (guess.rule && run.has_closed(kFactsLog) && !run.lacks_end) guess.rule->name.clear();
  return std::move(guess.rule);
}

std::optional<StepRule> loop_before_marks(const SavedRun& run, const NodeSet& ranks) {
  Guess guess = guess_before(widest_markers(run, ranks), run, ranks);
  return guess.may_mark ? std::move(guess.rule) : std::nullopt;
}

std::vector<StepRule> later_rules(const SavedRun& run, const StepRule& first,
                                  const NodeSet& ranks) {
  if (!first.marks.empty() || first.named) return {};
  const NodeSet& scope = ranks.empty() ? first.members : ranks;
  const std::optional<ToldMarkers> told = widest_markers(run, scope);
  std::vector<StepRule> rules{first};
  while (rules.size() <= kMostLaterLoops) {
    std::optional<StepRule> next = guess_loop(run, {.ranks = scope,
                                                    .after_ns = last_turn_ns(run, rules.back()),
                                                    .end_piece = told ? told->piece : SIZE_MAX})
                                       .rule;
    if (!next) break;
    next->name = name_among(*next, rules);
    rules.push_back(std::move(*next));
  }
  if (told && told->markers != nullptr) rules.emplace_back(rule_of(*told)).name = kMarkCall;
  rules.erase(rules.begin());
  return rules;
}

std::vector<StepRule> chosen_rules(const SavedRun& run, const StepChoice& choice) {
  const std::optional<ToldMarkers> told = widest_markers(run, choice.ranks);
  if (choice.at == kMarkCall && told && told->markers != nullptr) return {rule_of(*told)};
  std::vector<StepRule> found;
  if (std::optional<StepRule> first = first_rule(run, choice.ranks)) {
    found = later_rules(run, *first, choice.ranks);
    found.push_back(std::move(*first));
  }
  const Label text(choice.at);
  const StepRule named{.from = choice.from,
                       .loop = {.once = text, .begins = text},
                       .named = true,
                       .first = choice.first};
  const LoopCalls calls(run, named);
  using Standing = std::tuple<bool, bool, std::size_t, std::uint64_t>;
  std::vector<std::pair<Standing, StepRule>> ranked;
  for (const auto& [name, barrier] : run.barriers) {
    if (!choice.ranks.empty() && !share_ranks(barrier.members, choice.ranks)) continue;
    std::uint64_t turns = 0;
    std::uint64_t counted = 0;
    // The rule takes only the first steps, so that it stays the same as the run goes on.
    std::uint64_t first_turns = 0;
    std::uint64_t first_counted = 0;
    for (const CallCounts* counts : barrier.counts) {
      const std::optional<std::uint64_t> more = calls.turns_in(*counts);
      turns += more.value_or(0);
      counted += more ? counts->end - counts->first : 0;
      if (!more || turns == 0 || first_turns > UsualStep::kSamples) continue;
      first_turns = turns;
      first_counted += counts->end - counts->first;
    }
    if (turns == 0 && counted >= raw(barrier.end)) continue;
    StepRule rule = named;
    rule.members = barrier.members;
    rule.barrier = name;
    rule.loop.steps = first_turns;
    rule.step_effort = 2 * first_counted / std::max<std::uint64_t>(first_turns, 1) + 1;
    // A set-up may make the loop's calls too, and on more ranks.
    bool of_loop = false;
    for (const StepRule& loop : found) {
      if (loop.barrier != name) continue;
      of_loop = true;
      if (calls.role_of(loop.loop.once.name()).once)
        rule.loop.covers_ns = loop.loop.turn_ns() * static_cast<Nanos>(first_turns);
      rule.loop.at_top |= loop.loop.at_top && calls.role_of(loop.loop.begins.name()).once;
    }
    // The generations that an agent lost have had their share of turns.
    // But facts that broke off say nothing of how far each barrier's log has come since.
    const std::uint64_t all =
        raw(run.has_closed(kFactsLog) || counted == 0 ? barrier.end : barrier.counts.back()->end);
    if (counted > 0 && counted < all)
      turns = std::llround(static_cast<double>(turns) * static_cast<double>(all) /
                           static_cast<double>(counted));
    ranked.emplace_back(Standing{turns > 0, of_loop, barrier.members.size(), turns},
                        std::move(rule));
  }
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.first; });
  // Of components that keep one pace, any may be a few turns ahead, so their names decide.
  const auto behind = std::ranges::find_if(ranked, [&](const auto& one) {
    Standing widened = one.first;
    std::get<3>(widened) += std::get<3>(widened) / 4 + 1;
    return widened < ranked.front().first;
  });
  std::ranges::stable_sort(ranked.begin(), behind, {},
                           [](const auto& one) { return one.second.barrier; });
  std::vector<StepRule> rules;
  if (ranked.empty() || ranked.front().second.loop.steps < 2) {
    if (std::optional<StepRule> rule = rule_of_call(run, choice)) rules.push_back(std::move(*rule));
  }
  for (auto& [standing, rule] : ranked) rules.push_back(std::move(rule));
  return rules;
}

}  // namespace lastin
