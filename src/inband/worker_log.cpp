#include "inband/worker_log.h"

#include <algorithm>
#include <utility>

namespace lastin {

void WorkerLog::begin(std::size_t worker, KindId kind, const std::optional<Baseline>& baseline,
                      LocalTime now) {
  if (worker >= workers_.size()) workers_.resize(worker + 1);
  Worker& mine = workers_[worker];
  mine.running =
      baseline ? Run{kind, now + baseline->median_ns, now + baseline->limit_ns()} : Run{kind};
  mine.began = now;
  mine.turn = begins_.count();
  begins_.add(now);
}

std::vector<std::pair<KindId, LocalTime>> WorkerLog::running() const {
  std::vector<std::pair<KindId, LocalTime>> runs;
  for (const Worker& worker : workers_) {
    if (worker.running.kind != KindId{}) runs.emplace_back(worker.running.kind, worker.began);
  }
  return runs;
}

// How many ops had begun by then, which must be within the ring.
std::uint64_t WorkerLog::turns_until(LocalTime time) const {
  std::uint64_t low = begins_.first();
  for (std::uint64_t high = begins_.count(); low < high;) {
    const std::uint64_t middle = (low + high) / 2;
    if (begins_[middle] <= time) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

// Had the run ended when due, its worker would have taken its share of the ops that began since. So
// the queued op would have begun when the op did that was that many places ahead of it.
Nanos WorkerLog::cost_ns(const Run& run, const Worker& queued, LocalTime ready) const {
  const LocalTime from = std::max(run.due, ready);
  const LocalTime until = std::min(run.ended, queued.began);
  if (until <= from) return 0;
  const std::uint64_t count = workers_.size();
  if (begins_.first() > 0 && begins_[begins_.first()] > from) {
    return (until - from) / static_cast<Nanos>(count);
  }
  const std::uint64_t first = turns_until(from);
  const std::uint64_t beside = std::min(turns_until(until), queued.turn + 1) - first;
  const std::uint64_t places = places_lost(queued.turn + 1 - first, beside, count);
  const LocalTime instead = queued.turn < first + places ? from : begins_[queued.turn - places];
  return std::min(queued.began - instead, until - from);
}

[[gnu::hot]] std::optional<Hog> WorkerLog::end(std::size_t worker, LocalTime ready,
                                               LocalTime ended) {
  if (worker >= workers_.size()) return std::nullopt;
  Worker& mine = workers_[worker];
  Run run = std::exchange(mine.running, {});
  run.ended = ended;

  std::optional<Hog> hog;
  const auto consider = [&](Run& other) {
    if (std::min(other.ended, ended) <= other.overdue) return;
    const Nanos cost = cost_ns(other, mine, ready);
    if (cost <= (hog ? hog->cost_ns : kLeastCostNs)) return;
    const bool charged = &other == &mine.overran && other.hogged <= ready;
    hog = {other.kind, cost, mine.began - ready, charged ? other.ended - other.due : 0};
    other.hogged = std::min(other.hogged, ended);
  };
  if (mine.began > ready + kLeastCostNs) {
    for (Worker& other : workers_) {
      consider(other.running);
      consider(other.overran);
    }
  }
  // The earlier run still counts while ops that queued behind it are left.
  const Run& old = mine.overran;
  if (ended > run.overdue && (old.ended == LocalTime::never() || old.ended < ready ||
                              ended - run.due > old.ended - old.due)) {
    mine.overran = run;
  }
  return hog;
}

}  // namespace lastin
