// Each column is turned into small numbers by a guess, and packed (packed_column.h). All arithmetic
// wraps, so every value survives.
#include "record/row_codec.h"

#include <utility>

#include "record/bits.h"
#include "record/packed_column.h"

namespace lastin {
namespace {

using Words = std::vector<std::uint64_t>;

// How the times of a column become smaller numbers.
struct TimeScale {
  unsigned shift = 0;    // Low bits that are zero throughout.
  bool rounded = false;  // Every time is kNoTime or has 5 significant bits: only those are kept.

  static TimeScale of(const Words& times) {
    std::uint64_t all = 0;
    std::uint64_t known = 0;
    bool rounded = true;
    for (const std::uint64_t time : times) {
      const std::uint64_t value = time == ~0ULL ? 0 : time;
      all |= time;
      known |= value;
      rounded &= value / 32 < (value & (0 - value)) + (value == 0 ? 1 : 0);
    }
    rounded = rounded && known >> 63 == 0;
    return {static_cast<unsigned>(std::countr_zero(rounded ? known : all)) % 64, rounded};
  }
  // From 32 units up, the code is the exponent and first four bits of the number as a double.
  [[nodiscard]] std::uint64_t shrink(std::uint64_t time) const {
    const Nanos units = static_cast<Nanos>(time) >> shift;
    if (!rounded) return static_cast<std::uint64_t>(units);
    constexpr std::uint64_t kBias = (std::bit_cast<std::uint64_t>(32.0) >> 48) - 32;
    const std::uint64_t code =
        (std::bit_cast<std::uint64_t>(static_cast<double>(units)) >> 48) - kBias;
    return units < 32 ? static_cast<std::uint64_t>(units) : code;
  }
  [[nodiscard]] std::uint64_t restore(std::uint64_t code) const {
    if (!rounded) return code << shift;
    const std::uint64_t spare = std::max<std::uint64_t>(code / 16, 1) - 1;
    return code == ~0ULL ? code : (code - 16 * spare) << spare % 64 << shift;
  }
};

// The stretches of ordinary rows between walked ones, and a value for each of those rows.
class OrdinaryRows {
 public:
  explicit OrdinaryRows(const RecordColumns& columns)
      : values(columns.size() - columns.walked.size()) {
    columns.visit(
        0, columns.size(),
        [&](std::size_t begin, std::size_t end) { stretches.emplace_back(begin, end); },
        [](const Record&) {});
  }

  template <class Change>
  void change(Change changed) {
    std::uint64_t* value = values.data();
    for (auto [row, end] : stretches) {
      for (; row < end; ++row, ++value) *value = changed(row, *value);
    }
  }
  template <class ValueOf>
  void gather(ValueOf value_of) {
    change([=](std::size_t row, std::uint64_t /*old*/) { return value_of(row); });
  }
  template <class Take>
  void scatter(Take take) const {
    const std::uint64_t* value = values.data();
    for (auto [row, end] : stretches) {
      for (; row < end; ++row) take(row, *value++);
    }
  }

