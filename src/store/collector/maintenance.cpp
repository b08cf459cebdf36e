#include "store/collector/maintenance.h"

namespace lastin {
namespace {

constexpr std::int64_t kStepsAtOnceWhenBehind = 64;
// A solver fills dozens of blocks a second, and each round of summaries costs a sync.
constexpr Nanos kSolverSummaryPause = 2 * kSecond;
// About 5 MB a second, so that an application on the same machine does not feel it.
constexpr std::size_t kScrubBytesAStep = 256U << 10;
constexpr Nanos kScrubPause = 50 * kMilli;
// On a slow disk, requests wait behind a step, so it is cut short, and scrubbing takes a tenth of
// the time.
constexpr std::size_t kScrubBytesARead = 64U << 10;
constexpr Nanos kStepLimit = 10 * kMilli;
constexpr Nanos kScrubPauseFactor = 9;
constexpr Nanos kBetweenScrubs = 24 * 3600 * kSecond;

}  // namespace

Maintenance::Maintenance(ReplicaIndex& index, LocalTime now) : index_(index), scrub_due_(now) {}

LocalTime Maintenance::due() const {
  return index_.has_maintenance() ? std::min(summaries_due(), scrub_due_) : scrub_due_;
}

// One that has ended is summarised at once and without pauses, since its collectors may be about
// to stop.
bool Maintenance::is_live(LogId log) const {
  const auto run = index_.runs().find(log.run);
  return run != index_.runs().end() && !run->second.note && !index_.find(log)->extent.closing;
}

LocalTime Maintenance::summaries_due() const {
  const std::set<LogId>& logs = index_.unsummarised();
  const bool may_wait = !summariser_ && !logs.empty() &&
                        std::ranges::all_of(logs, [&](LogId log) { return is_live(log); });
  return may_wait ? summaries_after_ : LocalTime{0};
}

void Maintenance::scrub_again(const Replica& replica, Generation from, LocalTime now) {
  auto& range = to_scrub_.try_emplace(replica.log.id, from, from).first->second;
  range = {std::min(range.first, from), replica.extent.end};
  scrub_due_ = std::min(scrub_due_, now);
}

bool Maintenance::step(const Clock& clock, Damage& damage) {
  const LocalTime now = clock();
  const bool wrote = now >= scrub_due_ && scrub_some(clock, damage);
  const bool erased = index_.erase_some();
  return summarise_some(clock, damage) || erased || wrote;
}

// Logs take turns, so that a busy one does not hold back the others' summaries.
bool Maintenance::summarise_some(const Clock& clock, Damage& damage) {
  const LocalTime now = clock();
  const std::set<LogId>& logs = index_.unsummarised();
  if (logs.empty() || now < summaries_due()) return false;
  if (!summariser_ || !logs.contains(summariser_->log())) {
    const auto next = logs.upper_bound(summarised_last_);
    summarised_last_ = next != logs.end() ? *next : *logs.begin();
    summariser_.reset();
  }
  const Replica& replica = *index_.find(summarised_last_);
  const Block due = Block::holding(replica.summarised_to, 0);
  if (!summariser_ || summariser_->first() != due) {
    summariser_.emplace(replica.log.id, due, replica.extent.generations_end());
  }
  const bool hurry = !is_live(replica.log.id) || summariser_->lags(replica);
  if (hurry) summariser_->end_soon();
  std::int64_t steps = hurry ? kStepsAtOnceWhenBehind : 1;
  // One of an MPI job's batches takes as long as the burst in which it is read.
  const bool beside_ranks = !hurry && index_.is_mpi(replica.log.id.run);
  const std::int64_t work = kSummaryWorkAStep / (beside_ranks ? 4 : 1);
  while (!summariser_->step(index_.archive(), replica, work)) {
    if (--steps == 0 || clock() - now >= kStepLimit) return false;
  }
  if (const auto at = summariser_->damaged_at()) {
    damage.add(replica.log.id, *at);
    scrub_again(replica, replica.log.info.first, now);
  }
  const Block next = summariser_->next();
  // Only after the last log's turn, so that all have had theirs.
  if (summariser_->large_batches() && next.last() >= replica.extent.generations_end() &&
      logs.upper_bound(summarised_last_) == logs.end()) {
    summaries_after_ = now + kSolverSummaryPause;
  }
  index_.stage_summarised(replica.log.id, next.first());
  summariser_.reset();
  return true;
}

bool Maintenance::mend_summaries(const Replica& replica, Block block, const Entry& entry,
                                 Damage& damage) {
  const LogId log = replica.log.id;
  if (block.last() >= std::min(replica.summarised_to, replica.extent.generations_end()) ||
      Summariser::has_written(index_.archive(), log, block, entry)) {
    return false;
  }
  Summariser again(log, block, block.last() + 1);
  again.step(index_.archive(), replica, INT64_MAX);
  if (const auto at = again.damaged_at()) damage.add(log, *at);
  return true;
}

bool Maintenance::scrub_some(const Clock& clock, Damage& damage) {
  constexpr std::size_t kLeastBytesABlock = 1024;
  const LocalTime now = clock();
  if (now >= next_pass_) {
    index_.mend_catalogue();
    for (const auto& [id, replica] : index_.replicas()) {
      to_scrub_[id] = {replica.log.info.first, replica.extent.end};
    }
    next_pass_ = LocalTime::never();
  }
  bool wrote = false;
  for (std::size_t budget = kScrubBytesAStep; budget > 0 && !to_scrub_.empty();) {
    auto& [id, range] = *to_scrub_.begin();
    auto& [from, end] = range;
    const Replica* replica = index_.find(id);
    end = std::min(end, replica != nullptr ? replica->extent.end : from);
    if (from >= end) {
      to_scrub_.erase(to_scrub_.begin());
      continue;
    }
    const Block block = Block::holding(from, 0);
    const Generation block_end = end <= block.last() ? end : block.last() + 1;
    std::size_t unread = kScrubBytesARead;
    const Slice slice = index_.archive().read(*replica, from, block_end, unread);
    budget -= std::min(budget, kScrubBytesARead - unread + kLeastBytesABlock);
    // A repair covers the rest of its block.
    if (slice.damaged_at) {
      damage.add(id, *slice.damaged_at);
      from = block_end;
      continue;
    }
    // A large batch reaches over several blocks, and is read once for all of them.
    const Entry& last = slice.entries.back();
    from = last.kind == EntryKind::batch ? last.end() : std::min(block_end, last.end());
    for (Block passed = block; passed.last() < from; ++passed.index) {
      const Entry& entry = passed == block ? slice.entries.front() : last;
      wrote = mend_summaries(*replica, passed, entry, damage) || wrote;
    }
    if (is_long_gap(last)) from = last.end();
    if (clock() - now >= kStepLimit) break;
  }
  scrub_due_ = now + std::max(kScrubPause, (1 + kScrubPauseFactor) * (clock() - now));
  if (to_scrub_.empty()) scrub_due_ = next_pass_ = std::min(next_pass_, now + kBetweenScrubs);
  return wrote;
}

}  // namespace lastin
