#include "arrival/latest_arrival.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

void encode_stamp(const Stamp& stamp, LocalTime base, ByteWriter& out) {
  out.zigzag(base - stamp.estimate);
  out.zigzag(stamp.estimate - stamp.bounds.earliest);
  out.zigzag(stamp.bounds.latest - stamp.estimate);
}

Stamp decode_stamp(PeerTime base, const Bracket& bracket, ByteReader& in) {
  const PeerTime estimate = base - in.span_ns();
  const Nanos before_ns = in.span_ns();
  return bracket.to_local(estimate, before_ns, in.span_ns());
}

bool ahead(const Candidate& a, const Candidate& b) {
  if (a.ready.estimate != b.ready.estimate) return a.ready.estimate > b.ready.estimate;
  return a.arrival.node < b.arrival.node;
}

void raise(std::optional<LocalTime>& latest, LocalTime time) {
  latest = std::max(latest.value_or(time), time);
}

// The latest of several moments is no earlier than any one's lower bound.
void raise(std::optional<Stamp>& latest, const Stamp& stamp) {
  const Stamp old = latest.value_or(stamp);
  latest = {std::max(old.estimate, stamp.estimate),
            {std::max(old.bounds.earliest, stamp.bounds.earliest),
             std::max(old.bounds.latest, stamp.bounds.latest)}};
}

}  // namespace

void Standings::encode(LocalTime base, ByteWriter& out) const {
  out.varint(listed.size() << 2 | (tie_overflow ? 2U : 0U) | (runner_up ? 1U : 0U));
  for (const Candidate& candidate : listed) {
    out.id(candidate.arrival.node);
    out.id(candidate.arrival.op);
    encode_stamp(candidate.ready, base, out);
  }
  if (tie_overflow) encode_stamp(*tie_overflow, base, out);
  if (runner_up) out.zigzag(base - *runner_up);
}

void Standings::decode(PeerTime base, const Bracket& bracket, ByteReader& in) {
  const std::uint64_t header = in.at_most(kMaxListed << 2 | 3);
  listed.resize(header >> 2);
  if (listed.empty()) throw Malformed("an arrival names no candidate");
  for (Candidate& candidate : listed) {
    candidate = {{in.node(), in.id<OpId>()}, decode_stamp(base, bracket, in)};
  }
  tie_overflow.reset();
  runner_up.reset();
  if ((header & 2) != 0) tie_overflow = decode_stamp(base, bracket, in);
  if ((header & 1) != 0) runner_up = bracket.to_local(base - in.span_ns()).estimate;
}

void LatestArrival::add(const Candidate& candidate) {
  candidates_.push_back(candidate);
  if (ahead(candidate, candidates_.front())) std::swap(candidates_.front(), candidates_.back());
}

void LatestArrival::add(NodeId child, const Standings& standings) {
  for (const Candidate& candidate : standings.listed) add(candidate);
  if (standings.tie_overflow) tie_overflows_.push_back({child, *standings.tie_overflow});
  if (standings.runner_up) raise(runner_up_, *standings.runner_up);
}

void LatestArrival::finish(Nanos tie_ns, Standings& standings, TieOverflowParts& parts) {
  LocalTime floor = leader().ready.bounds.earliest;
  for (const Candidate& one : candidates_) floor = std::max(floor, one.ready.bounds.earliest);
  for (const TieOverflow& tie_overflow : tie_overflows_)
    floor = std::max(floor, tie_overflow.ready.bounds.earliest);
  floor = floor - tie_ns;

  standings.listed.clear();
  standings.tie_overflow.reset();
  standings.runner_up = std::exchange(runner_up_, std::nullopt);
  parts = {.announced = tie_overflows_.size()};
  std::ranges::sort(candidates_, ahead);
  for (const Candidate& one : candidates_) {
    // The leader's estimate is at least any tie overflow's, so it always passes.
    if (one.ready.bounds.latest < floor && !standings.listed.empty()) {
      raise(standings.runner_up, one.ready.estimate);
    } else if (standings.listed.size() < Standings::kMaxListed) {
      standings.listed.push_back(one);
    } else {
      raise(standings.tie_overflow, one.ready);
      parts.nodes.add(one.arrival.node);
    }
  }
  for (const TieOverflow& tie_overflow : tie_overflows_) {
    if (tie_overflow.ready.bounds.latest < floor) {
      raise(standings.runner_up, tie_overflow.ready.estimate);
    } else {
      raise(standings.tie_overflow, tie_overflow.ready);
      parts.children.push_back(tie_overflow.child);
    }
  }
  candidates_.clear();
  tie_overflows_.clear();
}

}  // namespace lastin
