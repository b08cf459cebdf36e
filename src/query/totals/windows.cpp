#include "query/totals/windows.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "query/read/sweep.h"
#include "query/steps/exact_stretches.h"
#include "query/totals/timed_charges.h"

namespace lastin::query {
namespace {

// About 20 ms of reading.
constexpr std::uint64_t kMostRecordsRead = 32'768;
// Where there are no totals, each of a breakdown's columns would read as many.
constexpr std::uint64_t kMostUnsummarised = 4096;

Span span_in(const TotalsWindow& window) {
  return {window.path->first, window.path->first + window.path->generations};
}

PathShares shares_of(const TotalsWindow& window) {
  PathShares shares;
  for (const PathTotals& row : window.path->rows) {
    PathShare& share = shares.at(window.path->kinds[row.op], row.node, window.ops[row.op]);
    share.runs += static_cast<double>(row.runs);
    share.path_ns += static_cast<double>(row.path_ns);
    share.folded_ns += static_cast<double>(row.folded_ns);
  }
  return shares;
}

// Under MPI a link is an op or a call. `known` tells which, or else its name does.
PathShares::LinkKind link_kinds(const Source& source, const PathShares& known) {
  if (!source.run->mpi) return {};
  std::unordered_map<std::uint64_t, PathKind> kinds;
  for (const PathShare& share : known.all()) kinds.emplace(share.op.hash(), share.kind);
  return [kinds = std::move(kinds)](const Label& op) {
    if (const auto found = kinds.find(op.hash()); found != kinds.end()) return found->second;
    return is_mpi_call(op) ? PathKind::message : PathKind::op;
  };
}

// What lay between the links of some generations from all over the span.
PathShares sample_waits(const Source& source, Span span) {
  constexpr std::uint64_t kStretches = 16;
  constexpr std::uint64_t kStretchGenerations = 64;
  const PathShares::LinkKind mpi_kind = link_kinds(source, {});
  PathShares sample;
  const Sweep sweep{
      .level = kEntriesOnly, .detail = Detail::with_chains, .saved = [&](const Record& record) {
        const auto folded_ns = static_cast<double>(sample.add_chain(record, mpi_kind));
        sample.at(PathKind::folded).path_ns += folded_ns;
      }};
  for (std::uint64_t stretch = 0; stretch < kStretches; ++stretch) {
    const Generation from = span.from + span.size() / (2 * kStretches) * (2 * stretch + 1);
    sweep.run(source, span.within({from, from + kStretchGenerations}));
  }
  PathShares waits;
  for (const PathShare& share : sample.all()) {
    if (share.op == Label()) waits.at(share.kind).path_ns += share.path_ns;
  }
  return waits;
}

// For a run with no totals. Summaries have each op's time on the path, though not its nodes, and a
// sample divides what that leaves of `rest_ns`.
PathShares summarised_shares(const Source& source, Span span, const Tallies& tallies,
                             double rest_ns) {
  const PathShares::LinkKind mpi_kind = link_kinds(source, {});
  PathShares shares;
  for (const OpTally& tally : tallies.ops) {
    if (tally.kind != CauseKind::op) continue;
    PathShare& share = shares.at(mpi_kind ? mpi_kind(tally.op) : PathKind::op, {}, tally.op);
    share.runs = static_cast<double>(tally.path_runs);
    share.path_ns = std::max(
        static_cast<double>(tally.path_ns) - static_cast<double>(tally.blame.excess_ns), 0.0);
  }
  shares.add_like(sample_waits(source, span), &PathShare::path_ns, rest_ns - shares.path_ns());
  return shares;
}

// A stored window knows more of the path than the records do. So it still serves if no more than a
// sliver of it, with no cause, lies outside the steps.
std::optional<TotalsWindow> without_sliver(std::string_view piece,
                                           std::span<const GenerationPart> outside) {
  constexpr double kSliver = 0.01;
  TotalsWindow window = decode_totals(piece);
  double outside_ns = 0;
  for (const GenerationPart& part : outside) {
    if (!span_in(window).holds(part.of)) continue;
    if (part.record.cause) return std::nullopt;
    outside_ns += static_cast<double>(part.record.duration_ns);
  }
  const double share = outside_ns / std::max(shares_of(window).path_ns(), 1.0);
  if (share > kSliver) return std::nullopt;
  for (PathTotals& row : window.path->rows) {
    for (Nanos* time_ns : {&row.path_ns, &row.folded_ns})
      *time_ns -= std::llround(share * static_cast<double>(*time_ns));
  }
  return window;
}

// In order. A large run has thousands, which spare cores then decode a few dozen at a time.
void take_decoded(std::span<const TotalsPiece* const> pieces, const TakeWindow& take) {
  constexpr std::size_t kAtOnce = 64;
  constexpr std::size_t kLeastBytesForThreads = 4096;  // Of a piece.
  while (!pieces.empty()) {
    const bool is_large = pieces[0]->bytes.size() >= kLeastBytesForThreads && reading_threads() > 1;
    std::vector<TotalsWindow> windows(is_large ? std::min(pieces.size(), kAtOnce) : 1);
    on_spare_cores(windows.size(),
                   [&](std::size_t i) { windows[i] = decode_totals(pieces[i]->bytes); });
    std::ranges::for_each(windows, std::cref(take));
    pieces = pieces.subspan(windows.size());
  }
}

}  // namespace

Period period_of(const Source& source, Span settled) {
  const std::optional<Record> first = nearest_saved(source, settled, Direction::forward);
  if (!first) return {};
  return {first->triggered_ns - first->duration_ns,
          nearest_saved(source, settled, Direction::back).value().triggered_ns};
}

std::optional<Record> first_saved_after(const Source& source, Span settled, Nanos time_ns) {
  // Each look at a derived step works out its whole block, and most runs keep an even pace.
  constexpr int kMostGuesses = 8;
  Period left = source.derived ? period_of(source, settled) : Period{};
  std::optional<Record> found;
  for (int looks = 0; !settled.empty(); ++looks) {
    Generation middle = settled.from + settled.size() / 2;
    if (source.derived && looks < kMostGuesses) {
      const double before =
          left.share_in({left.from_ns, time_ns}) * static_cast<double>(settled.size());
      middle = std::min(settled.from + static_cast<std::uint64_t>(before), settled.last());
    }
    std::optional<Record> next = nearest_saved(source, {middle, settled.end}, Direction::forward);
    if (next && next->triggered_ns <= time_ns) {
      settled.from = next->generation + 1;
      left.from_ns = next->triggered_ns;
      continue;
    }
    if (next) {
      left.to_ns = next->triggered_ns - next->duration_ns;
      found = std::move(next);
    }
    settled.end = middle;
  }
  return found;
}

Span generations_in(const Source& source, Period period) {
  const Span all = resolve(source, {}).settled;
  // Each counts for the side of the period's end that has most of it.
  const auto nearest_start = [&](Nanos time_ns) {
    const std::optional<Record> next = first_saved_after(source, all, time_ns);
    if (!next) return all.end;
    return next->generation + (next->triggered_ns - next->duration_ns / 2 < time_ns ? 1 : 0);
  };
  return {nearest_start(period.from_ns), nearest_start(period.to_ns)};
}

std::size_t main_barrier(std::span<const Window> windows) {
  return std::ranges::max_element(
             windows, {}, [](const Window& one) { return claim_to_be_main(one.progress); }) -
         windows.begin();
}

std::vector<Window> resolve_all(std::span<const Source> sources, Range range) {
  if (sources.size() == 1) return {resolve(sources[0], range)};
  std::vector<Window> windows;
  for (const Source& source : sources) windows.push_back(resolve(source, {}));
  if (windows.empty() || (!range.from && !range.to)) return windows;
  Window& main = windows[main_barrier(windows)];
  const Source& main_source = sources[&main - windows.data()];
  main = resolve(main_source, range);
  const Period period = period_of(main_source, main.settled);
  for (std::size_t i = 0; i < windows.size(); ++i) {
    if (&windows[i] != &main)
      windows[i].all = windows[i].settled = generations_in(sources[i], period);
  }
  return windows;
}

RunTotals::RunTotals(const Source& source) {
  std::vector<InterimPiece> interim;
  for (const Progress& progress : source.reader->totals(source.run->id).at_least(doubt_)) {
    if (source.run->mpi && progress.log.info.root == NodeId{0})
      interim = source.reader->interim(progress.log);
    source.reader->read(progress.log, Generation{}, progress.end, [&](const Entry& entry) {
      if (entry.kind != EntryKind::totals) return;
      const TotalsWindow head = decode_totals_head(entry.bytes);
      if (!head.programs.empty()) return;
      (head.path ? of_paths_[head.path->barrier] : of_nodes_).push_back({head, entry.bytes});
    });
  }
  OpenWindows open = open_windows(interim, of_nodes_);
  std::ranges::move(open.of_ops, std::back_inserter(of_nodes_));
  rests_ = std::move(open.rests);
}

Period RunTotals::booked_with(Nanos time_ns) const {
  const Period moment{time_ns, time_ns + 1};
  Period covered = windows_around(moment).first;
  for (const TotalsWindow& rest : rests_) {
    if (Period::of(rest).share_in(moment) > 0)
      covered = {std::min(covered.from_ns, rest.from_ns), std::max(covered.to_ns, rest.to_ns)};
  }
  return covered;
}

void RunTotals::each_of_nodes(std::initializer_list<Period> periods, const TakeWindow& take) const {
  std::vector<const Piece*> pieces;
  for (const Piece& piece : of_nodes_) {
    const auto overlaps = [&](Period one) { return Period::of(piece.head).share_in(one) > 0; };
    if (std::ranges::any_of(periods, overlaps)) pieces.push_back(&piece);
  }
  take_decoded(pieces, take);
}

std::pair<Period, Nanos> RunTotals::windows_around(Period period) const {
  Period covered = period;
  Nanos longest_ns = 0;
  for (const Piece& piece : of_nodes_) {
    const Period window = Period::of(piece.head);
    if (window.share_in(period) == 0) continue;
    covered = {std::min(covered.from_ns, window.from_ns), std::max(covered.to_ns, window.to_ns)};
    longest_ns = std::max(longest_ns, window.length_ns());
  }
  return {covered, longest_ns};
}

Period RunTotals::window_at(NodeId node, Nanos time_ns) const {
  const Piece* alike = nullptr;
  bool differ = false;
  const auto is_open = [&](const Piece& piece) {
    return piece.head.from_ns < time_ns && time_ns <= piece.head.to_ns;
  };
  const auto seconds = [](const Piece& piece) {
    return std::pair(piece.head.from_ns / kSecond, piece.head.to_ns / kSecond);
  };
  for (const Piece& piece : of_nodes_) {
    if (!is_open(piece)) continue;
    differ = differ || (alike != nullptr && seconds(*alike) != seconds(piece));
    alike = &piece;
  }
  // Hosts' windows mostly agree, and then need not be decoded.
  if (alike != nullptr && !differ) return Period::of(alike->head);
  for (const Piece& piece : of_nodes_) {
    if (is_open(piece) &&
        std::ranges::count(decode_totals(piece.bytes).rows, node, &OpTotals::node) > 0)
      return Period::of(piece.head);
  }
  return {std::max<Nanos>(time_ns - 1, 0), time_ns};
}

void RunTotals::each_of_nodes_backwards(Nanos after_ns, const TakeWindow& take) const {
  std::vector<const Piece*> pieces;
  for (const Piece& piece : of_nodes_) {
    if (piece.head.to_ns > after_ns) pieces.push_back(&piece);
  }
  std::ranges::stable_sort(pieces, std::greater(),
                           [](const Piece* piece) { return piece->head.from_ns; });
  take_decoded(pieces, take);
}

CriticalPath::CriticalPath(const Source& source, const RunTotals& totals, Span settled)
    : CriticalPath(exact_stretches(source, settled), totals) {}

CriticalPath::CriticalPath(std::span<const ExactStretch> stretches, const RunTotals& totals)
    : source_(stretches[0].source),
      totals_(&totals),
      span_(stretches[0].span),
      whole_(stretches[0].whole),
      touched_(stretches[0].touched),
      period_(stretches[0].period) {
  for (const ExactStretch& later : stretches.subspan(1)) later_.push_back({{&later, 1}, totals});
  Span settled = whole_;
  std::span<const Piece> stored;
  if (const auto found = totals.of_paths_.find(source_.barrier());
      found != totals.of_paths_.end()) {
    stored = found->second;
  }
  std::vector<Span> in_stored;
  Generation taken_until{};  // In older runs, a successor's first window claims all before it.
  for (const Piece& piece : stored) {
    const Span span = span_in(piece.head);
    if (!span_.holds(span.from) || span.end > span_.end || span.from < taken_until) continue;
    if (whole_.holds(span.from) && span.end <= whole_.end) {
      inside_.push_back(&piece);
    } else if (auto window = without_sliver(piece.bytes, stretches[0].outside)) {
      around_.push_back(std::move(*window));
      in_stored.push_back(span);
    } else {
      continue;
    }
    fill_in({settled.from, span.from}, stored);
    settled.from = taken_until = span.end;
  }
  fill_in(settled, stored);
  for (const GenerationPart& part : stretches[0].parts) {
    add_sums(part);
    const auto has_it = [&](Span span) { return span.holds(part.of); };
    if (std::ranges::none_of(in_stored, has_it)) add_window(part, stored);
  }
  if (stretches[0].outside.empty()) return;
  const ExactStretch outside{.source = source_, .parts = stretches[0].outside};
  outside_.push_back({{&outside, 1}, totals});
}

// The windows that overlap the span, or else the nearest.
PathShares CriticalPath::shares_like(Span span, std::span<const Piece> stored) {
  PathShares like;
  const auto first = std::ranges::partition_point(
      stored, [&](const Piece& piece) { return span_in(piece.head).end <= span.from; });
  for (auto piece = first == stored.end() && !stored.empty() ? first - 1 : first;
       piece != stored.end() && (like.all().empty() || piece->head.path->first < span.end);
       ++piece) {
    like.add(shares_of(decode_totals(piece->bytes)));
  }
  return like;
}

void CriticalPath::add_window(const GenerationPart& part, std::span<const Piece> stored) {
  const Record& record = part.record;
  const PathShares like = shares_like({record.generation, record.generation + 1}, stored);
  const PathShares::LinkKind mpi_kind = link_kinds(source_, like);
  PathWindow window(record.generation, 1);
  PathShares& shares = window.shares();
  const auto folded_ns = static_cast<double>(shares.add_chain(record, mpi_kind));
  if (const auto& run = part.unended) --shares.at(mpi_kind(run->op), run->node, run->op).runs;
  shares.add_like(like, &PathShare::folded_ns, folded_ns);
  window.count(record.generation, record.triggered_ns, record.duration_ns);
  cut_.emplace_back(window.take(source_.barrier()), part.of);
}

void CriticalPath::add_sums(const GenerationPart& part) {
  const Record& record = part.record;
  Tallies tallies;
  tallies.add(record, 1);
  if (part.counts) {
    of_parts_.steps.add(record);
  } else {
    of_parts_.steps.total_ns += record.duration_ns;
    for (PathTally& tally : tallies.paths) tally.last = 0;
  }
  of_parts_.tallies.merge(tallies);
}

void CriticalPath::fill_in(Span span, std::span<const Piece> stored) {
  if (span.empty()) return;
  PathShares like = shares_like(span, stored);
  const bool summarised = like.all().empty();
  // The nodes' totals are held against the path's nodes, which summaries do not have.
  const std::uint64_t most = !summarised            ? kMostRecordsRead
                             : totals_->has_nodes() ? UINT64_MAX
                                                    : kMostUnsummarised;
  if (span.size() <= most) return read_records(span, like);

  const Period period = period_of(source_, span);
  const SpanSums sum =
      sum_span(source_, span, summarised ? Detail::with_chains : Detail::without_chains,
               SummaryPart::cells_and_ops);
  auto rest_ns = static_cast<double>(sum.steps.total_ns);
  for (const OpTally& tally : sum.tallies.ops)
    rest_ns -= static_cast<double>(tally.blame.excess_ns);
  if (summarised) like = summarised_shares(source_, span, sum.tallies, rest_ns);
  PathWindow window(span.from, 1);
  const double scale = std::max(rest_ns, 0.0) / std::max(like.path_ns(), 1.0);
  for (const PathShare& share : like.all()) {
    window.shares().at(share.kind, share.node, share.op) = {share.kind,
                                                            share.node,
                                                            share.op,
                                                            scale * share.runs,
                                                            scale * share.path_ns,
                                                            scale * share.folded_ns};
  }
  window.count(span.last(), period.to_ns, period.length_ns());
  around_.push_back(window.take(source_.barrier()));
}

void CriticalPath::read_records(Span span, const PathShares& like) {
  const PathShares::LinkKind mpi_kind = link_kinds(source_, like);
  PathWindow window(span.from, source_.log.info.members.size());
  double folded_ns = 0;
  bool open = false;
  const auto end_window = [&] {
    window.shares().add_like(like, &PathShare::folded_ns, std::exchange(folded_ns, 0));
    around_.push_back(window.take(source_.barrier()));
  };
  const Sweep sweep{
      .level = kEntriesOnly, .detail = Detail::with_chains, .saved = [&](const Record& record) {
        folded_ns += static_cast<double>(window.shares().add_chain(record, mpi_kind));
        if (record.stands_for > 1 && record.cause) {
          PathShares own;
          own.add_chain(record, mpi_kind);
          window.leave_out_like_causes(record, own);
        }
        window.count(record.generation, record.triggered_ns, record.duration_ns);
        open = !window.full();
        if (!open) end_window();
      }};
  sweep.run(source_, span);
  if (open) end_window();
}

std::vector<CriticalPath> CriticalPath::beside(const RunTotals& totals, Period around) const {
  std::vector<CriticalPath> paths = outside_;
  if (span_.empty()) return paths;
  const Span all = resolve(source_, {}).settled;
  if (const auto first = first_saved_after(source_, {all.from, touched_.from}, around.from_ns))
    paths.emplace_back(source_, totals, Span{first->generation, touched_.from});
  const CriticalPath& last = last_stretch();
  if (&last != this) std::ranges::copy(last.outside_, std::back_inserter(paths));
  Span after{last.touched_.end, last.source_.progress().end};
  if (const auto next = first_saved_after(last.source_, after, around.to_ns))
    after.end = next->generation;
  if (!after.empty()) paths.emplace_back(last.source_, totals, after);
  return paths;
}

void CriticalPath::take_delays(TotalsWindow& window, Generation last,
                               const TakeWindow& take) const {
  std::vector<PathTotals>& rows = window.path->rows;
  if (std::ranges::none_of(rows, [](const PathTotals& row) { return row.caused_ns > 0; })) return;
  const auto take_apart = [&](Period period, std::vector<PathTotals> delays) {
    TotalsWindow own{period.from_ns, period.to_ns, window.ops};
    own.path = {source_.barrier(), last, 0, window.path->kinds, std::move(delays)};
    take(own);
  };
  const auto of_last = [&](const Record& record) {
    bool all_placed = true;
    for (const TimedCharge& charge : timed_charges(record, source_.run->mpi)) {
      const Culprit& who = charge.culprit;
      const auto row = std::ranges::find_if(rows, [&](const PathTotals& one) {
        return one.caused_ns > 0 && one.node == who.node && window.ops[one.op] == who.op;
      });
      if (row == rows.end() || !is_charged_to_node(who.kind, who.scope)) continue;
      all_placed = all_placed && !charge.folded;
      if (charge.folded) continue;
      const Nanos part_ns = std::min(row->caused_ns, who.excess_ns);
      row->caused_ns -= part_ns;
      take_apart(totals_->window_at(row->node, charge.period.to_ns),
                 {{.node = row->node, .op = row->op, .caused_ns = part_ns}});
    }
    const Period before{window.from_ns, add_times(record.triggered_ns, -record.duration_ns)};
    if (!all_placed || before.length_ns() == 0) return;
    std::vector<PathTotals> earlier;
    for (PathTotals& row : rows) {
      if (row.caused_ns > 0)
        earlier.push_back(
            {.node = row.node, .op = row.op, .caused_ns = std::exchange(row.caused_ns, 0)});
    }
    take_apart(before, std::move(earlier));
  };
  const Sweep sweep{
      .level = kEntriesOnly, .detail = Detail::with_chains, .walked_only = true, .saved = of_last};
  sweep.run(source_, resolve(source_, {last, last}).settled);
}

void CriticalPath::each_window(const TakeWindow& take,
                               const std::function<bool(Period)>& is_divided) const {
  const auto give = [&](TotalsWindow window) {
    if (is_divided && is_divided(Period::of(window)))
      take_delays(window, span_in(window).last(), take);
    take(window);
  };
  for (const Piece* piece : inside_) give(decode_totals(piece->bytes));
  std::ranges::for_each(around_, give);
  for (auto [window, generation] : cut_) {
    if (is_divided) take_delays(window, generation, take);
    take(window);
  }
  Generation next = span_.end;
  for (const CriticalPath& later : later_) {
    later.each_window(
        [&](TotalsWindow window) {
          window.path->first = next + (window.path->first - later.span_.from);
          take(window);
        },
        is_divided);
    next = next + later.span_.size();
  }
}

Span CriticalPath::span() const {
  Span all = span_;
  for (const CriticalPath& later : later_) all.end = all.end + later.span_.size();
  return all;
}

SpanSums CriticalPath::sums(Detail detail, SummaryPart part, int level) const {
  SpanSums all = sum_span(source_, whole_, detail, part, level);
  const Nanos total_ns = add_times(all.steps.total_ns, of_parts_.steps.total_ns);
  all.steps.merge(of_parts_.steps);
  all.steps.total_ns = total_ns;
  all.tallies.merge(of_parts_.tallies);
  Generation next = span_.end;
  for (const CriticalPath& later : later_) {
    SpanSums more = later.sums(detail, part, level);
    const auto renumber = [&](auto& tally) {
      for (Generation* one : {&tally.blame.first, &tally.blame.last, &tally.blame.worst_at})
        *one = next + (*one - later.span_.from);
    };
    std::ranges::for_each(more.tallies.nodes, renumber);
    std::ranges::for_each(more.tallies.ops, renumber);
    all.steps.merge(more.steps);
    all.tallies.merge(more.tallies);
    next = next + later.span_.size();
  }
  return all;
}

}  // namespace lastin::query
