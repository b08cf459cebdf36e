#include "query/commands/why/run_summary.h"

#include <fmt/format.h>

#include "query/commands/profile/profile.h"
#include "query/commands/why/step_words.h"
#include "query/costs/coupling.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/message_loop.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

constexpr std::size_t kSummaryNameColumns = 56;
constexpr std::uint64_t kQuicklySummedSteps = 1024;
// Less than this share of the run is OS noise, which some node always has most of.
constexpr double kLeastCulpritShare = 0.01;

std::string time_line(const Source& source, Span settled, std::string_view component) {
  // The first sum over a long run's steps takes longer than these lines may.
  Cell steps{.saved = settled.size(), .total_ns = period_of(source, settled).length_ns()};
  const std::vector<Progress> barriers = source.reader->barriers(source.run->id).whole();
  if (settled.size() <= kQuicklySummedSteps || source.progress().dropped > 0 ||
      std::ranges::any_of(barriers, [](const Progress& one) { return one.dropped > 0; }))
    steps = sum_span(source, settled, Detail::without_chains).steps;
  const std::string_view noun = node_word(*source.run);
  std::string text = fmt::format(
      "{} took {}",
      source.reads_as_steps()
          ? fmt::format("{}{}{}", count_text(steps.saved, "step"), component.empty() ? "" : " of ",
                        component)
          : fmt::format("{} of {}", count_text(steps.saved, "generation"), source.barrier()),
      time_text(steps.total_ns));
  const Json summary =
      profile_summary(source, {},
                      source.run->mpi ? all_nodes(*source.run) : source.log.info.members)
          .items.at(0);
  if (summary["parallel_efficiency"].is_number()) {
    text += fmt::format("; {}s worked for {:.0f}% of that, and load balance was {:.0f}%", noun,
                        100 * summary["parallel_efficiency"].get<double>(),
                        100 * summary["load_balance"].get<double>());
  }
  return text;
}

std::string largest_part_line(const Source& source, const Json& part) {
  const std::string name = profile_row_text(part, node_word(*source.run));
  return fmt::format("the largest part, {:.0f}%, went to {}", 100 * part["share"].get<double>(),
                     last_columns(name, kSummaryNameColumns));
}

std::string culprit_line(const Ranking& nodes, std::string_view noun) {
  if (nodes.items.empty() || nodes.items[0]["share"] < kLeastCulpritShare) {
    return fmt::format("no {} cost as much as 1% of the time", noun);
  }
  const Json& worst = nodes.items[0];
  return fmt::format("the worst culprit is {} {}, which cost up to {} ({:.1f}%)", noun,
                     text_of(worst["node"]), time_text(worst["lost_ns"]),
                     100 * worst["share"].get<double>());
}

}  // namespace

void write_run_summary(Reader& reader, std::string_view run, std::string_view flags,
                       const Write& write) {
  const auto line = [&](const std::string& text) { write("lastin: " + printable(text) + '\n'); };
  const Source source = open_main_barrier(reader, run, "");
  const Span settled = resolve(source, {}).settled;
  if (period_of(source, settled).length_ns() == 0) return;
  const std::vector<Component> components = components_of(reader, *source.run);
  line(time_line(source, settled, owner_name(components, source)));
  if (components.size() > 1) {
    const Period period = coupled_period(source, {}, components);
    const std::string pace =
        pace_text(component_times(source, RunTotals(source), components, period), period);
    if (!pace.empty()) line(pace);
  }
  if (const std::string other = other_loop_text(source); !other.empty()) line(other);
  const std::vector<Json> parts = profile_by_op(source, {}).items;
  const std::uint64_t turns = message_loop_turns(source, settled, parts);
  if (const std::optional<Record> first = nearest_saved(source, settled, Direction::forward);
      first && first->step_was_found() && !step_doubt(*first).empty() &&
      (turns == 0 || step_doubt(*first) != kHoldsMessageLoop)) {
    line(fmt::format("these steps may not be the model's: {}", step_doubt(*first)));
  }
  if (turns > 0) line(message_loop_text("each", turns));
  line(largest_part_line(source, parts.at(0)));
  const Ranking nodes = top({&source, 1}, {.by = By::node, .limit = 1});
  line(culprit_line(nodes, node_word(*source.run)));

  // The first has the program's start in it.
  const Span later{settled.from + (settled.size() > 1 ? 1 : 0), settled.end};
  const std::vector<RankedStep> slowest = worst_steps(source, later, {}, 1);
  if (slowest.empty()) return;
  const Record& record = slowest[0].record;
  const std::string_view unit = source.reads_as_steps() ? "step" : "generation";
  std::string text = fmt::format("the slowest {} is {}, at {} ({})", unit, raw(record.generation),
                                 time_text(record.duration_ns), change_text(slowest[0].score_ns));
  if (record.cause && record.cause->excess_ns() >= slowest[0].score_ns / 10) {
    text += ": " + last_columns(cause_text(Culprit::of(*record.cause), node_word(*source.run),
                                           component_name(components, record.cause->node)),
                                kSummaryNameColumns);
  }
  line(text);
  line(fmt::format("for more: lastin why {} {} {}", shell_word(source.barrier()),
                   raw(record.generation), flags));
}

}  // namespace lastin::query
