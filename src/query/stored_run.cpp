#include "query/stored_run.h"

#include "query/sweep.h"

namespace lastin::query {

// The facts are listed first, so that few of them tell of generations that are not.
StoredRun::StoredRun(Reader& reader, RunId run) : reader_(reader) {
  const Listing<Progress> of_facts = reader.facts(run);
  const Listing<Progress> of_barriers = reader.barriers(run);
  if (!of_barriers.items.empty()) progress_ = of_barriers.items.front();
  progress_.saved = progress_.dropped = progress_.pending = 0;
  for (const Progress& log : of_facts.items) {
    fact_logs_[log.log.info.name] = log.log;
    pieces[log.log.info.name] = raw(log.end);
  }
  for (const Progress& log : of_barriers.items) {
    barrier_logs_[log.log.info.name] = log.log;
    barriers[log.log.info.name] = {log.log.info.members, log.end};
    progress_.saved += log.saved;
    if (progress_.failure.empty()) progress_.failure = log.failure;
    if (progress_.incomplete.empty()) progress_.incomplete = log.incomplete;
  }
  for (const Listing<Progress>* logs : {&of_facts, &of_barriers}) {
    if (progress_.doubt.empty()) progress_.doubt = logs->doubt;
    for (const Progress& log : logs->items) {
      if (progress_.doubt.empty()) progress_.doubt = log.doubt;
      progress_.over = progress_.over && log.over;
      progress_.closed = progress_.closed && log.closed;
    }
  }
  over = progress_.over && progress_.doubt.empty();
  closed = over && progress_.closed;
  read_facts();
  if (progress_.incomplete.empty() && std::ranges::any_of(facts, &Facts::spawned))
    progress_.incomplete = kSpawned;
}

void StoredRun::read(const std::string& barrier, Generation from, Generation end, Detail detail,
                     const Visitor& visit) const {
  // Most visitors stop early, so more is fetched only as they go on.
  constexpr std::uint64_t kFirstFetched = 1'024;
  bool more = true;
  for (std::uint64_t count = kFirstFetched; more && from < end; count += count) {
    reader_.read(barrier_logs_.at(barrier), from, from + std::min(count, end - from),
                 [&](const Entry& entry) {
                   if (!more) return;
                   const Span part = Span{from, end}.within({entry.first, entry.end()});
                   from = entry.end();
                   if (entry.kind == EntryKind::batch) {
                     more = visit.saved({decode_entry(entry, detail), part.from - entry.first,
                                         part.end - entry.first});
                   } else if (visit.dropped) {
                     more = visit.dropped(part.from, part.end, entry.bytes);
                   }
                 });
  }
}

void StoredRun::read_pieces(const std::string& log, std::uint64_t from, std::uint64_t end,
                            const TakePiece& take) const {
  reader_.read(fact_logs_.at(log), Generation{from}, Generation{end}, [&](const Entry& entry) {
    if (entry.kind == EntryKind::totals) take(entry.bytes);
  });
}

}  // namespace lastin::query
