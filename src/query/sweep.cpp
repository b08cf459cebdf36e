#include "query/sweep.h"

namespace lastin::query {
namespace {

// Bounds the memory of one request.
constexpr std::uint64_t kSummariesAtOnce = 16;

void sweep_entries(const Sweep& sweep, const Source& source, Span span) {
  source.reader->read(source.log, span.from, span.end, [&](const Entry& entry) {
    if (entry.kind == EntryKind::dropped) {
      if (sweep.dropped) sweep.dropped(span.within({entry.first, entry.end()}), entry.bytes);
      return;
    }
    for (const Record& record : decode_entry(entry, sweep.detail)) {
      if (record.generation >= span.from && record.generation < span.end) sweep.saved(record);
    }
  });
}

void sweep_level(const Sweep& sweep, const Source& source, Span span, int level) {
  if (span.empty()) return;
  if (level == kEntriesOnly) return sweep_entries(sweep, source, span);
  const std::uint64_t size = Block::size_at(level);
  const std::uint64_t end = raw(span.end) / size;
  for (std::uint64_t index = (raw(span.from) + size - 1) / size; index < end;
       index += kSummariesAtOnce) {
    const Block first{static_cast<std::uint8_t>(level), index};
    for (const StoredSummary& stored :
         source.reader->summaries(source.log, first, std::min(kSummariesAtOnce, end - index))) {
      sweep_level(sweep, source, {span.from, stored.block.first()}, level - 1);
      const Summary summary = Summary::decode(stored.bytes, sweep.with_nodes);
      if (summary.block != stored.block) throw Malformed("a summary is stored in the wrong place");
      sweep.summary(summary);
      span.from = span_of(stored.block).end;
    }
  }
  sweep_level(sweep, source, span, level - 1);
}

}  // namespace

std::vector<Record> decode_entry(const Entry& entry, Detail detail) {
  std::vector<Record> records = decode_batch(entry.bytes, detail);
  if (records.front().generation != entry.first || records.size() != entry.count) {
    throw Malformed("a batch does not hold the generations that its entry names");
  }
  return records;
}

void Sweep::run(const Source& source, Span settled) const {
  sweep_level(*this, source, settled, level);
}

Totals totals(const Source& source, Span settled, Detail detail) {
  Totals sum;
  const Sweep sweep{.detail = detail,
                    .saved =
                        [&](const Record& record) {
                          sum.steps.add(record);
                          sum.tallies.add(record);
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
