#include <fmt/format.h>

#include <algorithm>

#include "query/commands/experiment/experiment_sums.h"
#include "query/commands/top/top.h"
#include "query/commands/why/step_words.h"
#include "query/read/escape.h"
#include "query/read/words.h"
#include "query/routines/routine_top.h"
#include "query/routines/step_routine.h"

namespace lastin::query {
namespace {

constexpr std::size_t kShortColumns = 24;

std::string cause_cell(const Json& cause, std::string_view noun) {
  if (cause.is_null()) return "-";
  const CauseScope scope = cause["scope"] == word(CauseScope::all)    ? CauseScope::all
                           : cause["scope"] == word(CauseScope::link) ? CauseScope::link
                                                                      : CauseScope::node;
  return cause_text({parse_cause_kind(text_of(cause["kind"])), cause["node"],
                     Label(text_of(cause["op"])), cause["excess_ns"], scope},
                    noun, cause.value("component", ""));
}

std::string steps_text(const std::vector<Json>& rows, std::string_view noun) {
  Table table({"barrier", ">generation", ">took", ">usually", "cause"});
  for (const Json& row : rows) {
    table.row({row["barrier"], text_of(row["generation"]), time_text(row["duration_ns"]),
               row["usual_ns"].is_null() ? "?" : time_text(row["usual_ns"]),
               row.contains("leading_routine") ? leading_routine_text(row["leading_routine"])
                                               : cause_cell(row["cause"], noun)});
  }
  if (rows[0].contains("routine_excess_ns")) {
    std::vector<std::string> cells;
    cells.reserve(rows.size());
    for (const Json& row : rows) cells.push_back(change_text(row["routine_excess_ns"]));
    table.insert_column(4, ">the routine", cells);
  }
  add_job_columns(table, rows);
  const auto doubted =
      std::ranges::find_if(rows, [](const Json& row) { return row.contains("number_doubt"); });
  if (doubted == rows.end()) return table.str();
  return table.str() + printable(number_doubt_text(text_of((*doubted)["number_doubt"]))) + '\n';
}

// What must stay whole, and the rest.
std::pair<std::string, std::string> worst_cell(const Json& row, std::string_view noun) {
  const std::string cause = cause_cell(row["worst"], noun);
  if (const Json& worst = row["worst"]; worst.contains("early_ns")) {
    return {fmt::format("grew from {} to {}", time_text(worst["early_ns"]),
                        time_text(worst["late_ns"])),
            ""};
  }
  if (row["usual"] == true) return {"on average: ", cause + " a run"};
  return {fmt::format("{} {}: ", last_columns(printable(text_of(row["barrier"])), kShortColumns),
                      text_of(row["worst"]["generation"])),
          cause};
}

std::vector<std::string> who_cells(const Json& row, By by, std::string_view noun) {
  if (by == By::node) return {text_of(row["node"]), text_of(row["host"])};
  if (row.contains("hosts"))
    return {fmt::format("{} or {}", text_of(row["hosts"][0]), text_of(row["hosts"][1])), "-"};
  if (by == By::host) return {text_of(row["host"]), nodes_cell(text_of(row["nodes"]))};
  return {op_row_text(text_of(row["kind"]), text_of(row["op"]), noun), text_of(row["source"])};
}

// Says so if the costliest node is not worth what it costs.
std::string gains_text(const std::vector<Json>& rows, std::string_view noun) {
  const Json& costliest =
      *std::ranges::max_element(rows, {}, [](const Json& row) { return row["lost_ns"]; });
  const Nanos gain_ns = costliest["gain_ns"];
  if (&costliest == rows.data() && gain_ns >= costliest["lost_ns"].get<Nanos>() / 2) return "";
  return fmt::format("Mending {} {} alone would gain only about {}: another is close behind it.\n",
                     noun, text_of(costliest["node"]), time_text(gain_ns));
}

std::string hidden_leader_text(const Json& leader, std::string_view noun) {
  constexpr std::size_t kOpColumns = 48;  // With the rest of its line, that fits a terminal.
  if (leader.is_null()) return "";
  return fmt::format(
      "The largest standing excess is {} {}'s, at {} a run of {}.\n"
      "It comes to {}, but was mostly hidden: the {} cost up to {}.\n",
      noun, text_of(leader["node"]), time_text(leader["excess_ns"]),
      last_columns(printable(text_of(leader["op"])), kOpColumns),
      time_text(leader["all_standing_ns"]), noun, time_text(leader["lost_ns"]));
}

std::string unjudged_text(std::size_t ops) {
  if (ops == 0) return "";
  return fmt::format(
      "For the {} with least time, only single delays count: the run has too many to judge their "
      "usual runs.\n",
      count_text(ops, "op"));
}

std::string unexamined_text(const Unexamined& unexamined) {
  if (unexamined.generations == 0) return "";
  return fmt::format(
      "Not examined: {}, with {} beyond the usual. A sample of their like stands in.\n",
      count_text(unexamined.generations, "generation"), time_text(unexamined.beyond_ns));
}

}  // namespace

std::string top_text(const Ranking& ranking, By by, std::string_view node_word) {
  const std::vector<Json>& rows = ranking.items;
  if (by == By::link) return top_links_text(ranking);
  if (by == By::file) return top_files_text(ranking, node_word);
  if (ranking.in_routine) return top_nodes_in_routine_text(ranking, by, node_word);
  if (by == By::step) return rows.empty() ? "No saved step fits.\n" : steps_text(rows, node_word);
  const std::string uncharged =
      by == By::op || ranking.uncharged_ns == 0
          ? ""
          : fmt::format("Delays of up to {} are charged to no {}: see --by op.\n",
                        time_text(ranking.uncharged_ns), node_word);
  const std::string hidden =
      hidden_leader_text(ranking.hidden_leader, node_word) + unjudged_text(ranking.unjudged_ops) +
      unexamined_text(ranking.unexamined) +
      (ranking.pace.empty() ? "" : printable("In this job, " + ranking.pace) + ".\n");
  if (rows.empty())
    return (uncharged.empty() ? "No saved step has a cause.\n" : uncharged) + hidden;
  Table table({by == By::node   ? fmt::format(">{}", node_word)
               : by == By::host ? "host"
                                : "op",
               by == By::node   ? "host"
               : by == By::host ? fmt::format("{}s", node_word)
                                : "source",
               ">cost up to", ">share", ">steps", "pattern", "worst"});
  for (const Json& row : rows) {
    const std::vector<std::string> who = who_cells(row, by, node_word);
    const auto [when, what] = worst_cell(row, node_word);
    table.row({who[0], who[1], time_text(row["lost_ns"]),
               fmt::format("{:.2f}%", 100 * row["share"].get<double>()), text_of(row["steps"]),
               row["pattern"] == "always" ? "always slow" : text_of(row["pattern"]), what},
              when);
  }
  add_job_columns(table, rows);
  return table.str() + (by == By::node ? gains_text(rows, node_word) : "") + uncharged + hidden;
}

}  // namespace lastin::query
