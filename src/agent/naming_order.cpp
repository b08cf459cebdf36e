#include "agent/naming_order.h"

#include <utility>

namespace lastin::agent {

void NamingOrder::follow_predecessors() {
  if (std::exchange(followed_, true)) return;
  const std::string bytes = redo_.contents();
  std::vector<std::pair<Event, std::string_view>> events;
  for (ByteReader in(bytes); !in.done();) {
    const Event event = in.id(Event::heard);
    events.emplace_back(event, in.text());
    if (event != Event::first_build) continue;
    kinds_.set_first_build(ByteReader(events.back().second).fixed<std::uint64_t>());
    knows_build_ = true;
  }
  // Names that were given by a guess at the build were never used.
  if (!knows_build_) events.clear();
  for (const auto& [event, details] : events) {
    ByteReader in(details);
    if (event == Event::heard) kinds_.decode(in);
    if (event != Event::named) continue;
    Rank& rank = ranks_.find(in.node());
    rank.op(in.fixed<timeline::OpIndex>());
  }
  kinds_.tell(*this);
}

void NamingOrder::set_first_build(std::uint64_t build) {
  kinds_.set_first_build(build);
  if (std::exchange(knows_build_, true)) return;
  ByteWriter out;
  out.fixed(build);
  write(Event::first_build, out);
}

void NamingOrder::on_named(NodeId rank, timeline::OpIndex op) {
  ByteWriter out;
  out.id(rank);
  out.fixed(op);
  write(Event::named, out);
}

void NamingOrder::on_heard(const OpKind& kind) {
  ByteWriter out;
  OpKinds::encode(kind, out);
  write(Event::heard, out);
}

void NamingOrder::write(Event event, const ByteWriter& details) {
  ByteWriter out;
  out.id(event);
  out.text(details.view());
  redo_.write(out.view(), [&] { return redo_.contents().append(out.view()); });
}

}  // namespace lastin::agent
