#include "record/batch_builder.h"

#include <numeric>
#include <stdexcept>
#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kBatchLinks = 4096;
constexpr std::size_t kBatchTieRanges = 32'768;

void require_of_columns(bool holds) {
  if (!holds) throw std::invalid_argument("records' columns do not fit together");
}

void check_lengths(const RecordColumns& columns) {
  const std::size_t rows = columns.size();
  const auto& ranges = columns.tie_ranges;
  require_of_columns(columns.ready_last.size() == rows && columns.place.size() == rows &&
                     columns.margin_ns.size() == rows && columns.error_ns.size() == rows &&
                     (columns.op_ns.empty() || columns.op_ns.size() == rows) &&
                     (columns.steps.empty() || columns.steps.size() == rows) &&
                     (ranges.empty() || ranges.size() == rows) &&
                     std::reduce(ranges.begin(), ranges.end(), 0ULL) == columns.ties.size());
  Generation least = columns.first;
  for (const Record& record : columns.walked) {
    require_of_columns(record.generation >= least && record.generation - columns.first < rows);
    least = record.generation + 1;
  }
}

}  // namespace

bool BatchBuilder::full() const {
  if (batch_.size() == 0) return false;
  const std::uint64_t end = raw(batch_.first + batch_.size());
  const std::size_t records = batch_.walked.size();
  return broken_off_ || records >= most_records_ || links_ >= kBatchLinks ||
         batch_.ties.size() >= kBatchTieRanges ||
         end % (records == batch_.size() ? most_records_ : kBatchRows) == 0;
}

// A run may have thousands of barriers, so memory is kept only while batches are large.
void BatchBuilder::clear() {
  RecordColumns used = std::exchange(*this, BatchBuilder(most_records_)).batch_;
  if (used.size() <= kBatchRecords) return;
  used.resize(0);
  used.places.clear();
  used.ties.clear();
  used.walked.clear();
  batch_ = std::move(used);
}

void BatchBuilder::add(Record record) {
  if (batch_.size() == 0) batch_.first = record.generation;
  for (const Chain& chain : record.chains) links_ += chain.links.size();
  batch_.resize(batch_.size() + 1);
  batch_.walked.push_back(std::move(record));
}

std::size_t BatchBuilder::add(RecordColumns& from, std::size_t begin, std::size_t end) {
  check_lengths(from);
  if (known_.size() < from.places.size()) known_.resize(from.places.size());
  for (KnownPlace& place : known_) place.checked = false;
  next_tie_ = from.ties_before(begin);
  end = std::min(end, begin + kBatchRows - raw(from.first + begin) % kBatchRows);

  auto walked = std::ranges::lower_bound(from.walked, from.first + begin, {}, &Record::generation);
  while (begin < end && !full()) {
    const std::size_t stop = walked == from.walked.end() ? end : walked->generation - from.first;
    if (stop == begin) {
      add(std::move(*walked++));
      if (!from.tie_ranges.empty()) next_tie_ += from.tie_ranges[begin];
    } else {
      add_rows(from, begin, std::min(stop, end));
    }
    begin = (batch_.first + batch_.size()) - from.first;
  }
  return begin;
}

// Of ordinary rows only.
void BatchBuilder::add_rows(const RecordColumns& from, std::size_t begin, std::size_t end) {
  const std::size_t held = batch_.size();
  if (held == 0) {
    batch_.first = from.first + begin;
    batch_.previous_triggered_ns = from.start_ns(begin);
  } else if (!batch_.walked.empty() && batch_.walked.back().generation + 1 == from.first + begin) {
    batch_.triggered_ns.back() = from.start_ns(begin);
  } else if (batch_.triggered_ns.back() != from.start_ns(begin)) {
    broken_off_ = true;
    return;
  }
  if (!from.ties.empty()) {
    std::size_t row = begin;
    for (batch_.tie_ranges.resize(held); row < end && batch_.ties.size() < kBatchTieRanges; ++row) {
      require_of_columns(from.tie_ranges[row] <= kMaxNodes / 2);
      batch_.tie_ranges.push_back(from.tie_ranges[row]);
      for (std::uint32_t left = from.tie_ranges[row]; left > 0; --left) {
        const NodeSet::Range range = from.ties[next_tie_++];
        require_of_columns(range.first <= range.last && range.last < kMaxNodes);
        batch_.ties.push_back(range);
      }
    }
    end = row;
  }
  const auto append = [&](auto& to, const auto& column) {
    to.resize(held);
    to.insert(to.end(), column.data() + begin, column.data() + end);
  };
  append(batch_.triggered_ns, from.triggered_ns);
  append(batch_.ready_last, from.ready_last);
  append(batch_.margin_ns, from.margin_ns);
  append(batch_.error_ns, from.error_ns);
  if (!from.op_ns.empty()) append(batch_.op_ns, from.op_ns);
  if (!from.steps.empty()) append(batch_.steps, from.steps);
  batch_.resize(held + (end - begin));
  for (std::size_t row = begin; row < end; ++row) {
    const std::uint32_t theirs = from.place[row];
    require_of_columns(theirs < from.places.size() && raw(from.ready_last[row]) < kMaxNodes);
    batch_.place[held + (row - begin)] =
        known_[theirs].checked ? known_[theirs].own : own_place(from, theirs);
  }
}

std::uint32_t BatchBuilder::own_place(const RecordColumns& from, std::size_t theirs) {
  KnownPlace& known = known_[theirs];
  if (known.own >= batch_.places.size() || batch_.places[known.own] != from.places[theirs]) {
    known.own = static_cast<std::uint32_t>(batch_.places.size());
    batch_.places.push_back(from.places[theirs]);
  }
  known.checked = true;
  return known.own;
}

}  // namespace lastin
