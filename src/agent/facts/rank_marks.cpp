#include "agent/facts/rank_marks.h"

#include <algorithm>
#include <utility>

#include "agent/facts/finalized.h"

namespace lastin::agent {
namespace {

// A barrier's root tells its name within a few turns, unless that agent is away.
constexpr Nanos kLongestUnnamedNs = kSecond;
// Other ranks' first steps wait so long for one that has begun its own.
constexpr Nanos kLongestFirstStepsNs = 10 * kSecond;

// No mark ends the last step, so it lasts while the thread runs ops that it has run before. If a
// step's work comes after its calls, that ends at the first call after the loop.
RunTime end_of_last_step(Rank& rank, RunTime marked) {
  RunTime end = marked;
  std::optional<bool> works_last;
  for (RunTime at = marked; !rank.lanes().empty();) {
    const std::optional<LaneHistory::Work> work = rank.lanes().front().work_at(at);
    if (!work || !work->after || work->after->time < at) break;
    if (!works_last) works_last = marked - work->before.time > work->after->time - marked;
    const bool again = rank.reader().segment().ops[work->op].runs.load() > 1;
    if (again || *works_last) end = std::max(end, work->after->time - 1);
    if (!again) break;
    at = work->after->time + kMicro;
  }
  return end;
}

// Otherwise the thread has begun another step, or one that makes the same call several times.
bool is_still_in_step(Rank& rank, RunTime marked, RunTime now) {
  if (rank.lanes().empty()) return false;
  const LaneHistory& lane = rank.lanes().front();
  const std::optional<LaneHistory::Work> first = lane.work_at(marked);
  if (!first || !first->after) return first.has_value();
  std::uint64_t runs = 0;
  const auto is_first = [&](timeline::OpIndex op) { return op == first->op; };
  const auto count = [&](const LaneHistory::Run& /*run*/) { return ++runs < 2; };
  return lane.each_work(marked, now, UINT64_MAX, is_first, count) && runs < 2;
}

// When the thread entered its last call from an op that earlier steps had. Nothing unless just such
// ops lie between the mark and that call.
std::optional<RunTime> last_call_of_loop(Rank& rank, RunTime marked, RunTime now) {
  std::vector<LaneHistory::Run> runs;  // The latest first.
  std::map<timeline::OpIndex, std::uint64_t> counts;
  const auto any_op = [](timeline::OpIndex /*op*/) { return true; };
  const auto take = [&](const LaneHistory::Run& run) {
    return runs.push_back(run), ++counts[run.op], true;
  };
  if (rank.lanes().empty() ||
      !rank.lanes().front().each_work(marked, now, UINT64_MAX, any_op, take))
    return std::nullopt;
  const auto ran_before = [&](const LaneHistory::Run& run) {
    return rank.reader().segment().ops[run.op].runs.load() > counts.at(run.op);
  };
  const auto last = std::ranges::find_if(runs, ran_before);
  if (last == runs.end() || !std::all_of(last, runs.end(), ran_before)) return std::nullopt;
  return last->to;
}

}  // namespace

void RankMarks::OwnStep::add(const Use& more) {
  const auto known = std::ranges::find(uses, more.communicator, &Use::communicator);
  if (known != uses.end()) {
    known->last = more.last;
    known->entries += more.entries;
    return;
  }
  // A step that makes thousands of communicators is covered by none of them.
  constexpr std::size_t kMostUses = 64;
  if (uses.size() < kMostUses) uses.push_back(more);
}

void RankMarks::OwnStep::save(ByteWriter& out) const {
  out.fixed(mark);
  out.varint(position);
  out.varint(uses.size());
  for (const Use& use : uses) {
    out.fixed(use.communicator);
    use.group->members.encode(out);
    out.fixed(use.first);
    out.fixed(use.last);
    out.varint(use.entries);
  }
}

RankMarks::OwnStep RankMarks::OwnStep::restore(ByteReader& in, Placement& placement) {
  OwnStep step{in.fixed<timeline::StepMark>(), in.varint()};
  for (std::size_t left = in.count(); left > 0; --left) {
    step.uses.push_back({in.fixed<std::uint64_t>(), &placement.group(NodeSet::decode(in)),
                         in.fixed<Entered>(), in.fixed<Entered>(), in.varint()});
  }
  return step;
}

const RankMarks::Use* RankMarks::OwnStep::find(std::uint64_t communicator) const {
  const auto found = std::ranges::find(uses, communicator, &Use::communicator);
  return found != uses.end() ? &*found : nullptr;
}

// The marks that turn out not to count become part of the step before them.
void RankMarks::Marker::apply(const MarkOrder::Verdict& verdict) {
  if (!verdict.stray && !verdict.upheld) return;
  const auto leap = std::find_if(steps.rbegin(), steps.rend(), [&](const OwnStep& step) {
    return step.mark.step == (verdict.stray ? verdict.stray : verdict.upheld);
  });
  if (leap == steps.rend()) return;
  const auto first = leap.base() - (verdict.stray ? 1 : 0);
  const auto end = verdict.stray ? leap.base() : steps.end();
  for (auto step = first; first != steps.begin() && step != end; ++step) {
    for (const Use& use : step->uses) first[-1].add(use);
  }
  steps.erase(first, end);
}

const RankMarks::Use* RankMarks::Marker::cover(bool if_entered_next) const {
  const Use* widest = nullptr;
  for (const Use& use : steps.front().uses) {
    if (before && before->find(use.communicator) == nullptr) continue;
    if (!if_entered_next && steps[1].find(use.communicator) == nullptr) continue;
    if (widest == nullptr || use.group->members.size() > widest->group->members.size())
      widest = &use;
  }
  return widest;
}

bool RankMarks::Marker::needs_halos(const Use* cover) const {
  return cover == nullptr ||
         (part != nullptr && cover->group->members.size() <= part->members.size());
}

void RankMarks::read() {
  if (!first_read_) first_read_ = clock_.horizon();
  for (Rank& rank : ranks_.all()) {
    const auto& ring = rank.reader().segment().step_marks;
    const std::uint64_t head = ring.head();
    if (head == 0) continue;
    any_ = true;
    Marker& marker = markers_[rank.id()];
    if (head - marker.position >= ring.kSize) {
      marker.position = head - ring.kSize / 2;
      marker.before.reset();
      marker.steps.clear();
      marker.after_gap = true;
    }
    for (; marker.position != head; ++marker.position) {
      const timeline::StepMark mark = ring.at(marker.position);
      if (ring.lapped(marker.position) || mark.ticks > clock_.horizon_ticks()) break;
      if (mark.step > kHighestStep) continue;
      const MarkOrder::Verdict verdict = marker.order.add(mark.step);
      marker.apply(verdict);
      if (verdict.counts) marker.steps.push_back({mark, marker.position});
    }
  }
}

// A host's ranks, or a row of a grid that has columns too, take their steps with all others.
void RankMarks::on_created(const Rank& rank, const Group& members, const OpKind& made_by) {
  const std::size_t size = members.members.size();
  if (size == placement_.ranks()) return;
  if (made_by.to != nullptr && made_by.to->call == "MPI_Comm_split_type") return;
  const Group*& part = markers_[rank.id()].part;
  if (part == nullptr) {
    part = &members;
  } else if (size > 2 && size * part->members.size() == placement_.ranks() &&
             members.members.without(part->members).size() == size - 1) {
    part = &placement_.world();
  }
}

void RankMarks::on_arrivals(const Rank& rank, const Communicator& part, const Communicator& whole,
                            std::uint64_t first, std::span<const std::uint64_t> ticks) {
  if (!any_) return;
  std::deque<OwnStep>& steps = markers_[rank.id()].steps;
  for (auto from = ticks.begin(); from != ticks.end();) {
    const auto next = std::ranges::upper_bound(steps, *from, {},
                                               [](const OwnStep& step) { return step.mark.ticks; });
    const auto end = next == steps.end()
                         ? ticks.end()
                         : std::lower_bound(from + 1, ticks.end(), next->mark.ticks);
    const auto entered = [&](auto at) {
      return Entered{part.id, first + static_cast<std::uint64_t>(at - ticks.begin()), *at};
    };
    if (next != steps.begin()) {
      next[-1].add({whole.id, whole.reduction.group(), entered(from), entered(end - 1),
                    static_cast<std::uint64_t>(end - from)});
    }
    from = end;
  }
}

// Of the first of its steps, if that is complete.
std::optional<MarkReport> RankMarks::report(Rank& rank, Marker& marker,
                                            const FindCommunicator& find, bool ended) {
  const OwnStep& own = marker.steps.front();
  const OwnStep* const next = marker.steps.size() > 1 ? &marker.steps[1] : nullptr;
  const RunTime began = std::max(clock_.at(own.mark.ticks), RunTime{});
  const Use* use = marker.cover(true);
  const auto is_all_read = [&](std::size_t step) {
    return step + 1 < marker.steps.size() && marker.steps[step + 1].position < rank.settled_marks();
  };
  if (!ended && !is_all_read(1)) {
    if (!is_all_read(0) || (marker.among == nullptr && marker.needs_halos(use)))
      return std::nullopt;
    // A walk from the mark needs the end of the op that it lies in.
    if (use != nullptr ? next->find(use->communicator) == nullptr
                       : rank.lanes().empty() ||
                             !rank.lanes().front().wrote_since(clock_.at(next->mark.ticks))) {
      return std::nullopt;
    }
  }
  const bool was_covered = use != nullptr;
  if (next != nullptr) use = marker.cover(false);
  const RunTime end = std::max(began, next != nullptr  ? clock_.at(next->mark.ticks)
                                      : use != nullptr ? clock_.at(use->last.ticks)
                                                       : end_of_last_step(rank, began));
  MarkReport report{.step = {.number = Generation{own.mark.step},
                             .start_ns = stored(began),
                             .end_ns = stored(end),
                             .ranks = 1}};
  report.row.last = {{stored(end)},
                     clock_.error_ns(next != nullptr ? next->mark.ticks : own.mark.ticks),
                     rank.id()};
  report.ranks.add(rank.id());
  if (next != nullptr) report.next = Generation{next->mark.step};
  if (ended && !has_finalized(rank)) {
    report.next_unentered = was_covered && use == nullptr && marker.steps.size() == 2;
    // It may mark only every so many steps.
    const std::uint64_t stride = marker.before ? own.mark.step - marker.before->mark.step : 1;
    if (next == nullptr)
      report.death = {
          std::min(Generation{own.mark.step + stride}, MarkReport::kNoNext),
          is_still_in_step(rank, began, clock_.horizon()) ? stored(began) : stored(end)};
  }
  if (const Communicator* whole = use != nullptr ? find(use->communicator) : nullptr) {
    const Nanos waited_ns = clock_.horizon() - std::max(end, first_read_.value());
    if (!whole->barrier_name && waited_ns < kLongestUnnamedNs) {
      awaits_name_ = true;
      return std::nullopt;
    }
    const auto number_of = [&](const Entered& entered) {
      const Communicator* const part = find(entered.part);
      return part != nullptr ? part->number_of(entered.generation) : std::nullopt;
    };
    const std::optional<std::uint64_t> first = number_of(use->first);
    const std::optional<std::uint64_t> last = number_of(use->last);
    MarkedStep& step = report.step;
    if (whole->barrier_name && first && last) {
      step.barrier = *whole->barrier_name;
      step.first = Generation{whole->base + std::min(*first, *last)};
      step.last = Generation{whole->base + std::max(*first, *last)};
    }
    report.communicator = whole->id;
    if (next != nullptr) {
      step.ahead_ns = clock_.length_ns(next->find(whole->id)->first.ticks - next->mark.ticks);
    } else {
      step.end = MarkedStep::End::unmarked;
      step.loop_end_ns =
          stored(last_call_of_loop(rank, began, clock_.horizon()).value_or(RunTime{}));
    }
  }
  if (own.lost) report.step.end = MarkedStep::End::lost;
  if (marker.among == nullptr) introduce(rank, marker, use, report);
  report.after_gap = std::exchange(marker.after_gap, false);
  return report;
}

// From a rank's first step, works out with whom it may count.
void RankMarks::introduce(Rank& rank, Marker& marker, const Use* cover, MarkReport& first) const {
  using timeline::mixed;
  marker.among = marker.part != nullptr ? marker.part : &placement_.world();
  if (marker.needs_halos(cover)) {
    first.halos = halos_of(rank, marker, cover);
    first.meets_others = rank.meetings().still_meets_outside(*marker.among);
  } else if (cover->group->members.size() > marker.among->members.size()) {
    marker.among = cover->group;
    marker.numbering = mixed(mixed(cover->entries, raw(first.step.number)), raw(first.next)) | 1;
  }
}

std::vector<std::uint64_t> RankMarks::halos_of(Rank& rank, const Marker& marker,
                                               const Use* cover) const {
  using timeline::mixed;
  constexpr std::size_t kMostHalos = 8;
  if (marker.steps.size() < 3 || rank.lanes().empty()) return {};
  std::map<std::uint32_t, std::array<std::uint64_t, 2>> posts;  // By peer, in each of two steps.
  for (const std::size_t step : {0, 1}) {
    const auto count = [&](const timeline::Post& post) {
      if (post.action == timeline::Action::send || post.action == timeline::Action::receive)
        ++posts[timeline::peer_of(post.key)][step];
      return false;
    };
    const RunTime end = clock_.at(marker.steps[step + 1].mark.ticks);
    rank.lanes().front().find_posts(clock_.at(marker.steps[step].mark.ticks), end, end, count);
  }
  // The rows of one grid make the same collective, and two models that exchange fields do not.
  std::uint64_t code = rank.program().build;
  if (cover != nullptr) {
    const auto work = rank.lanes().front().work_at(clock_.at(cover->first.ticks) - 1);
    if (!work || !work->after) return {};
    code = mixed(code, rank.op(work->op).kind->site);
  }
  std::vector<std::uint64_t> halos;
  const auto add = [&](std::uint64_t lower, std::uint64_t higher,
                       std::array<std::uint64_t, 2> counts) {
    if (counts[0] == 0 || counts[1] == 0 || halos.size() == kMostHalos) return;
    std::uint64_t& halo = halos.emplace_back(code);
    for (const std::uint64_t part : {lower, higher, counts[0], counts[1], marker.steps[0].mark.step,
                                     marker.steps[1].mark.step}) {
      halo = mixed(halo, part);
    }
  };
  for (const auto& [peer, counts] : posts) {
    if (marker.part == nullptr || !marker.part->members.contains(NodeId{peer}))
      add(std::min(peer, raw(rank.id())), std::max(peer, raw(rank.id())), counts);
  }
  // The collectives of a grid's columns join its rows as messages do.
  for (const Use& use : marker.steps[0].uses) {
    const NodeSet& members = use.group->members;
    const Use* const again = marker.steps[1].find(use.communicator);
    if (again != nullptr && marker.part != nullptr &&
        !members.without(marker.part->members).empty())
      add(members.ranges().front().first, members.ranges().back().last,
          {use.entries, again->entries});
  }
  return halos;
}

// Only a step that is walked from its mark needs the op, which takes cache misses to find.
void RankMarks::add_op(MarkReport& report) {
  Row& row = report.row;
  Rank& rank = ranks_.find(row.last.rank);
  std::optional<LaneHistory::Work> work;
  if (report.step.barrier.name().empty() && !rank.lanes().empty())
    work = rank.lanes().front().work_at(row.last.time);
  row.op = rank.op(work ? work->op : timeline::kOtherOps).kind;
  if (!work) return;
  row.op_ns = std::clamp<Nanos>(row.last.time - work->before.time, 0,
                                std::max<Nanos>(report.step.end_ns - report.step.start_ns, 0));
}

HostMarks RankMarks::take(const FindCommunicator& find, bool ended) {
  RunTime until = ended ? RunTime{-kNobody.ns} : clock_.horizon();
  if (!any_) return {.until = until};
  MarkReports reports;
  awaits_name_ = false;
  for (Rank& rank : ranks_.all()) {
    Marker& marker = markers_[rank.id()];
    if (ended) marker.apply(marker.order.settle());
    // No later step will tell of those whose marks were passed over.
    if (ended && marker.after_gap && marker.steps.empty()) {
      const timeline::StepMark last = rank.reader().segment().step_marks.at(marker.position - 1);
      if (last.step <= kHighestStep) marker.steps.push_back({last, marker.position - 1, {}, true});
    }
    std::map<Generation, MarkReport>* own = nullptr;
    for (; !marker.order.on_trial() && !marker.steps.empty(); marker.steps.pop_front()) {
      std::optional<MarkReport> made = report(rank, marker, find, ended);
      if (!made) break;
      if (own == nullptr)
        own = &reports[{rank.program().build, marker.among->members, marker.numbering}];
      add_report(*own, std::move(*made));
      marker.before = std::move(marker.steps.front());
    }
    // Until its first report nobody awaits it, though it may be the one that is late.
    if (marker.among != nullptr || marker.steps.empty()) continue;
    if (clock_.horizon() - clock_.at(marker.steps.back().mark.ticks) < kLongestFirstStepsNs)
      until = std::min(until, std::max(clock_.at(marker.steps.front().mark.ticks), RunTime{}));
  }
  for (auto& [key, steps] : reports) {
    for (auto& [number, made] : steps) add_op(made);
  }
  return {std::move(reports), awaits_name_ ? RunTime{} : until};
}

void RankMarks::save(ByteWriter& out) {
  for (const Rank& rank : ranks_.all()) {
    const Marker& marker = markers_[rank.id()];
    out.varint(marker.position);
    out.fixed(marker.order);
    out.fixed(marker.numbering);
    for (const Group* group : {marker.part, marker.among}) {
      (group != nullptr ? group->members : NodeSet()).encode(out);
    }
    out.u8(marker.before ? 1 : 0);
    if (marker.before) marker.before->save(out);
    out.varint(marker.steps.size());
    for (const OwnStep& step : marker.steps) step.save(out);
  }
}

void RankMarks::restore(ByteReader& in) {
  for (const Rank& rank : ranks_.all()) {
    Marker& marker = markers_[rank.id()];
    marker.position = in.varint();
    marker.after_gap = marker.position > 0;
    marker.order = std::bit_cast<MarkOrder>(in.fixed<std::array<std::byte, sizeof(MarkOrder)>>());
    marker.numbering = in.fixed<std::uint64_t>();
    for (const Group** group : {&marker.part, &marker.among}) {
      const NodeSet members = NodeSet::decode(in);
      if (!members.empty()) *group = &placement_.group(members);
    }
    if (in.u8() != 0) marker.before = OwnStep::restore(in, placement_);
    for (std::size_t left = in.count(); left > 0; --left)
      marker.steps.push_back(OwnStep::restore(in, placement_));
  }
}

void RankMarks::skip_all() {
  for (Rank& rank : ranks_.all()) {
    Marker& marker = markers_[rank.id()];
    marker.position = rank.reader().segment().step_marks.head();
    marker.before.reset();
    marker.steps.clear();
    marker.after_gap = marker.position > 0;
  }
}

bool RankMarks::idle() const {
  return std::ranges::all_of(markers_, [](const auto& one) { return one.second.steps.empty(); });
}

}  // namespace lastin::agent
