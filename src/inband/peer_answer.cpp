#include "inband/peer_answer.h"

#include <algorithm>
#include <numeric>

#include "blame/peer_votes.h"
#include "record/same_op.h"

namespace lastin {
namespace {

// A root waits for 300 ms.
constexpr Nanos kLongestPutOffNs = 200 * kMilli;
constexpr std::size_t kMostPutOff = 1'024;

// Finds the run that overlaps the suspect's most.
class ClosestRun {
 public:
  explicit ClosestRun(const PeerQuestion& question)
      : from_ns_(question.end_ns - question.duration_ns),
        to_ns_(question.end_ns),
        overlap_ns_(-question.duration_ns) {}

  // A quick run can be over before a slow one has begun, so those nearby count too.
  [[nodiscard]] Nanos earliest_ns() const { return from_ns_ - (to_ns_ - from_ns_); }
  void consider(Nanos begin_ns, Nanos end_ns, Nanos duration_ns, std::uint64_t number = 0) {
    const Nanos overlap_ns = std::min(end_ns, to_ns_) - std::max(begin_ns, from_ns_);
    if (overlap_ns <= overlap_ns_) return;
    overlap_ns_ = overlap_ns;
    duration_ns_ = duration_ns;
    is_later_ = begin_ns >= to_ns_;
    number_ = number;
  }
  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] bool is_later() const { return is_later_; }
  [[nodiscard]] bool overlaps() const { return overlap_ns_ > 0; }
  [[nodiscard]] std::optional<Nanos> duration_ns() const { return duration_ns_; }

 private:
  Nanos from_ns_;
  Nanos to_ns_;
  Nanos overlap_ns_;  // Negative for a gap.
  std::optional<Nanos> duration_ns_;
  std::uint64_t number_ = 0;
  bool is_later_ = false;
};

Nanos as_asked_ns(const PeerQuestion& question, Nanos duration_ns, Nanos typical_ns) {
  if (question.stretch_typical_ns <= 0 || typical_ns <= 0) return duration_ns;
  return std::max<Nanos>(duration_ns - typical_ns + question.stretch_typical_ns, 0);
}

// For a long run that has made way among those, but is still in the ring.
std::optional<Nanos> long_run_in_ring_ns(Ring& ring, const Kind& kind,
                                         const PeerQuestion& question) {
  std::uint64_t later_runs = kind.ended_runs() - question.number;
  if (kind.unlinked_ns || later_runs >= ring.capacity()) return std::nullopt;
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    if (entry->kind != &kind || later_runs-- > 0) continue;
    if (!entry->unusual) break;
    return as_asked_ns(question, entry->duration_ns, entry->typical_ns);
  }
  return std::nullopt;
}

std::optional<Nanos> same_number_ns(Tracer& tracer, const Kind& kind,
                                    const PeerQuestion& question) {
  for (const Outlier& run : tracer.long_runs().all()) {
    if (run.kind == kind.id && run.number == question.number)
      return as_asked_ns(question, run.what.duration_ns, run.what.typical_ns);
  }
  if (!tracer.long_runs().may_lack(0, 0)) return std::nullopt;
  return long_run_in_ring_ns(tracer.ring(), kind, question);
}

// The lengths of the runs that overlap those times and are still in the ring, the longest first.
std::vector<Nanos> runs_between_ns(Ring& ring, const Kind& kind, const PeerQuestion& question,
                                   Nanos from_ns) {
  std::vector<Nanos> runs_ns;
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    if (entry->kind != &kind) continue;
    const Nanos end_ns = entry->summary.end.at_ns;
    if (end_ns <= from_ns) break;
    if (end_ns - entry->duration_ns < question.end_ns)
      runs_ns.push_back(as_asked_ns(question, entry->duration_ns, entry->typical_ns));
  }
  std::ranges::sort(runs_ns, std::greater{});
  return runs_ns;
}

// Whether runs that ended after that time may have left the ring.
bool has_forgotten(Ring& ring, Nanos from_ns) {
  if (raw(ring.newest()) <= ring.capacity()) return false;
  const RingEntry* oldest = ring.find(OpId{raw(ring.newest()) - ring.capacity() + 1});
  return oldest == nullptr || oldest->summary.end.at_ns > from_ns;
}

