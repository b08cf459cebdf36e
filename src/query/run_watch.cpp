#include "query/run_watch.h"

#include <fmt/format.h>

#include "query/escape.h"
#include "query/hang.h"
#include "query/sweep.h"
#include "query/top.h"
#include "query/words.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kLooksToAnOpening = 10;

// The node, or else the host or the op, that accounts for half of the time lost, and its words.
std::pair<Json, std::string> cause_of_spell(const Source& steps, const PaceWatch::Spell& spell) {
  const Nanos lost_ns = spell.time_ns - spell.usual_ns * static_cast<Nanos>(spell.steps);
  const std::string_view noun = node_word(*steps.run);
  for (const By by : {By::node, By::host, By::op}) {
    const Ranking ranking = top({&steps, 1}, {by, {spell.first, spell.last}, {}, 1});
    if (ranking.items.empty() || ranking.items[0]["lost_ns"].get<Nanos>() < lost_ns / 2) continue;
    const Json& row = ranking.items[0];
    const Json& op = by == By::op ? row : row["worst"];
    const std::string what = op_row_text(text_of(op["kind"]), text_of(op["op"]), noun);
    if (by == By::op) return {row, "Most of that went to " + what};
    const char* const who = by == By::host ? "host" : "node";
    return {row, fmt::format("Most of that is due to {} {}: {}", by == By::host ? "host" : noun,
                             text_of(row[who]), what)};
  }
  return {Json(), "No one cause accounts for half of that"};
}

}  // namespace

bool HangNews::is_news(Nanos since_ns, Nanos duration_ns, const NodeSet& culprits) {
  // A hang that spreads to further ranks dates from when they stopped.
  if (hung_until_ns_ && since_ns > *hung_until_ns_) forget();
  const bool known = hung_until_ns_ && culprits.without(told_).empty();
  const bool news = !known && duration_ns >= stalled_ns_;
  if (news) told_.add(culprits);
  // The next look is within that.
  if (news || hung_until_ns_)
    hung_until_ns_ = since_ns + duration_ns + std::max(kSecond, duration_ns / 8) + kSecond / 4;
  return news;
}

Json RunWatch::new_hang() {
  WaitEnds ends;
  const Json hang = hang_json(reader_, run_, &ends);
  if (hang.is_null()) return hangs_.forget(), Json();
  ends.holders.add(ends.cycle);
  if (!hangs_.is_news(hang["since_ns"], hang["duration_ns"], ends.holders)) return {};
  Json event{
      {"kind", "hang"},
      {"run", run_.name},
      {"text", printable(fmt::format("Run {} has {}.", run_.name, text_of(hang["summary"])))}};
  event.update(hang);
  return event;
}

// A set-up loop can be followed by the real steps.
void RunWatch::find_steps() try {
  Source found = open_steps_();
  if ((run_.mpi && !found.reads_as_steps()) || (steps_ && steps_->barrier() == found.barrier()))
    return;
  steps_ = std::move(found);
  next_ = {};
  pace_ = PaceWatch(options_.slower_percent);
  untold_.reset();
} catch (const NotFound&) {
  return;
}

Json RunWatch::new_slowdown() {
  if (!steps_ || ++looks_ % kLooksToAnOpening == 0) find_steps();
  if (!steps_) return {};
  const Span settled = resolve(*steps_, {}).settled;
  const Sweep sweep{.level = kEntriesOnly, .saved = [&](const Record& step) {
                      pace_.add(step.generation, step.duration_ns);
                      next_ = step.generation + 1;
                    }};
  sweep.run(*steps_, settled.within({next_, settled.end}));
  if (const auto found = pace_.take()) untold_ = found;
  if (!untold_) return {};
  const auto [cause, words] = cause_of_spell(*steps_, *untold_);
  const PaceWatch::Spell spell = *std::exchange(untold_, std::nullopt);
  const std::string text =
      fmt::format("Run {} has slowed: {} {} to {} took {} each, and usually take {}. {}.",
                  run_.name, steps_->reads_as_steps() ? "steps" : "generations", raw(spell.first),
                  raw(spell.last), time_text(spell.step_ns()), time_text(spell.usual_ns), words);
  return {{"kind", "slowdown"},         {"run", run_.name},        {"text", printable(text)},
          {"first", raw(spell.first)},  {"last", raw(spell.last)}, {"step_ns", spell.step_ns()},
          {"usual_ns", spell.usual_ns}, {"cause", cause}};
}

}  // namespace lastin::query
