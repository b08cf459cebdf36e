#include "steps/loop_guess.h"

#include <algorithm>
#include <set>
#include <utility>

#include "steps/loop_choice.h"
#include "steps/loop_cut.h"
#include "steps/message_loop.h"

namespace lastin {
namespace {

// Long enough to be past most loops that read the input, and short enough to watch a run live.
constexpr Nanos kLeastLoopNs = 5 * kSecond;
// A loop that has turned for this long is taken, settled or not.
constexpr Nanos kLongestDoubtNs = 60 * kSecond;
// A short loop at the end is taken if it has one part in this many of the run.
constexpr Nanos kLastLoopPart = 32;
// Every reader makes the guess again. This much of one barrier takes about 30 ms.
constexpr std::uint64_t kMostGuessEffort = 600'000;
// A grid has many rows that are alike, so only the busiest barriers of each size are read, and
// those that went on longest, since a set-up's may all be busier than the loop's.
constexpr std::size_t kCandidatesOfOneSize = 12;
constexpr std::size_t kLatestOfOneSize = 4;
constexpr std::size_t kMostCandidates = 64;

constexpr std::string_view kGuessedAmongDrops =
    "many of the generations that would have shown the loop were dropped";

class Guesser {
 public:
  Guesser(const SavedRun& run, const GuessScope& scope)
      : run_(run), scope_(scope), since_ns_(scope.after_ns.value_or(0)) {}

  Guess guess() {
    Guess made = look();
    made.may_mark = may_mark_;
    return made;
  }

 private:
  struct Reach {
    Generation from{};
    Generation end{};
    Nanos until_ns = 0;
  };

  [[nodiscard]] bool is_in_scope(const std::string& barrier) const;
  [[nodiscard]] Generation counted_before(const CallCounts& counts) const;
  std::uint64_t take_in(const Facts& piece);
  void add_candidates();
  bool read_until(Nanos until_ns);
  // Some barrier has lost over so many quarters of its generations.
  [[nodiscard]] bool lacks(std::uint64_t quarters) const;
  // Then a loop may have turned unseen, or seem to hold what was made on both sides of a gap.
  [[nodiscard]] bool lacks_much() const { return lacks(1); }
  [[nodiscard]] bool has_unseen_loop() const;
  [[nodiscard]] Making making_of(const LoopCandidate& candidate) const;
  [[nodiscard]] bool was_made_before(const Label& call) const;
  [[nodiscard]] std::optional<LoopOption> best() const;
  [[nodiscard]] NodeSet other_components(const LoopOption& option) const;
  [[nodiscard]] bool holds_message_loop(const LoopOption& option) const;
  [[nodiscard]] Generation start_of(const LoopCandidate& candidate) const;
  [[nodiscard]] StepRule rule_of(LoopOption chosen) const;
  [[nodiscard]] std::size_t next_start(std::size_t start, std::size_t piece) const;
  Guess at_end();
  Guess look();

