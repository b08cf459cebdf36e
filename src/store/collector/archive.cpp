#include "store/collector/archive.h"

#include <fmt/format.h>

#include "store/collector/rows.h"

namespace lastin {

auto fields(codec::Is<Identity> auto& v) { return std::tie(v.format, v.slot, v.slots, v.host); }
auto fields(codec::Is<PeerMachine> auto& v) { return std::tie(v.listed_host, v.name); }
auto fields(codec::Is<Replica> auto& v) {
  return std::tie(v.log, v.extent, v.packed_to, v.loose_bytes, v.summarised_to);
}

namespace {

std::string log_key(LogId log) { return rows::key(rows::kLog, {raw(log.run), raw(log.barrier)}); }

std::string summary_key(LogId log, Block block) {
  return rows::key(rows::kSummary, {raw(log.run), raw(log.barrier), block.level, block.index});
}

std::string prefix_of(char table, std::optional<RunId> run) {
  return run ? rows::key(table, {raw(*run)}) : rows::key(table);
}

template <class Item>
Scan<Item> scan(Disk& disk, const std::string& prefix) {
  Scan<Item> found;
  for (const Row& row : disk.scan(prefix, rows::past(prefix))) {
    // A damaged index may lead to a whole row of another kind.
    std::optional<Item> item =
        row.key.starts_with(prefix) ? rows::decode<Item>(row.key, row.value) : std::nullopt;
    if (item) {
      found.items.push_back(std::move(*item));
    } else {
      found.damaged = true;
    }
  }
  return found;
}

std::optional<std::string> get(Disk& disk, const std::string& key) {
  const std::optional<std::string> value = disk.get(key);
  return value ? rows::unwrap(key, *value) : std::nullopt;
}

}  // namespace

Replica Replica::empty(const Log& log) {
  return {log, Extent{log.info.first}, log.info.first, 0, log.info.first};
}

std::optional<Identity> Archive::identity() {
  const std::optional<std::string> bytes = get(disk_, rows::key(rows::kIdentity));
  if (!bytes) return std::nullopt;
  if (const std::uint64_t format = ByteReader(*bytes).varint(); format > kFormatVersion) {
    throw BadInput(
        fmt::format("the store is in format {}, and this lastin reads up to {}; use a "
                    "newer lastin",
                    format, kFormatVersion));
  }
  return codec::decode<Identity>(*bytes);
}

void Archive::put(const Identity& identity) {
  rows::put(disk_, rows::key(rows::kIdentity), codec::encode(identity));
}

std::vector<PeerMachine> Archive::machines() {
  const std::optional<std::string> bytes = get(disk_, rows::key(rows::kMachines));
  return bytes ? codec::decode<std::vector<PeerMachine>>(*bytes) : std::vector<PeerMachine>();
}

void Archive::put(const std::vector<PeerMachine>& machines) {
  rows::put(disk_, rows::key(rows::kMachines), codec::encode(machines));
}

bool Archive::has_loss_mark() { return disk_.get(rows::key(rows::kLossMark)).has_value(); }

void Archive::set_loss_mark(bool marked) {
  const std::string key = rows::key(rows::kLossMark);
  marked ? rows::put(disk_, key, {}) : disk_.erase(key, rows::past(key));
}

Scan<RunFacts> Archive::runs(std::optional<RunId> only) {
  return scan<RunFacts>(disk_, prefix_of(rows::kRun, only));
}

std::optional<std::vector<HostInfo>> Archive::hosts(RunId run) {
  const std::optional<std::string> bytes = get(disk_, prefix_of(rows::kHosts, run));
  if (!bytes) return std::nullopt;
  return codec::decode<std::vector<HostInfo>>(*bytes);
}

bool Archive::has_damaged_hosts(RunId run) {
  const std::string key = prefix_of(rows::kHosts, run);
  const std::optional<std::string> value = disk_.get(key);
  return value && !without_checksum(key, *value);
}

void Archive::put(const RunFacts& run) {
  for (const char table : {rows::kRun, rows::kSpareRun})
    rows::put(disk_, prefix_of(table, run.info.id), codec::encode(run));
}

void Archive::put_hosts(const RunInfo& run) {
  rows::put(disk_, prefix_of(rows::kHosts, run.id), codec::encode(run.hosts),
            rows::Packing::compressed);
}

void Archive::erase_logs(RunId run) {
  for (const char table : {rows::kHosts, rows::kLog, rows::kSpareLog}) {
    const std::string prefix = prefix_of(table, run);
    disk_.erase(prefix, rows::past(prefix));
  }
}

bool Archive::erase_some(RunId run, std::size_t most_bytes) {
  constexpr std::size_t kLeastBytesARow = 1024;
  std::size_t bytes = 0;
  for (const char table : {rows::kEntries, rows::kSummary, rows::kInterim}) {
    const std::string prefix = prefix_of(table, run);
    std::string end = rows::past(prefix);
    while (bytes < most_bytes) {
      std::optional<Row> row = disk_.last(prefix, end);
      if (!row || row->key >= end || row->key < prefix) break;
      disk_.erase(row->key, end);
      bytes += std::max(row->value.size(), kLeastBytesARow);
      end = std::move(row->key);
    }
  }
  return bytes > 0;
}

Scan<Replica> Archive::replicas(std::optional<RunId> of) {
  return scan<Replica>(disk_, prefix_of(rows::kLog, of));
}

Scan<Replica> Archive::replica(LogId log) { return scan<Replica>(disk_, log_key(log)); }

void Archive::put(const Replica& replica) {
  rows::put(disk_, log_key(replica.log.id), codec::encode(replica));
}

void Archive::put_spare(const Log& log) {
  rows::put(disk_, rows::key(rows::kSpareLog, {raw(log.id.run), raw(log.id.barrier)}),
            codec::encode(log));
}

std::vector<RunFacts> Archive::spare_runs() {
  return scan<RunFacts>(disk_, rows::key(rows::kSpareRun)).items;
}

std::vector<Log> Archive::spare_logs() {
  return scan<Log>(disk_, rows::key(rows::kSpareLog)).items;
}

std::vector<LogId> Archive::orphans() {
  std::vector<LogId> found;
  const std::string table = rows::key(rows::kEntries);
  for (std::string end = rows::past(table);;) {
    std::optional<Row> row = disk_.last(table, end);
    if (!row || row->key >= end || row->key < table) return found;
    end = row->key;
    if (!without_checksum(row->key, row->value)) continue;
    const LogId log{RunId{rows::word(end, 0)}, BarrierId{rows::word(end, 1)}};
    end = rows::key(rows::kEntries, {raw(log.run), raw(log.barrier)});
    // In this order, since a deletion may come between the two.
    const bool listed = !replica(log).items.empty();
    const std::vector<RunFacts> run = runs(log.run).items;
    if (run.empty() || !(listed || run.front().deleted)) found.push_back(log);
  }
}

void Archive::erase_damaged_catalogue() {
  for (const char table : {rows::kRun, rows::kLog}) {
    const std::string prefix = rows::key(table);
    for (const Row& row : disk_.scan(prefix, rows::past(prefix))) {
      if (!without_checksum(row.key, row.value)) disk_.erase(row.key, row.key + '\0');
    }
  }
}

std::optional<std::string> Archive::summary(LogId log, Block block) {
  return get(disk_, summary_key(log, block));
}

void Archive::put(LogId log, const StoredSummary& summary) {
  rows::put(disk_, summary_key(log, summary.block), summary.bytes, rows::Packing::compressed);
}

}  // namespace lastin
