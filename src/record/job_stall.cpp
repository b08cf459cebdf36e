#include "record/job_stall.h"

namespace lastin {
namespace {

// A piece may end with these flags, then the silent ranks if it says so, and then any dead since.
constexpr std::uint8_t kPartial = 1;
constexpr std::uint8_t kHasSilent = 2;

bool is_for_a_peer(const JobStall::Wait& wait) {
  using enum JobStall::Wait::Kind;
  return wait.kind == peer || wait.kind == maybe_peer;
}

void shed_stacks(std::map<JobStall::Place, NodeSet>& places) {
  std::map<JobStall::Doing, NodeSet> bare;
  while (places.size() > JobStall::kMostStacks) {
    const auto last = places.extract(std::prev(places.end()));
    bare[last.key().doing].add(last.mapped());
  }
  for (const auto& [doing, ranks] : bare) places[{doing}].add(ranks);
}

void blur_waits(std::map<JobStall::Wait, NodeSet>& waits) {
  JobStall::Wait blurred{JobStall::Wait::Kind::any};
  NodeSet waiters;
  while (waits.size() > JobStall::kMostWaits) {
    const auto last = waits.extract(std::prev(waits.end()));
    waiters.add(last.mapped());
    blurred.among.add(last.key().among);
    if (!is_for_a_peer(last.key())) continue;
    const auto distance = static_cast<std::uint32_t>(last.key().key);
    for (const auto [first, end] : last.mapped().ranges())
      blurred.among.add(NodeSet::Range{first + distance, end + distance});
  }
  if (!waiters.empty()) waits[blurred].add(waiters);
}

}  // namespace

NodeSet JobStall::ranks() const {
  NodeSet all;
  for (const auto& [place, there] : places) all.add(there);
  return all;
}

NodeSet JobStall::ranks(Doing doing) const {
  NodeSet all;
  for (const auto& [place, there] : places) {
    if (place.doing == doing) all.add(there);
  }
  return all;
}

void JobStall::add(const JobStall& other) {
  since_ns = std::max(since_ns, other.since_ns);
  for (const auto& [place, ranks] : other.places) places[place].add(ranks);
  for (const auto& [wait, ranks] : other.waits) waits[wait].add(ranks);
  silent.add(other.silent);
  shed_stacks(places);
  blur_waits(waits);
}

JobStall JobStall::of(const NodeSet& some) const {
  const auto narrow = [&](auto& entries) {
    for (auto& [key, ranks] : entries) ranks = ranks.without(ranks.without(some));
    std::erase_if(entries, [](const auto& entry) { return entry.second.empty(); });
  };
  JobStall part{.since_ns = since_ns, .places = places, .waits = waits};
  narrow(part.places);
  narrow(part.waits);
  return part;
}

std::string encode_job_stall(const JobStall& stall) {
  ByteWriter out;
  out.zigzag(stall.since_ns);
  out.zigzag(stall.seen_ns);
  out.varint(stall.places.size());
  for (const auto& [place, ranks] : stall.places) {
    out.id(place.doing);
    out.varint(place.stack.size());
    for (const auto& [function, source] : place.stack) {
      out.text(function);
      out.text(source);
    }
    ranks.encode(out);
  }
  out.varint(stall.waits.size());
  for (const auto& [wait, ranks] : stall.waits) {
    out.id(wait.kind);
    out.zigzag(wait.key);
    if (!is_for_a_peer(wait)) wait.among.encode(out);
    ranks.encode(out);
  }
  const std::uint8_t flags =
      (stall.partial ? kPartial : 0) | (stall.silent.empty() ? 0 : kHasSilent);
  if (flags != 0 || !stall.dead_since.empty()) out.u8(flags);
  if (!stall.silent.empty()) stall.silent.encode(out);
  if (!stall.dead_since.empty()) stall.dead_since.encode(out);
  return out.str();
}

JobStall decode_job_stall(std::string_view piece, std::uint32_t ranks) {
  ByteReader in(piece);
  const auto read_ranks = [&](std::int64_t distance) {
    NodeSet set = NodeSet::decode(in);
    if (set.empty() || set.ranges().front().first + distance < 0 ||
        set.ranges().back().last + std::max<std::int64_t>(distance, 0) >= ranks) {
      throw Malformed("a stall names a rank that the job does not have");
    }
    return set;
  };
  JobStall stall{in.span_ns(), in.span_ns()};
  for (std::size_t left = in.count(); left > 0; --left) {
    JobStall::Place place{in.id(JobStall::Doing::dead)};
    for (std::size_t frames = in.count(); frames > 0; --frames)
      place.stack.push_back({std::string(in.text()), std::string(in.text())});
    stall.places[place] = read_ranks(0);
  }
  for (std::size_t left = in.count(); left > 0; --left) {
    JobStall::Wait wait{in.id(JobStall::Wait::Kind::any), in.span_ns()};
    if (!is_for_a_peer(wait)) wait.among = read_ranks(0);
    stall.waits[wait] = read_ranks(is_for_a_peer(wait) ? wait.key : 0);
  }
  const std::uint8_t flags = in.done() ? 0 : in.u8();
  stall.partial = (flags & kPartial) != 0;
  if ((flags & kHasSilent) != 0) stall.silent = read_ranks(0);
  if (!in.done()) stall.dead_since = read_ranks(0);
  return stall;
}

}  // namespace lastin
