#include "record/columns.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace lastin {
namespace {

NodeSet ties_with(NodeId ready_last, std::span<const NodeSet::Range> ranges) {
  const std::uint32_t left_out = raw(ready_last);
  NodeSet ties;
  for (const auto [first, last] : ranges) {
    if (first < left_out) ties.add({first, std::min(last, left_out - 1)});
    if (last > left_out) ties.add({std::max(first, left_out + 1), last});
  }
  return ties;
}

// Overwrites the fields that an ordinary generation has, so that `record` keeps its memory.
void fill_from_row(Record& record, const RecordColumns& columns, std::size_t row, Detail detail) {
  const Place& place = columns.places[columns.place[row]];
  record.generation = columns.first + row;
  record.triggered_ns = columns.triggered_ns[row];
  record.duration_ns = columns.duration_ns(row);
  record.usual_ns = place.usual_ns;
  record.unexamined = place.unexamined;
  record.ready_last = columns.ready_last[row];
  record.error_ns = columns.error_ns[row];
  record.margin_ns = columns.margin_ns[row];
  if (record.margin_ns == kNoTime) record.margin_ns.reset();
  if (!record.call.is_copy_of(place.call)) record.call = place.call;
  if (!columns.steps.empty()) {
    const auto [first, last] = columns.steps[row];
    record.step = Step{place.steps_of, first, last, place.jitter_limit_ns};
  }
  if (detail == Detail::without_chains) return;
  const Nanos op_ns = columns.known_op_ns(row);
  record.chains.resize(1);
  record.chains[0].links.resize(1);
  record.chains[0].links[0] = {.node = record.ready_last,
                               .op = place.op,
                               .duration_ns = op_ns,
                               .typical_ns = place.op_typical_ns,
                               .delayed_by = DelayedBy::folded};
  record.chains[0].fold = Fold{.total_ns = std::max(record.duration_ns, op_ns) - op_ns};
}

}  // namespace

void RecordColumns::reserve(std::size_t rows) {
  for (auto* times_ns : {&triggered_ns, &margin_ns, &error_ns, &op_ns}) times_ns->reserve(rows);
  ready_last.reserve(rows);
  place.reserve(rows);
  tie_ranges.reserve(rows);
}

void RecordColumns::resize(std::size_t rows) {
  triggered_ns.resize(rows);
  ready_last.resize(rows);
  place.resize(rows);
  margin_ns.resize(rows);
  error_ns.resize(rows);
  if (!op_ns.empty()) op_ns.resize(rows);
  if (!steps.empty()) steps.resize(rows);
  if (!tie_ranges.empty()) tie_ranges.resize(rows);
}

std::size_t RecordColumns::ties_before(std::size_t row) const {
  return tie_ranges.empty() ? 0 : std::reduce(tie_ranges.data(), tie_ranges.data() + row, 0ULL);
}

void RecordColumns::read(std::size_t begin, std::size_t end, Detail detail,
                         const std::function<void(const Record&)>& take) const {
  std::span later_ties = std::span(ties).subspan(ties_before(begin));
  const auto ties_of = [&](std::size_t row) {
    const auto own = later_ties.first(tie_ranges.empty() ? 0 : tie_ranges[row]);
    later_ties = later_ties.subspan(own.size());
    return own;
  };
  Record ordinary;
  visit(
      begin, end,
      [&](std::size_t row, std::size_t stop) {
        for (; row < stop; ++row) {
          fill_from_row(ordinary, *this, row, detail);
          ordinary.ties = ties_with(ordinary.ready_last, ties_of(row));
          take(ordinary);
        }
      },
      [&](const Record& record) {
        ties_of(record.generation - first);
        take(record);
      });
}

std::vector<Record> RecordColumns::records(std::size_t begin, std::size_t end,
                                           Detail detail) const {
  std::vector<Record> made;
  made.reserve(end - begin);
  read(begin, end, detail, [&](const Record& record) { made.push_back(record); });
  return made;
}

}  // namespace lastin
