#include "query/read/words.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <numeric>

#include "base/link_kind.h"
#include "query/read/escape.h"

namespace lastin::query {
namespace {

// fmt pads by the columns that a terminal gives to each character, but does not tell them.
std::size_t columns_of(std::string_view text) {
  const std::size_t padded = 2 * text.size();
  return padded + text.size() - fmt::formatted_size("{:<{}}", text, padded);
}

}  // namespace

std::string_view word(DelayedBy delayed_by) {
  static constexpr std::array<std::string_view, 7> kWords = {
      "event", "message", "worker", "spawn", "barrier", "start", "folded"};
  return kWords.at(raw(delayed_by));
}

std::string_view word(CauseKind kind) {
  static constexpr std::array<std::string_view, 5> kWords = {"op", "message", "relay", "profiler",
                                                             "unknown"};
  return kWords.at(raw(kind));
}

std::string_view word(PathKind kind) {
  if (kind < PathKind::barrier) return word(static_cast<CauseKind>(kind));
  return kind == PathKind::barrier ? "barrier" : kind == PathKind::folded ? "folded" : "scheduling";
}

std::string_view word(CauseScope scope) {
  static constexpr std::array<std::string_view, 3> kWords = {"node", "all", "link"};
  return kWords.at(raw(scope));
}

std::string_view word(ThreadState state) {
  static constexpr std::array<std::string_view, 4> kWords = {"running", "runnable", "blocked",
                                                             "stopped"};
  return kWords.at(raw(state));
}

std::string_view word(Verdict verdict) {
  static constexpr std::array<std::string_view, 3> kWords = {"clear", "tie", "transit"};
  return kWords.at(raw(verdict));
}

std::string_view node_word(const RunInfo& run) { return run.mpi ? kRank : "node"; }

std::string capitalised(std::string_view text) {
  std::string result(text);
  if (!result.empty()) result[0] = static_cast<char>(std::toupper(result[0]));
  return result;
}

std::string time_text(Nanos length_ns) {
  struct Unit {
    const char* name;
    double ns;
    double below;
  };
  static constexpr std::array<Unit, 5> kUnits = {
      {{"us", 1e3, 999.5}, {"ms", 1e6, 999.5}, {"s", 1e9, 120}, {"min", 60e9, 120}, {"h", 3600e9}}};
  const auto length = static_cast<double>(length_ns);
  if (std::abs(length) < 1000) return fmt::format("{} ns", length_ns);
  const Unit* unit = kUnits.data();
  while (unit != &kUnits.back() && std::abs(length) >= unit->below * unit->ns) ++unit;
  const double value = length / unit->ns;
  return fmt::format("{:.{}f} {}", value, std::abs(value) < 99.95 ? 1 : 0, unit->name);
}

std::string change_text(Nanos change_ns) {
  return (change_ns > 0 ? "+" : "") + time_text(change_ns);
}

std::string count_text(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

std::string nodes_text(const NodeSet& nodes) {
  constexpr std::size_t kMostRanges = 8;
  if (nodes.ranges().size() <= kMostRanges) return nodes.to_string();
  NodeSet shown;
  for (std::size_t i = 0; i < kMostRanges; ++i) shown.add(nodes.ranges()[i]);
  return fmt::format("{} and {} more", shown.to_string(), nodes.size() - shown.size());
}

// Cut between two ranges, since a part of a number would read as another.
std::string nodes_cell(const std::string& nodes) {
  constexpr std::size_t kNodesColumns = 24;
  if (nodes.size() <= kNodesColumns) return nodes;
  return nodes.substr(0, nodes.rfind(',', kNodesColumns - 4)) + ",...";
}

std::string op_row_text(std::string_view kind, std::string_view op, std::string_view node_word) {
  if (kind == word(CauseKind::op)) return std::string(op);
  if (kind == word(CauseKind::profiler)) return "(lastin itself)";
  if (kind == word(CauseKind::unknown)) return "(waits of unknown cause)";
  if (kind == word(CauseKind::message)) return "(slow messages)";
  return node_word == kRank ? "(pauses of ranks)" : "(stalled relays)";
}

std::string cause_text(const Culprit& culprit, std::string_view node_word,
                       std::string_view component) {
  const std::string excess = change_text(culprit.excess_ns);
  if (culprit.kind == CauseKind::profiler) return "lastin itself, " + excess;
  if (culprit.kind == CauseKind::unknown) return "a wait of unknown cause, " + excess;
  if (culprit.scope == CauseScope::link) return "a slow message between hosts, " + excess;
  const bool in_file = kind_of_name(culprit.op.name()) == LinkKind::file_call;
  const std::string what = culprit.kind == CauseKind::op ? std::string(culprit.op.name()) + " on"
                           : culprit.kind == CauseKind::message ? "a slow message at"
                           : in_file                            ? "a wait in file I/O on"
                           : node_word == kRank                 ? "a pause on"
                                                                : "a stalled relay at";
  if (culprit.scope == CauseScope::all && !component.empty())
    return fmt::format("{} all of {}, {}", what, component, excess);
  if (culprit.scope == CauseScope::all)
    return fmt::format("{} all {}s, {}", what, node_word, excess);
  return fmt::format("{} {} {}, {}", what, node_word, raw(culprit.node), excess);
}

namespace {

bool is_in_name(char one) {
  return std::isalnum(static_cast<unsigned char>(one)) != 0 || one == '_';
}

// Or classes.
std::string without_modules(std::string_view op) {
  std::string text;
  for (const char one : op) {
    text += one;
    if (!text.ends_with("::")) continue;
    text.resize(text.size() - 2);
    while (!text.empty() && is_in_name(text.back())) text.pop_back();
  }
  return text;
}

}  // namespace

std::string last_columns(std::string_view text, std::size_t columns) {
  constexpr std::string_view kCut = "...";
  if (columns_of(text) <= columns) return std::string(text);
  const bool is_op = text.find(" > ") != std::string_view::npos ||
                     text.find(" to ", text.find(" (")) != std::string_view::npos;
  std::string shorter = is_op ? without_modules(text) : std::string(text);
  text = shorter;
  if (columns_of(text) <= columns) return shorter;
  const auto continues = [](char byte) {
    return (static_cast<unsigned char>(byte) & 0xc0) == 0x80;
  };
  // As in "step:80-95 (advect to mix > halo)".
  std::string_view lead = text.substr(0, text.find(" (") + 2);
  if (text.find(" > ... > ") == text.find(' ')) lead = text.substr(0, text.find(' ') + 3);
  // A cause ends with its rank and its excess, which matter more.
  const std::string_view culprit = text.substr(std::min(text.rfind(") on "), text.size()));
  if (text.find(' ') == std::string_view::npos || lead.size() > text.find(' ') + 3 ||
      (lead.find(':') == std::string_view::npos && !(is_op && lead.ends_with(" ("))) ||
      columns_of(lead) + kCut.size() + columns_of(culprit) > columns) {
    lead = {};
  }
  text.remove_prefix(lead.size());
  columns -= columns_of(lead);
  while (!text.empty() && (continues(text.front()) || columns_of(text) + kCut.size() > columns)) {
    text.remove_prefix(1);
  }
  // The end of a routine's name would read as another's.
  if (is_op && is_in_name(shorter[shorter.size() - text.size() - 1])) {
    while (!text.empty() && is_in_name(text.front())) text.remove_prefix(1);
  }
  return fmt::format("{}{}{}", lead, kCut, text);
}

std::string shell_word(std::string_view text) {
  const auto plain = [](char one) {
    return std::isalnum(static_cast<unsigned char>(one)) != 0 ||
           std::string_view("-_./:,@+").find(one) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, plain)) return std::string(text);
  std::string quoted = "'";
  for (const char one : text) quoted += one == '\'' ? std::string("'\\''") : std::string(1, one);
  return quoted + "'";
}

Table::Table(std::vector<std::string> headings) {
  for (std::string& heading : headings) {
    to_right_.push_back(heading.starts_with('>'));
    if (to_right_.back()) heading.erase(0, 1);
  }
  const auto names = std::ranges::find_if(headings, [](const std::string& heading) {
    return heading == "op" || heading == "cause" || heading == "worst";
  });
  if (names != headings.end()) names_ = names - headings.begin();
  rows_.push_back(std::move(headings));
}

void Table::row(std::vector<std::string> cells, std::string_view lead) {
  leads_.push_back(printable(lead));
  for (std::string& cell : cells) cell = printable(cell);
  rows_.push_back(std::move(cells));
}

void Table::insert_column(std::size_t place, std::string_view heading,
                          const std::vector<std::string>& cells) {
  const auto at = static_cast<std::ptrdiff_t>(place);
  to_right_.insert(to_right_.begin() + at, heading.starts_with('>'));
  if (to_right_[place]) heading.remove_prefix(1);
  if (names_ && *names_ >= place) ++*names_;
  for (std::size_t row = 0; row < rows_.size(); ++row)
    rows_[row].insert(rows_[row].begin() + at, printable(row == 0 ? heading : cells.at(row - 1)));
}

std::string Table::str(std::string_view indent) const {
  std::vector<std::size_t> widths(to_right_.size());
  std::vector<std::size_t> least(widths.size(), kLeastNameColumns);
  const auto lead_of = [&](std::size_t row, std::size_t column) -> std::string_view {
    return column + 1 == widths.size() ? std::string_view(leads_[row]) : "";
  };
  for (std::size_t row = 0; row < rows_.size(); ++row) {
    const std::vector<std::string>& cells = rows_[row];
    for (std::size_t i = 0; cells.size() > 1 && i < cells.size(); ++i) {
      const std::size_t lead = columns_of(lead_of(row, i));
      widths.at(i) = std::max(widths.at(i), lead + columns_of(cells[i]));
      least[i] = std::max(least[i], lead + std::min(columns_of(cells[i]), kLeastNameColumns));
    }
  }
  std::size_t total =
      std::reduce(widths.begin(), widths.end(), indent.size() + 2 * (widths.size() - 1));
  // The column of names keeps twice as much as any other.
  const auto claim = [&](const std::size_t& width) {
    const auto column = static_cast<std::size_t>(&width - widths.data());
    return width <= least[column] ? 0 : column == names_ ? width : 2 * width;
  };
  for (; names_ && total > kTerminalColumns; --total) {
    std::size_t& widest = *std::ranges::max_element(widths, {}, claim);
    if (claim(widest) > 0) --widest;
  }
  std::string text;
  for (std::size_t row = 0; row < rows_.size(); ++row) {
    std::vector<std::string> cells = rows_[row];
    text += indent;
    for (std::size_t i = 0; i < cells.size(); ++i) {
      if (cells.size() > 1) {
        const std::string lead(lead_of(row, i));
        cells[i] = lead + last_columns(cells[i], widths[i] - columns_of(lead));
      }
      const std::string gap(cells.size() > 1 ? widths[i] - columns_of(cells[i]) : 0, ' ');
      text += to_right_[i] ? gap + cells[i] : cells[i] + gap;
      text += "  ";
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace lastin::query