  const SavedRun& run_;
  const GuessScope& scope_;
  Nanos since_ns_;
  Nanos began_ns_ = 0;
  bool may_mark_ = false;
  std::size_t first_piece_ = SIZE_MAX;  // That has counts of the stretch.
  std::map<std::string, Reach> reach_;  // By barrier: what the facts so far have counted.
  std::set<std::string> made_again_;
  std::map<std::string, LoopCandidate> candidates_;
};

bool Guesser::is_in_scope(const std::string& barrier) const {
  const auto saved = run_.barriers.find(barrier);
  if (saved == run_.barriers.end()) return !run_.closed;
  return !barrier.starts_with(kMarkCall) &&
         (scope_.ranks.empty() || share_ranks(saved->second.members, scope_.ranks));
}

// The piece before may have been lost with its agent, though its generations were saved.
Generation Guesser::counted_before(const CallCounts& counts) const {
  const auto saved = run_.barriers.find(counts.barrier);
  if (saved == run_.barriers.end()) return {};
  const std::vector<const CallCounts*>& all = saved->second.counts;
  const auto later = std::ranges::upper_bound(all, counts.first, {}, &CallCounts::end);
  return later == all.begin() ? Generation{} : later[-1]->end;
}

// Returns the most generations that any of its barriers now has in the stretch.
std::uint64_t Guesser::take_in(const Facts& piece) {
  began_ns_ = began_ns_ != 0 ? began_ns_ : piece.began_ns;
  may_mark_ |=
      scope_.ranks.empty() ? !piece.may_mark.empty() : share_ranks(piece.may_mark, scope_.ranks);
  for (const CommunicatorMade& made : piece.made) {
    if (made.again) made_again_.insert(made.barrier);
  }
  std::uint64_t most = 0;
  for (const CallCounts& counts : piece.counts) {
    if (counts.to_ns <= scope_.after_ns || !is_in_scope(counts.barrier)) continue;
    const auto [known, is_new] = reach_.try_emplace(counts.barrier);
    Reach& reach = known->second;
    if (is_new) reach.from = counted_before(counts);
    reach.end = std::max(reach.end, counts.end);
    reach.until_ns = std::max(reach.until_ns, counts.to_ns);
    most = std::max(most, reach.end - reach.from);
  }
  return most;
}

void Guesser::add_candidates() {
  std::vector<std::tuple<std::size_t, std::uint64_t, std::string>> ranked;
  for (const auto& [name, reach] : reach_)
    ranked.emplace_back(run_.barriers.at(name).members.size(), reach.end - reach.from, name);
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) {
    return std::pair(std::get<0>(one), std::get<1>(one));
  });
  std::map<std::size_t, std::multiset<Nanos, std::greater<>>> latest_ns;  // By size.
  std::map<std::size_t, std::size_t> by_size;
  for (const auto& [size, generations, name] : ranked) {
    const Nanos until_ns = reach_.at(name).until_ns;
    if (++by_size[size] <= kCandidatesOfOneSize) continue;
    latest_ns[size].insert(until_ns);
    if (latest_ns[size].size() > kLatestOfOneSize) latest_ns[size].erase(--latest_ns[size].end());
  }
  by_size.clear();
  std::size_t taken = 0;
  for (const auto& [size, generations, name] : ranked) {
    const bool is_wanted = ++by_size[size] <= kCandidatesOfOneSize ||
                           latest_ns[size].extract(reach_.at(name).until_ns);
    if (!is_wanted || ++taken > kMostCandidates) continue;
    if (candidates_.contains(name)) continue;
    Generation from = reach_.at(name).from;
    if (scope_.after_ns) from = std::max(from, run_.generation_after(name, *scope_.after_ns));
    const NodeSet& members = run_.barriers.at(name).members;
    candidates_.emplace(name, LoopCandidate{name, members, from, from, 0, CallHistory(members)});
  }
}

// False if some of the stretch is not saved yet.
bool Guesser::read_until(Nanos until_ns) {
  for (const auto& [name, reach] : reach_) {
    const auto saved = run_.barriers.find(name);
    if (!run_.closed && (saved == run_.barriers.end() || saved->second.end < reach.end))
      return false;
  }
  add_candidates();
  for (auto& entry : candidates_) {
    LoopCandidate& candidate = entry.second;
    const auto take = [&](const SavedRows& rows) {
      const SavedRows some{rows.columns, rows.begin, rows.begin + rows_until(rows, until_ns)};
      candidate.calls.add(some.columns, some.begin, some.end);
      candidate.effort += effort_of(some);
      candidate.end = some.columns.first + some.end;
      candidate.saved += some.end - some.begin;
      return some.end == rows.end && candidate.effort < 2 * kMostGuessEffort;
    };
    const auto lose = [&](Generation /*first*/, Generation end, const std::string& /*reason*/) {
      return candidate.seen_end = end, true;
    };
    const std::string& name = entry.first;
    run_.read(name, candidate.end, std::min(reach_.at(name).end, run_.barriers.at(name).end),
              Detail::with_chains, {take, lose});
  }
  return true;
}

