#include "inband/peer_answer.h"

#include <algorithm>

namespace lastin {
namespace {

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
    number_ = number;
  }
  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] bool overlaps() const { return overlap_ns_ > 0; }
  [[nodiscard]] std::optional<Nanos> duration_ns() const { return duration_ns_; }

 private:
  Nanos from_ns_;
  Nanos to_ns_;
  Nanos overlap_ns_;  // Negative for a gap.
  std::optional<Nanos> duration_ns_;
  std::uint64_t number_ = 0;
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

std::optional<Nanos> own_run_ns(Tracer& tracer, const Kind& kind, const PeerQuestion& question,
                                LocalTime now, ClosestRun& closest, bool& forgot) {
  Ring& ring = tracer.ring();
  const LongRuns& runs = tracer.long_runs();
  const Nanos from_ns = question.end_ns - question.duration_ns;
  // The long ones come first, since only they have their numbers.
  const auto consider = [&](const Outlier& run) {
    const Nanos duration_ns = run.what.duration_ns;
    if (run.kind == kind.id)
      closest.consider(run.end.at_ns - duration_ns, run.end.at_ns,
                       as_asked_ns(question, duration_ns, run.what.typical_ns), run.number);
  };
  if (const std::optional<Outlier> run = tracer.overdue_run(kind, now)) consider(*run);
  std::ranges::for_each(runs.all(), consider);
  bool forgotten = ring.find(OpId{1}) == nullptr;
  Nanos latest_ns = kind.unlinked_ns ? kind.unlinked_ns->second : 0;
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    const Nanos end_ns = entry->summary.end.at_ns;
    latest_ns = std::max(latest_ns, end_ns);
    forgotten = forgotten && end_ns > from_ns;
    if (entry->kind != &kind) continue;
    if (end_ns <= closest.earliest_ns()) break;
    closest.consider(end_ns - entry->duration_ns, end_ns,
                     as_asked_ns(question, entry->duration_ns, entry->typical_ns));
  }
  if (!closest.overlaps() && forgotten) {
    const std::optional<Baseline>& baseline = kind.durations.baseline();
    forgot = baseline && runs.may_lack(from_ns, (question.duration_ns - baseline->median_ns) / 2);
    if (!baseline || forgot) return std::nullopt;
    return baseline->median_ns;
  }
  if (closest.overlaps()) return closest.duration_ns();
  if (kind.unlinked_ns) closest.consider(kind.unlinked_ns->first, kind.unlinked_ns->second, 0);
  // A node that has ended nothing since may still be in an even longer run.
  if (latest_ns < question.end_ns - question.duration_ns / 2) return std::nullopt;
  return closest.duration_ns();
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
  if (const std::optional<Outlier> run = tracer.overdue_run(kind, now)) consider(*run);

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
}

PeerQuestion PeerQuestion::decode(ByteReader& in) {
  return {in.fixed<KindId>(), in.span_ns(), in.span_ns(), in.u8() != 0, in.varint(), in.span_ns()};
}

void PeerAnswer::encode(ByteWriter& out) const {
  out.id(peer);
  out.u8(runs_it ? 1 : 0);
  out.zigzag(duration_ns.value_or(-1));
  out.u8(forgot ? 1 : 0);
  out.varint(number);
  out.zigzag(same_number_ns.value_or(-1));
}

PeerAnswer PeerAnswer::decode(ByteReader& in) {
  PeerAnswer answer{in.node(), in.u8() != 0};
  if (const Nanos duration_ns = in.span_ns(); duration_ns >= 0) answer.duration_ns = duration_ns;
  answer.forgot = in.u8() != 0;
  answer.number = in.varint();
  if (const Nanos duration_ns = in.span_ns(); duration_ns >= 0) answer.same_number_ns = duration_ns;
  return answer;
}

void answer_peer_question(Tracer& tracer, Post& post, ByteReader& in) {
  const NodeId root = in.node();
  const PeerQuestion question = PeerQuestion::decode(in);
  PeerAnswer answer{post.self()};
  if (const Kind* kind = tracer.find_kind(question.kind); kind != nullptr && kind->has_run) {
    answer.runs_it = true;
    // In virtual time an op can typically take no time at all, and its link then looks like a
    // hog's.
    const bool hog = question.hog && kind->durations.baseline().value_or(Baseline{}).median_ns > 0;
    ClosestRun closest(question);
    answer.duration_ns =
        hog ? own_hog_ns(tracer, *kind, question, post.now())
            : own_run_ns(tracer, *kind, question, post.now(), closest, answer.forgot);
    if (closest.overlaps()) answer.number = closest.number();
    if (question.number > 0) answer.same_number_ns = same_number_ns(tracer, *kind, question);
  }
  ByteWriter& out = post.compose(MessageType::peer_answer);
  out.bytes(in.rest());
  answer.encode(out);
  post.route(root, out.view());
}

}  // namespace lastin
