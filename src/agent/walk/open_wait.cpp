#include "agent/walk/open_wait.h"

namespace lastin::agent {

void OpenWait::encode(ByteWriter& out, SentLabels& labels) const {
  agent::encode(end.time, out);
  out.varint(end.position + 1);
  for (const RunTime time : {entered, aim, opened}) out.zigzag(end.time - time);
  out.varint(error_ns);
  labels.write(call, out);
  out.id(call_id);
  out.fixed(site);
  out.zigzag(typical_ns.value_or(-1));
  out.varint(awaited.size());
  for (const Question::Awaited& message : awaited) {
    out.id(message.action);
    out.varint(message.key);
  }
  out.u8((forgotten ? 2 : 0) | (lead ? 1 : 0));
  if (lead) lead->encode(out);
}

OpenWait OpenWait::decode(ByteReader& in, HeardLabels& labels, const Placement& placement) {
  OpenWait open{{decode_run_time(in), in.varint() - 1}};
  for (RunTime* time : {&open.entered, &open.aim, &open.opened})
    *time = open.end.time - in.span_ns();
  open.error_ns = read_length_ns(in);
  open.call = labels.read(in);
  open.call_id = in.id<OpId>();
  open.site = in.fixed<std::uint64_t>();
  if (const Nanos typical_ns = in.span_ns(); typical_ns >= 0) open.typical_ns = typical_ns;
  open.awaited.resize(in.count());
  for (Question::Awaited& message : open.awaited) {
    message = {in.id(timeline::Action::own), static_cast<std::uint32_t>(in.at_most(~0U))};
    if (raw(message.peer()) >= placement.ranks()) throw Malformed("a peer is no rank");
  }
  const std::uint8_t flags = in.u8();
  open.forgotten = (flags & 2) != 0;
  if ((flags & 1) != 0) open.lead = Answer::Lead::decode(in, placement);
  return open;
}

}  // namespace lastin::agent
