#include "inband/occasional_ops.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "blame/cause.h"

namespace lastin {
namespace {

constexpr std::size_t kMostParts = 64;

// On the paths' common time.
Nanos end_of(const RingEntry& run) { return run.summary.end.at_ns; }
Nanos middle_of(const RingEntry& run) { return end_of(run) - run.duration_ns / 2; }
Nanos begin_of(const RingEntry& run) { return end_of(run) - run.duration_ns; }

}  // namespace

bool is_occasional(Ring& ring, const RingEntry& run, const Kind& queued, Nanos least_pause_ns) {
  if (run.duration_ns < kLeastJudgedNs) return false;
  std::size_t arrivals = 0;
  std::size_t runs = 0;
  std::size_t parts = 1;
  for (std::uint64_t id = raw(run.id) - 1;; --id) {
    const RingEntry* entry = ring.find(OpId{id});
    const bool many_steps = std::min(arrivals, runs) >= kOccasionalSteps;
    if (entry == nullptr) return many_steps;
    if (many_steps && (least_pause_ns == 0 || begin_of(run) - end_of(*entry) >= least_pause_ns))
      return true;
    // With no arrival between them, runs are parts of one occasion.
    if (entry->kind == run.kind && (arrivals + entry->arrived > 0 || ++parts > kMostParts))
      return false;
    if (middle_of(*entry) > begin_of(run) && begin_of(*entry) < end_of(run)) continue;
    arrivals += entry->arrived;
    runs += entry->kind == &queued ? 1 : 0;
  }
  return true;
}

void OccasionalHogs::list_hogs(const Kind& queued, const Walk& walk) {
  Ring& ring = tracer_.ring();
  hogs_.clear();
  begins_ns_.clear();
  searched_from_ns_ = std::numeric_limits<Nanos>::max();
  const auto consider = [&](const RingEntry& run) {
    if (!run.kind->judged || run.kind->label.name() == kOwnThreadOp) return;
    // An overdue run is found as it costs time.
    const std::optional<Baseline>& baseline = run.kind->durations.baseline();
    const bool overdue = baseline && baseline->unusual(run.duration_ns / 2);
    if (!overdue && is_occasional(ring, run, queued, walk.recent_steps_ns))
      return hogs_.push_back(run);
    begins_ns_.push_back(begin_of(run));
  };
  std::ranges::for_each(tracer_.unended_runs(post_.now()), consider);
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* run = ring.find(OpId{id}); --id) {
    if (end_of(*run) <= walk.since_ns) break;
    consider(*run);
  }
  if (!hogs_.empty()) std::ranges::sort(begins_ns_);
}

// The ordinary ops that had its worker without a break, the latest first.
std::vector<const RingEntry*> OccasionalHogs::holders_before(const RingEntry& queued,
                                                             Nanos from_ns) const {
  std::vector<const RingEntry*> holders;
  for (const RingEntry* run = &queued; run->release.by == DelayedBy::worker;) {
    run = tracer_.ring().find(run->release.from.op);
    if (run == nullptr || run->unusual || middle_of(*run) < from_ns ||
        std::ranges::count(hogs_, run->id, &RingEntry::id) > 0) {
      break;
    }
    const WaitStalls* stalls = run->release.stalls.get();
    if (stalls == nullptr || !stalls->hog) holders.push_back(run);
    if (stalls != nullptr) break;
  }
  return holders;
}

// By the rule of WorkerLog, for a hog that kept its worker between those times.
Nanos OccasionalHogs::begin_without_hog_ns(const RingEntry& queued, Nanos from_ns,
                                           Nanos to_ns) const {
  const auto after = [&](Nanos at_ns) { return std::ranges::upper_bound(begins_ns_, at_ns); };
  const auto first = after(from_ns);
  const auto end = after(begin_of(queued));
  const std::ptrdiff_t beside = std::min(after(to_ns), end) - first;
  if (beside <= 0) return begin_of(queued);
  const auto places =
      static_cast<std::ptrdiff_t>(WorkerLog::places_lost(end - first, beside, tracer_.workers()));
  return end - first <= places ? from_ns : *(end - 1 - places);
}

std::optional<RingEntry> OccasionalHogs::link_after(const RingEntry& queued, const Walk& walk) {
  if (walk.unexplained_ns == 0 || tracer_.workers() < 2) return std::nullopt;
  if (std::exchange(walk_, walk.id) != walk.id) list_hogs(*queued.kind, walk);
  if (hogs_.empty() || begin_of(queued) > searched_from_ns_) return std::nullopt;
  const std::vector<const RingEntry*> holders = holders_before(queued, walk.since_ns);
  if (holders.empty()) return std::nullopt;
  searched_from_ns_ = begin_of(*holders.back());
  const auto from_ns = [&](const RingEntry& hog) {
    return std::max(begin_of(hog), searched_from_ns_);
  };
  const auto overlap_ns = [&](const RingEntry& hog) {
    return std::min(end_of(hog), begin_of(queued)) - from_ns(hog);
  };
  const RingEntry& hog = *std::ranges::max_element(hogs_, {}, overlap_ns);
  const Nanos instead_ns = begin_without_hog_ns(queued, from_ns(hog), end_of(hog));
  const Nanos soonest_ns = begin_of(queued) - std::min(overlap_ns(hog), walk.unexplained_ns);
  // A step loses whole ops, so a part of one mostly costs all of it.
  const auto kept = std::ranges::find_if(holders, [&](const RingEntry* run) {
    return end_of(*run) - run->duration_ns / 4 < instead_ns || middle_of(*run) < soonest_ns;
  });
  if (kept == holders.begin()) return std::nullopt;

  RingEntry link = **std::prev(kept);
  link.id = queued.id;
  link.kind = hog.kind;
  link.duration_ns = end_of(*holders.front()) - begin_of(link);
  link.typical_ns = 0;
  link.summary.end.at_ns = end_of(*holders.front());
  return link;
}

}  // namespace lastin
