#include <algorithm>

#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/read/grid.h"
#include "query/read/words.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

struct TimeParts {
  Nanos work_ns = 0;
  Nanos imbalance_ns = 0;
  Nanos messages_ns = 0;
  Nanos noise_ns = 0;
  Nanos other_ns = 0;

  void add(const Json& row) {
    const Nanos path_ns = row["path_ns"];
    const std::string kind = row["kind"];
    if (kind == word(PathKind::op)) {
      const Nanos delays_ns = row["noise_ns"];
      const Nanos uneven_ns = row["imbalance_ns"].is_null() ? 0 : row["imbalance_ns"].get<Nanos>();
      noise_ns += delays_ns;
      imbalance_ns += uneven_ns;
      work_ns += std::max<Nanos>(path_ns - delays_ns - uneven_ns, 0);
    } else if (kind == word(PathKind::message) || kind == word(PathKind::barrier)) {
      messages_ns += path_ns;
    } else {
      (kind == word(PathKind::relay) ? noise_ns : other_ns) += path_ns;
    }
  }
};

Json column_json(const Source& source, const RunTotals& totals, Span span) {
  const std::optional<Record> first = nearest_saved(source, span, Direction::forward);
  if (!first) return nullptr;
  // When the dropped generations at its edges ran is not known.
  span = {first->generation, nearest_saved(source, span, Direction::back).value().generation + 1};
  const Period period = period_of(source, span);
  if (period.length_ns() == 0) return nullptr;
  TimeParts parts;
  for (const Json& row : op_rows(source, totals, span)) parts.add(row);
  return {{"first", span.from},
          {"last", span.last()},
          {"from_ns", period.from_ns},
          {"to_ns", period.to_ns},
          {"work_ns", parts.work_ns},
          {"imbalance_ns", totals.has_nodes() ? Json(parts.imbalance_ns) : Json()},
          {"messages_ns", parts.messages_ns},
          {"noise_ns", parts.noise_ns},
          {"other_ns", parts.other_ns}};
}

}  // namespace

Json breakdown(const Source& source, Range range, std::uint64_t columns) {
  check_limit(columns, kMaxBreakdownColumns, "the number of columns");
  Window window = resolve(source, range);
  const RunTotals totals(source);
  if (window.doubt.empty()) window.doubt = totals.doubt();
  const Grid grid(window.settled, columns);
  Json result = frame(source, window, grid);
  std::vector<Json> parts(1 + grid.size());
  std::vector<std::function<void()>> readings;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    readings.emplace_back([&, i] {
      parts[i] = column_json(source, totals, i == 0 ? window.settled : grid.part(i - 1));
    });
  }
  read_together(window.settled, readings);
  result["whole"] = std::move(parts[0]);
  result["columns"] = Json::array();
  for (Json& column : std::span(parts).subspan(1)) {
    if (!column.is_null()) result["columns"].push_back(std::move(column));
  }
  return result;
}

}  // namespace lastin::query
