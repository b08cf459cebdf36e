#include "query/read/sweep.h"

namespace lastin::query {
namespace {

// Bounds the memory of one request.
constexpr std::uint64_t kSummariesAtOnce = 16;
// Fewer generations are read sooner than another thread has opened the store.
constexpr std::uint64_t kLeastForThread = Block::size_at(1);

void sweep_entries(const Sweep& sweep, const Source& source, Span span) {
  source.read(span.from, span.end, [&](const Entry& entry) {
    if (entry.kind == EntryKind::dropped) {
      if (sweep.dropped) sweep.dropped(span.within({entry.first, entry.end()}), entry.bytes);
      return;
    }
    const RecordColumns columns = decode_entry(entry, sweep.detail);
    const Span wanted = span.within({entry.first, entry.end()});
    const std::size_t begin = wanted.from - entry.first;
    if (sweep.walked_only) {
      columns.visit(
          begin, begin + wanted.size(), [](std::size_t, std::size_t) {}, sweep.saved);
    } else {
      columns.read(begin, begin + wanted.size(), sweep.detail, sweep.saved);
    }
  });
}

void sweep_level(const Sweep& sweep, const Source& source, Span span, int level) {
  if (span.empty()) return;
  if (level == kEntriesOnly) return sweep_entries(sweep, source, span);
  const std::uint64_t size = Block::size_at(level);
  const std::uint64_t end = raw(span.end) / size;
  std::uint64_t index = raw(span.from) / size + (raw(span.from) % size != 0 ? 1 : 0);
  while (index < end) {
    const Block first{static_cast<std::uint8_t>(level), index};
    const std::vector<StoredSummary> found =
        source.summaries(first, std::min(kSummariesAtOnce, end - index));
    index += kSummariesAtOnce;
    // Step numbers may jump by billions, and the gap has no summaries.
    if (found.empty() && index < end && source.log.holds_steps() && !source.cut) {
      if (const auto entry = source.entry(first.first()))
        index = std::max(index, raw(entry->end()) / size);
    }
    for (const StoredSummary& stored : found) {
      sweep_level(sweep, source, {span.from, stored.block.first()}, level - 1);
      const Summary summary = Summary::decode(stored.bytes, sweep.part);
      if (summary.block != stored.block) throw Malformed("a summary is stored in the wrong place");
      sweep.summary(summary);
      span.from = span_of(stored.block).end;
    }
  }
  sweep_level(sweep, source, span, level - 1);
}

}  // namespace

std::vector<Span> parts_for_cores(Span span) {
  constexpr std::uint64_t kMostParts = 64;
  std::uint64_t size = kLeastForThread;
  while (span.size() / size > kMostParts) size *= kBlockChildren;
  std::vector<Span> parts;
  for (; span.size() > size; span.from = parts.back().end)
    parts.push_back({span.from, Generation{(raw(span.from) / size + 1) * size}});
  parts.push_back(span);
  return parts;
}

void read_together(Span span, const std::vector<std::function<void()>>& readings) {
  if (span.size() > kLeastForThread)
    return on_spare_cores(readings.size(), [&](std::size_t i) { readings[i](); });
  for (const auto& reading : readings) reading();
}

RecordColumns decode_entry(const Entry& entry, Detail detail) {
  RecordColumns columns = decode_columns(entry.bytes, detail);
  if (columns.first != entry.first || columns.size() != entry.count) {
    throw Malformed("a batch does not hold the generations that its entry names");
  }
  return columns;
}

std::optional<Record> nearest_saved(const Source& source, Span settled, Direction direction) {
  const bool forward = direction == Direction::forward;
  while (!settled.empty()) {
    const Generation at = forward ? settled.from : settled.last();
    const Entry entry = source.entry(at).value();
    if (entry.kind == EntryKind::batch) {
      const std::size_t row = at - entry.first;
      return decode_entry(entry, Detail::without_chains).records(row, row + 1)[0];
    }
    settled = forward ? Span{entry.end(), settled.end} : Span{settled.from, entry.first};
  }
  return std::nullopt;
}

void Sweep::run(const Source& source, Span settled) const {
  sweep_level(*this, source, settled, level);
}

SpanSums sum_span(const Source& source, Span settled, Detail detail, SummaryPart part, int level) {
  SpanSums sum;
  const Sweep sweep{.level = level,
                    .detail = detail,
                    .part = part,
                    .saved =
                        [&](const Record& record) {
                          sum.steps.add(record);
                          sum.tallies.add(record, settled.size());
                        },
                    .dropped = [&](Span span, const auto&) { sum.steps.dropped += span.size(); },
                    .summary =
                        [&](const Summary& summary) {
                          for (const Cell& cell : summary.cells) sum.steps.merge(cell);
                          sum.tallies.merge(summary.tallies);
                        }};
  sweep.run(source, settled);
  return sum;
}

}  // namespace lastin::query
