#include "blame/cause_sum.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kMostListedCauses = 8;
// Further causes are listed down to this part of the first one's excess, or this excess.
constexpr Nanos kListedShareDivisor = 10;
constexpr Nanos kListedExcessNs = kMilli;

Nanos total_excess_ns(const CauseSum& sum) { return sum.cause.excess_ns(); }

// Unsigned, since a damaged message can hold any times.
void add_wrapping(Nanos& sum_ns, Nanos more_ns) {
  sum_ns = static_cast<Nanos>(static_cast<std::uint64_t>(sum_ns) + more_ns);
}

// Runs of one op may have waited for different files, or for none. `sum` has the times of both.
SlowFile file_of_both(const Cause& sum, Nanos first_ns, const Cause& second) {
  const double one_ns = sum.file.part_ns(first_ns);
  const double other_ns = second.file.part_ns(second.excess_ns());
  return SlowFile::of(
      one_ns < other_ns ? second.file.path : sum.file.path,
      sum.file.path == second.file.path ? one_ns + other_ns : std::max(one_ns, other_ns),
      sum.excess_ns());
}

}  // namespace

bool same_culprit(const Cause& a, const Cause& b) {
  if (a.kind != b.kind || a.scope != b.scope) return false;
  if (a.kind == CauseKind::profiler) return true;
  // A stop must not speak for lost cores, which need another remedy.
  if (a.kind == CauseKind::relay &&
      (a.state == ThreadState::stopped) != (b.state == ThreadState::stopped))
    return false;
  return (a.scope == CauseScope::all || (a.node == b.node && a.peer == b.peer)) &&
         (a.kind == CauseKind::relay || a.kind == CauseKind::message || same_op(a.op, b.op));
}

std::optional<CauseSum> add_cause(std::vector<CauseSum>& sums, CauseSum runs, std::size_t most) {
  const auto known = std::ranges::find_if(
      sums, [&](const CauseSum& one) { return same_culprit(one.cause, runs.cause); });
  if (known != sums.end()) {
    if (runs.worst_ns > known->worst_ns) std::swap(*known, runs);
    const Nanos first_ns = known->cause.excess_ns();
    add_wrapping(known->cause.duration_ns, runs.cause.duration_ns);
    add_wrapping(known->cause.typical_ns, runs.cause.typical_ns);
    if (known->cause.file.percent + runs.cause.file.percent > 0)
      known->cause.file = file_of_both(known->cause, first_ns, runs.cause);
    known->cause.runs += runs.cause.runs;
    known->taken_ns += runs.taken_ns;
    return std::nullopt;
  }
  if (sums.size() < most) {
    sums.push_back(std::move(runs));
    return std::nullopt;
  }
  CauseSum& least = *std::ranges::min_element(sums, {}, total_excess_ns);
  if (total_excess_ns(least) < total_excess_ns(runs)) std::swap(least, runs);
  return runs;
}

void count_seldom_runs_once(std::vector<CauseSum>& sums, const Cause& seldom,
                            const Record& record) {
  if (seldom.kind != CauseKind::op || seldom.typical_ns != 0) return;
  const auto is_like = [&](const Cause& cause) { return same_culprit(cause, seldom); };
  const auto known = std::ranges::find_if(sums, is_like, &CauseSum::cause);
  if (known == sums.end()) return;
  Cause& sum = known->cause;
  record.each_cause([&](const Cause& late) {
    if (!is_like(late) || late.typical_ns <= 0) return;
    const Nanos twice_ns = std::clamp<Nanos>(sum.typical_ns, 0, late.typical_ns);
    add_wrapping(sum.duration_ns, -twice_ns);
    sum.typical_ns -= twice_ns;
    sum.runs -= std::min({late.runs, seldom.runs, sum.runs - 1});
  });
}

std::size_t rank_causes(std::vector<CauseSum>& sums) {
  std::ranges::stable_sort(sums, std::greater(), total_excess_ns);
  std::size_t listed = std::min(sums.size(), kMostListedCauses);
  while (listed > 1 &&
         total_excess_ns(sums[listed - 1]) <
             std::min(total_excess_ns(sums[0]) / kListedShareDivisor, kListedExcessNs)) {
    --listed;
  }
  return listed;
}

void describe_rest(Cause& cause, Nanos usual_ns, const Record* record) {
  if (cause.kind != CauseKind::op || !cause.charged_to_node() ||
      !may_outweigh_rest(usual_ns, cause.excess_ns() + usual_ns)) {
    return;
  }
  const bool listed = record != nullptr && cause.link && !record->chains.empty() &&
                      *cause.link < record->chains.front().links.size();
  const Activity* rest =
      listed ? record->chains.front().links[*cause.link].activity.get() : nullptr;
  cause.state = rest != nullptr ? std::optional(rest->state) : std::nullopt;
  cause.stack = rest != nullptr ? rest->stack : std::vector<Label>();
  cause.file = rest != nullptr ? rest->file : SlowFile{};
  cause.sampled_ns.reset();
}

void set_causes(Record& record, std::span<const CauseSum> listed) {
  if (listed.empty()) return;
  record.cause = listed.front().cause;
  record.other_causes.clear();
  for (const CauseSum& other : listed.subspan(1)) record.other_causes.push_back(other.cause);
}

}  // namespace lastin
