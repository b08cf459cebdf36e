#include "agent/step_marks.h"

namespace lastin::agent {
namespace {

constexpr std::uint64_t kHighestStep = std::uint64_t{1} << 56;

}  // namespace

StepMarks StepMarkReader::read(Ranks& ranks, const RunClock& clock) {
  StepMarks marks;
  for (Rank& rank : ranks.all()) {
    const auto& ring = rank.reader().segment().step_marks;
    const std::uint64_t head = ring.head();
    if (head == 0) continue;
    std::uint64_t& position = positions_[rank.id()];
    if (head - position >= ring.kSize) position = head - ring.kSize / 2;
    for (; position != head; ++position) {
      const timeline::StepMark mark = ring.at(position);
      if (ring.lapped(position) || mark.ticks > clock.horizon_ticks()) break;
      if (mark.step > kHighestStep || Generation{mark.step} <= highest_) continue;
      RunTime& time = marks.try_emplace(Generation{mark.step}, RunTime::never()).first->second;
      // Rounded as triggers are, or the collective that follows at once could seem to precede it.
      time = std::min(time, RunTime{stored(clock.at(mark.ticks))});
    }
  }
  if (!marks.empty()) highest_ = marks.rbegin()->first;
  return marks;
}

void encode_marks(const StepMarks& marks, ByteWriter& out) {
  for (const auto& [step, time] : marks) {
    out.id(step);
    encode(time, out);
  }
}

StepMarks decode_marks(ByteReader& in) {
  StepMarks marks;
  while (!in.done()) {
    const Generation step{in.at_most(kHighestStep)};
    marks[step] = decode_run_time(in);
  }
  return marks;
}

}  // namespace lastin::agent
