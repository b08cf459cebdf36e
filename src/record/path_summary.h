// What each link carries forward about the path behind it, so that a cause outlives the rings.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/hot_heap.h"
#include "base/shared_bytes.h"
#include "record/record.h"

namespace lastin {

struct OpRef {
  NodeId node{};
  OpId op{};
  bool operator==(const OpRef&) const = default;
};

constexpr Nanos excess_ns(const Stall& stall) { return stall.duration_ns - stall.typical_ns; }
void encode(const Stall& stall, ByteWriter& out);
Stall decode_stall(ByteReader& in);

// The worst relay and the worst message on a stretch of path, and as many others of a millisecond
// or more as fit. Nearly always empty.
class Stalls {
 public:
  void add(const Stall& stall);
  void add(const Stalls& others);
  [[nodiscard]] std::span<const Stall> all() const {
    if (const Stall* only = std::get_if<Stall>(&stalls_)) return {only, 1};
    if (const Several* several = std::get_if<Several>(&stalls_)) return *several;
    return {};
  }
  void encode(ByteWriter& out) const;
  static Stalls decode(ByteReader& in);

 private:
  // What two can take at most. The C API has room for no more.
  static constexpr std::size_t kMaxBytes = 51;

  using Several = std::vector<Stall, SlotAllocator<Stall>>;

  [[nodiscard]] bool fits() const;

  // A crowded node has one in most steps, and a slot for each copy of it would be a cold page.
  std::variant<std::monostate, Stall, Several> stalls_;
};

// A place on a path: how many ops, how much time, and how much of that beyond the typical, lie
// between the run's start and it.
struct PathPosition {
  std::uint64_t depth = 0;
  Nanos at_ns = 0;
  Nanos excess_ns = 0;
};

// Something on a path that took unusually long, or several like runs of it.
struct Outlier {
  Stall what;        // The latest run. An op is a Stall of kind `op` here.
  KindId kind{};     // Zero unless it is an op.
  OpId op{};         // For a wait, the op before it.
  PathPosition end;  // Without `excess_ns`.
  std::uint32_t earlier_runs = 0;
  Nanos earlier_excess_ns = 0;
  Nanos span_ns = 0;  // From the end of the earliest run to `end`.
  // Of an op that lost a millisecond or more: which run of its kind on its node, from 1. Else zero.
  std::uint64_t number = 0;

  [[nodiscard]] Nanos total_excess_ns() const { return excess_ns(what) + earlier_excess_ns; }
  // It has the same culprit.
  [[nodiscard]] bool is_like(const Outlier& other) const {
    return kind == other.kind && what.kind == other.what.kind && what.node == other.what.node &&
           what.peer == other.what.peer;
  }
  // Leaves out the runs up to `at_ns`, taking them to be evenly spread. It must end after that.
  [[nodiscard]] Outlier after(Nanos at_ns) const;
};

// Where on the path each barrier's open generation began.
struct GenerationStarts : std::multiset<Nanos, std::less<>, HotAllocator<Nanos>> {
  using multiset::multiset;
  // This node hears of some only after a while, so any recent place may be a start too.
  bool some_come_late = false;
  // Some were too many to note, so any place at all may be one.
  bool some_unknown = false;
  // The last of them, or zero. Each op asks, and the set's own memory has mostly left the cache.
  Nanos latest_ns = 0;
};

// Outliers that a generation may need, and that a path's summary had no room for.
struct Loss {
  Nanos excess_ns = 0;  // Of the largest.
  Nanos at_ns = 0;      // Where the latest ended.
  std::uint64_t count = 0;
  // Where the one that was evicted last is kept.
  NodeId node{};
  std::uint64_t number = 0;

  bool operator==(const Loss&) const = default;
};

// The outliers that summaries have lately lost on one node. Each leads to the one that its path
// lost before, so a walk can fetch them all.
class Evictions {
 public:
  static constexpr std::size_t kMostKept = 8'192;  // Of each size.

  struct Eviction {
    Outlier outlier;
    Loss earlier;
  };

  explicit Evictions(NodeId self) : self_(self) {}

  // Gives `loss`, which includes `eviction` already, the place where that is kept.
  void keep(const Eviction& eviction, Loss& loss);
  // Null if it is another node's, or has made way.
  [[nodiscard]] const Eviction* find(const Loss& loss) const;

 private:
  struct Shelf {
    std::deque<Eviction> kept;
    std::uint64_t count = 0;
  };

