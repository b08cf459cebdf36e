#include "query/commands/profile/overview.h"

#include <algorithm>

#include "query/read/grid.h"

namespace lastin::query {
namespace {

Nanos mean_ns(const Cell& cell) { return cell.total_ns / static_cast<Nanos>(cell.saved); }

Json bucket_json(Span span, const Cell& cell, const std::string& reason) {
  Json bucket = {{"first", span.from},
                 {"last", span.last()},
                 {"saved", cell.saved},
                 {"dropped", cell.dropped},
                 {"pending", span.size() - cell.saved - cell.dropped},
                 {"slow", cell.slow},
                 {"reason", text_or_null(reason)}};
  if (cell.saved == 0) return bucket;
  bucket["min_ns"] = cell.min_ns;
  bucket["mean_ns"] = mean_ns(cell);
  bucket["max_ns"] = cell.max_ns;
  bucket["slowest"] = cell.slowest;
  bucket["at_ns"] = cell.slowest_at_ns;
  bucket["cause"] = cell.culprit ? culprit_json(*cell.culprit) : Json();
  return bucket;
}

// Of all generations if they are few, or else of some stretches from all over the run.
Json median_duration(const Source& source, const Progress& progress) {
  constexpr std::uint64_t kStretches = 8;
  constexpr std::uint64_t kStretchSize = 64;
  const Span all{source.log.info.first, progress.end};
  const std::uint64_t stride = std::max(all.size() / kStretches + 1, kStretchSize);
  std::vector<Nanos> durations_ns;
  const Sweep sweep{.level = kEntriesOnly, .saved = [&](const Record& record) {
                      durations_ns.push_back(record.duration_ns);
                    }};
  for (Generation from = all.from + (stride - kStretchSize) / 2; from < all.end;
       from = from + stride) {
    sweep.run(source, all.within({from, from + kStretchSize}));
  }
  std::ranges::sort(durations_ns);
  return durations_ns.empty() ? Json() : Json(durations_ns[durations_ns.size() / 2]);
}

// Summaries keep no reasons, so the first few spans that fill a bucket are looked up.
void add_reasons(const Source& source, const Window& window, const Grid& grid,
                 const std::vector<Cell>& cells, std::vector<std::string>& reasons) {
  int lookups_left = 32;
  std::optional<Entry> entry;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const Span span = grid.part(i);
    if (span.end > window.progress.end && window.doubt.empty()) {
      reasons[i] = window.progress.pending_reason().text;
    } else if (reasons[i].empty() && cells[i].dropped == span.size()) {
      if ((!entry || entry->end() <= span.from) && lookups_left-- > 0) {
        entry = source.entry(span.from);
      }
      if (entry && span.from < entry->end()) reasons[i] = entry->bytes;
    }
  }
}

}  // namespace

Json overview(const Source& source, Range range, std::uint64_t buckets) {
  check_limit(buckets, kMaxBuckets, "the number of buckets");
  const Window window = resolve(source, range);
  const Grid grid(window.all, buckets);
  std::vector<Cell> cells(grid.size());
  std::vector<std::string> reasons(grid.size());
  const Sweep sweep{
      .level = grid.level(kBlockCells),
      .part = SummaryPart::cells_and_ops,
      .saved = [&](const Record& record) { cells[grid.place(record.generation)].add(record); },
      .dropped =
          [&](Span span, const std::string& reason) {
            for (std::size_t i = grid.place(span.from); i <= grid.place(span.last()); ++i) {
              cells[i].dropped += span.within(grid.part(i)).size();
              reasons[i] = reason;
            }
          },
      .summary =
          [&](const Summary& summary) {
            for (std::size_t i = 0; i < kBlockCells; ++i) {
              cells[grid.place(span_of(summary.block, i).from)].merge(summary.cells[i]);
            }
          }};
  sweep.run(source, window.settled);
  add_reasons(source, window, grid, cells, reasons);

  Cell all;
  Json list = Json::array();
  for (std::size_t i = 0; i < cells.size(); ++i) {
    all.merge(cells[i]);
    list.push_back(bucket_json(grid.part(i), cells[i], reasons[i]));
  }
  const Span known{source.log.info.first, window.progress.end + window.progress.pending};
  Json result = frame(source, window, grid);
  result["first"] = known.empty() ? Json() : Json(known.from);
  result["last"] = known.empty() ? Json() : Json(known.last());
  result["live"] = !window.progress.over;
  result["usual_ns"] = median_duration(source, window.progress);
  result["saved"] = all.saved;
  result["dropped"] = all.dropped;
  result["pending"] = window.all.size() - window.settled.size();
  result["buckets"] = std::move(list);
  return result;
}

}  // namespace lastin::query
