#include "query/overview.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "query/sweep.h"
#include "query/words.h"

namespace lastin::query {
namespace {

// Cuts a span at the multiples of a power of two, so that summaries never straddle a cut.
class Grid {
 public:
  Grid(Span span, std::uint64_t most) : span_(span) {
    while (size() > most && shift_ < 63) ++shift_;
  }

  [[nodiscard]] std::size_t size() const { return span_.empty() ? 0 : place(span_.last()) + 1; }
  [[nodiscard]] std::uint64_t width() const { return 1ULL << shift_; }
  [[nodiscard]] std::size_t place(Generation generation) const {
    return (raw(generation) >> shift_) - (raw(span_.from) >> shift_);
  }
  [[nodiscard]] Span part(std::size_t place) const {
    const Generation from{((raw(span_.from) >> shift_) + place) << shift_};
    return {std::max(from, span_.from), std::min(from + (width() - 1), span_.last()) + 1};
  }
  // The highest level whose blocks, cut into `parts`, are no wider than this grid's parts.
  [[nodiscard]] int level(std::uint64_t parts) const {
    int level = kTopLevel;
    while (level > kEntriesOnly && Block::size_at(level) / parts > width()) --level;
    return level;
  }

 private:
  Span span_;
  int shift_ = 0;
};

Json frame(const Source& source, const Window& window, const Grid& grid) {
  const bool empty = window.all.empty();
  return {{"run", source.run->name},
          {"barrier", source.barrier()},
          {"from", empty ? Json() : Json(window.all.from)},
          {"to", empty ? Json() : Json(window.all.last())},
          {"width", grid.width()},
          {"doubt", text_or_null(window.doubt)}};
}

Nanos mean_ns(const Cell& cell) { return cell.total_ns / static_cast<Nanos>(cell.saved); }

Json culprit_json(const Culprit& culprit) {
  return {{"kind", word(culprit.kind)},
          {"node", culprit.node},
          {"op", culprit.op.name()},
          {"excess_ns", culprit.excess_ns}};
}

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

Json median_of_means(const std::vector<Cell>& cells) {
  std::vector<Nanos> means;
  for (const Cell& cell : cells) {
    if (cell.saved > 0) means.push_back(mean_ns(cell));
  }
  std::ranges::sort(means);
  return means.empty() ? Json() : Json(means[means.size() / 2]);
}

// Summaries keep no reasons, so the first few spans that fill a bucket are looked up.
void add_reasons(const Source& source, const Window& window, const Grid& grid,
                 const std::vector<Cell>& cells, std::vector<std::string>& reasons) {
  int lookups_left = 32;
  std::optional<Entry> entry;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const Span span = grid.part(i);
    if (span.end > window.progress.end && window.doubt.empty()) {
      reasons[i] = window.progress.pending_reason();
    } else if (reasons[i].empty() && cells[i].dropped == span.size()) {
      if ((!entry || entry->end() <= span.from) && lookups_left-- > 0) {
        entry = source.reader->entry(source.log, span.from);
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
      .with_nodes = false,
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
  result["usual_ns"] = median_of_means(cells);
  result["saved"] = all.saved;
  result["dropped"] = all.dropped;
  result["pending"] = window.all.size() - window.settled.size();
  result["buckets"] = std::move(list);
  return result;
}

Json heatmap(const Source& source, Range range, std::uint64_t columns, std::uint64_t rows) {
  check_limit(columns, kMaxColumns, "the number of columns");
  check_limit(rows, kMaxHeatRows, "the number of rows");
  const Window window = resolve(source, range);
  const Grid grid(window.all, columns);

  std::vector<NodeTally> worst =
      totals(source, window.settled, Detail::without_chains).tallies.nodes;
  std::ranges::stable_sort(worst, std::greater(), [](const auto& t) { return t.blame.excess_ns; });
  const std::size_t blamed = worst.size();
  worst.resize(std::min(blamed, rows));
  std::unordered_map<NodeId, std::size_t> row_of;
  for (const NodeTally& tally : worst) row_of.emplace(tally.node, row_of.size());

  // The last row is for all the others.
  std::vector<std::vector<Nanos>> lost(worst.size() + 1, std::vector<Nanos>(grid.size()));
  const auto blame = [&](NodeId node, Generation generation, Nanos excess_ns) {
    const auto row = row_of.find(node);
    Nanos& cell = lost[row == row_of.end() ? worst.size() : row->second][grid.place(generation)];
    cell = add_times(cell, excess_ns);
  };
  const Sweep sweep{.level = grid.level(1),
                    .saved =
                        [&](const Record& record) {
                          if (!record.cause) return;
                          blame(record.cause->node, record.generation, record.cause->excess_ns());
                        },
                    .summary =
                        [&](const Summary& summary) {
                          for (const NodeTally& tally : summary.tallies.nodes) {
                            blame(tally.node, summary.block.first(), tally.blame.excess_ns);
                          }
                        }};
  sweep.run(source, window.settled);

  Json result = frame(source, window, grid);
  result["columns"] = Json::array();
  result["rows"] = Json::array();
  for (std::size_t i = 0; i < grid.size(); ++i) {
    result["columns"].push_back({{"first", grid.part(i).from}, {"last", grid.part(i).last()}});
  }
  for (std::size_t i = 0; i < worst.size(); ++i) {
    result["rows"].push_back({{"node", worst[i].node},
                              {"host", text_or_null(source.host_of(worst[i].node))},
                              {"lost_ns", worst[i].blame.excess_ns},
                              {"cells", lost[i]}});
  }
  result["others"] = {
      {"nodes", blamed - worst.size()},
      {"lost_ns", std::accumulate(lost.back().begin(), lost.back().end(), Nanos{0}, add_times)},
      {"cells", lost.back()}};
  return result;
}

}  // namespace lastin::query
