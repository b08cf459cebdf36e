// Each slot of interim totals is a row, keyed like an entry.
#include "store/collector/archive.h"
#include "store/collector/rows.h"

namespace lastin {
namespace {

std::string interim_key(LogId log, Generation place) {
  return rows::key(rows::kInterim, {raw(log.run), raw(log.barrier), raw(place)});
}

}  // namespace

void Archive::put_interim(const Parcel& parcel) {
  for (const Entry& entry : parcel.entries) {
    const std::string key = interim_key(parcel.log.id, entry.first);
    entry.bytes.empty() ? disk_.erase(key, key + '\0') : rows::put(disk_, key, entry.bytes);
  }
}

std::vector<Entry> Archive::interim(const ReadRange& range) {
  std::vector<Entry> entries;
  const std::string from = interim_key(range.log, range.from);
  std::string end = interim_key(range.log, range.end);
  for (std::size_t bytes = 0; bytes < kCarryBytes;) {
    std::optional<Row> row = disk_.last(from, end);
    if (!row || row->key >= end || row->key < from) break;
    end = std::move(row->key);
    std::optional<std::string> piece = rows::unwrap(end, row->value);
    if (!piece) continue;
    bytes += row->value.size();
    entries.push_back({EntryKind::totals, Generation{rows::word(end, 2)}, 1, std::move(*piece)});
  }
  return entries;
}

}  // namespace lastin
