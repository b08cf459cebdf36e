#include "query/live/run_watch.h"

#include <fmt/format.h>

#include <numeric>

#include "query/commands/top/top.h"
#include "query/live/hang.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/derived_steps.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kLooksToAnOpening = 10;

std::vector<Json> costs_in(const Source& steps, const PaceWatch::Spell& spell, By by) {
  return top({&steps, 1}, {by, {spell.first, spell.last}, {}, kMaxTopRows}).items;
}

Json whose_cost(const Json& row) {
  Json who;
  for (const char* field : {"node", "host", "hosts", "kind", "op", "source"})
    who.push_back(row.value(field, Json()));
  return who;
}

// The row whose cost has grown most, if that is by half of the time lost. What it cost in the
// healthy steps too is part of their usual length.
Json grown_cost(const Source& steps, const PaceWatch::Slowdown& slowdown, By by) {
  const auto& [slow, healthy, usual_ns] = slowdown;
  const auto count = [](const PaceWatch::Spell& spell) { return static_cast<Nanos>(spell.steps); };
  std::map<Json, Nanos> before_ns;
  for (const Json& row : costs_in(steps, healthy, by))
    before_ns[whose_cost(row)] = row["lost_ns"].get<Nanos>() / count(healthy) * count(slow);
  Json grown;
  Nanos most_ns = (slow.time_ns - usual_ns * count(slow)) / 2;
  for (const Json& row : costs_in(steps, slow, by)) {
    const Nanos more_ns = row["lost_ns"].get<Nanos>() - before_ns[whose_cost(row)];
    if (more_ns >= most_ns) grown = row, most_ns = more_ns;
  }
  return grown;
}

// The node, or else the host or the op, that accounts for half of the time lost, and its words.
std::pair<Json, std::string> cause_of(const Source& steps, const PaceWatch::Slowdown& slowdown) {
  const std::string_view noun = node_word(*steps.run);
  for (const By by : {By::node, By::host, By::op}) {
    const Json row = grown_cost(steps, slowdown, by);
    if (row.is_null()) continue;
    const Json& op = by == By::op ? row : row["worst"];
    const std::string what = op_row_text(text_of(op["kind"]), text_of(op["op"]), noun);
    if (by == By::op) return {row, "Most of that went to " + what};
    const std::string who =
        by == By::node ? fmt::format("{} {}", noun, text_of(row["node"]))
        : row.contains("hosts")
            ? fmt::format("host {} or {}", text_of(row["hosts"][0]), text_of(row["hosts"][1]))
            : "host " + text_of(row["host"]);
    return {row, fmt::format("Most of that is due to {}: {}", who, what)};
  }
  return {Json(), "No one cause accounts for half of that"};
}

}  // namespace

bool HangNews::is_news(Nanos since_ns, Nanos duration_ns, const NodeSet& culprits) {
  // A hang that spreads to further ranks dates from when they stopped.
  if (hung_until_ns_ && since_ns > *hung_until_ns_) *this = HangNews(stalled_ns_);
  seen_ns_ = since_ns + duration_ns;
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
  if (hang.is_null()) return hangs_.saw_none(), Json();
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
  if (steps_->derived) steps_->derived->keep_bytes(0);  // Each step is read once.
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
  const auto [spell, healthy, usual_ns] = *untold_;
  const Period period = period_of(*steps_, {spell.first, spell.last + 1});
  if (period.from_ns < told_until_ns_) return untold_.reset(), Json();
  const auto [cause, words] = cause_of(*steps_, *untold_);
  untold_.reset();
  // Windows of another loop, or of one that is read from a later step, can begin a little later.
  told_until_ns_ = std::midpoint(period.from_ns, period.to_ns);
  const std::string text =
      fmt::format("Run {} has slowed: {} {} to {} took {} each, and usually take {}. {}.",
                  run_.name, steps_->reads_as_steps() ? "steps" : "generations", raw(spell.first),
                  raw(spell.last), time_text(spell.step_ns()), time_text(usual_ns), words);
  return {{"kind", "slowdown"},        {"run", run_.name},        {"text", printable(text)},
          {"first", raw(spell.first)}, {"last", raw(spell.last)}, {"step_ns", spell.step_ns()},
          {"usual_ns", usual_ns},      {"cause", cause}};
}

}  // namespace lastin::query