// For a node that had no run at about that time. It may have been through with the same work.
std::optional<Nanos> earlier_run_ns(Tracer& tracer, const Kind& kind,
                                    const PeerQuestion& question) {
  // One that is only a few runs behind has yet to come to it. Others have less of this work.
  constexpr std::uint64_t kFewRuns = 8;
  const std::uint64_t behind = question.number - std::min(kind.ended_runs(), question.number);
  if (behind > 0 && behind <= std::max(kFewRuns, question.number / 32)) return std::nullopt;
  const std::vector<Nanos> runs_ns =
      runs_between_ns(tracer.ring(), kind, question, question.since_ns);
  if (!runs_ns.empty()) return runs_ns[runs_ns.size() / 2];
  // Had its run with that number been long, the answer would say so.
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  if (!baseline || question.number == 0 || behind > 0) return std::nullopt;
  return as_asked_ns(question, baseline->median_ns, baseline->median_ns);
}

// Returns how much shorter than the late one its run is so far, if it is still in that.
Nanos answer_for_run(Tracer& tracer, const Kind& kind, const PeerQuestion& question, LocalTime now,
                     PeerAnswer& answer) {
  Ring& ring = tracer.ring();
  const LongRuns& runs = tracer.long_runs();
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  const Nanos from_ns = question.end_ns - question.duration_ns;
  ClosestRun closest(question);
  // The long ones come first, since only they have their numbers.
  const auto consider = [&](const Outlier& run) {
    const Nanos duration_ns = run.what.duration_ns;
    if (run.kind == kind.id)
      closest.consider(run.end.at_ns - duration_ns, run.end.at_ns,
                       as_asked_ns(question, duration_ns, run.what.typical_ns), run.number);
  };
  std::optional<Outlier> unended = tracer.unended_run(kind, now);
  if (unended && baseline && !baseline->unusual(unended->what.duration_ns)) unended.reset();
  if (unended) consider(*unended);
  const std::optional<Nanos> so_far_ns = closest.duration_ns();
  std::ranges::for_each(runs.all(), consider);
  Nanos latest_ns = kind.unlinked_ns ? kind.unlinked_ns->second : 0;
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    const Nanos end_ns = entry->summary.end.at_ns;
    latest_ns = std::max(latest_ns, end_ns);
    if (entry->kind != &kind) continue;
    if (end_ns <= closest.earliest_ns()) break;
    closest.consider(end_ns - entry->duration_ns, end_ns,
                     as_asked_ns(question, entry->duration_ns, entry->typical_ns));
  }
  if (so_far_ns && closest.duration_ns() == so_far_ns && *so_far_ns < question.duration_ns) {
    answer.unsure = true;
    return question.duration_ns - *so_far_ns;
  }
  if (closest.overlaps()) {
    answer.duration_ns = closest.duration_ns();
    answer.number = closest.number();
  } else if (has_forgotten(ring, from_ns)) {
    const Nanos excess_ns = question.duration_ns - baseline.value_or(Baseline{}).median_ns;
    answer.unsure = baseline && runs.may_lack(from_ns, excess_ns / 2);
    if (baseline && !answer.unsure) answer.duration_ns = baseline->median_ns;
  } else {
    if (kind.unlinked_ns) closest.consider(kind.unlinked_ns->first, kind.unlinked_ns->second, 0);
    // A node that has ended nothing since may be in a stretch of its own thread, which has no kind
    // until it ends.
    const bool may_be_in_it = latest_ns < question.end_ns - question.duration_ns / 2 &&
                              kind.label.name() == kOwnThreadOp &&
                              kind.ended_runs() < question.number;
    answer.unsure = may_be_in_it;
    if (may_be_in_it) return 0;
    // A later run may have waited for this one, and be of the next generation.
    if (!closest.duration_ns() || closest.is_later())
      answer.duration_ns = earlier_run_ns(tracer, kind, question);
    if (!answer.duration_ns) answer.duration_ns = closest.duration_ns();
  }
  return 0;
}

