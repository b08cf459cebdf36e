// The agent's view of one process's segment. The process may have written anything there, so what
// makes no sense is thrown as Malformed.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/node_set.h"
#include "timeline/format.h"

namespace lastin::timeline {

struct SourcePlace {
  std::string function;  // For code without a symbol, its file and offset.
  std::string file;      // Empty without debug information.
  int line = 0;
};

struct ReturnAddress {
  std::string module;
  std::uint64_t offset = 0;  // From where the module was loaded.
  bool at_signal = false;    // In a sample: the frames before it are those of a signal's handler.
};

using Frame = std::variant<ReturnAddress, SourcePlace>;

struct Site {
  std::string call;            // "MPI_Allreduce"; empty at the edge of a region.
  std::string region;          // The region that begins here.
  std::vector<Frame> frames;   // Those that name it, innermost first.
  std::vector<Frame> callers;  // All that lie beyond the inner ones.
};

// One rank's entries into consecutive generations of one communicator, as columns.
struct Arrivals {
  // The op that ends at one.
  struct Work {
    std::uint16_t length;  // Packed.
    OpIndex op;
  };

  std::uint16_t communicator = 0;
  std::uint32_t first = 0;  // The generation's low bits.
  std::span<const std::uint64_t> ticks;
  std::span<const Work> work;
};

class SegmentReader {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_arrivals(const Arrivals& arrivals) = 0;
    virtual void on_created(std::uint16_t slot, std::uint64_t ticks, const Change::Creation&) = 0;
    virtual void on_named(std::uint16_t slot, std::uint64_t ticks, std::string_view name) = 0;
    virtual void on_freed(std::uint16_t slot, std::uint64_t ticks, std::uint64_t generations) = 0;
    virtual void on_refused(std::uint16_t slot, std::uint64_t generation) = 0;
  };

  explicit SegmentReader(Segment& segment) : segment_(&segment) {}

  [[nodiscard]] Segment& segment() const { return *segment_; }
  Site site(SiteIndex index);
  // As they stand in a site's note.
  std::vector<Frame> frames(std::string_view bytes);
  NodeSet group(GroupIndex index, std::uint32_t ranks);

  // Fixes how far the arrivals will be read. Call it before reading the clock for `now_ticks`.
  void snapshot() { arrivals_head_ = segment_->arrivals.head(); }
  // Tells the listener of the next few hundred, in order, and returns whether there may be more.
  // Arrivals that are overwritten, and not spilt, are skipped and counted in skipped(). If hundreds
  // of changes were among them, it throws std::runtime_error, since nothing later can be
  // understood.
  [[nodiscard]] bool read_arrivals(std::uint64_t now_ticks, Listener& listener);
  // After that, this goes on from the latest change. False if none has been lost.
  bool skip_lost_changes();
  [[nodiscard]] std::uint64_t skipped() const { return skipped_; }

  struct Position {
    std::uint64_t arrivals = 0;
    std::uint64_t changes = 0;
    std::uint64_t skipped = 0;
  };
  void tell_that_a_rank_left() { segment_->some_rank_left = 1; }
  [[nodiscard]] Position position() const { return {arrivals_read_, changes_read_, skipped_}; }
  // Goes on from where an earlier reader of the segment once stood.
  void seek(const Position& position);
  // How many items have been written since then.
  [[nodiscard]] std::uint64_t written_since(const Position& position) const {
    return segment_->arrivals.head() - position.arrivals;
  }
  // From now on, the process is to keep what lies after that, even once it has been read.
  void keep_from(const Position& position);
  // The same for a place that an earlier reader had let go of. False if it is too late for that.
  [[nodiscard]] bool keep_again_from(const Position& position);
  static constexpr std::uint64_t kMostKeptAgain = decltype(Segment::arrivals)::kSize / 4 * 3;

 private:
  static constexpr std::size_t kBatch = 512;

  struct Span {
    std::uint32_t begin;
    std::uint32_t size;
  };

  std::size_t read_some(const auto& ring, std::uint64_t end, std::uint64_t now_ticks,
                        Listener& listener);
  std::size_t read_run(const auto& ring, std::uint64_t end, Arrival first, std::uint64_t now_ticks,
                       Listener& listener);
  void skip_overwritten(std::uint64_t now_ticks, Listener& listener);
  std::size_t read_change(std::span<const Arrival> items, std::uint64_t now_ticks,
                          Listener& listener);
  // Up to kCallersFollow, or the end.
  std::vector<Frame> read_frames(ByteReader& in);
  void release();
  void read_notes();
  std::string note(const std::vector<Span>& notes, std::size_t index);

  Segment* segment_;
  std::uint32_t notes_read_ = 0;
  std::vector<Span> modules_;
  std::vector<Span> sites_;
  std::vector<std::vector<Span>> groups_;
  std::uint64_t arrivals_head_ = 0;
  std::uint64_t arrivals_read_ = 0;
  std::uint64_t changes_read_ = 0;
  std::uint64_t skipped_ = 0;
  bool lost_changes_ = false;
  std::uint64_t kept_from_ = ~std::uint64_t{0};
  std::uint64_t released_ = 0;  // The spill holds none before it.
};

}  // namespace lastin::timeline