bool Guesser::lacks(std::uint64_t quarters) const {
  return std::ranges::any_of(candidates_, [&](const auto& entry) {
    const LoopCandidate& one = entry.second;
    return 4 * one.saved < (4 - quarters) * (std::max(one.end, one.seen_end) - one.from);
  });
}

// A call that was counted often, and is in too few saved generations to have been weighed.
bool Guesser::has_unseen_loop() const {
  return std::ranges::any_of(candidates_, [&](const auto& entry) {
    const LoopCandidate& one = entry.second;
    std::map<std::uint64_t, std::uint64_t> made;  // By the call's hash.
    for (const CallCounts* counts : run_.barriers.at(one.barrier).counts) {
      for (const auto& [call, runs] : counts->runs) made[call] += counts->end > one.from ? runs : 0;
    }
    return std::ranges::any_of(made, [&](const auto& call) {
      const auto known = run_.calls.find(call.first);
      return call.second >= kLeastTurns &&
             (known == run_.calls.end() || one.calls.times_made(known->second.path) < kLeastTurns);
    });
  });
}

Making Guesser::making_of(const LoopCandidate& candidate) const {
  const CommunicatorMade* const made = run_.barriers.at(candidate.barrier).made;
  const Nanos made_ns = candidate.calls.start_ns();
  Nanos before_ns = std::max(since_ns_ <= made_ns ? since_ns_ : 0, began_ns_);
  for (const auto& [name, other] : candidates_) {
    if (share_ranks(other.members, candidate.members))
      before_ns = std::max(before_ns, other.calls.last_end_until(made_ns));
  }
  return {made != nullptr ? Label(made->call) : Label(), made_again_.contains(candidate.barrier),
          made_ns - before_ns};
}

// Another component may make the same call, and its agent may have told of it a little sooner.
bool Guesser::was_made_before(const Label& call) const {
  const auto known = run_.calls.find(hash_name(call.name()));
  return scope_.after_ns && known != run_.calls.end() && known->second.piece < first_piece_ &&
         std::ranges::all_of(run_.facts[known->second.piece].counts,
                             [&](const CallCounts& one) { return one.to_ns <= scope_.after_ns; });
}

std::optional<LoopOption> Guesser::best() const {
  std::vector<LoopOption> options;
  Nanos longest_ns = 0;
  for (const auto& [name, candidate] : candidates_) {
    std::optional<MainLoop> loop = candidate.calls.main_loop();
    if (!loop) continue;
    // Then it was a part of the earlier loop, as output is.
    if (was_made_before(loop->once)) continue;
    longest_ns = std::max(longest_ns, loop->covers_ns);
    options.push_back({&candidate, std::move(*loop)});
  }
  std::erase_if(options,
                [&](const LoopOption& option) { return 2 * option.loop.covers_ns < longest_ns; });
  if (options.empty()) return std::nullopt;
  return best_loop(std::move(options), scope_.ranks,
                   [&](const LoopCandidate& candidate) { return making_of(candidate); });
}

// Their own collectives lie between the turns of their loops. A grid's other rows make this one's
// call, and about as often.
NodeSet Guesser::other_components(const LoopOption& option) const {
  const StepRule rule{.loop = option.loop};
  const LoopCalls calls(run_, rule);
  const Nanos until_ns = option.on->calls.last_end_until(INT64_MAX);
  const auto turns_on = [&](const SavedBarrier& barrier) {
    std::uint64_t turns = 0;
    for (const CallCounts* counts : barrier.counts) {
      if (counts->to_ns <= until_ns + kSecond) turns += calls.turns_in(*counts).value_or(0);
    }
    return turns;
  };
  const std::uint64_t own = turns_on(run_.barriers.at(option.on->barrier));
  NodeSet others;
  NodeSet alike;
  for (const auto& [name, barrier] : run_.barriers) {
    if (share_ranks(barrier.members, option.on->members) || barrier.counts.empty() ||
        barrier.counts.front()->to_ns > until_ns)
      continue;
    const std::uint64_t theirs = turns_on(barrier);
    (2 * std::max(own, theirs) > 3 * std::min(own, theirs) ? others : alike).add(barrier.members);
  }
  return others.without(alike);
}

