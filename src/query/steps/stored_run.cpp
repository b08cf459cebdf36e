#include "query/steps/stored_run.h"

#include "query/read/sweep.h"

namespace lastin::query {

// The facts are listed first, so that few of them tell of generations that are not.
StoredRun::StoredRun(Reader& reader, RunId run) : reader_(reader) {
  const StoreListing<Progress> listed_facts = reader.facts(run);
  const StoreListing<Progress> listed_barriers = reader.barriers(run);
  whole_ = listed_facts.is_whole() && listed_barriers.is_whole();
  std::string doubt;
  const std::vector<Progress> of_facts = listed_facts.at_least(doubt);
  const std::vector<Progress> of_barriers = listed_barriers.at_least(doubt);
  if (!of_barriers.empty()) progress_ = of_barriers.front();
  progress_.doubt = doubt;
  progress_.saved = progress_.dropped = progress_.pending = 0;
  for (const Progress& log : of_facts) {
    fact_logs_[log.log.info.name] = log.log;
    pieces[log.log.info.name] = raw(log.end);
  }
  for (const Progress& log : of_barriers) {
    barrier_logs_[log.log.info.name] = log.log;
    barriers[log.log.info.name] = {log.log.info.members, log.end};
    progress_.saved += log.saved;
    if (progress_.failure.empty()) progress_.failure = log.failure;
    if (progress_.incomplete.empty()) progress_.incomplete = log.incomplete;
    cut_short |= !log.failure.empty() && !log.failed_afterwards;
  }
  for (const std::vector<Progress>* logs : {&of_facts, &of_barriers}) {
    for (const Progress& log : *logs) {
      progress_.over = progress_.over && log.over;
      progress_.closed = progress_.closed && log.closed;
      if (log.closed) {
        closed_logs.insert(log.log.info.name);
      } else if (!open_log_) {
        open_log_ = log.log;
        progress_.silent_ns = log.silent_ns;
        awaits_recover = log.incomplete.starts_with(kJobEnded);
      }
    }
  }
  closed = progress_.closed && progress_.doubt.empty();
  lacks_end = closed && !progress_.incomplete.empty();
  cut_short = lacks_end || (closed && cut_short);
  broke_off = progress_.over && !progress_.closed && progress_.doubt.empty();
  read_facts();
  if (progress_.incomplete.empty() && std::ranges::any_of(facts, &Facts::spawned))
    progress_.incomplete = kSpawned;
}

bool StoredRun::has_stayed_silent() const {
  if (!open_log_) return false;
  const Progress now = reader_.wait_for(*open_log_, Generation{}, 0);
  return now.over && now.silent_ns;
}

bool StoredRun::holds_all_of(const StoredRun& earlier) const {
  const auto holds_barrier = [&](const auto& old) {
    return barriers.contains(old.first) && barriers.at(old.first).end >= old.second.end;
  };
  const auto holds_pieces = [&](const auto& old) {
    return pieces.contains(old.first) && pieces.at(old.first) >= old.second;
  };
  return std::ranges::all_of(earlier.barriers, holds_barrier) &&
         std::ranges::all_of(earlier.pieces, holds_pieces);
}

void StoredRun::check_whole() const {
  if (!whole_) throw Unsure(progress_.doubt);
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