  NodeId self_;
  std::array<Shelf, 2> shelves_;
};

// A path's outliers, in bounded space. Like runs of one culprit are summed, and the largest outlier
// since each generation start is kept. If those alone are too many, the summary says what it lost,
// and where to ask for that.
class PathSummary {
 public:
  static constexpr std::size_t kMaxOutliers = 8;
  static constexpr std::size_t kMaxBytes = 310;  // Of the outliers. The C API has room for no more.

  PathPosition end;
  // Unless it is zero, node 0 has the outliers up to about there, and knows them by this time
  // (record/parked_outliers.h). All below is then about the later ones.
  Nanos parked_ns = 0;

  [[nodiscard]] bool has_outliers() const { return !outliers_.view().empty(); }
  // Oldest first. It decodes them, which few ops need: most only pass the bytes on.
  [[nodiscard]] std::vector<Outlier> outliers() const;
  // Nothing unless something after `at_ns` may have been evicted that is larger than all that is
  // kept there.
  [[nodiscard]] std::optional<Loss> loss_after(Nanos at_ns) const {
    return contents().loss_after(at_ns);
  }
  // A bound on that excess, or zero.
  [[nodiscard]] Nanos lost_after_ns(Nanos at_ns) const {
    return loss_after(at_ns).value_or(Loss{}).excess_ns;
  }
  // What it loses goes to `evictions`, if given.
  void add(const Outlier& outlier, const GenerationStarts& starts, Evictions* evictions = nullptr);
  // Undoes the last eviction of `loss`. From then on the summary serves only a generation that
  // began at `since_ns`.
  void recall(const Loss& loss, const Evictions::Eviction& eviction, Nanos since_ns);
  // The same for as long as that node has what the generation needs.
  void recall(const Evictions& evictions, Nanos since_ns);

  void encode(ByteWriter& out) const;
  // Shares the outliers of `likely` if they are the same, as they mostly are, and else updates it.
  static PathSummary decode(ByteReader& in, PathSummary& likely);
  void prefetch_outliers() const { outliers_.prefetch_all(); }
  // A quick test: true means the same outliers, false means nothing.
  [[nodiscard]] bool shares_outliers(const PathSummary& other) const {
    return outliers_.shares(other.outliers_);
  }

 private:
  friend class KeptSummary;
  friend class ParkedOutliers;
  friend class PathSummaryStream;

  struct Contents {
    HotVector<Outlier> outliers;
    std::array<Loss, 2> losses;  // By size, the large ones first.

    [[nodiscard]] Nanos largest_after_ns(Nanos at_ns) const;
    [[nodiscard]] std::optional<Loss> loss_after(Nanos at_ns) const;
    // For one that cannot be recalled.
    void admit(const Loss& loss);
    void shrink(const GenerationStarts& starts, Evictions* evictions);
    // Shrinks until its encoding fits, and returns that.
    SharedBytes fit(const GenerationStarts& starts, Evictions* evictions);
    // Nothing if it is too long.
    [[nodiscard]] std::optional<SharedBytes> encode() const;
    static Contents decode(std::string_view bytes);
  };

  [[nodiscard]] Contents contents() const { return Contents::decode(outliers_.view()); }
  void encode_head(std::uint64_t form, ByteWriter& out) const;
  std::uint64_t decode_head(ByteReader& in);
  // It changes with most triggers, so a stream would only pay for remembering it.
  [[nodiscard]] bool is_brief(std::size_t outlier_bytes) const;
  void take_outliers(std::string_view bytes, PathSummary& likely);

  SharedBytes outliers_;  // Encoded.
};

// A summary that is kept for long, and seldom read. It holds a few outliers in itself, so that
// writing it touches no other memory.
class KeptSummary {
 public:
  PathPosition end;

  void keep(const PathSummary& summary);
  [[nodiscard]] PathSummary whole() const;

 private:
  Nanos parked_ns_ = 0;
  SharedBytes many_;
  std::uint8_t few_bytes_ = 0;
  std::array<char, SharedBytes::kMostHotBytes> few_{};
};

// One end of an ordered, lossless stream of summaries. Outliers are most of a message, and the
// older ones seldom change, so those are left out that the previous long summary began with too.
// Each summary must be decoded.
class PathSummaryStream {
 public:
  void encode(const PathSummary& summary, ByteWriter& out);
  // The next summary goes whole, for a receiver that may not have had the previous one.
  void restart() { whole_ = true; }
  // Also takes what PathSummary::encode wrote.
  PathSummary decode(ByteReader& in, PathSummary& likely);

 private:
  SharedBytes previous_;
  bool whole_ = false;
};

}  // namespace lastin
