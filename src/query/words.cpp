#include "query/words.h"

#include <array>
#include <cmath>

#include "query/escape.h"

namespace lastin::query {
namespace {

// fmt pads by the columns that a terminal gives to each character, but does not tell them.
std::size_t columns_of(const std::string& text) {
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
  static constexpr std::array<std::string_view, 3> kWords = {"op", "message", "relay"};
  return kWords.at(raw(kind));
}

std::string_view word(Verdict verdict) {
  static constexpr std::array<std::string_view, 3> kWords = {"clear", "tie", "transit"};
  return kWords.at(raw(verdict));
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

std::string op_row_text(std::string_view kind, std::string_view op) {
  if (kind == word(CauseKind::op)) return std::string(op);
  return kind == word(CauseKind::message) ? "(slow messages)" : "(stalled relays)";
}

Table::Table(std::vector<std::string> headings) {
  for (std::string& heading : headings) {
    to_right_.push_back(heading.starts_with('>'));
    if (to_right_.back()) heading.erase(0, 1);
  }
  rows_.push_back(std::move(headings));
}

void Table::row(std::vector<std::string> cells) {
  for (std::string& cell : cells) cell = printable(cell);
  rows_.push_back(std::move(cells));
}

std::string Table::str(std::string_view indent) const {
  std::vector<std::size_t> widths(to_right_.size());
  for (const auto& cells : rows_) {
    for (std::size_t i = 0; cells.size() > 1 && i < cells.size(); ++i) {
      widths.at(i) = std::max(widths.at(i), columns_of(cells[i]));
    }
  }
  std::string text;
  for (const auto& cells : rows_) {
    text += indent;
    for (std::size_t i = 0; i < cells.size(); ++i) {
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
