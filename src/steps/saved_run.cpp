#include "steps/saved_run.h"

#include <algorithm>

namespace lastin {

void SavedRun::read_facts() {
  const auto log = pieces.find(kFactsLog);
  if (log == pieces.end()) return;
  read_pieces(log->first, 0, log->second,
              [&](std::string_view piece) { facts.push_back(decode_facts(piece)); });
  for (std::size_t piece = 0; piece < facts.size(); ++piece) {
    for (const std::string& path : facts[piece].calls)
      calls.try_emplace(hash_name(path), Call{path, piece});
    for (const CallCounts& counts : facts[piece].counts) {
      const auto barrier = barriers.find(counts.barrier);
      std::vector<const CallCounts*>& known =
          (barrier != barriers.end() ? barrier->second : unlisted[counts.barrier]).counts;
      if (known.empty() || known.back()->end <= counts.first) known.push_back(&counts);
    }
    for (const CommunicatorMade& made : facts[piece].made) {
      const auto barrier = barriers.find(made.barrier);
      if (barrier != barriers.end() && barrier->second.made == nullptr)
        barrier->second.made = &made;
    }
  }
}

Nanos SavedRun::saved_until_ns(const std::string& barrier) const {
  if (has_closed(barrier)) return INT64_MAX;
  const SavedBarrier& saved = barriers.at(barrier);
  return saved.lacks_counted() ? saved.counted_until_ns() : latest_ns();
}

Nanos SavedRun::saved_until_ns() const {
  Nanos until_ns = latest_ns();
  for (const auto& [name, barrier] : barriers) until_ns = std::min(until_ns, saved_until_ns(name));
  return unlisted.empty() ? until_ns : 0;
}

Generation SavedRun::generation_after(const std::string& barrier, Nanos time_ns) const {
  const SavedBarrier& saved = barriers.at(barrier);
  const auto later = std::ranges::upper_bound(saved.counts, time_ns, {}, &CallCounts::to_ns);
  Generation found = saved.end;
  read(barrier, later == saved.counts.begin() ? Generation{} : later[-1]->end, saved.end,
       Detail::without_chains, {[&](const SavedRows& rows) {
         const std::size_t earlier = rows_until(rows, time_ns);
         if (earlier < rows.end - rows.begin) found = rows.first() + earlier;
         return found == saved.end;
       }});
  return found;
}

Generation SavedRun::first_dropped(const std::string& barrier, Generation from,
                                   Generation end) const {
  Generation found = end;
  const auto lose = [&](Generation first, Generation /*end*/, const std::string& /*reason*/) {
    found = first;
    return false;
  };
  read(barrier, from, end, Detail::without_chains,
       {[](const SavedRows& /*rows*/) { return true; }, lose});
  return found;
}

std::size_t rows_until(const SavedRows& rows, Nanos time_ns) {
  std::size_t count = 0;
  each_call(rows, [&](const Label& /*call*/, Nanos end_ns, auto... /*rest*/) {
    count += end_ns <= time_ns ? 1 : 0;
  });
  return count;
}

}  // namespace lastin
