#include "steps/loop_index.h"

#include <algorithm>

namespace lastin {

LoopIndex::LoopIndex(const SavedRun& run, const StepRule& rule, const Memo& memo, Rest rest)
    : run_(run), rule_(rule), calls_(run, rule), moves_(moves_of(run, rule, calls_, rest)) {
  constexpr std::uint64_t kLeastNewInMemo = 100'000;
  LoopCut cut(rule);
  const std::string known = memo.get();
  for (ByteReader in(known); !in.done();) {
    const std::pair<std::size_t, Generation> place{in.varint(), in.id<Generation>()};
    memo_.try_emplace(place, rule).first->second.restore(in);
  }
  for (std::size_t index = 0; index < moves_.stretches.size(); ++index) {
    if (add_stretch(index, cut)) continue;
    moves_.stretches.resize(index + 1);
    moves_.stretches.back().end = anchors_.back().generation;
  }
  if (new_in_memo_ < kLeastNewInMemo) return;
  ByteWriter out;
  for (const auto& [place, its_cut] : memo_) {
    out.varint(place.first);
    out.id(place.second);
    its_cut.save(out);
  }
  memo.put(out.view());
}

// False if the numbers are known only up to the last anchor.
bool LoopIndex::add_stretch(std::size_t index, LoopCut& cut) {
  const LoopStretch& stretch = moves_.stretches[index];
  anchors_.push_back({index, stretch.from, cut});
  for (const CallCounts* counts : run_.barriers.at(stretch.barrier).counts) {
    if (counts->end <= stretch.from) continue;
    if (counts->first > anchors_.back().generation &&
        !read_uncounted(index, std::min(counts->first, stretch.end), true, cut)) {
      return false;
    }
    if (counts->end > stretch.end) break;
    const std::optional<std::uint64_t> turns = calls_.turns_in(*counts);
    if (turns && cut.goes_by_count() && counts->first >= stretch.from) {
      cut.resume(cut.steps() + *turns);
      anchors_.push_back({index, counts->end, cut});
    } else if (!read_once(index, counts->end, cut)) {
      return false;
    }
  }
  return read_uncounted(index, stretch.end,
                        run_.has_closed(kFactsLog) || index + 1 < moves_.stretches.size(), cut);
}

// It leaves the same anchors with a memo as without, since estimates depend on them.
bool LoopIndex::read_once(std::size_t index, Generation end, LoopCut& cut) {
  if (const auto found = memo_.find({index, end}); found != memo_.end()) {
    cut = found->second;
  } else {
    const auto earlier = std::ssize(anchors_);
    const std::uint64_t gaps = gaps_;
    if (!read_uncounted(index, end, true, cut)) return false;
    if (gaps != gaps_) return true;
    anchors_.erase(anchors_.begin() + earlier, anchors_.end());
    memo_.try_emplace({index, end}, cut);
    new_in_memo_ += end - anchors_.back().generation;
  }
  anchors_.push_back({index, end, cut});
  return true;
}

// From the last anchor on. Unless that is `final`, a count of these generations may yet come.
bool LoopIndex::read_uncounted(std::size_t index, Generation end, bool final, LoopCut& cut) {
  const std::string& barrier = moves_.stretches[index].barrier;
  bool known = true;
  const auto saved = [&](const SavedRows& rows) {
    if (!known) return false;
    calls_.each_role(rows, [&](LoopCalls::Role role, Nanos end_ns, Generation /*at*/,
                               const Record* walked) { cut.take(role, end_ns, walked); });
    anchors_.push_back({index, rows.columns.first + rows.end, cut});
    return true;
  };
  const auto dropped = [&](Generation first, Generation stop, const std::string& /*reason*/) {
    known = final && !rule_.named;
    if (!final) return false;
    ++gaps_;
    const Generation step{raw(rule_.first) + std::max<std::uint64_t>(cut.steps(), 1) - 1};
    if (!uncounted_) uncounted_ = {barrier, first, stop, step};
    if (uncounted_->barrier == barrier && uncounted_->end == first) uncounted_->end = stop;
    cut.resume(std::max(cut.steps(), known ? estimated_steps(stop) : 0));
    anchors_.push_back({index, stop, cut});
    return true;
  };
  run_.read(barrier, anchors_.back().generation, end, Detail::without_chains, {saved, dropped});
  return known;
}

// Of those on the latest barrier that are saved, and have a known number.
std::optional<LoopIndex::Turn> LoopIndex::last_turn(std::uint64_t most_steps) const {
  std::optional<Turn> found;
  const std::size_t stretch = anchors_.back().stretch;
  for (auto to = anchors_.end() - 1; !found && to != anchors_.begin() && to[-1].stretch == stretch;
       --to) {
    LoopCut cut = to[-1].cut;
    if (cut.steps() >= std::min(most_steps, to->cut.steps())) continue;
    const auto take = [&](LoopCalls::Role role, Nanos end_ns, Generation at, const Record* walked) {
      const std::uint64_t before = cut.steps();
      cut.take(role, end_ns, walked);
      if (before < cut.steps() && before < most_steps) found = {at, cut.steps()};
    };
    const auto saved = [&](const SavedRows& rows) {
      calls_.each_role(rows, take);
      return cut.steps() < most_steps;
    };
    run_.read(moves_.stretches[stretch].barrier, to[-1].generation, to->generation,
              Detail::without_chains, {saved, [](const auto&... /*dropped*/) { return false; }});
  }
  return found;
}

// Those before that generation, at the pace of the later half of the steps so far. It is exact if
// each makes as many collectives.
std::uint64_t LoopIndex::estimated_steps(Generation end) const {
  const std::optional<Turn> last = last_turn(UINT64_MAX);
  const std::optional<Turn> earlier = last ? last_turn(last->steps / 2) : std::nullopt;
  if (!last || !earlier) return 0;
  return last->steps + static_cast<std::uint64_t>(
                           static_cast<long double>(end - last->generation - 1) *
                           static_cast<long double>(last->steps - earlier->steps) /
                           static_cast<long double>(last->generation - earlier->generation));
}

const LoopIndex::Anchor& LoopIndex::before(Generation step) const {
  return std::partition_point(anchors_.begin() + 1, anchors_.end(), [&](const Anchor& anchor) {
    return rule_.first + anchor.cut.steps() < step || (rule_.named && anchor.cut.steps() == 0);
  })[-1];
}

const LoopIndex::Anchor& LoopIndex::after(Generation step) const {
  return *std::partition_point(anchors_.begin(), anchors_.end() - 1, [&](const Anchor& anchor) {
    return rule_.first + anchor.cut.steps() <= step + 2;
  });
}

std::optional<LoopCut> LoopIndex::cut_at(std::size_t stretch, Generation generation) const {
  const Anchor& next =
      *std::partition_point(anchors_.begin(), anchors_.end() - 1, [&](const Anchor& anchor) {
        return std::pair(anchor.stretch, anchor.generation) < std::pair(stretch, generation);
      });
  LoopCut cut = next.cut;
  std::uint64_t turns = 0;
  bool known = true;
  const auto count = [&](const SavedRows& rows) {
    calls_.each_role(rows,
                     [&](LoopCalls::Role role, auto... /*rest*/) { turns += role.once ? 1 : 0; });
    return true;
  };
  run_.read(moves_.stretches[stretch].barrier, generation, next.generation, Detail::without_chains,
            {count, [&](const auto&... /*dropped*/) { return known = false; }});
  if (!known || turns > cut.steps()) return std::nullopt;
  cut.resume(cut.steps() - turns);
  return cut;
}

}  // namespace lastin