// Its longest runs stand against as many of the late node's. If it had fewer, they count for more.
void answer_for_brief_runs(Tracer& tracer, const Kind& kind, const PeerQuestion& question,
                           PeerAnswer& answer) {
  Ring& ring = tracer.ring();
  // A node that is a little ahead has done some of the same work before.
  const Nanos from_ns = question.end_ns - question.duration_ns - question.duration_ns / 4;
  std::vector<Nanos> runs_ns = runs_between_ns(ring, kind, question, from_ns);
  if (runs_ns.empty() && has_forgotten(ring, from_ns)) return void(answer.unsure = true);
  if (runs_ns.empty()) runs_ns = runs_between_ns(ring, kind, question, question.since_ns);
  if (runs_ns.empty()) {
    if (kind.unlinked_ns && kind.unlinked_ns->second > question.since_ns) answer.duration_ns = 0;
    return;
  }
  const std::size_t skipped = std::min<std::uint64_t>(question.long_runs, runs_ns.size() - 1);
  const std::size_t count = std::min<std::uint64_t>(question.brief_runs, runs_ns.size() - skipped);
  const auto like_ns = std::span(runs_ns).subspan(skipped, count);
  // Not in integers, since a damaged question can make any lengths.
  const double sum_ns = std::accumulate(like_ns.begin(), like_ns.end(), 0.0);
  answer.duration_ns = static_cast<Nanos>(sum_ns / static_cast<double>(count));
}

std::optional<Nanos> usual_early_run_ns(const Kind& kind) {
  constexpr std::size_t kLeastRuns = 3;
  auto early_ns = kind.early_ns;
  const auto runs_ns = std::span(early_ns).first(std::min(kind.early_runs, early_ns.size()));
  if (runs_ns.size() < kLeastRuns) return std::nullopt;
  std::ranges::sort(runs_ns);
  return static_cast<Nanos>(runs_ns[runs_ns.size() / 2]);
}

// The most that a run of the kind lost in its wait at about that time, to this node or to a message
// of its own. A stall that both waits share says nothing.
Nanos own_stalls_ns(Ring& ring, const Kind& kind, const PeerQuestion& question, NodeId self) {
  Nanos most_ns = 0;
  // A stall that was over before both this wait and its generation began is another generation's.
  const Nanos earliest_ns =
      std::max(ClosestRun(question).earliest_ns(),
               std::min(question.since_ns, question.end_ns - question.duration_ns));
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    if (entry->kind != &kind) continue;
    const Nanos began_ns = entry->summary.end.at_ns - entry->duration_ns;
    if (began_ns <= earliest_ns) break;
    const Release& release = entry->release;
    if (!release.stalls || began_ns - entry->wait_ns >= question.end_ns) continue;
    Nanos lost_ns = 0;
    for (const Stall& stall : release.stalls->rest.all()) {
      const bool own =
          stall.kind == CauseKind::relay ? stall.node == self : release.by == DelayedBy::message;
      if (own && stall.node != question.stalled_at) lost_ns += excess_ns(stall);
    }
    most_ns = std::max(most_ns, lost_ns);
  }
  return most_ns;
}

// Nothing unless two other senders or more had a message on its way.
std::optional<Nanos> others_transit_ns(const RecentMail& mail, const PeerQuestion& question) {
  std::vector<Nanos> others_ns;
  for (const auto& [sender, transit_ns] :
       mail.transits_ns(ClosestRun(question).earliest_ns(), question.end_ns)) {
    if (sender != question.stalled_at) others_ns.push_back(transit_ns);
  }
  if (others_ns.size() < 2) return std::nullopt;
  return PeerExcess::of(std::move(others_ns)).common_ns();
}

// For how much of that time a run of the kind was overdue, or else the most that it cost an op
// which queued at about that time.
Nanos own_hog_ns(Tracer& tracer, const Kind& kind, const PeerQuestion& question, LocalTime now) {
  Nanos cost_ns = 0;
  const auto consider = [&](const Outlier& run) {
    if (run.kind != kind.id) return;
    const Nanos from_ns =
        std::max(run.end.at_ns - excess_ns(run.what), question.end_ns - question.duration_ns);
    cost_ns = std::max(cost_ns, std::min(run.end.at_ns, question.end_ns) - from_ns);
  };
  std::ranges::for_each(tracer.long_runs().all(), consider);
  const std::optional<Outlier> run = tracer.unended_run(kind, now);
  if (run && kind.durations.baseline().value().unusual(run->what.duration_ns)) consider(*run);

  Ring& ring = tracer.ring();
  const Nanos earliest_ns = ClosestRun(question).earliest_ns();
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    const WaitStalls* stalls = entry->release.stalls.get();
    if (stalls == nullptr || !stalls->hog || stalls->hog->kind != question.kind) continue;
    const Nanos began_ns = entry->summary.end.at_ns - entry->duration_ns;
    if (began_ns <= earliest_ns) break;
    if (began_ns - stalls->hog->queued_ns < question.end_ns) {
      cost_ns = std::max(cost_ns, stalls->hog->cost_ns);
    }
  }
  return cost_ns;
}

}  // namespace

