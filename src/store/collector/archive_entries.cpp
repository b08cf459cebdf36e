// Entries lie in rows keyed by their first generation. Each sync adds a small row; once these hold
// enough to compress well, they are packed into one. The entries' own bytes never change.
#include <algorithm>

#include "record/batch_builder.h"
#include "store/collector/archive.h"
#include "store/collector/rows.h"

namespace lastin {
namespace {

// Larger rows compress better, but each read of one generation unpacks a whole row.
constexpr std::size_t kPackBytes = 64U << 10;

std::string entry_key(LogId log, Generation first) {
  return rows::key(rows::kEntries, {raw(log.run), raw(log.barrier), raw(first)});
}

std::size_t weight(const Entry& entry) { return entry.bytes.size() + 8; }

// Columns do not compress, and fill a row well enough by themselves.
bool needs_no_packing(const Entry& entry) {
  return entry.count > kBatchRecords && entry.bytes.size() >= kPackBytes / 8;
}

}  // namespace

std::vector<Entry> Archive::row_holding(LogId log, Generation generation) {
  const std::string from = entry_key(log, Generation{0});
  std::string end = entry_key(log, generation) + '\0';
  // A damaged key can land inside a good row's range, so look on past damaged rows.
  while (std::optional<Row> row = disk_.last(from, end)) {
    if (row->key >= end || row->key < from) break;
    if (auto entries = rows::decode<std::vector<Entry>>(row->key, row->value)) {
      if (entries->empty() || entries->back().end() <= generation) break;
      return std::move(*entries);
    }
    end = std::move(row->key);
  }
  return {};
}

Slice Archive::read(const Replica& replica, Generation from, Generation end,
                    std::size_t& budget_bytes, const Overdue& overdue) {
  Slice slice{replica.log, replica.extent};
  from = std::max(from, replica.log.info.first);
  end = std::min(end, replica.extent.end);
  while (from < end && budget_bytes > 0) {
    std::vector<Entry> row = row_holding(replica.log.id, from);
    if (row.empty()) {
      slice.damaged_at = from;
      break;
    }
    for (Entry& entry : row) {
      if (entry.end() <= from) continue;
      if (from >= end || budget_bytes == 0) break;
      from = entry.end();
      budget_bytes -= std::min(budget_bytes, weight(entry));
      slice.entries.push_back(std::move(entry));
    }
    if (overdue && overdue()) budget_bytes = 0;
  }
  return slice;
}

Slice Archive::read(const Replica& replica, Generation from, Generation end) {
  std::size_t budget_bytes = kCarryBytes;
  return read(replica, from, end, budget_bytes);
}

Overlap Archive::compare(const Replica& replica, std::span<const Entry> entries) {
  Overlap overlap = Overlap::same;
  std::vector<Entry> row;
  for (const Entry& entry : entries) {
    if (entry.first >= replica.extent.end) break;
    if (entry.first < replica.log.info.first || entry.end() > replica.extent.end)
      return Overlap::different;
    if (row.empty() || row.back().end() <= entry.first)
      row = row_holding(replica.log.id, entry.first);
    if (row.empty()) {
      overlap = Overlap::unreadable;
    } else if (std::ranges::find(row, entry) == row.end()) {
      return Overlap::different;
    }
  }
  return overlap;
}

Extent Archive::erase_last_row(const Replica& replica) {
  const LogId log = replica.log.id;
  Extent extent = replica.extent;
  for (const Entry& entry : row_holding(log, Generation{raw(replica.extent.end) - 1})) {
    if (entry.first >= replica.extent.end) break;
    extent.end = std::min(extent.end, entry.first);
    extent.dropped -= entry.kind == EntryKind::dropped ? entry.count : 0;
    extent.closing.reset();
  }
  disk_.erase(entry_key(log, extent.end), entry_key(log, replica.extent.end));
  return extent;
}

Generation Archive::next_row(LogId log, Generation generation, Generation end) {
  const std::string from = entry_key(log, generation + 1);
  for (Generation empty_to = generation + 1; empty_to < end;) {
    const Generation middle = empty_to + (end - empty_to) / 2;
    if (disk_.last(from, entry_key(log, middle + 1))) {
      end = middle;
    } else {
      empty_to = middle + 1;
    }
  }
  return end;
}

void Archive::put_packed(LogId log, std::span<const Entry> entries) {
  while (!entries.empty()) {
    const bool alone = needs_no_packing(entries[0]);
    std::size_t count = 1;
    for (std::size_t bytes = weight(entries[0]); count < entries.size(); ++count) {
      if (alone || bytes >= kPackBytes || needs_no_packing(entries[count])) break;
      bytes += weight(entries[count]);
    }
    rows::put(disk_, entry_key(log, entries[0].first), codec::encode(entries.first(count)),
              alone ? rows::Packing::plain : rows::Packing::compressed);
    entries = entries.subspan(count);
  }
}

void Archive::append(Replica& replica, std::span<const Entry> entries) {
  const LogId log = replica.log.id;
  for (const Entry& entry : entries) replica.loose_bytes += weight(entry);
  const bool pack = replica.loose_bytes >= kPackBytes ||
                    entries.back().kind == EntryKind::closing ||
                    std::ranges::any_of(entries, needs_no_packing);
  Slice loose;
  if (pack) loose = read(replica, replica.packed_to, replica.extent.end);
  if (loose.damaged_at) loose.entries.clear();  // They stay where they are, for repair.
  const Generation first = loose.entries.empty() ? entries[0].first : loose.entries[0].first;
  // Rows can lie past the extent, too, if damage once hid the replica.
  disk_.erase(entry_key(log, first), entry_key(log, entries.back().end()));
  for (const Entry& entry : entries) replica.extent.extend(entry);
  if (!pack) {
    rows::put(disk_, entry_key(log, first), codec::encode(entries));
    return;
  }
  loose.entries.insert(loose.entries.end(), entries.begin(), entries.end());
  put_packed(log, loose.entries);
  replica.packed_to = replica.extent.end;
  replica.loose_bytes = 0;
}

void Archive::reclaim(Replica& replica, std::span<const Entry> entries) {
  const LogId log = replica.log.id;
  Extent& extent = replica.extent;
  if (!disk_.last(entry_key(log, extent.end), entry_key(log, Generation{~0ULL}))) {
    if (!entries.empty()) append(replica, entries);
    return;
  }
  for (const Entry& entry : entries) extent.extend(entry);
  mend(replica, entries);
  do {
    replica.packed_to = extent.end;
    for (const Entry& entry : row_holding(log, extent.end)) {
      if (entry.first == extent.end) extent.extend(entry);
    }
  } while (replica.packed_to < extent.end);
  replica.loose_bytes = 0;
}

bool Archive::has_whole_entries(const Log& log) {
  Replica replica = Replica::empty(log);
  reclaim(replica, {});
  return !disk_.last(entry_key(log.id, replica.extent.end), entry_key(log.id, Generation{~0ULL}));
}

void Archive::erase_entries(LogId log) {
  disk_.erase(entry_key(log, Generation{0}), entry_key(log, Generation{~0ULL}));
}

std::size_t Archive::mend(const Replica& replica, std::span<const Entry> entries) {
  const LogId log = replica.log.id;
  std::size_t mended = 0;
  while (!entries.empty() && entries[0].end() <= replica.extent.end) {
    std::size_t lost = 0;
    std::vector<Entry> row;
    while (lost < entries.size() && entries[lost].end() <= replica.extent.end &&
           (row = row_holding(log, entries[lost].first)).empty()) {
      ++lost;
    }
    put_packed(log, entries.first(lost));
    if (lost > 0 && row_holding(log, entries[lost - 1].first).empty()) {
      throw DiskCorrupt("a row that was just written cannot be found");
    }
    mended += lost;
    entries = entries.subspan(lost);
    while (!row.empty() && !entries.empty() && entries[0].first < row.back().end()) {
      entries = entries.subspan(1);
    }
  }
  return mended;
}

}  // namespace lastin
