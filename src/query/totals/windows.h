// Reads a run's windows of totals (record/totals.h) for some generations.
#pragma once

#include <map>
#include <span>

#include "base/link_kind.h"
#include "query/read/sweep.h"
#include "query/totals/interim_totals.h"
#include "record/path_shares.h"

namespace lastin::query {

// Since the run's start.
struct Period {
  Nanos from_ns = 0;
  Nanos to_ns = 0;

  static Period of(const TotalsWindow& window) { return {window.from_ns, window.to_ns}; }
  [[nodiscard]] Nanos length_ns() const { return std::max<Nanos>(to_ns - from_ns, 0); }
  [[nodiscard]] Period within(Period other) const {
    return {std::max(from_ns, other.from_ns), std::min(to_ns, other.to_ns)};
  }
  // How much of it lies in the other, from 0 to 1.
  [[nodiscard]] double share_in(Period other) const {
    return static_cast<double>(within(other).length_ns()) /
           static_cast<double>(std::max<Nanos>(length_ns(), 1));
  }
};

// From the start of the span's first saved generation to the trigger of its last.
Period period_of(const Source& source, Span settled);

// The span's first saved generation that ended after that time.
std::optional<Record> first_saved_after(const Source& source, Span settled, Nanos time_ns);

// The generations that took that time.
Span generations_in(const Source& source, Period period);

// A run's main barrier is the one with most of this.
inline std::pair<bool, std::uint64_t> claim_to_be_main(const Progress& progress) {
  return {progress.log.info.name == kStep, progress.saved};
}

// Its index. There must be a window.
std::size_t main_barrier(std::span<const Window> windows);

// For each barrier. The range numbers the generations of the main one. For the others it stands for
// the time that those took.
std::vector<Window> resolve_all(std::span<const Source> sources, Range range);

// Of an MPI run's link: it is time inside a call, and no op of the program's.
inline bool is_mpi_call(const Label& op) { return kind_of_name(op.name()) != LinkKind::work; }

using TakeWindow = std::function<void(const TotalsWindow&)>;

// Holds them encoded, which takes about as much memory as they do on one disk.
class RunTotals {
 public:
  explicit RunTotals(const Source& source);

  [[nodiscard]] const std::string& doubt() const { return doubt_; }
  [[nodiscard]] bool has_nodes() const { return !of_nodes_.empty(); }
  // The windows of nodes' ops that overlap any of the periods.
  void each_of_nodes(std::initializer_list<Period> periods, const TakeWindow& take) const;
  // What those of one period cover together, and the length of the longest.
  [[nodiscard]] std::pair<Period, Nanos> windows_around(Period period) const;
  // The one in which a run of the node is booked if it ends then.
  [[nodiscard]] Period window_at(NodeId node, Nanos time_ns) const;
  // Those that end after that time, the latest first.
  void each_of_nodes_backwards(Nanos after_ns, const TakeWindow& take) const;
  // Where a run goes on or was killed: nodes' last seconds, for which their ops are not known.
  [[nodiscard]] std::span<const TotalsWindow> rests() const { return rests_; }
  // What the windows of that moment cover together, rests too.
  [[nodiscard]] Period booked_with(Nanos time_ns) const;

 private:
  friend class CriticalPath;

  using Piece = TotalsPiece;

  std::vector<Piece> of_nodes_;
  std::vector<TotalsWindow> rests_;
  std::map<std::string, std::vector<Piece>, std::less<>> of_paths_;  // By barrier, in order.
  std::string doubt_;
};

struct ExactStretch;
struct GenerationPart;

// What the critical path of some generations was made of, but for their causes' excess. It comes
// from the stored windows that lie inside the span, and around those from the records. Only where
// the records are too many does a stored window stand for them in proportion, or in a run with no
// totals their summaries. Those put every op on node 0.
class CriticalPath {
 public:
  // The totals must outlive it. For steps, it is the path of the generations that they are made of,
  // as far as those lie in them.
  CriticalPath(const Source& source, const RunTotals& totals, Span settled);

  [[nodiscard]] const Source& source() const { return source_; }
  // Where steps move to another barrier, its generations count on from the first one's.
  [[nodiscard]] Span span() const;
  [[nodiscard]] Period period() const { return {period_.from_ns, last_stretch().period_.to_ns}; }
  // As sum_span(), for its generations.
  [[nodiscard]] SpanSums sums(Detail detail, SummaryPart part = SummaryPart::nodes,
                              int level = kTopLevel) const;
  // The paths of the barrier's other generations in a longer period.
  [[nodiscard]] std::vector<CriticalPath> beside(const RunTotals& totals, Period around) const;
  // In no order. Each has a `path`. A window ends with the first generation past its time, which a
  // delay can make long. If the caller is to divide it by time, its delays come apart, as windows
  // of no generations that lie where the nodes' totals have them.
  void each_window(const TakeWindow& take,
                   const std::function<bool(Period)>& is_divided = {}) const;

 private:
  using Piece = RunTotals::Piece;

  [[nodiscard]] const CriticalPath& last_stretch() const {
    return later_.empty() ? *this : later_.back();
  }
  CriticalPath(std::span<const ExactStretch> stretches, const RunTotals& totals);

  static PathShares shares_like(Span span, std::span<const Piece> stored);
  void add_sums(const GenerationPart& part);
  void add_window(const GenerationPart& part, std::span<const Piece> stored);
  void take_delays(TotalsWindow& window, Generation last, const TakeWindow& take) const;
  void fill_in(Span span, std::span<const Piece> stored);
  void read_records(Span span, const PathShares& like);

  Source source_;
  const RunTotals* totals_;
  Span span_;
  Span whole_;  // These two as in ExactStretch.
  Span touched_;
  SpanSums of_parts_;
  Period period_;
  std::vector<const Piece*> inside_;
  std::vector<TotalsWindow> around_;
  std::vector<std::pair<TotalsWindow, Generation>> cut_;  // A part of each of those generations.
  std::vector<CriticalPath> outside_;  // The rest of the generations that are cut, if any are.
  std::vector<CriticalPath> later_;    // On the barriers that the steps moved to.
};

}  // namespace lastin::query
