#include "probe/tasks/node.h"

namespace lastin {

Node::Node(NodeConfig config, Host& host, Nanos return_ns)
    : Core(std::move(config), host), scheduler_(*this, return_ns), mail_(*this, scheduler_) {}

void Node::receive(MessageType type, const Envelope& carried, ByteReader& in) {
  Envelope envelope = carried;
  envelope.pauses = &pauses();
  if (type == MessageType::mail) {
    mail_.on_mail(envelope, in);
  } else if (type == MessageType::credit) {
    mail_.on_credit(envelope, in);
  } else if (type == MessageType::standstill) {
    if (standstill_.on_message(in)) scheduler_.release_brakes();
  } else if (type == MessageType::departures) {
    departures_.on_message(in);
  } else {
    barriers_.on_message(type, envelope, in);
  }
  // Now, so that ops become ready in the order of the messages that release them.
  settle();
}

void Node::on_tick(LocalTime /*now*/) {
  barriers_.on_tick();
  // A message that cannot get through may be all that the run waits for.
  const bool in_touch = silent_peers().empty();
  const bool at_rest = scheduler_.has_rested();
  departures_.on_tick(at_rest);
  standstill_.on_tick(at_rest && in_touch, scheduler_.holds_back());
  if (in_touch) scheduler_.release_old_brakes();
}

void Node::settle() {
  if (!failure()) scheduler_.settle();
}

}  // namespace lastin
