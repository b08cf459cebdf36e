#include "tree/contest.h"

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

bool ahead(const Contender& a, const Contender& b) {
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
  out.varint(listed.size() << 2 | (crowd ? 2U : 0U) | (runner_up ? 1U : 0U));
  for (const Contender& contender : listed) {
    out.id(contender.arrival.node);
    out.id(contender.arrival.op);
    encode_stamp(contender.ready, base, out);
  }
  if (crowd) encode_stamp(*crowd, base, out);
  if (runner_up) out.zigzag(base - *runner_up);
}

void Standings::decode(PeerTime base, const Bracket& bracket, ByteReader& in) {
  const std::uint64_t header = in.at_most(kMaxListed << 2 | 3);
  listed.resize(header >> 2);
  if (listed.empty()) throw Malformed("an arrival names no contender");
  for (Contender& contender : listed) {
    contender = {{in.node(), in.id<OpId>()}, decode_stamp(base, bracket, in)};
  }
  crowd.reset();
  runner_up.reset();
  if ((header & 2) != 0) crowd = decode_stamp(base, bracket, in);
  if ((header & 1) != 0) runner_up = bracket.to_local(base - in.span_ns()).estimate;
}

void Contest::add(const Contender& contender) {
  contenders_.push_back(contender);
  if (ahead(contender, contenders_.front())) std::swap(contenders_.front(), contenders_.back());
}

void Contest::add(NodeId child, const Standings& standings) {
  for (const Contender& contender : standings.listed) add(contender);
  if (standings.crowd) crowds_.push_back({child, *standings.crowd});
  if (standings.runner_up) raise(runner_up_, *standings.runner_up);
}

void Contest::finish(Nanos tie_ns, Standings& standings, CrowdParts& parts) {
  LocalTime floor = leader().ready.bounds.earliest;
  for (const Contender& one : contenders_) floor = std::max(floor, one.ready.bounds.earliest);
  for (const Crowd& crowd : crowds_) floor = std::max(floor, crowd.ready.bounds.earliest);
  floor = floor - tie_ns;

  standings.listed.clear();
  standings.crowd.reset();
  standings.runner_up = std::exchange(runner_up_, std::nullopt);
  parts = {.announced = crowds_.size()};
  std::ranges::sort(contenders_, ahead);
  for (const Contender& one : contenders_) {
    // The leader's estimate is at least any crowd's, so it always passes.
    if (one.ready.bounds.latest < floor && !standings.listed.empty()) {
      raise(standings.runner_up, one.ready.estimate);
    } else if (standings.listed.size() < Standings::kMaxListed) {
      standings.listed.push_back(one);
    } else {
      raise(standings.crowd, one.ready);
      parts.nodes.add(one.arrival.node);
    }
  }
  for (const Crowd& crowd : crowds_) {
    if (crowd.ready.bounds.latest < floor) {
      raise(standings.runner_up, crowd.ready.estimate);
    } else {
      raise(standings.crowd, crowd.ready);
      parts.children.push_back(crowd.child);
    }
  }
  contenders_.clear();
  crowds_.clear();
}

}  // namespace lastin
