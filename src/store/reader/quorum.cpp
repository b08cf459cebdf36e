#include "store/reader/quorum.h"

#include <algorithm>

namespace lastin {

void Quorum::add(const Reply& reply, const Slice* slice) {
  if (!log_.lives_on(reply.state.slot)) return;
  for (const RunFacts& run : reply.runs) {
    if (run.info.id == log_.id.run) run_.merge(run);
  }
  Copy added{reply.state, {}, reply.state.sure_of(log_) && reply.problem.empty()};
  if (slice != nullptr && slice->log == log_) added.extent = slice->extent;
  if (!reply.heartbeats.empty()) added.silent_ns = reply.heartbeats[0].age_ns;
  const auto seen = std::ranges::find(reply.elsewhere, log_.id, &Sighting::log);
  if (seen != reply.elsewhere.end()) added.elsewhere = seen->extent;
  std::erase_if(copies_, [&](const Copy& old) { return old.state.slot == added.state.slot; });

  const auto lower_ceiling = [&](Generation to) { ceiling_ = std::min(ceiling_.value_or(to), to); };
  if (added.sure && added.state.is_needed()) lower_ceiling(end_of(added));
  for (const Copy& other : copies_) {
    if (added.sure && other.sure) lower_ceiling(std::max(end_of(added), end_of(other)));
    if (!added.extent || !other.extent || !added.state.counts_with(other.state)) continue;
    const Extent& both = added.extent->end < other.extent->end ? *added.extent : *other.extent;
    const auto take = [&](const Extent& saved) {
      if (!final_ || saved.end > final_->end) final_ = saved;
    };
    if (added.state.counts_with(other.state, log_)) take(both);
    for (const std::optional<Extent>& third : {added.elsewhere, other.elsewhere}) {
      if (third) take(third->end < both.end ? *third : both);
    }
  }
  copies_.push_back(std::move(added));
  std::ranges::stable_sort(copies_, std::greater(), [&](const Copy& copy) { return end_of(copy); });
}

Generation Quorum::top() const {
  return copies_.empty() ? final_end() : std::max(final_end(), end_of(copies_[0]));
}

bool Quorum::has_lone_entries() const {
  return run_.note && top() > final_end() &&
         std::ranges::any_of(copies_, [](const Copy& copy) { return copy.state.may_be_old; });
}

std::optional<Generation> Quorum::ceiling() const {
  return ceiling_ && has_lone_entries() ? std::max(*ceiling_, top()) : ceiling_;
}

bool Quorum::in_doubt() const {
  return !(final_ && final_->closing) && !(ceiling_ && *ceiling() <= final_end());
}

Progress Quorum::progress() const {
  const Extent extent = final_.value_or(Extent{log_.info.first});
  Progress progress{log_, extent.generations_end()};
  progress.dropped = extent.dropped;
  progress.saved = progress.end - log_.info.first - extent.dropped;
  progress.closed = extent.closing.has_value();
  progress.over = progress.closed || run_.note || run_.deleted;
  // What is not seen to be saved may be so all the same.
  const bool sure = !in_doubt();
  const std::string note = run_.deleted ? "it was deleted" : run_.note.value_or("");
  // A job can still fail after its last barrier.
  if (progress.over && (extent.closing != "" || tells_of_failure(run_.note.value_or("")))) {
    const std::string closing = extent.closing.value_or("");
    if (tells_of_failure(closing) || tells_of_failure(note)) {
      progress.failure = tells_of_failure(closing) ? closing : note;
      progress.failed_afterwards = extent.closing == "";
    } else if (progress.closed || note.starts_with(kRecordingStopped)) {
      progress.incomplete = progress.closed ? closing : note;
    } else if (sure) {
      progress.incomplete = note + ", but the last records did not reach the store";
    }
  }
  std::set<std::string_view> hosts;
  for (const Copy& copy : copies_) {
    if (!copy.extent) continue;
    const Generation end = std::max(progress.end, copy.extent->generations_end());
    if (sure) progress.pending = std::max(progress.pending, end - progress.end);
    if (copy.extent->end < extent.end) continue;
    hosts.insert(copy.state.host);
    ++progress.copies;
  }
  if (!progress.over && sure)
    progress.silent_ns = std::ranges::min_element(copies_, {}, &Copy::silent_ns)->silent_ns;
  progress.hosts = static_cast<std::uint32_t>(hosts.size());
  return progress;
}

}  // namespace lastin
