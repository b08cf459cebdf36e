// Consecutive generations of one barrier, as columns: the form in which records travel and are
// stored. An ordinary generation is one row, and becomes a Record only when somebody reads it.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "record/record.h"

namespace lastin {

// A place in the program at which generations end.
struct Place {
  Label op;                            // The op that the last node arrived from,
  std::optional<Nanos> op_typical_ns;  // and how long that op typically takes.
  std::optional<Nanos> usual_ns;       // The usual duration of generations that end here.
  Label call;                          // As in Record.
  Label steps_of;                      // If the rows are steps, Step::barrier,
  Nanos jitter_limit_ns = 0;           // and Step::jitter_limit_ns.
  bool unexamined = false;             // As in Record.
  bool operator==(const Place&) const = default;
};

// How much of a record a reader needs. Chains take most of a walked record's bytes, and a summary
// needs them, but no ordinary row's margin, error or ties.
enum class Detail : std::uint8_t { without_chains, with_chains, for_summary };

// In a column of times: there is none.
inline constexpr Nanos kNoTime = -1;

// Every generation has a row, so every column has size() values, except that an optional one may
// be empty. Storage is lossless, and the fewer bits a time has, the less it takes: round times to
// a multiple of a power of two, and margins, errors and ops' durations with round_to_5_bits().
struct RecordColumns {
  Generation first{};
  Nanos previous_triggered_ns = 0;  // The first row's duration counts from here.

  std::vector<Nanos> triggered_ns;
  std::vector<NodeId> ready_last;
  std::vector<std::uint32_t> place;  // An index into `places`.
  std::vector<Nanos> margin_ns;      // Or kNoTime.
  std::vector<Nanos> error_ns;
  std::vector<Nanos> op_ns;               // Optional: the duration of the place's op, or kNoTime.
  std::vector<std::uint32_t> tie_ranges;  // Optional: how many of `ties` are this row's.
  std::vector<std::pair<Generation, Generation>> steps;  // Optional: Step::first and Step::last.

  // Those that no row uses are not stored. It is cheapest if a place keeps its index and its times
  // from one hand-over to the next.
  std::vector<Place> places;
  // Row after row, best ascending within each. A range may hold `ready_last` too.
  std::vector<NodeSet::Range> ties;
  // The generations that were walked, ascending. Each stands in for its row, of which only
  // `triggered_ns` is then used, as the start of the next row's duration.
  std::vector<Record> walked;

  [[nodiscard]] std::size_t size() const { return triggered_ns.size(); }
  // New rows are zeros. An optional column that is empty stays so.
  void resize(std::size_t rows);
  // In all columns but `steps`.
  void reserve(std::size_t rows);

  [[nodiscard]] Nanos start_ns(std::size_t row) const {
    return row == 0 ? previous_triggered_ns : triggered_ns[row - 1];
  }
  [[nodiscard]] Nanos duration_ns(std::size_t row) const {
    return static_cast<Nanos>(static_cast<std::uint64_t>(triggered_ns[row]) - start_ns(row));
  }
  // Zero if it is not known.
  [[nodiscard]] Nanos known_op_ns(std::size_t row) const {
    return op_ns.empty() ? 0 : std::max<Nanos>(op_ns[row], 0);
  }
  // Where in `ties` the row's ranges begin.
  [[nodiscard]] std::size_t ties_before(std::size_t row) const;

  // Goes through the rows from `begin` up to `end` in order, with ordinary(begin, end) for each
  // stretch of ordinary ones, and whole(record) for each that was walked.
  template <class Ordinary, class Whole>
  void visit(std::size_t begin, std::size_t end, Ordinary ordinary, Whole whole) const {
    auto record = std::ranges::lower_bound(walked, first + begin, {}, &Record::generation);
    for (; record != walked.end() && record->generation - first < end; ++record) {
      const std::size_t row = record->generation - first;
      if (begin < row) ordinary(begin, row);
      whole(*record);
      begin = row + 1;
    }
    if (begin < end) ordinary(begin, end);
  }

  // The same rows as records, each valid only during its call. An ordinary one has no cause, and a
  // chain of one link, the place's op, with a fold for the rest of the generation's duration.
  void read(std::size_t begin, std::size_t end, Detail detail,
            const std::function<void(const Record&)>& take) const;
  [[nodiscard]] std::vector<Record> records(std::size_t begin, std::size_t end,
                                            Detail detail = Detail::with_chains) const;

  bool operator==(const RecordColumns&) const = default;
};

// Whether the record was made from a row, so that its path was not followed.
inline bool is_row(const Record& record) {
  if (record.cause || record.format_1 || record.chains.size() != 1) return false;
  const Chain& chain = record.chains[0];
  return chain.fold && chain.fold->links == 0 && chain.links.size() == 1 &&
         chain.links[0].op_id == OpId{};
}

// A generation that lastin could not look into never reads as ordinary: it has its cause, or is
// `unexamined`, or is dropped. So a recorder leaves that flag off a row only if it has judged the
// generation on evidence. Lack of time, room or budget is none.
inline bool is_ordinary(const Record& record) { return is_row(record) && !record.unexamined; }

// Down, so by 6% at most, to a time that is stored in one byte or less. `time_ns` is not negative.
constexpr Nanos round_to_5_bits(Nanos time_ns) {
  const int spare = static_cast<int>(std::bit_width(static_cast<std::uint64_t>(time_ns) >> 5));
  return time_ns >> spare << spare;
}

}  // namespace lastin
