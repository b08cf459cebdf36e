// The words, numbers and tables that answers are made of.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "record/record.h"

namespace lastin::query {

// As JSON spells them.
std::string_view word(DelayedBy delayed_by);
std::string_view word(CauseKind kind);
std::string_view word(Verdict verdict);

// About three digits and a unit, as in "19.0 ms".
std::string time_text(Nanos length_ns);
// The same with a sign, for a change.
std::string change_text(Nanos change_ns);
// "1 step", "1,200 steps".
std::string count_text(std::uint64_t count, std::string_view noun);
// "0-3,7", cut short after a few ranges.
std::string nodes_text(const NodeSet& nodes);
// What a ranking calls an op's row: its name, or what stands for all messages or all relays.
std::string op_row_text(std::string_view kind, std::string_view op);

// Columns as wide as their text, which is made printable.
class Table {
 public:
  // A heading that starts with '>' is for a column that is set to the right.
  explicit Table(std::vector<std::string> headings);

  void row(std::vector<std::string> cells);
  // A line that runs across the columns.
  void remark(const std::string& text) { row({text}); }
  [[nodiscard]] std::string str(std::string_view indent = {}) const;

 private:
  std::vector<bool> to_right_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace lastin::query
