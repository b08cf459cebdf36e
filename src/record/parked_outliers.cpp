#include "record/parked_outliers.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// A sum that keeps growing is kept anew each time that it has grown by this part.
constexpr Nanos kGrowthDivisor = 50;

// Whether `later` is the same outlier, perhaps with further runs.
bool includes(const Outlier& later, const Outlier& one) {
  return later.is_like(one) && later.end.at_ns >= one.end.at_ns &&
         later.end.at_ns - later.span_ns <= one.end.at_ns - one.span_ns;
}

}  // namespace

std::optional<PathSummary> ParkedOutliers::find(Nanos parked_ns) const {
  PathSummary found;
  if (parked_ns == 0) return found;
  const bool is_recent = !recent_.empty() && parked_ns >= recent_.front().at_ns;
  const std::deque<Parked>& list = is_recent ? recent_ : thinned_;
  const auto after = std::ranges::upper_bound(list, parked_ns, {}, &Parked::at_ns);
  if (after == list.begin()) return std::nullopt;
  found.outliers_ = SharedBytes(std::prev(after)->outliers);
  return found;
}

void ParkedOutliers::park(PathSummary& summary) {
  if (!summary.has_outliers() || starts_.some_unknown) return;
  const Contents own = summary.contents();
  std::optional<PathSummary> whole = find(summary.parked_ns);
  if (!whole || own.losses != Contents().losses) return;
  for (const Outlier& outlier : own.outliers) whole->add(outlier, starts_, &evictions_);
  summary.parked_ns = std::max(summary.end.at_ns, recent_.empty() ? 1 : recent_.back().at_ns + 1);
  summary.outliers_ = {};
  recent_.push_back({summary.parked_ns, std::string(whole->outliers_.view())});
  if (++parkings_ % (capacity_ / 4 + 1) == 0) {
    std::swap(past_starts_ns_[0], past_starts_ns_[1]);
    // A barrier that has yet to trigger began with the run.
    past_starts_ns_[1] = {-1};
    past_starts_ns_[1].insert(past_starts_ns_[1].end(), starts_.begin(), starts_.end());
  }
  if (recent_.size() <= capacity_) return;
  thin_out(std::move(recent_.front()));
  recent_.pop_front();
}

void ParkedOutliers::thin_out(Parked oldest) {
  if (!thinned_.empty() && stand_for(oldest, thinned_.back())) return;
  thinned_.push_back(std::move(oldest));
  if (thinned_.size() <= capacity_) return;
  const Contents forgotten = Contents::decode(thinned_.front().outliers);
  most_forgotten_ns_ = std::max(most_forgotten_ns_, forgotten.largest_after_ns(-1));
  thinned_.pop_front();
}

// The two need not be of one path, so `kept` is left with only what both have. False if a
// generation that is still open would then lack its cause on either.
bool ParkedOutliers::stand_for(const Parked& later, Parked& kept) const {
  const Contents theirs = Contents::decode(later.outliers);
  const Contents before = Contents::decode(kept.outliers);
  Contents common = before;
  const std::size_t dropped = std::erase_if(common.outliers, [&](const Outlier& one) {
    return std::ranges::none_of(theirs.outliers,
                                [&](const Outlier& other) { return includes(other, one); });
  });
  for (const Nanos start_ns : past_starts_ns_[0]) {
    if (start_ns >= later.at_ns) break;
    const Nanos common_ns = common.largest_after_ns(start_ns);
    const std::optional<Loss> loss = common.loss_after(start_ns);
    if (before.largest_after_ns(start_ns) > common_ns ||
        theirs.largest_after_ns(start_ns) > common_ns + common_ns / kGrowthDivisor ||
        before.loss_after(start_ns) != loss || theirs.loss_after(start_ns) != loss) {
      return false;
    }
  }
  if (dropped > 0) kept.outliers = common.fit({}, nullptr).view();
  return true;
}

void ParkedOutliers::unpark(PathSummary& summary, Nanos since_ns) const {
  const Nanos parked_ns = std::exchange(summary.parked_ns, 0);
  std::optional<PathSummary> earlier = find(parked_ns);
  Contents all;
  if (earlier) {
    earlier->recall(evictions_, since_ns);
    all = earlier->contents();
  } else {
    all.admit({most_forgotten_ns_, parked_ns, 1});
  }
  // Not by add(), which would forget a loss that is no larger than a later outlier.
  const Contents own = summary.contents();
  const GenerationStarts starts{since_ns};
  for (const Outlier& outlier : own.outliers) {
    all.outliers.push_back(outlier);
    if (all.outliers.size() > PathSummary::kMaxOutliers) all.shrink(starts, nullptr);
  }
  if (const std::optional<Loss> loss = own.loss_after(since_ns)) all.admit(*loss);
  summary.outliers_ = all.fit(starts, nullptr);
}

}  // namespace lastin
