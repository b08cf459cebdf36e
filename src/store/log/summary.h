// Summaries of aligned blocks of one barrier's generations, from which rankings and overviews are
// answered without a scan.
//
// A collector stores a block's summary once it holds every generation of the block (from the
// barrier's first on). So a stored summary never changes, and any one replica's will do.
// Summaries are only a short cut. Where one is missing, as at the end of a log, or at level 0
// where generations come in thousands, queries use the level below, and in the end the entries.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "record/columns.h"

namespace lastin {

inline constexpr std::uint8_t kSummaryLevels = 5;
inline constexpr std::uint64_t kBlockChildren = 16;
inline constexpr std::size_t kBlockCells = 64;

// 1,024 generations at level 0, and 16 times as many at each level above.
struct Block {
  std::uint8_t level = 0;
  std::uint64_t index = 0;

  static constexpr std::uint64_t size_at(std::uint8_t level) { return 1024ULL << (4 * level); }
  static constexpr Block holding(Generation generation, std::uint8_t level) {
    return {level, raw(generation) / size_at(level)};
  }
  [[nodiscard]] constexpr std::uint64_t size() const { return size_at(level); }
  [[nodiscard]] constexpr std::uint64_t cell_size() const { return size() / kBlockCells; }
  [[nodiscard]] constexpr Generation first() const { return Generation{index * size()}; }
  [[nodiscard]] constexpr Generation last() const { return first() + (size() - 1); }
  [[nodiscard]] constexpr Block parent() const {
    return {static_cast<std::uint8_t>(level + 1), index / kBlockChildren};
  }
  [[nodiscard]] constexpr Block child(std::uint64_t which) const {
    return {static_cast<std::uint8_t>(level - 1), index * kBlockChildren + which};
  }
  auto operator<=>(const Block&) const = default;
};

// These stop at the largest time instead of overflowing.
Nanos add_times(Nanos a, Nanos b);
Nanos multiple_ns(Nanos time_ns, std::uint64_t times);

// Took over a tenth longer than usual, and if it is a step, longer than jitter makes steps.
bool is_slow(const Record& record);
// What steps are ranked by: the time beyond the usual, or if that is not known the causes' excess.
// In format 1 it is the whole duration.
Nanos beyond_usual_ns(const Record& record);

// Enough of a cause to name it, or to colour a picture by.
struct Culprit {
  CauseKind kind = CauseKind::op;
  NodeId node{};
  Label op;
  Nanos excess_ns = 0;
  CauseScope scope = CauseScope::node;

  static Culprit of(const Cause& cause);
  bool operator==(const Culprit&) const = default;
};

// The step times of a stretch of generations. The times mean nothing while `saved` is 0.
struct Cell {
  std::uint64_t saved = 0;
  std::uint64_t dropped = 0;
  std::uint64_t slow = 0;
  Nanos total_ns = 0;
  Nanos min_ns = 0;
  Nanos max_ns = 0;
  Generation slowest{};            // The earliest that took max_ns,
  Nanos slowest_at_ns = 0;         // its trigger's time since the run's start,
  std::optional<Culprit> culprit;  // and its cause.
  Nanos beyond_ns = 0;             // The most of beyond_usual_ns(),
  Generation most_beyond{};        // and the earliest with that much.

  void add(const Record& record);
  void merge(const Cell& other);
  bool operator==(const Cell&) const = default;
};

// The generations that one node or op was a cause of.
struct Blame {
  std::uint64_t steps = 0;
  Nanos excess_ns = 0;    // In all.
  Culprit worst;          // The cause with most excess,
  Generation worst_at{};  // and the earliest with that much.
  Generation first{};
  Generation last{};

  void merge(const Blame& other);
  bool operator==(const Blame&) const = default;
};

struct NodeTally {
  NodeId node{};
  Blame blame;
  bool operator==(const NodeTally&) const = default;
};

// An op is not to blame for the message, relay or other wait that held it up, so each of those
// kinds has one tally, with an empty label.
struct OpTally {
  CauseKind kind = CauseKind::op;
  Label op;
  Blame blame;
  std::uint64_t path_runs = 0;  // Its runs on records' first chains, usual or not,
  Nanos path_ns = 0;            // and the time that they took.
  bool operator==(const OpTally&) const = default;
};

// A node's part in the critical path.
struct PathTally {
  NodeId node{};
  std::uint64_t last = 0;  // The generations in which it was ready last, by the best estimate.
  Nanos path_ns = 0;       // The time that its ops on records' first chains took.
  bool operator==(const PathTally&) const = default;
};

// The generations that are Record::unexamined.
struct Unexamined {
  std::uint64_t generations = 0;
  Nanos beyond_ns = 0;  // What they took beyond the usual.

  void merge(const Unexamined& other);
  bool operator==(const Unexamined&) const = default;
};

// Its size is bounded by twice the number of nodes plus the number of ops.
struct Tallies {
  std::vector<NodeTally> nodes;  // Ascending. Only causes that are charged to a node count.
  std::vector<OpTally> ops;      // Ascending by kind, name and source.
  std::vector<PathTally> paths;  // Ascending. Summaries of format 1 have none.

  Unexamined unexamined;
  bool has_estimates = false;  // Some causes have counted for more than their own generation.

  // A sample's causes count as often as it stands for, up to the generations that are summed.
  void add(const Record& record, std::uint64_t among = UINT64_MAX);
  void merge(const Tallies& other);
  bool operator==(const Tallies&) const = default;
};

// A cause that another barrier's records may hold too, as Cause::op_id says.
struct Delay {
  Generation generation{};
  Culprit culprit;
  NodeId peer{};
  OpId op_id{};

  // Those with no id are left out, unless `all` are wanted.
  static void append_those_of(const Record& record, std::vector<Delay>& to, bool all = false);
  bool operator==(const Delay&) const = default;
};

inline constexpr std::size_t kMaxSummaryDelays = 2048;

// How far to decode a summary. Each takes in those before it.
enum class SummaryPart : std::uint8_t { cells_and_ops, nodes, delays, paths };

// The result does not depend on the order of the calls. Give each generation once.
struct Summary {
  Block block;
  std::array<Cell, kBlockCells> cells;  // Equal parts of the block.
  Tallies tallies;
  // By generation. Nothing if there are over kMaxSummaryDelays: then see the level below.
  std::optional<std::vector<Delay>> delays{std::in_place};
  // Whether add() lists causes with no id too, which spares rankings by host the records. Only for
  // a reader's own index: in a store, lastin 0.2 would take them for one delay. It is not encoded.
  bool lists_all = false;

  explicit Summary(Block of) : block(of) {}

  // These ignore generations outside the block. Records must have their chains.
  void add(const Record& record);
  void add(const RecordColumns& columns, Generation from);
  void add_dropped(Generation first, Generation last);
  // Takes the summary of this block or of one inside it.
  void merge(const Summary& inner);

  // The generations given so far, saved and dropped.
  [[nodiscard]] std::uint64_t covered() const;

  [[nodiscard]] std::string encode() const;
  // Safe on any bytes: throws Malformed.
  static Summary decode(std::string_view bytes, SummaryPart up_to = SummaryPart::paths);

  bool operator==(const Summary&) const = default;
};

}  // namespace lastin
