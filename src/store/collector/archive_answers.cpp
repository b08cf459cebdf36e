// Queries, answered from a disk alone: by a running collector, or by a reader that has the folder.
#include <algorithm>
#include <set>

#include "store/collector/archive.h"
#include "store/log/interim_entries.h"

namespace lastin {
namespace {

template <class Item>
std::vector<Item> take(Scan<Item> scan, Reply& reply) {
  if (scan.damaged) reply.problem = "its catalogue is damaged";
  return std::move(scan.items);
}

void answer_read(Archive& archive, const Read& read, const Overdue& overdue, Reply& reply) {
  std::size_t budget_bytes = kCarryBytes;
  std::set<RunId> runs;
  for (const ReadRange& want : read.ranges) {
    for (const Replica& replica : take(archive.replica(want.log), reply)) {
      reply.slices.push_back(archive.read(replica, want.from, want.end, budget_bytes, overdue));
      if (is_interim(replica.log, want)) reply.slices.back().entries = archive.interim(want);
    }
    if (!runs.insert(want.log.run).second) continue;
    for (RunFacts& run : take(archive.runs(want.log.run), reply)) {
      reply.runs.push_back(std::move(run));
    }
  }
}

void answer_list(Archive& archive, const List& list, Reply& reply) {
  reply.runs = take(archive.runs(list.run), reply);
  if (list.orphans) reply.orphans = archive.orphans();
  if (!list.run) return;
  for (RunFacts& run : reply.runs) {
    run.info.hosts = archive.hosts(run.info.id).value_or(std::vector<HostInfo>());
    if (run.info.hosts.empty() && archive.has_damaged_hosts(run.info.id))
      reply.problem = kDamagedHosts;
  }
  for (Replica& replica : take(archive.replicas(list.run), reply)) {
    reply.slices.push_back({std::move(replica.log), std::move(replica.extent)});
  }
}

void answer_summaries(Archive& archive, const Summaries& wanted, const Overdue& overdue,
                      Reply& reply) {
  const std::uint64_t count = std::min(wanted.count, kMaxSummariesAsked);
  for (std::size_t bytes = 0; reply.cursor < count && bytes < kCarryBytes; ++reply.cursor) {
    const Block block{wanted.first.level, wanted.first.index + reply.cursor};
    if (std::optional<std::string> summary = archive.summary(wanted.log, block)) {
      bytes += summary->size();
      reply.summaries.push_back({block, std::move(*summary)});
      if (overdue && overdue()) bytes = kCarryBytes;
    }
  }
}

}  // namespace

Reply answer(Archive archive, const Request& query, const Overdue& overdue) {
  Reply reply;
  try {
    if (const auto* read = std::get_if<Read>(&query)) answer_read(archive, *read, overdue, reply);
    if (const auto* list = std::get_if<List>(&query)) answer_list(archive, *list, reply);
    if (const auto* some = std::get_if<Summaries>(&query))
      answer_summaries(archive, *some, overdue, reply);
  } catch (const DiskFailure& failure) {
    reply.problem = failure.what();
  } catch (const Malformed& failure) {
    reply.problem = failure.what();
  }
  return reply;
}

}  // namespace lastin
