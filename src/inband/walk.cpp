#include "inband/walk.h"

namespace lastin {

void WalkId::encode(ByteWriter& out) const {
  out.fixed(barrier);
  out.id(generation);
  out.u8(chain);
}

WalkId WalkId::decode(ByteReader& in) {
  return {in.fixed<BarrierId>(), in.id<Generation>(),
          static_cast<std::uint8_t>(in.at_most(kMaxChains - 1))};
}

void WalkedLink::encode(ByteWriter& out) const {
  out.id(link.node);
  out.fixed(kind);
  out.id(link.op_id);
  out.zigzag(link.duration_ns);
  out.zigzag(link.typical_ns.value_or(-1));
  out.u8((link.unusual ? 1 : 0) | (occasional ? 2 : 0) | (number > 0 ? 4 : 0));
  if (number > 0) out.varint(number);
  out.id(link.delayed_by);
  out.zigzag(link.wait_ns);
  if (link.crossed) {
    out.fixed(barrier);
    out.id(link.crossed->generation);
  }
  out.varint(link.stalls.size());
  for (const Stall& stall : link.stalls) lastin::encode(stall, out);
}

WalkedLink WalkedLink::decode(ByteReader& in) {
  WalkedLink walked;
  Link& link = walked.link;
  link.node = in.node();
  walked.kind = in.fixed<KindId>();
  link.op_id = in.id<OpId>();
  link.duration_ns = in.span_ns();
  if (const Nanos typical_ns = in.span_ns(); typical_ns >= 0) link.typical_ns = typical_ns;
  const std::uint8_t flags = in.u8();
  link.unusual = (flags & 1) != 0 && link.typical_ns;
  walked.occasional = (flags & 2) != 0;
  if ((flags & 4) != 0) walked.number = in.varint();
  link.delayed_by = in.id(DelayedBy::start);
  link.wait_ns = in.span_ns();
  if (link.delayed_by == DelayedBy::barrier) {
    walked.barrier = in.fixed<BarrierId>();
    link.crossed = Crossing{.generation = in.id<Generation>()};
  }
  for (std::size_t left = in.count(); left > 0; --left) link.stalls.push_back(decode_stall(in));
  return walked;
}

void Walk::encode(ByteWriter& out) const {
  id.encode(out);
  out.id(root);
  out.id(next);
  out.zigzag(since_ns);
  out.zigzag(unexplained_ns);
  out.zigzag(recent_steps_ns);
  out.varint(crossings);
  out.varint(sent);
  out.varint(found);
  if (found > 0) {
    out.varint(way_home.size() << 2 | raw(ending));
    if (ending == WalkEnd::held) out.id(held_by);
    for (const Leg& leg : way_home) leg.encode(out);
    summary.encode(out);
  }
  out.bytes(links);
}

Walk Walk::decode(ByteReader& in, PathSummary& likely) {
  Walk walk{WalkId::decode(in),
            in.node(),
            in.id<OpId>(),
            in.span_ns(),
            in.span_ns(),
            in.span_ns(),
            in.at_most(kMaxWalkedLinks),
            in.at_most(kMaxWalkedLinks),
            in.at_most(kMaxWalkedLinks)};
  if (walk.found > 0) {
    const std::size_t header = in.at_most(kMostLegsHome << 2 | 3);
    walk.ending = static_cast<WalkEnd>(header & 3);
    if (walk.ending == WalkEnd::held) walk.held_by = in.id<Generation>();
    while (walk.way_home.size() < header >> 2) walk.way_home.push_back(Leg::decode(in));
    walk.summary = PathSummary::decode(in, likely);
  }
  walk.links = in.rest();
  return walk;
}

void Fragment::encode(NodeId from, PathSummaryStream& stream, ByteWriter& out) const {
  id.encode(out);
  out.varint(offset);
  out.id(ending);
  out.id(next);
  if (ending >= WalkEnd::held) {
    out.id(held_by);
    out.id(from);
    out.varint(way);
    stream.encode(summary, out);
  }
  out.bytes(links);
}

Fragment Fragment::decode(ByteReader& in, Streams& streams, PathSummary& likely) {
  Fragment fragment{WalkId::decode(in), in.at_most(kMaxWalkedLinks), in.id(WalkEnd::folded)};
  fragment.next = in.id<OpId>();
  if (fragment.ending >= WalkEnd::held) {
    fragment.held_by = in.id<Generation>();
    const NodeId from = in.node();
    fragment.way = in.varint();
    fragment.summary = streams[{from, fragment.way}].decode(in, likely);
  }
  fragment.links = in.rest();
  return fragment;
}

}  // namespace lastin
