// Summaries of aligned blocks of one barrier's generations, from which rankings and overviews are
// answered without a scan.
//
// A collector stores a block's summary once it holds every generation of the block (from the
// barrier's first on): at level 0 from the entries, above that by merging the 16 children. So a
// stored summary never changes, is the same on every replica, and any one replica's will do.
// Summaries are only a short cut. Where one is missing, as at the end of a log or around a gap,
// queries use the level below, and in the end the entries.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "record/record.h"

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

// Stops at the largest time instead of overflowing.
Nanos add_times(Nanos a, Nanos b);

// Took over a tenth longer than usual.
bool is_slow(const Record& record);

// Enough of a cause to name it, or to colour a picture by.
struct Culprit {
  CauseKind kind = CauseKind::op;
  NodeId node{};
  Label op;
  Nanos excess_ns = 0;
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

  void add(const Record& record);
  void merge(const Cell& other);
  bool operator==(const Cell&) const = default;
};

// The generations that one node or op was the cause of.
struct Blame {
  std::uint64_t steps = 0;
  Nanos excess_ns = 0;    // In all.
  Culprit worst;          // The most in one generation,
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

// An op. An op is not to blame for the message or relay that held it up, so all messages have one
// tally and all relays another, each with an empty label.
struct OpTally {
  CauseKind kind = CauseKind::op;
  Label op;
  Blame blame;
  std::uint64_t path_runs = 0;  // Its runs on records' first chains, usual or not,
  Nanos path_ns = 0;            // and the time that they took.
  bool operator==(const OpTally&) const = default;
};

// Its size is bounded by the number of nodes plus the number of ops.
struct Tallies {
  std::vector<NodeTally> nodes;  // Ascending.
  std::vector<OpTally> ops;      // Ascending by kind, name and source.

  void add(const Record& record);
  void merge(const Tallies& other);
  bool operator==(const Tallies&) const = default;
};

// The result does not depend on the order of the calls. Give each generation once.
struct Summary {
  Block block;
  std::array<Cell, kBlockCells> cells;  // Equal parts of the block.
  Tallies tallies;

  explicit Summary(Block of) : block(of) {}

  // Both ignore generations outside the block. The record must have its chains.
  void add(const Record& record);
  void add_dropped(Generation first, Generation last);
  // Takes the summary of this block or of one inside it.
  void merge(const Summary& inner);

  // The generations given so far, saved and dropped.
  [[nodiscard]] std::uint64_t covered() const;

  [[nodiscard]] std::string encode() const;
  // Safe on any bytes: throws Malformed. An overview is quicker without the nodes' tallies.
  static Summary decode(std::string_view bytes, bool with_nodes = true);

  bool operator==(const Summary&) const = default;
};

}  // namespace lastin