// By the latest generations of the stretch that are most of a step.
bool Guesser::holds_message_loop(const LoopOption& option) const {
  constexpr std::uint64_t kSampled = 256;
  const LoopCandidate& on = *option.on;
  const NodeSet others = other_components(option);
  int balance = 0;
  // A barrier that has lost most of its generations was never weighed against this one.
  std::map<std::string, bool, std::less<>> seen;
  const auto unseen = [&](std::string_view barrier) {
    const auto [known, is_new] = seen.try_emplace(std::string(barrier));
    if (const auto other = candidates_.find(known->first); is_new && other != candidates_.end()) {
      const std::optional<MainLoop> loop = other->second.calls.main_loop();
      known->second = loop && 2 * loop->covers_ns >= option.loop.covers_ns;
    }
    return !known->second;
  };
  const auto take = [&](const Label& /*call*/, Nanos /*end_ns*/, Generation /*at*/,
                        const Record* walked) {
    if (walked != nullptr && 2 * walked->duration_ns > option.loop.turn_ns())
      balance += message_loop_turns(*walked, 2, unseen, others) > 0 ? 1 : -1;
  };
  run_.read(on.barrier, Generation{raw(on.end) - std::min(kSampled, on.end - on.from)}, on.end,
            Detail::with_chains, {[&](const SavedRows& rows) {
              each_call(rows, take);
              return true;
            }});
  return balance > 0;
}

// A later loop may have begun among dropped generations. Then only whole counts tell its turns.
Generation Guesser::start_of(const LoopCandidate& candidate) const {
  const Generation counted = reach_.at(candidate.barrier).from;
  const SavedBarrier& barrier = run_.barriers.at(candidate.barrier);
  const auto first = std::ranges::upper_bound(barrier.counts, counted, {}, &CallCounts::end);
  if (!scope_.after_ns || first == barrier.counts.end()) return candidate.from;
  const Generation end = std::min(barrier.end, std::max(candidate.from, (*first)->end));
  return run_.first_dropped(candidate.barrier, counted, end) < end ? counted : candidate.from;
}

StepRule Guesser::rule_of(LoopOption chosen) const {
  MainLoop& loop = chosen.loop;
  // It may have begun on a barrier that has had no generation since.
  const LoopCandidate* first = chosen.on;
  const Nanos found_ns = first->calls.first_ns_of(loop.once).value_or(0);
  Nanos earliest_ns = found_ns;
  for (const auto& [name, other] : candidates_) {
    const Nanos its_ns = other.calls.first_ns_of(loop.once).value_or(found_ns);
    if (its_ns < earliest_ns && other.calls.last_end_until(INT64_MAX) < found_ns &&
        share_ranks(other.members, chosen.on->members)) {
      first = &other;
      earliest_ns = its_ns;
    }
  }
  // Only the first turn shows on which side of the call the work lies.
  if (first != chosen.on && chosen.tail == nullptr) {
    const std::optional<MainLoop> begun = first->calls.main_loop(making_of(*first));
    if (begun && begun->once == loop.once && begun->begins == loop.begins)
      std::tie(loop.at_top, loop.doubt) = std::tie(begun->at_top, begun->doubt);
  }
  if (holds_message_loop(chosen))
    loop.doubt += (loop.doubt.empty() ? "" : "; ") + std::string(kHoldsMessageLoop);
  if (lacks_much())
    loop.doubt += (loop.doubt.empty() ? "" : "; ") + std::string(kGuessedAmongDrops);
  return {.members = chosen.on->members,
          .barrier = first->barrier,
          .from = start_of(*first),
          .loop = loop,
          .tail = chosen.tail != nullptr ? chosen.tail->barrier : "",
          .step_effort = chosen.on->effort / loop.steps + 1};
}