void PeerQuestion::encode(ByteWriter& out) const {
  out.fixed(kind);
  out.zigzag(end_ns);
  out.zigzag(duration_ns);
  out.u8(hog ? 1 : 0);
  out.varint(number);
  out.zigzag(stretch_typical_ns);
  out.zigzag(since_ns);
  out.varint(brief_runs);
  out.varint(long_runs);
  out.u8(of_own_runs ? 1 : 0);
  out.u8(stalled_at ? 1 : 0);
  if (stalled_at) out.id(*stalled_at);
}

PeerQuestion PeerQuestion::decode(ByteReader& in) {
  PeerQuestion question{in.fixed<KindId>(), in.span_ns(), in.span_ns(), in.u8() != 0, in.varint(),
                        in.span_ns(),       in.span_ns(), in.varint(),  in.varint(),  in.u8() != 0};
  if (in.u8() != 0) question.stalled_at = in.node();
  return question;
}

void PeerAnswer::encode(ByteWriter& out) const {
  out.id(peer);
  out.u8(runs_it ? 1 : 0);
  out.zigzag(duration_ns.value_or(-1));
  out.u8(unsure ? 1 : 0);
  out.varint(number);
  out.zigzag(same_number_ns.value_or(-1));
}

PeerAnswer PeerAnswer::decode(ByteReader& in) {
  PeerAnswer answer{in.node(), in.u8() != 0};
  if (const Nanos duration_ns = in.span_ns(); duration_ns >= 0) answer.duration_ns = duration_ns;
  answer.unsure = in.u8() != 0;
  answer.number = in.varint();
  if (const Nanos duration_ns = in.span_ns(); duration_ns >= 0) answer.same_number_ns = duration_ns;
  return answer;
}

void PeerAnswerer::on_question(ByteReader& in) {
  answer({in.node(), PeerQuestion::decode(in), ByteReader(in).fixed<BarrierId>(),
          std::string(in.rest())},
         put_off_.size() < kMostPutOff);
}

void PeerAnswerer::on_timer(LocalTime now) {
  while (next_timer() <= now) answer(std::move(put_off_.extract(put_off_.begin()).mapped()), false);
}

void PeerAnswerer::answer(Asked asked, bool may_wait) {
  const PeerQuestion& question = asked.question;
  const LocalTime now = post_.now();
  PeerAnswer told{post_.self()};
  const Kind* kind = tracer_.find_kind(question.kind);
  if (kind != nullptr &&
      (kind->has_run || question.stalled_at || tracer_.unended_run(*kind, now))) {
    told.runs_it = true;
    // In virtual time an op can typically take no time at all, and its link then looks like a
    // hog's.
    const bool hog = question.hog && kind->durations.baseline().value_or(Baseline{}).median_ns > 0;
    if (question.of_own_runs) {
      told.duration_ns = question.stalled_at ? others_transit_ns(tracer_.mail(), question)
                                             : usual_early_run_ns(*kind);
    } else if (question.stalled_at) {
      told.duration_ns = own_stalls_ns(tracer_.ring(), *kind, question, told.peer);
    } else if (hog) {
      told.duration_ns = own_hog_ns(tracer_, *kind, question, now);
    } else if (question.brief_runs > 0) {
      answer_for_brief_runs(tracer_, *kind, question, told);
    } else if (const Nanos short_ns = answer_for_run(tracer_, *kind, question, now, told);
               may_wait && short_ns > 0 && short_ns <= kLongestPutOffNs) {
      return void(put_off_.emplace(now + short_ns, std::move(asked)));
    }
    if (question.number > 0) told.same_number_ns = same_number_ns(tracer_, *kind, question);
  }
  ByteWriter& out = post_.compose(MessageType::peer_answer);
  out.bytes(asked.address);
  told.encode(out);
  post_.route_for(asked.barrier, asked.root, out.view());
}

}  // namespace lastin
