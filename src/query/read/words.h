// The words, numbers and tables that answers are made of.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "record/sink.h"
#include "store/log/summary.h"

namespace lastin::query {

// As JSON spells them.
std::string_view word(DelayedBy delayed_by);
std::string_view word(CauseKind kind);
std::string_view word(PathKind kind);
std::string_view word(CauseScope scope);
std::string_view word(ThreadState state);
std::string_view word(Verdict verdict);

// What text calls a node: kRank under MPI.
inline constexpr std::string_view kRank = "rank";
std::string_view node_word(const RunInfo& run);
std::string capitalised(std::string_view text);

// About three digits and a unit, as in "19.0 ms".
std::string time_text(Nanos length_ns);
// The same with a sign, for a change.
std::string change_text(Nanos change_ns);
// "1 step", "1,200 steps".
std::string count_text(std::uint64_t count, std::string_view noun);
// "0-3,7", cut short after a few ranges.
std::string nodes_text(const NodeSet& nodes);
// The same from NodeSet::to_string(), cut to fit a table.
std::string nodes_cell(const std::string& nodes);
// What a ranking calls an op's row: its name, or what stands for all causes of its kind.
std::string op_row_text(std::string_view kind, std::string_view op, std::string_view node_word);

// A few words, as in "advect on node 5, +6.0 ms".
// `component` is that of its node, if the run has several.
std::string cause_text(const Culprit& culprit, std::string_view node_word,
                       std::string_view component = {});

inline constexpr std::size_t kTerminalColumns = 120;
// Printable text, cut to that many columns. A path loses its start, since its end says most.
// An op loses its modules, and then whole names from its middle.
std::string last_columns(std::string_view text, std::size_t columns);
// Quoted, unless a shell would take it as it is.
std::string shell_word(std::string_view text);

// Columns as wide as their text, which is made printable. Where rows that name ops would not fit
// a terminal, the widest cells lose their start.
class Table {
 public:
  // A heading that starts with '>' is for a column that is set to the right.
  explicit Table(std::vector<std::string> headings);

  // `lead` begins the last cell, and is never cut.
  void row(std::vector<std::string> cells, std::string_view lead = {});
  // With a cell for each row so far, of which none is a remark. It cannot be the last column.
  void insert_column(std::size_t place, std::string_view heading,
                     const std::vector<std::string>& cells);
  // A line that runs across the columns.
  void remark(const std::string& text) { row({text}); }
  [[nodiscard]] std::string str(std::string_view indent = {}) const;

 private:
  static constexpr std::size_t kLeastNameColumns = 16;

  std::optional<std::size_t> names_;  // The first column that names ops.
  std::vector<bool> to_right_;
  std::vector<std::vector<std::string>> rows_;
  std::vector<std::string> leads_{""};  // By row.
};

}  // namespace lastin::query