  std::vector<std::pair<std::size_t, std::size_t>> stretches;
  Words values;
};

// Each as its distance from the mean of its place.
template <class TimeOf>
void put_times(ByteWriter& out, const RecordColumns& columns, OrdinaryRows& rows, TimeOf time_of) {
  rows.gather(time_of);
  Words& values = rows.values;
  const bool constant = std::equal(values.begin() + 1, values.end(), values.begin());
  const TimeScale scale = constant ? TimeScale{} : TimeScale::of(values);
  // Codes count from 1, so that kNoTime does not make a sum wrap.
  Words means(columns.places.size(), constant ? values[0] + 1 : 0);
  if (!constant) {
    Words counts(means.size());
    const std::uint32_t* const place = columns.place.data();
    std::uint64_t* const mean = means.data();
    rows.change([=, count = counts.data()](std::size_t row, std::uint64_t time) {
      const std::uint64_t code = scale.shrink(time) + 1;
      ++count[place[row]];
      mean[place[row]] += code;
      return code;
    });
    for (std::size_t i = 0; i < means.size(); ++i)
      means[i] /= std::max<std::uint64_t>(counts[i], 1);
    rows.change(
        [=](std::size_t row, std::uint64_t code) { return fold_sign(code - mean[place[row]]); });
  }
  out.u8(static_cast<std::uint8_t>(2 * scale.shift + (scale.rounded ? 1 : 0)));
  pack_column(out, means);
  pack_column(out, constant ? std::span<const std::uint64_t>() : values);
}

void get_times(ByteReader& in, const RecordColumns& columns, OrdinaryRows& rows,
               std::vector<Nanos>& times_ns) {
  const auto header = static_cast<unsigned>(in.at_most(127));
  const TimeScale scale{header / 2, header % 2 == 1};
  Words means(columns.places.size());
  unpack_column(in, means);
  unpack_column(in, rows.values);
  times_ns.resize(columns.size());
  rows.scatter([&, scale](std::size_t row, std::uint64_t gap) {
    times_ns[row] =
        static_cast<Nanos>(scale.restore(means[columns.place[row]] + unfold_sign(gap) - 1));
  });
}

void put_ties(ByteWriter& out, const RecordColumns& columns, OrdinaryRows& rows) {
  rows.gather([&](std::size_t row) { return columns.tie_ranges[row]; });
  pack_column(out, rows.values);
  Words firsts(columns.ties.size());
  Words lengths(columns.ties.size());
  for (std::size_t i = 0; i < columns.ties.size(); ++i) {
    firsts[i] = columns.ties[i].first;
    lengths[i] = columns.ties[i].last - columns.ties[i].first;
  }
  pack_column(out, firsts);
  pack_column(out, lengths);
}

void get_ties(ByteReader& in, RecordColumns& columns, OrdinaryRows& rows) {
  unpack_column(in, rows.values);
  columns.tie_ranges.resize(columns.size());
  std::size_t total = 0;
  rows.scatter([&](std::size_t row, std::uint64_t ranges) {
    if (ranges > kMaxBatchTieRanges - total) throw Malformed("a batch has too many ties");
    total += columns.tie_ranges[row] = static_cast<std::uint32_t>(ranges);
  });
  Words firsts(total);
  Words lengths(total);
  unpack_column(in, firsts);
  unpack_column(in, lengths);
  columns.ties.resize(total);
  for (std::size_t i = 0; i < total; ++i) {
    if (firsts[i] >= kMaxNodes || lengths[i] >= kMaxNodes - firsts[i]) {
      throw Malformed("a node number is out of range");
    }
    columns.ties[i] = {static_cast<std::uint32_t>(firsts[i]),
                       static_cast<std::uint32_t>(firsts[i] + lengths[i])};
  }
}

// Durations are stored, and the time at which each stretch of them starts.
void put_triggers(ByteWriter& out, const RecordColumns& columns, OrdinaryRows& rows) {
  put_times(out, columns, rows, [&](std::size_t row) { return columns.duration_ns(row); });
  std::uint64_t end_ns = 0;
  for (const auto& [begin, end] : rows.stretches) {
    out.varint(fold_sign(columns.start_ns(begin) - end_ns));
    end_ns = columns.triggered_ns[end - 1];
  }
}

void get_triggers(ByteReader& in, RecordColumns& columns, OrdinaryRows& rows) {
  std::vector<Nanos>& times_ns = columns.triggered_ns;
  get_times(in, columns, rows, times_ns);
  std::uint64_t now_ns = 0;
  for (const auto& [begin, end] : rows.stretches) {
    now_ns += unfold_sign(in.varint());
    (begin == 0 ? columns.previous_triggered_ns : times_ns[begin - 1]) = static_cast<Nanos>(now_ns);
    for (std::size_t row = begin; row < end; ++row) {
      times_ns[row] = static_cast<Nanos>(now_ns += times_ns[row]);
    }
  }
}

// Each as its distance from the step before, and its length.
void put_steps(ByteWriter& out, const RecordColumns& columns, OrdinaryRows& rows) {
  Generation next{};
  rows.gather([&](std::size_t row) {
    return columns.steps[row].first - std::exchange(next, columns.steps[row].second + 1);
  });
  pack_column(out, rows.values);
  rows.gather(
      [&](std::size_t row) { return columns.steps[row].second - columns.steps[row].first; });
  pack_column(out, rows.values);
}

void get_steps(ByteReader& in, RecordColumns& columns, OrdinaryRows& rows) {
  columns.steps.resize(columns.size());
  unpack_column(in, rows.values);
  const Words gaps = rows.values;
  unpack_column(in, rows.values);
  auto gap = gaps.begin();
  Generation next{};
  rows.scatter([&](std::size_t row, std::uint64_t length) {
    const Generation first = next + *gap++;
    columns.steps[row] = {first, first + length};
    next = first + length + 1;
  });
}

}  // namespace

// A place is guessed to be the one that last followed the place before it, and the last node to be
// the one that was last there the time before.
void encode_rows(ByteWriter& out, const RecordColumns& columns) {
  OrdinaryRows rows(columns);
  Words guesses(columns.places.size());
  std::uint32_t before = 0;
  rows.gather([&](std::size_t row) {
    const std::uint32_t place = columns.place[row];
    return place ^ std::exchange(guesses[std::exchange(before, place)], place);
  });
  pack_column(out, rows.values);

  std::ranges::fill(guesses, 0);
  rows.gather([&](std::size_t row) {
    const std::uint32_t node = raw(columns.ready_last[row]);
    return node ^ std::exchange(guesses[columns.place[row]], node);
  });
  pack_column(out, rows.values);

  put_triggers(out, columns, rows);
  out.u8(columns.op_ns.empty() ? 0 : 1);
  if (!columns.op_ns.empty()) {
    put_times(out, columns, rows, [&](std::size_t row) { return columns.op_ns[row]; });
  }
  put_times(out, columns, rows, [&](std::size_t row) { return columns.margin_ns[row]; });
  put_times(out, columns, rows, [&](std::size_t row) { return columns.error_ns[row]; });
  out.u8(columns.ties.empty() ? 0 : 1);
  if (!columns.ties.empty()) put_ties(out, columns, rows);
  if (!columns.steps.empty()) put_steps(out, columns, rows);
}

void decode_rows(ByteReader& in, RecordColumns& columns, Detail detail) {
  if (columns.places.empty()) throw Malformed("a batch has rows and no places");
  OrdinaryRows rows(columns);
  Words guesses(columns.places.size());
  std::uint64_t before = 0;
  unpack_column(in, rows.values);
  rows.scatter([&](std::size_t row, std::uint64_t change) {
    before = guesses[before] ^= change;
    if (before >= guesses.size()) throw Malformed("a place is out of range");
    columns.place[row] = static_cast<std::uint32_t>(before);
  });

  std::ranges::fill(guesses, 0);
  unpack_column(in, rows.values);
  rows.scatter([&](std::size_t row, std::uint64_t change) {
    const std::uint64_t node = guesses[columns.place[row]] ^= change;
    if (node >= kMaxNodes) throw Malformed("a node number is out of range");
    columns.ready_last[row] = static_cast<NodeId>(node);
  });

  get_triggers(in, columns, rows);
  if (in.at_most(1) == 1) get_times(in, columns, rows, columns.op_ns);
  if (detail == Detail::for_summary) return;
  get_times(in, columns, rows, columns.margin_ns);
  get_times(in, columns, rows, columns.error_ns);
  if (in.at_most(1) == 1) get_ties(in, columns, rows);
  if (!in.done()) get_steps(in, columns, rows);
  if (!in.done()) throw Malformed("a batch's rows have bytes after their end");
}

}  // namespace lastin
