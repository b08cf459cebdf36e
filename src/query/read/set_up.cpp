#include "query/read/set_up.h"

namespace lastin::query {
namespace {

std::optional<TotalsWindow> set_up_window(Reader& reader, const RunInfo& run) {
  std::string doubt;
  for (const Progress& progress : reader.totals(run.id).at_least(doubt)) {
    if (progress.end == Generation{}) continue;
    const std::optional<Entry> first = reader.entry(progress.log, Generation{});
    if (!first || first->kind != EntryKind::totals) continue;
    if (decode_totals_head(first->bytes).is_set_up()) return decode_totals(first->bytes);
  }
  if (!doubt.empty()) throw Unsure(doubt);
  return std::nullopt;
}

}  // namespace

std::optional<Nanos> set_up_ns(Reader& reader, const RunInfo& run) {
  if (run.mpi) return 0;
  const std::optional<TotalsWindow> window = set_up_window(reader, run);
  return window ? std::optional(window->to_ns) : std::nullopt;
}

RunOwner owner_of(Reader& reader, const RunInfo& run) try {
  const std::optional<TotalsWindow> window = set_up_window(reader, run);
  return window ? window->owner() : RunOwner{};
} catch (const Unsure&) {
  return {};
}

}  // namespace lastin::query
