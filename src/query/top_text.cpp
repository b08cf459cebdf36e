#include "query/top.h"
#include "query/why_text.h"
#include "query/words.h"

namespace lastin::query {
namespace {

std::string cause_cell(const Json& cause) {
  if (cause.is_null()) return "-";
  return cause_text(text_of(cause["kind"]), cause["node"], text_of(cause["op"]),
                    cause["excess_ns"]);
}

std::string steps_text(const std::vector<Json>& rows) {
  Table table({"barrier", ">generation", ">took", ">usually", "cause"});
  for (const Json& row : rows) {
    table.row({row["barrier"], text_of(row["generation"]), time_text(row["duration_ns"]),
               row["usual_ns"].is_null() ? "?" : time_text(row["usual_ns"]),
               cause_cell(row["cause"])});
  }
  return table.str();
}

std::vector<std::string> who_cells(const Json& row, By by) {
  if (by == By::node) return {text_of(row["node"]), text_of(row["host"])};
  if (by == By::host) return {text_of(row["host"]), fmt::format("{:.24}", text_of(row["nodes"]))};
  return {op_row_text(text_of(row["kind"]), text_of(row["op"])), text_of(row["source"])};
}

}  // namespace

std::string top_text(const std::vector<Json>& rows, By by) {
  if (by == By::step) return rows.empty() ? "No saved step fits.\n" : steps_text(rows);
  if (rows.empty()) return "No saved step has a cause: nothing took unusually long.\n";
  Table table({by == By::node   ? ">node"
               : by == By::host ? "host"
                                : "op",
               by == By::node   ? "host"
               : by == By::host ? "nodes"
                                : "source",
               ">cost up to", ">share", ">steps", "pattern", "worst"});
  for (const Json& row : rows) {
    const std::vector<std::string> who = who_cells(row, by);
    table.row({who[0], who[1], time_text(row["lost_ns"]),
               fmt::format("{:.2f}%", 100 * row["share"].get<double>()), text_of(row["steps"]),
               row["pattern"] == "always" ? "always slow" : text_of(row["pattern"]),
               fmt::format("{} {}: {}", text_of(row["barrier"]),
                           text_of(row["worst"]["generation"]), cause_cell(row["worst"]))});
  }
  return table.str();
}

}  // namespace lastin::query