// After a stretch with nothing but a solver, the next begins where a call is new.
std::size_t Guesser::next_start(std::size_t start, std::size_t piece) const {
  for (std::size_t earlier = piece; earlier > start; --earlier) {
    if (!run_.facts[earlier].calls.empty()) return earlier;
  }
  while (++piece < run_.facts.size() && run_.facts[piece].calls.empty()) continue;
  return piece;
}

Guess Guesser::at_end() {
  for (const auto& [name, barrier] : run_.barriers) {
    const Generation counted = barrier.counts.empty() ? Generation{} : barrier.counts.back()->end;
    if (counted < barrier.end && is_in_scope(name))
      reach_.try_emplace(name, Reach{counted}).first->second.end = barrier.end;
  }
  read_until(INT64_MAX);
  const std::optional<LoopOption> found = best();
  if (!found || found->loop.is_too_fast()) return {};
  const Nanos least_ns = std::min(kLeastLoopNs, run_.latest_ns() / kLastLoopPart);
  // A coupler has no loop of its own, but takes part in those of the set-up.
  const bool of_others = !scope_.ranks.empty() && !found->on->members.without(scope_.ranks).empty();
  if ((scope_.after_ns || of_others) && found->loop.covers_ns < least_ns) return {};
  // The little that is left must not settle a choice between readings.
  if (lacks_much() && found->loop.covers_ns < kLongestDoubtNs &&
      (lacks(3) || !found->loop.doubt.empty() || has_unseen_loop()))
    return {};
  return {rule_of(*found)};
}

Guess Guesser::look() {
  const std::size_t end = std::min(scope_.end_piece, run_.facts.size());
  Nanos look_ns = since_ns_ + kLeastLoopNs + kSecond;
  bool behind = false;  // An outage has put looks off, which are then made up for one by one.
  for (std::size_t start = 0, next = 0; next < end;) {
    const std::size_t piece = next++;
    const Nanos at_ns = run_.facts[piece].at_ns;
    const bool full = take_in(run_.facts[piece]) > kMostGuessEffort;
    behind = behind || run_.facts[piece].in_outage;
    if (reach_.empty()) continue;
    first_piece_ = std::min(first_piece_, piece);
    // By then all agents have told of their generations up to the look.
    if (!full && (run_.facts[piece].in_outage || at_ns < look_ns + kSecond)) continue;
    Nanos until_ns = full ? at_ns : at_ns - kSecond;
    if (behind && !full) until_ns = std::min(until_ns, (look_ns + kSecond - 1) / kSecond * kSecond);
    if (!read_until(until_ns)) return {.pending = true};
    look_ns = until_ns + (until_ns - since_ns_) / 4;
    const bool last = full || std::ranges::any_of(candidates_, [](const auto& one) {
                        return one.second.effort > kMostGuessEffort;
                      });
    if (const std::optional<LoopOption> found = best(); found && !found->loop.is_too_fast()) {
      const MainLoop& loop = found->loop;
      if (last ||
          loop.covers_ns >= (loop.settled && !lacks_much() ? kLeastLoopNs : kLongestDoubtNs))
        return {rule_of(*found)};
    }
    behind = behind && at_ns >= look_ns + kSecond;
    if (behind) next = piece;
    if (!last) continue;
    next = start = next_start(std::max(start, first_piece_), piece);
    if (start >= end) return {};
    reach_.clear();
    candidates_.clear();
    since_ns_ = run_.facts[start - 1].at_ns;
    look_ns = since_ns_ + kLeastLoopNs + kSecond;
  }
  // Unless the writers have closed their logs, `lastin recover` may yet bring more.
  return run_.closed && scope_.end_piece == SIZE_MAX ? at_end() : Guess();
}

}  // namespace

Guess guess_loop(const SavedRun& run, const GuessScope& scope) {
  return Guesser(run, scope).guess();
}

}  // namespace lastin
