// A piece is its format, start and length as varints, a path's barrier and generations if it is of
// one, and the count of rows. Then come a packed column (packed_column.h) for each field of the
// rows, and the ops as a bit stream. A number is stored as its distance from the row before, which
// is mostly the same op on the node before.
#include "record/totals.h"

#include <fmt/format.h>

#include <array>
#include <numeric>
#include <utility>

#include "record/field_coder.h"
#include "record/packed_column.h"

namespace lastin {
namespace {

enum class PieceFormat : std::uint8_t { nodes = 1, nodes_with_spreads, path, programs, interim };
constexpr std::size_t kPieceRows = 4096;  // Exceeded only to keep a node's rows together.
constexpr std::size_t kMaxPieceRows = 1U << 18;
constexpr Nanos kMaxTotalNs = Nanos{1} << 58;

// A node, an op, the runs and three times.
using TotalsRow = std::array<std::uint64_t, 6>;

std::array<Nanos, 3> times_of(const OpTotals& row) {
  return {row.work_ns, row.off_cpu_ns, row.wait_ns};
}
std::array<Nanos, 3> times_of(const PathTotals& row) {
  return {row.path_ns, row.folded_ns, row.caused_ns};
}

int unit_bits(const TotalsWindow& window, PieceFormat format) {
  const int kept_bits = format == PieceFormat::interim ? 17 : 21;
  return static_cast<int>(
      std::bit_width(static_cast<std::uint64_t>(window.to_ns - window.from_ns) >> kept_bits));
}

bool is_time(Nanos time_ns) { return time_ns >= 0 && time_ns <= kMaxTotalNs; }

// The window's vectors are long enough for `ops`.
void code_ops(auto& stream, auto& window, std::span<const std::uint32_t> ops) {
  FieldCoder code(stream);
  Width spread{12};
  for (const std::uint32_t op : ops) {
    code.label(window.ops[op], SIZE_MAX);
    if (window.path) {
      code.choice(window.path->kinds[op], PathKind::folded);
    } else if (!window.spreads_ns.empty() && code.present(window.spreads_ns[op])) {
      code.number(*window.spreads_ns[op], spread);
    }
  }
}

// Stable, and by counting: a full host does this for thousands of rows while its ranks wait.
template <class Row>
std::vector<const Row*> in_order_of_ops(std::span<const Row> rows, std::size_t ops) {
  std::vector<std::uint32_t> places(ops + 1);
  for (const Row& row : rows) ++places[row.op + 1];
  std::partial_sum(places.begin(), places.end(), places.begin());
  std::vector<const Row*> ordered(rows.size());
  for (const Row& row : rows) ordered[places[row.op]++] = &row;
  return ordered;
}

template <class Row>
std::string encode_piece(const TotalsWindow& window, std::span<const Row> rows,
                         PieceFormat format) {
  const int unit = unit_bits(window, format);
  const auto in_units = [&](Nanos time_ns) {
    return static_cast<std::uint64_t>(time_ns + (Nanos{1} << unit) / 2) >> unit;
  };
  std::vector<std::uint32_t> ops;
  std::array<std::vector<std::uint64_t>, TotalsRow().size()> columns;
  for (auto& column : columns) column.reserve(rows.size());
  TotalsRow before{};
  for (const Row* const next : in_order_of_ops(rows, window.ops.size())) {
    const Row& row = *next;
    if (ops.empty() || row.op != ops.back()) ops.push_back(row.op);
    const auto [first_ns, second_ns, third_ns] = times_of(row);
    const TotalsRow now = {raw(row.node),      ops.size() - 1,      row.runs,
                           in_units(first_ns), in_units(second_ns), in_units(third_ns)};
    for (std::size_t field = 0; field < now.size(); ++field) {
      columns[field].push_back(fold_sign(now[field] - before[field]));
    }
    before = now;
    ++before[0];
  }
  ByteWriter out;
  out.id(format);
  out.varint(window.from_ns);
  out.varint(window.to_ns - window.from_ns);
  if (window.path) {
    out.text(window.path->barrier);
    out.id(window.path->first);
    out.varint(window.path->generations);
  }
  out.varint(rows.size());
  for (const auto& column : columns) pack_column(out, column);
  out.varint(ops.size());
  BitWriter stream;
  code_ops(stream, window, ops);
  stream.finish(out);
  return out.str();
}

template <class Row>
std::vector<std::string> encode_pieces(const TotalsWindow& window, std::span<Row> rows,
                                       PieceFormat format) {
  const auto fits = [&](const Row& row) {
    return row.op < window.ops.size() && raw(row.node) < kMaxNodes &&
           std::ranges::all_of(times_of(row), is_time);
  };
  if (!is_time(window.from_ns) || !is_time(window.to_ns) || window.to_ns < window.from_ns ||
      !std::ranges::all_of(rows, fits)) {
    throw std::invalid_argument("a window of totals has an op, node or time out of range");
  }
  if (!std::ranges::is_sorted(rows, {}, &Row::node)) std::ranges::stable_sort(rows, {}, &Row::node);
  std::vector<std::string> pieces;
  while (!rows.empty()) {
    // A path is whole or missing.
    const bool is_whole = format == PieceFormat::path || format == PieceFormat::interim;
    std::size_t count = is_whole ? rows.size() : std::min(rows.size(), kPieceRows);
    while (count < rows.size() && rows[count].node == rows[count - 1].node) ++count;
    if (count > kMaxPieceRows) throw std::invalid_argument("a node has totals for too many ops");
    pieces.push_back(encode_piece<Row>(window, rows.first(count), format));
    rows = rows.subspan(count);
  }
  return pieces;
}

std::string encode_programs(const TotalsWindow& window) {
  ByteWriter out;
  out.id(PieceFormat::programs);
  for (const auto& [path, ranks] : window.programs) {
    out.text(path);
    ranks.encode(out);
  }
  return out.str();
}

TotalsWindow read_programs(ByteReader& in) {
  TotalsWindow window;
  while (window.programs.empty() || !in.done())
    window.programs.push_back({std::string(in.text()), NodeSet::decode(in)});
  return window;
}

TotalsWindow read_head(ByteReader& in) {
  const auto format = static_cast<PieceFormat>(in.u8());
  if (format < PieceFormat::nodes || format > PieceFormat::interim) {
    throw Malformed(
        fmt::format("totals have format {}: read them with a newer lastin", raw(format)));
  }
  if (format == PieceFormat::programs) return read_programs(in);
  TotalsWindow window{static_cast<Nanos>(in.at_most(kMaxTotalNs))};
  window.to_ns = window.from_ns + static_cast<Nanos>(in.at_most(kMaxTotalNs - window.from_ns));
  if (format == PieceFormat::path) {
    window.path = {std::string(in.text()), in.id<Generation>()};
    window.path->generations = in.at_most(UINT64_MAX - raw(window.path->first));
  }
  return window;
}

// Returns the number of ops.
template <class Row>
std::size_t read_rows(ByteReader& in, int unit, std::vector<Row>& rows) {
  rows.resize(in.at_most(kMaxPieceRows));
  std::array<std::vector<std::uint64_t>, TotalsRow().size()> columns;
  for (auto& column : columns) {
    column.resize(rows.size());
    unpack_column(in, column);
  }
  const std::size_t ops = in.at_most(rows.size());
  const auto time_of = [&](std::uint64_t units) {
    if (units > static_cast<std::uint64_t>(kMaxTotalNs) >> unit)
      throw Malformed("a time is out of range");
    return static_cast<Nanos>(units << unit);
  };
  TotalsRow now{};
  for (std::size_t i = 0; i < rows.size(); ++i, ++now[0]) {
    for (std::size_t field = 0; field < now.size(); ++field) {
      now[field] += unfold_sign(columns[field][i]);
    }
    if (now[0] >= kMaxNodes || now[1] >= ops) throw Malformed("a node or op is out of range");
    rows[i] = {static_cast<NodeId>(now[0]),
               static_cast<std::uint32_t>(now[1]),
               now[2],
               time_of(now[3]),
               time_of(now[4]),
               time_of(now[5])};
  }
  return ops;
}

}  // namespace

Nanos totals_window_end_ns(Nanos from_ns, std::uint64_t rows) {
  constexpr std::uint64_t kRowsASecond = 64;
  const auto so_far_s = static_cast<std::uint64_t>(from_ns / kSecond);
  const std::uint64_t length_s =
      std::max<std::uint64_t>(std::clamp(rows / kRowsASecond, so_far_s / 512, so_far_s / 2), 1);
  const Nanos length_ns = static_cast<Nanos>(std::bit_floor(length_s)) * kSecond;
  return (from_ns / length_ns + 1) * length_ns;
}

std::vector<std::string> encode_totals(TotalsWindow window) {
  if (!window.spreads_ns.empty()) window.spreads_ns.resize(window.ops.size());
  if (!window.path) {
    std::vector<std::string> pieces = encode_pieces(
        window, std::span(window.rows),
        window.spreads_ns.empty() ? PieceFormat::nodes : PieceFormat::nodes_with_spreads);
    if (!window.programs.empty()) pieces.insert(pieces.begin(), encode_programs(window));
    return pieces;
  }
  window.path->kinds.resize(window.ops.size());
  return encode_pieces(window, std::span(window.path->rows), PieceFormat::path);
}

std::string encode_interim_totals(TotalsWindow window) {
  window.spreads_ns.resize(window.ops.size());
  return std::move(encode_pieces(window, std::span(window.rows), PieceFormat::interim).at(0));
}

TotalsWindow decode_totals_head(std::string_view piece) {
  ByteReader in(piece);
  return read_head(in);
}

TotalsWindow decode_totals(std::string_view piece) {
  ByteReader in(piece);
  TotalsWindow window = read_head(in);
  if (!window.programs.empty()) return window;
  const auto format = static_cast<PieceFormat>(piece[0]);
  const int unit = unit_bits(window, format);
  std::vector<std::uint32_t> ops(window.path ? read_rows(in, unit, window.path->rows)
                                             : read_rows(in, unit, window.rows));
  std::iota(ops.begin(), ops.end(), 0);
  window.ops.resize(ops.size());
  if (window.path) window.path->kinds.resize(ops.size());
  if (format == PieceFormat::nodes_with_spreads || format == PieceFormat::interim)
    window.spreads_ns.resize(ops.size());
  BitReader stream(in, kTextApartVersion);
  code_ops(stream, window, ops);
  if (!stream.done()) throw Malformed("totals have bytes after their end");
  if (!window.path) window.spreads_ns.resize(ops.size());
  return window;
}

}  // namespace lastin
